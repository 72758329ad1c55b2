//! One batch, from its Merkle root to its last answer.

use std::{net::IpAddr, sync::Arc};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_wire::{
    TipSource,
    datagram::{Nonce, SignedClaim},
    relay::{MAXIMUM_RELAYED_PEERS, RelayBatch, RelayRequest, RelayedClaims, shorten_key},
};

use super::Recipient;
use crate::server::{Server, source::NodeSource};

/// For each position in a request, the index of its signer in the batch.
type SignerIndexes = [Option<u16>; MAXIMUM_RELAYED_PEERS];

/// What a reply is built from. It is far smaller than the reply.
pub(in crate::server) struct Answer {
    tree: Arc<RelayBatch>,
    /// By signer.
    claims: Arc<Vec<Option<Arc<SignedClaim>>>>,
    leaf_index: usize,
    signers: SignerIndexes,
}

impl Answer {
    fn list_claims(&self) -> impl Iterator<Item = (usize, &SignedClaim)> {
        let signers = self.signers.iter().enumerate();
        signers.filter_map(|(position, signer)| {
            Some((position, self.claims[usize::from((*signer)?)].as_deref()?))
        })
    }

    pub(in crate::server) fn build_reply(&self) -> RelayedClaims {
        self.tree.build_reply(self.leaf_index, self.list_claims())
    }
}

struct OpenRequest {
    source: IpAddr,
    recipient: Recipient,
    leaf_index: usize,
    named_count: usize,
    signers: SignerIndexes,
}

impl OpenRequest {
    fn list_signers(&self) -> impl Iterator<Item = usize> {
        self.signers.iter().take(self.named_count).flatten().map(|signer| usize::from(*signer))
    }
}

fn sign_claim(server: &Arc<Server>, nonce: Nonce) -> Option<SignedClaim> {
    let (claim, details) = NodeSource::load(server).get_claim();
    SignedClaim::sign_batch(&server.genesis_hash, &server.key_pair, claim, details, &[nonce]).pop()
}

/// Asks each named peer once, and answers each request as soon as none of its peers is awaited.
pub(super) async fn run_batch(server: Arc<Server>, requests: Vec<(IpAddr, (RelayRequest, Recipient))>) {
    let (relay, metrics) = (&server.relay, server.metrics.relay());
    let nonces = Vec::from_iter(requests.iter().map(|(_, (request, _))| request.nonce));
    let (tree, directory) = (Arc::new(RelayBatch::new(&nonces)), relay.directory.load_full());
    let (root, peers) = (tree.root(), directory.get_peers());
    metrics.batch_count.inc();

    // The signers are the directory's peers, and then the local node.
    let local_prefix = shorten_key(&server.key_pair.public_key());
    let find_signer = |prefix: &_| match *prefix == local_prefix {
        true => peers.len().try_into().ok(),
        false => directory.find_index(prefix)?.try_into().ok(),
    };
    let requests = requests.into_iter().enumerate().map(|(leaf_index, (source, (request, recipient)))| {
        let signers = std::array::from_fn(|position| request.peers.get(position).and_then(find_signer));
        OpenRequest { source, recipient, leaf_index, named_count: request.peers.len(), signers }
    });
    let (mut requests, mut is_named) = (Vec::from_iter(requests), vec![false; peers.len() + 1]);
    requests.iter().flat_map(OpenRequest::list_signers).for_each(|signer| is_named[signer] = true);

    let (mut is_awaited, mut fetches) = (vec![false; is_named.len()], FuturesUnordered::new());
    for (signer, peer) in peers.iter().enumerate().filter(|(signer, _)| is_named[*signer]) {
        let server = &server;
        is_awaited[signer] = peer.is_responsive();
        fetches.push(async move { (signer, peer.fetch_claim(server, root).await) });
    }
    let mut claims = Arc::new(vec![None; is_named.len()]);
    if is_named[peers.len()] {
        Arc::make_mut(&mut claims)[peers.len()] = sign_claim(&server, root).map(Arc::new);
    }
    loop {
        for request in
            requests.extract_if(.., |request| !request.list_signers().any(|signer| is_awaited[signer]))
        {
            let OpenRequest { source, recipient, leaf_index, named_count, signers } = request;
            let answer = Answer { tree: tree.clone(), claims: claims.clone(), leaf_index, signers };
            metrics.record_answer(named_count, answer.list_claims().count());
            relay.queue.lock().record_answer(source);
            recipient.deliver_answer(&server.scheduler, source, answer);
        }
        // A silent peer keeps the batch until its timeout, but must not keep the memory of answered requests.
        requests.shrink_to(2 * requests.len());
        let Some((signer, claim)) = fetches.next().await else { return };
        Arc::make_mut(&mut claims)[signer] = claim.map(Arc::new);
        is_awaited[signer] = false;
    }
}
