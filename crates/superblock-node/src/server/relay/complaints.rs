//! An entry forwards the complaints of wallets that cannot reach the monitors.

use std::time::Duration;

use superblock_wire::{
    Complaint,
    datagram::{DatagramRequest, Tag},
};
use tokio::time::Instant;

use super::Relay;
use crate::{peer_list::Role, token_bucket::TokenBucket};

/// A monitor checks 40 complaints a second from one sender, and at most 4 at once.
pub(super) fn create_complaint_limit() -> TokenBucket {
    TokenBucket::new(Duration::from_millis(25), 4)
}

impl Relay {
    /// Sends `complaint` to each machine of the listed monitors, if the node is a listed entry and it concerns a listed peer.
    /// The monitors verify it.
    pub(in crate::server) async fn forward_complaint(&self, complaint: &Complaint) {
        let directory = self.directory.load_full();
        if directory.local_role != Some(Role::Entry)
            || directory.find_peer(&complaint.peer).is_none_or(|peer| peer.role != Role::Peer)
            || !self.complaint_limit.lock().take_token(Instant::now())
        {
            return;
        }
        let datagram =
            DatagramRequest::Complaint { tag: Tag::default(), complaint: Box::new(complaint.clone()) }
                .encode();
        let machines = directory.list_role(Role::Monitor).flat_map(|monitor| monitor.list_machines());
        for machine in Vec::from_iter(machines) {
            // The relay's own socket has a priority at the monitor that no wallet may use.
            if let Err(error) = async { machine.open_socket()?.send(&datagram).await }.await {
                tracing::debug!(target = %machine.address, %error, "cannot forward a complaint");
            }
        }
    }
}
