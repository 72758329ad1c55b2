//! Verification of each response.

use superblock_chain::Hash;
use superblock_proof::{AncestryProof, ProofError, Segment};
use superblock_wire::{
    Claim, Response, decode,
    message::{DecodeError, SEGMENT_HEADER_LIMIT, UPDATE_HEADER_LIMIT, shorten_hash},
};

use super::{
    SyncMachine,
    peer::{Job, PendingRequest},
    requests::LAST_PROOF_REQUEST_INDEX,
    tip::Tip,
};

/// A reply that no honest node gives.
#[derive(Debug, thiserror::Error)]
pub(super) enum WrongReply {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("its audit failed: {0}")]
    Audit(ProofError),
    #[error("it sent a message that does not answer the pending request")]
    Unrequested,
    #[error("it sent {header_count} headers in a message for which {header_limit} were requested")]
    HeaderCount { header_count: usize, header_limit: usize },
    #[error("its claim names an ancestor at height {height} that its proof does not have")]
    FalseAncestor { height: u64 },
    #[error("its best argument ends at block {hash:.16}, which is not in its tip's interlink")]
    UnlinkedArgument { hash: Hash },
    #[error("it withheld the ancestry proof for height {height}")]
    MissingAncestry { height: u64 },
}

fn count_headers(response: &Response) -> usize {
    match response {
        Response::Claim(_) => 1,
        Response::Segment { segment, .. } => segment.header_count as usize,
        Response::Opening(opening) => opening.blocks.len(),
        _ => 0,
    }
}

impl SyncMachine {
    pub(super) fn receive_message(&mut self, index: usize, message: &[u8], is_datagram: bool) {
        if let Err(error) = self.accept_message(index, message, is_datagram) {
            self.eliminate_peer(index, &error);
        }
    }

    fn accept_message(&mut self, index: usize, message: &[u8], is_datagram: bool) -> Result<(), WrongReply> {
        let peer = &mut self.peers[index];
        let request = peer.pending.pop_front().ok_or(WrongReply::Unrequested)?;
        self.round_trip_count =
            self.round_trip_count.max(request.round_trip_count - usize::from(is_datagram));
        // The clock's scale is a connect and a request.
        let latency_factor = if is_datagram || !peer.needs_stream { 2 } else { 1 };
        peer.needs_stream = is_datagram && self.options.early_peer != Some(index);
        let response: Response = decode(message)?;
        // The rest of a response gets the whole request timeout after the handshake.
        if !peer.has_handshake || !matches!(response, Response::Segment { is_last: false, .. }) {
            peer.answered_at = self.clock.now();
        }
        peer.has_handshake = !is_datagram;
        let (header_count, header_limit) = (count_headers(&response), request.header_limit);
        peer.header_count += header_count.min(header_limit);
        if matches!(request.job, Job::Opening(_) | Job::Suffix) {
            peer.probe_header_count += header_count;
        }
        if header_count > header_limit {
            return Err(WrongReply::HeaderCount { header_count, header_limit });
        }
        let tip = match (request.job, response, peer.claim) {
            (Job::Claim, Response::Claim(claim), _) => {
                self.accept_claim(index, claim)?;
                self.clock.record_claim(self.clock.now().saturating_sub(request.sent_at) * latency_factor);
                return Ok(());
            }
            (Job::Proof | Job::Suffix, Response::Segment { segment, is_last }, Some((tip, _))) => {
                self.accept_segment(index, tip, request, &segment, is_last)?;
                tip
            }
            (Job::Ancestry, Response::Ancestry(ancestry), Some((tip, _))) => {
                return self.accept_ancestry(index, tip, ancestry);
            }
            (Job::Argument, Response::Segment { segment, is_last: true }, Some((tip, _))) => {
                self.accept_argument(tip, &segment)?;
                tip
            }
            (Job::Opening(opening_index), Response::Opening(opening), Some((tip, _))) => {
                self.tips[tip]
                    .accept_opening(&self.consensus, opening_index, &opening)
                    .map_err(WrongReply::Audit)?;
                tip
            }
            _ => return Err(WrongReply::Unrequested),
        };
        self.cancel_redundant_requests(tip);
        Ok(())
    }

