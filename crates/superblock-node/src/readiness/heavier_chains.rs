//! The heavier chains whose work is proved, and the progress of their downloads. This module performs no I/O and reads no clock.
//!
//! A chain is *distant* if it leads the tip by over k blocks, or is heavier and forks k deep in either chain. No minority of
//! the miners can prove that work, by an audit or by valid headers, so the proof counts whoever gave it. It lapses after
//! [`PROOF_TIMEOUT`] without progress, because the only peer that has the blocks may have failed.
//!
//! An audit cannot order two deep forks whose work differs by under a tenth. Such a *close race* counts like a distant chain, but
//! once in [`CLOSE_RACE_INTERVAL`] and without renewal: a copy of an orphaned branch passes the same audit.

use std::time::Duration;

use superblock_chain::{BlockReference, ChainView, Work};
use superblock_store::StoreView;
use superblock_wire::PublicKey;
use tokio::time::Instant;

use crate::{
    chain_service::contains_block,
    claim_audit::{AuditedChain, LocalTip},
    peer::protocol::PendingChain,
};

/// A response with a full block has 18 fragments, and each of them may take the peer timeout of 10 s.
pub(super) const PROOF_TIMEOUT: Duration = Duration::from_secs(180);
/// The time without a new header or block of a distant chain after which a miner continues its own. Otherwise a peer that repeats
/// the same blocks would stop the miners whose work ends that chain's lead.
pub(crate) const MINING_DELAY: Duration = Duration::from_secs(300);
pub(super) const CLOSE_RACE_INTERVAL: Duration = Duration::from_secs(24 * 60 * 60);
/// The share of the local work after the common block that a close race must prove. A wallet refuses from the same share on.
const CLOSE_RACE_RATIO: f64 = 0.8;

/// A chain with verified work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProvenChain {
    /// Its last known block. After an audit, `work` is the proven part of that block's work.
    pub tip: BlockReference,
    /// A block of it that is not stored, at a height that is at least k deep in it or in the stored chain.
    pub replacing_block: Option<BlockReference>,
}

impl ProvenChain {
    /// Returns the chain from `first_new_block` to `tip`. A fork that is shallow in `view` can have stable blocks of its own.
    pub fn from_fork(view: &StoreView, tip: BlockReference, first_new_block: Option<BlockReference>) -> Self {
        let stable_height = view.consensus().get_stable_height(view.tip_height().max(tip.height));
        let replacing_block = first_new_block.filter(|block| {
            block.height <= stable_height.min(view.tip_height())
                && !contains_block(view, block.height, block.hash)
        });
        Self { tip, replacing_block }
    }

    pub fn is_distant(&self, local: LocalTip) -> bool {
        self.tip.work >= local.get_leading_work()
            || (self.replacing_block.is_some() && self.tip.work > local.block.work)
    }
}

/// All that the readiness learns from downloads and audits.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ChainEvent {
    /// A peer has answered a request of an audit.
    Audited(AuditedChain),
    /// A download has validated the headers up to `chain.tip`.
    HeadersValidated { chain: ProvenChain, is_outbound: bool },
    /// A download whose headers have shown more work has all blocks up to `work`, with their transactions.
    BlocksReceived { chain: ProvenChain, work: Work },
    /// The blocks of a fork were discarded, because they do not fit on the disk.
    DiskFull,
    /// A peer has sent the valid headers of a chain with `block_count` new blocks. It says that it still downloads those, and
    /// got the last new one at `advance_time`. `key` is that of an outbound peer, and is removed unless it is listed or a seed.
    PeerDownloading {
        chain: ProvenChain,
        block_count: u64,
        advance_time: Option<Instant>,
        key: Option<PublicKey>,
    },
}

/// The heaviest chain of the [`ChainEvent::PeerDownloading`] events.
#[derive(Clone, Copy)]
struct PeerDownload {
    chain: ProvenChain,
    start_time: Instant,
    report_time: Instant,
    advance_time: Instant,
}

