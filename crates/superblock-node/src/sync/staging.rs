//! Bounds the disk space of the branches that several peers stage at once.
//!
//! One branch may have any size, because a reorg may have any depth. When the others exceed their
//! limit, or the space that is still free, the slowest download is cancelled, so a peer cannot hold the space by stalling.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use superblock_store::Limits;
use tokio::{sync::Notify, time::Instant};

pub(super) struct StagingBudget {
    /// The limit on all branches besides the largest.
    byte_limit: u64,
    accounts: Mutex<Vec<Weak<StagingAccount>>>,
}

/// The space of one branch, which dropping it releases.
pub(super) struct StagingAccount {
    start_time: Instant,
    byte_count: AtomicU64,
    cancellation: Notify,
}

impl StagingAccount {
    /// Returns when the branch must be dropped.
    pub async fn wait_for_cancellation(&self) {
        self.cancellation.notified().await;
    }
}

impl StagingBudget {
    pub fn new(byte_limit: u64) -> Self {
        Self { byte_limit, accounts: Mutex::default() }
    }

    pub fn open_account(&self, now: Instant) -> Arc<StagingAccount> {
        let account = Arc::new(StagingAccount {
            start_time: now,
            byte_count: AtomicU64::new(0),
            cancellation: Notify::new(),
        });
        let mut accounts = self.accounts.lock();
        accounts.retain(|account| account.strong_count() > 0);
        accounts.push(Arc::downgrade(&account));
        account
    }

    /// Adds `byte_count` to `account`, and cancels accounts until the rest are within the limit.
    pub fn charge_account(
        &self,
        account: &StagingAccount,
        byte_count: u64,
        now: Instant,
        count_free_bytes: impl FnOnce() -> Option<u64>,
    ) {
        let mut accounts = self.accounts.lock();
        account.byte_count.fetch_add(byte_count, Relaxed);
        let get_size = |account: &Arc<StagingAccount>| account.byte_count.load(Relaxed);
        let get_rate = |account: &Arc<StagingAccount>| {
            get_size(account) as f64 / (now - account.start_time).as_secs_f64()
        };
        // A smaller branch, such as a new block, is only in memory.
        let is_on_disk =
            |account: &Arc<StagingAccount>| get_size(account) > Limits::default().tail_byte_count as u64;
        let mut rivals: Vec<_> = accounts.iter().filter_map(Weak::upgrade).filter(is_on_disk).collect();
        if rivals.len() < 2 {
            return;
        }
        let byte_limit = self.byte_limit.min(count_free_bytes().unwrap_or(u64::MAX));
        rivals.sort_by(|left, right| get_rate(right).total_cmp(&get_rate(left)));
        while rivals.iter().map(get_size).sum::<u64>() - rivals.iter().map(get_size).max().unwrap_or(0)
            > byte_limit
            && let Some(slowest) = rivals.pop()
        {
            accounts.retain(|account| account.as_ptr() != Arc::as_ptr(&slowest));
            slowest.cancellation.notify_one();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn the_slowest_branch_on_disk_is_cancelled_once_two_exceed_the_limit() {
        let (budget, start_time) = (StagingBudget::new(32 << 20), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        let accounts = [0, 0, 100].map(|seconds| budget.open_account(get_time(seconds)));
        let list_cancellations =
            || accounts.each_ref().map(|account| account.wait_for_cancellation().now_or_never().is_some());
        let [new_block, stalled_fork, fast_fork] = &accounts;
        budget.charge_account(new_block, 300_000, get_time(1), || None);
        budget.charge_account(stalled_fork, 1 << 30, get_time(1), || None);
        budget.charge_account(fast_fork, 32 << 20, get_time(101), || None);
        assert_eq!(list_cancellations(), [false; 3]);
        budget.charge_account(fast_fork, 1, get_time(101), || None);
        assert_eq!(list_cancellations(), [false, true, false]);
        budget.charge_account(fast_fork, 1 << 40, get_time(1_000_000), || None);
        assert_eq!(list_cancellations(), [false; 3]);
    }

    #[test]
    fn further_branches_take_no_more_space_than_remains_free() {
        let (budget, now) = (StagingBudget::new(u64::MAX), Instant::now());
        let [large_fork, small_fork] = [(); 2].map(|()| budget.open_account(now));
        let later = now + Duration::from_secs(1);
        budget.charge_account(&large_fork, 1 << 30, later, || Some(0));
        budget.charge_account(&small_fork, 1 << 28, later, || Some(1 << 28));
        assert_eq!(small_fork.wait_for_cancellation().now_or_never(), None);
        budget.charge_account(&large_fork, 1, later, || Some((1 << 28) - 1));
        assert_eq!(small_fork.wait_for_cancellation().now_or_never(), Some(()));
        assert_eq!(large_fork.wait_for_cancellation().now_or_never(), None);
    }
}
