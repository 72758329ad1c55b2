//! The table of peers: one row per node, whatever its connections.

use std::cmp::{Ordering, Reverse};

use maud::{Markup, html};
use superblock_chain::BlockReference;

use super::format::{Severity, format_age, render_short_hash, render_table};
use crate::{
    NodeHandle,
    lost_peers::{LostPeer, PeerIdentity},
    peer::{Peer, protocol::SyncStatus},
    server::ListStatus,
};

/// A node with enough peers stops retrying an address, so an older failure says nothing about it.
const FAILURE_LIFETIME_SECONDS: u64 = 300;

struct PeerRow {
    identity: PeerIdentity,
    /// The direction and the claimed tip, if the peer is connected.
    connection: Option<(&'static str, BlockReference)>,
    /// Whether it answers the relay's probes, if it gets any.
    is_responsive: Option<bool>,
    severity: Severity,
    state: String,
    details: String,
}

pub(super) struct PeerTable {
    rows: Vec<PeerRow>,
    pub seed_count: usize,
    pub unreachable_seed_count: usize,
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
        identity: peer.into(),
        connection: Some((direction, tip)),
        is_responsive: None,
        severity: if defects.is_empty() { Severity::Healthy } else { Severity::Warning },
        state: if defects.is_empty() { "in sync".to_owned() } else { defects.join(", ") },
        details: String::new(),
    }
}

fn describe_connections(node: &NodeHandle, local_tip: BlockReference) -> Vec<PeerRow> {
    let (outbound, mut inbound): (Vec<_>, Vec<_>) =
        node.list_connections().into_iter().partition(|peer| peer.is_outbound());
    let mut rows = Vec::new();
    for peer in &outbound {
        let identity = PeerIdentity::from(&**peer);
        let index = inbound.iter().position(|other| identity.is_same_node(&PeerIdentity::from(&**other)));
        let direction = index.map(|index| inbound.remove(index)).map_or("out", |_| "both");
        rows.push(describe_peer(peer, direction, local_tip));
    }
    rows.extend(inbound.iter().map(|peer| describe_peer(peer, "in", local_tip)));
    rows
}

fn describe_unconnected_peer(identity: PeerIdentity, is_unreachable: bool, details: String) -> PeerRow {
    let (severity, state) =
        if is_unreachable { (Severity::Fault, "unreachable") } else { (Severity::Warning, "disconnected") };
    PeerRow { identity, connection: None, is_responsive: None, severity, state: state.to_owned(), details }
}

fn describe_loss(LostPeer { disconnection_time, failure_time, cause, .. }: &LostPeer, now: u64) -> String {
    let times = [("last connected", disconnection_time), ("last attempt failed", failure_time)];
    let events =
        times.iter().filter_map(|(event, time)| Some(format!("{event} {}", format_age((**time)?, now))));
    format!("{}: {cause}", Vec::from_iter(events).join(", "))
}

impl PeerTable {
    pub fn new(node: &NodeHandle, list: &ListStatus, local_tip: BlockReference, now: u64) -> Self {
        let (mut rows, mut unreachable_seed_count) = (describe_connections(node, local_tip), 0);
        let has_row = |rows: &[PeerRow], identity: &PeerIdentity| {
            rows.iter().any(|row| row.identity.is_same_node(identity))
        };
        let is_responsive = |identity: &PeerIdentity| {
            list.peers.iter().find(|(address, _)| Some(address.key) == identity.key)?.1
        };
        let mut lost_peers = node.lock_lost_peers().list_peers(now);
        lost_peers.sort_by_key(|peer| peer.identity.key.is_none());
        for peer in lost_peers {
            let has_failed =
                peer.failure_time.is_some_and(|time| now.abs_diff(time) <= FAILURE_LIFETIME_SECONDS);
            // Nodes close connections to admit other peers, so one that still answers probes is not lost.
            if !has_row(&rows, &peer.identity) && (has_failed || is_responsive(&peer.identity) != Some(true))
            {
                let is_unreachable = has_failed || is_responsive(&peer.identity) == Some(false);
                unreachable_seed_count += usize::from(is_unreachable && peer.is_seed);
                let details = describe_loss(&peer, now);
                rows.push(describe_unconnected_peer(peer.identity, is_unreachable, details));
            }
        }
        for (address, _) in list.peers.iter().filter(|peer| peer.1 == Some(false)) {
            if !has_row(&rows, &address.into()) {
                let details = "listed for wallets, but its probes by UDP time out".to_owned();
                rows.push(describe_unconnected_peer(address.into(), true, details));
            }
        }
        rows.iter_mut().for_each(|row| row.is_responsive = is_responsive(&row.identity));
        rows.sort_by_cached_key(|PeerRow { identity, severity, connection, .. }| {
            (
                Reverse(*severity == Severity::Fault),
                connection.is_none(),
                identity.host.to_string(),
                identity.port,
            )
        });
        Self { rows, seed_count: node.lock_seed_reports().count_seeds(), unreachable_seed_count }
    }

    pub fn count_connected(&self) -> usize {
        self.rows.iter().filter(|row| row.connection.is_some()).count()
    }

    pub fn render_counts(&self) -> Markup {
        let count_rows = |severity| self.rows.iter().filter(|row| row.severity == severity).count();
        let unreachable_count = count_rows(Severity::Fault);
        let disconnected_count = self.rows.len() - self.count_connected() - unreachable_count;
        // `peer_count` of the API counts each direction.
        let directions = self.rows.iter().filter_map(|row| Some(row.connection?.0));
        let connection_count =
            self.count_connected() + directions.filter(|direction| *direction == "both").count();
        html! {
            (count_rows(Severity::Healthy)) " in sync"
            @if unreachable_count > 0 { ", " span.fault { (unreachable_count) " unreachable" } }
            @if disconnected_count > 0 { ", " span.warning { (disconnected_count) " disconnected" } }
            @if connection_count > self.count_connected() { ", " (connection_count) " connections" }
        }
    }

    pub fn render_section(&self) -> Markup {
        let rows = html! {
            @for PeerRow { identity, connection, is_responsive, severity, state, details } in &self.rows {
                tr {
                    td.address { span { (identity.host) } span.port { ":" (identity.port) } }
                    td.optional { @if let Some(key) = identity.key { code title=(key) { (format!("{key:.12}")) } } }
                    td { @if let Some((direction, _)) = connection { (direction) } }
                    td { @if let Some((_, tip)) = connection { (tip.height) " " span.optional { (render_short_hash(tip.hash)) } } }
                    @match is_responsive {
                        Some(true) => td.optional { "answers" },
                        Some(false) if connection.is_some() => td.warning { span.narrow { "UDP " } "times out" },
                        Some(false) => td.optional { "times out" },
                        None => td {},
                    }
                    td.text { span.(severity.get_class()) { (state) } " " span.note { (details) } }
                }
            }
        };
        html! {
            section #peers {
                h2 { "Peers" }
                @if self.rows.is_empty() {
                    p.note { "No peer is connected." }
                } @else {
                    (render_table(&["Address", "Key", "TCP", "Claimed tip", "UDP", "State"], rows))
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
