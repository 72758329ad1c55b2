//! What the listed peers and monitors mean for wallets, as far as this node can tell.

use superblock_wire::{Marks, PeerAddress, PublicKey, relay::shorten_key};

use super::format::Severity;
use crate::{
    monitor::{MonitorReport, PeerReport, Status},
    peer_list::Role,
    server::{ListStatus, ListedKey},
};

/// The peers that a wallet draws. It excludes none of a list that is no longer.
const DRAW_SIZE: usize = 8;
/// The peers that the banner names. The table has the others.
const NAMED_PEER_LIMIT: usize = 8;

pub(super) struct WalletOutlook<'a> {
    list: &'a ListStatus,
    /// The node's own, if it is a monitor.
    report: Option<&'a MonitorReport>,
    /// The marks of each ready monitor.
    marks: Vec<&'a Marks>,
}

fn name_machine(PeerAddress { key, host, port, .. }: &PeerAddress) -> String {
    format!("{key:.12} at {host}:{port}")
}

impl<'a> WalletOutlook<'a> {
    pub fn new(list: &'a ListStatus, report: Option<&'a MonitorReport>) -> Self {
        let own_marks = report.filter(|report| report.is_ready).map(|report| &report.marks);
        let marks =
            list.monitors.iter().filter_map(|monitor| monitor.marks.as_ref()).chain(own_marks).collect();
        Self { list, report, marks }
    }

    pub fn count_monitors(&self) -> usize {
        self.list.monitors.len() + usize::from(self.report.is_some())
    }

    pub fn count_ready_monitors(&self) -> usize {
        self.marks.len()
    }

    /// Returns what this node says of `key` as a monitor.
    pub fn find_report(&self, key: &PublicKey) -> Option<&'a PeerReport> {
        self.report?.peers.iter().find(|(address, _)| address.key == *key).map(|(_, report)| report)
    }

    /// Returns the node's own mark if it is a monitor, and otherwise that of the monitors' majority.
    pub fn get_status(&self, key: &PublicKey) -> Status {
        self.find_report(key).map_or_else(|| self.get_majority_status(key), |report| report.status)
    }

    /// Returns the status that a majority of the listed monitors gives `key`.
    fn get_majority_status(&self, key: &PublicKey) -> Status {
        let prefix = shorten_key(key);
        let faulty_count = self.marks.iter().filter(|marks| marks.faulty.contains(&prefix)).count();
        let down_count = self.marks.iter().filter(|marks| marks.down.contains(&prefix)).count();
        match self.count_monitors() {
            count if 2 * faulty_count > count => Status::Faulty,
            count if 2 * (faulty_count + down_count) > count => Status::Down,
            _ => Status::Healthy,
        }
    }

    /// Returns the peer's current defect, and whether that makes an attested sync refuse.
    fn find_defect(&self, peer: &ListedKey, is_node_ready: bool) -> Option<(String, bool)> {
        let report = self.find_report(&peer.address.key).filter(|report| report.is_failing);
        let is_unserved = peer.is_unserved && is_node_ready;
        if let Some((status, mark)) = report.and_then(|report| Some((report.status, report.mark?))) {
            let is_blocking = mark.cause.blocks_wallets() || is_unserved;
            Some((format!("is {}: {}", status.get_code(), mark.cause), is_blocking))
        } else if is_unserved {
            Some(("claims more work than this node can obtain".to_owned(), true))
        } else if peer.is_responsive == Some(false) {
            Some(("does not answer by UDP".to_owned(), false))
        } else {
            peer.claim.filter(|(_, is_ready)| !is_ready).map(|_| ("is not ready".to_owned(), false))
        }
    }

    /// Returns sentences for the banner. A fault means that wallets refuse.
    pub fn list_findings(&self, is_node_ready: bool) -> Vec<(Severity, String)> {
        let ListStatus { peers, monitors, local_role, .. } = self.list;
        let is_unattested =
            self.count_monitors() > 0 && 2 * self.count_ready_monitors() <= self.count_monitors();
        let is_marked = |peer: &ListedKey| self.get_majority_status(&peer.address.key) != Status::Healthy;
        let defects = Vec::from_iter(
            peers.iter().filter_map(|peer| Some((peer, self.find_defect(peer, is_node_ready)?))),
        );
        let peer_count = peers.len() + usize::from(*local_role == Some(Role::Peer));
        let exclusion_limit = (2 * peer_count / 5).min(peer_count.saturating_sub(DRAW_SIZE));
        let marked_count = peers.iter().filter(|peer| is_marked(peer)).count();
        let describe_defect = |(peer, (defect, is_blocking)): &(&ListedKey, (String, bool))| {
            let (severity, effect) = match is_marked(peer) && marked_count <= exclusion_limit {
                true => (Severity::Warning, "Wallets do not draw it"),
                false if *is_blocking || is_unattested => (Severity::Fault, "Wallets that draw it refuse"),
                false => (Severity::Warning, "It delays the wallets that draw it"),
            };
            (severity, format!("The peer {} {defect}. {effect}.", name_machine(&peer.address)))
        };
        let mut findings = Vec::from_iter(defects.iter().map(describe_defect));
        findings.sort_by_key(|(severity, _)| std::cmp::Reverse(*severity));
        if let Some(count @ 1..) = findings.len().checked_sub(NAMED_PEER_LIMIT) {
            findings.truncate(NAMED_PEER_LIMIT);
            findings.push((Severity::Warning, format!("The table of peers has {count} more with a defect.")));
        }
        // A staller can lie to wallets alone.
        let has_faulty_peer =
            peers.iter().any(|peer| self.get_majority_status(&peer.address.key) == Status::Faulty);
        if (has_faulty_peer || !defects.is_empty()) && marked_count > exclusion_limit {
            let message = format!(
                "Monitors mark {marked_count} of {peer_count} listed peers, but a wallet leaves out at most {exclusion_limit}."
            );
            findings.push((Severity::Warning, message));
        }
        for monitor in
            monitors.iter().filter(|monitor| monitor.is_responsive.is_some() && monitor.marks.is_none())
        {
            let defect = if monitor.claim.is_some() { "is not ready" } else { "does not answer" };
            findings.push((
                Severity::Warning,
                format!("The monitor {} {defect}.", name_machine(&monitor.address)),
            ));
        }
        if let Some(report) = self.report.filter(|report| !report.is_ready) {
            let heard_count = report.peers.iter().filter(|(_, peer)| peer.is_heard).count();
            let message = format!(
                "This monitor does not attest. It hears {heard_count} of {} peers, and needs more than half, a ready node and 5 s of probes.",
                report.peers.len()
            );
            findings.push((Severity::Warning, message));
        }
        findings
    }
}
