//! Answers probes and claim requests on the UDP socket.
//!
//! Probes are answered as they are read. Claim requests wait in a queue for their key exchange. One
//! task does both, and starts workers only for a backlog, because waking a thread costs a good part
//! of a claim.

use std::{
    collections::VecDeque,
    io::{self, IoSliceMut},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quinn_udp::{BATCH_SIZE, RecvMeta, Transmit, UdpSocketState};
use superblock_wire::{
    Response, build_claim, encode,
    transport::datagram::{Admission, ClaimRequest, DatagramRequest, MAXIMUM_REQUEST_SIZE, Probe},
};
use tokio::{
    io::Interest,
    net::UdpSocket,
    task::{JoinSet, yield_now},
};

use super::{Server, metrics::DatagramOutcome};

/// The operating system lowers this to its own maximum (`net.core.rmem_max` on Linux).
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// An older request is dropped, because its client has repeated it and is about to try TCP.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(450);
const QUEUE_LENGTH_LIMIT: usize = 32_768;
/// The key exchanges of a task before it yields to connections and block relay.
const CLAIMS_PER_TURN: usize = 8;
/// The reads of a task before it turns to the queue.
const BATCHES_PER_TURN: usize = 4;

/// The UDP socket of a proof server.
pub(super) struct DatagramSocket {
    socket: UdpSocket,
    state: UdpSocketState,
}

/// The two ends of a request. A client accepts a reply only from the address that it sent to, which
/// on a host with several addresses need not be the default one.
#[derive(Clone, Copy)]
struct ReplyPath {
    client: SocketAddr,
    local_ip: Option<IpAddr>,
}

impl DatagramSocket {
    pub(super) fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = std::net::UdpSocket::bind(address)?;
        let state = UdpSocketState::new((&socket).into())?;
        state.set_recv_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        state.set_send_buffer_size((&socket).into(), SOCKET_BUFFER_BYTES)?;
        Ok(Self { socket: UdpSocket::from_std(socket)?, state })
    }

    /// Passes one batch of waiting datagrams to `handle_datagram`. Returns whether more may wait.
    fn receive_batch(&self, mut handle_datagram: impl FnMut(&[u8], ReplyPath)) -> bool {
        // One byte more, so that a truncated datagram is no valid request.
        let mut buffers = [[0; MAXIMUM_REQUEST_SIZE + 1]; BATCH_SIZE];
        let (mut metadata, mut count) = ([RecvMeta::default(); BATCH_SIZE], 0);
        let result = self.socket.try_io(Interest::READABLE, || {
            let mut slices = buffers.each_mut().map(|buffer| IoSliceMut::new(buffer));
            count = self.state.recv((&self.socket).into(), &mut slices, &mut metadata)?;
            // A partial batch has emptied the socket, which saves the read that would find it empty.
            if count < BATCH_SIZE { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
        });
        for (buffer, metadata) in buffers.iter().zip(&metadata).take(count) {
            let path = ReplyPath { client: metadata.addr, local_ip: metadata.dst_ip };
            handle_datagram(&buffer[..metadata.len.min(metadata.stride).min(buffer.len())], path);
        }
        result.is_ok()
    }

    /// A reply that cannot be sent is lost like any other datagram.
    fn send_reply(&self, contents: &[u8], path: ReplyPath) {
        let transmit = Transmit {
            destination: path.client,
            ecn: None,
            contents,
            segment_size: None,
            src_ip: path.local_ip,
        };
        if let Err(error) = self.state.try_send((&self.socket).into(), &transmit) {
            tracing::debug!(address = %path.client, %error, "cannot send a datagram");
        }
    }
}

struct QueuedClaim {
    request: ClaimRequest,
    path: ReplyPath,
    received_at: Instant,
}

struct DatagramService {
    server: Arc<Server>,
    socket: DatagramSocket,
    queue: Mutex<VecDeque<QueuedClaim>>,
}

impl DatagramService {
    /// Reads the socket and answers a few claim requests. Returns the number that still wait, and
    /// at least 1 if the socket may hold more.
    fn run_turn(&self) -> usize {
        let has_unread = (0..BATCHES_PER_TURN)
            .all(|_| self.socket.receive_batch(|datagram, path| self.handle_datagram(datagram, path)));
        for claim in std::iter::from_fn(|| self.take_claim()).take(CLAIMS_PER_TURN) {
            self.answer_claim(&claim);
        }
        self.queue.lock().len().max(has_unread.into())
    }

    fn handle_datagram(&self, datagram: &[u8], path: ReplyPath) {
        let (server, now) = (&*self.server, Instant::now());
        match DatagramRequest::decode(datagram) {
            None => server.metrics.record_datagram(DatagramOutcome::Invalid),
            Some(DatagramRequest::Probe(probe)) => {
                let datagram_delay =
                    self.queue.lock().front().map_or(Duration::ZERO, |claim| now - claim.received_at);
                let connection_delay = server.handshake_queue.get_delay(now);
                let mut admission =
                    server.admission.decide_admission(probe, datagram_delay, connection_delay, now);
                if admission == Admission::Admitted
                    && server.admission_rate.as_ref().is_some_and(|rate| !rate.try_admit(probe, now))
                {
                    admission = Admission::Busy;
                }
                server.metrics.record_datagram(admission.into());
                if admission == Admission::Admitted || probe != Probe::Repeated {
                    self.socket.send_reply(&admission.encode(), path);
                }
            }
            Some(DatagramRequest::Claim(request)) => {
                let mut queue = self.queue.lock();
                if queue.len() < QUEUE_LENGTH_LIMIT {
                    queue.push_back(QueuedClaim { request, path, received_at: now });
                } else {
                    server.metrics.record_datagram(DatagramOutcome::Dropped);
                }
            }
        }
    }

    fn take_claim(&self) -> Option<QueuedClaim> {
        let mut queue = self.queue.lock();
        loop {
            let claim = queue.pop_front()?;
            if claim.received_at.elapsed() < QUEUE_TIMEOUT {
                return Some(claim);
            }
            self.server.metrics.record_datagram(DatagramOutcome::Dropped);
        }
    }

    fn answer_claim(&self, queued: &QueuedClaim) {
        let server = &*self.server;
        let snapshot = server.node.load_snapshot();
        let claim = encode(&Response::Claim(build_claim(snapshot.prover(), snapshot.is_ready())));
        server.admission.record_datagram();
        let Ok(reply) = queued.request.encrypt_reply(&server.genesis_hash, &server.key_pair, &claim) else {
            return server.metrics.record_datagram(DatagramOutcome::Invalid);
        };
        server.announced_snapshots.record_announcement(&snapshot, queued.received_at);
        server.metrics.record_datagram(DatagramOutcome::Claim);
        self.socket.send_reply(&reply, queued.path);
    }
}

/// Serves `socket` on at most `thread_count` threads at a time, until the future is dropped.
pub(super) async fn serve_datagrams(server: Arc<Server>, socket: DatagramSocket, thread_count: usize) {
    let service = Arc::new(DatagramService { server, socket, queue: Mutex::default() });
    let mut workers = JoinSet::new();
    loop {
        let queue_length = service.run_turn();
        while let Some(result) = workers.try_join_next() {
            result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        }
        if queue_length > CLAIMS_PER_TURN * (workers.len() + 1) && workers.len() + 1 < thread_count {
            let service = service.clone();
            workers.spawn(async move {
                while service.run_turn() > 0 {
                    yield_now().await;
                }
            });
        }
        if queue_length > 0 {
            yield_now().await;
        } else {
            service.socket.socket.readable().await.expect("the runtime outlives its tasks");
            tokio::task::coop::consume_budget().await;
        }
    }
}
