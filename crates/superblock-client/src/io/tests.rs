//! What a session reports when the device loses its routes, or its receive buffer overflows.

use std::{
    future::{pending, poll_fn},
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
};

use superblock_chain::Parameters;
use superblock_wire::PublicKey;
use tokio::net::UdpSocket;

use super::*;

const ENDPOINT: Endpoint = Endpoint { peer: 0, replica: 0 };
const CONNECTION: ConnectionId = ConnectionId { endpoint: ENDPOINT, serial: 1 };

struct UnroutedSocket;

impl DatagramSocket for UnroutedSocket {
    fn send_datagram(&mut self, _: &PeerAddress, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::NetworkUnreachable.into())
    }

    fn poll_datagram(&mut self, _: &mut Context<'_>) -> Poll<(SocketAddr, Vec<u8>)> {
        Poll::Pending
    }
}

/// Returns a session with the peer at `address`, whose connects never complete.
fn create_session(address: SocketAddr, environment: Environment) -> Session {
    let environment = Environment { dialer: Some(Arc::new(|_| Box::pin(pending()))), ..environment };
    let peers = [PeerAddress::new(PublicKey([1; 32]), address)];
    Session::new(&Consensus::new(Parameters::default()).unwrap(), &peers, environment)
}

/// Returns the inputs up to the next timeout, apart from datagrams and passes.
async fn read_inputs(session: &mut Session) -> Vec<Input<'static>> {
    let mut inputs = Vec::new();
    loop {
        match session.read_event(Duration::from_millis(150), |_| 0).await {
            Event::Other(Input::Timeout) => return inputs,
            Event::Other(Input::ReadPass { .. }) | Event::Datagram(_) | Event::Message(..) => {}
            Event::Other(input) => inputs.push(input),
        }
    }
}

#[tokio::test]
async fn a_lost_route_is_a_local_failure_of_a_pending_connect_and_of_a_datagram() {
    for had_route in [true, false] {
        let environment = Environment {
            datagram_socket: Some(Arc::new(|| Box::new(UnroutedSocket))),
            ..Environment::default()
        };
        let (mut session, is_online) =
            (create_session(([192, 0, 2, 7], 1).into(), environment), Arc::new(AtomicBool::new(had_route)));
        let shared = is_online.clone();
        session.routes = RouteMonitor::new(move |_| shared.load(Relaxed));
        session.perform_action(Action::Connect { connection: CONNECTION });
        assert_eq!(read_inputs(&mut session).await, []);
        is_online.store(false, Relaxed);
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        match &read_inputs(&mut session).await[..] {
            [
                Input::UnsentDatagram(ENDPOINT),
                Input::Disconnect { failure: ConnectionFailure::Local, .. },
            ] if had_route => {}
            [Input::DatagramError(ENDPOINT)] if !had_route => {}
            inputs => panic!("had_route {had_route}: {inputs:?}"),
        }
    }
}

#[test]
fn a_remaining_route_does_not_hide_a_lost_one() {
    let [loopback, local, remote, unroutable]: [SocketAddr; 4] =
        ["127.0.0.1:1", "192.0.2.1:1", "198.51.100.1:1", "[2001:db8::1]:1"].map(|text| text.parse().unwrap());
    let is_online = Arc::new(AtomicBool::new(true));
    let shared = is_online.clone();
    let mut routes = RouteMonitor::new(move |address| {
        address != unroutable && (address != remote || shared.load(Relaxed))
    });
    [loopback, local, remote, unroutable].into_iter().for_each(|address| routes.record_address(address));
    let list_results = || [local, remote, unroutable].map(|address| routes.is_interrupted(Some(address)));
    assert_eq!(list_results(), [false; 3]);
    is_online.store(false, Relaxed);
    assert_eq!(list_results(), [false, true, true]);
}

#[tokio::test]
async fn a_full_receive_buffer_is_a_local_failure() {
    for (datagram_count, expected) in [(8, &[][..]), (4000, &[Input::UnsentDatagram(ENDPOINT)])] {
        let peer = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let mut session = create_session(peer.local_addr().unwrap(), Environment::with_udp_sockets());
        session.perform_action(Action::SendDatagram { endpoint: ENDPOINT, datagram: vec![0] });
        let client_address = poll_fn(|context| peer.poll_peek_sender(context)).await.unwrap();
        for _ in 0..datagram_count {
            peer.send_to(&[0; 1200], client_address).await.unwrap();
        }
        assert_eq!(read_inputs(&mut session).await, expected);
    }
}
