//! Checks each sync against the replies that it received and the nodes' own records.
//!
//! Nothing here uses the client's comparison: tips are judged by the recorded block tree.

use std::{collections::HashMap, time::Duration};

use anyhow::{Context, ensure};
use superblock_chain::{BlockReference, Hash};
use superblock_client_core::sync::PeerOutcome;
use superblock_wire::message::shorten_hash;

use super::{
    Evidence, LighterAdoption,
    adoption::ReceivedClaim,
    block_tree::{BlockTree, ChainCheck},
    honest_peers::RecordedAdoption,
    nodes::NodeActivity,
    promise::{Promise, PromiseResults, describe_block},
};
use crate::recording::{
    ContactRecord, HeaderId, LoadRecord, PeerRecord, RecordId, ReplyRecord, SyncRecord, SyncResult,
};

/// The header count that no sync and no proof may reach.
const HEADER_LIMIT: u64 = 1000;

/// What the checks of one sync found besides violations.
#[derive(Clone, Debug, Default)]
pub(super) struct SyncCheck {
    /// The sync adopted a tip that no honest node ever had.
    pub is_hostile_tip: bool,
    /// The sync adopted less work than some ready honest node had, whether or not it contacted that node.
    pub is_lighter_tip: bool,
    /// The sync adopted a valid, heavier chain more than k blocks from a ready honest peer's tip.
    pub has_outmined_peer: bool,
    /// A node changed to another branch during the sync.
    pub overlaps_reorg: bool,
    /// Ready attestations of most monitors reached the client.
    pub is_attested: bool,
    pub silent_honest_peer_count: u64,
    pub proof_header_count: u64,
    /// Set if the adopted tip is lighter than an honest claim that had arrived.
    pub lighter_adoption: Option<LighterAdoption>,
    /// For how long most honest nodes had had more work than the adopted tip when the sync began.
    pub tip_lag_us: u64,
}

pub(super) struct SyncChecker<'a> {
    pub evidence: &'a Evidence,
    pub activity: &'a NodeActivity,
    pub tree: BlockTree,
    pub results: PromiseResults,
    pub clock_tolerance_us: u64,
    /// By the id of a reply or a proof.
    pub chain_checks: HashMap<RecordId, ChainCheck>,
    /// The first proof that was adopted for each tip.
    pub proofs_by_tip: HashMap<Hash, RecordId>,
}

pub(super) fn describe_sync(sync: &SyncRecord) -> String {
    format!("the sync of group {:?} at {} µs", sync.group, sync.start_us)
}

impl<'a> SyncChecker<'a> {
    /// Fails only if `sync` names a record that is missing.
    pub(super) fn check_sync(&mut self, sync: &SyncRecord) -> anyhow::Result<SyncCheck> {
        let load =
            self.evidence.loads.get(&sync.load).with_context(|| format!("load {} is missing", sync.load))?;
        let reorgs = &self.activity.reorgs;
        let next_reorg = reorgs.get(reorgs.partition_point(|reorg| reorg.time_us < sync.start_us));
        let overlaps_reorg = next_reorg.is_some_and(|reorg| reorg.time_us <= sync.end_us);
        let mut sync_check = SyncCheck { overlaps_reorg, ..SyncCheck::default() };
        self.results.record_check(Promise::ProofSize, sync.header_count < HEADER_LIMIT, || {
            format!("{} downloaded {} headers", describe_sync(sync), sync.header_count)
        });
        for contact in &sync.contacts {
            ensure!(contact.peer < load.peers.len(), "the load has no peer {}", contact.peer);
        }
        for peer in &sync.peers {
            self.check_peer(sync, load, peer, &mut sync_check)?;
        }
        sync_check.is_attested = self.check_attestations(sync, load)?;
        let claims = self.list_claims(sync)?;
        if let SyncResult::Verified { tip, stable_tip, proof, .. } = &sync.result {
            sync_check.is_hostile_tip = !self.evidence.nodes.is_empty() && !self.activity.is_honest_tip(tip);
            let suffix_parent = self.check_proof(sync, load, [tip, stable_tip], *proof, &mut sync_check)?;
            sync_check.tip_lag_us = self.activity.progress.compute_lag_us(tip.work, sync.start_us);
            let adoption = RecordedAdoption { sync, load, tip, suffix_parent, claims: &claims };
            self.check_claims(&adoption);
            self.check_honest_peers(&adoption, &mut sync_check);
            if let Some(stored_tip) = &sync.stored_tip {
                self.results.record_check(Promise::NoLighterTip, tip.work >= stored_tip.work, || {
                    let (tip, stored_tip) = (describe_block(tip), describe_block(stored_tip));
                    format!("{} adopted {tip}, although its stored tip was {stored_tip}", describe_sync(sync))
                });
            }
        }
        Ok(sync_check)
    }

