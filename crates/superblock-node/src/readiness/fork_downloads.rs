//! The verified progress of the seeds' downloads that may replace or pass the last k blocks. This module performs no I/O
//! and reads no clock.
//!
//! A deep fork's headers show more work only at their end, so a cheap fork looks like a heavier one until then. The time that
//! a seed gains is bounded by the length of the fork that it has mined. A minority of the seeds gains only one shared grace.
//! Both bounds outlast readiness and reconnects.
//!
//! A chain is *distant* if it forks over k blocks deep, or leads by over k. No minority of the miners can prove more work
//! for one, so that proof also outlasts a slow block and an interrupted download.

use std::{collections::HashMap, time::Duration};

use superblock_chain::Work;
use superblock_wire::PublicKey;
use tokio::time::Instant;

use super::tracker::{DOWNLOAD_GRACE, Observation, PeerObservation};
use crate::{config::DEFAULT_PEER_TIMEOUT, peer::protocol::MAXIMUM_BATCH_LENGTH};

/// The headers of all of a seed's attempts count up to this multiple of its longest attempt. An interrupted one starts again.
const ATTEMPT_COUNT: u64 = 3;
/// The same for the downloads that other peers lead. Each outbound peer can abandon one before a waiting seed has priority.
const LEADER_COUNT: u64 = 8;
/// The interrupted downloads after which a minority's repeated blocks still count.
pub(super) const RESTART_LIMIT: u64 = 8;
/// Replaces [`DOWNLOAD_GRACE`] for a distant chain. A response has up to 18 fragments, and each restarts the timeout.
pub(super) const DISTANT_CHAIN_GRACE: Duration = DEFAULT_PEER_TIMEOUT.saturating_mul(18);
/// The time without progress after which a seed's earlier attempts no longer count.
const HISTORY_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);
/// How long headers that show no more work yet count without a majority of the seeds, for a ready node and for a starting one.
/// There is one such grace per [`HISTORY_LIFETIME`] or deep reorg.
pub(super) const READY_FORK_GRACE: Duration = Duration::from_secs(60);
pub(super) const STARTING_FORK_GRACE: Duration = Duration::from_secs(300);

/// The last verified progress of one seed's download.
#[derive(Clone, Copy)]
pub(super) struct ForkProgress {
    pub key: PublicKey,
    pub time: Instant,
    /// The claimed work.
    pub work: Work,
    /// The work that the headers have shown, which the tip can pass during the download.
    pub proven_work: Work,
    /// Whether the headers have shown more work for a distant chain.
    is_distant: bool,
}

#[derive(Default)]
struct HeaderHistory {
    highest_header_count: u64,
    total_header_count: u64,
}

/// What makes a repeated download count as no progress.
#[derive(Default)]
struct AttemptHistory {
    own_headers: HeaderHistory,
    /// Those of other peers' downloads, for whose failures the seed is not responsible.
    shared_headers: HeaderHistory,
    highest_staged_work: Work,
    /// The work at which the chain of `highest_staged_work` counts as reached.
    awaited_work: Work,
    /// The highest work that was proved for a distant chain.
    distant_work: Work,
    /// The attempts that have ended below `awaited_work`.
    restart_count: u64,
}

#[derive(Default)]
struct ForkDownload {
    /// The last observed counters, which restart with each attempt.
    header_count: u64,
    leader_id: Option<u64>,
    staged_work: Work,
    has_proof: bool,
    /// Whether the first bytes of the current attempt's bodies have counted.
    has_counted_bytes: bool,
    history: AttemptHistory,
    progress: Option<ForkProgress>,
}

impl ForkDownload {
    /// Returns whether `peer` has delivered a further batch of a deep fork's headers.
    fn record_headers(&mut self, peer: &PeerObservation, tip_work: Work) -> bool {
        let (history, attempt_count) = match peer.leader_id {
            Some(_) => (&mut self.history.shared_headers, LEADER_COUNT),
            None => (&mut self.history.own_headers, ATTEMPT_COUNT),
        };
        let header_count = peer.validated_header_count;
        let mut new_count =
            header_count.saturating_sub(std::mem::replace(&mut self.header_count, header_count));
        // A seed that joins a download gains no time from its earlier headers.
        if std::mem::replace(&mut self.leader_id, peer.leader_id) != peer.leader_id {
            new_count = new_count.min(MAXIMUM_BATCH_LENGTH as u64);
        }
        let is_fork = peer.claimed_work > tip_work && (peer.has_deep_fork || peer.proven_work <= tip_work);
        if new_count == 0 || header_count < MAXIMUM_BATCH_LENGTH as u64 || !is_fork {
            return false;
        }
        let is_longest = header_count > history.highest_header_count;
        history.highest_header_count = history.highest_header_count.max(header_count);
        history.total_header_count = history.total_header_count.saturating_add(new_count);
        is_longest || history.total_header_count <= history.highest_header_count.saturating_mul(attempt_count)
    }

