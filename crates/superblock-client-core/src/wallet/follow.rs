//! Repeated syncs while the wallet is open.
//!
//! Between two syncs the follower polls one machine per interval. A poll starts the next sync, and its
//! claim stands in that sync. So a false one costs time, bytes or one refusal, and never gives a tip.

use std::{future::pending, sync::Arc, time::Duration};

use futures_lite::future::or;
use rand::Rng;
use superblock_chain::BlockReference;
use superblock_wire::Challenge;

use super::{
    Carrier, ClientError, Flag, FollowUpdate, Platform, SyncReport, Wallet, Watchlist, attempt::Call,
    call::CallResult, create_generator, polls::Poller, progress::OutageWatch, report::draw_retry_delay,
};
use crate::{
    query::{Announcement, PaymentStatus, SearchRequest, SearchScope},
    state::{KnownStableSends, SentPayment},
    sync::{PeerOutcome, UndecidedReason},
};

/// Bounds the load that a mistaken interval puts on the peers.
const MINIMUM_INTERVAL: Duration = Duration::from_millis(100);
/// The longest time between two syncs while peers answer, unless the interval is longer.
const SYNC_PERIOD: Duration = Duration::from_secs(60);
/// The same while no peer answers. The time doubles from [`SYNC_PERIOD`] to this.
const OFFLINE_SYNC_PERIOD: Duration = Duration::from_secs(900);
/// So many unanswered polls in a row start a sync, which reports the outage.
const MISSED_POLL_LIMIT: u32 = 3;
/// That sync ends after so long without an answer. The polls that follow it detect the end of the outage.
const OUTAGE_SILENCE_LIMIT: Duration = Duration::from_secs(19);
/// A follower that reaches only WebSocket entries has no other machine to wait for. It reports their silence after this time, or
/// after twice the duration of its last sync. A missed poll takes two thirds of that, and the sync that follows it the rest.
const ENTRY_SILENCE_LIMIT: Duration = Duration::from_millis(4500);
/// The longest time between two refusals of idle nodes, unless the interval is longer. No poll shows the end of their cause.
const REFUSAL_SYNC_PERIOD: Duration = Duration::from_secs(5);
/// That time is longer if the refusals would take more bytes a second than this.
const REFUSAL_BYTE_RATE: u64 = 4000;

/// Reports new tips and watched payments. Each tip comes from a whole sync with newly drawn peers, and one
/// runs every minute, so no peer can hold the wallet on an old tip by keeping silent.
pub struct Follower<P: Platform> {
    client: Arc<Wallet<P>>,
    interval: Duration,
    timeout: Duration,
    watchlist: Watchlist,
    /// The clock readings at which the next sync starts at the latest, and the next poll.
    next_sync_time: Duration,
    next_poll_time: Duration,
    /// Until this clock reading, a search for payments that the last one left unknown does not wait for the peers that have failed.
    next_full_search_time: Duration,
    /// `None` at the start and after an undecided sync.
    last_tip: Option<BlockReference>,
    /// The undecided syncs in a row.
    failure_count: u32,
    poller: Poller,
    /// Set after a verified sync that has reached only WebSocket entries, and no queue. See [`ENTRY_SILENCE_LIMIT`].
    entry_silence_limit: Option<Duration>,
    /// The syncs and polls in a row that have found the nodes busy. Each doubles the time to the next poll.
    busy_count: u32,
    /// The poll that started the next sync.
    announcement: Option<Announcement>,
    /// The sends of the last sync that it did not find stable.
    last_sends: Vec<SentPayment>,
    known_sends: KnownStableSends,
    byte_count: u64,
}

/// The jitter keeps phones that woke together from syncing together ever after.
fn compute_wake_time(client: &Wallet<impl Platform>, delay: Duration) -> Duration {
    let jitter = delay.mul_f64(create_generator().random_range(0.0..0.2));
    client.get_time().saturating_add(delay.saturating_sub(jitter))
}

