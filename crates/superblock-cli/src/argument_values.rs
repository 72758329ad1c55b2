//! The values of flags that accept more than their type's own format.

use std::{net::IpAddr, str::FromStr};

use ipnet::IpNet;
use superblock_chain::Hash;

/// Ignores the whitespace around a pasted id or hash.
pub fn parse_hash(text: &str) -> Result<Hash, <Hash as FromStr>::Err> {
    text.trim().parse()
}

/// A network in CIDR notation, or one IP address.
#[derive(Clone, Copy, PartialEq, serde::Deserialize)]
#[serde(try_from = "String")]
pub struct ProxyNetwork(pub IpNet);

impl FromStr for ProxyNetwork {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let result = text.parse().or_else(|_| text.parse().map(|ip: IpAddr| ip.to_canonical().into()));
        result
            .map(Self)
            .map_err(|_| format!("{text:?} is neither an IP address nor a network such as 10.0.0.0/8"))
    }
}

impl TryFrom<String> for ProxyNetwork {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
