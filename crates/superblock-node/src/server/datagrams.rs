//! Answers claim and data requests on the UDP socket.
//!
//! One task reads and answers, and starts workers only for a backlog, because waking a thread costs
//! as much as several claims. They have a runtime of their own: on the connections' runtime, a few
//! thousand handshakes left them three turns a second. They read only recent history. A request for an
//! older update that is not cached waits briefly for a read pool, while the others go on.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use superblock_wire::datagram::{DatagramReply, DatagramRequest, DatagramResponder};
use tokio::{
    runtime::{Builder, Runtime},
    sync::Semaphore,
    task::{JoinSet, yield_now},
    time::{sleep_until, timeout},
};

use super::{
    Server,
    datagram_queue::{DatagramQueue, QueuedRequest},
    datagram_socket::{BoundSocket, DatagramSocket, ReplyPath},
    metrics::{DatagramOutcome, Event},
    source::{NodeSource, Tier},
    update_cache::UpdateKey,
};

/// The reads of a turn. They cost far less than its replies, so a backlog forms in the queue, where
/// requests have a class and an age, and not in the socket.
const READS_PER_TURN: usize = 32;
/// Per core, the read threads that may build old updates. It leaves half of the archive's read pool to
/// audits and payments.
const BUILD_THREAD_LIMIT: usize = 2;
/// The least time from a turn that empties the socket until the next. An idle node answers at once, and
/// a busy one gathers many claims for each wake-up and signature.
const TURN_INTERVAL: Duration = Duration::from_millis(2);

struct DatagramService {
    server: Arc<Server>,
    socket: DatagramSocket,
    responder: DatagramResponder,
    start_time: Instant,
    queue: Mutex<DatagramQueue>,
    build_permits: Arc<Semaphore>,
}

impl DatagramService {
    /// Reads the socket and answers one turn. Returns the number of turns that still wait, and at
    /// least 1 if the socket may hold more.
    fn run_turn(self: &Arc<Self>) -> usize {
        let now = Instant::now();
        let has_unread = (0..READS_PER_TURN)
            .all(|_| self.socket.receive_batch(|datagram, path| self.queue_datagram(datagram, path, now)));
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let mut queue = self.queue.lock();
        let dropped_count = queue.remove_expired(now, self.server.limits.datagram_queue_timeout);
        let (requests, has_backlog) = (queue.take_turn(unix_time), queue.count_turns() > 0);
        drop(queue);
        (0..dropped_count).for_each(|_| self.server.metrics.record_datagram(DatagramOutcome::Dropped));
        if !requests.is_empty() {
            self.answer_turn(requests, has_backlog);
        }
        self.queue.lock().count_turns().max(has_unread.into())
    }

