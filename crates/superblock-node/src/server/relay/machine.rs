//! The socket that asks one machine of a peer, and what its answers show.
//!
//! The socket is connected and has a port of its own, so only that machine can fill its buffer. A connected socket
//! keeps its source address, so it is replaced when the host's address changes.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use superblock_net::dial;
use superblock_wire::{
    Claim, ClaimDetails,
    datagram::{Cookie, DatagramReply, MAXIMUM_DATAGRAM_SIZE, Nonce, PeerAuthenticator, Subject, Tag},
};
use tokio::{
    net::UdpSocket,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::JoinSet,
    time::Instant,
};

use super::{Statement, rate_limit::RateLimit};

/// The retransmission timeout before the first answer.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(80);
/// The least excess of the retransmission timeout over the round trip.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(20);
/// Machines with this many consecutive timeouts are asked in turn.
const MAXIMUM_TIMEOUT_COUNT: u8 = 2;

type ReplySenders = Mutex<HashMap<Tag, oneshot::Sender<(Statement, Cookie)>>>;

#[derive(Default)]
struct MachineState {
    cookie: Cookie,
    request_time: Option<Instant>,
    /// The timeouts since the last answer.
    timeout_count: u8,
    is_unready: bool,
    /// The content of the last answer, whose signature has been verified at least once.
    last_claim: Option<(Claim, ClaimDetails)>,
    /// The smoothed round trip and its variation, as in RFC 6298.
    round_trip: Option<(Duration, Duration)>,
}

/// A connected socket and the task that reads it.
struct MachineSocket {
    socket: Arc<UdpSocket>,
    _reader: JoinSet<()>,
}

impl MachineSocket {
    fn new(socket: UdpSocket, reply_senders: &Arc<ReplySenders>) -> Self {
        let socket = Arc::new(socket);
        Self { _reader: JoinSet::from_iter([read_replies(socket.clone(), reply_senders.clone())]), socket }
    }
}

fn connect_socket(address: SocketAddr, source_ip: Option<IpAddr>) -> io::Result<UdpSocket> {
    let socket = match source_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
        Some(ip) => std::net::UdpSocket::bind((ip, 0))?,
        None => dial::bind_udp_socket(address.ip())?,
    };
    socket.connect(address)?;
    socket.set_nonblocking(true)?;
    UdpSocket::from_std(socket)
}

pub(super) struct Machine {
    pub address: SocketAddr,
    source_ip: Option<IpAddr>,
    socket: Mutex<MachineSocket>,
    reply_senders: Arc<ReplySenders>,
    state: Mutex<MachineState>,
    _permit: OwnedSemaphorePermit,
}

impl Machine {
    pub(super) fn open(
        address: SocketAddr,
        source_ip: Option<IpAddr>,
        permits: &Arc<Semaphore>,
    ) -> io::Result<Arc<Self>> {
        let permit = permits
            .clone()
            .try_acquire_owned()
            .map_err(|_| io::Error::other("the relay has reached its socket limit"))?;
        let reply_senders = Arc::default();
        let socket = Mutex::new(MachineSocket::new(connect_socket(address, source_ip)?, &reply_senders));
        Ok(Arc::new(Self {
            address,
            source_ip,
            socket,
            reply_senders,
            state: Mutex::default(),
            _permit: permit,
        }))
    }

    fn get_socket(&self) -> Arc<UdpSocket> {
        self.socket.lock().socket.clone()
    }

    /// Connects a new socket, which replaces the current one if `should_replace` accepts it.
    fn replace_socket_if(&self, should_replace: impl FnOnce(&UdpSocket) -> bool) {
        match connect_socket(self.address, self.source_ip) {
            Ok(socket) if should_replace(&socket) => {
                *self.socket.lock() = MachineSocket::new(socket, &self.reply_senders);
            }
            Ok(_) => {}
            Err(error) => tracing::debug!(target = %self.address, %error, "cannot replace a relay socket"),
        }
    }

    /// After a send error, `datagram` is lost, and the next one uses a new socket.
    async fn send_datagram(&self, datagram: &[u8]) {
        // A send from a stale source address can also succeed, and then only timeouts show it.
        if self.state.lock().timeout_count == MAXIMUM_TIMEOUT_COUNT {
            let get_local_ip = |socket: &UdpSocket| socket.local_addr().ok().map(|address| address.ip());
            self.replace_socket_if(|socket| get_local_ip(socket) != get_local_ip(&self.get_socket()));
        }
        let result = self.get_socket().send(datagram).await;
        // A refusal has reached this socket, so its source address is valid.
        if result.is_err_and(|error| error.kind() != io::ErrorKind::ConnectionRefused) {
            self.replace_socket_if(|_| true);
        }
    }

    /// The least rank is best: a machine that answers, then a ready one, then the nearest.
    pub(super) fn get_rank(&self) -> impl Ord + use<> {
        let MachineState { timeout_count, request_time, is_unready, round_trip, .. } = *self.state.lock();
        (
            timeout_count,
            request_time.filter(|_| timeout_count > 0),
            is_unready,
            round_trip.is_none(),
            round_trip,
        )
    }

