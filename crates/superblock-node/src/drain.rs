//! Lets the wallets that an entry has admitted finish before it stops.

use std::time::Duration;

use superblock_wire::PublicKey;
use tokio::time::{Instant, sleep, timeout};

use crate::{NodeHandle, peer_list::Role, server::ServerMetrics};

/// An entry stops after this time without a wallet's request. It exceeds a relay's delay and a phone's round trip.
const QUIET_DURATION: Duration = Duration::from_secs(2);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Wallets without UDP keep arriving while a name or a load balancer leads to the machine.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns at once unless `key` is an entry's. A wallet needs a drawn peer's claim, so only a quick restart helps there.
pub(crate) async fn drain_entry(node: NodeHandle, metrics: ServerMetrics, key: PublicKey) {
    if node.peer_list().subscribe_active_list().borrow().find_role(&key) != Some(Role::Entry) {
        return;
    }
    tracing::info!("finishing the admitted syncs, for at most {DRAIN_TIMEOUT:?}");
    node.begin_termination();
    let wait_until_quiet = async {
        let (mut last_count, mut active_time) = (metrics.count_admitted_work(), Instant::now());
        while active_time.elapsed() < QUIET_DURATION {
            sleep(CHECK_INTERVAL).await;
            let count = metrics.count_admitted_work();
            if count != last_count {
                (last_count, active_time) = (count, Instant::now());
            }
        }
    };
    timeout(DRAIN_TIMEOUT, wait_until_quiet).await.ok();
}
