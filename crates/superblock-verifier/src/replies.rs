//! The replies about a tip.
//!
//! A wrong reply over Noise refutes its peer. A datagram can come from anyone, so it is tried on a copy of
//! the tip's facts, and discarded whole if anything is wrong with it. The peer of a reply is `None` for an entry that
//! is not drawn.

use superblock_proof::{ProofHeader, Segment, Update};
use superblock_wire::Response;

use crate::{Evidence, PeerIndex, Tip, TipIndex, WrongReply, request::Expected};

pub(crate) fn create_unrequested_error() -> WrongReply {
    WrongReply::Malformed("it sent a message that does not answer the pending request".to_owned())
}

impl Evidence {
    /// Returns the headers of `segment`, which precedes the newest `position` proof headers of `tip`.
    fn apply_segment(
        &self,
        tip: &mut Tip,
        position: usize,
        segment: &Segment,
    ) -> Result<Vec<ProofHeader>, WrongReply> {
        let headers = segment.decode(&self.consensus)?;
        let result = tip.add_headers(&self.consensus, position, &headers);
        tip.merge_headers(&self.consensus, &self.pool);
        Ok(result.map(|()| headers)?)
    }

    /// Adds `response` to `tip`, and its proof headers to `headers`. Returns the response that must follow it.
    fn apply_response(
        &self,
        tip: &mut Tip,
        expected: &Expected,
        response: &Response,
        headers: &mut Vec<ProofHeader>,
    ) -> Result<Option<Expected>, WrongReply> {
        match (expected, response) {
            (Expected::Segment(expected), Response::Segment { segment, is_last }) => {
                expected.check_size(segment, *is_last)?;
                headers.extend(self.apply_segment(tip, expected.position, segment)?);
                return expected.find_next(tip, segment, *is_last);
            }
            (Expected::Opening(request), Response::Opening(opening)) => {
                tip.add_opening(&self.consensus, request, opening).map_err(WrongReply::Audit)?
            }
            (Expected::Ancestry, Response::Ancestry(ancestry)) => {
                let stored_tip = self.stored().ok_or_else(create_unrequested_error)?.proof.tip();
                let height = stored_tip.header.height;
                if let Some((ancestry, proof)) = ancestry.as_ref().zip(tip.proof()) {
                    tip.contains_stored_tip = Some(ancestry.verify(&self.consensus, proof, stored_tip)?);
                } else if ancestry.is_none() && height < self.consensus.get_stable_height(tip.block.height) {
                    return Err(WrongReply::Malformed(format!(
                        "it withheld the ancestry proof for height {height}"
                    )));
                }
            }
            _ => return Err(create_unrequested_error()),
        }
        Ok(None)
    }

    /// Checks the ancestors that `peer` has named for `index` against `tip`, the facts about it.
    fn check_named_ancestors(
        &self,
        peer: Option<PeerIndex>,
        index: TipIndex,
        tip: &Tip,
    ) -> Result<(), WrongReply> {
        let mut ancestors = peer
            .and_then(|peer| self.find_claim(peer, index))
            .into_iter()
            .flat_map(|claim| self.claims[claim].ancestors);
        let false_ancestor = ancestors.find(|named| tip.check_ancestor(*named) == Some(false));
        false_ancestor.map_or(Ok(()), |(height, _)| Err(WrongReply::FalseAncestor { height }))
    }

    fn replace_tip(&mut self, index: TipIndex, tip: Tip, headers: &[ProofHeader]) {
        self.pool.insert_headers(headers);
        self.tips[index.0] = tip;
        self.update_tip(index);
    }

    /// Adds a `response` of `peer` that Noise has authenticated, and returns the one that must follow it.
    /// An error refutes the peer. Past the budget, responses are not examined.
    pub(crate) fn add_response(
        &mut self,
        peer: Option<PeerIndex>,
        index: TipIndex,
        expected: &Expected,
        response: Response,
    ) -> Result<Option<Expected>, WrongReply> {
        if !self.charge_headers(peer, expected.count_headers(&response)) {
            return Ok(None);
        }
        let (mut tip, mut headers) = (self.get_tip(index).clone(), Vec::new());
        let result = self.apply_response(&mut tip, expected, &response, &mut headers);
        let result = result.and_then(|next| self.check_named_ancestors(peer, index, &tip).map(|()| next));
        if let (Ok(_), None, Response::Ancestry(Some(ancestry)), Some(peer)) =
            (&result, tip.proof(), response, peer)
        {
            self.ancestries.push((peer, index, ancestry));
        }
        self.replace_tip(index, tip, &headers);
        result
    }

    /// Runs `apply`, which returns a number of headers, on a copy of the tip. Keeps the result, and returns
    /// true, unless it is wrong or would refute anything. `peer` only gets the credit.
    fn add_unauthenticated(
        &mut self,
        peer: Option<PeerIndex>,
        index: TipIndex,
        apply: impl FnOnce(&Self, &mut Tip, &mut Vec<ProofHeader>) -> Option<usize>,
    ) -> bool {
        let (mut tip, mut headers) = (self.get_tip(index).clone(), Vec::new());
        let header_count = apply(self, &mut tip, &mut headers)
            .filter(|_| tip.contradiction.is_none() && self.check_named_ancestors(peer, index, &tip).is_ok());
        let is_accepted = header_count.is_some_and(|count| self.charge_headers(peer, count));
        if is_accepted {
            self.replace_tip(index, tip, &headers);
        }
        is_accepted
    }

    /// Adds the `responses` of a datagram, and returns true, if they are the whole answer that is `expected`.
    pub(crate) fn add_body(
        &mut self,
        peer: Option<PeerIndex>,
        index: TipIndex,
        expected: &Expected,
        responses: &[Response],
    ) -> bool {
        self.add_unauthenticated(peer, index, |evidence, tip, headers| {
            let (mut next, mut header_count) = (Some(expected.clone()), 0);
            for response in responses {
                let expected =
                    next.filter(|expected| !matches!(expected, Expected::Ancestry) || tip.proof.is_some())?;
                header_count += expected.count_headers(response);
                next = evidence.apply_response(tip, &expected, response, headers).ok()?;
            }
            next.is_none().then_some(header_count)
        })
    }

    /// Adds the `update` of a datagram, and returns true, if it has valid proof headers.
    pub(crate) fn add_update(&mut self, peer: Option<PeerIndex>, index: TipIndex, update: Update) -> bool {
        let is_accepted = self.add_unauthenticated(peer, index, |evidence, tip, headers| {
            *headers = evidence.apply_segment(tip, 0, &update.segment).ok()?;
            Some(headers.len()).filter(|count| *count > 0)
        });
        if is_accepted {
            self.updates.push(update);
            self.update_tip(index);
        }
        is_accepted
    }
}