    /// Some peer or entry must have claimed the tip. If only syncing peers did, a ready peer's chain must
    /// contain its block k deep.
    fn check_claims(&mut self, adoption: &RecordedAdoption<'_>) {
        let RecordedAdoption { sync, tip, suffix_parent, .. } = *adoption;
        let stated_tips = sync.answers.iter().filter_map(|answer| answer.stated_tip);
        let stated_tips = stated_tips
            .filter(|(hash, _)| *hash == shorten_hash(&tip.hash))
            .map(|(_, is_ready)| (*tip, is_ready));
        let claims = adoption.claims.iter().map(|(_, claim)| (claim.tip, claim.is_ready)).chain(stated_tips);
        let confirm_tip = |(claimed, _)| {
            if claimed == *tip { Some(true) } else { self.tree.is_on_chain(suffix_parent, &claimed) }
        };
        let mut is_confirmed = Some(false);
        if claims.clone().any(|(claimed, _)| claimed == *tip) {
            for adoption_check in claims.filter(|(_, is_ready)| *is_ready).map(confirm_tip) {
                if adoption_check != Some(false) && is_confirmed != Some(true) {
                    is_confirmed = adoption_check;
                }
            }
        }
        self.results.record_check(Promise::VerifiedProof, is_confirmed, || {
            let (sync, tip) = (describe_sync(sync), describe_block(tip));
            format!("{sync} adopted {tip}, which no peer claimed or whose block k deep no ready peer has")
        });
    }

    /// Returns the start and the end of `sync` on a node's clock.
    pub(super) fn get_period(&self, sync: &SyncRecord) -> (u64, u64) {
        (
            sync.start_us.saturating_sub(self.clock_tolerance_us),
            sync.end_us.saturating_add(self.clock_tolerance_us),
        )
    }

