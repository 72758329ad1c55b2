//! Requests that the table answers without a [`Protocol`](super::Protocol), and that never time out: hellos, and requests
//! whose one reply the caller takes.

use std::time::Duration;

use superblock_verifier::{Endpoint, RequestId, TimeLimit, Timeouts};
use superblock_wire::{
    MAXIMUM_RELAYED_ATTESTATIONS_BYTES, Request, StreamHello,
    datagram::Nonce,
    encode,
    message::{ShortHash, encode_batch},
    relay::RelayRequest,
};

use super::{Carrier, DatagramForm, Entry, Part, Protocol, RequestTable};

/// The size limit of the response to a plain request.
pub(super) const PLAIN_READ_LIMIT: usize = MAXIMUM_RELAYED_ATTESTATIONS_BYTES;

#[derive(Clone, Debug)]
pub(crate) enum PlainRequest {
    /// Its reply updates the [`Machine`](super::Machine). With a `wait_limit`, a node that has a longer queue ignores its datagram.
    /// `witnesses` are encoded as a nonce.
    Hello { wait_limit: Option<Duration>, witnesses: Nonce },
    /// `message` travels over Noise, and `part` with its tip by datagram.
    Data { message: Option<Request>, part: Option<(ShortHash, Part)> },
}

impl PlainRequest {
    pub(super) fn encode_message(
        &self,
        hello: StreamHello,
        attachment: Option<RelayRequest>,
    ) -> Option<Vec<u8>> {
        match self {
            Self::Hello { .. } => Some(match attachment {
                Some(request) => encode_batch(
                    None,
                    &mut vec![encode(&hello.to_request()), encode(&Request::Attest(request))],
                ),
                None => encode(&hello.to_request()),
            }),
            Self::Data { message: Some(message @ Request::Complaint(_)), .. } => Some(encode(message)),
            Self::Data { message, .. } => Some(encode_batch(None, &mut vec![encode(message.as_ref()?)])),
        }
    }
}

impl Entry {
    /// Returns the request for attestations that its next transmission carries. A hello with a wait limit is sent during an
    /// overload, and is rarely admitted at once.
    pub(super) fn create_attachment(&self, protocol: &mut impl Protocol) -> Option<RelayRequest> {
        matches!(self.plain, Some(PlainRequest::Hello { wait_limit: None, .. }))
            .then(|| protocol.create_hello_attachment())?
    }
}

impl RequestTable {
    /// Opens the `request` for attestations that a hello has carried to `endpoint` at the link time `sent_at`.
    pub(super) fn insert_attachment(
        &mut self,
        timeouts: &mut Timeouts,
        endpoint: Endpoint,
        request: RelayRequest,
        carrier: Carrier,
        sent_at: Duration,
    ) -> RequestId {
        let (nonce, part) = (request.nonce, Some((Default::default(), Part::Attest(request.clone(), None))));
        let request = PlainRequest::Data { message: Some(Request::Attest(request)), part };
        let is_datagram = carrier == Carrier::Datagram;
        let id = self.insert_plain(timeouts, endpoint, request, is_datagram);
        let entry = self.entries.get_mut(&id).expect("the entry has just been inserted");
        (entry.has_sent_part, entry.flight_count, entry.flight_at) = (true, is_datagram.into(), sent_at);
        entry.record_transmission(sent_at);
        self.accepted_attachments.push((id, endpoint, nonce));
        id
    }

    /// Returns the requests for attestations that hellos have opened since the last call, with their machines and nonces.
    pub(crate) fn take_attachments(&mut self) -> Vec<(RequestId, Endpoint, Nonce)> {
        std::mem::take(&mut self.accepted_attachments)
    }

    /// Opens `request`, which travels only over Noise unless it `uses_datagrams`.
    pub(crate) fn insert_plain(
        &mut self,
        timeouts: &mut Timeouts,
        endpoint: Endpoint,
        request: PlainRequest,
        uses_datagrams: bool,
    ) -> RequestId {
        let form = match &request {
            PlainRequest::Hello { .. } => Some(DatagramForm { nonce: None, data: None }),
            PlainRequest::Data { part, .. } => {
                part.clone().map(|(tip, part)| DatagramForm { nonce: None, data: Some((tip, vec![part])) })
            }
        };
        let form = form.filter(|_| uses_datagrams);
        let limit = TimeLimit { window: Duration::MAX, attempt_duration: Duration::MAX };
        let id = timeouts.open_request(endpoint, limit, form.is_some());
        let entry = self.insert_entry(timeouts, id, endpoint, form);
        entry.needs_admission = !matches!(
            request,
            PlainRequest::Hello { .. } | PlainRequest::Data { message: Some(Request::Complaint(_)), .. }
        );
        entry.plain = Some(request);
        id
    }

    pub(super) fn record_plain_reply(
        &mut self,
        timeouts: &mut Timeouts,
        id: RequestId,
        carrier: Carrier,
        bytes: Vec<u8>,
    ) {
        self.plain_replies.insert(id, (carrier, bytes));
        timeouts.record_answer(id);
    }

    /// Returns the unverified answer to `id`: the body of its part, or the response to its message.
    pub(crate) fn get_plain_reply(&self, id: RequestId) -> Option<&[u8]> {
        self.plain_replies.get(&id).map(|(_, bytes)| &bytes[..])
    }

    /// Removes and returns that answer.
    pub(crate) fn take_plain_reply(&mut self, id: RequestId) -> Option<(Carrier, Vec<u8>)> {
        self.plain_replies.remove(&id)
    }
}