#[derive(Default)]
pub(super) struct HeavierChains {
    /// It stays until the tip is near it. It is not passed on, because two miners would renew each other's.
    peer_download: Option<PeerDownload>,
    /// The heaviest distant chain with a `replacing_block`, and the heaviest without. A lapsed one stays until the tip is near it,
    /// so that repeating its proof renews nothing.
    chains: Vec<ProvenChain>,
    /// Its start, and the chain with its claimed work until the tip passes that.
    close_race: Option<(Instant, Option<ProvenChain>)>,
    /// The last proof of more work, block of a distant chain, or batch of a deep fork's headers. Repeated downloads count.
    pub progress_time: Option<Instant>,
    /// The last proof of more work, header above `highest_header_work`, or block above `highest_block_works`.
    pub advance_time: Option<Instant>,
    /// The last block of a distant chain, or new block of an unfinished download.
    pub block_time: Option<Instant>,
    /// The last valid headers or opened blocks of a deep fork that have not shown more work yet, from an outbound peer.
    pub fork_data_time: Option<Instant>,
    highest_header_work: Work,
    /// Of the other downloads, and of deep forks, whose new blocks have less work than the stored ones.
    highest_block_works: [Work; 2],
    /// The `replacing_block` of the deep fork with the highest block. Once that is stored, the next fork's blocks count as new.
    highest_fork_block: Option<BlockReference>,
}

impl HeavierChains {
    pub fn record_event(&mut self, event: ChainEvent, local: LocalTip, now: Instant) {
        match event {
            ChainEvent::Audited(audited) => self.record_audit(audited, local, now),
            ChainEvent::HeadersValidated { chain, .. } if chain.tip.work > local.block.work => {
                self.record_proof(chain, local, now)
            }
            ChainEvent::HeadersValidated { chain, is_outbound } => {
                if is_outbound && chain.replacing_block.is_some() {
                    (self.progress_time, self.fork_data_time) = (Some(now), Some(now));
                    if chain.tip.work > self.highest_header_work {
                        (self.highest_header_work, self.advance_time) = (chain.tip.work, Some(now));
                    }
                }
            }
            ChainEvent::BlocksReceived { chain, work } => {
                // The fork may have become deep since its headers were validated.
                self.record_proof(chain, local, now);
                // The tip may have passed the proven work during a long download, or have become this block.
                if chain.replacing_block.is_some() || chain.is_distant(local) {
                    (self.progress_time, self.block_time) = (Some(now), Some(now));
                }
                // A finished download, such as that of each new block, must not renew a stalled claim.
                let highest_work =
                    &mut self.highest_block_works[usize::from(chain.replacing_block.is_some())];
                if work > *highest_work && work < chain.tip.work {
                    (*highest_work, self.advance_time, self.block_time) = (work, Some(now), Some(now));
                    self.highest_fork_block = chain.replacing_block.or(self.highest_fork_block);
                }
            }
            // The repetition is not the fault of the peers, so it must not let the miner continue.
            ChainEvent::DiskFull => {
                (self.progress_time, self.advance_time) = (Some(now), Some(now));
                self.reset_progress();
            }
            ChainEvent::PeerDownloading { chain, block_count, advance_time, key } => {
                let download = self.peer_download.get_or_insert(PeerDownload {
                    chain,
                    start_time: now,
                    report_time: now,
                    advance_time: now,
                });
                // An unlisted peer's progress counts for nothing, so only more work renews its proof.
                if key.is_none() && chain.tip.work <= download.chain.tip.work {
                    return;
                }
                download.chain = std::cmp::max_by_key(download.chain, chain, |chain| chain.tip.work);
                download.report_time = now;
                // The progress is unproved, so it counts for as long as a peer that sends each block in time would stop a miner.
                if (now - download.start_time).as_secs() / MINING_DELAY.as_secs() < block_count {
                    download.advance_time =
                        download.advance_time.max(advance_time.unwrap_or(download.start_time));
                }
            }
        }
    }

    fn record_audit(&mut self, audited: AuditedChain, local: LocalTip, now: Instant) {
        let AuditedChain { tip, common_block, replacing_block, proven_work, .. } = audited;
        let chain = ProvenChain { tip: BlockReference { work: proven_work, ..tip }, replacing_block };
        let measure_work = |work: Work| work.saturating_sub(common_block.work) as f64;
        self.fork_data_time = self.fork_data_time.max(replacing_block.map(|_| now));
        if chain.is_distant(local) {
            self.record_proof(chain, local, now);
        } else if replacing_block.is_some()
            && measure_work(proven_work) >= CLOSE_RACE_RATIO * measure_work(local.block.work)
        {
            self.close_race.take_if(|(start_time, _)| now >= *start_time + CLOSE_RACE_INTERVAL);
            let (start_time, claimed_chain) = self.close_race.get_or_insert((now, None));
            *claimed_chain = Some(ProvenChain { tip, replacing_block });
            self.advance_time = self.advance_time.max(Some(*start_time));
        }
    }

