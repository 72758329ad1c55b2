//! The table of peers: one row per node, whatever its connections, and one for each listed peer.

use std::cmp::{Ordering, Reverse};

use maud::{Markup, html};
use superblock_chain::BlockReference;

use super::{
    format::{Severity, format_age, format_duration, render_short_hash, render_table},
    wallets::WalletOutlook,
};
use crate::{
    NodeHandle,
    lost_peers::{LostPeer, PeerIdentity},
    monitor::Status,
    peer::{Peer, protocol::SyncStatus},
    server::ListStatus,
};

/// A node with enough peers stops retrying an address, so an older failure says nothing about it.
const FAILURE_LIFETIME_SECONDS: u64 = 300;
/// The states of a peer without a claim.
const UNREACHABLE: &str = "unreachable";
const DISCONNECTED: &str = "disconnected";
const NOT_PROBED: &str = "not probed";

struct PeerRow {
    identity: PeerIdentity,
    /// The direction, if the peer is connected.
    connection: Option<&'static str>,
    tip: Option<BlockReference>,
    is_listed: bool,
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
    let claim = (announcement.tip, announcement.status == SyncStatus::Ready);
    PeerRow { connection: Some(direction), ..describe_claim(peer.into(), claim, local_tip) }
}

fn describe_claim(
    identity: PeerIdentity,
    (tip, is_ready): (BlockReference, bool),
    local_tip: BlockReference,
) -> PeerRow {
    let difference = describe_difference(tip, local_tip);
    let defects = Vec::from_iter(difference.into_iter().chain((!is_ready).then(|| "not ready".to_owned())));
    PeerRow {
        identity,
        connection: None,
        tip: Some(tip),
        is_listed: false,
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
        if is_unreachable { (Severity::Fault, UNREACHABLE) } else { (Severity::Warning, DISCONNECTED) };
    PeerRow {
        identity,
        connection: None,
        tip: None,
        is_listed: false,
        is_responsive: None,
        severity,
        state: state.to_owned(),
        details,
    }
}

fn describe_loss(LostPeer { disconnection_time, failure_time, cause, .. }: &LostPeer, now: u64) -> String {
    let times = [("last connected", disconnection_time), ("last attempt failed", failure_time)];
    let events =
        times.iter().filter_map(|(event, time)| Some(format!("{event} {}", format_age((**time)?, now))));
    format!("{}: {cause}", Vec::from_iter(events).join(", "))
}

fn render_mark(status: Status) -> Markup {
    match status {
        Status::Healthy => html! { span.optional { "none" } },
        Status::Down => html! { span.warning { "down" } },
        Status::Faulty => html! { span.fault { "faulty" } },
    }
}

impl PeerTable {
    pub fn new(
        node: &NodeHandle,
        list: &ListStatus,
        outlook: &WalletOutlook,
        local_tip: BlockReference,
        now: u64,
    ) -> Self {
        let (mut rows, mut unreachable_seed_count) = (describe_connections(node, local_tip), 0);
        let has_row = |rows: &[PeerRow], identity: &PeerIdentity| {
            rows.iter().any(|row| row.identity.is_same_node(identity))
        };
        let find_listed =
            |identity: &PeerIdentity| list.peers.iter().find(|peer| Some(peer.address.key) == identity.key);
        let is_responsive = |identity: &PeerIdentity| find_listed(identity)?.is_responsive;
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
        for peer in &list.peers {
            let identity = PeerIdentity::from(&peer.address);
            if rows.iter().any(|row| row.identity.key == identity.key) {
                continue;
            }
            rows.push(match (peer.claim, peer.is_responsive) {
                (Some(claim), _) => describe_claim(identity, claim, peer.local_tip.unwrap_or(local_tip)),
                (None, Some(false)) => {
                    describe_unconnected_peer(identity, true, "its probes by UDP time out".to_owned())
                }
                (None, _) => PeerRow {
                    state: NOT_PROBED.to_owned(),
                    ..describe_unconnected_peer(identity, false, String::new())
                },
            });
        }
        for row in &mut rows {
            row.tip = row.tip.or_else(|| Some(find_listed(&row.identity)?.claim?.0));
            (row.is_listed, row.is_responsive) =
                (find_listed(&row.identity).is_some(), is_responsive(&row.identity));
        }
        rows.sort_by_cached_key(|PeerRow { identity, severity, connection, .. }| {
            (
                identity.key.map_or(Status::Healthy, |key| outlook.get_status(&key)),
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
        let count_rows = |state: &str| self.rows.iter().filter(|row| row.state == state).count();
        let (unreachable_count, disconnected_count) = (count_rows(UNREACHABLE), count_rows(DISCONNECTED));
        let connected_rows = self.rows.iter().filter(|row| row.connection.is_some());
        // `peer_count` of the API counts each direction.
        let connection_count = self.count_connected()
            + connected_rows.clone().filter(|row| row.connection == Some("both")).count();
        html! {
            (connected_rows.filter(|row| row.severity == Severity::Healthy).count()) " in sync"
            @if unreachable_count > 0 { ", " span.fault { (unreachable_count) " unreachable" } }
            @if disconnected_count > 0 { ", " span.warning { (disconnected_count) " disconnected" } }
            @if connection_count > self.count_connected() { ", " (connection_count) " connections" }
        }
    }

    pub fn render_section(&self, outlook: &WalletOutlook, now: u64) -> Markup {
        let has_marks = outlook.count_monitors() > 0;
        let columns = ["Address", "Key", "TCP", "Claimed tip", "UDP"]
            .into_iter()
            .chain(has_marks.then_some("Mark"))
            .chain(["State"]);
        let rows = html! {
            @for PeerRow { identity, connection, tip, is_listed, is_responsive, severity, state, details } in &self.rows {
                @let report = identity.key.and_then(|key| outlook.find_report(&key));
                tr data-key={ (identity.host) ":" (identity.port) } {
                    td.address { span { (identity.host) } span.port { ":" (identity.port) } }
                    td.optional { @if let Some(key) = identity.key { code title=(key) { (format!("{key:.12}")) } } }
                    td { @if let Some(direction) = connection { (direction) } }
                    td { @if let Some(tip) = tip { (tip.height) " " span.optional { (render_short_hash(tip.hash)) } } }
                    @match is_responsive {
                        Some(true) => td.optional { "answers" },
                        Some(false) if connection.is_some() => td.warning { span.narrow { "UDP " } "times out" },
                        Some(false) => td.optional { "times out" },
                        None => td {},
                    }
                    @if has_marks { td.mark { @if let Some(key) = identity.key.filter(|_| *is_listed) { (render_mark(outlook.get_status(&key))) } } }
                    td.text {
                        span.(severity.get_class()) { (state) } " " span.note { (details) }
                        @if let Some(mark) = report.and_then(|report| report.mark) {
                            p.note {
                                "Marked " (format_age(mark.since.as_secs().min(now), now)) " because " (mark.cause) "."
                                @if report.is_some_and(|report| !report.is_failing) {
                                    " That has stopped, and the mark ends in " (format_duration(mark.until.as_secs().saturating_sub(now))) "."
                                }
                            }
                        }
                    }
                }
            }
        };
        html! {
            section #peers {
                h2 { "Peers" }
                @if self.rows.is_empty() {
                    p.note { "No peer is connected." }
                } @else {
                    (render_table(&Vec::from_iter(columns), rows))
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
