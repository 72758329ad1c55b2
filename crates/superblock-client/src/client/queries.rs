//! What the client asks the peers of a sync after it has adopted a chain.

use std::{ops::ControlFlow, time::Duration};

use rand::seq::IndexedRandom;
use superblock_chain::Hash;
use superblock_proof::Proof;
use superblock_wire::{PeerAddress, Request, Response, encode};

use super::Client;
use crate::{
    Confirmation, PaymentReport, Reorg,
    address_book::PeerMemory,
    decision::{AdoptedChain, PeerOutcome, PeerReport, StoredChain, StoredTipRelation},
    driver::{QueryCounts, Session},
};

/// Allows a reconnect on a slow link that the other peers' responses share.
const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
const DISCOVERY_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Queries<'a, 'session> {
    pub(super) client: &'a Client,
    pub(super) session: &'a mut Session<'session>,
    pub(super) peers: &'a [PeerReport],
    pub(super) adopted: &'a AdoptedChain,
    pub(super) deadline: Duration,
    pub(super) round_trip_count: usize,
}

impl Queries<'_, '_> {
    fn list_peers(&self, is_selected: impl Fn(PeerOutcome) -> bool) -> Vec<usize> {
        self.peers.iter().filter(|report| is_selected(report.outcome)).map(|report| report.peer).collect()
    }

    /// Returns every peer that may be honest and reachable, whatever tip it claimed.
    fn list_answering_peers(&self) -> Vec<usize> {
        self.list_peers(|outcome| !matches!(outcome, PeerOutcome::WrongReply | PeerOutcome::Silent))
    }

    async fn run_query(
        &mut self,
        peers: &[usize],
        request: Request,
        timeout: Duration,
        on_response: impl FnMut(Response) -> ControlFlow<()>,
    ) -> QueryCounts {
        let remaining =
            self.deadline.saturating_sub(self.client.options.environment.clock.get_elapsed_time());
        self.round_trip_count += 1;
        self.session.query_peers(peers, &request, timeout.min(remaining), on_response).await
    }

    /// Compares the adopted chain with the one that the wallet knows. That differs from `stored`,
    /// which the sync compared, after a cancelled call or a sync by another process.
    pub(super) async fn find_reorg(
        &mut self,
        previous: Option<&Proof>,
        stored: Option<&StoredChain>,
    ) -> Option<Reorg> {
        let (previous, adopted) = (previous?, self.adopted);
        let (previous_tip, proof) = (previous.tip().to_reference(), &adopted.chain.proof);
        let mut is_extended = proof.contains_block(&previous_tip);
        if stored.is_some_and(|stored| stored.proof.tip().hash == previous_tip.hash) {
            is_extended = adopted.stored_tip_relation == Some(StoredTipRelation::Extended);
        } else if !is_extended && previous_tip.height < adopted.stable_tip.height {
            // Without an answer a reorg is reported: that costs the wallet only some confirmations.
            let consensus = &self.client.network.consensus;
            let on_response = |response| {
                let Response::Ancestry(Some(ancestry)) = response else { return ControlFlow::Continue(()) };
                let Ok(is_ancestor) = ancestry.verify(consensus, proof, previous.tip()) else {
                    return ControlFlow::Continue(());
                };
                is_extended = is_ancestor;
                ControlFlow::Break(())
            };
            let request = Request::Ancestry { stored_height: previous_tip.height };
            self.run_query(&self.list_answering_peers(), request, QUERY_TIMEOUT, on_response).await;
        }
        let common_block = proof.find_common_header(previous).to_reference();
        (!is_extended).then_some(Reorg { orphaned_tip: previous_tip, common_block })
    }

    /// Only a proof that verifies counts, and a denial ends nothing. A hostile miner can repeat a
    /// transaction in a later block, so a proof above the block k deep does not end the query either.
    /// A proof that fails blames no peer: an honest one may hold the transaction on another branch.
    pub(super) async fn find_payment(&mut self, id: Hash, report: &mut PaymentReport) {
        let (consensus, adopted) = (&self.client.network.consensus, self.adopted);
        let on_response = |response| {
            let Response::Inclusion(Some(inclusion)) = response else { return ControlFlow::Continue(()) };
            let Ok(block) = inclusion.verify(consensus, &adopted.chain.proof, &id) else {
                return ControlFlow::Continue(());
            };
            if report.confirmation.is_none_or(|best| block.height < best.block.height) {
                let confirmation_count = adopted.tip.height - block.height + 1;
                let proof_byte_count = encode(&inclusion).len();
                report.confirmation = Some(Confirmation { block, confirmation_count, proof_byte_count });
            }
            if block.height <= adopted.stable_tip.height {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        };
        let request = Request::Inclusion { id, stable_height: adopted.stable_tip.height };
        let counts = self.run_query(&self.list_answering_peers(), request, QUERY_TIMEOUT, on_response).await;
        (report.asked_peer_count, report.answered_peer_count) = (counts.asked_count, counts.answered_count);
    }

    /// Asks one peer for addresses, at most once a day. That takes a round trip, so a sync that the
    /// wallet waits for does it only if the address book has a silent peer.
    pub(super) async fn discover_peers(
        &mut self,
        peer_memory: &mut PeerMemory,
        candidates: &[PeerAddress],
        is_background: bool,
    ) {
        let Client { network, options, state_file, .. } = self.client;
        let unix_time = options.environment.clock.get_unix_time();
        let has_silent_peer = self.peers.iter().any(|report| report.outcome == PeerOutcome::Silent);
        let is_useful = is_background || (has_silent_peer && state_file.is_some());
        if !is_useful || !options.peers.is_empty() || !peer_memory.is_discovery_due(unix_time) {
            return;
        }
        let mut sources = self.list_peers(|outcome| outcome == PeerOutcome::Agreed);
        sources.retain(|peer| network.peers.contains(&candidates[*peer]));
        let Some(&source) = sources.choose(&mut rand::rng()) else { return };
        let on_response = |response| {
            if let Response::Addresses(addresses) = response {
                peer_memory.learn_peers(&network.peers, &candidates[source], &addresses, unix_time);
            }
            ControlFlow::Break(())
        };
        self.run_query(&[source], Request::Addresses, DISCOVERY_TIMEOUT, on_response).await;
    }
}
