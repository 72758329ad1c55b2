use std::net::Ipv4Addr;

use super::{sampling::SOURCE_LIMIT, *};
use crate::server::scheduler::JobCounts;

fn create_counts() -> IntervalCounts {
    IntervalCounts {
        duration: FILTER_INTERVAL,
        is_udp_overloaded: false,
        jobs: Vec::new(),
        priority_counts: HashMap::new(),
        accepts: HashMap::new(),
        waiting_source_count: 0,
    }
}

/// Each row has one interval's queued, served and waiting jobs, and the probability after it.
fn assert_probabilities(kind: PacketKind, rows: &[([u64; 3], Option<f64>)]) {
    let (mut filter, source) = (SourceFilter::new(kind), IpAddr::from([10, 0, 0, 1]));
    for &(row @ [queued_count, served_count, waiting_count], expected) in rows {
        let counts = JobCounts { queued_count, served_count, waiting_count };
        let phone_counts = JobCounts { queued_count: 8, served_count: 0, waiting_count: 8 };
        let jobs = vec![(source, counts), ([10, 0, 0, 2].into(), phone_counts)];
        filter = filter.compute_next(&IntervalCounts { jobs, ..create_counts() });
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
    assert_probabilities(PacketKind::Data, &rows);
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
    assert_probabilities(PacketKind::Syn, &rows);
}

#[test]
fn invalid_datagrams_are_sampled_only_beyond_what_the_socket_holds() {
    let sources = [1, 2].map(|host_number| IpAddr::from([10, 0, 0, host_number]));
    let jobs =
        convert_invalid_counts(sources.into_iter().zip([10_024, 1000]).collect(), FILTER_INTERVAL).collect();
    let filter =
        SourceFilter::new(PacketKind::Data).compute_next(&IntervalCounts { jobs, ..create_counts() });
    assert_eq!(sources.map(|source| filter.get_probability(source)), [0.25, 1.0]);
}

#[test]
fn claim_requests_that_follow_a_loss_displace_no_others_of_their_source() {
    let (source, served_count, allowed_count) = (IpAddr::from([10, 0, 0, 1]), 197, 400.0);
    for offered_counts in [[2000.0, 8000.0], [9000.0, 1000.0], [20_000.0, 10.0]] {
        let (mut filter, mut probabilities) = (SourceFilter::new(PacketKind::Claim), [1.0_f64; 2]);
        for _ in 0..20 {
            let [other_count, priority_count] =
                [0, 1].map(|index| (offered_counts[index] * probabilities[index]) as u64);
            let jobs = vec![(
                source,
                JobCounts { queued_count: other_count + priority_count, served_count, waiting_count: 0 },
            )];
            let priority_counts = [(source, priority_count)].into();
            filter = filter.compute_next(&IntervalCounts { jobs, priority_counts, ..create_counts() });
            probabilities = [filter.get_probability(source), filter.get_priority_probability(source)];
        }
        let expected = [offered_counts[0] + offered_counts[1], offered_counts[1]]
            .map(|count| (allowed_count / count).min(1.0));
        assert!(
            (0.95..1.05).contains(&(probabilities[0] / expected[0]))
                && (0.7..1.42).contains(&(probabilities[1] / expected[1])),
            "{probabilities:?} for {offered_counts:?}, expected {expected:?}"
        );
    }
}

/// Returns the connections that a starved node accepts from each source in its tenth interval of `attempt_counts`.
fn count_accepts(attempt_counts: &[u64], waiting_source_count: usize) -> Vec<u64> {
    let (mut filter, mut accept_counts) = (SourceFilter::new(PacketKind::Syn), Vec::new());
    let sources = (0..).map(|index| IpAddr::from(Ipv4Addr::from_bits(index)));
    for _ in 0..10 {
        // The fractions of a connection add up over the sources.
        let mut total = 0.5;
        let count_passed = |(source, count): (IpAddr, &u64)| {
            total = total % 1.0 + filter.get_probability(source) * *count as f64;
            total as u64
        };
        accept_counts = sources.clone().zip(attempt_counts).map(count_passed).collect();
        let accepts = sources.clone().zip(accept_counts.clone()).filter(|(_, count)| *count > 0).collect();
        filter = filter.compute_next(&IntervalCounts { accepts, waiting_source_count, ..create_counts() });
    }
    accept_counts
}

#[test]
fn a_starved_node_shares_its_accepts_between_busy_sources_and_drops_none_of_a_phone() {
    let phone_counts = [2; 300];
    let attempt_counts = [&[5000, 50][..], &phone_counts].concat();
    assert_eq!(count_accepts(&attempt_counts, SOURCE_LIMIT), [&[10, 10][..], &phone_counts].concat());
}

#[test]
fn a_starved_node_limits_all_accepts_while_more_sources_wait_than_its_filter_holds() {
    assert_eq!(count_accepts(&[1; 1000], SOURCE_LIMIT + 1).iter().sum::<u64>(), 20);
}

#[test]
fn a_starved_node_accepts_a_tenth_as_much_while_claim_requests_overload_it() {
    let source = IpAddr::from([10, 0, 0, 1]);
    let probabilities = [false, true].map(|is_udp_overloaded| {
        let counts = IntervalCounts { accepts: [(source, 64)].into(), is_udp_overloaded, ..create_counts() };
        SourceFilter::new(PacketKind::Syn).compute_next(&counts).get_probability(source)
    });
    assert_eq!(probabilities, [20.0 / 64.0, 2.0 / 64.0]);
}

#[cfg(target_os = "linux")]
mod kernel {
    use std::{
        io::{Read, Write},
        net::{SocketAddr, TcpListener, UdpSocket},
        time::Duration,
    };

    use socket2::{Domain, Socket, Type};

    use super::*;

    /// Returns a filter of the greatest length.
    fn create_filter(kind: PacketKind, source: &str, probability: f64) -> SourceFilter {
        let others = (1..SOURCE_LIMIT).map(|number| ([10, 0, 0, number as u8].into(), 0.0));
        let probabilities = others.chain([(source.parse().unwrap(), probability)]).collect();
        SourceFilter { probabilities, ..SourceFilter::new(kind) }
    }

    /// Returns false if the kernel filters TCP sockets only with `CAP_NET_ADMIN`, and the user is not root.
    fn can_filter_tcp() -> bool {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        let result = attach_filters((&socket).into(), &[SourceFilter::new(PacketKind::Syn)]);
        rustix::process::geteuid().is_root()
            || !result.is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied)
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
            let filter = create_filter(PacketKind::Data, source, probability);
            for (filter, datagram) in [(filter, &[0][..]), (SourceFilter::new(PacketKind::Data), &[0; 2])] {
                attach_filters((&receiver).into(), std::slice::from_ref(&filter)).unwrap();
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
    fn the_claim_requests_of_a_source_and_its_other_datagrams_are_sampled_separately() {
        let cases =
            superblock_wire::datagram::COOKIELESS_REQUESTS.map(|kind| [(1.0, 0, kind), (0.0, kind, 0)]);
        for (claim_probability, dropped, expected) in cases.concat() {
            let [sender, receiver] = [0; 2].map(|port| UdpSocket::bind(("127.0.0.2", port)).unwrap());
            let filters =
                [(PacketKind::Claim, claim_probability), (PacketKind::Data, 1.0 - claim_probability)]
                    .map(|(kind, probability)| create_filter(kind, "127.0.0.2", probability));
            attach_filters((&receiver).into(), &filters).unwrap();
            for first_byte in [dropped, expected] {
                sender.send_to(&[first_byte], receiver.local_addr().unwrap()).unwrap();
            }
            let mut datagram = [9];
            receiver.recv(&mut datagram).unwrap();
            assert_eq!(datagram, [expected]);
        }
    }

    #[test]
    fn a_claim_request_that_follows_a_loss_passes_a_filter_that_drops_most_others() {
        use superblock_wire::datagram::{CLAIM_REQUEST, LOSS_BIT};
        let [sender, receiver] = [0; 2].map(|port| UdpSocket::bind(("127.0.0.2", port)).unwrap());
        attach_filters((&receiver).into(), &[create_filter(PacketKind::Claim, "127.0.0.2", 0.004)]).unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        for flags in [0, LOSS_BIT].repeat(32) {
            sender.send_to(&[CLAIM_REQUEST, 0xff, flags], receiver.local_addr().unwrap()).unwrap();
        }
        let (mut counts, mut datagram) = ([0; 2], [0; 3]);
        while counts[1] < 32 {
            receiver.recv(&mut datagram).unwrap();
            counts[usize::from(datagram[2] == LOSS_BIT)] += 1;
        }
        assert!(counts[0] < 16, "{counts:?}");
    }

    #[test]
    fn a_source_with_a_priority_shift_of_zero_has_no_priority_packets() {
        use superblock_wire::datagram::{CLAIM_REQUEST, LOSS_BIT};
        let [sender, receiver] = [0; 2].map(|port| UdpSocket::bind(("127.0.0.2", port)).unwrap());
        let mut filter = create_filter(PacketKind::Claim, "127.0.0.2", 0.004);
        filter.priority_shifts.insert([127, 0, 0, 2].into(), 0);
        attach_filters((&receiver).into(), &[filter]).unwrap();
        for datagram in [&[CLAIM_REQUEST, LOSS_BIT][..]; 32].into_iter().chain([&[0][..]]) {
            sender.send_to(datagram, receiver.local_addr().unwrap()).unwrap();
        }
        assert!((0..).take_while(|_| receiver.recv(&mut [0; 9]).unwrap() == 2).count() < 16);
    }

    /// The shipped unit grants no capability.
    #[test]
    fn without_capabilities_datagrams_are_filtered_and_a_refused_filter_drops_no_connect() {
        use rustix::thread::{CapabilitySet, CapabilitySets, capabilities, set_capabilities};
        let run_without_capabilities = || {
            let sets = CapabilitySets { effective: CapabilitySet::empty(), ..capabilities(None).unwrap() };
            set_capabilities(None, sets).unwrap();
            let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
            attach_filters((&socket).into(), &[create_filter(PacketKind::Data, "127.0.0.1", 0.0)]).unwrap();

            let (listener, mut filters) =
                (TcpListener::bind("127.0.0.1:0").unwrap(), [SourceFilter::new(PacketKind::Syn)]);
            let is_permitted = attach_filters((&listener).into(), &filters).is_ok();
            let counts =
                [IntervalCounts { accepts: [([127, 0, 0, 1].into(), 1_000_000)].into(), ..create_counts() }];
            update_socket(&listener.try_clone().unwrap().into(), &mut filters, &counts);
            assert_eq!(filters[0].is_active(), is_permitted);
            if !is_permitted {
                std::net::TcpStream::connect_timeout(
                    &listener.local_addr().unwrap(),
                    Duration::from_secs(20),
                )
                .unwrap();
            }
        };
        std::thread::spawn(run_without_capabilities).join().unwrap();
    }

    #[test]
    fn only_the_connection_attempts_of_a_sampled_source_are_dropped() {
        if !can_filter_tcp() {
            return eprintln!("skipped: a TCP filter needs CAP_NET_ADMIN");
        }
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let start_connection = |host_number| {
            let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None).unwrap();
            socket.bind(&SocketAddr::from(([127, 0, 0, host_number], 0)).into()).unwrap();
            socket.connect(&listener.local_addr().unwrap().into()).ok();
            socket
        };
        let (mut earlier_client, (mut earlier_stream, _)) = (start_connection(2), listener.accept().unwrap());
        let filter = create_filter(PacketKind::Syn, "127.0.0.2", 0.0);
        attach_filters((&listener).into(), std::slice::from_ref(&filter)).unwrap();
        // A connection in the backlog has its listener's filter.
        attach_filters((&earlier_stream).into(), std::slice::from_ref(&filter)).unwrap();
        let _clients = [2, 3].map(start_connection);
        assert_eq!(listener.accept().unwrap().1.ip(), IpAddr::from([127, 0, 0, 3]));
        earlier_client.write_all(&[7]).unwrap();
        earlier_stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        assert_eq!(earlier_stream.read(&mut [0; 9]).unwrap(), 1);
    }
}
