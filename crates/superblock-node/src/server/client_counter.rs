//! Counts wallets' calls, however many requests each one makes.

use std::{
    collections::HashMap,
    hash::{BuildHasher, Hash, RandomState},
    net::{IpAddr, SocketAddr},
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use superblock_wire::{Request, decode};

/// A client is forgotten this long after its last datagram, which exceeds a wallet's default timeout.
const CLIENT_LIFETIME: Duration = Duration::from_secs(60);
/// The most remembered hashes. With more clients the count is an estimate, with a standard error of 2% per minute.
const SAMPLE_LIMIT: usize = 8192;

/// Returns whether the batch of `requests` is a poll, a query's first step or a monitor's probe.
fn is_lone_claim(requests: &[Vec<u8>]) -> bool {
    matches!(requests, [request] if matches!(decode(request), Ok(Request::Claim | Request::SignedClaim { .. })))
}

#[derive(Default)]
pub(super) struct ClientCounter {
    pub client_count: Counter,
    hasher: RandomState,
    /// Only hashes with so many trailing zero bits are sampled, so a busy node rarely takes the lock.
    zero_bit_count: AtomicU32,
    /// The hashes of sessions and of their IP addresses, each with the time of its last datagram.
    sample: Mutex<HashMap<u64, Instant>>,
}

impl ClientCounter {
    /// If `key` is sampled, returns its hash and the number of keys that it represents.
    fn sample_key(&self, key: impl Hash) -> Option<(u64, u64)> {
        let (hash, zero_bit_count) = (self.hasher.hash_one(key), self.zero_bit_count.load(Relaxed));
        (hash.trailing_zeros() >= zero_bit_count).then(|| (hash, 1 << zero_bit_count))
    }

    /// Adds `key` to the sample. Returns the number of keys that it represents if it is new, and otherwise 0.
    fn insert_key(&self, key: impl Hash, now: Instant) -> u64 {
        let Some((hash, weight)) = self.sample_key(key) else { return 0 };
        let mut sample = self.sample.lock();
        let is_new = sample.insert(hash, now).is_none();
        if sample.len() > SAMPLE_LIMIT {
            let zero_bit_count = self.zero_bit_count.fetch_add(1, Relaxed) + 1;
            sample.retain(|hash, _| hash.trailing_zeros() >= zero_bit_count);
        }
        if is_new { weight } else { 0 }
    }

    /// Records that a claim request by datagram has been answered.
    pub fn record_datagram(&self, address: SocketAddr, session: u32, now: Instant) {
        self.client_count.inc_by(self.insert_key((address, session), now));
        self.insert_key(address.ip().to_canonical(), now);
    }

    /// Keeps the session of another node from being counted when it is answered.
    pub fn exclude_session(&self, address: SocketAddr, session: u32, now: Instant) {
        self.insert_key((address, session), now);
    }

    /// Records the first `request` of a connection. Unless it starts a sync, a connection from an address that has
    /// just been answered by datagram belongs to a call that is counted already.
    pub fn record_connection(&self, ip_address: IpAddr, request: &Request) {
        match request {
            // Nodes that compare their lists begin with it, and wallets with a batch.
            Request::Details => {}
            Request::Batch { tip: None, requests } if !is_lone_claim(requests) => {
                self.client_count.inc();
            }
            _ => {
                if let Some((hash, weight)) = self.sample_key(ip_address.to_canonical())
                    && !self.sample.lock().contains_key(&hash)
                {
                    self.client_count.inc_by(weight);
                }
            }
        }
    }

    pub fn remove_expired(&self, now: Instant) {
        let mut sample = self.sample.lock();
        sample.retain(|_, time| now < *time + CLIENT_LIFETIME);
        if sample.len() < SAMPLE_LIMIT / 4 {
            self.zero_bit_count.store(self.zero_bit_count.load(Relaxed).saturating_sub(1), Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_counts_once_on_either_carrier() {
        let (counter, now) = (ClientCounter::default(), Instant::now());
        let address = SocketAddr::from(([10, 0, 0, 1], 9));
        (0..16).for_each(|index| counter.record_datagram(address, index % 2, now));
        counter.record_connection(address.ip(), &Request::Claim);
        let requests = vec![superblock_wire::encode(&Request::SignedClaim { nonce: [0; 16] })];
        counter.record_connection(address.ip(), &Request::Batch { tip: None, requests });
        assert_eq!(counter.client_count.get(), 2);
        counter.remove_expired(now + CLIENT_LIFETIME);
        counter.record_connection(address.ip(), &Request::Claim);
        assert_eq!(counter.client_count.get(), 3);
    }

    #[test]
    fn many_clients_are_estimated_in_bounded_memory() {
        let (counter, now) = (ClientCounter::default(), Instant::now());
        for index in (0..200_000_u32).cycle().take(600_000) {
            counter.record_datagram((index.to_be_bytes(), 9).into(), 0, now);
        }
        // The margin is over ten standard errors.
        assert!(counter.client_count.get().abs_diff(200_000) < 40_000, "{:?}", counter.client_count);
        assert!(counter.sample.lock().len() <= SAMPLE_LIMIT);
    }
}
