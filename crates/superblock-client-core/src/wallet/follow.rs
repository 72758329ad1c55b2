//! Repeated syncs while the wallet is open.
//!
//! Between two syncs the follower polls one peer per interval. A poll starts the next sync, and its
//! claim stands in that sync. So a false one costs time, bytes or one refusal, and never gives a tip.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures_lite::future::or;
use rand::{Rng, seq::IndexedRandom};
use superblock_chain::BlockReference;
use superblock_wire::{Challenge, EntryAddress, NonceSeed, PublicKey};

use super::{
    ClientError, Flag, FollowUpdate, Platform, Session, SyncReport, Wallet, Watchlist, attempt::Call,
    call::CallResult, create_generator, queries::Queries,
};
use crate::{
    query::{Announcement, PaymentStatus, Poll, SHORT_QUERY_TIMEOUT, SearchRequest, SearchScope},
    state::{KnownStableSends, SentPayment},
    sync::{PeerOutcome, Transport, UndecidedReason},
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
/// A peer whose poll started a needless sync is not polled for so long.
const FALSE_POLL_PENALTY: Duration = Duration::from_secs(600);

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
    /// `None` at the start and after an undecided sync.
    last_tip: Option<BlockReference>,
    /// The undecided syncs in a row.
    failure_count: u32,
    /// The peers of the last sync that may be polled.
    poll_peers: Vec<EntryAddress>,
    /// Those that the monitors gave to the last sync.
    challenges: Vec<Challenge>,
    missed_poll_count: u32,
    /// The syncs and polls in a row that have found the nodes busy. Each doubles the time to the next poll.
    busy_count: u32,
    /// The poll that started the next sync.
    announcement: Option<Announcement>,
    /// The peers that are not polled, each until a clock reading.
    penalties: HashMap<PublicKey, Duration>,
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

impl<P: Platform> Wallet<P> {
    /// Returns `None` if `peer`, the only one of `session`, does not answer.
    async fn poll_peer(
        &self,
        peer: &EntryAddress,
        session: &mut P::Session,
        interruption: &Flag,
        challenges: Vec<Challenge>,
    ) -> Option<Announcement> {
        let mut queries = Queries::new(self, session, Duration::MAX, interruption)
            .with_state(&self.get_state_cache().lock().await.state);
        if queries.transport == Transport::Datagrams && peer.websocket.is_none() {
            queries.deadline = self.get_time() + SHORT_QUERY_TIMEOUT;
        }
        let mut poll = Poll::new(NonceSeed { salt: create_generator().random(), challenges });
        let _ = queries.run_handler(&mut poll).await;
        let announcement = poll.finish(&self.network.consensus, &peer.node)?;
        Some(Announcement { is_from_entry: peer.websocket.is_some(), ..announcement })
    }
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
            last_tip: None,
            failure_count: 0,
            poll_peers: Vec::new(),
            challenges: Vec::new(),
            missed_poll_count: 0,
            busy_count: 0,
            announcement: None,
            penalties: HashMap::new(),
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
        self.byte_count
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
            let is_repeated = entries.values().all(|entry| {
                entry.block.is_some()
                    || matches!(entry.status, Some(PaymentStatus::NotFound | PaymentStatus::Pending))
            });
            let has_pending = entries.values().any(|entry| entry.status == Some(PaymentStatus::Pending));
            let scope = match (is_repeated, has_pending) {
                (false, _) => SearchScope::AllPeers,
                (true, false) => SearchScope::Sample,
                (true, true) => SearchScope::ExtendedSample,
            };
            let call = Call {
                search: SearchRequest {
                    payments: &payments,
                    blocks: &[],
                    proven_blocks: &proven_blocks,
                    scope,
                },
                hides_sends: false,
                known_sends: Some(&self.known_sends),
                announcement: self.announcement.as_ref(),
                silence_limit: (self.last_tip.is_some() && self.missed_poll_count >= MISSED_POLL_LIMIT)
                    .then_some(OUTAGE_SILENCE_LIMIT),
            };
            let result = self.client.run_call(call, self.timeout).await;
            self.next_sync_time = compute_wake_time(&self.client, self.interval);
            let CallResult { sync, search_results, challenges, websocket_entries } = result?;
            self.challenges = challenges;
            self.byte_count += sync.byte_count;
            let (payments, events, has_new_status) =
                self.watchlist.apply_search_results(&entries, &search_results);
            let has_new_tip = sync
                .result
                .as_ref()
                .map_or(true, |verified| Some(verified.tip) != self.last_tip || verified.reorg.is_some());
            self.schedule_sync(&sync, websocket_entries);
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

    fn schedule_sync(&mut self, report: &SyncReport, mut websocket_entries: Vec<EntryAddress>) {
        let (tip, now) = (report.result.as_ref().ok().map(|verified| verified.tip), self.client.get_time());
        if let Some(key) = self.announcement.take().map(|announcement| announcement.peer.key) {
            // A peer that is catching up, or that another one kept from winning, has polled truthfully.
            let is_blameless = report.peers.iter().any(|peer| {
                peer.peer.key == key && matches!(peer.outcome, PeerOutcome::Syncing | PeerOutcome::Undecided)
            });
            if tip.map_or(!is_blameless, |tip| Some(tip) == self.last_tip) {
                self.penalties.insert(key, now + FALSE_POLL_PENALTY);
            }
        }
        self.penalties.retain(|_, end_time| now < *end_time);
        let is_overloaded = report.result == Err(UndecidedReason::Overloaded);
        let is_busy = is_overloaded || !report.queued_duration.is_zero();
        self.busy_count = if is_busy { self.busy_count.saturating_add(1) } else { 0 };
        let is_offline =
            tip.is_none() && !is_overloaded && !report.peers.is_empty() && report.count_answered_peers() == 0;
        let factor = 2_u32.saturating_pow(self.failure_count);
        let delay = match tip {
            Some(_) => SYNC_PERIOD,
            // The retry uses the ticket.
            None if is_overloaded => Duration::ZERO,
            None if is_offline => SYNC_PERIOD.saturating_mul(factor).min(OFFLINE_SYNC_PERIOD),
            None => self.interval.saturating_mul(factor).min(SYNC_PERIOD),
        };
        let peers = report.peers.iter().filter(|peer| {
            let is_current = matches!(peer.outcome, PeerOutcome::Agreed | PeerOutcome::Behind);
            (is_offline || is_current) && !self.penalties.contains_key(&peer.peer.key)
        });
        self.poll_peers = if websocket_entries.is_empty() {
            peers.map(|peer| peer.peer.clone().into()).collect()
        } else {
            websocket_entries.retain(|entry| !self.penalties.contains_key(&entry.node.key));
            websocket_entries
        };
        self.failure_count = if tip.is_some() { 0 } else { self.failure_count.saturating_add(1) };
        (self.last_tip, self.missed_poll_count) = (tip, 0);
        self.next_sync_time = compute_wake_time(&self.client, delay.max(self.interval));
        let needs_polls = delay > self.interval && !self.poll_peers.is_empty();
        self.next_poll_time = if needs_polls {
            compute_poll_time(&self.client, self.interval, self.busy_count)
        } else {
            Duration::MAX
        };
        let retry_time = now.saturating_add(report.retry_after.unwrap_or_default());
        self.next_sync_time = self.next_sync_time.max(retry_time);
        self.next_poll_time = self.next_poll_time.max(retry_time);
    }

    async fn wait_for_next_sync(&mut self) {
        let (client, interruption) = (&*self.client, Flag::default());
        let sync_event = or(
            client.sleep_until(self.next_sync_time),
            or(client.network_change.wait_for_next(), self.watchlist.wait_for_new_payment()),
        );
        let poll_peers = async {
            loop {
                or(interruption.wait_until_set(), client.sleep_until(self.next_poll_time)).await;
                if interruption.is_set() {
                    return None;
                }
                self.next_poll_time = compute_poll_time(client, self.interval, self.busy_count);
                let peer = self
                    .poll_peers
                    .choose(&mut create_generator())
                    .expect("a poll is scheduled only with peers");
                let mut session = match peer.as_direct_address() {
                    Some(address) => client.create_session(std::slice::from_ref(address), Vec::new()),
                    None => client.create_session(&[], vec![peer.clone()]),
                };
                let announcement =
                    client.poll_peer(peer, &mut session, &interruption, self.challenges.clone()).await;
                self.byte_count += session.count_bytes();
                // Once the nodes are busy, an overload is the likelier cause of silence.
                if announcement.as_ref().map_or(self.busy_count > 0, |announcement| announcement.is_busy) {
                    self.busy_count = self.busy_count.saturating_add(1);
                    self.next_poll_time = compute_poll_time(client, self.interval, self.busy_count);
                } else if std::mem::take(&mut self.busy_count) > 0 {
                    self.next_poll_time = compute_wake_time(client, self.interval);
                }
                let Some(announcement) = announcement else {
                    if interruption.is_set() {
                        return None;
                    }
                    self.missed_poll_count = self.missed_poll_count.saturating_add(1);
                    if self.last_tip.is_some() && self.missed_poll_count >= MISSED_POLL_LIMIT {
                        return None;
                    }
                    continue;
                };
                self.missed_poll_count = 0;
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
