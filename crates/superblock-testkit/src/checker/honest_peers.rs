//! Checks an adopted tip against the honest peers that the client asked.
//!
//! The link's [`ContactRecord`]s, the injected faults and the nodes' logs decide which promise each
//! peer has. The client's opinion of an honest peer is never read.

use superblock_chain::BlockReference;
use superblock_client::PeerOutcome;

use super::{
    promise::{Promise, describe_block},
    syncs::{SyncChecker, SyncFindings, describe_sync},
};
use crate::recording::{ContactRecord, LoadRecord, ReplyRecord, SyncRecord};

/// The time for which a client waits for a claim.
const WINDOW_US: u64 = 4_000_000;
/// The time for which a claimant must owe a reply before a client may overrule it.
const OVERRULE_DELAY_US: u64 = 5_000_000;
/// A client's timer starts before the link sees its request.
const TIMER_TOLERANCE_US: u64 = 250_000;
/// The fewest peers that may overrule a heavier claim.
const MINIMUM_SUPPORTER_COUNT: usize = 12;

/// A sync that adopted a tip.
pub(super) struct Adoption<'a> {
    pub sync: &'a SyncRecord,
    pub load: &'a LoadRecord,
    pub tip: &'a BlockReference,
    pub stable_tip: &'a BlockReference,
    /// Each claim that arrived, with the index of its peer.
    pub claims: &'a [(usize, &'a ReplyRecord)],
}

impl Adoption<'_> {
    pub(super) fn list_claims(&self, peer: usize) -> impl Iterator<Item = &ReplyRecord> {
        self.claims.iter().filter(move |(claimant, _)| *claimant == peer).map(|(_, claim)| *claim)
    }

    fn get_outcome(&self, peer: usize) -> Option<PeerOutcome> {
        self.sync.peers.iter().find(|record| record.peer == peer).map(|record| record.outcome)
    }
}

