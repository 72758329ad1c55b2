//! Noise connections, and the responses that each owes.

use std::{collections::VecDeque, time::Duration};

use superblock_proof::{OpeningRequest, ProofError};
use superblock_verifier::{PeerIndex, WrongReply};
use superblock_wire::{
    ClaimDetails, Request, Response, decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, SEGMENT_HEADER_LIMIT, ShortHash, UPDATE_HEADER_LIMIT, encode_batch},
};

use super::{Action, ConnectionId, Endpoint, SyncMachine};

/// Covers a claim with its details.
const MAXIMUM_CLAIM_BYTES: usize = 256;
/// Covers an interlink of 129 entries, or a history path, with the other fields of its message.
const MAXIMUM_PATH_BYTES: usize = 4300;
const MAXIMUM_PROOF_HEADER_BYTES: usize = 80;
/// A claim over Noise shows that only UDP is blocked if it is this fast. An overloaded node's is slower.
const PROMPT_STREAM_DURATION: Duration = Duration::from_millis(600);

/// The next response to one request.
#[derive(Clone, Debug)]
pub(super) enum Expected {
    Details,
    Claim(ClaimDetails),
    /// The proof headers before the newest `position`, up to `header_limit` in one message. After the last
    /// message, the proof must be complete or have `minimum_length` headers.
    Segment {
        position: usize,
        header_limit: usize,
        minimum_length: usize,
    },
    Ancestry,
    Opening(OpeningRequest),
}

#[derive(Debug)]
pub(super) struct Pending {
    /// The index of the claim whose tip it is about. `None` until the peer has claimed.
    pub(super) claim: Option<usize>,
    pub(super) expected: Expected,
    /// Identifies its batch, which an unknown tip ends.
    batch: u32,
    /// The number of round trips that its response completes.
    round_trip_count: usize,
}

#[derive(Debug)]
pub(super) struct Stream {
    pub(super) id: ConnectionId,
    pub(super) pending: VecDeque<Pending>,
    /// The run time of its connect, and the number of round trips that the connect completes.
    opened: (Duration, usize),
}

fn create_unrequested_error() -> WrongReply {
    WrongReply::Malformed("it sent a message that does not answer the pending request".to_owned())
}

impl SyncMachine {
    pub(super) fn find_stream(&self, endpoint: Endpoint) -> Option<usize> {
        self.streams.iter().position(|stream| stream.id.endpoint == endpoint)
    }

    pub(super) fn has_stream(&self, peer: usize) -> bool {
        self.streams.iter().any(|stream| stream.id.endpoint.peer == peer)
    }

    /// Returns the index of the stream to `endpoint`, which it opens if there is none.
    pub(super) fn open_stream(&mut self, endpoint: Endpoint) -> usize {
        self.find_stream(endpoint).unwrap_or_else(|| {
            self.serial += 1;
            let id = ConnectionId { endpoint, serial: self.serial };
            self.actions.push_back(Action::Connect { connection: id });
            let opened = (self.clock.get_run_time(), self.round_trip_count + 1);
            self.streams.push(Stream { id, pending: VecDeque::new(), opened });
            self.streams.len() - 1
        })
    }

    pub(super) fn close_streams(&mut self, mut is_selected: impl FnMut(&Stream) -> bool) {
        let closed = self.streams.extract_if(.., |stream| is_selected(stream));
        self.actions.extend(closed.map(|stream| Action::Close { connection: stream.id }));
    }

