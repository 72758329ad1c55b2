//! Answers claim and data requests on the UDP socket.
//!
//! One task reads and answers, and starts workers only for a backlog, because waking a thread costs
//! as much as several claims. It reads only memory: a request whose update is not cached waits
//! briefly for a read pool, while the others go on.

use std::{sync::Arc, time::Instant};

use parking_lot::Mutex;
use superblock_wire::datagram::{DatagramReply, DatagramRequest, DatagramResponder};
use tokio::{
    sync::Semaphore,
    task::{JoinSet, yield_now},
    time::timeout,
};

use super::{
    Server,
    datagram_queue::{DatagramQueue, QueuedRequest},
    datagram_socket::{DatagramSocket, ReplyPath},
    metrics::{DatagramOutcome, Event},
    source::{NodeSource, Tier},
    update_cache::UpdateKey,
};

/// The reads of a turn. They cost far less than its replies, so a backlog forms in the queue, where
/// requests have a class and an age, and not in the socket.
const READS_PER_TURN: usize = 32;
/// Per core and [`Tier`], the read threads that may build updates. The archive's limit leaves half of
/// its read pool to audits and payments.
const BUILD_THREAD_LIMITS: [usize; 2] = [1, 2];

struct DatagramService {
    server: Arc<Server>,
    socket: DatagramSocket,
    responder: DatagramResponder,
    start_time: Instant,
    queue: Mutex<DatagramQueue>,
    /// By tier.
    build_permits: [Arc<Semaphore>; 2],
}

impl DatagramService {
    /// Reads the socket and answers one turn. Returns the number of turns that still wait, and at
    /// least 1 if the socket may hold more.
    fn run_turn(self: &Arc<Self>) -> usize {
        let now = Instant::now();
        let has_unread = (0..READS_PER_TURN)
            .all(|_| self.socket.receive_batch(|datagram, path| self.queue_datagram(datagram, path, now)));
        let (requests, expired) = self.queue.lock().take_turn(
            now,
            std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            std::time::Duration::from_millis(super::read_switch!("TIMEOUT", 80)),
        );
        expired.iter().for_each(|_| self.server.metrics.record_datagram(DatagramOutcome::Dropped));
        for queued in expired.iter().take(super::read_switch!("REFUSALS", 16) as usize) {
            let (DatagramRequest::Claim { tag, .. } | DatagramRequest::Data { tag, .. }) = queued.request;
            self.socket.send_replies(vec![(&DatagramReply::Unavailable { tag }.encode(), queued.path)]);
        }
        if !requests.is_empty() {
            self.answer_turn(requests);
        }
        self.queue.lock().count_turns().max(has_unread.into())
    }

    fn has_valid_cookie(&self, request: &DatagramRequest, path: ReplyPath, now: Instant) -> bool {
        matches!(request, DatagramRequest::Data { cookie: Some(cookie), .. }
            if self.responder.verify_cookie(*cookie, path.client, now - self.start_time))
    }

    fn queue_datagram(&self, datagram: &[u8], path: ReplyPath, received_at: Instant) {
        let Some(request) = DatagramRequest::decode(datagram) else {
            return self.server.metrics.record_datagram(DatagramOutcome::Invalid);
        };
        let has_valid_cookie = self.has_valid_cookie(&request, path, received_at);
        if !self.queue.lock().push_request(QueuedRequest { request, path, received_at }, has_valid_cookie) {
            self.server.metrics.record_datagram(DatagramOutcome::Dropped);
        }
    }

    /// Returns the update that `queued` has paid for and that is not cached.
    fn find_missing_update(&self, source: &NodeSource, queued: &QueuedRequest) -> Option<UpdateKey> {
        let (tip, range) = match queued.request {
            DatagramRequest::Claim { stripe, .. } => (None, stripe?),
            DatagramRequest::Data { cookie: Some(_), .. }
                if !self.has_valid_cookie(&queued.request, queued.path, queued.received_at) =>
            {
                return None;
            }
            DatagramRequest::Data { tip, range, .. } => (tip, range),
        };
        let key =
            source.create_update_key(tip.unwrap_or_else(|| source.get_current_tip()), range.rounded_height);
        source.find_cached_update(&key).is_none().then_some(key)
    }

