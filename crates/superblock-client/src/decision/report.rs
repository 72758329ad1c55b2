//! The account of each peer's part in a sync.

use superblock_chain::Work;
use superblock_proof::{Proof, ProofHeader, compute_score};
use superblock_wire::{Claim, message::shorten_hash};

use super::{
    AdoptedChain, ForkReport, PeerOutcome, PeerReport, SyncMachine, fork_search::ForkSearch, peer::PeerState,
};

impl SyncMachine {
    pub(super) fn build_peer_reports(&self, adopted: Option<&AdoptedChain>) -> Vec<PeerReport> {
        let winner = adopted.and_then(|adopted| {
            Some((self.tips.iter().position(|tip| tip.hash == adopted.tip.hash)?, &adopted.chain.proof))
        });
        let reports = self.peers.iter().enumerate().map(|(index, peer)| {
            let tip = peer.claim.map(|(tip, _)| &self.tips[tip]);
            let common_height = winner.zip(peer.claim).and_then(|((winner, proof), (tip, claim))| {
                self.find_common_height(winner, proof, tip, &claim)
            });
            let (outcome, cause) = match (&peer.state, tip.zip(adopted)) {
                (PeerState::Eliminated(cause), _) => (PeerOutcome::WrongReply, Some(cause.clone())),
                (PeerState::Silent(cause), _) => (PeerOutcome::Silent, Some((*cause).to_owned())),
                _ if peer.claim.is_none() => {
                    (PeerOutcome::Silent, Some("it had not answered when the sync ended".to_owned()))
                }
                _ if peer.is_syncing() => (PeerOutcome::Syncing, None),
                (_, None) => (PeerOutcome::Undecided, None),
                (_, Some((tip, adopted))) if tip.hash == adopted.tip.hash => (PeerOutcome::Agreed, None),
                (_, Some((tip, _))) if common_height == Some(tip.header.height) => {
                    (PeerOutcome::Behind, None)
                }
                _ => (PeerOutcome::Lighter, None),
            };
            let fork = winner
                .zip(peer.claim)
                .zip(common_height)
                .map(|(((_, proof), (tip, _)), height)| self.build_fork_report(proof, tip, height));
            PeerReport {
                peer: index,
                tip: tip.map(|tip| tip.to_reference()),
                outcome,
                cause,
                fork,
                sample_count: tip.map_or(0, |tip| tip.samples.sample_count()),
                header_count: peer.header_count,
            }
        });
        reports.collect()
    }

    /// Returns the highest height known to be on the chains of two different tips.
    fn find_common_height(&self, winner: usize, proof: &Proof, tip: usize, claim: &Claim) -> Option<u64> {
        if tip == winner {
            return None;
        }
        let reference = self.tips[tip].to_reference();
        let stated_heights = self.get_stated_ancestors(claim).filter_map(|(height, hash)| {
            proof.find_header(height).filter(|header| shorten_hash(&header.hash) == hash).map(|_| height)
        });
        stated_heights
            .chain(proof.contains_block(&reference).then_some(reference.height))
            .chain(
                self.find_fork_search(winner, tip)
                    .filter(|search| search.has_bounds())
                    .map(ForkSearch::get_common_height),
            )
            .chain(self.tips[tip].proof.as_ref().map(|other| proof.find_common_header(other).header.height))
            .max()
    }

    fn build_fork_report(&self, proof: &Proof, tip: usize, common_height: u64) -> ForkReport {
        let fork_point = proof.find_at_or_below(common_height).to_reference();
        let tip = &self.tips[tip];
        let peer_headers = tip.proof.as_ref().map(Proof::headers).or(tip.argument.as_deref());
        let compute_score_after_fork = |headers: &[ProofHeader], work: Work| {
            let start = headers.partition_point(|header| header.header.height <= fork_point.height);
            compute_score(&self.consensus, &headers[start..], work.saturating_sub(fork_point.work))
        };
        ForkReport {
            fork_point,
            fork_level: proof.compute_fork_level(fork_point.height),
            adopted_score: compute_score_after_fork(proof.headers(), proof.tip().header.work),
            peer_score: peer_headers.map(|headers| compute_score_after_fork(headers, tip.header.work)),
        }
    }
}
