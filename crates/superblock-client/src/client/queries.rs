//! What the client asks the peers of a sync after the decision.

use std::{collections::BTreeSet, time::Duration};

use superblock_chain::Hash;
use superblock_client_core::{
    Allowance,
    peers::PeerMemory,
    query::{Exchanges, Query, QueryHandler, QueryLimits, QueryMachine, SimpleHandler, Step, Suspended},
    sync::{
        Endpoint, Input, PeerOutcome, PeerReport, StoredChain, StoredTipRelation, SyncMachine, Transport,
        VerifiedChain,
    },
};
use superblock_proof::Proof;
use superblock_wire::{
    Claim, PeerAddress, Request, Response, datagram::Nonce, decode, message::MAXIMUM_SIGNED_CLAIM_BYTES,
};

use super::Client;
use crate::{Reorg, environment::draw_seed, io::Session};

/// Allows a reconnect on a slow link.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// For a request that the call's result does not depend on. It allows four round trips of 400 ms.
pub(super) const SHORT_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to each timeout behind a proxy, which may have to build a circuit.
const PROXY_ALLOWANCE: Duration = Duration::from_secs(20);
/// Covers an opening of two blocks with interlinks of 129 entries.
pub(super) const MAXIMUM_RESPONSE_BYTES: usize = 16 * 1024;

pub(super) struct Queries<'a> {
    pub(super) client: &'a Client,
    pub(super) session: &'a mut Session,
    pub(super) peers: &'a [PeerReport],
    /// A clock reading.
    pub(super) deadline: Duration,
    /// The time and the round trips that the queries have taken.
    pub(super) duration: Duration,
    pub(super) round_trip_count: usize,
    /// The peers that failed in earlier calls.
    pub(super) unreliable_peers: BTreeSet<usize>,
    /// The peers that delayed a request about payments in this call.
    pub(super) slow_peers: BTreeSet<usize>,
    pub(super) allowance: Allowance,
    /// The responses with a claim, each with its sender. The caller passes them on to the call's evidence.
    pub(super) claims: Vec<(PeerAddress, Response)>,
    /// If it is set, the claims must be signed for it.
    pub(super) claim_nonce: Option<Nonce>,
    /// The finished sync, whose datagrams can still be answered, and whose names can still resolve.
    sync: Option<&'a mut SyncMachine>,
}

impl<'a> Queries<'a> {
    pub(super) fn new(
        client: &'a Client,
        session: &'a mut Session,
        peers: &'a [PeerReport],
        deadline: Duration,
    ) -> Self {
        Self {
            client,
            session,
            peers,
            deadline,
            duration: Duration::ZERO,
            round_trip_count: 0,
            unreliable_peers: BTreeSet::new(),
            slow_peers: BTreeSet::new(),
            allowance: Allowance::Queries,
            claims: Vec::new(),
            claim_nonce: None,
            sync: None,
        }
    }

    pub(super) fn with_sync(self, sync: &'a mut SyncMachine) -> Self {
        Self { claim_nonce: sync.create_query_nonce(), sync: Some(sync), ..self }
    }

    /// Returns the candidates that may get a query. With monitors, those are the ones that the sync has asked.
    pub(super) fn list_queryable_peers(&self) -> Vec<usize> {
        match self.session.has_monitors() {
            true => self.peers.iter().map(|report| report.peer).collect(),
            false => (0..self.session.build_candidate_list().peers.len()).collect(),
        }
    }

    pub(super) fn with_memory(self, state_cache: &PeerMemory) -> Self {
        let has_answered = |peer| {
            self.peers
                .iter()
                .any(|report| report.peer == peer && report.tip.is_some() && report.fault.is_none())
        };
        let unreliable_peers = state_cache.list_unreliable_peers(
            &self.session.list_candidates(),
            self.client.get_unix_time(),
            has_answered,
        );
        Self { unreliable_peers, ..self }
    }

    pub(super) fn record_slow_peers(&self, state_cache: &mut PeerMemory) {
        for &peer in &self.slow_peers {
            let key = self.session.get_address(Endpoint { peer, replica: 0 }).key;
            state_cache.record_payment_fault(key, self.client.get_unix_time());
        }
    }

    pub(super) fn create_query(
        &self,
        endpoint: Endpoint,
        tip: Option<Hash>,
        request: impl Into<Option<Request>>,
    ) -> Query {
        Query { endpoint, tip, request: request.into() }
    }

