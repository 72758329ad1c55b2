//! Gives the first copy of a large new block the whole uplink, unless that is known to be fast.
//!
//! Its receiver then serves the block to others, which is sooner than if all copies shared a slow uplink.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use superblock_chain::{BlockReference, Hash, payload::MAXIMUM_PAYLOAD_BYTES};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::protocol::Announcement;

const LARGE_BLOCK_BYTES: usize = MAXIMUM_PAYLOAD_BYTES / 2;
/// The longest wait for the first receiver's announcement. It is below the peers' timeout.
const MAXIMUM_HEAD_START: Duration = Duration::from_secs(5);
/// A receiver that announces a large block this soon shows a fast uplink, for [`FAST_UPLINK_LIFETIME`].
const FAST_DELIVERY_DURATION: Duration = Duration::from_secs(1);
const FAST_UPLINK_LIFETIME: Duration = Duration::from_secs(60 * 60);

#[derive(Default)]
pub(super) struct HeadStart {
    fast_delivery_time: Mutex<Option<Instant>>,
    /// The block that was sent last, and a channel that closes when its head start ends.
    first_copy: Mutex<Option<(Hash, watch::Receiver<()>)>>,
}

impl HeadStart {
    /// Returns when `byte_count` bytes of the block `tip` may be sent to the peer with `announcements`.
    pub async fn wait_for_turn(
        self: &Arc<Self>,
        tip: BlockReference,
        byte_count: usize,
        mut announcements: watch::Receiver<Announcement>,
    ) {
        if byte_count < LARGE_BLOCK_BYTES || announcements.borrow().tip.work >= tip.work {
            return;
        }
        let (end_sender, own_end) = watch::channel(());
        let first_end = match &mut *self.first_copy.lock() {
            Some((hash, end)) if *hash == tip.hash => Some(end.clone()),
            first_copy => first_copy.replace((tip.hash, own_end)).and(None),
        };
        let is_fast =
            self.fast_delivery_time.lock().is_some_and(|time| time.elapsed() < FAST_UPLINK_LIFETIME);
        if let Some(mut end) = first_end.filter(|_| !is_fast) {
            end.changed().await.ok();
        }
        let (head_start, start_time) = (self.clone(), Instant::now());
        tokio::spawn(async move {
            let delivery =
                timeout(MAXIMUM_HEAD_START, announcements.wait_for(|remote| remote.tip.work >= tip.work));
            if matches!(delivery.await, Ok(Ok(_))) && start_time.elapsed() < FAST_DELIVERY_DURATION {
                *head_start.fast_delivery_time.lock() = Some(Instant::now());
            }
            drop(end_sender);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        memory_network::{create_genesis, mine_blocks},
        peer::protocol::SyncStatus,
    };

    #[tokio::test(start_paused = true)]
    async fn second_copy_waits_for_the_first_until_a_delivery_was_fast() {
        let (head_start, mut chain) = (Arc::<HeadStart>::default(), create_genesis(4));
        for (delivery_ms, expected_ms) in [(60_000, 5000), (2000, 2000), (300, 300), (60_000, 0)] {
            let read_announcement = |chain: &_| Announcement::read(chain, SyncStatus::Ready).unwrap();
            let [first, second] = [(); 2].map(|()| watch::Sender::new(read_announcement(&chain)));
            chain = mine_blocks(&chain, 1, 0);
            let (announcement, start_time) = (read_announcement(&chain), Instant::now());
            let tip = announcement.tip;
            head_start.wait_for_turn(tip, MAXIMUM_PAYLOAD_BYTES, first.subscribe()).await;
            tokio::spawn(async move {
                tokio::time::sleep(Duration::from_millis(delivery_ms)).await;
                first.send_replace(announcement);
            });
            head_start.wait_for_turn(tip, MAXIMUM_PAYLOAD_BYTES, second.subscribe()).await;
            assert_eq!(start_time.elapsed().as_millis(), expected_ms);
        }
    }
}
