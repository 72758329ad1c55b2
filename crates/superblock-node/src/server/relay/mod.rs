//! The relay: the node fetches the claims of listed peers, and the attestations of listed monitors, for many clients at once.
//!
//! A client's request and its answer are jobs of the scheduler. The traffic between nodes is not: its tasks run between
//! two turns of a worker, on sockets that no client's datagram reaches. See `journal/relay-carrier.md`.

mod batch;
mod complaints;
mod directory;
mod inbound;
mod listed_machine;
mod load_reports;
mod machine;
mod metrics;
mod peer;
mod probes;
mod queue;
mod rate_limit;
mod schedule;
mod socket_pool;
mod statement;
mod status;

use std::{net::IpAddr, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use superblock_wire::{
    Response,
    datagram::{LoadReport, PeerRequest, Subject, Tag},
    relay::{MAXIMUM_RELAY_BATCH_LENGTH, RelayRequest},
};
use tokio::{
    sync::{Notify, oneshot},
    task::JoinSet,
    time::{Instant, sleep_until},
};

use self::{
    batch::{Answer, run_batch},
    queue::RequestQueue,
    schedule::{BatchSchedule, ClaimHandling},
    socket_pool::SocketPool,
};
pub(super) use self::{
    directory::{Directory, maintain_directory},
    inbound::InboundLinks,
    metrics::RelayMetrics,
};
pub(crate) use self::{
    listed_machine::{ListedMachine, ListedMachines},
    statement::Statement,
    status::{ListStatus, ListedKey},
};
use super::{Server, datagram_socket::ReplyPath, scheduler::DeferredReply};
use crate::{descriptors::get_relay_socket_limit, token_bucket::TokenBucket};

/// The relay timeout grows by this part of the batch interval's factor, to 1 s.
const STRAINED_TIMEOUT_SHARE: f64 = 0.625;

/// Where an [`Answer`] goes.
enum Recipient {
    Datagram(Tag, ReplyPath),
    Connection(oneshot::Sender<Answer>),
}

/// A request that waits for a batch.
struct QueuedRequest {
    subject: Subject,
    request: RelayRequest,
    recipient: Recipient,
    queued_at: Instant,
}

pub(super) struct Relay {
    socket_pool: Arc<SocketPool>,
    directory: ArcSwap<Directory>,
    queue: Mutex<RequestQueue<QueuedRequest>>,
    /// Notified when `queue` gets its first request, and when it has a full batch.
    queue_changes: Notify,
    /// Limits the scans of [`InboundLinks::record_turn`].
    reopening_limit: Mutex<TokenBucket>,
    complaint_limit: Mutex<TokenBucket>,
    /// The node's last one, with the time of its signature.
    load_report: Mutex<Option<(Instant, LoadReport)>>,
}

impl Relay {
    pub(super) fn new(source_ip: Option<IpAddr>) -> Self {
        Self {
            socket_pool: Arc::new(SocketPool::new(source_ip, get_relay_socket_limit())),
            directory: ArcSwap::default(),
            queue: Mutex::default(),
            queue_changes: Notify::new(),
            reopening_limit: Mutex::new(TokenBucket::new(inbound::REOPENING_INTERVAL, 1)),
            complaint_limit: Mutex::new(complaints::create_complaint_limit()),
            load_report: Mutex::default(),
        }
    }

    /// Returns whether a listed monitor has created `request`.
    pub(super) fn is_from_monitor(&self, server: &Server, request: &PeerRequest) -> bool {
        self.directory.load().find_peer(&request.sender).is_some_and(|peer| {
            peer.get_subject() == Subject::Attestation
                && peer.get_authenticator(server).verify_request(request)
        })
    }

    /// Returns false if the relay is full.
    pub(super) fn queue_datagram(
        &self,
        source: IpAddr,
        subject: Subject,
        request: RelayRequest,
        tag: Tag,
        path: ReplyPath,
    ) -> bool {
        self.queue_request(source, subject, request, Recipient::Datagram(tag, path))
    }

    /// Returns `None` if the relay is full.
    pub(super) async fn fetch_response(
        &self,
        source: IpAddr,
        subject: Subject,
        request: RelayRequest,
    ) -> Option<Response> {
        let (sender, receiver) = oneshot::channel();
        self.queue_request(source, subject, request, Recipient::Connection(sender));
        Some(receiver.await.ok()?.build_response())
    }

    fn queue_request(
        &self,
        source: IpAddr,
        subject: Subject,
        request: RelayRequest,
        recipient: Recipient,
    ) -> bool {
        let queued = QueuedRequest { subject, request, recipient, queued_at: Instant::now() };
        let length = self.queue.lock().push_request(source, queued);
        if matches!(length, Some(1 | MAXIMUM_RELAY_BATCH_LENGTH)) {
            self.queue_changes.notify_one();
        }
        length.is_some()
    }
}

impl Server {
    /// The peers of a strained node are probably strained too, and an omission makes each wallet ask them directly, on both carriers.
    fn get_relay_timeout(&self) -> Duration {
        self.limits
            .relay_timeout
            .mul_f64((STRAINED_TIMEOUT_SHARE * self.admission.get_status().batch_factor).max(1.0))
    }
}

impl Recipient {
    /// Either way, the reply is built and sent in a job of `source`.
    fn deliver_answer(self, server: &Arc<Server>, source: IpAddr, answer: Answer) {
        match self {
            Self::Datagram(tag, mut path) => {
                if let Some(update) = &mut path.joint_update
                    && let Some(tip) = answer.find_served_tip(server).filter(|tip| *tip != update.tip)
                {
                    (update.tip, update.tail_length) = (tip, 0);
                }
                // The scheduler belongs to the server.
                let tail = path.tail_request.map(|request| (Arc::downgrade(server), request));
                let is_for_hello = path.is_unverified;
                let build_body = Box::new(move || {
                    let body = tail
                        .and_then(|(server, request)| answer.encode_with_tail(&server.upgrade()?, request));
                    body.unwrap_or_else(|| answer.encode_body(is_for_hello))
                });
                server.scheduler.queue_reply(source, DeferredReply { tag, path, build_body });
            }
            Self::Connection(sender) => drop(sender.send(answer)),
        }
    }
}

/// Starts a batch when it is full, or when the last one is a batch interval old.
pub(super) async fn start_batches(server: Arc<Server>) {
    let (relay, mut batches) = (&server.relay, JoinSet::new());
    let mut schedule = BatchSchedule::new(server.limits.relay_batch_interval, Instant::now());
    loop {
        let (length, now) = (relay.queue.lock().count_waiting(), Instant::now());
        if length >= MAXIMUM_RELAY_BATCH_LENGTH || (length > 0 && now >= schedule.next_time) {
            let status = server.admission.get_status();
            let spread = match schedule.start_batch(now, length, status.batch_factor, status.hello_wait) {
                ClaimHandling::Include(spread) => Some(spread),
                ClaimHandling::Postpone => None,
            };
            let is_included = |queued: &QueuedRequest| spread.is_some() || queued.subject != Subject::Claim;
            let requests = relay.queue.lock().take_batch(is_included);
            if !requests.is_empty() {
                batches.spawn(run_batch(server.clone(), requests, spread.unwrap_or_default()));
            }
            continue;
        }
        tokio::select! {
            () = relay.queue_changes.notified() => {}
            () = sleep_until(schedule.next_time), if length > 0 => {}
            Some(result) = batches.join_next() => if let Err(error) = result && error.is_panic() {
                std::panic::resume_unwind(error.into_panic())
            }
        }
    }
}
