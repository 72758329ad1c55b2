//! Why no peer of a session answered.

use std::{collections::BTreeMap, io::ErrorKind, time::Duration};

use superblock_client_core::{
    sync::{CLOCK_POLL_INTERVAL, ConnectionFailure},
    wallet,
};
use superblock_net::transport::{ByteCounter, TransportError};
use tokio::{sync::watch, time::sleep};

use super::failures::classify_error;
use crate::NetworkFailure;

/// A shorter silence can be a slow link.
const MINIMUM_SILENCE: Duration = Duration::from_secs(2);
/// A running call names the cause of a silence after this time, which exceeds the window of a peer.
const EARLY_DIAGNOSIS_DELAY: Duration = Duration::from_secs(5);
/// Foreign replies from so many peers, or from most of a shorter list, confirm a portal. Fewer may be hostile.
const PORTAL_PEER_COUNT: usize = 12;

/// What the connections to one peer have shown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Contact {
    Pending,
    /// The name or the route is missing, or the port is closed. That cost the peer nothing.
    Unreachable,
    Failed,
    /// A reply was no Noise message of the peer.
    ForeignReply,
}

/// The connections of a session.
#[derive(Default)]
pub(super) struct ContactLog {
    /// Whether a peer has answered, which shows that the network works.
    pub(super) has_answer: bool,
    /// Whether actions wait for a lookup. That time is no silence.
    pub(super) has_pending_lookup: bool,
    /// By peer.
    pub(super) contacts: BTreeMap<usize, Contact>,
    /// Without a proxy, this shows that a host was reached.
    has_refusal: bool,
    /// With a proxy, this is its reply about a peer, so the proxy works.
    has_unreachable_host: bool,
}

impl ContactLog {
    pub(super) fn record_contact(&mut self, peer: usize, contact: Contact) {
        self.contacts
            .entry(peer)
            .and_modify(|previous| *previous = contact.max(*previous))
            .or_insert(contact);
    }

    pub(super) fn record_error(&mut self, peer: usize, error: &TransportError) {
        if let TransportError::Io(error) = error {
            self.has_refusal |= error.kind() == ErrorKind::ConnectionRefused;
            self.has_unreachable_host |= error.kind() == ErrorKind::HostUnreachable;
        }
        let contact = match classify_error(error) {
            ConnectionFailure::Unreachable => Contact::Unreachable,
            ConnectionFailure::Corrupt => Contact::ForeignReply,
            _ => Contact::Failed,
        };
        self.record_contact(peer, contact);
    }

    pub(super) fn count_peers(&self, contact: Contact) -> usize {
        self.contacts.values().filter(|other| **other == contact).count()
    }

    pub(super) fn is_portal_likely(&self) -> bool {
        let routed_count = self.contacts.len() - self.count_peers(Contact::Unreachable);
        !self.has_answer && 2 * self.count_peers(Contact::ForeignReply) > routed_count
    }
}

/// Diagnoses a session in which no peer has answered, also while it runs.
pub struct NetworkMonitor {
    pub(super) log: watch::Sender<ContactLog>,
    pub(super) stream_counter: ByteCounter,
    pub(super) peer_count: usize,
    pub(super) has_proxy: bool,
    pub(super) has_websocket_entries: bool,
}

impl NetworkMonitor {
    /// Returns whether waiting cannot help until the user signs in.
    pub(super) fn is_portal_confirmed(&self) -> bool {
        let log = self.log.borrow();
        log.is_portal_likely()
            && log.contacts.len() >= PORTAL_PEER_COUNT.min(self.peer_count)
            && log.count_peers(Contact::ForeignReply) >= PORTAL_PEER_COUNT.min(self.peer_count / 2 + 1)
    }
}

impl wallet::NetworkMonitor for NetworkMonitor {
    fn record_answer(&self) {
        self.log.send_if_modified(|log| !std::mem::replace(&mut log.has_answer, true));
    }

    fn has_answer(&self) -> bool {
        self.log.borrow().has_answer
    }

    fn diagnose_network(&self, duration: Duration) -> Option<NetworkFailure> {
        let log = self.log.borrow();
        let has_connected = log.has_answer || self.stream_counter.count_bytes() > 0;
        let has_failure = log.count_peers(Contact::Pending) < log.contacts.len();
        if log.is_portal_likely() && 3 * log.count_peers(Contact::ForeignReply) > log.contacts.len() {
            Some(NetworkFailure::CaptivePortal)
        } else if has_connected || (!has_failure && duration < MINIMUM_SILENCE) {
            None
        } else if self.has_proxy {
            (!log.has_unreachable_host).then_some(NetworkFailure::ProxyUnreachable)
        } else {
            (!log.has_refusal).then_some(NetworkFailure::NoNetwork)
        }
    }

    /// A proxy that has not refused may still be building a circuit.
    fn diagnose_early(&self, duration: Duration) -> Option<NetworkFailure> {
        let is_due = duration >= EARLY_DIAGNOSIS_DELAY && (!self.has_proxy || self.log.borrow().has_refusal);
        self.diagnose_network(duration).filter(|failure| match failure {
            // Hostile peers can reply sooner than honest ones, and a proxy that rejects every peer can pass a WebSocket.
            NetworkFailure::CaptivePortal => {
                let has_alternative =
                    self.has_websocket_entries || self.log.borrow().count_peers(Contact::Pending) > 0;
                self.is_portal_confirmed() && (is_due || !has_alternative)
            }
            _ => is_due,
        })
    }

    async fn wait_for_failure(&self) {
        let mut duration = Duration::ZERO;
        while self.diagnose_early(duration).is_none() {
            sleep(CLOCK_POLL_INTERVAL).await;
            if !self.log.borrow().has_pending_lookup {
                duration += CLOCK_POLL_INTERVAL;
            }
        }
    }
}
