//! Checks what a client can verify of a hostile entry's reply, and of a compromised monitor's.

use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;
use superblock_responder::{build_claim, build_details};
use superblock_wire::{
    Attestation, KeyPair, MAXIMUM_LIST_VERSION,
    relay::{RelayRequest, shorten_key},
};

use super::{super::*, chains::HONEST};

fn build_attestation(fault: MonitorFault, seed: u64) -> Attestation {
    let claim = (build_claim(&HONEST, true), build_details(&HONEST, 0));
    fault.build_attestation(claim, &[[1; 8], [2; 8]], &mut Pcg64Mcg::seed_from_u64(seed))
}

#[test]
fn entry_delivers_the_attestations_that_its_fault_names() {
    use AttestationFault::*;
    let (keys, genesis) = (
        [1, 2, 3, 4].map(|byte| KeyPair::from_private_key([byte; 32])),
        HONEST.view().consensus().genesis().hash,
    );
    let request = RelayRequest {
        nonce: [7; 16],
        peers: keys[..3].iter().map(|key| shorten_key(&key.public_key())).collect(),
    };
    // Only the first monitor has marks, and the second has the most work.
    let faults =
        [MonitorFault::FalseMarks, MonitorFault::HugeTip, MonitorFault::FalseTip, MonitorFault::FalseTip];
    for (fault, sent_count, expected) in [
        (None, 3, &[2, 1, 0][..]),
        (OmitAll, 0, &[]),
        (ChooseOne, 1, &[2]),
        (ChooseMajority, 2, &[2, 1]),
        (Forge, 3, &[]),
        (Replay, 3, &[]),
    ] {
        let relayed = fault.build_reply(&request, |position, nonce| {
            let index = position.unwrap_or(3);
            Some(build_attestation(faults[index], 1).sign(&genesis, &keys[index], &nonce))
        });
        let root = relayed.compute_root(&request.nonce).unwrap();
        let valid = relayed.list_attestations().filter(|(position, signed)| {
            signed
                .verify(&genesis, &keys[*position].public_key(), &keys[*position].signing_key(), &root)
                .is_some()
        });
        assert_eq!(Vec::from_iter(valid.map(|(position, _)| position)), expected, "{fault}");
        assert_eq!(relayed.list_attestations().count(), sent_count, "{fault}");
    }
}

#[test]
fn mixed_monitor_makes_every_false_statement() {
    let attestations = Vec::from_iter((0..50).map(|seed| build_attestation(MonitorFault::Mixed, seed)));
    assert!(attestations.iter().any(|own| own.marks.faulty.len() == 2));
    assert!(attestations.iter().any(|own| own.claim.tip.header.work == 1 << 120));
    assert!(attestations.iter().any(|own| own.details.list_version == MAXIMUM_LIST_VERSION));
    assert!(attestations.iter().any(|own| !own.claim.is_ready));
}
