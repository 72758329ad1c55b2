//! The honest node's side of one connection.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use superblock_proof::Prover;
use superblock_wire::{
    KeyPair, MARKED_DETAILS_REQUEST, StreamHello, Ticket,
    datagram::{CookieFields, CookieKey, CookieKind},
    message::{MAXIMUM_BATCH_LENGTH, Request, Response, decode},
};

use crate::{
    AdmissionStage, RespondError, TipSource, build_details, build_responses, build_status,
    claims::{build_known_tips, sign_current_claims},
    encode_responses,
};

/// The honest node's side of one connection.
#[derive(Clone)]
pub struct StreamResponder {
    key_pair: KeyPair,
    /// The selected tip, and whether the node vouched for it at that time.
    selection: Option<(Arc<Prover>, bool)>,
    /// Whether the last batch began with [`MARKED_DETAILS_REQUEST`].
    accepts_known_tips: bool,
    /// The ticket in the response to a [`StreamHello`].
    pub ticket: Ticket,
}

impl StreamResponder {
    /// Returns the responder of a new connection to the node that has `key_pair`.
    pub fn new(key_pair: KeyPair) -> Self {
        Self { key_pair, selection: None, accepts_known_tips: false, ticket: Ticket::default() }
    }

    /// Returns the selected tip's prover. If none was selected, selects the current one.
    pub fn get_prover(&mut self, source: &dyn TipSource) -> &Arc<Prover> {
        &self.get_selection(source).0
    }

    fn get_selection(&mut self, source: &dyn TipSource) -> &(Arc<Prover>, bool) {
        self.selection.get_or_insert_with(|| (source.get_current_prover(), source.is_ready()))
    }

    /// Selects the tip of a batch and returns its requests, or `None` if the tip is unknown and the batch has
    /// no nonce. Any other `request` is returned by itself.
    pub fn unpack_request(
        &mut self,
        source: &dyn TipSource,
        request: Request,
    ) -> Result<Option<Vec<Request>>, RespondError> {
        let (tip, requests, nonce) = match request {
            Request::Batch { tip, requests } => (tip, requests, None),
            Request::SignedBatch { nonce, tip, requests } => (Some(tip), requests, Some(nonce)),
            request => return Ok(Some(vec![request])),
        };
        if !(1..=MAXIMUM_BATCH_LENGTH).contains(&requests.len()) {
            return Err(RespondError::BatchLength(requests.len()));
        }
        self.accepts_known_tips = requests[0] == MARKED_DETAILS_REQUEST;
        let requests = requests.iter().map(|request| decode(request)).collect::<Result<_, _>>()?;
        let prover = tip.map_or_else(|| Some(source.get_current_prover()), |tip| source.find_prover(&tip));
        let Some(prover) = prover else { return Ok(nonce.map(|nonce| vec![Request::SignedClaim { nonce }])) };
        let is_ready = source.is_ready() && prover.tip() == source.get_current_prover().tip();
        self.selection = Some((prover, is_ready));
        Ok(Some(requests))
    }

    /// Returns the responses to one result of [`Self::unpack_request`].
    pub fn build_responses(
        &mut self,
        source: &dyn TipSource,
        request: &Request,
    ) -> Result<Vec<Response>, RespondError> {
        if let Request::SignedClaim { nonce } = request {
            let genesis = source.get_current_prover().view().consensus().genesis().hash;
            let signed = sign_current_claims(&genesis, &self.key_pair, source, &[*nonce]).remove(0);
            return Ok(vec![Response::SignedClaim { known_tips: signed.known_tips().to_vec(), signed }]);
        }
        if StreamHello::from_request(request).is_some() {
            return Ok(vec![Response::Hello(build_status(source, self.ticket))]);
        }
        let (signing_key, accepts_known_tips) = (self.key_pair.signing_key(), self.accepts_known_tips);
        let (prover, is_ready) = self.get_selection(source);
        match request {
            Request::PeerList => Ok(vec![Response::PeerList(None)]),
            Request::NamedPeerList => Ok(vec![Response::PeerList(source.get_named_peer_list())]),
            Request::Relay(request) => Ok(vec![Response::RelayedClaims(source.relay_claims(request))]),
            Request::PeerListWithRoles => Ok(vec![Response::PeerList(source.get_peer_list_with_roles())]),
            Request::Attest(request) => Ok(vec![Response::Attestations(source.relay_attestations(request))]),
            Request::Complaint(complaint) => {
                source.add_complaint(complaint);
                self.build_responses(source, &Request::Details)
            }
            Request::Pending { ids } => {
                Ok(vec![Response::Pending(ids.iter().map(|id| source.is_pending(id)).collect())])
            }
            Request::Details => {
                let details = build_details(prover, source.get_list_version());
                let is_ready = *is_ready && source.is_ready();
                let known_tips = match accepts_known_tips {
                    true => build_known_tips(source, prover.tip().work, is_ready, usize::MAX),
                    false => Vec::new(),
                };
                Ok(vec![match known_tips.is_empty() {
                    true => Response::Details { details, signing_key },
                    false => Response::KnownTips { details, signing_key, known_tips },
                }])
            }
            request => build_responses(prover, *is_ready && source.is_ready(), request),
        }
    }

    /// Returns the encoded responses to an encoded request, which may be a batch.
    pub fn respond(&mut self, source: &dyn TipSource, message: &[u8]) -> Result<Vec<Vec<u8>>, RespondError> {
        let request = decode(message)?;
        if let Some(response) = build_wait_response(source, &request) {
            return encode_responses(&[response]);
        }
        let Some(requests) = self.unpack_request(source, request)? else {
            return encode_responses(&[build_unknown_tip(source)]);
        };
        let mut messages = Vec::new();
        for request in &requests {
            messages.extend(encode_responses(&self.build_responses(source, request)?)?);
        }
        Ok(messages)
    }
}

/// Returns the response to `request` if [`TipSource::get_wait`] defers it. A connection has no clock, so every ticket counts as due.
pub fn build_wait_response(source: &dyn TipSource, request: &Request) -> Option<Response> {
    let kind = StreamHello::find_in_request(request)?.cookie.and_then(|cookie| cookie.get_unverified_kind());
    let wait = source.get_wait(match kind {
        None => AdmissionStage::Hello,
        Some(kind) if kind.is_ticket() => AdmissionStage::DueTicket,
        Some(_) => AdmissionStage::Request,
    });
    let fields = CookieFields { kind: CookieKind::Ticket, time: Duration::ZERO, serial: 0 };
    let cookie = CookieKey([0; 16]).create_cookie(fields, SocketAddr::from(([0; 4], 0)));
    (!wait.is_zero()).then(|| Response::Wait(build_status(source, Ticket::new(cookie, wait))))
}

/// Returns the response to a batch whose tip `source` does not serve.
pub fn build_unknown_tip(source: &dyn TipSource) -> Response {
    let (claim, details) = source.get_claim();
    Response::UnknownTip { claim, details }
}
