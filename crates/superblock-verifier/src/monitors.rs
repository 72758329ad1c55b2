//! What the monitors have attested: a floor on the work, and the peers not to draw.
//!
//! An attestation is no claim. It never selects a tip, and no mark removes a peer that has been drawn.

use std::cmp::Reverse;

use superblock_chain::{Header, Work};
use superblock_proof::Proof;
use superblock_wire::{
    Attestation, Challenge, Claim, Marks,
    message::{ShortHash, list_named_ancestors, shorten_hash},
    relay::shorten_key,
};

use crate::{Candidate, Evidence, KnownTipGap, Peer, PeerIndex, Requirement, Tip, TipIndex, tip::NamedBlock};

/// Marks leave at least this many peers.
const MINIMUM_ELIGIBLE_COUNT: usize = 8;
/// The further peers that a sync would draw if all were excluded. They offset the exclusion of honest peers by hostile monitors.
const EXCLUSION_OFFSET_COUNT: usize = 12;

/// A tip that a monitor has attested while it was ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct AttestedTip {
    work: Work,
    /// The tip, and then its ancestors by descending height.
    blocks: [NamedBlock; 6],
}

/// One listed monitor.
#[derive(Debug)]
pub(crate) struct Monitor {
    pub(crate) candidate: Candidate,
    has_answered: bool,
    /// Its last ready attestation.
    attestation: Option<Attestation>,
    tips: Vec<AttestedTip>,
}

/// What a tip lacks against one monitor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloorGap {
    /// The attested work.
    pub work: Work,
    /// What the tip lacks.
    pub gap: KnownTipGap,
}

impl Monitor {
    pub(crate) fn new(candidate: Candidate) -> Self {
        Self { candidate, has_answered: false, attestation: None, tips: Vec::new() }
    }
}

impl Evidence {
    /// Adds the verified `attestation` of the monitor at `index`.
    pub(crate) fn add_attestation(&mut self, index: usize, attestation: &Attestation) {
        let (monitor, Attestation { claim, details, .. }) = (&mut self.monitors[index], attestation);
        monitor.has_answered = true;
        if claim.is_ready {
            let mut blocks = [(claim.tip.header.height, shorten_hash(&claim.tip.compute_hash())); 6];
            blocks[1..].copy_from_slice(&list_named_ancestors(&self.consensus, claim, details));
            blocks.sort_by_key(|(height, _)| Reverse(*height));
            let tip = AttestedTip { work: claim.tip.header.work, blocks };
            monitor.tips.retain(|other| *other != tip);
            monitor.tips.push(tip);
            monitor.attestation = Some(attestation.clone());
            self.add_attested_claim(self.peers().len() + index, attestation);
        }
    }

    /// If `node` is a monitor, makes its attestation the claim of its machines that a lookup has added.
    pub(crate) fn share_attested_claim(&mut self, PeerIndex(node): PeerIndex) {
        let monitor = node.checked_sub(self.peers().len()).and_then(|index| self.monitors.get(index));
        if let Some(attestation) = monitor.and_then(|monitor| monitor.attestation.clone()) {
            self.add_attested_claim(node, &attestation);
        }
    }

    /// Returns whether `node` is a monitor. Their nodes follow the peers.
    pub fn is_monitor(&self, PeerIndex(node): PeerIndex) -> bool {
        node.checked_sub(self.peers().len()).is_some_and(|index| index < self.monitors.len())
    }

    /// Returns whether the list has monitors.
    pub fn has_monitors(&self) -> bool {
        !self.monitors.is_empty()
    }

    fn count_majority(&self) -> usize {
        self.monitors.len() / 2 + 1
    }

    fn list_attestations(&self) -> impl Iterator<Item = &Attestation> {
        self.monitors.iter().filter_map(|monitor| monitor.attestation.as_ref())
    }

    /// Returns whether more than half of the listed monitors have given a ready attestation.
    pub fn is_attested(&self) -> bool {
        self.list_attestations().count() >= self.count_majority()
    }

    /// Returns the challenge of each monitor that has been heard. A nonce that derives from them dates a complaint.
    pub fn list_challenges(&self) -> Vec<Challenge> {
        self.list_attestations().map(|attestation| attestation.challenge).collect()
    }

    /// Returns the highest list version that a majority of the monitors has reached, or 0.
    pub fn find_attested_list_version(&self) -> u64 {
        let mut versions =
            Vec::from_iter(self.list_attestations().map(|own| Reverse(own.details.list_version)));
        versions.sort_unstable();
        versions.get(self.count_majority() - 1).map_or(0, |version| version.0)
    }