    /// A new claim replaces the peer's earlier one without blame: its tip may have changed.
    fn accept_claim(&mut self, index: usize, claim: Claim) -> Result<(), WrongReply> {
        let hash = claim.tip.compute_hash();
        let tip = match self.tips.iter().position(|tip| tip.hash == hash) {
            Some(tip) => tip,
            None => {
                self.tips.push(Tip::new(&self.consensus, claim.tip.header, hash)?);
                self.tips.len() - 1
            }
        };
        let now = self.clock.now();
        self.claim_count += 1;
        let peer = &mut self.peers[index];
        if peer.claim.is_none_or(|(earlier_tip, _)| earlier_tip != tip) {
            peer.proof_request_count = 0;
            peer.tip_change_count += u32::from(peer.claim.is_some());
        }
        peer.claim = Some((tip, claim));
        peer.claim_rank = self.claim_count;
        // The hedge delay of an update starts when the peer has answered the handshake.
        peer.pending.iter_mut().for_each(|request| request.sent_at = now);
        Ok(())
    }

    fn accept_segment(
        &mut self,
        index: usize,
        tip: usize,
        request: PendingRequest,
        segment: &Segment,
        is_last: bool,
    ) -> Result<(), WrongReply> {
        let headers = segment.decode(&self.consensus)?;
        let is_update = request.header_limit == UPDATE_HEADER_LIMIT;
        let walk = &mut self.tips[tip].walk;
        walk.accept_headers(&self.consensus, request.position, &headers)?;
        self.pool.insert_headers(&headers);
        let peer = &mut self.peers[index];
        if !is_last {
            if is_update || headers.len() != SEGMENT_HEADER_LIMIT {
                return Err(WrongReply::Unrequested);
            }
            peer.pending.push_front(PendingRequest { position: request.position + headers.len(), ..request });
            return Ok(());
        }
        if request.job == Job::Suffix {
            if walk.headers().len() as u64 <= self.consensus.suffix_length() {
                walk.to_proof()?;
            }
            return Ok(());
        }
        if peer.proof_request_count >= LAST_PROOF_REQUEST_INDEX {
            walk.to_proof()?;
        }
        peer.proof_request_count += usize::from(!is_update || headers.len() < UPDATE_HEADER_LIMIT);
        Ok(self.extend_proof(tip)?)
    }

    /// Continues a tip's proof with headers that are already known.
    pub(super) fn extend_proof(&mut self, tip: usize) -> Result<(), ProofError> {
        let tip = &mut self.tips[tip];
        if tip.proof.is_none() {
            tip.walk.extend_from_pool(&self.consensus, &self.pool)?;
            tip.proof = tip.walk.to_proof().ok();
        }
        Ok(())
    }

    fn accept_ancestry(
        &mut self,
        index: usize,
        tip: usize,
        ancestry: Option<AncestryProof>,
    ) -> Result<(), WrongReply> {
        let height = self.get_stored_height().unwrap_or(0);
        let tip = &mut self.tips[tip];
        if ancestry.is_none() && height < self.consensus.get_stable_height(tip.header.height) {
            return Err(WrongReply::MissingAncestry { height });
        }
        tip.unchecked_ancestry = ancestry.map(|ancestry| (index, ancestry));
        Ok(())
    }

    fn accept_argument(&mut self, tip: usize, segment: &Segment) -> Result<(), WrongReply> {
        let headers = segment.decode(&self.consensus)?;
        let tip = &mut self.tips[tip];
        if let Some(last) = headers
            .last()
            .filter(|last| last.hash != tip.hash && tip.interlink.iter().all(|entry| entry.hash != last.hash))
        {
            return Err(WrongReply::UnlinkedArgument { hash: last.hash });
        }
        let check_result = headers
            .iter()
            .try_for_each(|header| self.consensus.check_header(&header.header, &header.hash))
            .and_then(|()| {
                headers
                    .windows(2)
                    .try_for_each(|pair| self.consensus.check_pair(&pair[0].header, &pair[1].header))
            });
        check_result.map_err(ProofError::from)?;
        tip.argument = Some(headers);
        Ok(())
    }

    /// Eliminates the peers whose tip's history or whose stated ancestors contradict that tip's
    /// verified proof headers.
    pub(super) fn check_claims(&mut self) {
        for tip in self.rank_live_tips() {
            if let Err(error) = self.tips[tip].cross_check_walk(&self.consensus) {
                self.eliminate_claimants(tip, &WrongReply::Audit(error));
            }
        }
        for index in 0..self.peers.len() {
            let Some((tip, claim)) = self.peers[index].get_live_claim() else { continue };
            let tip = &self.tips[*tip];
            let false_ancestor = self.get_stated_ancestors(claim).find(|(height, stated_hash)| {
                tip.find_contiguous_ancestor(*height)
                    .is_some_and(|ancestor| shorten_hash(&ancestor.hash) != *stated_hash)
            });
            if let Some((height, _)) = false_ancestor {
                self.eliminate_peer(index, &WrongReply::FalseAncestor { height });
            }
        }
    }
}
