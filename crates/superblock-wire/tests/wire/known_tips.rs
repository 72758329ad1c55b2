//! The tips that an unready node names, by datagram and over Noise.

use std::{sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_responder::{DatagramResponder, StreamResponder, TipSource};
use superblock_wire::{
    Claim, ClaimDetails, KnownTip, MARKED_DETAILS_REQUEST, Request, Response, datagram::*, decode, encode,
    mark_nonce, message::encode_batch,
};

use crate::{
    datagram::LargestSource,
    fixture::{PROVER, create_key_pair, get_genesis_hash},
};

#[derive(Default)]
pub struct KnownTipSource {
    is_ready: bool,
    has_largest_claim: bool,
    known_tips: Vec<KnownTip>,
}

impl TipSource for KnownTipSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        PROVER.clone()
    }

    fn is_ready(&self) -> bool {
        self.is_ready
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        self.known_tips.clone()
    }

    fn get_claim(&self) -> (Claim, ClaimDetails) {
        let (mut claim, details) =
            if self.has_largest_claim { LargestSource.get_claim() } else { PROVER.get_claim() };
        claim.tip.header.work = claim.tip.header.work.min(u128::MAX / 2);
        (Claim { is_ready: self.is_ready, ..claim }, details)
    }
}

/// Returns an unready node that knows of `count` heavier tips, and of its own.
pub fn create_source(count: u8) -> KnownTipSource {
    let create_tip = |index: u8| KnownTip {
        work: PROVER.tip().work + u128::from(index),
        ancestor: Some((1000, [index; 20])),
    };
    KnownTipSource { known_tips: (0..=count).map(create_tip).collect(), ..KnownTipSource::default() }
}

/// Returns the request for `nonce` and its reply.
pub fn request_claim(source: &dyn TipSource, nonce: Nonce) -> (Vec<u8>, Vec<u8>) {
    let request = DatagramRequest::Claim { tag: Tag::default(), nonce, stripe: None }.encode();
    let responder = DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [0; 16]);
    let reply =
        responder.respond_to_datagram(source, Duration::ZERO, ([127, 0, 0, 1], 1).into(), &request).remove(0);
    (request, reply)
}

fn verify_known_tips(reply: &[u8], nonce: Nonce) -> Option<Vec<KnownTip>> {
    let (DatagramReply::Claim { signed, .. }, key_pair) = (DatagramReply::decode(reply)?, create_key_pair(1))
    else {
        return None;
    };
    signed.verify(&get_genesis_hash(), &key_pair.public_key(), &key_pair.signing_key(), &nonce)?;
    Some(signed.known_tips().to_vec())
}

#[test]
fn only_a_marked_request_to_an_unready_node_gets_known_tips() {
    for (is_marked, is_ready, count) in
        [(true, false, 1), (false, false, 1), (true, true, 1), (true, false, 0)]
    {
        let source = KnownTipSource { is_ready, ..create_source(count) };
        let control = KnownTipSource { is_ready, ..KnownTipSource::default() };
        let nonce = if is_marked { mark_nonce([7; 16]) } else { [7; 16] };
        let request = if is_marked { MARKED_DETAILS_REQUEST.to_vec() } else { encode(&Request::Details) };
        assert_eq!(decode(&request), Ok(Request::Details));
        let [replies, control_replies] = [&source, &control].map(|source| {
            let mut responder = StreamResponder::new(create_key_pair(1));
            let mut messages =
                responder.respond(source, &encode_batch(None, &mut vec![request.clone()])).unwrap();
            (request_claim(source, nonce).1, messages.remove(0))
        });
        if is_marked && !is_ready {
            let expected =
                [&source.known_tips[1..], &[KnownTip::from_process_id(source.get_process_id())]].concat();
            assert_eq!(verify_known_tips(&replies.0, nonce).unwrap(), expected);
            assert!(
                matches!(decode(&replies.1), Ok(Response::KnownTips { known_tips, .. }) if known_tips == expected)
            );
        } else {
            assert_eq!(replies, control_replies);
            assert_eq!(verify_known_tips(&replies.0, nonce).unwrap(), []);
        }
    }
}

#[test]
fn known_tips_cannot_be_removed_or_changed() {
    let nonce = mark_nonce([7; 16]);
    let (_, reply) = request_claim(&create_source(2), nonce);
    for index in 9..reply.len() - size_of::<Cookie>() {
        let mut changed = reply.clone();
        changed[index] ^= 1;
        assert_eq!(verify_known_tips(&changed, nonce), None, "byte {index}");
    }
    let Some(DatagramReply::Claim { tag, signed, cookie, stripe }) = DatagramReply::decode(&reply) else {
        panic!()
    };
    let stripped = DatagramReply::Claim { tag, signed: decode(&encode(&signed)).unwrap(), cookie, stripe };
    assert_eq!(verify_known_tips(&stripped.encode(), nonce), None);
}

#[test]
fn known_tips_that_do_not_fit_are_merged_and_amplify_no_request() {
    let nonce = mark_nonce([7; 16]);
    for (count, has_largest_claim) in (1..12).flat_map(|count| [(count, false), (count, true)]) {
        let mut source = KnownTipSource { has_largest_claim, ..create_source(count) };
        source.known_tips.remove(0);
        source
            .known_tips
            .iter_mut()
            .for_each(|tip| tip.work += u128::MAX / 2 * u128::from(has_largest_claim));
        let (request, reply) = request_claim(&source, nonce);
        assert!(reply.len() <= AMPLIFICATION_LIMIT * request.len(), "{} bytes for {count} tips", reply.len());
        let named = verify_known_tips(&reply, nonce).unwrap();
        for tip in &source.known_tips {
            assert!(
                named
                    .iter()
                    .any(|other| other == tip || (other.ancestor.is_none() && other.work >= tip.work))
            );
        }
    }
}

#[test]
fn batches_with_known_tips_are_valid_and_amplify_no_request() {
    let responder = DatagramResponder::new(get_genesis_hash(), create_key_pair(1), [0; 16]);
    let nonces =
        Vec::from_iter((0..80).map(|byte| if byte % 2 == 0 { mark_nonce([byte; 16]) } else { [byte; 16] }));
    let requests = Vec::from_iter(nonces.iter().map(|&nonce| {
        (([127, 0, 0, 1], 1).into(), DatagramRequest::Claim { tag: Tag::default(), nonce, stripe: None })
    }));
    for (count, has_largest_claim) in (0..6).flat_map(|count| [(count, false), (count, true)]) {
        let source = KnownTipSource { has_largest_claim, ..create_source(count) };
        responder.respond(&source, Duration::ZERO, &requests, |index, reply| {
            let (request, reply) = (requests[index].1.encode(), reply.encode());
            assert!(
                reply.len() <= AMPLIFICATION_LIMIT * request.len(),
                "{} bytes for {count} tips",
                reply.len()
            );
            assert_eq!(verify_known_tips(&reply, nonces[index]).unwrap().is_empty(), index % 2 == 1);
        });
    }
}
