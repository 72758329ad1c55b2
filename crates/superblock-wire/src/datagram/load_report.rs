//! A node's signed statement of its wait, with which an entry shows that it is not the only one with a queue.
//!
//! A client names *witnesses* in its hello, and would otherwise send each of them a hello too. See `journal/scheduler.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{CLAIM_REPLY_SIZE, HEADER_SIZE, HELLO_REPLY, Nonce, split_header};
use crate::{EntryStatus, KeyPair, PublicKey, SigningKey, encode};

/// The most witnesses of one hello.
pub const WITNESS_COUNT: usize = 3;
/// A report is used only if its time differs from the reader's clock by at most this.
const TIME_TOLERANCE_SECONDS: u32 = 15;
const SIGNATURE_DOMAIN: &[u8] = b"superblock load report\0";
const _: () = assert!(
    HEADER_SIZE + EntryStatus::MAXIMUM_SIZE + WITNESS_COUNT * size_of::<LoadReport>() <= CLAIM_REPLY_SIZE
);

/// The first bytes of a node's key.
pub type WitnessId = [u8; 4];

/// The wait that a node has lately given to hellos.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The node that has signed it.
    pub witness: WitnessId,
    #[serde(with = "postcard::fixint::be")]
    unix_seconds: u32,
    #[serde(with = "postcard::fixint::be")]
    wait_ms: u32,
    signature_halves: [[u8; 32]; 2],
}

/// Returns the id of the node with `key`.
pub fn get_witness_id(key: &PublicKey) -> WitnessId {
    key.0.as_chunks().0[0]
}

/// Returns the nonce of a hello that names the first [`WITNESS_COUNT`] of `witnesses`.
pub fn encode_witnesses(witnesses: impl IntoIterator<Item = WitnessId>) -> Nonce {
    let mut nonce = Nonce::default();
    nonce.as_chunks_mut().0[..WITNESS_COUNT].iter_mut().zip(witnesses).for_each(|(slot, id)| *slot = id);
    nonce
}

/// Returns the witnesses that the `nonce` of a hello names, in the order in which its wallet would ask them.
pub fn decode_witnesses(nonce: &Nonce) -> &[WitnessId] {
    &nonce.as_chunks().0[..WITNESS_COUNT]
}

/// Returns the encoded hello `reply`, followed by the reports that `find_report` has for the witnesses in `nonce`.
pub fn append_load_reports(
    reply: Vec<u8>,
    nonce: &Nonce,
    find_report: impl FnMut(&WitnessId) -> Option<LoadReport>,
) -> Vec<u8> {
    let reports = decode_witnesses(nonce).iter().filter_map(find_report);
    reports.fold(reply, |reply, report| postcard::to_extend(&report, reply).expect("a vector grows"))
}

/// Returns the unverified reports at the end of `datagram`, if that is a hello reply.
pub fn read_load_reports(datagram: &[u8]) -> Vec<LoadReport> {
    let Some((HELLO_REPLY, _, fields)) = split_header(datagram) else { return Vec::new() };
    let bytes = postcard::take_from_bytes::<EntryStatus>(fields).map_or(&[][..], |(_, bytes)| bytes);
    let chunks = bytes.chunks(size_of::<LoadReport>()).take(WITNESS_COUNT);
    chunks.filter_map(|chunk| crate::decode(chunk).ok()).collect()
}

impl LoadReport {
    /// Returns the report of the node with `key_pair`.
    pub fn sign(key_pair: &KeyPair, unix_seconds: u64, wait: Duration) -> Self {
        let mut report = Self {
            witness: get_witness_id(&key_pair.public_key()),
            unix_seconds: unix_seconds as u32,
            wait_ms: wait.as_millis().try_into().unwrap_or(u32::MAX),
            signature_halves: Default::default(),
        };
        let signature = key_pair.sign_message(&report.encode_signed_message());
        report.signature_halves.as_flattened_mut().copy_from_slice(&signature);
        report
    }

    /// Returns the wait without a check of the signature.
    pub fn get_wait(&self) -> Duration {
        Duration::from_millis(self.wait_ms.into())
    }

    fn encode_signed_message(&self) -> Vec<u8> {
        [SIGNATURE_DOMAIN, &encode(&Self { signature_halves: Default::default(), ..*self })].concat()
    }

    /// Returns whether a reader whose clock shows `unix_seconds` may use it.
    pub fn is_current(&self, unix_seconds: u64) -> bool {
        (unix_seconds as u32).wrapping_sub(self.unix_seconds).cast_signed().unsigned_abs()
            <= TIME_TOLERANCE_SECONDS
    }

    /// Returns the wait, if the report [is current](Self::is_current) and the node with `signing_key` has signed it.
    pub fn verify(&self, signing_key: &SigningKey, unix_seconds: u64) -> Option<Duration> {
        let signature = self.signature_halves.as_flattened().try_into().ok()?;
        (self.is_current(unix_seconds)
            && signing_key.verify_signature(&self.encode_signed_message(), signature))
        .then(|| self.get_wait())
    }
}
