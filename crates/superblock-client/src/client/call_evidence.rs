//! What the syncs of one call pass on to each other, so that a restart discards no claim and no drawn peer.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use superblock_chain::{Consensus, Hash, Work};
use superblock_client_core::{
    TrafficBudget,
    peers::draw_peers,
    sync::{Action, ConnectionId, Input, MAXIMUM_ASKED_PEERS, StateMachine, SyncMachine, SyncOutcome},
};
use superblock_proof::Proof;
use superblock_verifier::{Evidence, StandingClaim, TipIndex};
use superblock_wire::{
    Claim, PeerAddress, PeerList, PublicKey,
    message::{get_ancestor_heights, shorten_hash},
};

use super::{poll::Announcement, progress::ProgressMachine};
use crate::environment::create_generator;

/// The polls in which a sync reads two full passes over its sockets, with the runtime's budget of 128 events per poll.
const DRAIN_POLL_COUNT: usize = 68;

/// Completes after `interruption`, once a sync that the same task polls has read the claims that wait in its sockets.
pub(super) async fn wait_for_queued_claims(interruption: impl Future<Output = ()>) {
    interruption.await;
    for _ in 0..DRAIN_POLL_COUNT {
        tokio::task::yield_now().await;
    }
}

/// The draw and the unrefuted claims of a call's latest sync.
#[derive(Default)]
pub(super) struct CallEvidence {
    /// `None` before the first draw.
    list_version: Option<u64>,
    addresses: Vec<PeerAddress>,
    drawn_keys: Vec<PublicKey>,
    /// The polled peer or the claimants from an earlier list, with which `drawn_keys` begins.
    additional_peer_count: usize,
    claims: Vec<StandingClaim>,
    /// The claims that queries have added since the last draw, each with the key of its peer.
    query_claims: Vec<(PublicKey, Claim)>,
    /// Each peer with a claim in the last sync, and the work for which the winner has been audited against that peer.
    audited_works: Vec<(PublicKey, Work)>,
    /// The last sync after its outcome. It still authenticates the replies to its datagrams.
    pub(super) finished_sync: Option<Box<SyncMachine>>,
    /// The tip that it has verified.
    winner: Option<TipIndex>,
    /// Whether such a reply has brought a new claim.
    has_late_claim: bool,
    /// The blocks that contiguous headers have shown to extend that tip by at most k blocks.
    pub(super) extension_hashes: Vec<Hash>,
    draw_count: usize,
    /// Whether a claim has restarted an attempt with resends. Further resends would bring further claims, and use up the time.
    pub(super) skips_resends: bool,
    /// Whether the call has asked for the list that the monitors have. If that fails, it draws from its own.
    pub(super) has_requested_list: bool,
    /// Whether the last sync has ended for that, before its draw.
    pub(super) lacks_draw: bool,
    pub(super) budget: TrafficBudget,
}

impl CallEvidence {
    /// The peer of `announcement` is asked in addition to the uniform draw, and its claim stands.
    pub(super) fn new(announcement: Option<&Announcement>) -> Self {
        announcement.map_or_else(Self::default, |Announcement { peer, claim, .. }| Self {
            list_version: None,
            addresses: vec![peer.clone()],
            drawn_keys: vec![peer.key],
            additional_peer_count: 1,
            claims: claim.iter().cloned().collect(),
            query_claims: Vec::new(),
            audited_works: Vec::new(),
            finished_sync: None,
            winner: None,
            has_late_claim: false,
            extension_hashes: Vec::new(),
            draw_count: 0,
            skips_resends: false,
            has_requested_list: false,
            lacks_draw: false,
            budget: TrafficBudget::default(),
        })
    }

