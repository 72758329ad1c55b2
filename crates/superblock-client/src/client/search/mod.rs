//! The search for proofs of payments and stored blocks.

mod proofs;
mod schedule;

use rand::seq::SliceRandom;
use superblock_chain::Hash;
use superblock_client_core::{
    Allowance,
    query::{Query, Suspended},
    sync::{Endpoint, VerifiedChain},
};

use self::{
    proofs::{Item, Proofs},
    schedule::Schedule,
};
use super::{
    Call,
    queries::{MAXIMUM_RESPONSE_BYTES, QUERY_TIMEOUT, Queries},
    search_results::SearchResults,
};
use crate::{BlockId, BlockStatus, Payment, PeerOutcome, environment::create_generator};

/// The peers of [`SearchScope::Sample`].
const SAMPLE_SIZE: usize = 3;

/// The peers that are asked for payments.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum SearchScope {
    /// All at once, until a block k deep is proved: a hostile miner can repeat a transaction in a later block.
    AllPeers,
    /// In waves, each for the payments that are still unproven.
    Waves,
    /// Waves of a few random peers, for payments that every call looks for.
    #[default]
    Sample,
    /// The same, and then the other peers if that sample has not seen a payment which was pending.
    ExtendedSample,
}

impl SearchScope {
    fn is_sample(self) -> bool {
        matches!(self, Self::Sample | Self::ExtendedSample)
    }
}

impl Queries<'_> {
    /// Checks the blocks of `call`, and then looks for its payments that have no block on the chain.
    pub(super) async fn run_search(
        &mut self,
        verified: &VerifiedChain,
        call: Call<'_>,
    ) -> Result<SearchResults, Suspended> {
        self.session.budget.record_item_count(call.payments.len() + call.blocks.len());
        let (proof, mut proofs) = (verified.proof(), Proofs::new(&self.client.network.consensus, verified));
        for block in call.payments.iter().filter_map(|(_, block)| block.as_ref()).chain(call.blocks) {
            if let Some(header) = proof.find_header(block.height) {
                proofs.record_proof_header(header);
            } else if block.height < verified.tip().height {
                proofs.unproven.insert(Item::Height(block.height));
            }
        }
        for known in call.proven_blocks.iter().filter(|known| proof.contains_block(&known.anchor)) {
            proofs.record_block(known.confirmation.block, known.confirmation.block_timestamp, known.anchor);
        }
        let known_blocks = call.proven_blocks.iter().map(|known| known.confirmation.block);
        let removed_blocks = known_blocks.filter(|block| block.height > verified.tip().height);
        proofs.search_results.removed_hashes = removed_blocks.map(|block| block.hash).collect();
        self.ask_peers(verified, &mut proofs).await?;

        let lacks_block = |(_, block): &&(Hash, Option<BlockId>)| {
            block.is_none_or(|block| proofs.search_results.get_block_status(block) == BlockStatus::Orphaned)
        };
        let payments: Vec<_> = call.payments.iter().filter(lacks_block).collect();
        let has_reorged_payment = payments.iter().any(|(_, block)| block.is_some());
        if !call.scope.is_sample() || !has_reorged_payment {
            proofs.scope = call.scope;
        }
        proofs.unproven = payments.iter().map(|(id, _)| Item::Payment(*id)).collect();
        self.session.interrupted_peers.clear();
        let asked_peer_count = self.ask_peers(verified, &mut proofs).await?;
        for (id, _) in payments {
            proofs.search_results.payments.entry(*id).or_insert(Payment::new_unknown(*id)).asked_peer_count =
                asked_peer_count;
        }
        if self.session.budget.is_exhausted(Allowance::Queries) || !self.session.interrupted_peers.is_empty()
        {
            // The peers that were not asked may have the payments.
            proofs.search_results.denial_counts.clear();
        }
        Ok(proofs.search_results)
    }

    /// Returns the number of peers that an item goes to while it is unproven.
    ///
    /// As in a sync, an unreliable peer is skipped only if a supporter quorum of others has answered for the
    /// verified tip, or if everything has a proof. It may be the only honest one.
    async fn ask_peers(
        &mut self,
        verified: &VerifiedChain,
        proofs: &mut Proofs<'_>,
    ) -> Result<usize, Suspended> {
        if proofs.unproven.is_empty() {
            return Ok(0);
        }
        let mut queries = self.address_answering_peers(verified, None);
        let is_unreliable = |query: &Query| self.unreliable_peers.contains(&query.endpoint.peer);
        let mut unsampled = Vec::new();
        if proofs.scope.is_sample() {
            let lacks_tip = |query: &Query| {
                self.peers.iter().any(|report| {
                    report.peer == query.endpoint.peer
                        && !matches!(report.outcome, PeerOutcome::Agreed | PeerOutcome::Ahead)
                })
            };
            queries.shuffle(&mut create_generator());
            // Only a peer on the verified tip has every block, but such peers must not fill the sample.
            if let Some(index) = queries.iter().position(|query| !lacks_tip(query)) {
                let query = queries.remove(index);
                queries.insert(0, query);
            }
            unsampled = queries.split_off(SAMPLE_SIZE.min(queries.len()));
            // Memory orders a sample, and excludes nobody from it.
            queries.sort_by_key(is_unreliable);
        }
        let (skipped, mut queries): (Vec<_>, Vec<_>) =
            queries.into_iter().partition(|query| !proofs.scope.is_sample() && is_unreliable(query));
        let quorum = self.client.options.sync.get_query_quorum();
        if !skipped.is_empty() {
            let is_unasked = |peer: &usize| self.peers.iter().all(|report| report.peer != *peer);
            let unasked = self.list_queryable_peers().into_iter().filter(is_unasked).map(|peer| {
                self.create_query(Endpoint { peer, replica: 0 }, Some(verified.tip().hash), None)
            });
            let missing_count = quorum.saturating_sub(queries.len());
            let further: Vec<_> = unasked.filter(|query| !is_unreliable(query)).take(missing_count).collect();
            if further.len() == missing_count {
                queries.extend(further);
            }
        }
        let mut peer_count = queries.len();
        let quorum = quorum.max((3 * (peer_count + skipped.len())).div_ceil(5));
        if self.run_schedule(proofs, queries).await? < quorum && proofs.lacks_proof() {
            peer_count += skipped.len();
            self.run_schedule(proofs, skipped).await?;
        }
        if proofs.scope == SearchScope::ExtendedSample && !proofs.list_unseen_ids().is_empty() {
            peer_count += unsampled.len();
            self.run_schedule(proofs, unsampled).await?;
        }
        Ok(peer_count)
    }

    /// Returns the number of peers that answered about every unproven item, for the verified tip.
    async fn run_schedule(
        &mut self,
        proofs: &mut Proofs<'_>,
        queries: Vec<Query>,
    ) -> Result<usize, Suspended> {
        let (peer_count, mut schedule) = (queries.len(), Schedule::new(proofs, queries));
        self.run_handler(QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, &mut schedule).await?;
        // Otherwise the device's own network may be at fault.
        if 2 * schedule.slow_peers.len() < peer_count {
            self.slow_peers.extend(schedule.slow_peers);
        }
        Ok(schedule.supporter_count)
    }
}
