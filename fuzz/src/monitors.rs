//! A relay's reply with attestations, and a client's complaint.

use superblock_responder::TipSource;
use superblock_wire::{
    Attestation, Complaint, MAXIMUM_MONITOR_COUNT, Marks, NonceSeed, RelayedAttestations,
    datagram::SignedClaim, relay::RelayBatch,
};

use crate::{
    fixture::{CONSENSUS, HONEST},
    messages::{KEY_PAIR, NONCE, decode_checked},
};

/// Returns the only attestation that is ever signed.
fn create_attestation() -> Attestation {
    let ((claim, details), marks) =
        (HONEST.get_claim(), Marks { faulty: vec![[1; 8]], down: vec![[2; 8]; 2] });
    Attestation { claim, details, marks, challenge: [3; 8] }
}

pub(crate) fn create_relayed_attestations(batch_length: usize) -> RelayedAttestations {
    let batch = RelayBatch::new(&vec![NONCE; batch_length]);
    let signed = create_attestation().sign(&CONSENSUS.genesis().hash, &KEY_PAIR, &batch.root());
    batch.build_attestation_reply(batch_length - 1, [(0, &signed), (2, &signed)])
}

/// Returns the only seed for whose nonce a claim is ever signed.
fn create_seed() -> NonceSeed {
    NonceSeed { salt: NONCE, challenges: vec![[3; 8], [4; 8]] }
}

/// Without a `batch_length`, the claim is a direct one.
pub(crate) fn create_complaint(batch_length: Option<usize>) -> Complaint {
    let (nonce, (claim, details)) = (create_seed().derive_nonce(), HONEST.get_claim());
    let batch = batch_length.map(|length| RelayBatch::new(&vec![nonce; length]));
    let nonces = [batch.as_ref().map_or(nonce, RelayBatch::root); 2];
    let signed =
        SignedClaim::sign_batch(&CONSENSUS.genesis().hash, &KEY_PAIR, claim, details, &nonces).remove(1);
    let relayed = batch.map(|batch| batch.build_reply(0, [(0, &signed)]));
    Complaint::new(&KEY_PAIR.public_key(), create_seed(), relayed.as_ref(), signed)
}

/// Only the signed attestation verifies, and only for a nonce of its batch.
pub fn check_attestations(bytes: &[u8]) {
    let Some((reply, tail)) = RelayedAttestations::decode_with_tail(bytes) else { return };
    assert!(
        decode_checked::<RelayedAttestations>(bytes).is_none_or(|plain| plain == reply && tail.is_none())
    );
    if let Some(chunk) = tail.map(|tail| tail.chunk) {
        assert_eq!(chunk.offset as usize + chunk.bytes.len(), chunk.body_length as usize);
    }
    assert!(reply.list_attestations().count() <= MAXIMUM_MONITOR_COUNT);
    let (genesis, key, signing_key) =
        (CONSENSUS.genesis().hash, KEY_PAIR.public_key(), KEY_PAIR.signing_key());
    for (_, signed) in reply.list_attestations() {
        let verify_attestation =
            |nonce| signed.verify(&genesis, &key, &signing_key, &reply.compute_root(nonce)?);
        assert!(verify_attestation(&NONCE).is_none_or(|attestation| *attestation == create_attestation()));
        assert_eq!(verify_attestation(&[0; 16]), None);
    }
}

/// Only the signed claim verifies, and only with the challenges that preceded it.
pub fn check_complaint(bytes: &[u8]) {
    let Some(complaint) = decode_checked::<Complaint>(bytes) else { return };
    if let Some(claim) =
        complaint.verify(&CONSENSUS.genesis().hash, &KEY_PAIR.public_key(), &KEY_PAIR.signing_key())
    {
        assert_eq!(
            (claim, &complaint.seed, complaint.signed.known_tips()),
            (HONEST.get_claim(), &create_seed(), &[][..])
        );
    }
}
