//! What a running call reports.

use std::time::Duration;

/// The likely cause of a call in which no peer answered. It is a hint for the user: nothing proves it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant")]
pub enum NetworkFailure {
    #[error("no host could be reached: the device seems to be offline")]
    NoNetwork,
    #[error("another host answered in place of the peers: the network may need a sign-in")]
    CaptivePortal,
    #[error("the proxy is not running or opens no connection")]
    ProxyUnreachable,
    #[error("no entry has answered, and a browser can reach no other node")]
    NoEntry,
}

impl NetworkFailure {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::NoNetwork => "no_network",
            Self::CaptivePortal => "captive_portal",
            Self::ProxyUnreachable => "proxy_unreachable",
            Self::NoEntry => "no_entry",
        }
    }
}

/// A step of a running sync. It never carries a tip, because none is verified yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// The current phase. A restart begins again at [`Phase::Connecting`].
    pub phase: Phase,
    /// The peers that have answered.
    pub answered_peer_count: usize,
    /// The bytes of their messages.
    pub received_byte_count: u64,
    /// The likely cause if no peer has answered for 5 s. A portal is named sooner, and only it ends the call.
    pub network_failure: Option<NetworkFailure>,
    /// Set when loaded nodes have told the call to wait for so long. It sends nothing meanwhile.
    pub expected_wait: Option<Duration>,
}

/// The phases of a sync, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Phase {
    /// No peer has answered yet.
    #[default]
    Connecting,
    /// Replies are being downloaded and verified.
    Verifying,
    /// Peers are being asked for a payment proof.
    Confirming,
    /// The state is being written.
    Saving,
}
