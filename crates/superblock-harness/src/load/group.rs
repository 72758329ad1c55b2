//! The settings of a group of similar clients.

use std::{fmt::Display, net::UdpSocket, ops::RangeInclusive, time::Duration};

use anyhow::{Context, ensure};
use ipnet::Ipv4Net;
use serde::Deserialize;
use superblock_client_core::sync::SyncOptions;
use superblock_node::duration::deserialize_duration;
use superblock_testkit::link::LinkProfile;

/// Syncs per second, and syncs per burst.
pub const MAXIMUM_RATE: f64 = 1e6;
/// Bounds every duration of a run, so that sums of them cannot overflow.
pub const MAXIMUM_DURATION: Duration = Duration::from_secs(30 * DAY_SECONDS);
const DAY_SECONDS: u64 = 86_400;

/// Clients that arrive at one rate and share their settings.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClientGroup {
    /// The name in the report and in a scenario's events.
    pub name: String,
    /// The initial rate of the Poisson arrivals, in syncs per second.
    pub rate: f64,
    /// The fraction of clients without a stored chain.
    pub fresh_share: f64,
    /// The shortest time since a returning client's last sync. The times are log-uniform.
    #[serde(deserialize_with = "deserialize_duration")]
    pub minimum_offline: Duration,
    /// The longest such time.
    #[serde(deserialize_with = "deserialize_duration")]
    pub maximum_offline: Duration,
    /// The fraction of stored tips that are on a branch that the network abandoned.
    pub abandoned_share: f64,
    /// Such a branch replaces between one and this many blocks.
    pub abandoned_depth: u64,
    /// Replaces the four settings above: returning clients hold a tip that this group adopted.
    pub stored_from: Option<String>,
    /// How far the clients' clocks are ahead.
    pub clock_offset_seconds: i64,
    /// The limit on one attempt.
    #[serde(deserialize_with = "deserialize_duration")]
    pub timeout: Duration,
    /// The attempts that follow an undecided one, each with newly drawn peers.
    pub retry_count: u32,
    /// The pause before each of them.
    #[serde(deserialize_with = "deserialize_duration")]
    pub retry_delay: Duration,
    /// Whether a refusal's `retry_after` replaces `retry_delay`. A refusal without one is then final.
    pub obeys_retry_after: bool,
    /// The peers that a sync asks directly at first.
    pub direct_peer_count: usize,
    /// The supporters, at least 12, that may overrule a stalled claim. By default, never.
    pub supporter_count: usize,
    /// The fraction of clients whose link drops every datagram, unless `link` does so for all.
    pub blocked_udp_share: f64,
    /// The fraction of the clients that use only the WebSocket entries, as browsers do.
    pub websocket_share: f64,
    /// The fraction of the clients without UDP that know so from an earlier sync.
    pub known_blocked_share: f64,
    /// The fraction of syncs that are a whole wallet's, which fetches any signed list that is newer than the network
    /// file's. It draws its peers uniformly. The other syncs never look for a list.
    pub old_list_share: f64,
    /// The fraction of arrivals that send a transaction instead of syncing.
    pub send_share: f64,
    /// The fraction of arrivals that confirm a payment of the history, after an unrecorded sync.
    pub confirm_share: f64,
    /// The indexes of the nodes in the clients' address book; every node if `None`.
    pub peers: Option<Vec<usize>>,
    /// Whether the clients' network file has the monitors and entries.
    pub has_roles: bool,
    /// Forces this many honest nodes among the first 8 peers. The others follow as replacements.
    pub honest_peer_count: Option<usize>,
    /// Gives each client's streams their own source address in 127.0.0.0/8, for nodes on Linux's loopback.
    pub distinct_sources: bool,
    /// Gives each client a random address of this network, for its datagrams and streams. All must be local addresses.
    pub source_network: Option<Ipv4Net>,
    /// Each client's own access link.
    pub link: LinkProfile,
}

