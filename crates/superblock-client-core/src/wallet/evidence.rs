//! The evidence of one call. Every claim goes to the verifier of its current sync, and a restart passes all of them, and the
//! drawn peers, on to the next.

use rand::rngs::StdRng;
use superblock_verifier::{HeardMachine, StandingClaim};
use superblock_wire::{Challenge, PeerAddress, PeerList, PublicKey};

use crate::{
    peers::draw_peers,
    query::Announcement,
    sync::{SyncMachine, VerifiedChain},
};

/// What a call has learned from its peers.
#[derive(Default)]
pub(super) struct CallEvidence {
    /// The latest sync. After its outcome, it still takes claims.
    pub(super) sync: Option<Box<SyncMachine>>,
    /// The version of its list, and its addresses.
    list_version: Option<u64>,
    addresses: Vec<PeerAddress>,
    /// The polled peer and its claim, until the first sync takes them over.
    polled_claim: Option<(PublicKey, Option<StandingClaim>)>,
    /// The same for the undrawn machines that have answered outside a sync: a polled entry, and the sources of a list.
    pub(super) heard_machines: Vec<HeardMachine>,
    /// The number of drawn peers that are in addition to the uniform draw: the polled one, and the peers from an earlier list.
    pub(super) additional_peer_count: usize,
}

/// What a new sync takes over.
pub(super) struct Inheritance {
    /// Its first candidates.
    drawn_keys: Vec<PublicKey>,
    claims: Vec<StandingClaim>,
    heard_machines: Vec<HeardMachine>,
}

impl Inheritance {
    /// Passes the claims and the drawn peers on to `machine`, a new sync with `list`.
    pub(super) fn apply_to(self, machine: &mut SyncMachine, list: &PeerList) {
        for (peer, key) in self.drawn_keys.iter().enumerate() {
            if !list.peers.iter().any(|listed| listed.key == *key) {
                machine.mark_delisted(peer);
            }
        }
        machine.inherit_heard_machines(self.heard_machines);
        machine.inherit_evidence(&self.claims, self.drawn_keys.len());
    }
}

impl CallEvidence {
    /// The peer of `announcement` is asked in addition to the uniform draw, and its claim stands.
    pub(super) fn new(announcement: Option<&Announcement>) -> Self {
        let entry = announcement.filter(|announcement| announcement.is_from_entry);
        let polled_entry = entry.map(|entry| HeardMachine { key: entry.peer.key, tip: Some(entry.tip) });
        let mut evidence = Self { heard_machines: Vec::from_iter(polled_entry), ..Self::default() };
        if let Some(Announcement { peer, claim, is_from_entry: false, .. }) = announcement {
            (evidence.addresses, evidence.polled_claim) =
                (vec![peer.clone()], Some((peer.key, claim.clone())));
        }
        evidence
    }

    /// Returns whether the latest sync has ended early, because a newer list exists.
    pub(super) fn lacks_draw(&self) -> bool {
        self.sync.as_ref().is_some_and(|sync| !sync.list_newer_sources().is_empty())
    }

    /// Returns whether the claims since the sync that has `verified` a tip no longer permit its adoption.
    pub(super) fn rules_out(&self, verified: Option<&VerifiedChain>) -> bool {
        verified
            .zip(self.sync.as_ref())
            .is_some_and(|(verified, sync)| !sync.permits_adoption(verified.tip().hash))
    }

    /// Returns the monitors' challenges that the latest sync has got.
    pub(super) fn list_challenges(&self) -> Vec<Challenge> {
        self.sync.as_ref().map_or_else(Vec::new, |sync| sync.evidence().list_challenges())
    }

    /// Ends the latest sync. Returns the addresses for the next one in draw order, and what that takes over.
    ///
    /// With the same `list`, the draw continues. A new one is drawn afresh, after the claimants, listed or not.
    pub(super) fn draw_peers(
        &mut self,
        list: &PeerList,
        generator: &mut StdRng,
    ) -> (Vec<PeerAddress>, Inheritance) {
        let previous = self.sync.take();
        let evidence = previous.as_ref().map(|sync| sync.evidence());
        let mut claims = evidence.map_or_else(Vec::new, |evidence| evidence.list_standing_claims());
        let mut heard_machines = evidence.map_or_else(Vec::new, |evidence| evidence.list_heard_machines());
        heard_machines.append(&mut self.heard_machines);
        let drawn_peers = evidence.into_iter().flat_map(|evidence| evidence.list_drawn_peers());
        let mut drawn_keys = Vec::from_iter(drawn_peers.map(|(_, peer)| peer.candidate.key));
        if let Some((key, claim)) = self.polled_claim.take() {
            (drawn_keys, claims, self.additional_peer_count) = (vec![key], claim.into_iter().collect(), 1);
        }
        let is_listed = |key: &PublicKey| list.peers.iter().any(|peer| peer.key == *key);
        if self.list_version.replace(list.version).is_some_and(|version| version != list.version) {
            // Otherwise a new list would let an unattested call forget a peer that it has not heard.
            let must_be_heard = |key: &PublicKey| !list.roles.monitors.is_empty() && is_listed(key);
            drawn_keys.retain(|key| must_be_heard(key) || claims.iter().any(|claim| claim.key() == *key));
            self.additional_peer_count = drawn_keys.len();
        }
        let mut drawn = draw_peers(&list.peers, generator);
        let delisted =
            self.addresses.iter().filter(|peer| drawn_keys.contains(&peer.key) && !is_listed(&peer.key));
        drawn.extend(delisted.cloned());
        drawn.sort_by_key(|peer| drawn_keys.iter().position(|key| *key == peer.key).unwrap_or(usize::MAX));
        self.addresses.clone_from(&drawn);
        (drawn, Inheritance { drawn_keys, claims, heard_machines })
    }
}
