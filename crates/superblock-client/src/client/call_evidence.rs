//! The evidence of one call. Every claim goes to the verifier of its current sync, and a restart passes all of them, and the
//! drawn peers, on to the next.

use std::{future::pending, pin::pin};

use superblock_chain::Consensus;
use superblock_client_core::{TrafficBudget, peers::draw_peers, sync::SyncMachine};
use superblock_verifier::StandingClaim;
use superblock_wire::{PeerAddress, PeerList, PublicKey, Response};
use tokio::sync::watch;

use super::poll::Announcement;
use crate::environment::create_generator;

/// Runs the future of `start`, whose sessions take the given flag as their `interruption`, and sets that once `event` completes.
/// Their machines then read the claims that wait in the sockets, which a cancellation would lose.
pub(super) async fn run_interruptible<T>(
    event: impl Future<Output = ()>,
    start: impl AsyncFnOnce(watch::Receiver<bool>) -> T,
) -> T {
    let (sender, interruption) = watch::channel(false);
    let future = pin!(start(interruption));
    tokio::select! {
        biased;
        never = async { event.await; sender.send_replace(true); pending().await } => never,
        output = future => output,
    }
}

#[derive(Default)]
pub(super) struct CallEvidence {
    /// The latest sync. After its outcome, it still takes claims.
    pub(super) sync: Option<Box<SyncMachine>>,
    /// The version of its list, and its addresses.
    list_version: Option<u64>,
    addresses: Vec<PeerAddress>,
    /// The claims of peers that are none of its candidates: that of a poll, and those of shipped peers that were asked for a list.
    outside_claims: Vec<(PublicKey, Option<StandingClaim>)>,
    /// The number of drawn peers that are in addition to the uniform draw: those claimants, and the peers from an earlier list.
    pub(super) additional_peer_count: usize,
    /// Whether a claim has restarted an attempt with resends. Further resends would bring further claims, and use up the time.
    pub(super) skips_resends: bool,
    /// Whether the call has asked for the list that the monitors have. If that fails, it draws from its own.
    pub(super) has_requested_list: bool,
    pub(super) budget: TrafficBudget,
}

/// What a new sync takes over.
pub(super) struct Inheritance {
    /// Its first candidates.
    drawn_keys: Vec<PublicKey>,
    claims: Vec<StandingClaim>,
}

impl Inheritance {
    /// Passes the claims and the drawn peers on to `machine`, a new sync with `list`.
    pub(super) fn apply_to(self, machine: &mut SyncMachine, list: &PeerList) {
        for (peer, key) in self.drawn_keys.iter().enumerate() {
            if !list.peers.iter().any(|listed| listed.key == *key) {
                machine.mark_delisted(peer);
            }
        }
        machine.inherit_evidence(&self.claims, self.drawn_keys.len());
    }
}

impl CallEvidence {
    /// The peer of `announcement` is asked in addition to the uniform draw, and its claim stands.
    pub(super) fn new(announcement: Option<&Announcement>) -> Self {
        let mut evidence = Self::default();
        if let Some(Announcement { peer, claim, .. }) = announcement {
            (evidence.addresses, evidence.outside_claims) =
                (vec![peer.clone()], vec![(peer.key, claim.clone())]);
        }
        evidence
    }

    /// Returns whether the latest sync has ended before its draw, because the monitors have a newer list.
    pub(super) fn lacks_draw(&self) -> bool {
        self.sync.as_ref().is_some_and(|sync| !sync.list_newer_sources().is_empty())
    }

    /// Ends the latest sync. Returns the addresses for the next one in draw order, and what that takes over.
    ///
    /// With the same `list`, the draw continues. A new one is drawn afresh, after the claimants, listed or not.
    pub(super) fn draw_peers(&mut self, list: &PeerList) -> (Vec<PeerAddress>, Inheritance) {
        let previous = self.sync.take();
        let evidence = previous.as_ref().map(|sync| sync.evidence());
        let mut claims = evidence.map_or_else(Vec::new, |evidence| evidence.list_standing_claims());
        let drawn_peers = evidence.into_iter().flat_map(|evidence| evidence.list_drawn_peers());
        let mut drawn_keys = Vec::from_iter(drawn_peers.map(|(_, peer)| peer.candidate.key));
        for (key, claim) in self.outside_claims.drain(..) {
            if !drawn_keys.contains(&key) {
                drawn_keys.insert(0, key);
                self.additional_peer_count += 1;
            }
            claims.extend(claim);
        }
        let is_listed = |key: &PublicKey| list.peers.iter().any(|peer| peer.key == *key);
        if self.list_version.replace(list.version).is_some_and(|version| version != list.version) {
            // Otherwise a new list would let an unattested call forget a peer that it has not heard.
            let must_be_heard = |key: &PublicKey| !list.roles.monitors.is_empty() && is_listed(key);
            drawn_keys.retain(|key| must_be_heard(key) || claims.iter().any(|claim| claim.key() == *key));
            self.additional_peer_count = drawn_keys.len();
        }
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let delisted =
            self.addresses.iter().filter(|peer| drawn_keys.contains(&peer.key) && !is_listed(&peer.key));
        drawn.extend(delisted.cloned());
        drawn.sort_by_key(|peer| drawn_keys.iter().position(|key| *key == peer.key).unwrap_or(usize::MAX));
        self.addresses.clone_from(&drawn);
        (drawn, Inheritance { drawn_keys, claims })
    }

    /// Adds the claim in `response`, if it has one, with which the peer at `address` has answered a query.
    pub(super) fn add_query_response(
        &mut self,
        consensus: &Consensus,
        address: &PeerAddress,
        response: &Response,
    ) {
        let Some(sync) = &mut self.sync else { return };
        if let Some(peer) = sync.evidence().peers().iter().position(|peer| peer.candidate.key == address.key)
        {
            sync.add_query_response(peer, response);
        } else if let Response::Claim(claim) | Response::UnknownTip { claim, .. } = response
            && !sync.evidence().has_monitors()
        {
            self.outside_claims.push((address.key, StandingClaim::new(consensus, address.key, claim, None)));
            self.addresses.extend((!self.addresses.contains(address)).then(|| address.clone()));
        }
    }
}
