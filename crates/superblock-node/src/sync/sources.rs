//! Sends each request of one download to the source that should answer soonest, and hedges it.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{
    SyncContext, SyncError,
    active_downloads::DownloadStatus,
    hedging::{HedgeBudget, HedgeReason, HedgeTimer, Reception, is_steady_response},
};
use crate::peer::{
    Peer,
    protocol::{PeerRequest, PeerResponse},
};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Added to the expected delay of an inbound peer other than the leader, since such peers cost nothing.
const INBOUND_HANDICAP: Duration = Duration::from_secs(1);

pub(super) struct Delivery {
    pub source: Arc<Peer>,
    pub response: PeerResponse,
    pub duration: Duration,
}

/// A peer that the download has asked.
struct SourceRecord {
    peer: Arc<Peer>,
    /// The bytes of `peer` that [`SourceRecords::byte_count`] includes.
    counted_byte_count: u64,
    /// The time of its short responses, and of the requests that another source answered first.
    wasted_time: Duration,
}

#[derive(Default)]
struct SourceRecords {
    records: HashMap<u64, SourceRecord>,
    byte_count: u64,
}

/// A request that `source` has not answered.
struct SentRequest {
    source: Arc<Peer>,
    time: Instant,
    initial_byte_count: u64,
    expected_delay: Duration,
    reason: Option<HedgeReason>,
}

impl SentRequest {
    /// Returns the bytes that `source` has sent since the request.
    fn count_bytes(&self) -> u64 {
        self.source.count_received_bytes() - self.initial_byte_count
    }
}

pub(super) struct Sources<'a> {
    context: &'a SyncContext,
    status: Arc<DownloadStatus>,
    records: Mutex<SourceRecords>,
    budget: Mutex<HedgeBudget>,
}

impl<'a> Sources<'a> {
    pub fn new(context: &'a SyncContext, status: Arc<DownloadStatus>) -> Self {
        Self { context, status, records: Mutex::default(), budget: Mutex::default() }
    }

    /// Stops asking `source`, unless it is the leader, until it shows that it has the chain.
    pub fn exclude_source(&self, source: &Peer) {
        self.status.sources.lock().excluded_ids.insert(source.id);
    }

    /// Adds `duration` to the expected delay of `source`.
    pub fn record_wasted_time(&self, source: &Peer, duration: Duration) {
        self.records.lock().records.entry(source.id).and_modify(|record| record.wasted_time += duration);
    }

    /// Returns the bytes that the sources have sent since each was first asked.
    fn count_received_bytes(&self) -> u64 {
        let SourceRecords { records, byte_count } = &mut *self.records.lock();
        records.retain(|_, record| {
            let peer_byte_count = record.peer.count_received_bytes();
            *byte_count +=
                peer_byte_count - std::mem::replace(&mut record.counted_byte_count, peer_byte_count);
            !record.peer.is_closed()
        });
        self.status.record_reception(*byte_count);
        *byte_count
    }

    /// Returns the first available response. Peers other than the leader are asked only if they
    /// announced at least `required_height`.
    pub async fn fetch_response(
        &self,
        request: PeerRequest,
        required_height: Option<u64>,
    ) -> Result<Delivery, SyncError> {
        let (mut sent_requests, mut responses) = (Vec::<SentRequest>::new(), FuturesUnordered::new());
        let mut timer = HedgeTimer::new(self.count_received_bytes(), Instant::now());
        let (mut has_leader_refused, mut needs_source, mut can_wait) = (false, true, None);
        loop {
            let reason = self.find_hedge_reason(&mut timer, &sent_requests).filter(|_| !needs_source);
            let is_steady = |sent: &SentRequest| {
                sent.source.is_outbound()
                    && is_steady_response(sent.source.response_byte_count.load(Relaxed), sent.time.elapsed())
            };
            let is_awaited = reason == Some(HedgeReason::SlowResponse)
                && matches!(&sent_requests[..], [sent] if is_steady(sent))
                && *can_wait.get_or_insert_with(|| self.take_wait());
            let reason = reason.filter(|_| !is_awaited);
            let is_eligible = |peer: &Peer| {
                !(has_leader_refused && peer.id == self.status.leader.id)
                    && sent_requests.iter().all(|sent| sent.source.id != peer.id)
            };
            if (std::mem::take(&mut needs_source) || reason.is_some())
                && let Some(source) = self.choose_source(required_height, reason, is_eligible)
            {
                sent_requests.push(self.record_request(&source, reason));
                let request = request.clone();
                responses.push(async move {
                    (
                        crate::peer::request_block_data(&self.context.chain.handle, &source, request).await,
                        source,
                    )
                });
            }
            let ((response, duration), source) = tokio::select! {
                biased;
                next = responses.next() => next.ok_or(SyncError::Undelivered)?,
                () = sleep(POLL_INTERVAL) => continue,
            };
            let index = sent_requests.iter().position(|sent| sent.source.id == source.id);
            let index = index.expect("each pending response has a sent request");
            let answered = sent_requests.remove(index);
            if response == PeerResponse::Unavailable {
                self.exclude_source(&source);
                has_leader_refused |= source.id == self.status.leader.id;
                needs_source = true;
                continue;
            }
            for sent in &sent_requests[..index] {
                self.record_wasted_time(&sent.source, answered.time - sent.time + duration);
            }
            self.budget.lock().record_response(duration, answered.reason);
            return Ok(Delivery { source, response, duration });
        }
    }

