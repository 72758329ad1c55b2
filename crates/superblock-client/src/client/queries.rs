//! What the client asks the peers of a sync after the decision.

use std::{cmp::Reverse, collections::BTreeSet, time::Duration};

use superblock_chain::{Consensus, Hash};
use superblock_client_core::{
    Allowance,
    peers::PeerMemory,
    query::{Exchanges, Query, QueryHandler, QueryLimits, QueryMachine, SimpleHandler, Step, Suspended},
    sync::{
        Endpoint, Input, PeerOutcome, PeerReport, StoredChain, StoredTipRelation, Transport, VerifiedChain,
    },
};
use superblock_proof::{Proof, ProofWalk};
use superblock_wire::{
    Claim, Request, Response, decode,
    message::{MAXIMUM_CLAIM_BYTES, SEGMENT_HEADER_LIMIT},
};

use super::{
    Client,
    call_evidence::{CallEvidence, ClaimLog},
};
use crate::{Reorg, environment::draw_seed, io::Session};

/// Allows a reconnect on a slow link.
pub(super) const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
/// For a request that the call's result does not depend on. It allows four round trips of 400 ms.
pub(super) const SHORT_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to each timeout behind a proxy, which may have to build a circuit.
const PROXY_ALLOWANCE: Duration = Duration::from_secs(20);
/// Covers an opening of two blocks with interlinks of 129 entries.
pub(super) const MAXIMUM_RESPONSE_BYTES: usize = 16 * 1024;
/// The most peers that are asked, one after another, for the headers above the verified tip.
const EXTENSION_PEER_COUNT: usize = 3;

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
    /// Receives the claims with which the peers answer, for a restart of the call.
    evidence: Option<&'a mut CallEvidence>,
    /// Replaces `evidence` while a sync has that.
    claim_log: Option<&'a ClaimLog>,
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
            evidence: None,
            claim_log: None,
        }
    }

    pub(super) fn with_evidence(self, evidence: &'a mut CallEvidence) -> Self {
        Self { evidence: Some(evidence), ..self }
    }

    pub(super) fn with_claim_log(self, claim_log: &'a ClaimLog) -> Self {
        Self { claim_log: Some(claim_log), ..self }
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
        let (addresses, consensus) = (self.session.list_addresses(), &self.client.network.consensus);
        let on_input = |input: &Input<'_>| {
            if let (Input::Datagram(datagram), Some(evidence)) = (input, &mut self.evidence) {
                evidence.add_late_datagram(datagram);
            }
            if let Input::Message(connection, message) = input
                && message.len() <= 2 * MAXIMUM_CLAIM_BYTES
                && let Ok(Response::Claim(claim) | Response::UnknownTip { claim, .. }) = decode(message)
                && !self.peers.iter().any(|report| {
                    report.peer == connection.endpoint.peer && report.outcome == PeerOutcome::WrongReply
                })
            {
                let address = &addresses[connection.endpoint.peer];
                if let Some(evidence) = &mut self.evidence {
                    evidence.add_claim(consensus, address, &claim);
                } else if let Some(claim_log) = self.claim_log {
                    claim_log.lock_claims().push((address.clone(), claim));
                }
            }
        };
        self.round_trip_count +=
            self.session.run_machine(QueryMachine::new(exchanges, handler), on_input).await?;
        self.duration += options.environment.clock.get_elapsed_time().saturating_sub(start);
        Ok(())
    }

    /// Adds to the evidence the blocks that extend `verified`, if its heavier claims need that. A claim alone does not show
    /// whether its tip is an extension or a fork of the last blocks.
    pub(super) async fn fetch_extensions(&mut self, verified: &VerifiedChain) -> Result<(), Suspended> {
        let (consensus, proof) = (&self.client.network.consensus, verified.proof());
        let is_needed = |evidence: &&CallEvidence| evidence.needs_extension_headers(consensus, proof);
        let Some(evidence) = self.evidence.as_deref().filter(is_needed) else { return Ok(()) };
        self.allowance = Allowance::Queries;
        let request = Request::Proof {
            after_height: verified.tip().height.saturating_sub(1),
            before_height: u64::MAX,
            header_limit: (consensus.suffix_length() + 1).min(SEGMENT_HEADER_LIMIT as u64) as u16,
        };
        let mut queries = self.address_answering_peers(verified, Some(&request));
        queries.sort_by_key(|query| {
            Reverse(evidence.find_query_work(self.session.get_address(query.endpoint).key))
        });
        for query in queries.into_iter().take(EXTENSION_PEER_COUNT) {
            let mut hashes = None;
            let on_response = |_, claim: &Claim, response| {
                hashes = list_extension_hashes(consensus, proof, claim, response);
                Step::FinishAll
            };
            // The headers are those of the peer's current tip, so they also cover the claim that this query brings.
            let queries = vec![Query { tip: None, ..query }];
            self.run_queries(queries, SHORT_QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response).await?;
            let evidence = self.evidence.as_deref_mut().expect("the queries keep their evidence");
            evidence.extension_hashes.extend(hashes.unwrap_or_default());
            if !evidence.needs_extension_headers(consensus, proof) {
                break;
            }
        }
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

/// Returns the hashes above the tip of `proof`, if `response` links the tip of `claim` to it within k blocks.
fn list_extension_hashes(
    consensus: &Consensus,
    proof: &Proof,
    claim: &Claim,
    response: Response,
) -> Option<Vec<Hash>> {
    let Response::Segment { segment, .. } = response else { return None };
    let mut walk = ProofWalk::new(consensus, claim.tip.compute_hash());
    walk.accept_headers(consensus, 0, &segment.decode(consensus).ok()?).ok()?;
    let depth = walk.headers().iter().position(|header| header.hash == proof.tip().hash)?;
    let is_contiguous = proof.tip().header.height + depth as u64 == claim.tip.header.height;
    (is_contiguous && depth as u64 <= consensus.suffix_length())
        .then(|| walk.headers()[..depth].iter().map(|header| header.hash).collect())
}
