//! Detects that the device has begun to deny this process its network, as a firewall or a VPN's kill switch does. The
//! routes remain then. A carrier or an address that is denied from the start counts as unroutable instead.
//!
//! The denial of a machine's first packet can be either. So the session then probes a machine that was permitted.

use std::{collections::BTreeSet, io, net::IpAddr};

use futures_util::FutureExt;
use superblock_client_core::sync::Endpoint;
use superblock_wire::Host;

use super::{Session, dial::open_stream};

#[derive(Default)]
pub(super) struct FirewallMonitor {
    /// The machines to which a datagram has been sent without an error.
    permitted_datagram_endpoints: BTreeSet<Endpoint>,
    /// The machines whose last datagram was denied.
    denied_datagram_endpoints: BTreeSet<Endpoint>,
    /// The machines with a connect that completed, or ended otherwise than by a denial.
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

    /// Records that a connect to `endpoint` has completed.
    pub(super) fn record_connect(&mut self, endpoint: Endpoint) {
        self.permitted_connect_endpoints.insert(endpoint);
    }

    /// Records the `error` of a connection to `endpoint`. Returns whether it is a local failure.
    pub(super) fn record_connection_error(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
        self.permitted_connect_endpoints.extend((!is_denied).then_some(endpoint));
        is_denied && self.permitted_connect_endpoints.contains(&endpoint)
    }
}

/// Returns whether `host` is a loopback address, a private one, and of IPv6. A firewall can treat each class differently.
fn classify_host(host: &Host) -> [bool; 3] {
    match host {
        Host::Ip(address) => match address.to_canonical() {
            IpAddr::V4(address) => {
                [address.is_loopback(), address.is_private() || address.is_link_local(), false]
            }
            IpAddr::V6(address) => {
                [address.is_loopback(), address.is_unique_local() || address.is_unicast_link_local(), true]
            }
        },
        Host::Name(_) => [false; 3],
    }
}

fn is_denial(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::PermissionDenied
}

impl Session {
    /// Returns the one of `permitted_endpoints` whose address class is nearest to that of `endpoint`.
    fn select_probe_endpoint(
        &self,
        endpoint: Endpoint,
        permitted_endpoints: &BTreeSet<Endpoint>,
    ) -> Option<Endpoint> {
        let classify_endpoint = |endpoint| classify_host(&self.directory.get_target(endpoint).host);
        let class = classify_endpoint(endpoint);
        permitted_endpoints.iter().copied().min_by_key(|other| {
            let other_class = classify_endpoint(*other);
            [0, 1, 2].map(|index| class[index] != other_class[index])
        })
    }

    /// Returns whether `error` is the denial of a datagram to `endpoint`, and an empty one to a permitted machine is denied
    /// too. The traffic budget has counted the first, which did not leave.
    pub(super) fn probe_datagram_denial(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        if is_denial(error)
            && let Some(other) =
                self.select_probe_endpoint(endpoint, &self.firewall.permitted_datagram_endpoints)
            && let Some(socket) = &mut self.datagram_socket
        {
            return socket.send_datagram(self.directory.get_target(other), &[]).is_err();
        }
        false
    }

    /// Like [`Self::probe_datagram_denial`], for a connect. The system call reports a denial, so the probe ends at once.
    pub(super) fn probe_connect_denial(&self, endpoint: Endpoint, error: &io::Error) -> bool {
        if is_denial(error)
            && let Some(other) =
                self.select_probe_endpoint(endpoint, &self.firewall.permitted_connect_endpoints)
            && let Some(proxy_password) = self.proxy_password
        {
            let target = self.directory.get_target(other);
            let probe = open_stream(&self.environment, target, proxy_password);
            return probe.now_or_never().is_some_and(|result| result.is_err_and(|error| is_denial(&error)));
        }
        false
    }
}
