//! The socket that asks one machine of a peer, and what its answers show.
//!
//! The socket is connected and has a port of its own, so only that machine can fill its buffer.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use superblock_wire::{
    Claim, ClaimDetails,
    datagram::{Cookie, DatagramReply, MAXIMUM_DATAGRAM_SIZE, Nonce, PeerAuthenticator, SignedClaim, Tag},
    dial,
};
use tokio::{
    net::UdpSocket,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot},
    task::JoinSet,
    time::Instant,
};

use super::rate_limit::RateLimit;

/// The retransmission timeout before the first answer.
const INITIAL_TIMEOUT: Duration = Duration::from_millis(80);
/// The least excess of the retransmission timeout over the round trip.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(20);
/// Machines with this many consecutive timeouts are asked in turn.
const MAXIMUM_TIMEOUT_COUNT: u8 = 2;

type ReplySenders = Mutex<HashMap<Tag, oneshot::Sender<(SignedClaim, Cookie)>>>;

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

pub(super) struct Machine {
    pub address: SocketAddr,
    socket: Arc<UdpSocket>,
    reply_senders: Arc<ReplySenders>,
    state: Mutex<MachineState>,
    _reader: JoinSet<()>,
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
        let socket = match source_ip.filter(|ip| ip.is_ipv4() == address.is_ipv4()) {
            Some(ip) => std::net::UdpSocket::bind((ip, 0))?,
            None => dial::bind_udp_socket(address.ip())?,
        };
        socket.connect(address)?;
        socket.set_nonblocking(true)?;
        let (socket, reply_senders) =
            (Arc::new(UdpSocket::from_std(socket)?), Arc::<ReplySenders>::default());
        let reader = JoinSet::from_iter([read_replies(socket.clone(), reply_senders.clone())]);
        Ok(Arc::new(Self {
            address,
            socket,
            reply_senders,
            state: Mutex::default(),
            _reader: reader,
            _permit: permit,
        }))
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

    /// Sends one datagram. If it is lost, or its reply fails `verify_claim`, this never completes. A reply that repeats
    /// the last claim is not verified: each client does that, and the relay only has to avoid a misconfigured machine.
    pub(super) async fn request_claim(
        &self,
        authenticator: &PeerAuthenticator,
        nonce: Nonce,
        verify_claim: impl Fn(&SignedClaim) -> bool,
    ) -> SignedClaim {
        let (tag, start_time) = (Tag { session: rand::random(), request: rand::random() }, Instant::now());
        let (sender, receiver) = oneshot::channel();
        self.reply_senders.lock().retain(|_, sender| !sender.is_closed());
        self.reply_senders.lock().insert(tag, sender);
        self.state.lock().request_time = Some(start_time);
        let request = authenticator.create_request(tag, nonce, self.state.lock().cookie);
        self.socket.send(&request.encode()).await.ok();
        let is_accepted = |(signed, _): &(SignedClaim, Cookie)| {
            let is_repeated = self.state.lock().last_claim == Some(signed.get_unverified_claim());
            is_repeated || verify_claim(signed)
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
            && let Some(DatagramReply::Claim { tag, signed, cookie, .. }) =
                DatagramReply::decode(&buffer[..length])
            && let Some(sender) = reply_senders.lock().remove(&tag)
        {
            sender.send((signed, cookie)).ok();
        }
    }
}
