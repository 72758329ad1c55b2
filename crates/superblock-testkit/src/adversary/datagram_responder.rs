//! A hostile node's replies to datagrams.

use std::{
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_client_core::sync::SyncOptions;
use superblock_responder::DatagramResponder;
use superblock_wire::{KeyPair, datagram::DatagramRequest, encode};

use super::{
    Adversary, Fault, Responsiveness, Session, behaviour::Trigger, convert_script,
    datagram_fault::DatagramFault, source::HostileSource,
};

/// The part of the client's window after which a late claim is sent.
const CLAIM_DELAY_SHARE: f64 = 0.9;

impl Adversary {
    /// Returns the replies to `datagram`, each with its delay after the request's arrival. `seed`
    /// should differ between requests.
    pub fn respond_to_datagram(
        self: &Arc<Self>,
        key_pair: &KeyPair,
        datagram: &[u8],
        seed: u64,
    ) -> Vec<(Duration, Vec<u8>)> {
        HostileSource::new(vec![self.clone()]).respond_to_datagram(key_pair, datagram, seed)
    }
}

impl HostileSource {
    /// Returns the datagram fault. Without one, a peer omits each claim or update that its stream fault
    /// would spoil.
    fn choose_datagram_fault(&self) -> DatagramFault {
        let behaviour = self.adversary().behaviour;
        match (behaviour.datagram_fault, behaviour.fault, behaviour.trigger) {
            (DatagramFault::None, Fault::None | Fault::WithholdAncestry, _) => DatagramFault::None,
            (DatagramFault::None, fault, Trigger::FromResponse(0)) => match fault.get_responsiveness() {
                Responsiveness::Dripping => DatagramFault::LateClaim,
                _ => DatagramFault::Ignore,
            },
            (DatagramFault::None, _, Trigger::FromResponse(_)) => DatagramFault::WithholdData,
            (datagram_fault, ..) => datagram_fault,
        }
    }

    /// Returns the datagram fault for a query. A peer whose fault is in its streams makes the client open one.
    fn choose_query_fault(&self) -> DatagramFault {
        use DatagramFault::*;
        match self.adversary().datagram_fault() {
            RefuseStream | ResetStream | SilentStream | LateStream => Unavailable,
            fault => fault,
        }
    }

    pub fn respond_to_datagram(
        mut self,
        key_pair: &KeyPair,
        datagram: &[u8],
        seed: u64,
    ) -> Vec<(Duration, Vec<u8>)> {
        let Some(mut request) = DatagramRequest::decode(datagram) else { return Vec::new() };
        // A fault in these replies would only show a client that the node is hostile before the draw.
        let is_entry_request = matches!(
            request,
            DatagramRequest::Hello { .. }
                | DatagramRequest::Attest { .. }
                | DatagramRequest::Attestation { .. }
        );
        let fault = if is_entry_request { DatagramFault::None } else { self.choose_datagram_fault() };
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        if let DatagramRequest::Query { tag, tip, offset, length, request, .. } = &request {
            // A repeated query gets the same script.
            let mix_byte = |seed: u64, byte| seed.wrapping_mul(257).wrapping_add(u64::from(byte));
            let query_seed = encode(request).into_iter().fold(tag.session.into(), mix_byte);
            let fault = self.choose_query_fault();
            let session = Session::from_source(self, key_pair.clone(), query_seed);
            let replies = convert_script(&session.respond_to_query(*tip, request), *tag, *offset, *length);
            let encode_reply = |(delay, reply)| {
                fault.encode_reply(reply, &mut random).into_iter().map(move |datagram| (delay, datagram))
            };
            return replies.into_iter().flat_map(encode_reply).collect();
        }
        let (mut key_pair, mut delays) = (key_pair.clone(), vec![Duration::ZERO]);
        if let DatagramRequest::Claim { nonce, .. } = &mut request {
            let late_delay = SyncOptions::default().claim_timeout.mul_f64(CLAIM_DELAY_SHARE);
            match fault {
                DatagramFault::BadSignature => key_pair = KeyPair::from_private_key(random.random()),
                DatagramFault::Replay => *nonce = random.random(),
                DatagramFault::LateClaim => delays = vec![late_delay],
                DatagramFault::RisingClaims => {
                    delays =
                        (0..self.adversary().tips.len() as u32).map(|index| late_delay * index / 2).collect();
                }
                _ => {}
            }
        }
        if matches!(request, DatagramRequest::Relay { .. }) {
            delays = Vec::from_iter(self.get_relay_delay());
        }
        // A constant address and time make every cookie of this node valid.
        let responder =
            DatagramResponder::new(self.adversary().honest.consensus().genesis().hash, key_pair, [0; 16]);
        let requests = [(SocketAddr::from((Ipv4Addr::LOCALHOST, 0)), request)];
        let mut replies = Vec::new();
        for (tip_index, delay) in delays.into_iter().enumerate() {
            self.tip_index = tip_index;
            responder.respond(&self, Duration::ZERO, &requests, |_, reply| {
                replies.extend(
                    fault.encode_reply(reply, &mut random).into_iter().map(|datagram| (delay, datagram)),
                );
            });
        }
        replies
    }
}