    /// Returns the addresses for the next sync in draw order, and the number of peers that precede the uniform draw.
    ///
    /// With the same `list`, the draw continues. A new one is drawn afresh, after the claimants, listed or not.
    pub(super) fn draw_peers(&mut self, list: &PeerList) -> (Vec<PeerAddress>, usize) {
        self.query_claims.clear();
        self.audited_works.clear();
        self.extension_hashes.clear();
        (self.finished_sync, self.winner, self.has_late_claim) = (None, None, false);
        self.draw_count += usize::from(!std::mem::take(&mut self.lacks_draw));
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let is_listed = |key: &PublicKey| list.peers.iter().any(|peer| peer.key == *key);
        if self.list_version.replace(list.version).is_some_and(|version| version != list.version) {
            // Otherwise a new list would let an unattested call forget a peer that it has not heard.
            let must_be_heard = |key: &PublicKey| !list.roles.monitors.is_empty() && is_listed(key);
            self.drawn_keys
                .retain(|key| must_be_heard(key) || self.claims.iter().any(|claim| claim.key() == *key));
            self.additional_peer_count = self.drawn_keys.len();
        }
        let previous = self.addresses.iter().filter(|peer| self.drawn_keys.contains(&peer.key));
        drawn.extend(previous.filter(|peer| !is_listed(&peer.key)).cloned());
        drawn.sort_by_key(|peer| {
            self.drawn_keys.iter().position(|key| *key == peer.key).unwrap_or(usize::MAX)
        });
        self.addresses.clone_from(&drawn);
        (drawn, self.additional_peer_count)
    }

    /// Passes the claims and the drawn peers on to `machine`, a sync of the last draw from `list`.
    pub(super) fn prepare_sync(&self, machine: &mut SyncMachine, list: &PeerList) {
        for (peer, key) in self.drawn_keys.iter().enumerate() {
            if !list.peers.iter().any(|listed| listed.key == *key) {
                machine.mark_delisted(peer);
            }
        }
        machine.inherit_evidence(&self.claims, self.drawn_keys.len());
    }

    /// Adds the `claim` with which the peer at `address` has answered a query, unless that peer has claimed as much work.
    pub(super) fn add_claim(&mut self, consensus: &Consensus, address: &PeerAddress, claim: &Claim) {
        let previous_work =
            self.claims.iter().filter(|known| known.key() == address.key).map(StandingClaim::work).max();
        let is_known = previous_work >= Some(claim.tip.header.work);
        let Some(standing) = StandingClaim::new(consensus, address.key, claim, None).filter(|_| !is_known)
        else {
            return;
        };
        if !self.drawn_keys.contains(&address.key) {
            if self.drawn_keys.len() == MAXIMUM_ASKED_PEERS {
                return;
            }
            self.drawn_keys.insert(0, address.key);
            self.additional_peer_count += 1;
        }
        if !self.addresses.contains(address) {
            self.addresses.push(address.clone());
        }
        self.query_claims.push((address.key, *claim));
        self.claims.push(standing);
    }

    /// Adds the claim in `datagram`, if that answers a request of the finished sync.
    pub(super) fn add_late_datagram(&mut self, datagram: &[u8]) {
        let Some(sync) = &mut self.finished_sync else { return };
        if sync.add_late_datagram(datagram) {
            let evidence = sync.evidence();
            let query_claims = (self.query_claims.iter())
                .filter_map(|(key, claim)| StandingClaim::new(evidence.consensus(), *key, claim, None));
            self.claims = evidence.list_standing_claims().into_iter().chain(query_claims).collect();
            self.has_late_claim = true;
        }
    }

    /// Returns whether the finished sync would not have adopted its winner, had a late claim arrived in time.
    pub(super) fn has_unbeaten_late_claim(&self) -> bool {
        self.has_late_claim
            && self
                .finished_sync
                .as_ref()
                .zip(self.winner)
                .is_some_and(|(sync, winner)| !sync.permits_adoption(winner, &self.extension_hashes))
    }

    /// Returns whether a restarted call has a claim against `proof` that may only be one of a new block. Each further
    /// sync could be followed by another such claim.
    pub(super) fn needs_extension_headers(&self, consensus: &Consensus, proof: &Proof) -> bool {
        self.draw_count > 1
            && self.claims.iter().any(|claim| claim.work() > proof.tip().header.work)
            && (self.has_heavier_claim(consensus, proof) || self.has_unbeaten_late_claim())
    }

    /// Returns the most work that the peer with `key` has claimed in the queries since the last draw.
    pub(super) fn find_query_work(&self, key: PublicKey) -> Option<Work> {
        let claims = self.query_claims.iter().filter(|(other, _)| *other == key);
        claims.map(|(_, claim)| claim.tip.header.work).max()
    }

