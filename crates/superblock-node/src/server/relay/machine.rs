//! The socket that asks one machine of a peer, and what its answers show.
//!
//! The socket is connected and has a port of its own, so only that machine can fill its buffer. A connected socket
//! keeps its source address, so it is replaced when the host's address changes. It is open only while it is in use.

use std::{
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use superblock_wire::{
    Claim, ClaimDetails,
    datagram::{
        Cookie, DatagramReply, LoadReport, MAXIMUM_DATAGRAM_SIZE, Nonce, PeerAuthenticator, Subject, Tag,
    },
    relay::PENDING_DURATION,
};
use tokio::{
    net::UdpSocket,
    sync::{OwnedSemaphorePermit, oneshot},
    task::JoinSet,
    time::Instant,
};

use super::{Statement, inbound::REGISTRATION_LIFETIME, rate_limit::RateLimit, socket_pool::SocketPool};

/// The retransmission timeout before the first answer.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(80);
/// The least excess of the retransmission timeout over the round trip.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(20);
/// Machines with this many consecutive timeouts are asked in turn.
const MAXIMUM_TIMEOUT_COUNT: u8 = 2;
/// A socket closes this long after its last request.
const SOCKET_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Late replies show a flooded machine for this long. One that stays late is too far away, and wallets must ask it themselves.
const LATE_REPLY_DURATION: Duration = Duration::from_secs(20);

/// The first and the last of a series of replies that no request has waited for.
type LateReplyTimes = Mutex<Option<(Instant, Instant)>>;
type ReplySenders = Mutex<HashMap<Tag, oneshot::Sender<(Statement, Cookie)>>>;

#[derive(Default)]
struct MachineState {
    cookie: Cookie,
    request_time: Option<Instant>,
    answer_time: Option<Instant>,
    /// The time of the first request since the last answer.
    silence_time: Option<Instant>,
    /// The time of the last answer that has followed [`MAXIMUM_TIMEOUT_COUNT`] timeouts.
    recovery_time: Option<Instant>,
    /// The timeouts since the last answer.
    timeout_count: u8,
    is_unready: bool,
    /// The content of the last answer, whose signature has been verified at least once.
    last_claim: Option<(Claim, ClaimDetails)>,
    /// The smoothed round trip and its variation, as in RFC 6298.
    round_trip: Option<(Duration, Duration)>,
}

/// A connected socket and the task that reads it.
struct OpenSocket {
    socket: Arc<UdpSocket>,
    send_time: Instant,
    reader: JoinSet<()>,
    _permit: OwnedSemaphorePermit,
}

#[derive(Default)]
struct SocketSlot {
    open_socket: Option<OpenSocket>,
    /// The last socket. It occupies `port` until its aborted reader has been dropped.
    last_socket: Weak<UdpSocket>,
    port: Option<u16>,
}

pub(super) struct Machine {
    pub address: SocketAddr,
    pool: Arc<SocketPool>,
    slot: Mutex<SocketSlot>,
    reply_senders: Arc<ReplySenders>,
    late_reply_times: Arc<LateReplyTimes>,
    state: Mutex<MachineState>,
}

impl Drop for Machine {
    fn drop(&mut self) {
        self.pool.replace_assigned_port(self.slot.get_mut().port, None);
    }
}

impl Machine {
    pub(super) fn new(address: SocketAddr, pool: Arc<SocketPool>) -> Arc<Self> {
        Arc::new(Self {
            address,
            pool,
            slot: Mutex::default(),
            reply_senders: Arc::default(),
            late_reply_times: Arc::default(),
            state: Mutex::default(),
        })
    }

    /// Assigns the port of `socket` to this machine, and returns the task that reads it.
    fn start_reader(&self, slot: &mut SocketSlot, socket: &Arc<UdpSocket>) -> JoinSet<()> {
        let port = socket.local_addr().ok().map(|address| address.port());
        self.pool.replace_assigned_port(std::mem::replace(&mut slot.port, port), port);
        slot.last_socket = Arc::downgrade(socket);
        JoinSet::from_iter([read_replies(
            socket.clone(),
            self.reply_senders.clone(),
            self.late_reply_times.clone(),
        )])
    }

    /// Returns the socket for a request that is sent now.
    fn get_or_open_socket(self: &Arc<Self>) -> io::Result<Arc<UdpSocket>> {
        let (slot, now) = (&mut *self.slot.lock(), Instant::now());
        if let Some(open_socket) = &mut slot.open_socket {
            open_socket.send_time = now;
            return Ok(open_socket.socket.clone());
        }
        // Without a recent answer the port has no registration to preserve, and may be the cause of the silence.
        let may_be_registered =
            self.state.lock().answer_time.is_some_and(|time| now < time + REGISTRATION_LIFETIME);
        let permit = self.pool.acquire_permit()?;
        let socket = match slot.last_socket.upgrade() {
            Some(socket) => socket,
            None => {
                Arc::new(self.pool.connect_socket(self.address, slot.port.filter(|_| may_be_registered))?)
            }
        };
        let reader = self.start_reader(slot, &socket);
        slot.open_socket =
            Some(OpenSocket { socket: socket.clone(), send_time: now, reader, _permit: permit });
        self.pool.record_open_machine(self);
        Ok(socket)
    }

    /// Returns whether the socket is closed afterwards. It stays open while a request waits for its reply.
    pub(super) fn close_idle_socket(&self, now: Instant) -> bool {
        let open_socket = &mut self.slot.lock().open_socket;
        open_socket.take_if(|socket| {
            now >= socket.send_time + SOCKET_IDLE_TIMEOUT
                && self.reply_senders.lock().values().all(oneshot::Sender::is_closed)
        });
        open_socket.is_none()
    }

    /// Connects a new socket, which replaces the open one if `should_replace` accepts it.
    fn replace_socket_if(&self, should_replace: impl FnOnce(&UdpSocket) -> bool) {
        match self.open_socket() {
            Ok(socket) if should_replace(&socket) => self.replace_socket(socket),
            Ok(_) => {}
            Err(error) => tracing::debug!(target = %self.address, %error, "cannot replace a relay socket"),
        }
    }

    fn replace_socket(&self, socket: UdpSocket) {
        let (slot, socket) = (&mut *self.slot.lock(), Arc::new(socket));
        if let Some(mut open_socket) = slot.open_socket.take() {
            (open_socket.reader, open_socket.socket) = (self.start_reader(slot, &socket), socket);
            slot.open_socket = Some(open_socket);
        }
    }

    /// After a send error, `datagram` is lost, and the next one uses a new socket.
    async fn send_datagram(self: &Arc<Self>, datagram: &[u8]) -> io::Result<()> {
        // A send from a stale source address can also succeed, and then only timeouts show it.
        if self.state.lock().timeout_count == MAXIMUM_TIMEOUT_COUNT {
            let get_local_ip = |socket: &UdpSocket| socket.local_addr().ok().map(|address| address.ip());
            let open_socket = self.slot.lock().last_socket.upgrade();
            if let Some(open_socket) = open_socket {
                self.replace_socket_if(|socket| get_local_ip(socket) != get_local_ip(&open_socket));
            }
        }
        let result = self.get_or_open_socket()?.send(datagram).await;
        // A refusal has reached this socket, so its source address is valid.
        if result.is_err_and(|error| error.kind() != io::ErrorKind::ConnectionRefused) {
            self.replace_socket_if(|_| true);
        }
        Ok(())
    }

    /// Returns whether it has left all requests unanswered for `duration`. The time without requests does not count, and
    /// a reply that is too late for its batch does.
    pub(super) fn is_silent_for(&self, duration: Duration) -> bool {
        let MachineState { answer_time, silence_time, .. } = *self.state.lock();
        let late_time = self.late_reply_times.lock().and_then(|(first_time, last_time)| {
            (last_time < answer_time.unwrap_or(first_time).max(first_time) + LATE_REPLY_DURATION)
                .then_some(last_time)
        });
        silence_time.is_some_and(|time| late_time.unwrap_or(time).max(time).elapsed() >= duration)
    }

    /// Returns whether a silence has ended within `duration`, as after a restart.
    pub(super) fn has_recovered_within(&self, duration: Duration) -> bool {
        self.state.lock().recovery_time.is_some_and(|time| time.elapsed() < duration)
    }

    pub(super) fn has_late_reply(&self) -> bool {
        self.late_reply_times.lock().is_some_and(|(_, time)| time.elapsed() < LATE_REPLY_DURATION)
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
        self.pool.connect_socket(self.address, None)
    }

    pub(super) fn record_request(&self) {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        state.request_time = Some(now);
        state.silence_time.get_or_insert(now);
    }

    pub(super) fn get_cookie(&self) -> Cookie {
        self.state.lock().cookie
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
        self: &Arc<Self>,
        authenticator: &PeerAuthenticator,
        subject: Subject,
        nonce: Nonce,
        load_report: Option<LoadReport>,
        verify_statement: impl Fn(&Statement, bool) -> bool,
    ) -> Statement {
        let (tag, start_time) = (Tag { session: rand::random(), request: rand::random() }, Instant::now());
        let (sender, receiver) = oneshot::channel();
        self.reply_senders.lock().retain(|_, sender| !sender.is_closed());
        self.reply_senders.lock().insert(tag, sender);
        let mut request = authenticator.create_request(subject, tag, nonce, self.get_cookie());
        request.load_report = load_report;
        if let Err(error) = self.send_datagram(&request.encode()).await {
            self.pool.report_failure(self.address, &error);
        }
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
        (state.answer_time, state.silence_time) = (Some(Instant::now()), None);
        if state.timeout_count == MAXIMUM_TIMEOUT_COUNT {
            state.recovery_time = state.answer_time;
        }
        state.last_claim = Some(signed.get_unverified_claim());
        *state =
            MachineState { cookie, timeout_count: 0, is_unready, round_trip: Some(round_trip), ..*state };
        signed
    }
}

/// Passes on the first reply to each request, so a request costs at most one verification.
async fn read_replies(
    socket: Arc<UdpSocket>,
    reply_senders: Arc<ReplySenders>,
    late_times: Arc<LateReplyTimes>,
) {
    let (limit, mut buffer) = (RateLimit::new(), [0; MAXIMUM_DATAGRAM_SIZE]);
    loop {
        limit.wait_for_token().await;
        if let Ok(length) = socket.recv(&mut buffer).await
            && let Some((tag, signed, cookie)) =
                DatagramReply::decode(&buffer[..length]).and_then(Statement::from_reply)
            && reply_senders.lock().remove(&tag).is_none_or(|sender| sender.send((signed, cookie)).is_err())
        {
            let (times, now) = (&mut *late_times.lock(), Instant::now());
            let series = times.filter(|(_, last_time)| now < *last_time + PENDING_DURATION);
            *times = Some((series.map_or(now, |(first_time, _)| first_time), now));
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
        (Machine::new(receiver.local_addr().unwrap(), Arc::new(SocketPool::new(None, 1))), receiver)
    }

    /// Returns the source address of one datagram of `machine`.
    async fn receive_source(machine: &Arc<Machine>, receiver: &std::net::UdpSocket) -> SocketAddr {
        machine.send_datagram(&[1]).await.unwrap();
        receiver.recv_from(&mut [0]).expect("the datagram arrives").1
    }

    /// Closes the socket of `machine` as if it had been idle, and waits until its port is free.
    async fn close_socket(machine: &Machine) {
        machine.pool.close_idle_sockets(Instant::now() + SOCKET_IDLE_TIMEOUT);
        assert!(machine.slot.lock().open_socket.is_none());
        while machine.slot.lock().last_socket.strong_count() > 0 {
            tokio::task::yield_now().await;
        }
    }

    #[tokio::test]
    async fn one_socket_serves_any_number_of_machines_in_turn_and_each_keeps_its_port() {
        let (first_machine, receiver) = open_machine();
        // No other test binds this address, so none takes a closed port.
        let pool = Arc::new(SocketPool::new(Some([127, 46, 0, 1].into()), 1));
        let machines = Vec::from_iter((0..4).map(|_| Machine::new(first_machine.address, pool.clone())));
        let mut sources = Vec::new();
        for machine in machines.iter().chain(&machines) {
            sources.push(receive_source(machine, &receiver).await);
            machine.state.lock().answer_time = Some(Instant::now());
            close_socket(machine).await;
        }
        assert_eq!(sources[..4], sources[4..]);
    }

    #[tokio::test]
    async fn a_socket_stays_open_for_an_awaited_reply_and_avoids_an_occupied_port() {
        let (machine, receiver) = open_machine();
        let source = receive_source(&machine, &receiver).await;
        let (sender, reply) = oneshot::channel();
        machine.reply_senders.lock().insert(Tag::default(), sender);
        assert!(!machine.close_idle_socket(Instant::now() + SOCKET_IDLE_TIMEOUT));
        drop(reply);
        machine.state.lock().answer_time = Some(Instant::now());
        close_socket(&machine).await;
        let _occupying_socket = std::net::UdpSocket::bind(source);
        assert_ne!(receive_source(&machine, &receiver).await, source);
    }

    #[tokio::test]
    async fn a_send_error_replaces_the_socket() {
        let (machine, receiver) = open_machine();
        socket2::SockRef::from(&*machine.get_or_open_socket().unwrap())
            .shutdown(std::net::Shutdown::Write)
            .unwrap();
        machine.send_datagram(&[0]).await.unwrap();
        assert_eq!(
            receive_source(&machine, &receiver).await,
            machine.get_or_open_socket().unwrap().local_addr().unwrap()
        );
    }

    #[tokio::test]
    async fn timeouts_replace_only_a_socket_with_a_stale_source_address() {
        let (machine, receiver) = open_machine();
        let stale_pool = SocketPool::new(Some([127, 0, 0, 2].into()), 1);
        machine.get_or_open_socket().unwrap();
        machine.replace_socket(stale_pool.connect_socket(machine.address, None).unwrap());
        assert_eq!(receive_source(&machine, &receiver).await.ip(), std::net::Ipv4Addr::new(127, 0, 0, 2));
        (0..MAXIMUM_TIMEOUT_COUNT).for_each(|_| machine.record_timeout());
        let source = receive_source(&machine, &receiver).await;
        assert_eq!(source.ip(), machine.address.ip());
        assert_eq!(receive_source(&machine, &receiver).await, source);
    }
}
