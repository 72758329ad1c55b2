//! The `key@host:port` form of a peer.

use std::{
    collections::BTreeSet,
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    num::NonZeroU16,
    str::FromStr,
};

use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{KeyPair, ParseKeyError, PublicKey, SigningKey, parse_keys};

const MAXIMUM_NAME_LENGTH: usize = 253;
const MAXIMUM_LABEL_LENGTH: usize = 63;

/// An IP address or a DNS name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Host {
    /// An IPv4 or IPv6 address. The text form of IPv6 is in brackets.
    Ip(IpAddr),
    /// A DNS name in lower case.
    Name(String),
}

/// Where a node listens and the key that it must prove. Every format uses `key@host:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, SerializeDisplay, DeserializeFromStr)]
pub struct PeerAddress {
    /// The node's public key.
    pub key: PublicKey,
    /// The key of the node's signed claims. Its 64 digits follow those of `key`.
    pub signing_key: Option<SigningKey>,
    /// The node's host.
    pub host: Host,
    /// The node's TCP and UDP port.
    pub port: u16,
}

/// The text is not a peer address.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ParsePeerError {
    #[error("peer {0:?} does not have the form key@host:port")]
    Form(String),
    #[error("peer has an invalid key, which has 64 digits, or 128 with the signing key: {0}")]
    Key(ParseKeyError),
    #[error(
        "peer has the invalid host {0:?}: expected a DNS name, an IPv4 address or an IPv6 address in brackets"
    )]
    Host(String),
    #[error("peer has the invalid port {0:?}: expected 1 to 65535")]
    Port(String),
    #[error(
        "peer has the URL {0:?}: expected host:port, because only an entry can have a ws:// or wss:// address"
    )]
    UnexpectedUrl(String),
    #[error("entry has the invalid URL {url:?}: {cause}")]
    Url { url: String, cause: String },
}

impl PeerAddress {
    /// Returns the address of the node with `key` that listens on `socket_address`.
    pub fn new(key: PublicKey, socket_address: SocketAddr) -> Self {
        Self { key, signing_key: None, host: Host::Ip(socket_address.ip()), port: socket_address.port() }
    }

    /// Like [`Self::new`], with both public keys of `key_pair`.
    pub fn from_key_pair(key_pair: &KeyPair, socket_address: SocketAddr) -> Self {
        Self { signing_key: Some(key_pair.signing_key()), ..Self::new(key_pair.public_key(), socket_address) }
    }

    /// Returns the form that nodes exchange with each other.
    pub fn remove_signing_key(self) -> Self {
        Self { signing_key: None, ..self }
    }

    /// Returns the text before the `@`.
    pub(crate) fn format_keys(&self) -> String {
        format!("{}{}", self.key, self.signing_key.map(|key| key.to_string()).unwrap_or_default())
    }

    /// Returns the IP address and port, unless the host is a name.
    pub fn to_socket_address(&self) -> Option<SocketAddr> {
        match self.host {
            Host::Ip(ip_address) => Some(SocketAddr::new(ip_address, self.port)),
            Host::Name(_) => None,
        }
    }
}

/// Returns the number of distinct keys in `addresses`: the replicas of a key are one peer.
pub fn count_peers(addresses: &[PeerAddress]) -> usize {
    addresses.iter().map(|address| address.key).collect::<BTreeSet<_>>().len()
}

/// A numeric last label is refused, because resolvers read names such as `10.1` as IPv4 addresses.
fn is_dns_name(text: &str) -> bool {
    let name = text.strip_suffix('.').unwrap_or(text);
    let is_label = |label: &str| {
        (1..=MAXIMUM_LABEL_LENGTH).contains(&label.len())
            && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_'))
    };
    let is_numeric = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
    name.len() <= MAXIMUM_NAME_LENGTH
        && name.split('.').all(is_label)
        && !name.rsplit('.').next().is_some_and(is_numeric)
}

impl FromStr for Host {
    type Err = ParsePeerError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bracketed_text = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
        if let Some(Ok(ip_address)) = bracketed_text.map(Ipv6Addr::from_str) {
            Ok(Self::Ip(ip_address.into()))
        } else if let Ok(ip_address) = Ipv4Addr::from_str(text) {
            Ok(Self::Ip(ip_address.into()))
        } else if is_dns_name(text) {
            Ok(Self::Name(text.to_ascii_lowercase()))
        } else {
            Err(ParsePeerError::Host(text.to_owned()))
        }
    }
}

impl fmt::Display for Host {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(IpAddr::V4(ip_address)) => write!(formatter, "{ip_address}"),
            Self::Ip(IpAddr::V6(ip_address)) => write!(formatter, "[{ip_address}]"),
            Self::Name(name) => formatter.write_str(name),
        }
    }
}

impl FromStr for PeerAddress {
    type Err = ParsePeerError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let create_form_error = || ParsePeerError::Form(text.to_owned());
        let (key, endpoint) = text.trim().split_once('@').ok_or_else(create_form_error)?;
        if endpoint.contains("://") {
            return Err(ParsePeerError::UnexpectedUrl(endpoint.to_owned()));
        }
        let (host, port) =
            endpoint.rsplit_once(':').filter(|_| !endpoint.ends_with(']')).ok_or_else(create_form_error)?;
        let (key, signing_key) = parse_keys(key).map_err(ParsePeerError::Key)?;
        Ok(Self {
            key,
            signing_key,
            host: host.parse()?,
            port: NonZeroU16::from_str(port).map_err(|_| ParsePeerError::Port(port.to_owned()))?.get(),
        })
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}:{}", self.format_keys(), self.host, self.port)
    }
}
