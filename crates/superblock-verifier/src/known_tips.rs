//! The heavier tips that unready peers know of. No peer serves them, so they can only prevent an adoption.

use superblock_chain::Work;
use superblock_proof::Proof;
use superblock_wire::{KnownTip, ProcessId};

use crate::{
    ClaimRecord, Evidence, PeerIndex, RequestId, Requirement, TipIndex, evidence::Origin, tip::NamedBlock,
};

/// What a tip lacks against one [`KnownTip`], or against the tip of a monitor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KnownTipGap {
    /// It has less work, or the tip is [`KnownTip::UNHEARD`]. Nothing shows whether it is an ancestor of the known tip, or
    /// a fork of its last blocks.
    Work,
    /// The opening of the block at this height.
    Block(u64),
    /// An audit.
    Audit(Requirement),
}

/// A [`KnownTip`] that a tip has not beaten.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnbeatenTip {
    /// The peer that has named it.
    pub peer: PeerIndex,
    /// Its cumulative work.
    pub work: Work,
    /// What the tip lacks.
    pub gap: KnownTipGap,
}

/// A [`KnownTip`], and the machine that has named it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KnownTipRecord {
    pub(crate) tip: KnownTip,
    /// `None` if it is from before this sync.
    pub(crate) replica: Option<usize>,
    pub(crate) process_id: Option<ProcessId>,
}

impl KnownTipRecord {
    /// Returns the tips among `entries`, one list from `replica`.
    pub(crate) fn parse_list(entries: &[KnownTip], replica: Option<usize>) -> impl Iterator<Item = Self> {
        let process_id = entries.iter().find_map(KnownTip::to_process_id);
        let tips = entries.iter().filter(|entry| entry.to_process_id().is_none());
        tips.map(move |tip| Self { tip: *tip, replica, process_id })
    }
}

impl Evidence {
    /// Handles the ready answer of `peer` to `request`. With `withdrawals`, that process states that no seed has served the
    /// tips that it named, so they expire. Readiness alone does not show that: behind a load balancer, another machine may
    /// have answered. The answer to an older request may predate them, because the path can delay it.
    pub(crate) fn expire_known_tips(
        &mut self,
        peer: PeerIndex,
        origin: Origin,
        request: RequestId,
        withdrawals: &[KnownTip],
    ) {
        if request < self.peers[peer.0].known_tips_fresh_from {
            return;
        }
        let Some(withdrawal) = KnownTipRecord::parse_list(withdrawals, origin.get_replica()).next() else {
            return;
        };
        let has_one_machine = self.has_one_machine(peer);
        for claim in self.claims.iter_mut().filter(|claim| claim.peer == peer) {
            claim.known_tips.retain(|known| {
                known.tip.work > withdrawal.tip.work
                    || known.process_id != withdrawal.process_id
                    || (!has_one_machine && known.replica != withdrawal.replica)
            });
        }
    }

    /// Adds the `known_tips` that have come with the recorded, unready claim of `tip` by `peer`. `next_id` is that of the next
    /// request.
    pub(crate) fn add_known_tips(
        &mut self,
        peer: PeerIndex,
        tip: TipIndex,
        origin: Origin,
        known_tips: &[KnownTip],
        next_id: RequestId,
    ) {
        let index = self.find_claim(peer, tip).expect("the caller has added the claim");
        let recorded = &mut self.claims[index].known_tips;
        for entry in KnownTipRecord::parse_list(known_tips, origin.get_replica()) {
            self.peers[peer.0].known_tips_fresh_from = next_id;
            if !recorded.contains(&entry) {
                recorded.push(entry);
            }
        }
        // A relayed claim has no known tips, so it shows nothing by lacking one.
        self.claims[index].lacks_known_tips |= origin.get_replica().is_some() && known_tips.is_empty();
        self.peers[peer.0].has_heard_network |=
            !known_tips.is_empty() && !known_tips.contains(&KnownTip::UNHEARD);
    }

