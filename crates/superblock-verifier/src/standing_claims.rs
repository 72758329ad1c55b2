//! The claims that one sync passes to the next sync of the same call.

use superblock_chain::{Consensus, Hash, Header};
use superblock_wire::{Claim, ClaimDetails, Complaint, KnownTip, PublicKey};

use crate::{
    Endpoint, Evidence, KnownTipRecord, PeerIndex, RequestId, StatedTip, Tip, evidence::list_claim_ancestors,
    tip::NamedBlock,
};

/// An authentic claim that an earlier sync has not refuted.
#[derive(Clone, Debug)]
pub struct StandingClaim {
    key: PublicKey,
    header: Header,
    hash: Hash,
    ancestors: [NamedBlock; 5],
    known_tips: Vec<KnownTipRecord>,
    lacks_known_tips: bool,
    complaint: Option<Box<Complaint>>,
    /// Whether its claimant has been promoted, and not drawn.
    is_promoted: bool,
}

/// An undrawn machine that has answered earlier in the call. Each draw and each lookup renumbers the machines of a key, so it has no index.
#[derive(Clone, Copy, Debug)]
pub struct HeardMachine {
    /// The key of its node.
    pub key: PublicKey,
    /// The heaviest tip that it has stated, if any.
    pub tip: Option<StatedTip>,
}

impl StandingClaim {
    /// Returns the `claim` that the peer with `key` has authenticated before a sync, unless its header is invalid.
    pub fn new(
        consensus: &Consensus,
        key: PublicKey,
        claim: &Claim,
        details: Option<&ClaimDetails>,
    ) -> Option<Self> {
        let tip = Tip::new(consensus, claim.tip.header, claim.tip.compute_hash()).ok()?;
        Some(Self {
            key,
            header: *tip.header(),
            hash: tip.block.hash,
            ancestors: list_claim_ancestors(consensus, claim, details),
            known_tips: Vec::new(),
            lacks_known_tips: false,
            complaint: None,
            is_promoted: false,
        })
    }

    /// Returns this unready claim with the `known_tips` that its signature covers.
    pub fn with_known_tips(self, known_tips: &[KnownTip]) -> Self {
        Self {
            known_tips: KnownTipRecord::parse_list(known_tips, None).collect(),
            lacks_known_tips: known_tips.is_empty(),
            ..self
        }
    }

    /// Returns this claim with the form in which a sync forwards it to the monitors.
    pub fn with_complaint(self, complaint: Option<Complaint>) -> Self {
        Self { complaint: complaint.map(Box::new), ..self }
    }

    /// Returns the claimant's key.
    pub fn key(&self) -> PublicKey {
        self.key
    }
}

impl Evidence {
    /// Returns the claims that are not refuted, the inherited ones included.
    pub fn list_standing_claims(&self) -> Vec<StandingClaim> {
        let claims = self.list_valid_claims().map(|claim| {
            let (key, tip) = (self.peers[claim.peer.0].candidate.key, self.get_tip(claim.tip));
            StandingClaim {
                key,
                header: *tip.header(),
                hash: tip.block.hash,
                ancestors: claim.ancestors,
                known_tips: self.list_known_tips(claim).copied().collect(),
                lacks_known_tips: claim.lacks_known_tips && self.awaits_network_tip(claim.peer),
                complaint: claim.complaint.clone(),
                is_promoted: !self.peers[claim.peer.0].is_drawn,
            }
        });
        claims.collect()
    }

    /// Returns the undrawn machines whose tips are still advisory.
    pub fn list_heard_machines(&self) -> Vec<HeardMachine> {
        let describe_machine = |(Endpoint { peer, .. }, tip)| HeardMachine {
            key: self.peers[peer].candidate.key,
            tip: Some(tip),
        };
        let without_tips = self.inherited_machines.iter().filter(|machine| machine.tip.is_none());
        self.list_stated_tips().map(describe_machine).chain(without_tips.copied()).collect()
    }

    pub(crate) fn inherit_claim(&mut self, claim: &StandingClaim) {
        let Some(peer) = self.peers.iter().position(|peer| peer.candidate.key == claim.key) else {
            return assert!(claim.is_promoted, "the drawn claimant {:?} is no candidate", claim.key);
        };
        match claim.is_promoted {
            true => self.peers[peer].is_promoted = true,
            false => (0..=peer).for_each(|index| self.mark_drawn(PeerIndex(index))),
        }
        let tip =
            self.insert_tip(claim.header, claim.hash).expect("an earlier sync has validated the header");
        let index = self.insert_claim(PeerIndex(peer), tip, claim.ancestors, RequestId::default());
        self.claims[index]
            .known_tips
            .extend(claim.known_tips.iter().map(|known| KnownTipRecord { replica: None, ..*known }));
        self.claims[index].lacks_known_tips |= claim.lacks_known_tips;
        self.claims[index].complaint.clone_from(&claim.complaint);
        (self.claims[index].is_inherited, self.claims[index].is_late) = (true, false);
    }
}
