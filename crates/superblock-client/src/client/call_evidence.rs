//! What the syncs of one call pass on to each other, so that a restart discards no claim and no drawn peer.

use std::{
    sync::{Mutex, MutexGuard},
    time::Duration,
};

use superblock_chain::{Consensus, Work};
use superblock_proof::Proof;
use superblock_verifier::StandingClaim;
use superblock_wire::{
    Claim, PeerAddress, PeerList, PublicKey,
    message::{get_ancestor_heights, shorten_hash},
};

use super::{poll::Announcement, progress::ProgressMachine};
use crate::{
    environment::create_generator,
    peers::draw_peers,
    requests::TrafficBudget,
    sync::{Action, ConnectionId, Input, MAXIMUM_ASKED_PEERS, StateMachine, SyncMachine, SyncOutcome},
};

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
    /// The claims that queries have added since the last draw, each with the most work that its peer had claimed before.
    query_claims: Vec<(Claim, Option<Work>)>,
    draw_count: usize,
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
            draw_count: 0,
            budget: TrafficBudget::default(),
        })
    }

    /// Returns the addresses for the next sync in draw order, and the number of peers that precede the uniform draw.
    ///
    /// With the same `list`, the draw continues. A new one is drawn afresh, after the claimants, listed or not.
    pub(super) fn draw_peers(&mut self, list: &PeerList) -> (Vec<PeerAddress>, usize) {
        self.query_claims.clear();
        self.draw_count += 1;
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let is_listed = |key: &PublicKey| list.peers.iter().any(|peer| peer.key == *key);
        if self.list_version.replace(list.version).is_some_and(|version| version != list.version) {
            self.drawn_keys.retain(|key| self.claims.iter().any(|claim| claim.key() == *key));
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
        self.query_claims.push((*claim, previous_work));
        self.claims.push(standing);
    }

    /// Returns whether a query has brought a claim that may have more real work than the verified `proof`.
    ///
    /// A peer's first claim counts if it is heavier, if it names none of the last k blocks of `proof` and so needs an audit, or
    /// if it is unready: only a sync asks for known tips. A node that has gained a block claims the verified tip as unready
    /// too, so that claim counts only after the call's first sync.
    ///
    /// A peer may gain blocks after the sync has heard it. So its later claim counts only if it names none of those blocks,
    /// and is heavier or has gained the work of over k blocks. A peer that is catching up does that in every query, so its
    /// gain counts only after the call's first sync.
    pub(super) fn has_heavier_claim(&self, consensus: &Consensus, proof: &Proof) -> bool {
        let stable_height = consensus.get_stable_height(proof.tip().header.height);
        self.query_claims.iter().any(|(claim, previous_work)| {
            let (header, hash) = (claim.tip.header, claim.tip.compute_hash());
            let ancestors = get_ancestor_heights(consensus, header.height).into_iter().zip(claim.ancestors);
            let is_near =
                ancestors.chain([(header.height, shorten_hash(&hash))]).any(|(height, short_hash)| {
                    height >= stable_height
                        && shorten_hash(&proof.find_at_or_below(height).hash) == short_hash
                });
            let may_know_tips = !claim.is_ready && (self.draw_count == 1 || hash != proof.tip().hash);
            let is_heavier = header.work > proof.tip().header.work;
            let Some(previous_work) = previous_work else { return !is_near || is_heavier || may_know_tips };
            let margin =
                consensus.compute_block_work(&header).saturating_mul(consensus.suffix_length().into());
            let needs_audit =
                header.work - previous_work > margin && (claim.is_ready || self.draw_count == 1);
            !is_near && (is_heavier || needs_audit)
        })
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
        self.inner.poll_outcome()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.inner.get_read_limit(connection)
    }
}