impl SyncChecker<'_> {
    pub(super) fn check_honest_peers(&mut self, adoption: &Adoption<'_>, findings: &mut SyncFindings) {
        let Adoption { sync, load, tip, .. } = *adoption;
        let asked_peers = sync.contacts.iter().map(|contact| contact.peer);
        let mut peers: Vec<_> = asked_peers.chain(adoption.claims.iter().map(|(peer, _)| *peer)).collect();
        peers.sort_unstable();
        peers.dedup();
        for &peer in peers.iter().filter(|peer| self.evidence.nodes.contains_key(&load.peers[**peer].key)) {
            let (address, contact) =
                (&load.peers[peer], sync.contacts.iter().find(|contact| contact.peer == peer));
            let claim = adoption.list_claims(peer).max_by_key(|claim| claim.tip.work);
            let has_answered =
                claim.is_some() || contact.is_some_and(|contact| contact.answered_us.is_some());
            let tolerance = self.clock_tolerance_us;
            let period = (sync.start_us.saturating_sub(tolerance), sync.end_us.saturating_add(tolerance));
            let Some((peer_tip, is_ready)) = claim
                .map(|claim| (claim.tip, claim.is_ready))
                .or_else(|| self.evidence.find_lightest_state(&address.key, period))
                .filter(|(_, is_ready)| *is_ready || !self.evidence.has_clock_step(&address.key, period.1))
            else {
                continue;
            };
            let is_impaired = has_answered && self.evidence.is_impaired(&address.key, period);
            let is_in_time = contact.map(|contact| is_in_time(contact, sync.end_us) && !is_impaired);
            let has_work = self.has_work_of(adoption, &peer_tip);
            let describe_adoption = || {
                let (sync, tip, peer_tip) =
                    (describe_sync(sync), describe_block(tip), describe_block(&peer_tip));
                format!("{sync} adopted {tip}, although honest peer {address} had {peer_tip}")
            };
            if is_in_time != Some(false) {
                self.results.record_check(Promise::NoLighterTip, is_in_time.and(has_work), || {
                    format!("{} and exceeded no timeout", describe_adoption())
                });
            }
            if has_answered {
                let support = (has_work != Some(true)).then(|| self.count_support(adoption, &peers));
                let (supporter_count, sample_size) = support.unwrap_or_default();
                let is_supported =
                    supporter_count >= MINIMUM_SUPPORTER_COUNT && 5 * supporter_count >= 3 * sample_size;
                let is_kept = if is_supported { Some(true) } else { has_work };
                self.results.record_check(Promise::LighterForkNeedsSupport, is_kept, || {
                    format!(
                        "{} and only {supporter_count} of {sample_size} peers supported it",
                        describe_adoption()
                    )
                });
            }
            if is_ready && (is_in_time == Some(true) || (has_answered && has_work == Some(true))) {
                findings.has_outmined_peer |= self.check_distance(adoption, &peer_tip);
            }
        }
    }

    /// Returns whether the adopted tip has the work of `peer_tip`, or is its ancestor at most k deep.
    pub(super) fn has_work_of(&self, adoption: &Adoption<'_>, peer_tip: &BlockReference) -> Option<bool> {
        let Adoption { tip, load, .. } = adoption;
        match peer_tip.height.checked_sub(tip.height) {
            _ if tip.work >= peer_tip.work => Some(true),
            Some(depth) if depth <= load.k => self.tree.is_on_chain((tip.height, tip.hash), peer_tip),
            _ => Some(false),
        }
    }

    /// Returns the number of supporters among the asked `peers`, and the size of the sample.
    ///
    /// A hostile peer can name any ancestor, so every ready claim within k blocks supports the tip
    /// unless the block tree shows it on another chain.
    fn count_support(&self, adoption: &Adoption<'_>, peers: &[usize]) -> (usize, usize) {
        let Adoption { tip, stable_tip, load, .. } = adoption;
        let is_supporting = |claim: &ReplyRecord| {
            claim.is_ready
                && claim.tip.height.abs_diff(tip.height) <= load.k
                && self.tree.is_on_chain((stable_tip.height, stable_tip.hash), &claim.tip) != Some(false)
        };
        let has_left_sample = |peer: usize| {
            let is_hostile = !self.evidence.nodes.contains_key(&load.peers[peer].key);
            let heaviest_claim = adoption.list_claims(peer).max_by_key(|claim| claim.tip.work);
            heaviest_claim.is_some_and(|claim| !claim.is_ready || claim.tip.work <= tip.work)
                || (is_hostile && adoption.get_outcome(peer) == Some(PeerOutcome::WrongReply))
        };
        let (supporters, others): (Vec<usize>, Vec<usize>) =
            peers.iter().partition(|peer| adoption.list_claims(**peer).any(is_supporting));
        (
            supporters.len(),
            supporters.len() + others.into_iter().filter(|peer| !has_left_sample(*peer)).count(),
        )
    }

    /// Returns whether a valid chain really outmined the peer by more than k blocks. No client can
    /// tell that from a lagging peer, so it is not a violation.
    fn check_distance(&mut self, adoption: &Adoption<'_>, peer_tip: &BlockReference) -> bool {
        let Adoption { sync, load: LoadRecord { k, .. }, tip, stable_tip, .. } = *adoption;
        let is_near = match tip.height.abs_diff(peer_tip.height) {
            _ if tip == peer_tip => Some(true),
            distance if distance > *k => Some(false),
            _ => self.tree.is_on_chain((stable_tip.height, stable_tip.hash), peer_tip),
        };
        let is_valid = self.tree.contains_block(tip) || self.activity.is_honest_tip(tip);
        let is_heavier = is_valid && tip.work >= peer_tip.work;
        self.results.record_check(
            Promise::TipNearHonestPeer,
            if is_heavier { Some(true) } else { is_near },
            || {
                let (sync, tip, peer_tip) =
                    (describe_sync(sync), describe_block(tip), describe_block(peer_tip));
                format!("{sync} adopted {tip}, more than {k} blocks from an honest peer's {peer_tip}")
            },
        );
        is_heavier && is_near == Some(false)
    }
}

/// Returns whether the peer exceeded no timeout. That includes a peer for which the client stopped
/// waiting early, at `end_us`.
fn is_in_time(contact: &ContactRecord, end_us: u64) -> bool {
    let answer_delay_us = contact.answered_us.unwrap_or(end_us).saturating_sub(contact.asked_us);
    !contact.has_failed
        && answer_delay_us < WINDOW_US - TIMER_TOLERANCE_US
        && contact.longest_wait_us < OVERRULE_DELAY_US - TIMER_TOLERANCE_US
}