    /// Sends as many of `requests` as fit in one batch. Each comes with the responses that it is owed.
    pub(super) fn send_batch(
        &mut self,
        endpoint: Endpoint,
        subject: Option<(usize, ShortHash)>,
        requests: Vec<(Request, Vec<Expected>)>,
    ) {
        let index = self.open_stream(endpoint);
        let mut encoded: Vec<_> = requests.iter().map(|(request, _)| encode(request)).collect();
        let request = encode_batch(subject.map(|(_, tip)| tip), &mut encoded);
        self.serial += 1;
        let (stream, batch, claim) = (&mut self.streams[index], self.serial, subject.map(|(claim, _)| claim));
        let (round_trip_count, sent_count) =
            (stream.opened.1.max(self.round_trip_count) + 1, requests.len() - encoded.len());
        let responses = requests.into_iter().take(sent_count).flat_map(|(_, responses)| responses);
        stream.pending.extend(responses.map(|expected| Pending { claim, expected, batch, round_trip_count }));
        self.actions.push_back(Action::Send { connection: stream.id, request });
    }

    /// The first connection of a returning client without datagrams asks for its update too.
    pub(super) fn request_claim_by_stream(&mut self, endpoint: Endpoint) {
        let mut claim_request = (Request::Claim, Vec::new());
        if let Some(stored_height) =
            self.get_stored_height().filter(|_| self.serial == 0 && !self.has_datagram_answer)
        {
            let segment =
                Expected::Segment { position: 0, header_limit: UPDATE_HEADER_LIMIT, minimum_length: 0 };
            claim_request = (Request::Update { stored_height }, vec![segment, Expected::Ancestry]);
        }
        self.send_batch(endpoint, None, vec![(Request::Details, vec![Expected::Details]), claim_request]);
    }

    pub(super) fn compute_read_limit(&self, Pending { claim, expected, .. }: &Pending) -> usize {
        match (expected, claim) {
            (Expected::Segment { header_limit, .. }, _) => {
                MAXIMUM_PATH_BYTES + header_limit * MAXIMUM_PROOF_HEADER_BYTES
            }
            (Expected::Ancestry, _) => MAXIMUM_PATH_BYTES,
            (Expected::Opening(request), Some(claim)) => {
                let tip = self.evidence.get_tip(self.evidence.claims()[*claim].tip);
                request.compute_byte_limit(tip.header()).clamp(MAXIMUM_CLAIM_BYTES, MAXIMUM_MESSAGE_BYTES)
            }
            _ => MAXIMUM_CLAIM_BYTES,
        }
    }

    pub(super) fn receive_disconnect(
        &mut self,
        connection: ConnectionId,
        is_unreachable: bool,
        cause: String,
    ) {
        let Some(stream) = self.streams.extract_if(.., |stream| stream.id == connection).next() else {
            return;
        };
        self.link_check.wasted_duration += std::mem::take(&mut self.link_check.unconfirmed_duration);
        let mut claims: Vec<_> = stream.pending.iter().filter_map(|pending| pending.claim).collect();
        claims.dedup();
        claims.into_iter().for_each(|claim| self.fail_round(claim, connection.endpoint, is_unreachable));
        self.record_stream_failure(connection.endpoint.peer, is_unreachable, cause);
    }

    pub(super) fn receive_message(&mut self, connection: ConnectionId, message: &[u8]) {
        let Some(index) = self.streams.iter().position(|stream| stream.id == connection) else { return };
        self.link_check.unconfirmed_duration = Duration::ZERO;
        let pending = self.streams[index].pending.pop_front().ok_or_else(create_unrequested_error);
        let result = pending.and_then(|pending| {
            self.round_trip_count = self.round_trip_count.max(pending.round_trip_count);
            let response = decode(message).map_err(|error| WrongReply::Malformed(error.to_string()))?;
            match pending.claim {
                None => self.accept_claim_response(index, pending, response),
                Some(claim) => self.accept_round_response(index, claim, pending, response),
            }
        });
        result.unwrap_or_else(|wrong_reply| {
            self.evidence.refute_peer(PeerIndex(connection.endpoint.peer), wrong_reply)
        });
    }

