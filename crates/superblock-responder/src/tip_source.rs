//! What the responders need of a node.

use std::{sync::Arc, time::Duration};

use superblock_chain::{Hash, ReadError, Work};
use superblock_proof::{BlockChecksum, Prover, Update};
use superblock_wire::{
    Attestation, Claim, ClaimDetails, Complaint, EntryStatus, KnownTip, ProcessId, RelayedAttestations,
    Request, Ticket, encode,
    message::{ShortHash, shorten_hash},
    relay::{RelayRequest, RelayedClaims},
};

use crate::{build_claim, build_details, encode_query_body};

/// The requests at which [`TipSource::get_wait`] can defer a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionStage {
    /// A hello without a cookie.
    Hello,
    /// A request with a cookie that came without a wait.
    Request,
    /// A request with a ticket that is due.
    DueTicket,
}

/// The tips that a node serves. An `Arc<Prover>` is a ready node that serves one tip.
pub trait TipSource {
    /// Returns the prover of the node's tip.
    fn get_current_prover(&self) -> Arc<Prover>;

    /// Returns the prover of `tip`, if the node serves it.
    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        Some(self.get_current_prover()).filter(|prover| shorten_hash(&prover.tip().hash) == *tip)
    }

    /// Returns false while the node is catching up.
    fn is_ready(&self) -> bool {
        true
    }

    /// Returns whether clients should take their claims through a relay.
    fn is_busy(&self) -> bool {
        false
    }

    /// Returns the time for which the responders defer a client that accepts waits. A node whose decision has a state
    /// makes it before it calls them.
    fn get_wait(&self, _stage: AdmissionStage) -> Duration {
        Duration::ZERO
    }

    /// Returns the tips that the node knows of, in any order. The responders name those that are heavier than an unready claim.
    fn list_known_tips(&self) -> Vec<KnownTip> {
        Vec::new()
    }

    /// Returns the most work that the node has named in a known tip lately. If that exceeds a ready claim, the responders
    /// state it, and so withdraw those tips.
    fn get_named_work(&self) -> Work {
        0
    }

    /// Returns the id that the responders send with known tips and withdrawals.
    fn get_process_id(&self) -> ProcessId {
        ProcessId::default()
    }

    /// Returns the version of the signed list, or 0.
    fn get_list_version(&self) -> u64 {
        0
    }

    /// Returns [`Self::get_named_peer_list`] with its roles.
    fn get_peer_list_with_roles(&self) -> Option<Vec<u8>> {
        self.get_named_peer_list()
    }

    /// Returns the newest signed list of peers without its roles, if it names its network.
    fn get_named_peer_list(&self) -> Option<Vec<u8>> {
        None
    }

    /// Returns whether the node's pool has the transaction with this id.
    fn is_pending(&self, _id: &Hash) -> bool {
        false
    }

    /// Returns the claims of the named peers. A source that cannot answer at once handles such requests itself.
    fn relay_claims(&self, _request: &RelayRequest) -> RelayedClaims {
        RelayedClaims::default()
    }

    /// Like [`Self::relay_claims`], for the attestations of the named monitors.
    fn relay_attestations(&self, _request: &RelayRequest) -> RelayedAttestations {
        RelayedAttestations::default()
    }

    /// Returns the node's statement, if it is a monitor.
    fn build_attestation(&self) -> Option<Attestation> {
        None
    }

    /// Takes a client's unverified `complaint`. Only a monitor has a use for it.
    fn add_complaint(&self, _complaint: &Complaint) {}

    /// Returns the claim for the node's tip.
    fn get_claim(&self) -> (Claim, ClaimDetails) {
        let prover = self.get_current_prover();
        (build_claim(&prover, self.is_ready()), build_details(&prover, self.get_list_version()))
    }

    /// Returns the encoded [`Update`] for `tip`, unless that is unavailable now. It may be incremental if `checksum` matches.
    /// `rounded_height` is a client's input.
    fn find_update(
        &self,
        tip: &ShortHash,
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Option<Arc<[u8]>> {
        let prover = self.find_prover(tip)?;
        let rounded_height = Update::round_height(prover.view().consensus(), rounded_height);
        Some(encode(&Update::build_for_checksum(&prover, rounded_height, checksum).ok()?).into())
    }

    /// Returns [`encode_query_body`] for `tip`, if the node serves that tip and `request` has a body.
    fn find_query_body(&self, tip: &ShortHash, request: &Request) -> Option<Vec<u8>> {
        encode_query_body(&*self.find_prover(tip)?, request).ok()?
    }
}

impl TipSource for Arc<Prover> {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.clone()
    }
}

/// Returns the encoded [`Update`] for `stored_height`, rounded.
pub fn encode_update(prover: &Prover, stored_height: u64) -> Result<Arc<[u8]>, ReadError> {
    let rounded_height = Update::round_height(prover.view().consensus(), stored_height);
    Ok(encode(&Update::build(prover, rounded_height)?).into())
}

/// Returns the status of `source`.
pub fn build_status(source: &dyn TipSource, ticket: Ticket) -> EntryStatus {
    EntryStatus {
        ticket,
        list_version: source.get_list_version(),
        is_busy: source.is_busy(),
        is_ready: source.is_ready(),
        tip: shorten_hash(&source.get_current_prover().tip().hash),
        work: source.get_current_prover().tip().work,
        is_attesting: false,
    }
}