    /// Returns whether `peer` is listed, and none of its machines has shown that it has heard the network's tip.
    pub(crate) fn awaits_network_tip(&self, peer: PeerIndex) -> bool {
        !self.peers[peer.0].has_heard_network && !self.peers[peer.0].is_delisted
    }

    /// Returns the known tips of `claim`. [`KnownTip::UNHEARD`] is among them only until any machine of that peer has
    /// heard the network, and never for a delisted peer: it names no work that could stand.
    pub(crate) fn list_known_tips<'a>(
        &self,
        claim: &'a ClaimRecord,
    ) -> impl Iterator<Item = &'a KnownTipRecord> + use<'a> {
        let is_awaited = self.awaits_network_tip(claim.peer);
        claim.known_tips.iter().filter(move |known| is_awaited || known.tip != KnownTip::UNHEARD)
    }

    /// Returns the known tips that `winner`, whose proof is `proof`, has not beaten. A peer's own claim replaces its known
    /// tips of no more work.
    pub fn list_unbeaten_tips(&self, winner: TipIndex, proof: &Proof) -> Vec<UnbeatenTip> {
        let known_tips = self.list_valid_claims().flat_map(|claim| {
            // A node of a release without known tips may be downloading a heavier chain.
            let hidden_tip =
                (claim.lacks_known_tips && self.awaits_network_tip(claim.peer)).then_some(&KnownTip::UNHEARD);
            self.list_known_tips(claim)
                .map(|known| &known.tip)
                .chain(hidden_tip)
                .map(move |known| (claim, known))
        });
        let unbeaten = known_tips.filter_map(|(claim, known)| {
            let mut own_claims = self.list_peer_claims(claim.peer);
            if *known != KnownTip::UNHEARD
                && own_claims.any(|own| self.get_tip(own.tip).block.work >= known.work)
            {
                return None;
            }
            let gap = self.find_known_tip_gap(winner, proof, claim, known)?;
            Some(UnbeatenTip { peer: claim.peer, work: known.work, gap })
        });
        unbeaten.collect()
    }

    fn find_known_tip_gap(
        &self,
        winner: TipIndex,
        proof: &Proof,
        claim: &ClaimRecord,
        known: &KnownTip,
    ) -> Option<KnownTipGap> {
        if *known == KnownTip::UNHEARD {
            return Some(KnownTipGap::Work);
        }
        let blocks =
            Vec::from_iter(known.ancestor.into_iter().chain([self.get_tip(claim.tip).to_named_block()]));
        self.find_gap(winner, proof, known.work, &blocks, &blocks)
    }

    /// Returns what `winner` lacks against a chain that has `work` and the blocks `ancestors`. Unless one of those is among its last
    /// k blocks, it is audited after the first of `starts` that it has, or after genesis. A false block can only weaken its own chain.
    pub(crate) fn find_gap(
        &self,
        winner: TipIndex,
        proof: &Proof,
        work: Work,
        ancestors: &[NamedBlock],
        starts: &[NamedBlock],
    ) -> Option<KnownTipGap> {
        let tip = self.get_tip(winner);
        let is_recent = |named: &NamedBlock| {
            named.0 >= self.consensus.get_stable_height(tip.block.height)
                && tip.check_ancestor(*named) == Some(true)
        };
        if tip.block.work < work {
            return Some(KnownTipGap::Work);
        }
        if ancestors.iter().any(is_recent) {
            return None;
        }
        let mut start = self.consensus.genesis().to_reference();
        for &(height, short_hash) in starts.iter().filter(|(height, _)| *height <= tip.block.height) {
            let Some(block) = tip.opened_blocks.get(&height) else { return Some(KnownTipGap::Block(height)) };
            if block.hash.0.starts_with(&short_hash) {
                start = *block;
                break;
            }
        }
        // Contiguous headers decide only if they begin at a block of the opened history.
        let fork_height = proof.find_at_or_below(start.height).header.height;
        if !tip.has_opened(fork_height) {
            return Some(KnownTipGap::Block(fork_height));
        }
        let requirement = Requirement { start, work, rival: None };
        (!self.meets_requirement(winner, &requirement)).then_some(KnownTipGap::Audit(requirement))
    }
}
