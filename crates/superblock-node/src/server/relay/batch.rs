//! One batch, from its Merkle root to its last answer.

use std::{cmp::Reverse, net::IpAddr, sync::Arc, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_responder::TipSource;
use superblock_wire::{
    Claim, ClaimDetails, RelayedAttestations, Response,
    datagram::{CHUNK_LENGTH, LARGE_CHUNK_LENGTH, SignedClaim, Subject, TailRequest},
    encode,
    message::{ShortHash, shorten_hash},
    relay::{
        MAXIMUM_RELAYED_PEERS, MONITORED_PENDING_DURATION, PENDING_DURATION, RelayBatch, RelayedClaims,
        shorten_key,
    },
};
use tokio::time::{Instant, sleep};

use super::{QueuedRequest, Statement};
use crate::peer_list::Role;
use crate::server::{Server, source::NodeSource};

/// The time between two groups of answers that are spread.
const SPREAD_STEP: Duration = Duration::from_millis(10);

/// For each position in a request, the index of its signer in the batch.
type SignerIndexes = [Option<u16>; MAXIMUM_RELAYED_PEERS];

/// What the marks of a batch's pending claims are built from.
struct Liveness {
    /// By signer, whether an omitted claim is pending, and whether an unready one is.
    is_pending: Vec<(bool, bool)>,
    local_claim: (Claim, ClaimDetails),
}

/// What a reply is built from. It is far smaller than the reply.
pub(in crate::server) struct Answer {
    tree: Arc<RelayBatch>,
    /// By signer.
    claims: Arc<Vec<Option<Arc<Statement>>>>,
    liveness: Arc<Liveness>,
    subject: Subject,
    leaf_index: usize,
    signers: SignerIndexes,
}

impl Answer {
    fn list_claims(&self) -> impl Iterator<Item = (usize, &Statement)> {
        let signers = self.signers.iter().enumerate();
        signers.filter_map(|(position, signer)| {
            Some((position, self.claims[usize::from((*signer)?)].as_deref()?))
        })
    }

    /// Returns whether any claim is one block above or below `height`.
    fn has_adjacent_claim(&self, height: u64) -> bool {
        self.list_claims()
            .any(|(_, signed)| signed.get_unverified_claim().0.tip.header.height.abs_diff(height) == 1)
    }

    /// Returns the heaviest claimed tip that `server` has a proof of.
    pub(super) fn find_served_tip(&self, server: &Server) -> Option<ShortHash> {
        let mut tips =
            Vec::from_iter(self.list_claims().map(|(_, signed)| signed.get_unverified_claim().0.tip));
        tips.sort_by_key(|tip| Reverse(tip.header.work));
        let mut hashes = tips.iter().map(|tip| shorten_hash(&tip.compute_hash()));
        hashes.find(|hash| server.tips.find_prover(hash).is_some())
    }

    fn build_claims(&self) -> RelayedClaims {
        let claims = self.list_claims().filter_map(|(position, signed)| Some((position, signed.as_claim()?)));
        let mut reply = self.tree.build_reply(self.leaf_index, claims);
        let is_pending = |signer: usize| {
            let (is_alive, may_be_restarting) = self.liveness.is_pending[signer];
            self.claims[signer]
                .as_ref()
                .map_or(is_alive, |own| may_be_restarting && !own.get_unverified_claim().0.is_ready)
        };
        for (position, signer) in self.signers.iter().enumerate() {
            if signer.map(usize::from).is_some_and(is_pending) {
                reply.mark_pending(position, self.liveness.local_claim);
            }
        }
        reply
    }

    fn build_attestations(&self) -> RelayedAttestations {
        let attestations =
            self.list_claims().filter_map(|(position, signed)| Some((position, signed.as_attestation()?)));
        self.tree.build_attestation_reply(self.leaf_index, attestations)
    }

    /// Returns the body of the reply to a datagram. A hello pays for only one chunk.
    pub(super) fn encode_body(&self, is_for_hello: bool) -> Vec<u8> {
        match self.subject {
            Subject::Claim => encode(&self.build_claims()),
            Subject::Attestation if is_for_hello => {
                self.build_attestations().encode_within(CHUNK_LENGTH as usize)
            }
            Subject::Attestation => encode(&self.build_attestations()),
        }
    }

    /// Returns the attestations with the tail of their tip's update, if they agree and `server` serves that tip.
    pub(super) fn encode_with_tail(&self, server: &Arc<Server>, request: TailRequest) -> Option<Vec<u8>> {
        let (relayed, source) = (self.build_attestations(), NodeSource::load(server));
        let update =
            source.fetch_update(relayed.find_common_tip()?, request.rounded_height, request.checksum)?;
        let byte_limit = if request.allows_large_chunk { LARGE_CHUNK_LENGTH } else { CHUNK_LENGTH };
        relayed.encode_with_tail(&update, byte_limit as usize)
    }

    pub(super) fn build_response(&self) -> Response {
        match self.subject {
            Subject::Claim => Response::RelayedClaims(self.build_claims()),
            Subject::Attestation => Response::Attestations(self.build_attestations()),
        }
    }
}

struct OpenRequest {
    source: IpAddr,
    queued: QueuedRequest,
    leaf_index: usize,
    signers: SignerIndexes,
}

impl OpenRequest {
    fn list_signers(&self) -> impl Iterator<Item = usize> {
        self.signers.iter().take(self.queued.request.peers.len()).flatten().map(|signer| usize::from(*signer))
    }
}

/// Asks each named peer and monitor once, and answers each request as soon as none that it names is awaited. The answers with
/// claims are spread over `spread`, from the first on and in the order of their requests.
pub(super) async fn run_batch(server: Arc<Server>, requests: Vec<(IpAddr, QueuedRequest)>, spread: Duration) {
    let (relay, metrics) = (&server.relay, server.metrics.relay());
    let nonces = Vec::from_iter(requests.iter().map(|(_, queued)| queued.request.nonce));
    let (tree, directory) = (Arc::new(RelayBatch::new(&nonces)), relay.directory.load_full());
    let (root, peers) = (tree.root(), directory.get_relayed_peers());
    let request_count = requests.len() as u32;
    metrics.batch_count.inc();

    // The signers are the directory's peers, and then the local node with its claim and with its attestation.
    let local_prefix = shorten_key(&server.key_pair.public_key());
    let find_signer = |prefix: &_, subject| match *prefix == local_prefix {
        true => (peers.len() + subject as usize).try_into().ok(),
        false => directory
            .find_relayed_index(prefix)
            .filter(|index| peers[*index].get_subject() == subject)?
            .try_into()
            .ok(),
    };
    let requests = requests.into_iter().enumerate().map(|(leaf_index, (source, queued))| {
        let signers =
            std::array::from_fn(|position| find_signer(queued.request.peers.get(position)?, queued.subject));
        OpenRequest { source, queued, leaf_index, signers }
    });
    let (mut requests, mut is_named) = (Vec::from_iter(requests), vec![false; peers.len() + 2]);
    requests.iter().flat_map(OpenRequest::list_signers).for_each(|signer| is_named[signer] = true);

    let (mut is_awaited, mut fetches) = (vec![false; is_named.len()], FuturesUnordered::new());
    for (signer, peer) in peers.iter().enumerate().filter(|(signer, _)| is_named[*signer]) {
        let server = &server;
        is_awaited[signer] = peer.is_responsive();
        fetches.push(async move { (signer, peer.fetch_claim(server, root).await) });
    }
    let mut claims = Arc::new(vec![None; is_named.len()]);
    let local_source = NodeSource::load(&server);
    let (local_claim, details) = local_source.get_claim();
    if is_named[peers.len()] {
        let mut signed =
            SignedClaim::sign_batch(&server.genesis_hash, &server.key_pair, local_claim, details, &[root]);
        Arc::make_mut(&mut claims)[peers.len()] = signed.pop().map(Statement::Claim).map(Arc::new);
    }
    if is_named[peers.len() + 1]
        && let Some(attestation) = local_source.build_attestation()
    {
        let signed = attestation.sign(&server.genesis_hash, &server.key_pair, &root);
        Arc::make_mut(&mut claims)[peers.len() + 1] = Some(Arc::new(Statement::Attestation(signed)));
    }
    drop(local_source);
    let status = server.admission.get_status();
    let has_many_wallets =
        status.is_busy || status.hello_rate >= server.limits.relay_pending_hello_rate.into();
    let has_monitors = directory.list_role(Role::Monitor).next().is_some();
    let duration = if has_monitors { MONITORED_PENDING_DURATION } else { PENDING_DURATION };
    let is_pending = (0..is_named.len()).map(|signer| {
        let peer = peers.get(signer).filter(|_| has_many_wallets && is_named[signer]);
        peer.map_or((false, false), |peer| {
            (
                peer.list_machines().any(|machine| !machine.is_silent_for(duration)),
                peer.list_machines().any(|machine| machine.has_recovered_within(PENDING_DURATION)),
            )
        })
    });
    let liveness =
        Arc::new(Liveness { is_pending: is_pending.collect(), local_claim: (local_claim, details) });
    let (mut first_answer_time, repeat_limit) = (None, (server.get_relay_timeout() * 3 / 4).max(2 * spread));
    loop {
        let (now, mut has_early_answer) = (Instant::now(), false);
        let is_due = |request: &mut OpenRequest| {
            if request.list_signers().any(|signer| is_awaited[signer]) {
                return false;
            }
            let delay = spread * request.leaf_index as u32 / request_count;
            let is_early = request.queued.subject == Subject::Claim
                && now < *first_answer_time.get_or_insert(now) + delay;
            has_early_answer |= is_early;
            !is_early
        };
        for request in requests.extract_if(.., is_due) {
            let OpenRequest { source, queued, leaf_index, signers } = request;
            let answer = Answer {
                tree: tree.clone(),
                claims: claims.clone(),
                liveness: liveness.clone(),
                subject: queued.subject,
                leaf_index,
                signers,
            };
            // While a block propagates, another batch costs less than the round trips in which the client would find a
            // source for the new tip and ask the other peers again.
            if queued.subject == Subject::Claim
                && queued.queued_at.elapsed() < repeat_limit
                && answer.has_adjacent_claim(local_claim.tip.header.height)
            {
                relay.queue.lock().repeat_request(source, queued);
                relay.queue_changes.notify_one();
                continue;
            }
            metrics.record_answer(queued.subject, queued.request.peers.len(), answer.list_claims().count());
            relay.queue.lock().record_answer(source);
            queued.recipient.deliver_answer(&server, source, answer);
        }
        // A silent peer keeps the batch until its timeout, but must not keep the memory of answered requests.
        requests.shrink_to(2 * requests.len());
        tokio::select! {
            Some((signer, claim)) = fetches.next() => {
                Arc::make_mut(&mut claims)[signer] = claim.map(Arc::new);
                is_awaited[signer] = false;
            }
            () = sleep(SPREAD_STEP), if has_early_answer => {}
            else => return,
        }
    }
}