    /// Returns `request` for every peer that may be honest and reachable, whatever tip it claimed.
    pub(super) fn address_answering_peers(
        &self,
        verified: &VerifiedChain,
        request: Option<&Request>,
    ) -> Vec<Query> {
        let is_answering = |report: &&PeerReport| {
            !matches!(report.outcome, PeerOutcome::WrongReply | PeerOutcome::Silent) && !report.is_overruled
        };
        let create_query = |&PeerReport { peer, replica, .. }| {
            self.create_query(Endpoint { peer, replica }, Some(verified.tip().hash), request.cloned())
        };
        self.peers.iter().filter(is_answering).map(create_query).collect()
    }

    pub(super) async fn run_queries(
        &mut self,
        queries: Vec<Query>,
        timeout: Duration,
        response_bytes: usize,
        on_response: impl FnMut(usize, &Claim, Response) -> Step,
    ) -> Result<(), Suspended> {
        self.run_handler(timeout, response_bytes, &mut SimpleHandler { queries, on_response }).await
    }

    pub(super) async fn run_handler(
        &mut self,
        mut timeout: Duration,
        response_bytes: usize,
        handler: &mut impl QueryHandler,
    ) -> Result<(), Suspended> {
        let options = &self.client.options;
        if options.environment.select_transport(options.sync.transport) == Transport::Proxy {
            timeout += PROXY_ALLOWANCE;
        }
        let start = options.environment.clock.get_elapsed_time();
        let limits = QueryLimits { timeout, deadline: self.deadline.saturating_sub(start), response_bytes };
        let exchanges = Exchanges::new(
            self.session.list_candidates(),
            limits,
            self.session.budget.clone(),
            self.allowance,
            draw_seed(),
        );
        let (addresses, exchanges) =
            (self.session.list_addresses(), exchanges.with_claim_nonce(self.claim_nonce));
        let on_input = |input: &Input<'_>| match input {
            Input::Message(connection, message) if message.len() <= MAXIMUM_SIGNED_CLAIM_BYTES => {
                if let Ok(
                    response @ (Response::Claim(_)
                    | Response::UnknownTip { .. }
                    | Response::SignedClaim { .. }),
                ) = decode(message)
                {
                    self.claims.push((addresses[connection.endpoint.peer].clone(), response));
                }
            }
            _ => self.sync.iter_mut().for_each(|sync| sync.add_late_input(input)),
        };
        self.round_trip_count +=
            self.session.run_machine(QueryMachine::new(exchanges, handler), on_input).await?;
        self.duration += options.environment.clock.get_elapsed_time().saturating_sub(start);
        Ok(())
    }

    /// Compares the adopted chain with the one that the wallet knows. That differs from `stored`,
    /// which the sync compared, after a cancelled call or a sync by another process.
    pub(super) async fn find_reorg(
        &mut self,
        verified: &VerifiedChain,
        previous: Option<&Proof>,
        stored: Option<&StoredChain>,
    ) -> Result<Option<Reorg>, Suspended> {
        let Some(previous) = previous else { return Ok(None) };
        let (consensus, proof) = (&self.client.network.consensus, verified.proof());
        let previous_tip = previous.tip().to_reference();
        let mut is_extended = proof.contains_block(&previous_tip);
        if stored.is_some_and(|stored| stored.proof.tip().hash == previous_tip.hash) {
            is_extended = verified.stored_tip_relation() == Some(StoredTipRelation::Extended);
        } else if !is_extended && previous_tip.height < consensus.get_stable_height(verified.tip().height) {
            // Without an answer a reorg is reported: that costs the wallet only some confirmations.
            let on_response = |_, _: &Claim, response| {
                let Response::Ancestry(Some(ancestry)) = response else { return Step::FinishPeer };
                let Ok(is_ancestor) = ancestry.verify(consensus, proof, previous.tip()) else {
                    return Step::FinishPeer;
                };
                is_extended = is_ancestor;
                Step::FinishAll
            };
            let queries = self.address_answering_peers(
                verified,
                Some(&Request::Ancestry { stored_height: previous_tip.height }),
            );
            self.run_queries(queries, QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response).await?;
        }
        let common_block = proof.find_common_header(previous).to_reference();
        Ok((!is_extended).then_some(Reorg { orphaned_tip: previous_tip, common_block }))
    }
}
