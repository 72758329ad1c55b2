//! Tries to get the other peers marked.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use rand::seq::IteratorRandom;
use superblock_responder::TipSource;
use superblock_wire::{
    Complaint, NonceSeed,
    datagram::{DatagramReply, DatagramRequest, SignedClaim, Tag},
};
use tokio::time::sleep;

use super::{
    context::NodeContext,
    requests::{bind_socket, fetch_replies, find_loopback_address},
    schedule::Audience,
};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// The peers that one round accuses.
const VICTIM_COUNT: usize = 4;
/// The authentic claims that are kept for replays: those of about a minute, twice a challenge's lifetime.
const HISTORY_LENGTH: usize = 120 * VICTIM_COUNT;

/// While the node is hostile, sends every monitor four kinds of complaints about random other peers: their fresh claims, their
/// old ones, their old ones with fresh challenges, and the node's own claim under their names.
pub(super) async fn forge_complaints(node: Arc<NodeContext>) {
    let mut history = VecDeque::<Complaint>::new();
    loop {
        sleep(ROUND_INTERVAL).await;
        let attestations = node.fetch_attestations(rand::random()).await;
        let challenges = attestations.iter().map(|(_, signed)| signed.get_unverified_attestation().challenge);
        let seed = NonceSeed { salt: rand::random(), challenges: challenges.collect() };
        let (nonce, (claim, details)) = (seed.derive_nonce(), node.create_source().get_claim());
        let own_claim =
            SignedClaim::sign_batch(&node.network.genesis_hash(), &node.key_pair, claim, details, &[nonce])
                .remove(0);
        let other_peers = node.network.peers.iter().filter(|peer| peer.key != node.key_pair.public_key());
        let victims = other_peers.choose_multiple(&mut rand::rng(), VICTIM_COUNT);
        let mut complaints = Vec::new();
        for (position, reply) in
            fetch_replies(&victims, |tag| DatagramRequest::Claim { tag, nonce, stripe: None }).await
        {
            let DatagramReply::Claim { signed, .. } = reply else { continue };
            let [fresh, forged] = [signed, own_claim.clone()]
                .map(|signed| Complaint::new(&victims[position].key, seed.clone(), None, signed));
            history.push_front(fresh.clone());
            complaints.extend([fresh, forged]);
        }
        history.truncate(HISTORY_LENGTH);
        for old in history.iter().choose_multiple(&mut rand::rng(), VICTIM_COUNT) {
            let mut redated = old.clone();
            redated.seed = seed.clone();
            complaints.extend([old.clone(), redated]);
        }
        let Some(socket) = bind_socket().await.filter(|_| node.get_audience() != Audience::Nobody) else {
            continue;
        };
        for complaint in complaints {
            let datagram =
                DatagramRequest::Complaint { tag: Tag::default(), complaint: Box::new(complaint) }.encode();
            for address in node.network.roles.monitors.iter().filter_map(find_loopback_address) {
                socket.send_to(&datagram, address).await.ok();
            }
        }
    }
}
