//! Publishes what only the server's threads can observe, and shows the watchdog that they run.

use std::{
    os::fd::OwnedFd,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_wire::{PeerAddress, PublicKey};

use super::{Server, metrics::Event};

const MONITOR_INTERVAL: Duration = Duration::from_millis(500);

/// The peers that wallets ask, as the relay knows them.
#[derive(Clone, Default)]
pub(crate) struct ListStatus {
    /// `None` until the server has started.
    pub local_key: Option<PublicKey>,
    pub has_local_key: bool,
    /// The first address of each other key, with whether it answers by UDP, or `None` if it is not probed.
    pub peers: Vec<(PeerAddress, Option<bool>)>,
}

impl ListStatus {
    pub fn count_peers(&self, is_responsive: Option<bool>) -> usize {
        self.peers.iter().filter(|peer| peer.1 == is_responsive).count()
    }
}

/// Returns the wrapping count of datagrams that a full receive buffer or the filter of `socket` dropped.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "SO_MEMINFO has no safe wrapper")]
fn read_drop_count(socket: &OwnedFd) -> Option<u32> {
    use std::os::fd::AsRawFd;

    use nix::libc::{SK_MEMINFO_DROPS, SO_MEMINFO, SOL_SOCKET, getsockopt, socklen_t};
    let mut values = [0_u32; SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&values) as socklen_t;
    // SAFETY: the kernel writes at most `length` bytes to `values`, and any bytes are a valid `u32`.
    let status = unsafe {
        getsockopt(socket.as_raw_fd(), SOL_SOCKET, SO_MEMINFO, values.as_mut_ptr().cast(), &mut length)
    };
    (status == 0).then_some(values[SK_MEMINFO_DROPS as usize])
}

/// Only Linux counts drops per socket.
#[cfg(not(target_os = "linux"))]
fn read_drop_count(_: &OwnedFd) -> Option<u32> {
    None
}

/// Runs on the server's threads. `socket` is the clients' UDP socket.
pub(super) async fn monitor_server(server: Arc<Server>, socket: OwnedFd) {
    let (operation, mut drop_count) = (server.node.progress().proof_server.begin_operation(), 0);
    loop {
        tokio::time::sleep(MONITOR_INTERVAL).await;
        operation.record_progress();
        let previous_count = drop_count;
        drop_count = read_drop_count(&socket).unwrap_or(drop_count);
        server.metrics.record_events(Event::KernelDrop, drop_count.wrapping_sub(previous_count) as usize);
        server.metrics.clients().remove_expired(Instant::now());
        server.metrics.record_list_status(server.relay.get_list_status(server.key_pair.public_key()));
    }
}
