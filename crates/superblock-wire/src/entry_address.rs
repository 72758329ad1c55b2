//! The address of an entry: `key@host:port`, `key@ws://host:port` or `key@wss://host/path`.

use std::{fmt, str::FromStr};

use http::Uri;
use serde_with::{DeserializeFromStr, SerializeDisplay};

use crate::{ParsePeerError, PeerAddress};

/// The size limit of a WebSocket message, in both directions. The binary messages form one byte stream, which may be split anywhere.
pub const MAXIMUM_WEBSOCKET_MESSAGE_BYTES: usize = 4096;

/// What a WebSocket URL has besides its host and port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct WebSocketTarget {
    /// Whether the scheme is `wss`.
    pub uses_tls: bool,
    /// The path and the query, or empty for the path `/`.
    pub path: String,
}

/// Where an entry is reached, and the key that it must prove.
#[derive(Clone, Debug, PartialEq, Eq, SerializeDisplay, DeserializeFromStr)]
pub struct EntryAddress {
    /// The keys, the host and the port.
    pub node: PeerAddress,
    /// With this, the port serves only HTTP or HTTPS.
    pub websocket: Option<WebSocketTarget>,
}

fn get_default_port(uses_tls: bool) -> u16 {
    if uses_tls { 443 } else { 80 }
}

impl EntryAddress {
    /// Returns the address for TCP and UDP, unless this is a WebSocket's.
    pub fn as_direct_address(&self) -> Option<&PeerAddress> {
        self.websocket.is_none().then_some(&self.node)
    }

    /// Returns the text after the `@`. A URL omits its scheme's default port.
    pub fn format_endpoint(&self) -> String {
        let PeerAddress { host, port, .. } = &self.node;
        let Some(WebSocketTarget { uses_tls, path }) = &self.websocket else {
            return format!("{host}:{port}");
        };
        let port = if *port == get_default_port(*uses_tls) { String::new() } else { format!(":{port}") };
        format!("{}://{host}{port}{path}", if *uses_tls { "wss" } else { "ws" })
    }
}

impl From<PeerAddress> for EntryAddress {
    fn from(node: PeerAddress) -> Self {
        Self { node, websocket: None }
    }
}

impl FromStr for EntryAddress {
    type Err = ParsePeerError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let Some((keys, url)) = text.trim().split_once('@').filter(|(_, url)| url.contains("://")) else {
            return text.parse::<PeerAddress>().map(Self::from);
        };
        let create_error = |cause: &str| ParsePeerError::Url { url: url.to_owned(), cause: cause.to_owned() };
        let uri = Uri::from_str(url).map_err(|cause| create_error(&cause.to_string()))?;
        let uses_tls = match uri.scheme_str().map(str::to_ascii_lowercase).as_deref() {
            Some("wss") => true,
            Some("ws") => false,
            _ => return Err(create_error("expected the scheme ws or wss")),
        };
        let authority = uri.authority().map_or("", |authority| authority.as_str());
        if authority.contains('@') || url.contains('#') || !url.is_ascii() {
            return Err(create_error("expected only ASCII characters, no user name and no fragment"));
        }
        let has_port = uri.host() != Some(authority);
        let port = if has_port { String::new() } else { format!(":{}", get_default_port(uses_tls)) };
        let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
        let path = Some(format!("{}{query}", uri.path())).filter(|path| path != "/").unwrap_or_default();
        let node = format!("{keys}@{authority}{port}").parse()?;
        Ok(Self { node, websocket: Some(WebSocketTarget { uses_tls, path }) })
    }
}

impl fmt::Display for EntryAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}@{}", self.node.format_keys(), self.format_endpoint())
    }
}
