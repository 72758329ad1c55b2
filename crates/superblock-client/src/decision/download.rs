//! The download of the leader's proof, and that proof's relation to the stored chain.

use std::task::Poll;

use superblock_proof::Proof;

use super::{StoredTipRelation, SyncMachine, peer::Job};

impl SyncMachine {
    pub(super) fn require_proof(&mut self, leader: usize) -> Poll<Proof> {
        // While a stream is on time, the pool must not advance the walk past that stream.
        if self.tips[leader].proof.is_none() && !self.is_job_on_time(leader, Job::Proof) {
            match self.extend_proof(leader) {
                Err(error) => self.eliminate_claimants(leader, &error.into()),
                Ok(()) if self.tips[leader].proof.is_none() => self.dispatch_job(leader, Job::Proof),
                Ok(()) => self.check_claims(),
            }
        }
        let proof = self.tips[leader].proof.clone();
        if self.needs_ancestry(leader) && self.tips[leader].unchecked_ancestry.is_none() {
            self.dispatch_job(leader, Job::Ancestry);
        }
        proof.map_or(Poll::Pending, Poll::Ready)
    }

    fn needs_ancestry(&self, leader: usize) -> bool {
        let tip = &self.tips[leader];
        let stable_height = self.consensus.get_stable_height(tip.header.height);
        tip.contains_stored_tip.is_none()
            && self.get_stored_height().is_some_and(|height| height < stable_height)
    }

    /// The merge drops old headers whether or not the stored tip survived, so below the suffix
    /// only the history shows which is the case.
    pub(super) fn require_stored_tip_relation(
        &mut self,
        leader: usize,
        proof: &Proof,
    ) -> Poll<Option<StoredTipRelation>> {
        let Some(stored_proof) = self.stored.as_ref().map(|stored| stored.proof.clone()) else {
            return Poll::Ready(None);
        };
        if self.needs_ancestry(leader) {
            let Some((peer, ancestry)) = self.tips[leader].unchecked_ancestry.take() else {
                return Poll::Pending;
            };
            match ancestry.verify(&self.consensus, proof, stored_proof.tip()) {
                Ok(is_ancestor) => self.tips[leader].contains_stored_tip = Some(is_ancestor),
                Err(error) => {
                    self.eliminate_peer(peer, &error.into());
                    self.dispatch_job(leader, Job::Ancestry);
                    return Poll::Pending;
                }
            }
        }
        // A fork can commit to the stored tip's history while its proof bypasses that chain.
        let predecessor = proof.find_at_or_below(stored_proof.tip().header.height);
        let is_extended = stored_proof.contains_block(&predecessor.to_reference())
            && self.tips[leader].contains_stored_tip.unwrap_or(predecessor.hash == stored_proof.tip().hash);
        Poll::Ready(Some(if is_extended {
            StoredTipRelation::Extended
        } else {
            StoredTipRelation::Reorged {
                common_block: proof.find_common_header(&stored_proof).to_reference(),
            }
        }))
    }
}