    fn find_attested_claim(&self) -> Option<&Claim> {
        let mut claims = Vec::from_iter(self.list_attestations().map(|own| &own.claim));
        claims.sort_by_key(|claim| Reverse(claim.tip.header.work));
        claims.get(self.count_majority() - 1).copied()
    }

    /// Returns the heaviest attested tip whose work a majority of the monitors has reached, with that work.
    pub fn find_attested_tip(&self) -> Option<(ShortHash, Work)> {
        self.find_attested_claim()
            .map(|Claim { tip, .. }| (shorten_hash(&tip.compute_hash()), tip.header.work))
    }

    /// Returns the header of that tip.
    pub fn find_attested_header(&self) -> Option<&Header> {
        self.find_attested_claim().map(|claim| &claim.tip.header)
    }

    /// Returns the number of monitors that mark `peer` as faulty, and the number that mark it at all.
    fn count_marks(&self, peer: &Peer) -> (usize, usize) {
        let prefix = shorten_key(&peer.candidate.key);
        self.list_attestations().fold((0, 0), |(faulty_count, mark_count), attestation| {
            let Marks { faulty, down } = &attestation.marks;
            let is_faulty = faulty.contains(&prefix);
            (
                faulty_count + usize::from(is_faulty),
                mark_count + usize::from(is_faulty || down.contains(&prefix)),
            )
        })
    }

    /// Returns whether a majority of the monitors marks `peer`.
    pub fn is_marked(&self, peer: PeerIndex) -> bool {
        self.count_marks(&self.peers[peer.0]).1 >= self.count_majority()
    }

    /// Returns whether `node` is a peer that a majority of the monitors marks as faulty.
    pub fn is_faulty(&self, node: PeerIndex) -> bool {
        self.peers().get(node.0).is_some_and(|peer| self.count_marks(peer).0 >= self.count_majority())
    }

    /// Returns the undrawn peers that most of the attestations so far mark, and for which [`Self::is_faulty`] returns `is_faulty`.
    pub fn list_marked_peers(&self, is_faulty: bool) -> impl Iterator<Item = PeerIndex> {
        let has_marks = self.list_attestations().any(|attestation| attestation.marks != Marks::default());
        let (peers, attestation_count) =
            (if has_marks { self.peers() } else { &[] }, self.list_attestations().count());
        let marked_peers = peers.iter().enumerate().filter(move |(_, peer)| {
            let (faulty_count, mark_count) = self.count_marks(peer);
            !peer.is_drawn
                && 2 * mark_count > attestation_count
                && (faulty_count >= self.count_majority()) == is_faulty
        });
        marked_peers.map(|(index, _)| PeerIndex(index))
    }

    /// Returns the monitors that have not answered an unattested sync. Their nodes follow the peers.
    pub fn list_unheard_monitors(&self) -> impl Iterator<Item = PeerIndex> {
        let monitors = (self.peers().len()..self.peers.len()).zip(&self.monitors);
        monitors
            .filter(|(_, monitor)| !monitor.has_answered && !self.is_attested())
            .map(|(index, _)| PeerIndex(index))
    }

    /// Returns whether a drawn peer of the list is unready in its newest answer or in its heaviest claim. It has then learned of a
    /// heavier chain since it was ready.
    pub(crate) fn has_unready_peer(&self) -> bool {
        let mut peers =
            self.list_drawn_peers().filter(|(_, peer)| !peer.is_delisted && peer.wrong_reply.is_none());
        peers.any(|(index, _)| {
            let claims = self.list_peer_claims(index);
            let heaviest = claims.clone().max_by_key(|claim| self.get_tip(claim.tip).block.work);
            heaviest.is_some_and(|claim| claim.ready_request.is_none() && !claim.is_inherited)
                || claims.clone().map(|claim| claim.request).max()
                    > claims.filter_map(|claim| claim.ready_request).max()
        })
    }

    /// Returns whether the sync is attested, and no attested tip has less than `work`.
    pub(crate) fn is_below_floor(&self, work: Work) -> bool {
        self.is_attested()
            && self.monitors.iter().flat_map(|monitor| &monitor.tips).all(|tip| tip.work >= work)
    }

    /// Returns the index among the *down* marks at or before which a majority of the monitors names `peer`. A *faulty* mark has index 0.
    fn find_mark_index(&self, peer: &Peer) -> Option<usize> {
        let prefix = shorten_key(&peer.candidate.key);
        let find_index = |Attestation { marks, .. }: &Attestation| match marks.faulty.contains(&prefix) {
            true => Some(0),
            false => marks.down.iter().position(|key| *key == prefix),
        };
        let mut indexes = Vec::from_iter(self.list_attestations().filter_map(find_index));
        indexes.sort_unstable();
        indexes.get(self.count_majority() - 1).copied()
    }