    pub(super) fn find_reply(&self, id: RecordId) -> anyhow::Result<&'a ReplyRecord> {
        self.evidence.replies.get(&id).with_context(|| format!("reply {id} is missing"))
    }

    /// Returns each claim that arrived, with the index of its peer. A claim in a history of version 0.3
    /// has no times, and counts both as the first to arrive and as fresh.
    fn list_claims(&self, sync: &SyncRecord) -> anyhow::Result<Vec<(usize, ReceivedClaim)>> {
        let mut arrivals = Vec::new();
        for ContactRecord { peer, asked_us, claims, .. } in &sync.contacts {
            arrivals.extend(claims.iter().flatten().map(|&(id, request_us, arrival_us)| {
                (*peer, id, [request_us, arrival_us].map(|delay_us| asked_us.saturating_add(delay_us)))
            }));
        }
        if sync.contacts.iter().all(|contact| contact.claims.is_none()) {
            for PeerRecord { peer, replies, .. } in &sync.peers {
                arrivals.extend(replies.iter().map(|id| (*peer, *id, [u64::MAX, 0])));
            }
        }
        let mut claims = Vec::with_capacity(arrivals.len());
        for (peer, id, times_us) in arrivals {
            let ReplyRecord { tip, is_ready, ref headers, .. } = *self.find_reply(id)?;
            let [request_time, arrival_time] = times_us.map(Duration::from_micros);
            claims.extend(
                headers
                    .is_empty()
                    .then_some((peer, ReceivedClaim { tip, is_ready, request_time, arrival_time })),
            );
        }
        Ok(claims)
    }

    fn check_peer(
        &mut self,
        sync: &SyncRecord,
        load: &LoadRecord,
        peer: &PeerRecord,
        sync_check: &mut SyncCheck,
    ) -> anyhow::Result<()> {
        let address =
            load.peers.get(peer.peer).with_context(|| format!("the load has no peer {}", peer.peer))?;
        let is_honest = self.evidence.nodes.contains_key(&address.key);
        for id in &peer.replies {
            let reply = self.find_reply(*id)?;
            if is_honest {
                self.check_honest_reply(sync, &address.key, reply);
            }
        }
        let (is_silent, is_blamed) =
            (peer.outcome == PeerOutcome::Silent, peer.outcome == PeerOutcome::WrongReply);
        if is_honest {
            sync_check.silent_honest_peer_count += u64::from(is_silent);
            self.results.record_check(Promise::HonestPeerNotBlamed, !is_blamed, || {
                format!(
                    "{} blamed {address}: {}",
                    describe_sync(sync),
                    peer.cause.as_deref().unwrap_or("no cause")
                )
            });
        }
        Ok(())
    }

    pub(super) fn check_honest_reply(
        &mut self,
        sync: &SyncRecord,
        node: &superblock_wire::PublicKey,
        reply: &ReplyRecord,
    ) {
        let describe_reply =
            || format!("node {node} served {} to {}", describe_block(&reply.tip), describe_sync(sync));
        if reply.headers.is_empty() {
            let readiness = self.activity.find_readiness(node, &reply.tip, self.get_period(sync));
            self.results.record_check(Promise::DurableProof, readiness.is_some(), || {
                format!("{} before it acknowledged that tip", describe_reply())
            });
            if reply.is_ready && readiness.is_some() {
                self.results.record_check(Promise::ReadyAfterCatchUp, readiness, || {
                    format!("{} as ready while it was syncing", describe_reply())
                });
            }
        } else {
            let check_headers = || self.tree.check_headers(&reply.headers, &reply.tip);
            let check = *self.chain_checks.entry(reply.id).or_insert_with(check_headers);
            self.results.record_check(Promise::SingleChainProof, check.is_on_chain(), || {
                format!("{} with {} of another chain", describe_reply(), check.describe_header())
            });
        }
    }

    /// Returns the proof's block k deep.
    fn check_proof(
        &mut self,
        sync: &SyncRecord,
        load: &LoadRecord,
        [tip, stable_tip]: [&BlockReference; 2],
        id: RecordId,
        sync_check: &mut SyncCheck,
    ) -> anyhow::Result<HeaderId> {
        let proof = self.evidence.proofs.get(&id).with_context(|| format!("proof {id} is missing"))?;
        let headers = &proof.headers;
        let parent_index = headers.len().saturating_sub(1).saturating_sub(load.k as usize);
        let stable_id = (stable_tip.height, stable_tip.hash);
        let suffix_parent = headers.get(parent_index).copied().unwrap_or(stable_id);
        // Blocks with half of the reference difficulty count as one confirmation each.
        let has_k_confirmations = sync
            .reference_difficulty
            .is_some_and(|reference| 2.0 * proof.suffix_work > load.k as f64 * reference);
        let check = *self.chain_checks.entry(id).or_insert_with(|| self.tree.check_headers(headers, tip));
        let defect = if let Some(error) = &proof.error {
            Some(format!("is invalid: {error}"))
        } else if headers.first() != Some(&(0, load.genesis_hash))
            || headers.last() != Some(&(tip.height, tip.hash))
        {
            Some("does not lead from genesis to that tip".to_owned())
        } else if suffix_parent.0 != tip.height.saturating_sub(load.k) {
            Some("lacks some of the last k blocks".to_owned())
        } else if !headers[..=parent_index].iter().rev().any(|header| *header == stable_id) {
            Some(format!("does not have the stable tip {} at least k deep", describe_block(stable_tip)))
        } else if has_k_confirmations && stable_id != suffix_parent {
            Some(format!(
                "has k confirmations on a block above the stable tip {}",
                describe_block(stable_tip)
            ))
        } else if *self.proofs_by_tip.entry(tip.hash).or_insert(id) != id {
            Some("differs from another client's proof of that tip".to_owned())
        } else {
            (check.is_on_chain() == Some(false))
                .then(|| format!("has {} of another chain", check.describe_header()))
        };
        let describe_proof =
            || format!("{} adopted {} with a proof that", describe_sync(sync), describe_block(tip));
        self.results.record_check(Promise::VerifiedProof, defect.is_none(), || {
            format!("{} {}", describe_proof(), defect.unwrap_or_default())
        });
        let header_count = headers.len() as u64;
        self.results.record_check(Promise::ProofSize, header_count < HEADER_LIMIT, || {
            format!("{} has {header_count} headers", describe_proof())
        });
        sync_check.proof_header_count = header_count;
        Ok(suffix_parent)
    }
}