    fn answer_turn(self: &Arc<Self>, requests: Vec<QueuedRequest>) {
        let source = NodeSource::load(&self.server);
        let has_backlog = super::read_switch!("SKIP", 1) == 1 && self.queue.lock().count_turns() > 0;
        let mut immediate_requests = Vec::with_capacity(requests.len());
        let mut misses: [(Vec<QueuedRequest>, Vec<UpdateKey>); 2] = Default::default();
        for queued in requests {
            match self.find_missing_update(&source, &queued) {
                None => immediate_requests.push(queued),
                Some(_) if has_backlog && matches!(queued.request, DatagramRequest::Claim { .. }) => {
                    immediate_requests.push(queued)
                }
                Some(key)
                    if super::read_switch!("INLINE", 1) == 1
                        && source.get_update_tier(&key) == Tier::Recent =>
                {
                    source
                        .load_update(key)
                        .unwrap_or_else(|error| self.server.node.report_read_error(&error));
                    immediate_requests.push(queued);
                }
                Some(key) => misses[source.get_update_tier(&key) as usize].extend([(queued, key)]),
            }
        }
        for (tier, (requests, keys)) in [Tier::Recent, Tier::Archive].into_iter().zip(misses) {
            if keys.is_empty() {
                continue;
            }
            let permits = self.build_permits[tier as usize].clone();
            let load = load_updates(self.server.clone(), source.clone(), tier, keys, permits);
            let (service, source) = (Arc::downgrade(self), source.clone());
            let update_timeout = self.server.limits.update_timeout;
            tokio::spawn(async move {
                timeout(update_timeout, load).await.ok();
                service.upgrade().inspect(|service| service.send_replies(&source, &requests));
            });
        }
        self.send_replies(&source, &immediate_requests);
    }

    fn send_replies(&self, source: &NodeSource, queued: &[QueuedRequest]) {
        let metrics = &self.server.metrics;
        let requests: Vec<_> = queued.iter().map(|queued| (queued.path.client, queued.request)).collect();
        let mut replies = vec![Vec::new(); requests.len()];
        let mut has_claim = false;
        self.responder.respond(source, self.start_time.elapsed(), &requests, |index, reply| {
            if !replies[index].is_empty() {
                return replies[index].extend(reply.encode());
            }
            replies[index] = reply.encode();
            metrics.record_datagram(match reply {
                DatagramReply::Claim { stripe, .. } => {
                    has_claim = true;
                    if stripe.is_none()
                        && matches!(requests[index].1, DatagramRequest::Claim { stripe: Some(_), .. })
                    {
                        metrics.record_events(Event::MissingStripe, 1);
                    }
                    DatagramOutcome::Claim
                }
                DatagramReply::Data { .. } => DatagramOutcome::Data,
                DatagramReply::Unavailable { .. } => DatagramOutcome::Unavailable,
            });
        });
        metrics.record_events(Event::Signature, has_claim.into());
        metrics.record_events(Event::DatagramBytes, replies.iter().map(Vec::len).sum());
        self.socket.send_replies(
            replies.iter().zip(queued).map(|(reply, queued)| (&reply[..], queued.path)).collect(),
        );
    }
}

/// Once the job has started, it fills the cache even if this future is dropped.
async fn load_updates(
    server: Arc<Server>,
    source: NodeSource,
    tier: Tier,
    keys: Vec<UpdateKey>,
    permits: Arc<Semaphore>,
) {
    let permit = permits.acquire_owned().await;
    let (read_pool, node) = (&server.get_resources(tier).read_pool, server.node.clone());
    let job = move || {
        let _permit = permit;
        keys.into_iter()
            .filter_map(|key| source.load_update(key).err())
            .for_each(|error| node.report_read_error(&error));
    };
    read_pool.run_job(read_pool.reserve_thread().await, job).await
}

/// Serves `socket` on at most `thread_count` threads at a time, until the future is dropped.
pub(super) async fn serve_datagrams(server: Arc<Server>, socket: DatagramSocket, thread_count: usize) {
    let service = Arc::new(DatagramService {
        responder: DatagramResponder::new(server.genesis_hash, server.key_pair.clone(), rand::random()),
        server,
        socket,
        start_time: Instant::now(),
        queue: Mutex::default(),
        build_permits: BUILD_THREAD_LIMITS.map(|limit| Arc::new(Semaphore::new(limit * thread_count))),
    });
    let mut workers = JoinSet::new();
    loop {
        let start = tokio::time::Instant::now();
        let turn_count = service.run_turn();
        while let Some(result) = workers.try_join_next() {
            result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
        }
        if turn_count > workers.len() + 1 && workers.len() + 1 < thread_count {
            let service = service.clone();
            workers.spawn(async move {
                while service.run_turn() > 0 {
                    yield_now().await;
                }
            });
        }
        if turn_count > 0 {
            yield_now().await;
        } else {
            let interval = std::time::Duration::from_micros(super::read_switch!("INTERVAL", 2000));
            if !interval.is_zero() {
                tokio::time::sleep_until(start + interval).await;
            }
            service.socket.wait_until_readable().await;
            tokio::task::coop::consume_budget().await;
        }
    }
}