    /// Returns whether a query has brought a claim that may have more real work than the verified `proof`.
    ///
    /// A peer's first claim counts if it is heavier, if it names none of the last k blocks of `proof` and so needs an audit, or
    /// if it is unready: only a sync asks for known tips. A node that has gained a block claims the verified tip as unready
    /// too, so that claim counts only after the call's first sync.
    ///
    /// A peer may gain blocks after the sync has heard it. A later claim that names none of those blocks counts if it exceeds
    /// the audited work. A heavier one counts unless it is among `extension_hashes`.
    pub(super) fn has_heavier_claim(&self, consensus: &Consensus, proof: &Proof) -> bool {
        let verified_header = proof.tip().header;
        let recent_heights = consensus.get_stable_height(verified_header.height)..=verified_header.height;
        self.query_claims.iter().any(|(key, claim)| {
            let (header, hash) = (claim.tip.header, claim.tip.compute_hash());
            let ancestors = get_ancestor_heights(consensus, header.height).into_iter().zip(claim.ancestors);
            let named_blocks = ancestors.chain([(header.height, shorten_hash(&hash))]);
            let is_near = named_blocks
                .filter(|(height, _)| recent_heights.contains(height))
                .any(|(height, short_hash)| shorten_hash(&proof.find_at_or_below(height).hash) == short_hash);
            let is_heavier = header.work > verified_header.work;
            let Some((_, audited_work)) = self.audited_works.iter().find(|(other, _)| other == key) else {
                let may_know_tips = !claim.is_ready && (self.draw_count == 1 || hash != proof.tip().hash);
                return !is_near || is_heavier || may_know_tips;
            };
            !self.extension_hashes.contains(&hash)
                && if is_near { is_heavier } else { header.work > *audited_work }
        })
    }

    /// Records what the audits of the sync with `evidence` have shown about its verified `proof`.
    fn record_audits(&mut self, evidence: &Evidence, proof: &Proof) {
        let mut tips = evidence.claims().iter().map(|claim| claim.tip);
        let winner = tips
            .find(|tip| evidence.get_tip(*tip).block().hash == proof.tip().hash)
            .expect("a verified tip has a claim");
        self.winner = Some(winner);
        let claimants = evidence
            .list_drawn_peers()
            .filter(|(index, _)| evidence.list_peer_claims(*index).next().is_some());
        self.audited_works = claimants
            .map(|(index, peer)| (peer.candidate.key, evidence.compute_audited_work(winner, index)))
            .collect();
    }
}

/// The claims with which peers answer the queries during a sync.
#[derive(Default)]
pub(super) struct ClaimLog(Mutex<Vec<(PeerAddress, Claim)>>);

impl ClaimLog {
    pub(super) fn lock_claims(&self) -> MutexGuard<'_, Vec<(PeerAddress, Claim)>> {
        self.0.lock().expect("no holder of the lock can panic")
    }
}

/// Runs a sync, and updates `evidence` when it is dropped, which includes a cancellation by a network change.
pub(super) struct RecordingMachine<'a> {
    pub(super) inner: ProgressMachine<'a>,
    pub(super) evidence: &'a mut CallEvidence,
    pub(super) claim_log: &'a ClaimLog,
}

impl Drop for RecordingMachine<'_> {
    fn drop(&mut self) {
        let evidence = self.inner.machine.evidence();
        self.evidence.claims = evidence.list_standing_claims();
        self.evidence.drawn_keys = evidence.list_drawn_peers().map(|(_, peer)| peer.candidate.key).collect();
        let query_claims = std::mem::take(&mut *self.claim_log.lock_claims());
        for (address, claim) in query_claims {
            let mut peers = evidence.peers().iter();
            if !peers.any(|peer| peer.candidate.key == address.key && peer.wrong_reply.is_some()) {
                self.evidence.add_claim(evidence.consensus(), &address, &claim);
            }
        }
    }
}

impl StateMachine for RecordingMachine<'_> {
    type Outcome = SyncOutcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.inner.handle_input(now, input)
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.inner.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        self.inner.poll_timeout()
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        let outcome = self.inner.poll_outcome()?;
        if let Ok(verified) = &outcome.result {
            self.evidence.record_audits(self.inner.machine.evidence(), verified.proof());
        }
        Some(outcome)
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.inner.get_read_limit(connection)
    }
}