fn compute_poll_time(client: &Wallet<impl Platform>, interval: Duration, busy_count: u32) -> Duration {
    let delay = interval.saturating_mul(2_u32.saturating_pow(busy_count)).min(SYNC_PERIOD.max(interval));
    compute_wake_time(client, delay)
}

impl<P: Platform> Follower<P> {
    /// Returns a follower that looks for a new tip every `interval`. `timeout` limits each sync.
    pub fn new(client: Arc<Wallet<P>>, interval: Duration, timeout: Duration) -> Self {
        Self {
            known_sends: client.stage_update(|ledger| KnownStableSends::new(ledger)),
            client,
            interval: interval.max(MINIMUM_INTERVAL),
            timeout,
            watchlist: Watchlist::default(),
            next_sync_time: Duration::ZERO,
            next_poll_time: Duration::MAX,
            next_full_search_time: Duration::ZERO,
            last_tip: None,
            failure_count: 0,
            poller: Poller::default(),
            entry_silence_limit: None,
            busy_count: 0,
            announcement: None,
            last_sends: Vec::new(),
            byte_count: 0,
        }
    }

    /// Returns the follower with the `watchlist` of another one.
    #[doc(hidden)]
    pub fn with_watchlist(self, watchlist: Watchlist) -> Self {
        Self { watchlist, ..self }
    }

    /// Returns a handle to the watched payments.
    pub fn get_watchlist(&self) -> Watchlist {
        self.watchlist.clone()
    }

    /// Returns the bytes of all its finished syncs and polls, also those that gave no update.
    pub fn count_bytes(&self) -> u64 {
        self.byte_count + self.poller.byte_count
    }

    /// Like [`Self::wait_for_payments`], for a wallet that watches none.
    pub async fn wait_for_update(&mut self) -> Result<SyncReport, ClientError> {
        Ok(self.wait_for_payments().await?.sync)
    }

