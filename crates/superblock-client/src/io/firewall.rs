//! Detects that the device has begun to deny this process its network, as a firewall or a VPN's kill switch does. The
//! routes remain then. A carrier or an address that is denied from the start counts as unroutable instead.

use std::{collections::BTreeSet, io};

use crate::sync::Endpoint;

#[derive(Default)]
pub(super) struct FirewallMonitor {
    /// The machines to which a datagram has been sent without an error.
    permitted_datagram_endpoints: BTreeSet<Endpoint>,
    /// The machines whose last datagram was denied.
    denied_datagram_endpoints: BTreeSet<Endpoint>,
    /// The machines with a connection that ended otherwise than by a denial.
    permitted_connect_endpoints: BTreeSet<Endpoint>,
    /// Whether one of `permitted_datagram_endpoints` has been denied since the last sent datagram.
    is_blocked: bool,
}

impl FirewallMonitor {
    /// Records a datagram to `endpoint` that had no error. Returns whether the previous one was denied.
    pub(super) fn record_datagram(&mut self, endpoint: Endpoint) -> bool {
        self.is_blocked = false;
        self.permitted_datagram_endpoints.insert(endpoint);
        self.denied_datagram_endpoints.remove(&endpoint)
    }

    /// Records the `error` of a datagram to `endpoint`. Returns whether it is a local failure.
    pub(super) fn record_datagram_error(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        use io::ErrorKind::*;
        if !matches!(error.kind(), PermissionDenied | NetworkDown | NetworkUnreachable) {
            return false;
        }
        self.denied_datagram_endpoints.insert(endpoint);
        self.is_blocked |= self.permitted_datagram_endpoints.contains(&endpoint);
        self.is_blocked
    }

    /// Records the `error` of a connection to `endpoint`. Returns whether it is a local failure.
    pub(super) fn record_connection_error(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
        self.permitted_connect_endpoints.extend((!is_denied).then_some(endpoint));
        is_denied && self.permitted_connect_endpoints.contains(&endpoint)
    }
}
