//! Compares the adopted chain with the one that the wallet knows.

use std::time::Duration;

use superblock_chain::Consensus;
use superblock_proof::Proof;
use superblock_wire::{Request, Response};

use super::{
    exchanges::{Answer, Exchanges, QUERY_TIMEOUT},
    machine::QueryHandler,
    peers::QueryPeers,
};
use crate::{
    state::Reorg,
    sync::{Endpoint, StoredChain, StoredTipRelation, VerifiedChain},
};

/// Finds out whether the verified chain contains the tip of `previous`.
pub struct ReorgCheck<'a> {
    consensus: &'a Consensus,
    proof: &'a Proof,
    previous: &'a Proof,
    /// Without an answer a reorg is reported: that costs the wallet only some confirmations.
    is_extended: bool,
    needs_request: bool,
    /// The last is asked first.
    unasked_machines: Vec<Endpoint>,
}

impl<'a> ReorgCheck<'a> {
    /// `previous` differs from `stored`, which the sync compared, after a cancelled call or a sync by another process.
    /// Only then can a request be necessary.
    pub fn new(
        consensus: &'a Consensus,
        verified: &'a VerifiedChain,
        previous: &'a Proof,
        stored: Option<&StoredChain>,
        peers: &QueryPeers<'_>,
    ) -> Self {
        let (proof, previous_tip) = (verified.proof(), previous.tip().to_reference());
        let (mut is_extended, mut unasked_machines) = (proof.contains_block(&previous_tip), Vec::new());
        if stored.is_some_and(|stored| stored.proof.tip().hash == previous_tip.hash) {
            is_extended = verified.stored_tip_relation() == Some(StoredTipRelation::Extended);
        } else if !is_extended && previous_tip.height < consensus.get_stable_height(verified.tip().height) {
            unasked_machines
                .extend(peers.list_answering_machines().into_iter().rev().chain(peers.listed_entry));
        }
        let needs_request = !unasked_machines.is_empty();
        Self { consensus, proof, previous, is_extended, needs_request, unasked_machines }
    }

    /// Returns `None` if the chain contains that tip.
    pub fn finish(self) -> Option<Reorg> {
        (!self.is_extended).then(|| Reorg {
            orphaned_tip: self.previous.tip().to_reference(),
            common_block: self.proof.find_common_header(self.previous).to_reference(),
        })
    }
}

impl QueryHandler for ReorgCheck<'_> {
    fn get_timeout(&self) -> Duration {
        QUERY_TIMEOUT
    }

    fn replace_peers(&mut self, entries: &[Endpoint]) {
        self.unasked_machines = entries.iter().rev().copied().filter(|_| self.needs_request).collect();
    }

    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { response, .. }: Answer) {
        if let Response::Ancestry(Some(ancestry)) = response
            && let Ok(is_ancestor) = ancestry.verify(self.consensus, self.proof, self.previous.tip())
        {
            self.is_extended = is_ancestor;
            self.unasked_machines.clear();
            exchanges.close_all();
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        if let Some(endpoint) = self.unasked_machines.pop_if(|_| !exchanges.has_timely_peer()) {
            let request = Request::Ancestry { stored_height: self.previous.tip().header.height };
            exchanges.open(endpoint, Some(self.proof.tip().hash), Some(request));
        }
    }
}