impl Default for ClientGroup {
    fn default() -> Self {
        Self {
            name: "phones".to_owned(),
            rate: 0.0,
            fresh_share: 0.1,
            minimum_offline: Duration::from_secs(600),
            maximum_offline: Duration::from_secs(30 * DAY_SECONDS),
            abandoned_share: 0.0,
            abandoned_depth: 6,
            stored_from: None,
            clock_offset_seconds: 0,
            timeout: SyncOptions::default().deadline,
            retry_count: 0,
            retry_delay: Duration::from_secs(1),
            obeys_retry_after: false,
            direct_peer_count: SyncOptions::default().direct_peer_count,
            supporter_count: SyncOptions::default().supporter_count,
            blocked_udp_share: 0.0,
            websocket_share: 0.0,
            known_blocked_share: 0.0,
            old_list_share: 0.0,
            send_share: 0.0,
            confirm_share: 0.0,
            peers: None,
            has_roles: true,
            honest_peer_count: None,
            distinct_sources: false,
            source_network: None,
            link: LinkProfile::default(),
        }
    }
}

/// Fails with a message that names the setting unless `value` is in `range`.
pub fn check_range<T: PartialOrd + Display>(
    name: &str,
    value: T,
    range: RangeInclusive<T>,
) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "{name} is {value}, expected {} to {}", range.start(), range.end());
    Ok(())
}

/// Fails with a message that names the setting if `duration` exceeds [`MAXIMUM_DURATION`].
pub fn check_duration(name: &str, duration: Duration) -> anyhow::Result<()> {
    check_range(&format!("{name} in seconds"), duration.as_secs(), 0..=MAXIMUM_DURATION.as_secs())
}

/// Checks the range of each setting of `link`.
pub fn check_link(link: &LinkProfile) -> anyhow::Result<()> {
    check_duration("round_trip", link.round_trip)?;
    check_duration("jitter", link.jitter)?;
    check_range("loss", link.loss, 0.0..=1.0)?;
    check_range("reset_probability", link.reset_probability, 0.0..=1.0)
}

impl ClientGroup {
    /// Checks the range of each setting, for a network of `node_count` nodes.
    pub fn check_settings(&self, node_count: usize) -> anyhow::Result<()> {
        check_range("rate", self.rate, 0.0..=MAXIMUM_RATE)?;
        check_range("fresh_share", self.fresh_share, 0.0..=1.0)?;
        check_range("abandoned_share", self.abandoned_share, 0.0..=1.0)?;
        check_range("direct_peer_count", self.direct_peer_count, 1..=SyncOptions::default().peer_count)?;
        check_range(
            "supporter_count",
            self.supporter_count,
            SyncOptions::MINIMUM_SUPPORTER_COUNT..=usize::MAX,
        )?;
        check_range("websocket_share", self.websocket_share, 0.0..=1.0)?;
        check_range("blocked_udp_share", self.blocked_udp_share, 0.0..=1.0)?;
        check_range("known_blocked_share", self.known_blocked_share, 0.0..=1.0)?;
        check_range("old_list_share", self.old_list_share, 0.0..=1.0)?;
        check_range("send_share", self.send_share, 0.0..=1.0)?;
        check_range(
            "send_share + confirm_share",
            self.send_share + self.confirm_share,
            self.send_share..=1.0,
        )?;
        check_range("abandoned_depth", self.abandoned_depth, 1..=100_000)?;
        check_range("retry_count", self.retry_count, 0..=100)?;
        check_range(
            "minimum_offline in seconds",
            self.minimum_offline.as_secs(),
            0..=self.maximum_offline.as_secs(),
        )?;
        check_duration("timeout", self.timeout)?;
        check_duration("retry_delay", self.retry_delay)?;
        ensure!(
            node_count > 0 && self.peers.as_ref().is_none_or(|peers| !peers.is_empty()),
            "the address book is empty"
        );
        self.peers
            .iter()
            .flatten()
            .try_for_each(|peer| check_range("a node index in peers", *peer, 0..=node_count - 1))?;
        if let Some(network) = self.source_network {
            UdpSocket::bind((network.network(), 0))
                .with_context(|| format!("source_network is {network}, expected local addresses"))?;
        }
        check_link(&self.link)
    }

    /// Checks that an address book with these node counts can provide [`Self::honest_peer_count`].
    pub(crate) fn check_forced_peers(&self, honest_count: usize, hostile_count: usize) -> anyhow::Result<()> {
        let peer_count = SyncOptions::default().peer_count.min(honest_count + hostile_count);
        let range = peer_count.saturating_sub(hostile_count)..=honest_count.min(peer_count);
        self.honest_peer_count.map_or(Ok(()), |count| check_range("honest_peer_count", count, range))
    }
}
