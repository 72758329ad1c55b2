//! Tells the errors of the device from those of a peer. A failure without an error is left to the verifier's control requests.

use std::{collections::BTreeSet, io, net::IpAddr};

use superblock_client_core::sync::{ConnectionFailure, Endpoint};
use superblock_net::{dial::is_resource_exhaustion, transport::TransportError};
use superblock_wire::Host;

/// The machines to which the operating system has accepted a packet. A later denial is the device's failure, as from a
/// firewall or a lost route. An address class or a carrier that is denied from the start counts as unreachable instead.
#[derive(Default)]
pub(super) struct AcceptedTargets {
    pub(super) datagram_endpoints: BTreeSet<Endpoint>,
    /// Those of them whose last datagram was a local failure.
    pub(super) denied_endpoints: BTreeSet<Endpoint>,
    /// A connect counts once it has completed, or has ended otherwise than by a denial.
    pub(super) connect_endpoints: BTreeSet<Endpoint>,
}

impl AcceptedTargets {
    /// Returns whether the `error` of a datagram to `endpoint` is a local failure.
    pub(super) fn is_datagram_error_local(&self, endpoint: Endpoint, error: &io::Error) -> bool {
        use io::ErrorKind::*;
        let is_denied = matches!(
            error.kind(),
            PermissionDenied | NetworkDown | NetworkUnreachable | HostUnreachable | AddrNotAvailable
        );
        (is_denied && self.datagram_endpoints.contains(&endpoint))
            || error.kind() == WouldBlock
            || is_resource_exhaustion(error)
    }

    /// Records the `error` of a connection to `endpoint`, and returns whether it is a local failure.
    pub(super) fn record_connection_error(&mut self, endpoint: Endpoint, error: &io::Error) -> bool {
        let is_denied = error.kind() == io::ErrorKind::PermissionDenied;
        self.connect_endpoints.extend((!is_denied).then_some(endpoint));
        (is_denied && self.connect_endpoints.contains(&endpoint))
            || error.kind() == io::ErrorKind::NetworkDown
    }
}

/// Returns whether `host` is a loopback address, a private one, and of IPv6. A firewall can treat each class differently.
pub(super) fn classify_host(host: &Host) -> [bool; 3] {
    let Host::Ip(address) = host else { return [false; 3] };
    match address.to_canonical() {
        IpAddr::V4(address) => {
            [address.is_loopback(), address.is_private() || address.is_link_local(), false]
        }
        IpAddr::V6(address) => {
            [address.is_loopback(), address.is_unique_local() || address.is_unicast_link_local(), true]
        }
    }
}

pub(super) fn classify_error(error: &TransportError) -> ConnectionFailure {
    match error {
        TransportError::Io(error) if is_resource_exhaustion(error) => ConnectionFailure::Local,
        TransportError::Io(error) if is_unreachable(error) => ConnectionFailure::Unreachable,
        TransportError::MessageTooLong { .. } | TransportError::Authentication => ConnectionFailure::Corrupt,
        TransportError::HandshakeRefused => ConnectionFailure::WrongKey,
        _ => ConnectionFailure::Reset,
    }
}

/// Returns whether a connect failed with `error` because nothing listens or there is no route.
pub fn is_unreachable(error: &io::Error) -> bool {
    use io::ErrorKind::*;
    matches!(
        error.kind(),
        ConnectionRefused | HostUnreachable | NetworkUnreachable | AddrNotAvailable | NotFound
    )
}
