//! The heavier chains whose work is proved, and the progress of their downloads. This module performs no I/O and reads no clock.
//!
//! A chain is *distant* if it leads the tip by over k blocks, or is heavier and forks k deep in either chain. No minority of
//! the miners can prove that work, by an audit or by valid headers, so the proof counts whoever gave it. It lapses after
//! [`PROOF_TIMEOUT`] without progress, because the only peer that has the blocks may have failed.
//!
//! An audit cannot order two deep forks whose work differs by under a tenth. Such a *close race* counts like a distant chain, but
//! once in [`CLOSE_RACE_INTERVAL`] and without renewal: a copy of an orphaned branch passes the same audit.

use std::time::Duration;

use superblock_chain::{BlockReference, Work};
use tokio::time::Instant;

use crate::claim_audit::{AuditedChain, LocalTip};

/// A response with a full block has 18 fragments, and each of them may take the peer timeout of 10 s.
pub(super) const PROOF_TIMEOUT: Duration = Duration::from_secs(180);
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
    fn is_distant(&self, local: LocalTip) -> bool {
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
}

#[derive(Default)]
pub(super) struct HeavierChains {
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
        self.chains.retain_mut(|chain| {
            chain.replacing_block.take_if(|block| is_stored(block));
            chain.is_distant(local)
        });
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
        let start_times = [self.progress_time, self.close_race.map(|(start_time, _)| start_time)];
        start_times.into_iter().flatten().map(|time| time + PROOF_TIMEOUT)
    }

    /// Returns the distant chains that have not lapsed.
    pub fn list_proven_chains(&self, now: Instant) -> impl Iterator<Item = ProvenChain> {
        let is_live = self.progress_time.is_some_and(|time| now < time + PROOF_TIMEOUT);
        self.chains.iter().copied().filter(move |_| is_live)
    }

    /// Returns those, and a close race that has not lapsed.
    pub fn list_chains(&self, now: Instant) -> impl Iterator<Item = ProvenChain> {
        let close_race = self.close_race.filter(|(start_time, _)| now < *start_time + PROOF_TIMEOUT);
        self.list_proven_chains(now).chain(close_race.and_then(|(_, chain)| chain))
    }
}