    fn record_proof(&mut self, chain: ProvenChain, local: LocalTip, now: Instant) {
        let is_rival =
            |other: &ProvenChain| other.replacing_block.is_some() == chain.replacing_block.is_some();
        if chain.is_distant(local)
            && !self.chains.iter().any(|other| is_rival(other) && other.tip.work >= chain.tip.work)
        {
            self.chains.retain(|other| !is_rival(other));
            self.chains.push(chain);
            (self.progress_time, self.advance_time) = (Some(now), Some(now));
        }
    }

    /// Forgets the chains that are no longer distant from `local`, whose chain has the blocks for which `is_stored` holds.
    pub fn record_tip(&mut self, local: LocalTip, is_stored: impl Fn(&BlockReference) -> bool) {
        let update_chain = |chain: &mut ProvenChain| {
            chain.replacing_block.take_if(|block| is_stored(block));
            chain.is_distant(local)
        };
        self.chains.retain_mut(update_chain);
        self.peer_download.take_if(|download| !update_chain(&mut download.chain));
        if self.highest_fork_block.take_if(|block| is_stored(block)).is_some() {
            self.reset_progress();
        }
        // A fork that has won was no copy of an orphaned branch.
        self.close_race.take_if(|(_, chain)| {
            chain.and_then(|chain| chain.replacing_block).is_some_and(|block| is_stored(&block))
        });
        if let Some((_, chain)) = &mut self.close_race {
            chain.take_if(|chain| !chain.is_distant(local));
        }
    }

    /// Makes the headers and blocks of the next catch-up count as new, although a fork's can have less work than earlier ones.
    pub fn reset_progress(&mut self) {
        (self.highest_header_work, self.highest_block_works) = (0, [0; 2]);
    }

    /// Returns the times at which the chains lapse without progress.
    pub fn list_deadlines(&self) -> impl Iterator<Item = Instant> {
        let start_times = [
            self.progress_time,
            self.close_race.map(|(start_time, _)| start_time),
            self.get_peer_report_time(),
        ];
        start_times.into_iter().flatten().map(|time| time + PROOF_TIMEOUT)
    }

    /// Returns the distant chains that have not lapsed.
    pub fn list_proven_chains(&self, now: Instant) -> impl Iterator<Item = ProvenChain> {
        let is_live = self.progress_time.is_some_and(|time| now < time + PROOF_TIMEOUT);
        self.chains.iter().copied().filter(move |_| is_live)
    }

    /// Returns those, and a close race that has not lapsed.
    fn list_own_chains(&self, now: Instant) -> impl Iterator<Item = ProvenChain> {
        let close_race = self.close_race.filter(|(start_time, _)| now < *start_time + PROOF_TIMEOUT);
        self.list_proven_chains(now).chain(close_race.and_then(|(_, chain)| chain))
    }

    pub fn get_peer_report_time(&self) -> Option<Instant> {
        self.peer_download.map(|download| download.report_time)
    }

    fn find_peer_download(&self, now: Instant) -> Option<PeerDownload> {
        self.peer_download.filter(|download| now < download.report_time + PROOF_TIMEOUT)
    }

    /// Returns all chains that have not lapsed, including one that a peer downloads.
    pub fn list_chains(&self, now: Instant) -> impl Iterator<Item = ProvenChain> {
        self.list_own_chains(now).chain(self.find_peer_download(now).map(|download| download.chain))
    }

    /// Returns the heaviest chain of the node's own downloads and audits, without a `range`.
    pub fn find_pending_chain(&self, now: Instant) -> Option<PendingChain> {
        let work = self.list_own_chains(now).map(|chain| chain.tip.work).max()?;
        let seconds = self.advance_time.map_or(0, |time| (now - time).as_secs());
        Some(PendingChain { work, advance_seconds: seconds.try_into().unwrap_or(u32::MAX), range: None })
    }

    /// Returns whether the download of one of [`Self::list_chains`] has advanced within [`MINING_DELAY`].
    pub fn has_advancing_chain(&self, now: Instant) -> bool {
        self.find_pending_chain(now).is_some_and(|chain| chain.get_advancing_work() > 0)
            || self.find_peer_download(now).is_some_and(|download| now < download.advance_time + MINING_DELAY)
    }
}
