//! The description of one adversary.

use std::time::Duration;

use superblock_chain::ReadError;
use superblock_client_core::sync::SyncOptions;

use super::{AttestationFault, DatagramFault, Fault, MonitorFault, Strategy};

/// The default number of honest blocks after the fork point.
pub const DEFAULT_FORK_DEPTH: u64 = 50_000;
/// The default fraction of all hash power that an adversary has.
pub const DEFAULT_HASH_SHARE: f64 = 0.3;

/// Describes one adversary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AdversaryOptions {
    /// The strategy. [`Strategy::Mixed`] is resolved with `seed` as the index.
    pub strategy: Strategy,
    /// Selects the fork and the variant.
    pub seed: u64,
    /// The number of honest blocks after the fork point; a shorter chain forks at genesis.
    pub fork_depth: u64,
    /// The adversary's fraction of all hash power, above 0 and below 0.5.
    pub hash_share: f64,
    /// Whether a valid fork keeps blocks that luck puts at or above the honest work.
    pub may_outmine: bool,
    /// The least lead of a padded higher claim, in honest blocks.
    pub minimum_lead_blocks: u64,
    /// The client's request timeout, which late responses just meet.
    pub client_timeout: Duration,
    /// Replaces the fault that the seed selects.
    pub fault: Option<Fault>,
    /// Replaces the datagram fault that the seed selects. The seed selects none if `fault` is set.
    pub datagram_fault: Option<DatagramFault>,
    /// Replaces the seed's choice of whether claims name honest blocks as their ancestors. The fork's own
    /// proof refutes such a claim, so no client adopts it, with or without an honest peer.
    pub has_forged_ancestors: Option<bool>,
    /// Replaces the attestation fault that the seed selects.
    pub attestation_fault: Option<AttestationFault>,
    /// What it attests if it is listed as a monitor.
    pub monitor_fault: MonitorFault,
    /// Whether its node sends the monitors false complaints about the other peers.
    pub forges_complaints: bool,
}

impl AdversaryOptions {
    /// Returns the options of a 30% miner that forks 50,000 blocks deep.
    pub fn new(strategy: Strategy, seed: u64) -> Self {
        Self {
            strategy,
            seed,
            fork_depth: DEFAULT_FORK_DEPTH,
            hash_share: DEFAULT_HASH_SHARE,
            may_outmine: false,
            minimum_lead_blocks: 1,
            client_timeout: SyncOptions::default().request_timeout,
            fault: None,
            datagram_fault: None,
            has_forged_ancestors: None,
            attestation_fault: None,
            monitor_fault: MonitorFault::Mixed,
            forges_complaints: false,
        }
    }

    /// Returns the options of `node_count` hostile nodes. They share one fork, except under
    /// [`Strategy::Mixed`]. Under a strategy that only describes a chain, they answer every request.
    pub fn list_for_nodes(strategy: Strategy, seed: u64, node_count: usize) -> Vec<Self> {
        let fault = (!strategy.has_fault()).then_some(Fault::None);
        let get_options = |index| Self { fault, ..Self::new(strategy, seed.wrapping_add(index)) };
        match strategy {
            Strategy::Mixed => (0..node_count as u64).map(get_options).collect(),
            _ => get_options(0).list_for_shared_fork(node_count),
        }
    }

    /// Returns the options of `node_count` nodes that serve this fork. They alternate between its roles, if it has any.
    pub fn list_for_shared_fork(self, node_count: usize) -> Vec<Self> {
        let role_count = if self.strategy == Strategy::SharedCheapTip { 2 } else { 1 };
        (0..node_count as u64).map(|index| Self { seed: self.seed ^ (index % role_count), ..self }).collect()
    }

    /// Returns the flags of `superblock hostile-node` for the options that it can set.
    pub fn build_arguments(&self) -> Vec<String> {
        let values = [
            ("--strategy", self.strategy.to_string()),
            ("--seed", self.seed.to_string()),
            ("--fork-depth", self.fork_depth.to_string()),
            ("--hash-share", self.hash_share.to_string()),
            ("--monitor-fault", self.monitor_fault.to_string()),
        ];
        let fault = self.fault.map(|fault| ("--fault", fault.to_string()));
        let datagram_fault = self.datagram_fault.map(|fault| ("--datagram-fault", fault.to_string()));
        let ancestors = self.has_forged_ancestors.map(|value| ("--forged-ancestors", value.to_string()));
        let values = values.into_iter().chain(fault).chain(datagram_fault).chain(ancestors);
        let values =
            values.chain(self.attestation_fault.map(|fault| ("--attestation-fault", fault.to_string())));
        let switches = self.forges_complaints.then(|| "--forge-complaints".to_owned());
        values.flat_map(|(flag, value)| [flag.to_owned(), value]).chain(switches).collect()
    }
}

/// An adversary cannot be built.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum BuildError {
    #[error("hash share is {0}, expected above 0 and below 0.5")]
    HashShare(f64),
    #[error("fork depth is 0, expected at least 1")]
    ForkDepth,
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// Checks the range of an adversary's share of the total hash rate.
pub fn check_hash_share(hash_share: f64) -> Result<(), BuildError> {
    (hash_share > 0.0 && hash_share < 0.5).then_some(()).ok_or(BuildError::HashShare(hash_share))
}