    fn take_wait(&self) -> bool {
        let (peers, mut budget) =
            (self.context.chain.handle.list_connections(), self.context.slow_link_budget.lock());
        peers.iter().for_each(|peer| budget.record_fast_response(*peer.fast_response_time.lock()));
        budget.take_wait(Instant::now())
    }

    fn find_hedge_reason(
        &self,
        timer: &mut HedgeTimer,
        sent_requests: &[SentRequest],
    ) -> Option<HedgeReason> {
        let last_request = sent_requests.last()?;
        let reception = Reception {
            download_byte_count: self.count_received_bytes(),
            request_byte_count: sent_requests.iter().map(SentRequest::count_bytes).max()?,
            expected_delay: last_request.expected_delay,
            source_count: sent_requests.len() as u32,
            last_request_time: last_request.time,
        };
        timer.find_reason(&self.budget.lock(), reception, Instant::now())
    }

    fn record_request(&self, source: &Arc<Peer>, reason: Option<HedgeReason>) -> SentRequest {
        reason.inspect(|reason| self.budget.lock().record_hedge(*reason));
        let byte_count = source.count_received_bytes();
        self.records.lock().records.entry(source.id).or_insert_with(|| SourceRecord {
            peer: source.clone(),
            counted_byte_count: byte_count,
            wasted_time: Duration::ZERO,
        });
        let (time, expected_delay) = (Instant::now(), source.estimate_delay());
        SentRequest { source: source.clone(), time, initial_byte_count: byte_count, expected_delay, reason }
    }

    /// Returns the source that should answer soonest. After a slow response it is a random outbound one,
    /// because peers that send slowly on purpose can have the lowest latencies.
    fn choose_source(
        &self,
        required_height: Option<u64>,
        reason: Option<HedgeReason>,
        is_eligible: impl Fn(&Peer) -> bool,
    ) -> Option<Arc<Peer>> {
        let (leader, peers) = (&self.status.leader, self.context.chain.handle.list_connections());
        let (ids, records) = (self.status.sources.lock(), self.records.lock());
        let other_sources = peers.iter().filter(|peer| {
            peer.id != leader.id
                && (peer.is_outbound() || ids.waiter_ids.contains(&peer.id))
                && !ids.excluded_ids.contains(&peer.id)
                && required_height.is_some_and(|height| peer.announcement.borrow().tip.height >= height)
        });
        let sources =
            [leader].into_iter().chain(other_sources).filter(|peer| is_eligible(peer) && !peer.is_closed());
        let estimate_delay = |peer: &&Arc<Peer>| {
            let wasted_time =
                records.records.get(&peer.id).map_or(Duration::ZERO, |record| record.wasted_time);
            let has_handicap = !peer.is_outbound() && peer.id != leader.id;
            peer.estimate_delay() + wasted_time + INBOUND_HANDICAP * has_handicap.into()
        };
        let is_random = reason.is_some_and(|reason| reason != HedgeReason::Silence);
        let random_source =
            sources.clone().filter(|peer| is_random && peer.is_outbound()).choose(&mut rand::rng());
        random_source.or_else(|| sources.min_by_key(estimate_delay)).cloned()
    }
}