    /// Forgets the chains that the tip has reached, so that a later removal of blocks does not make them count again.
    fn record_tip_work(&mut self, tip_work: Work) {
        let history = &mut self.history;
        if history.awaited_work <= tip_work {
            (history.highest_staged_work, history.distant_work, history.restart_count) = (0, 0, 0);
        }
        if let Some(progress) = &mut self.progress {
            progress.is_distant &= progress.work > tip_work;
        }
    }

    /// Returns whether `peer` has delivered a block of a heavier distant chain, or the first bytes of an attempt's bodies.
    fn record_blocks(&mut self, peer: &PeerObservation, state: &Observation) -> bool {
        let (history, has_proof) = (&mut self.history, peer.proven_work > 0);
        let previous_work = std::mem::replace(&mut self.staged_work, peer.staged_work);
        if std::mem::replace(&mut self.has_proof, has_proof)
            && (!has_proof || peer.staged_work < previous_work)
        {
            history.restart_count += 1;
            self.has_counted_bytes = false;
        }
        // An interrupted download starts again. That counts only a few times if only a minority claims more work.
        let can_repeat = !state.claimant_ordering.is_lt() || history.restart_count <= RESTART_LIMIT;
        let repeated_work = if can_repeat { 0 } else { history.highest_staged_work };
        let is_distant = peer.proven_work > state.tip_work.saturating_add(state.suffix_work)
            || (peer.staged_work > 0 && peer.staged_work.saturating_add(state.suffix_work) <= state.tip_work)
            || peer.replaces_stable_block;
        let has_new_block = peer.staged_work != previous_work
            && peer.staged_work > repeated_work
            && (is_distant || history.highest_staged_work > 0);
        // The first block can take minutes on a slow link.
        let has_first_bytes = peer.has_body_bytes
            && !self.has_counted_bytes
            && can_repeat
            && is_distant
            && peer.proven_work > state.tip_work;
        self.has_counted_bytes |= has_first_bytes;
        let is_progress =
            (has_new_block || has_first_bytes) && has_proof && peer.claimed_work > state.tip_work;
        if is_progress {
            history.highest_staged_work = history.highest_staged_work.max(peer.staged_work);
            history.awaited_work =
                if peer.proven_work > state.tip_work { peer.proven_work } else { peer.claimed_work };
            if is_distant {
                history.distant_work = history.distant_work.max(peer.proven_work);
            }
        }
        is_progress
    }
}

#[derive(Default)]
pub(super) struct ForkDownloads {
    /// By seed key.
    downloads: HashMap<PublicKey, ForkDownload>,
    grace_deadline: Option<Instant>,
}

impl ForkDownloads {
    pub fn record_observation(&mut self, state: &Observation, now: Instant) {
        self.grace_deadline.take_if(|deadline| now >= *deadline + HISTORY_LIFETIME);
        self.downloads.values_mut().for_each(|download| download.record_tip_work(state.tip_work));
        // The node's own key can have several connections, of which the most advanced one counts.
        let mut seeds =
            Vec::from_iter(state.peers.iter().filter_map(|peer| Some((peer.get_seed_key()?, peer))));
        seeds.sort_by_key(|(_, peer)| {
            (peer.claimed_work > state.tip_work, peer.validated_header_count, peer.staged_work)
        });
        for (key, peer) in HashMap::<_, _>::from_iter(seeds) {
            let download = self.downloads.entry(key).or_default();
            if download.progress.take_if(|progress| now >= progress.time + HISTORY_LIFETIME).is_some() {
                download.history = AttemptHistory::default();
            }
            let has_new_headers = download.record_headers(peer, state.tip_work);
            if download.record_blocks(peer, state) || has_new_headers {
                let proven_work = peer.proven_work.max(download.history.distant_work);
                download.progress = Some(ForkProgress {
                    key,
                    time: now,
                    work: peer.claimed_work,
                    proven_work,
                    is_distant: download.history.distant_work > 0,
                });
                if proven_work <= state.tip_work {
                    let grace = if state.is_ready { READY_FORK_GRACE } else { STARTING_FORK_GRACE };
                    self.grace_deadline.get_or_insert(now + grace);
                }
            }
        }
    }

    /// Records that the node has replaced over k blocks, which no minority of the miners can cause.
    pub fn record_deep_reorg(&mut self) {
        self.grace_deadline = None;
        for ForkDownload { history, .. } in self.downloads.values_mut() {
            (history.own_headers, history.shared_headers) = Default::default();
        }
    }

    /// Returns the latest progress toward more than `tip_work`, unless all such downloads have stalled. After the grace, unproven work
    /// counts only with `has_seed_support`.
    pub fn find_progress(
        &self,
        tip_work: Work,
        has_seed_support: bool,
        now: Instant,
    ) -> Option<ForkProgress> {
        (self.downloads.values().filter_map(|download| download.progress))
            .filter(|progress| {
                let is_credible = progress.proven_work > tip_work || has_seed_support;
                let grace =
                    if progress.is_distant && is_credible { DISTANT_CHAIN_GRACE } else { DOWNLOAD_GRACE };
                progress.work > tip_work
                    && now < progress.time + grace
                    && (is_credible || Some(now) < self.grace_deadline)
            })
            .max_by_key(|progress| progress.time)
    }
}