    /// Returns whether the monitors that have not answered could make the sync attested, or complete a majority for a mark.
    pub fn lacks_attestations(&self) -> bool {
        let missing_count = self.monitors.iter().filter(|monitor| !monitor.has_answered).count();
        let is_open = |count| {
            (self.count_majority().saturating_sub(missing_count)..self.count_majority()).contains(&count)
        };
        is_open(self.list_attestations().count())
            || self.peers().iter().any(|peer| is_open(self.count_marks(peer).1))
    }

    /// Excludes the marked peers that have not been drawn, faulty ones first and then in the monitors' order, and raises the number to draw.
    /// It has an effect only once.
    pub(crate) fn exclude_marked_peers(&mut self) {
        if std::mem::replace(&mut self.has_applied_marks, true) {
            return;
        }
        let listed_count = self.peers().iter().filter(|peer| !peer.is_delisted).count();
        let undrawn = (0..self.peers().len()).filter(|index| !self.peers[*index].is_drawn).map(PeerIndex);
        let mut marked = Vec::from_iter(undrawn.filter(|peer| self.is_marked(*peer)));
        marked.sort_by_cached_key(|peer| {
            let peer = &self.peers[peer.0];
            (self.count_marks(peer).0 < self.count_majority(), self.find_mark_index(peer))
        });
        marked.truncate((2 * listed_count / 5).min(listed_count.saturating_sub(MINIMUM_ELIGIBLE_COUNT)));
        marked.iter().for_each(|peer| self.peers[peer.0].is_excluded = true);
        let offset_count = (EXCLUSION_OFFSET_COUNT * marked.len()).div_ceil(listed_count.max(1));
        self.policy.peer_count = self.policy.peer_count.saturating_add(offset_count);
    }

    /// Returns whether a majority of the monitors has attested `tip` or named it as an ancestor.
    pub fn is_attested_block(&self, tip: TipIndex) -> bool {
        let block = self.get_tip(tip).to_named_block();
        let names_block =
            |monitor: &&Monitor| monitor.tips.iter().any(|attested| attested.blocks.contains(&block));
        self.monitors.iter().filter(names_block).count() >= self.count_majority()
    }

    /// An attestation names no block deeper than k. But a claimed tip that has one of its `blocks` among its last k is as real as
    /// the attested chain, so `winner` can show `work` after its fork with that tip. Returns those requirements.
    fn list_rival_requirements(
        &self,
        winner: TipIndex,
        work: Work,
        blocks: &[NamedBlock],
    ) -> impl Iterator<Item = Requirement> {
        let has_block = |tip: &Tip| {
            blocks
                .iter()
                .any(|named| *named == tip.to_named_block() || tip.check_ancestor(*named) == Some(true))
        };
        let rivals = (0..self.tips.len()).map(TipIndex).filter(move |rival| {
            *rival != winner && work <= self.get_tip(winner).block.work && has_block(self.get_tip(*rival))
        });
        rivals.map(move |rival| Requirement { work, ..self.build_requirement(winner, rival) })
    }

    /// Returns the cheapest gaps that `winner`, whose proof is `proof`, must close to beat a majority of the listed monitors. A
    /// monitor is beaten like a known tip, in any of its ready attestations. Unless the sync is attested, the result is incomplete.
    pub fn list_floor_gaps(&self, winner: TipIndex, proof: &Proof) -> Vec<FloorGap> {
        let estimate_cost = |gap: &Option<FloorGap>| {
            gap.map(|FloorGap { work, gap }| match gap {
                KnownTipGap::Block(_) => (0, work),
                KnownTipGap::Audit(requirement) => (self.count_missing_samples(winner, &requirement), work),
                KnownTipGap::Work => (usize::MAX, work),
            })
        };
        let find_gap = |&AttestedTip { work, blocks }: &AttestedTip| {
            let starts = [blocks[0], blocks[blocks.len() - 1]];
            let mut gaps =
                vec![Some(FloorGap { work, gap: self.find_gap(winner, proof, work, &blocks, &starts)? })];
            let requirements = self.list_rival_requirements(winner, work, &blocks);
            gaps.extend(requirements.map(|requirement| {
                (!self.meets_requirement(winner, &requirement))
                    .then_some(FloorGap { work, gap: KnownTipGap::Audit(requirement) })
            }));
            gaps.into_iter().min_by_key(estimate_cost)?
        };
        let gaps = self
            .monitors
            .iter()
            .filter_map(|monitor| monitor.tips.iter().map(find_gap).min_by_key(estimate_cost));
        let mut gaps = Vec::from_iter(gaps);
        gaps.sort_by_key(estimate_cost);
        gaps.into_iter().take(self.count_majority()).flatten().collect()
    }
}