    /// Returns the next update that the wallet must act on: the first one, a new tip, a payment's new
    /// status, every undecided sync, and the first verified one after that. Dropping the future loses nothing.
    pub async fn wait_for_payments(&mut self) -> Result<FollowUpdate, ClientError> {
        // The next write can be a minute away.
        self.client.save_notices(Duration::ZERO);
        loop {
            self.wait_for_next_sync().await;
            // The call reads the state file after this, so it adopts no less work than the process that
            // confirmed one of these blocks.
            let (entries, restored_send_ids) = self.watchlist.begin_sync();
            self.known_sends.remove_sends(&restored_send_ids);
            let payments: Vec<_> = entries.iter().map(|(id, entry)| (*id, entry.block)).collect();
            let proven_blocks: Vec<_> = entries.values().filter_map(|entry| entry.proven_block).collect();
            // Any one peer may be the only honest one, so a sample cannot deny a watched payment.
            let statuses = Vec::from_iter(
                entries.values().filter(|entry| entry.block.is_none()).map(|entry| entry.status),
            );
            let scope = if statuses.is_empty() {
                SearchScope::Sample
            } else if statuses.iter().all(|status| *status == Some(PaymentStatus::Pending)) {
                SearchScope::ExtendedSample
            } else {
                SearchScope::AllPeers
            };
            let skips_late_peers = scope == SearchScope::AllPeers
                && statuses.iter().all(|status| *status == Some(PaymentStatus::Unknown))
                && self.client.get_time() < self.next_full_search_time;
            let silence_limit = match self.get_entry_silence_limit() {
                Some(limit) => Some(if self.has_new_outage() { limit / 3 } else { limit }),
                None => self.has_new_outage().then_some(OUTAGE_SILENCE_LIMIT),
            };
            let outage_watch = OutageWatch {
                silence_limit,
                failed_machines: self.poller.failed_machines.clone(),
                ..OutageWatch::default()
            };
            let call = Call {
                search: SearchRequest {
                    payments: &payments,
                    blocks: &[],
                    proven_blocks: &proven_blocks,
                    scope,
                    skips_late_peers,
                },
                hides_sends: false,
                known_sends: Some(&self.known_sends),
                announcement: self.announcement.as_ref(),
                outage_watch: Some(&outage_watch),
            };
            // The repeats of an unanswered sync become rare, so a poll notices the end of an outage first. Once the nodes
            // are busy, an overload is the likelier cause of silence.
            let state = (self.announcement.is_none() && self.busy_count == 0)
                .then(|| Some(self.client.get_state_cache().try_lock()?.state.clone()))
                .flatten();
            let outage_end = async {
                if let Some(state) = state {
                    let sync_answer = async {
                        outage_watch.first_answer.wait_until_set().await;
                        None
                    };
                    let poll_answer = async {
                        Some(self.poller.wait_for_answer(&self.client, &state, self.interval).await)
                    };
                    if let Some(announcement) = or(sync_answer, poll_answer).await {
                        return Err(announcement);
                    }
                }
                pending().await
            };
            let result =
                match or(async { Ok(self.client.run_call(call, self.timeout).await) }, outage_end).await {
                    Ok(result) => result,
                    Err(announcement) => {
                        self.announcement = Some(announcement);
                        continue;
                    }
                };
            self.next_sync_time = compute_wake_time(&self.client, self.interval);
            let CallResult { mut sync, search_results, challenges } = result?;
            self.byte_count += sync.byte_count;
            if !skips_late_peers && sync.result.is_ok() {
                // The periodic sync can start a fifth of its period early.
                self.next_full_search_time = self.client.get_time().saturating_add(SYNC_PERIOD / 5 * 4);
            }
            let (payments, events, has_new_status) =
                self.watchlist.apply_search_results(&entries, &search_results);
            let has_new_tip = sync
                .result
                .as_ref()
                .map_or(true, |verified| Some(verified.tip) != self.last_tip || verified.reorg.is_some());
            self.schedule_sync(&mut sync, challenges);
            self.client.stage_update(|ledger| self.known_sends.record_report(ledger, &sync.sends));
            let has_changed_send = sync.sends != self.last_sends;
            self.last_sends = sync.sends.iter().filter(|send| !send.is_stable).copied().collect();
            let restored_events = self.watchlist.take_restored_events();
            if has_new_tip
                || restored_events.is_some()
                || has_changed_send
                || has_new_status
                || !events.is_empty()
                || sync.state_recovery.is_some()
            {
                let events = [restored_events.unwrap_or_default(), events].concat();
                return Ok(FollowUpdate { sync, payments, events });
            }
        }
    }

    fn get_entry_silence_limit(&self) -> Option<Duration> {
        self.entry_silence_limit.filter(|_| self.busy_count == 0)
    }

    /// Returns whether the polls since a verified sync have shown an outage.
    fn has_new_outage(&self) -> bool {
        let limit = if self.get_entry_silence_limit().is_some() { 1 } else { MISSED_POLL_LIMIT };
        self.last_tip.is_some() && self.poller.missed_count >= limit
    }

