//! The valid signatures that this process has seen recently.
//!
//! It is off by default, because a wallet never sees one signature twice. A load generator turns it on: its
//! recorder verifies each claim again, and its clients share the signatures of a batch. So does the simulator.
//! `journal/generator-limits.md` has the measurements.

use std::sync::{Mutex, OnceLock};

use sha2::{Digest, Sha256};

/// Each slot holds the digest of a key, a signature and a message, at the index of its first two bytes.
static SLOTS: OnceLock<Vec<Mutex<Option<[u8; 32]>>>> = OnceLock::new();

/// Makes this process verify an equal key, signature and message only once while they stay in the cache.
pub fn enable_signature_cache() {
    SLOTS.get_or_init(|| (0..=u16::MAX).map(|_| Mutex::default()).collect());
}

/// Returns the result of `verify`, which checks `signature` of `message` by `key`.
pub(crate) fn verify_once(
    key: &[u8; 32],
    signature: &[u8; 64],
    message: &[u8],
    verify: impl FnOnce() -> bool,
) -> bool {
    let Some(slots) = SLOTS.get() else { return verify() };
    let digest: [u8; 32] =
        Sha256::new_with_prefix(key).chain_update(signature).chain_update(message).finalize().into();
    let slot = &slots[usize::from(u16::from_le_bytes([digest[0], digest[1]]))];
    if slot.lock().is_ok_and(|entry| *entry == Some(digest)) {
        return true;
    }
    let is_valid = verify();
    if is_valid && let Ok(mut entry) = slot.lock() {
        *entry = Some(digest);
    }
    is_valid
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equal_and_valid_signature_skips_its_verification() {
        enable_signature_cache();
        let (key, signature) = ([1; 32], [2; 64]);
        assert!(verify_once(&key, &signature, b"claim", || true));
        assert!(verify_once(&key, &signature, b"claim", || unreachable!()));
        for _ in 0..2 {
            assert!(!verify_once(&[3; 32], &signature, b"claim", || false));
            assert!(!verify_once(&key, &[3; 64], b"claim", || false));
            assert!(!verify_once(&key, &signature, b"other", || false));
        }
    }
}