    fn has_valid_cookie(&self, request: &DatagramRequest, path: ReplyPath, now: Instant) -> bool {
        request
            .get_cookie()
            .is_some_and(|cookie| self.responder.verify_cookie(cookie, path.client, now - self.start_time))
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

    /// Returns the update that `queued` needs and that is not cached.
    fn find_missing_update(&self, source: &NodeSource, queued: &QueuedRequest) -> Option<UpdateKey> {
        let (tip, range) = match queued.request {
            DatagramRequest::Claim { stripe, .. } => (source.get_current_tip(), stripe?),
            DatagramRequest::Data { tip, range, .. } => (tip, range),
            DatagramRequest::Query { .. } => return None,
        };
        let key = source.create_update_key(tip, range.rounded_height);
        source.find_cached_update(&key).is_none().then_some(key)
    }

    /// With a backlog, no update is built for a stripe: its client can ask a faster node for it.
    fn answer_turn(self: &Arc<Self>, requests: Vec<QueuedRequest>, has_backlog: bool) {
        let source = NodeSource::load(&self.server);
        let (mut immediate_requests, mut waiting_requests, mut keys) = (Vec::new(), Vec::new(), Vec::new());
        for queued in requests {
            let is_query = matches!(queued.request, DatagramRequest::Query { .. });
            if self.has_valid_cookie(&queued.request, queued.path, queued.received_at)
                && (is_query || self.find_missing_update(&source, &queued).is_some())
            {
                tokio::spawn(self.clone().build_and_answer(source.clone(), queued));
                continue;
            }
            let is_optional = has_backlog || queued.request.get_cookie().is_some();
            match self.find_missing_update(&source, &queued).filter(|_| !is_optional) {
                Some(key) if source.get_update_tier(&key) == Tier::Archive => {
                    waiting_requests.push(queued);
                    keys.push(key);
                }
                key => {
                    build_updates(&self.server, &source, key);
                    immediate_requests.push(queued);
                }
            }
        }
        if !keys.is_empty() {
            let load =
                load_old_updates(self.server.clone(), source.clone(), keys, self.build_permits.clone());
            let (service, source) = (Arc::downgrade(self), source.clone());
            let update_timeout = self.server.limits.update_timeout;
            tokio::spawn(async move {
                timeout(update_timeout, load).await.ok();
                service.upgrade().inspect(|service| service.send_replies(&source, &waiting_requests));
            });
        }
        self.send_replies(&source, &immediate_requests);
    }

    /// Drops `queued` if no read thread becomes free in time.
    async fn build_and_answer(self: Arc<Self>, source: NodeSource, queued: QueuedRequest) {
        let (server, service) = (self.server.clone(), Arc::downgrade(&self));
        let read_pool = &server.get_resources(Tier::Archive).read_pool;
        let Ok(reservation) = timeout(server.limits.datagram_queue_timeout, read_pool.reserve_thread()).await
        else {
            return server.metrics.record_datagram(DatagramOutcome::Dropped);
        };
        let job = move || {
            let Some(service) = service.upgrade() else { return };
            build_updates(&service.server, &source, service.find_missing_update(&source, &queued));
            service.send_replies(&source, &[queued]);
        };
        read_pool.run_job(reservation, job).await
    }

    fn send_replies(&self, source: &NodeSource, queued: &[QueuedRequest]) {
        let metrics = &self.server.metrics;
        let requests: Vec<_> =
            queued.iter().map(|queued| (queued.path.client, queued.request.clone())).collect();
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
        replies
            .iter()
            .zip(queued)
            .for_each(|(datagrams, queued)| self.socket.send_datagrams(datagrams, queued.path));
    }
}

fn build_updates(server: &Server, source: &NodeSource, keys: impl IntoIterator<Item = UpdateKey>) {
    let errors = keys.into_iter().filter_map(|key| source.load_update(key).err());
    errors.for_each(|error| server.node.report_read_error(&error));
}

/// Once the job has started, it fills the cache even if this future is dropped.
async fn load_old_updates(
    server: Arc<Server>,
    source: NodeSource,
    keys: Vec<UpdateKey>,
    permits: Arc<Semaphore>,
) {
    let permit = permits.acquire_owned().await;
    let (read_pool, server) = (&server.get_resources(Tier::Archive).read_pool, server.clone());
    let job = move || {
        let _permit = permit;
        build_updates(&server, &source, keys);
    };
    read_pool.run_job(read_pool.reserve_thread().await, job).await
}

/// Dropping it waits for the current turns, so that the socket is closed afterwards.
struct DatagramRuntime(Option<Runtime>);

impl Drop for DatagramRuntime {
    fn drop(&mut self) {
        // An asynchronous context forbids dropping a runtime on its own thread.
        let runtime = self.0.take();
        std::thread::scope(|scope| drop(scope.spawn(|| drop(runtime))));
    }
}

/// Serves `socket` on `thread_count` new threads, until the future is dropped.
pub(super) async fn serve_datagrams(server: Arc<Server>, socket: BoundSocket, thread_count: usize) {
    let runtime = Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name("datagrams")
        .enable_all()
        .build();
    let runtime = runtime.expect("a starting node has descriptors for a runtime");
    let task = runtime.spawn(async move {
        run_turns(server, socket.register().expect("a new runtime accepts a socket"), thread_count).await
    });
    let _runtime = DatagramRuntime(Some(runtime));
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

async fn run_turns(server: Arc<Server>, socket: DatagramSocket, thread_count: usize) {
    let service = Arc::new(DatagramService {
        responder: DatagramResponder::new(server.genesis_hash, server.key_pair.clone(), rand::random()),
        server,
        socket,
        start_time: Instant::now(),
        queue: Mutex::default(),
        build_permits: Arc::new(Semaphore::new(BUILD_THREAD_LIMIT * thread_count)),
    });
    let mut workers = JoinSet::new();
    loop {
        let (start_time, turn_count) = (tokio::time::Instant::now(), service.run_turn());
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
            sleep_until(start_time + TURN_INTERVAL).await;
            service.socket.wait_until_readable().await;
        }
    }
}