    fn accept_claim_response(
        &mut self,
        index: usize,
        pending: Pending,
        response: Response,
    ) -> Result<(), WrongReply> {
        let Stream { id, opened: (opened_at, _), .. } = self.streams[index];
        match (pending.expected, response) {
            (Expected::Details, Response::Details { details, signing_key }) => {
                self.contacts[id.endpoint.peer].signing_key = Some(signing_key);
                self.streams[index]
                    .pending
                    .push_front(Pending { expected: Expected::Claim(details), ..pending });
            }
            (Expected::Claim(details), Response::Claim(claim)) => {
                self.timing.record_round_trip((self.clock.get_run_time() - opened_at) / 2);
                self.pacer.record_answer(self.clock.now(), false);
                if !self.has_datagram_answer
                    && self.candidates[id.endpoint.peer].signing_key.is_some()
                    && self.pacer.has_begun()
                    && self.clock.elapsed() - opened_at < PROMPT_STREAM_DURATION
                {
                    self.pacer.record_clear_path();
                }
                let claim = self.accept_claim(id.endpoint, claim, details, Some(opened_at));
                let mut update = self.streams[index]
                    .pending
                    .iter_mut()
                    .filter(|other| other.batch == pending.batch)
                    .peekable();
                match (claim, update.peek().is_some()) {
                    (Some(claim), true) => {
                        update.for_each(|pending| pending.claim = Some(claim));
                        self.assignments[claim].start_round(self.clock.now());
                    }
                    (None, true) => self.close_streams(|stream| stream.id == id),
                    (_, false) => {}
                }
            }
            _ => return Err(create_unrequested_error()),
        }
        Ok(())
    }

    fn accept_round_response(
        &mut self,
        index: usize,
        claim: usize,
        pending: Pending,
        response: Response,
    ) -> Result<(), WrongReply> {
        let (heard, endpoint) = (self.evidence.claims()[claim], self.streams[index].id.endpoint);
        match (&pending.expected, response) {
            (_, Response::UnknownTip { claim: new_claim, details }) => {
                self.streams[index].pending.retain(|other| other.batch != pending.batch);
                self.contacts[endpoint.peer].last_error =
                    Some("it does not serve the tip that it claimed".to_owned());
                self.fail_round(claim, endpoint, false);
                if let Some(new_claim) = self.accept_claim(endpoint, new_claim, details, None) {
                    self.record_substitution(new_claim);
                }
                return Ok(());
            }
            (
                &Expected::Segment { position, header_limit, minimum_length },
                Response::Segment { segment, is_last },
            ) => {
                let header_count = segment.header_count as usize;
                if header_count > header_limit
                    || (!is_last
                        && (header_count, header_limit) != (SEGMENT_HEADER_LIMIT, SEGMENT_HEADER_LIMIT))
                {
                    return Err(WrongReply::Malformed(format!(
                        "it sent {header_count} headers in a message for which {header_limit} were requested"
                    )));
                }
                self.evidence.add_segment(heard.peer, heard.tip, position, &segment);
                let walk = self.evidence.get_tip(heard.tip).walk();
                if !is_last {
                    let expected =
                        Expected::Segment { position: position + header_count, header_limit, minimum_length };
                    self.streams[index].pending.push_front(Pending { expected, ..pending });
                } else if !walk.is_complete() && walk.headers().len() < minimum_length {
                    return Err(ProofError::Truncated {
                        height: walk.headers().last().map_or(0, |oldest| oldest.header.height),
                    }
                    .into());
                }
            }
            (Expected::Ancestry, Response::Ancestry(Some(ancestry))) => {
                self.evidence.add_ancestry(heard.peer, heard.tip, ancestry)
            }
            (Expected::Ancestry, Response::Ancestry(None)) => {
                let height = self.get_stored_height().unwrap_or(0);
                if height < self.evidence.consensus().get_stable_height(heard.claim.tip.header.height) {
                    return Err(WrongReply::Malformed(format!(
                        "it withheld the ancestry proof for height {height}"
                    )));
                }
            }
            (Expected::Opening(request), Response::Opening(opening)) => {
                self.evidence.add_opening(heard.peer, heard.tip, request, &opening)
            }
            _ => return Err(create_unrequested_error()),
        }
        self.record_progress(claim, endpoint);
        Ok(())
    }
}
