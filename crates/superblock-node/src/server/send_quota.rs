//! The limit on the transactions of one source.

use std::{
    collections::HashMap,
    net::IpAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use superblock_chain::payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT};
use superblock_wire::SendRefusal;

const WINDOW: Duration = Duration::from_secs(60);
/// A shorter transaction takes as large a share of a block as one of this size.
const MINIMUM_CHARGE: usize = MAXIMUM_PAYLOAD_BYTES / MAXIMUM_TRANSACTION_COUNT;
/// Bounds the memory. So many sources in one window are more than the pool holds.
const MAXIMUM_SOURCE_COUNT: usize = 1 << 16;

pub(super) struct SendQuota {
    byte_limit: usize,
    /// The start of the current window, and the bytes that each source has used in it.
    window: Mutex<(Instant, HashMap<IpAddr, usize>)>,
}

impl SendQuota {
    pub(super) fn new(byte_limit: usize, now: Instant) -> Self {
        Self { byte_limit, window: Mutex::new((now, HashMap::new())) }
    }

    /// Counts a transaction of `byte_count` bytes against `source`, unless that exceeds its limit.
    pub(super) fn charge_source(
        &self,
        source: IpAddr,
        byte_count: usize,
        now: Instant,
    ) -> Result<(), SendRefusal> {
        let (start, byte_counts) = &mut *self.window.lock();
        if now >= *start + WINDOW {
            (*start, *byte_counts) = (now, HashMap::new());
        }
        let total = byte_counts.get(&source).unwrap_or(&0) + byte_count.max(MINIMUM_CHARGE);
        if total > self.byte_limit || byte_counts.len() >= MAXIMUM_SOURCE_COUNT {
            let retry_seconds = (*start + WINDOW - now).as_secs_f32().ceil() as u32;
            return Err(SendRefusal::RateLimited { retry_seconds });
        }
        byte_counts.insert(source, total);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_source_has_its_own_limit_in_each_window() {
        let (start, [first, second]) = (Instant::now(), [[10, 0, 0, 1], [10, 0, 0, 2]].map(IpAddr::from));
        let quota = SendQuota::new(1000, start);
        assert_eq!(quota.charge_source(first, 700, start), Ok(()));
        assert_eq!(quota.charge_source(first, 1, start), Ok(()));
        let later = start + Duration::from_millis(19_500);
        assert_eq!(quota.charge_source(first, 1, later), Err(SendRefusal::RateLimited { retry_seconds: 41 }));
        assert_eq!(quota.charge_source(second, 1000, later), Ok(()));
        assert_eq!(quota.charge_source(first, 1000, start + WINDOW), Ok(()));
    }
}
