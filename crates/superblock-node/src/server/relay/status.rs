//! What the relay has last heard from the listed peers and monitors, for the status page.

use std::{sync::Arc, time::Duration};

use superblock_chain::{BlockReference, Work};
use superblock_wire::{Marks, PeerAddress, PublicKey};
use tokio::time::Instant;

use super::{Directory, peer::Peer};
use crate::peer_list::Role;

/// A claim of more work counts as unserved if the node has not reached it in this time.
const SERVICE_TIMEOUT: Duration = Duration::from_secs(5);

/// One listed key other than the node's.
#[derive(Clone)]
pub(crate) struct ListedKey {
    /// The first one.
    pub address: PeerAddress,
    /// Whether it answers by UDP, or `None` if it is not probed.
    pub is_responsive: Option<bool>,
    /// The tip and the readiness in its last answer, while it is responsive.
    pub claim: Option<(BlockReference, bool)>,
    /// The node's own tip when that answer arrived.
    pub local_tip: Option<BlockReference>,
    /// Whether it keeps claiming work that the node does not obtain.
    pub is_unserved: bool,
    /// The marks of a responsive monitor whose last attestation was ready.
    pub marks: Option<Marks>,
}

/// The machines that wallets ask.
#[derive(Clone, Default)]
pub(crate) struct ListStatus {
    /// `None` until the server has started.
    pub local_key: Option<PublicKey>,
    pub local_role: Option<Role>,
    pub peers: Vec<ListedKey>,
    pub monitors: Vec<ListedKey>,
}

impl ListStatus {
    pub fn count_peers(&self, is_responsive: Option<bool>) -> usize {
        self.peers.iter().filter(|peer| peer.is_responsive == is_responsive).count()
    }
}

impl Directory {
    pub(in crate::server) fn build_list_status(&self, local_work: Work) -> ListStatus {
        self.probe_requests.request_fast_probes();
        let now = Instant::now();
        let describe_key = |peer: &Arc<Peer>| {
            let has_signing_key = peer.addresses.iter().any(|address| address.signing_key.is_some());
            let is_responsive = (self.local_role.is_some() && has_signing_key).then(|| peer.is_responsive());
            let (statement, local_tip) =
                peer.get_last_statement().filter(|_| is_responsive == Some(true)).unzip();
            let claim = statement.as_ref().map(|statement| statement.get_unverified_claim().0);
            let attestation = statement.as_ref().and_then(|statement| statement.as_attestation());
            let attestation = attestation.map(|signed| signed.get_unverified_attestation());
            ListedKey {
                address: peer.addresses[0].clone(),
                is_responsive,
                claim: claim
                    .map(|claim| (claim.tip.header.to_reference(claim.tip.compute_hash()), claim.is_ready)),
                local_tip,
                is_unserved: claim.is_some()
                    && peer
                        .get_oldest_heavier_claim()
                        .is_some_and(|(time, work)| work > local_work && now >= time + SERVICE_TIMEOUT),
                marks: attestation
                    .filter(|attestation| attestation.claim.is_ready)
                    .map(|attestation| attestation.marks.clone()),
            }
        };
        let [peers, monitors] =
            [Role::Peer, Role::Monitor].map(|role| self.list_role(role).map(describe_key).collect());
        ListStatus { local_key: self.local_key, local_role: self.local_role, peers, monitors }
    }
}