    /// Returns another socket that is connected to this machine.
    pub(super) fn open_socket(&self) -> io::Result<UdpSocket> {
        connect_socket(self.address, self.source_ip)
    }

    pub(super) fn record_request(&self) {
        self.state.lock().request_time = Some(Instant::now());
    }

    pub(super) fn get_request_time(&self) -> Option<Instant> {
        self.state.lock().request_time
    }

    pub(super) fn get_retransmission_timeout(&self) -> Duration {
        let round_trip = self.state.lock().round_trip;
        round_trip.map_or(INITIAL_TIMEOUT, |(mean, variation)| mean + TIMEOUT_MARGIN.max(4 * variation))
    }

    pub(super) fn record_timeout(&self) {
        let mut state = self.state.lock();
        state.timeout_count = MAXIMUM_TIMEOUT_COUNT.min(state.timeout_count + 1);
    }

    /// Sends one datagram. If it is lost, or its reply fails `verify_statement`, this never completes. That function
    /// also learns whether the reply repeats the claim of the last accepted one.
    pub(super) async fn request_statement(
        &self,
        authenticator: &PeerAuthenticator,
        subject: Subject,
        nonce: Nonce,
        verify_statement: impl Fn(&Statement, bool) -> bool,
    ) -> Statement {
        let (tag, start_time) = (Tag { session: rand::random(), request: rand::random() }, Instant::now());
        let (sender, receiver) = oneshot::channel();
        self.reply_senders.lock().retain(|_, sender| !sender.is_closed());
        self.reply_senders.lock().insert(tag, sender);
        let request = authenticator.create_request(subject, tag, nonce, self.state.lock().cookie);
        self.send_datagram(&request.encode()).await;
        let is_accepted = |(signed, _): &(Statement, Cookie)| {
            let is_repeated = self.state.lock().last_claim == Some(signed.get_unverified_claim());
            signed.get_subject() == subject && verify_statement(signed, is_repeated)
        };
        let Some((signed, cookie)) = receiver.await.ok().filter(is_accepted) else {
            return std::future::pending().await;
        };
        let (state, sample) = (&mut *self.state.lock(), start_time.elapsed());
        let round_trip = state.round_trip.map_or((sample, sample / 8), |(mean, variation)| {
            ((7 * mean + sample) / 8, (3 * variation + mean.abs_diff(sample)) / 4)
        });
        let is_unready = !signed.get_unverified_claim().0.is_ready;
        state.last_claim = Some(signed.get_unverified_claim());
        *state =
            MachineState { cookie, timeout_count: 0, is_unready, round_trip: Some(round_trip), ..*state };
        signed
    }
}

/// Passes on the first reply to each request, so a request costs at most one verification.
async fn read_replies(socket: Arc<UdpSocket>, reply_senders: Arc<ReplySenders>) {
    let (limit, mut buffer) = (RateLimit::new(), [0; MAXIMUM_DATAGRAM_SIZE]);
    loop {
        limit.wait_for_token().await;
        if let Ok(length) = socket.recv(&mut buffer).await
            && let Some((tag, signed, cookie)) =
                DatagramReply::decode(&buffer[..length]).and_then(Statement::from_reply)
            && let Some(sender) = reply_senders.lock().remove(&tag)
        {
            sender.send((signed, cookie)).ok();
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// Returns a machine, and the socket that receives its datagrams.
    fn open_machine() -> (Arc<Machine>, std::net::UdpSocket) {
        let receiver = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        receiver.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        (Machine::open(receiver.local_addr().unwrap(), None, &Arc::new(Semaphore::new(1))).unwrap(), receiver)
    }

    /// Returns the source address of one datagram of `machine`.
    async fn receive_source(machine: &Machine, receiver: &std::net::UdpSocket) -> SocketAddr {
        machine.send_datagram(&[1]).await;
        receiver.recv_from(&mut [0]).expect("the datagram arrives").1
    }

    #[tokio::test]
    async fn a_send_error_replaces_the_socket() {
        let (machine, receiver) = open_machine();
        socket2::SockRef::from(&*machine.get_socket()).shutdown(std::net::Shutdown::Write).unwrap();
        machine.send_datagram(&[0]).await;
        assert_eq!(receive_source(&machine, &receiver).await, machine.get_socket().local_addr().unwrap());
    }

    #[tokio::test]
    async fn timeouts_replace_only_a_socket_with_a_stale_source_address() {
        let (machine, receiver) = open_machine();
        let stale_socket = connect_socket(machine.address, Some([127, 0, 0, 2].into())).unwrap();
        *machine.socket.lock() = MachineSocket::new(stale_socket, &machine.reply_senders);
        (0..MAXIMUM_TIMEOUT_COUNT).for_each(|_| machine.record_timeout());
        let source = receive_source(&machine, &receiver).await;
        assert_eq!(source.ip(), machine.address.ip());
        assert_eq!(receive_source(&machine, &receiver).await, source);
    }
}
