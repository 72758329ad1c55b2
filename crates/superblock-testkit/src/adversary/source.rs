//! An adversary's tips as the source of the honest responders.

use std::{sync::Arc, time::Duration};

use superblock_chain::Hash;
use superblock_proof::{BlockChecksum, Prover, Update};
use superblock_responder::TipSource;
use superblock_wire::{
    Attestation, Claim, ClaimDetails, KeyPair, MAXIMUM_LIST_VERSION, RelayedAttestations,
    datagram::SignedClaim,
    encode,
    message::{ShortHash, shorten_hash},
    relay::{RelayRequest, RelayedClaims, shorten_key},
};

use super::{Adversary, AttestationFault, DatagramFault, Fault, hostile_tip::HostileTip};

#[derive(Clone)]
pub(super) struct HostileSource {
    /// The current adversary, followed by those that it replaced.
    adversaries: Vec<Arc<Adversary>>,
    /// The claimed tip of the current adversary.
    pub tip_index: usize,
    /// The keys of a real node. Without them it omits every relayed claim, and the simulator applies its fault.
    pub relay_key_pair: Option<Arc<KeyPair>>,
    /// Its own statement, if it is asked as a monitor.
    pub attestation: Option<Attestation>,
    /// Its reply, if it is asked as an entry.
    pub relayed_attestations: RelayedAttestations,
}

impl HostileSource {
    pub fn new(adversaries: Vec<Arc<Adversary>>) -> Self {
        Self {
            adversaries,
            tip_index: 0,
            relay_key_pair: None,
            attestation: None,
            relayed_attestations: RelayedAttestations::default(),
        }
    }

    pub fn adversary(&self) -> &Arc<Adversary> {
        &self.adversaries[0]
    }

    /// Returns the wait before its relayed claims, or `None` if it sends none.
    pub fn get_relay_delay(&self) -> Option<Duration> {
        self.relay_key_pair
            .as_ref()
            .map_or(Some(Duration::ZERO), |_| self.adversary().relay_fault().get_delay())
    }

    pub fn get_claimed_tip(&self) -> &Arc<HostileTip> {
        &self.adversary().tips[self.tip_index]
    }

    fn find_tip(&self, hash: &ShortHash) -> Option<&Arc<HostileTip>> {
        let mut tips =
            self.adversaries.iter().flat_map(|adversary| adversary.tips.iter().chain(&adversary.decoy));
        tips.find(|tip| shorten_hash(&tip.prover.tip().hash) == *hash)
    }

    /// Returns the tip of a `prover` that this source has returned.
    pub fn get_tip(&self, prover: &Prover) -> &Arc<HostileTip> {
        self.find_tip(&shorten_hash(&prover.tip().hash)).expect("the prover is one of this source's")
    }

    /// Claims the tip after the one with `hash`. Returns false if that is the last one.
    pub fn advance_past(&mut self, hash: &Hash) -> bool {
        let tips = &self.adversary().tips;
        let next_index =
            tips.iter().position(|tip| tip.prover.tip().hash == *hash).map_or(0, |index| index + 1);
        let has_next = next_index < tips.len();
        self.tip_index = next_index.min(tips.len() - 1);
        has_next
    }
}

impl TipSource for HostileSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.get_claimed_tip().history_prover.clone()
    }

    fn find_prover(&self, hash: &ShortHash) -> Option<Arc<Prover>> {
        let adversary = self.adversary();
        let decoy =
            adversary.decoy.as_ref().filter(|_| adversary.datagram_fault() == DatagramFault::OtherTip);
        decoy.or_else(|| self.find_tip(hash)).map(|tip| tip.history_prover.clone())
    }

    fn get_claim(&self) -> (Claim, ClaimDetails) {
        self.get_claimed_tip().claim
    }

    /// A hostile node has no links to other peers, so the only claim that it can fetch is its own.
    fn relay_claims(&self, request: &RelayRequest) -> RelayedClaims {
        let Some(key_pair) = &self.relay_key_pair else { return RelayedClaims::default() };
        let ((claim, details), genesis) =
            (self.get_claim(), self.adversary().honest.consensus().genesis().hash);
        self.adversary().relay_fault().build_reply(request, |position, nonce| {
            let is_own = position
                .is_none_or(|position| request.peers[position] == shorten_key(&key_pair.public_key()));
            is_own.then(|| SignedClaim::sign_batch(&genesis, key_pair, claim, details, &[nonce]).remove(0))
        })
    }

    fn relay_attestations(&self, _: &RelayRequest) -> RelayedAttestations {
        self.relayed_attestations.clone()
    }

    fn build_attestation(&self) -> Option<Attestation> {
        self.attestation.clone()
    }

    fn get_list_version(&self) -> u64 {
        if self.adversary().attestation_fault() == AttestationFault::HugeListVersion {
            MAXIMUM_LIST_VERSION
        } else {
            0
        }
    }

    fn find_update(
        &self,
        hash: &ShortHash,
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Option<Arc<[u8]>> {
        let mut update =
            Update::build_for_checksum(&*self.find_prover(hash)?, rounded_height, checksum).ok()?;
        if self.adversary().fault() == Fault::WithholdAncestry {
            (update.ancestry, update.later_hashes) = (None, Vec::new());
        }
        Some(encode(&update).into())
    }
}
