//! Why no peer of a session answered.

use std::{
    io::ErrorKind,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use superblock_wire::transport::{ByteCounter, TransportError};

use super::Session;
use crate::sync::CLOCK_POLL_INTERVAL;

/// A shorter silence can be a slow link.
const MINIMUM_SILENCE: Duration = Duration::from_secs(2);
/// A running call names the cause after this time, which exceeds the window of a peer.
const EARLY_DIAGNOSIS_DELAY: Duration = Duration::from_secs(5);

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
}

impl NetworkFailure {
    /// Returns the stable, machine-readable name.
    pub fn get_code(&self) -> &'static str {
        match self {
            Self::NoNetwork => "no_network",
            Self::CaptivePortal => "captive_portal",
            Self::ProxyUnreachable => "proxy_unreachable",
        }
    }
}

/// The failed connections of a session.
#[derive(Default)]
pub(super) struct FailureCounts {
    /// Whether Noise has authenticated a peer, which shows that the network works.
    pub(super) has_message: bool,
    total_count: usize,
    /// The replies that were no Noise message of the peer.
    foreign_reply_count: usize,
    /// Without a proxy, this shows that a host was reached.
    has_refusal: bool,
    /// With a proxy, this is its reply about a peer, so the proxy works.
    has_unreachable_host: bool,
}

impl FailureCounts {
    pub(super) fn record_lookup_failure(&mut self) {
        self.total_count += 1;
    }

    pub(super) fn record_error(&mut self, error: &TransportError) {
        self.total_count += 1;
        match error {
            TransportError::MessageTooLong { .. } | TransportError::Authentication => {
                self.foreign_reply_count += 1
            }
            TransportError::Io(error) => {
                self.has_refusal |= error.kind() == ErrorKind::ConnectionRefused;
                self.has_unreachable_host |= error.kind() == ErrorKind::HostUnreachable;
            }
            _ => {}
        }
    }
}

pub(super) fn lock_counts(counts: &Mutex<FailureCounts>) -> MutexGuard<'_, FailureCounts> {
    counts.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Diagnoses a session in which no peer has answered, also while it runs.
pub(crate) struct NetworkMonitor {
    failures: Arc<Mutex<FailureCounts>>,
    stream_counter: ByteCounter,
    has_proxy: bool,
}

impl Session {
    pub(crate) fn has_proxy(&self) -> bool {
        self.environment.socks5_proxy.is_some()
    }

    pub(crate) fn create_monitor(&self) -> NetworkMonitor {
        NetworkMonitor {
            failures: self.failures.clone(),
            stream_counter: self.stream_counter.clone(),
            has_proxy: self.has_proxy(),
        }
    }
}

impl NetworkMonitor {
    /// For a session that has ended after `duration`. Returns `None` if the peers are the likelier cause.
    pub(crate) fn diagnose_network(&self, duration: Duration) -> Option<NetworkFailure> {
        let FailureCounts {
            has_message,
            total_count,
            foreign_reply_count,
            has_refusal,
            has_unreachable_host,
        } = *lock_counts(&self.failures);
        let has_connected = self.stream_counter.count_bytes() > 0;
        if 2 * foreign_reply_count > total_count && !has_message {
            Some(NetworkFailure::CaptivePortal)
        } else if has_connected || (total_count == 0 && duration < MINIMUM_SILENCE) {
            None
        } else if self.has_proxy {
            (!has_unreachable_host).then_some(NetworkFailure::ProxyUnreachable)
        } else {
            (!has_refusal).then_some(NetworkFailure::NoNetwork)
        }
    }

    /// For a session that has run for `duration`. A proxy that has not refused may still be building a circuit.
    pub(crate) fn diagnose_early(&self, duration: Duration) -> Option<NetworkFailure> {
        let is_due =
            duration >= EARLY_DIAGNOSIS_DELAY && (!self.has_proxy || lock_counts(&self.failures).has_refusal);
        is_due.then(|| self.diagnose_network(duration)).flatten()
    }

    /// Returns once [`Self::diagnose_early`] names a cause.
    pub(crate) async fn wait_for_failure(&self) {
        tokio::time::sleep(EARLY_DIAGNOSIS_DELAY).await;
        while self.diagnose_early(EARLY_DIAGNOSIS_DELAY).is_none() {
            tokio::time::sleep(CLOCK_POLL_INTERVAL).await;
        }
    }
}
