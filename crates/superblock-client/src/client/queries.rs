//! What the client asks the peers of a sync after it has adopted a chain.

use std::{ops::ControlFlow, time::Duration};

use rand::seq::IndexedRandom;
use superblock_proof::Proof;
use superblock_wire::{PeerAddress, Request, Response};

use super::Client;
use crate::{
    Reorg,
    address_book::PeerMemory,
    decision::{AdoptedChain, PeerOutcome, PeerReport, StoredChain, StoredTipRelation},
    driver::{QueryCounts, Session},
};

/// Allows a reconnect on a slow link that the other peers' responses share.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// Allows a connect and a request on a 400 ms link.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Queries<'a, 'session> {
    pub(super) client: &'a Client,
    pub(super) session: &'a mut Session<'session>,
    pub(super) peers: &'a [PeerReport],
    pub(super) adopted: &'a AdoptedChain,
    pub(super) deadline: Duration,
    pub(super) round_trip_count: usize,
}

impl Queries<'_, '_> {
    /// Returns `request` for every peer that may be honest and reachable, whatever tip it claimed.
    pub(super) fn address_answering_peers(&self, request: &Request) -> Vec<(usize, Request)> {
        let is_answering =
            |report: &&PeerReport| !matches!(report.outcome, PeerOutcome::WrongReply | PeerOutcome::Silent);
        self.peers.iter().filter(is_answering).map(|report| (report.peer, request.clone())).collect()
    }

    pub(super) async fn run_query(
        &mut self,
        requests: Vec<(usize, Request)>,
        timeout: Duration,
        on_response: impl FnMut(usize, Response) -> ControlFlow<()>,
    ) -> QueryCounts {
        let remaining =
            self.deadline.saturating_sub(self.client.options.environment.clock.get_elapsed_time());
        self.round_trip_count += usize::from(!requests.is_empty());
        self.session.query_peers(requests, timeout.min(remaining), on_response).await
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
            let on_response = |_, response| {
                let Response::Ancestry(Some(ancestry)) = response else { return ControlFlow::Continue(()) };
                let Ok(is_ancestor) = ancestry.verify(consensus, proof, previous.tip()) else {
                    return ControlFlow::Continue(());
                };
                is_extended = is_ancestor;
                ControlFlow::Break(())
            };
            let request = Request::Ancestry { stored_height: previous_tip.height };
            self.run_query(self.address_answering_peers(&request), QUERY_TIMEOUT, on_response).await;
        }
        let common_block = proof.find_common_header(previous).to_reference();
        (!is_extended).then_some(Reorg { orphaned_tip: previous_tip, common_block })
    }

    /// Asks one peer for addresses, at most once a day. That takes up to two round trips, so a sync that the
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
        let agreed_peers = self
            .peers
            .iter()
            .filter(|report| report.outcome == PeerOutcome::Agreed)
            .map(|report| report.peer);
        let sources: Vec<usize> =
            agreed_peers.filter(|peer| network.peers.contains(&candidates[*peer])).collect();
        let Some(&source) = sources.choose(&mut rand::rng()) else { return };
        let on_response = |_, response| {
            if let Response::Addresses(addresses) = response {
                peer_memory.learn_peers(&network.peers, &candidates[source], &addresses, unix_time);
            }
            ControlFlow::Break(())
        };
        self.run_query(vec![(source, Request::Addresses)], DISCOVERY_TIMEOUT, on_response).await;
    }
}
