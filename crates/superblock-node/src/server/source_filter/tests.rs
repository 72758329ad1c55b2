use super::*;

/// Each row has one interval's queued, served and waiting jobs, and the probability after it.
fn assert_probabilities(protocol: Protocol, rows: &[([u64; 3], Option<f64>)]) {
    let (mut filter, source) = (SourceFilter::new(protocol), IpAddr::from([10, 0, 0, 1]));
    for &(row @ [queued_count, served_count, waiting_count], expected) in rows {
        let counts = JobCounts { queued_count, served_count, waiting_count };
        let phone_counts = JobCounts { queued_count: 8, served_count: 0, waiting_count: 8 };
        filter.update_probabilities(&[(source, counts), ([10, 0, 0, 2].into(), phone_counts)], 2.0);
        let expected = HashMap::from_iter(expected.map(|probability| (source, probability)));
        assert_eq!(filter.probabilities, expected, "{row:?}");
    }
}

#[test]
fn a_source_is_sampled_while_it_sends_over_twice_what_is_served_and_is_released_gradually() {
    let rows = [
        ([10_000, 5000, 0], None),
        ([50, 0, 0], None),
        ([5000, 100, 4900], None),
        ([8000, 497, 0], Some(1.0 / 8.0)),
        ([1000, 497, 0], Some(1.0 / 8.0)),
        ([1000, 997, 0], Some(1.0 / 4.0)),
        ([0, 0, 0], Some(1.0 / 2.0)),
        ([0, 0, 0], None),
    ];
    assert_probabilities(Protocol::Udp, &rows);
}

#[test]
fn connection_attempts_are_sampled_while_their_backlog_grows_faster_than_it_is_served() {
    let rows = [
        ([200, 10, 190], None),
        ([1000, 1000, 2000], None),
        ([404, 50, 400], Some(1.0 / 4.0)),
        ([0, 50, 350], Some(1.0 / 2.0)),
        ([0, 50, 300], None),
    ];
    assert_probabilities(Protocol::Tcp, &rows);
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::{
        io::{Read, Write},
        net::{SocketAddr, TcpListener, UdpSocket},
    };

    use socket2::{Domain, Socket, Type};

    use super::*;

    /// Returns a filter of the greatest length.
    fn create_filter(protocol: Protocol, source: &str, probability: f64) -> SourceFilter {
        let others = (1..SOURCE_LIMIT).map(|number| ([10, 0, 0, number as u8].into(), 0.0));
        SourceFilter {
            protocol,
            probabilities: others.chain([(source.parse().unwrap(), probability)]).collect(),
        }
    }

    #[test]
    fn only_the_datagrams_of_a_sampled_source_are_dropped() {
        for (sender_ip, source, probability, expected_length) in [
            ("127.0.0.2", "127.0.0.2", 0.0, 2),
            ("127.0.0.2", "127.0.0.2", 1.0, 1),
            ("127.0.0.2", "127.0.0.3", 0.0, 1),
            ("127.0.0.2", "7f00:2::", 0.0, 1),
            ("::1", "::", 0.0, 2),
            ("::1", "0:0:1::", 0.0, 1),
        ] {
            // Some containers have no IPv6 loopback address.
            let [Ok(sender), Ok(receiver)] = [0; 2].map(|port| UdpSocket::bind((sender_ip, port))) else {
                continue;
            };
            let filter = create_filter(Protocol::Udp, source, probability);
            for (filter, datagram) in [(filter, &[0][..]), (SourceFilter::new(Protocol::Udp), &[0; 2])] {
                filter.attach_filter((&receiver).into()).unwrap();
                sender.send_to(datagram, receiver.local_addr().unwrap()).unwrap();
            }
            assert_eq!(
                receiver.recv(&mut [0; 9]).unwrap(),
                expected_length,
                "{sender_ip} {source} {probability}"
            );
        }
    }

    #[test]
    fn only_the_connection_attempts_of_a_sampled_source_are_dropped() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let start_connection = |host_number| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, host_number], 0)).into()).unwrap();
            socket.connect(&listener.local_addr().unwrap().into()).ok();
            socket
        };
        let (mut earlier_client, (mut earlier_stream, _)) = (start_connection(2), listener.accept().unwrap());
        let filter = create_filter(Protocol::Tcp, "127.0.0.2", 0.0);
        filter.attach_filter((&listener).into()).unwrap();
        // A connection in the backlog has its listener's filter.
        filter.attach_filter((&earlier_stream).into()).unwrap();
        let _clients = [2, 3].map(start_connection);
        assert_eq!(listener.accept().unwrap().1.ip(), IpAddr::from([127, 0, 0, 3]));
        earlier_client.write_all(&[7]).unwrap();
        earlier_stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(earlier_stream.read(&mut [0; 9]).unwrap(), 1);
    }
}
