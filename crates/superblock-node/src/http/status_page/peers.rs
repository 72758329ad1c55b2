//! The table of peers: one row per node, whatever its connections.

use std::cmp::{Ordering, Reverse};

use maud::{Markup, html};
use superblock_chain::BlockReference;
use superblock_wire::{PeerAddress, PublicKey};

use super::{
    format::{format_age, render_short_hash, render_table},
    health::Severity,
};
use crate::{
    NodeHandle,
    peer::{Peer, protocol::SyncStatus},
};

/// A node with enough peers stops retrying a seed, so an older failure says nothing about it.
const FAILURE_LIFETIME_SECONDS: u64 = 300;

struct PeerRow {
    address: String,
    /// Only an outbound connection proves a key.
    key: Option<PublicKey>,
    direction: &'static str,
    /// `None` for a seed that is not connected.
    tip: Option<BlockReference>,
    severity: Severity,
    state: String,
}

pub(super) struct PeerTable {
    rows: Vec<PeerRow>,
    pub seed_count: usize,
}

fn format_address(address: &PeerAddress) -> String {
    format!("{}:{}", address.host, address.port)
}

/// An inbound peer proves no key, so this relies on its `Hello`, or else on its IP address.
fn is_same_node(outbound: &Peer, inbound: &Peer) -> bool {
    match inbound.advertised_key.get() {
        Some(key) => outbound.get_key() == Some(*key),
        None => outbound.socket_address.ip().to_canonical() == inbound.socket_address.ip(),
    }
}

fn describe_difference(tip: BlockReference, local_tip: BlockReference) -> Option<String> {
    match (tip.work.cmp(&local_tip.work), local_tip.height.saturating_sub(tip.height)) {
        (Ordering::Equal, _) if tip == local_tip => None,
        (Ordering::Equal, _) => Some("other tip".to_owned()),
        (Ordering::Greater, _) => Some("claims more work".to_owned()),
        (Ordering::Less, 0) => Some("lighter fork".to_owned()),
        (Ordering::Less, block_count) => Some(format!("behind by {block_count}")),
    }
}

fn describe_peer(peer: &Peer, direction: &'static str, local_tip: BlockReference) -> PeerRow {
    let announcement = peer.announcement.borrow();
    let (tip, is_ready) = (announcement.tip, announcement.status == SyncStatus::Ready);
    let difference = describe_difference(tip, local_tip);
    let defects = Vec::from_iter(difference.into_iter().chain((!is_ready).then(|| "not ready".to_owned())));
    PeerRow {
        address: peer.address.as_ref().map_or_else(|| peer.socket_address.to_string(), format_address),
        key: peer.get_key(),
        direction,
        tip: Some(tip),
        severity: if defects.is_empty() { Severity::Healthy } else { Severity::Warning },
        state: if defects.is_empty() { "in sync".to_owned() } else { defects.join(", ") },
    }
}

impl PeerTable {
    pub fn new(node: &NodeHandle, local_tip: BlockReference, now: u64) -> Self {
        let (outbound, mut inbound): (Vec<_>, Vec<_>) =
            node.list_connections().into_iter().partition(|peer| peer.is_outbound());
        let mut rows = Vec::new();
        for peer in &outbound {
            let index = inbound.iter().position(|other| is_same_node(peer, other));
            let direction = index.map(|index| inbound.remove(index)).map_or("out", |_| "both");
            rows.push(describe_peer(peer, direction, local_tip));
        }
        rows.extend(inbound.iter().map(|peer| describe_peer(peer, "in", local_tip)));
        let seeds = node.subscribe_seeds().borrow().clone();
        for seed in seeds.iter().filter(|seed| outbound.iter().all(|peer| peer.get_key() != Some(seed.key))) {
            let failure = node
                .find_seed_failure(&seed.key)
                .filter(|failure| now.abs_diff(failure.timestamp) <= FAILURE_LIFETIME_SECONDS);
            rows.extend(failure.map(|failure| PeerRow {
                address: format_address(seed),
                key: Some(seed.key),
                direction: "out",
                tip: None,
                // A full seed closes connections to admit others.
                severity: if failure.was_connected { Severity::Warning } else { Severity::Fault },
                state: format!(
                    "{} (seen {}): {}",
                    if failure.was_connected { "disconnected" } else { "unreachable" },
                    format_age(failure.timestamp, now),
                    failure.cause
                ),
            }));
        }
        rows.sort_by_key(|row| Reverse(row.severity == Severity::Fault));
        Self { rows, seed_count: node.lock_seed_reports().count_seeds() }
    }

    pub fn count_unreachable(&self) -> usize {
        self.rows.iter().filter(|row| row.severity == Severity::Fault).count()
    }

    pub fn count_connected(&self) -> usize {
        self.rows.iter().filter(|row| row.tip.is_some()).count()
    }

    pub fn count_in_sync(&self) -> usize {
        self.rows.iter().filter(|row| row.severity == Severity::Healthy).count()
    }

    pub fn render_section(&self) -> Markup {
        let rows = html! {
            @for row in &self.rows {
                tr {
                    td { (row.address) }
                    td { @if let Some(key) = row.key { code title=(key) { (format!("{key:.12}")) } } }
                    td { (row.direction) }
                    td { @if let Some(tip) = row.tip { (tip.height) " " span.optional { (render_short_hash(tip.hash)) } } }
                    td.(row.severity.get_class()) { (row.state) }
                }
            }
        };
        html! {
            section #peers {
                h2 { "Peers" }
                @if self.rows.is_empty() {
                    p.note { "No peer is connected." }
                } @else {
                    (render_table(&["Address", "Key", "Direction", "Claimed tip", "State"], rows))
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::Hash;

    use super::*;

    #[test]
    fn a_claimed_tip_is_compared_by_work() {
        let local_tip = BlockReference { hash: Hash::ZERO, height: 100, work: 1000 };
        for (height, work, expected) in [
            (100, 1000, None),
            (97, 970, Some("behind by 3")),
            (u64::MAX, 970, Some("lighter fork")),
            (99, 1000, Some("other tip")),
            (97, 1001, Some("claims more work")),
        ] {
            let tip = BlockReference { height, work, ..local_tip };
            assert_eq!(describe_difference(tip, local_tip).as_deref(), expected);
        }
    }
}