    /// Sets the times of the next sync and poll, and the `retry_after` of `report` to the time before which neither starts.
    fn schedule_sync(&mut self, report: &mut SyncReport, challenges: Vec<Challenge>) {
        let (tip, now) = (report.result.as_ref().ok().map(|verified| verified.tip), self.client.get_time());
        let is_false = |Announcement { peer: polled, work, .. }: &Announcement| match tip {
            Some(tip) => Some(tip) == self.last_tip && *work > tip.work,
            None => report.peers.iter().any(|peer| {
                peer.peer.key == polled.key
                    && matches!(peer.outcome, PeerOutcome::Silent | PeerOutcome::WrongReply)
            }),
        };
        let false_key = self.announcement.take().filter(is_false).map(|announcement| announcement.peer.key);
        self.poller.record_sync(report, challenges, false_key, now);
        let is_overloaded = report.result == Err(UndecidedReason::Overloaded);
        let is_busy = is_overloaded || !report.queued_duration.is_zero();
        self.busy_count = if is_busy { self.busy_count.saturating_add(1) } else { 0 };
        let is_offline =
            tip.is_none() && !is_busy && report.count_answered_peers() == 0 && !report.is_attested;
        let refusal_period = match &mut report.retry_after {
            Some(retry_after) if !is_busy => {
                *retry_after = draw_retry_delay();
                Duration::from_secs(report.byte_count / REFUSAL_BYTE_RATE)
                    .clamp(REFUSAL_SYNC_PERIOD, SYNC_PERIOD)
            }
            _ => SYNC_PERIOD,
        };
        let factor = 2_u32.saturating_pow(self.failure_count);
        let delay = match tip {
            Some(_) => SYNC_PERIOD,
            // The retry uses the ticket.
            None if is_overloaded => Duration::ZERO,
            None if is_offline => SYNC_PERIOD.saturating_mul(factor).min(OFFLINE_SYNC_PERIOD),
            None => self.interval.saturating_mul(factor).min(refusal_period),
        };
        self.failure_count = if tip.is_some() { 0 } else { self.failure_count.saturating_add(1) };
        self.last_tip = tip;
        self.entry_silence_limit = (tip.is_some() && report.carrier == Some(Carrier::WebSocket))
            .then(|| self.client.scale_delay(ENTRY_SILENCE_LIMIT).max(2 * report.elapsed));
        self.next_sync_time = compute_wake_time(&self.client, delay.max(self.interval));
        self.next_poll_time = if is_offline && report.retry_after.is_some() {
            // The last poll can be an interval ago already.
            now + self.interval.saturating_sub(REFUSAL_SYNC_PERIOD).min(SYNC_PERIOD)
        } else if delay > self.interval && tip.is_some() {
            let doubling_count = self.busy_count.max(self.poller.false_count.saturating_sub(1));
            compute_poll_time(&self.client, self.interval, doubling_count)
        } else {
            Duration::MAX
        };
        let retry_time = now.saturating_add(report.retry_after.unwrap_or_default());
        self.next_sync_time = self.next_sync_time.max(retry_time);
        self.next_poll_time = self.next_poll_time.max(retry_time);
    }

    async fn wait_for_next_sync(&mut self) {
        let (client, watchlist, interruption) =
            (&*self.client.clone(), self.watchlist.clone(), Flag::default());
        let sync_event = or(
            client.sleep_until(self.next_sync_time),
            or(client.network_change.wait_for_next(), watchlist.wait_for_new_payment()),
        );
        let poll_peers = async {
            loop {
                or(interruption.wait_until_set(), client.sleep_until(self.next_poll_time)).await;
                if interruption.is_set() {
                    return None;
                }
                self.next_poll_time = compute_poll_time(client, self.interval, self.busy_count);
                let state = client.get_state_cache().lock().await.state.clone();
                let verified_work = self.last_tip.map(|tip| tip.work);
                let poll_limit = self.get_entry_silence_limit().map_or(Duration::MAX, |limit| limit / 3 * 2);
                let poll_end = or(
                    interruption.wait_until_set(),
                    client.sleep_until(client.get_time().saturating_add(poll_limit)),
                );
                let announcement = self.poller.run_poll(client, &state, verified_work, poll_end).await;
                // Once the nodes are busy, an overload is the likelier cause of silence.
                if announcement.as_ref().map_or(self.busy_count > 0, |announcement| announcement.is_busy) {
                    self.busy_count = self.busy_count.saturating_add(1);
                    self.next_poll_time = compute_poll_time(client, self.interval, self.busy_count);
                } else if std::mem::take(&mut self.busy_count) > 0 {
                    self.next_poll_time = compute_wake_time(client, self.interval);
                }
                let Some(announcement) = announcement else {
                    // An interrupted poll shows no outage.
                    self.poller.missed_count -= u32::from(interruption.is_set());
                    if self.has_new_outage() {
                        return None;
                    }
                    continue;
                };
                if self.last_tip.is_none_or(|tip| announcement.work > tip.work) {
                    return Some(announcement);
                }
                if client.has_due_resend() {
                    return None;
                }
            }
        };
        let announcement = interruption.set_on_event(sync_event, poll_peers).await;
        // A cancelled call leaves the announcement for the next one.
        self.announcement = announcement.or(self.announcement.take());
        self.next_sync_time = Duration::ZERO;
    }
}
