//! Changes to the answers of any [`SimulatedPeer`].

use std::{iter, sync::Arc, time::Duration};

use superblock_testkit::adversary::{Action, convert_script};
use superblock_wire::{
    EntryStatus, Request, Response, StreamHello,
    datagram::{Chunk, DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE, set_overload_mark},
    decode, encode,
};

use super::{PeerContext, SimulatedPeer};

/// Returns the requests of `message`, which is a batch or one request.
pub(super) fn unpack_requests(message: &Request) -> Vec<Request> {
    let (Request::Batch { requests, .. } | Request::SignedBatch { requests, .. }) = message else {
        return vec![message.clone()];
    };
    requests.iter().map(|request| decode(request).expect("the client encodes valid requests")).collect()
}

/// Returns whether `message` names a tip, as a round of requests does and a request for a claim does not.
pub fn is_round(message: &Request) -> bool {
    matches!(message, Request::Batch { tip: Some(_), .. } | Request::SignedBatch { .. })
}

/// Returns whether `answer`, that to the first request of `message`, says that the peer does not serve the named tip.
pub(super) fn is_unknown_tip(message: &Request, answer: &[Action]) -> bool {
    let is_signed_claim = |message| matches!(decode(message), Ok(Response::SignedClaim { .. }));
    answer.iter().any(|action| {
        action.is_unknown_tip() || (is_round(message) && action.get_message().is_some_and(is_signed_claim))
    })
}

fn decode_datagram(datagram: &[u8]) -> DatagramRequest {
    DatagramRequest::decode(datagram).expect("the client encodes valid datagrams")
}

fn decode_chunk(action: &Action) -> Option<Chunk> {
    match DatagramReply::decode(action.get_message()?)? {
        DatagramReply::Data { chunk, .. } => Some(chunk),
        _ => None,
    }
}

/// Returns the stream's script for `actions`, if they carry the whole, well-formed body of a query.
fn recover_script(actions: &[Action]) -> Option<Vec<Action>> {
    let body = Vec::from_iter(actions.iter().filter_map(decode_chunk).flat_map(|chunk| chunk.bytes));
    let responses: Vec<Response> = decode(&body).ok()?;
    let delays = actions.iter().filter(|action| matches!(action, Action::Delay(_))).cloned();
    Some(delays.chain(responses.iter().map(|response| Action::Send(encode(response)))).collect())
}

/// Returns `actions` without the proof data of their datagrams.
fn remove_datagram_data(actions: Vec<Action>) -> Vec<Action> {
    let remove_data = |action: Action| match action.get_message().and_then(DatagramReply::decode) {
        Some(DatagramReply::Claim { tag, signed, cookie, .. }) => {
            Action::Send(DatagramReply::Claim { tag, signed, cookie, stripe: None }.encode())
        }
        Some(DatagramReply::Data { tag, .. }) => Action::Send(DatagramReply::Unavailable { tag }.encode()),
        _ => action,
    };
    let mut actions: Vec<Action> = actions.into_iter().map(remove_data).collect();
    actions.dedup();
    actions
}

impl SimulatedPeer {
    /// Returns this peer with each answer on a stream or to a query replaced by the result of `alter`. It is
    /// called for each request, with the steps that this peer would take on a stream.
    pub fn alter_responses(
        self,
        alter: impl Fn(PeerContext, &Request, Vec<Action>) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        let (accept_connection, alter) = (self.accept_connection.clone(), Arc::new(alter));
        let (answer_datagram, alter_query) = (self.answer_datagram.clone(), alter.clone());
        let answer_datagram = Arc::new(move |context, datagram: &[u8]| {
            if let DatagramRequest::Query { tag, tip, cookie, offset, length, request } =
                decode_datagram(datagram)
                && let whole_query = (DatagramRequest::Query {
                    tag,
                    tip,
                    cookie,
                    offset: 0,
                    length: u32::MAX,
                    request: request.clone(),
                })
                && let Some(script) = recover_script(&answer_datagram(context, &whole_query.encode()))
            {
                let replies = convert_script(&alter_query(context, &request, script), tag, offset, length);
                return Action::schedule_datagrams(
                    replies.into_iter().map(|(delay, reply)| (delay, reply.encode())),
                );
            }
            answer_datagram(context, datagram)
        });
        let accept_connection = Arc::new(move |context| {
            let (mut responder, alter) = (accept_connection(context), alter.clone());
            Box::new(move |context, message: &Request| {
                let mut actions = Vec::new();
                for (index, request) in unpack_requests(message).iter().enumerate() {
                    let answer = match *message {
                        // The original bytes can be the marker that asks for known tips.
                        Request::Batch { tip, ref requests } if index == 0 => {
                            responder(context, &Request::Batch { tip, requests: requests[..1].to_vec() })
                        }
                        Request::SignedBatch { nonce, tip, ref requests } if index == 0 => responder(
                            context,
                            &Request::SignedBatch { nonce, tip, requests: requests[..1].to_vec() },
                        ),
                        _ => responder(context, request),
                    };
                    let is_whole_answer = index == 0 && is_unknown_tip(message, &answer);
                    let is_hello = StreamHello::from_request(request).is_some();
                    if is_hello && is_whole_answer {
                        // The first request of the round stands for all of it.
                        return unpack_requests(message)
                            .get(1)
                            .map_or(answer.clone(), |first| alter(context, first, answer));
                    }
                    actions.extend(if is_hello { answer } else { alter(context, request, answer) });
                    if is_whole_answer {
                        break;
                    }
                }
                actions
            }) as _
        });
        Self { accept_connection, answer_datagram, ..self }
    }

    /// Returns this peer with a wait before its answer to each message on a stream, and before the data for each
    /// query, which counts as a batch. `get_delay` also gets the number of earlier messages on that connection,
    /// or of earlier rounds of queries.
    pub fn delay_messages(
        self,
        get_delay: impl Fn(&Request, usize) -> Duration + Send + Sync + 'static,
    ) -> Self {
        let (accept_connection, get_delay) = (self.accept_connection.clone(), Arc::new(get_delay));
        let get_query_delay = get_delay.clone();
        let peer = self.alter_datagrams(move |context, datagram, mut actions| {
            if let DatagramRequest::Query { tip, request, .. } = datagram
                && actions.iter().any(|action| decode_chunk(action).is_some())
            {
                let batch = Request::Batch { tip: Some(*tip), requests: vec![encode(request)] };
                actions.insert(0, Action::Delay(get_query_delay(&batch, context.query_round_index)));
            }
            actions
        });
        let accept_connection = Arc::new(move |context| {
            let (mut responder, get_delay, mut indexes) =
                (accept_connection(context), get_delay.clone(), 0..);
            Box::new(move |context, message: &Request| {
                let delay = get_delay(message, indexes.next().unwrap_or_default());
                [vec![Action::Delay(delay)], responder(context, message)].concat()
            }) as _
        });
        Self { accept_connection, ..peer }
    }

    /// Returns this peer with the answer to each datagram replaced by the result of `alter`.
    pub fn alter_datagrams(
        self,
        alter: impl Fn(PeerContext, &DatagramRequest, Vec<Action>) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        let answer_datagram = self.answer_datagram.clone();
        let answer_datagram = Arc::new(move |context, datagram: &[u8]| {
            alter(context, &decode_datagram(datagram), answer_datagram(context, datagram))
        });
        Self { answer_datagram, ..self }
    }

    /// Returns this peer, whose first machine says in each claim datagram and hello reply that it is busy.
    pub fn add_overload_marks(self) -> Self {
        self.alter_datagrams(|_, _, mut actions| {
            for action in &mut actions {
                if let Action::Send(datagram) = action {
                    set_overload_mark(datagram);
                    if let Some(DatagramReply::Hello { tag, status }) = DatagramReply::decode(datagram) {
                        *datagram =
                            DatagramReply::Hello { tag, status: EntryStatus { is_busy: true, ..status } }
                                .encode();
                    }
                }
            }
            actions
        })
    }

    /// Returns this peer, whose first reply is followed by `datagram_count` full datagrams of junk. They
    /// start 400 ms later, when the claims of fast peers have arrived.
    pub fn add_flood(self, datagram_count: usize) -> Self {
        self.alter_datagrams(move |context, _, mut actions| {
            let junk = iter::repeat_with(|| Action::SendRaw(vec![0; MAXIMUM_DATAGRAM_SIZE]));
            actions.push(Action::Delay(Duration::from_millis(400)));
            actions.extend(junk.take(if context.index == 0 { datagram_count } else { 0 }));
            actions
        })
    }

    /// Returns this peer without proof data in its datagrams, so that all data is requested over Noise.
    /// It says "unavailable" without the waits of a later [`Self::delay_messages`].
    pub fn withhold_datagram_data(self) -> Self {
        self.alter_datagrams(|_, request, actions| match request {
            DatagramRequest::Relay { .. }
            | DatagramRequest::Attest { .. }
            | DatagramRequest::Hello { .. } => actions,
            _ => remove_datagram_data(actions),
        })
    }

    /// Returns this peer, which from `start` on sends its claims and is silent to any other request.
    pub fn withhold_data_from(self, start: Duration) -> Self {
        let peer = self.alter_datagrams(move |context, request, actions| match request {
            _ if context.now < start => actions,
            DatagramRequest::Claim { .. } => remove_datagram_data(actions),
            DatagramRequest::Data { .. } | DatagramRequest::Query { .. } => Vec::new(),
            _ => actions,
        });
        peer.alter_responses(move |context, request, actions| match request {
            _ if context.now < start => actions,
            Request::Claim | Request::Details | Request::SignedClaim { .. } | Request::Attest(_) => actions,
            Request::Update { .. } => actions.into_iter().take(1).chain([Action::StaySilent]).collect(),
            _ => vec![Action::StaySilent],
        })
    }
}

#[cfg(test)]
mod tests {
    use superblock_testkit::chains::build_history;
    use superblock_wire::{datagram::Tag, message::shorten_hash};

    use super::*;
    use crate::peer::get_key_pair;

    #[test]
    fn alterations_of_streams_apply_to_queries() {
        let chain = build_history(2000, 1);
        let (honest, tag) = (SimulatedPeer::from_prover(&chain), Tag::default());
        let context = PeerContext {
            now: Duration::ZERO,
            index: 0,
            query_round_index: 0,
            restart_count: 0,
            seed: 0,
            key_pair: get_key_pair(0),
        };
        let claim_request = DatagramRequest::Claim { tag, nonce: [0; 16], stripe: None };
        let claim = (honest.answer_datagram)(context, &claim_request.encode());
        let Some(DatagramReply::Claim { cookie, .. }) =
            claim[0].get_message().and_then(DatagramReply::decode)
        else {
            panic!("expected a claim: {claim:?}")
        };
        let request = Request::Proof { after_height: 0, before_height: u64::MAX, header_limit: 200 };
        let tip = shorten_hash(&chain.tip().hash);
        let query =
            DatagramRequest::Query { tag, tip, cookie, offset: 100, length: 30_000, request }.encode();
        let answer_query = |peer: SimulatedPeer| (peer.answer_datagram)(context, &query);
        let append_action = |action: Action| {
            honest.clone().alter_responses(move |_, _, actions| [actions, vec![action.clone()]].concat())
        };

        let (chunks, delay) = (answer_query(honest.clone()), Duration::from_secs(1));
        let unavailable = [Action::Send(DatagramReply::Unavailable { tag }.encode())];
        assert!(chunks.len() > 2);
        assert_eq!(answer_query(append_action(Action::Delay(delay))), chunks);
        assert_eq!(answer_query(append_action(Action::StaySilent)).len(), chunks.len() - 1);
        assert_eq!(answer_query(honest.clone().alter_responses(|_, _, _| vec![Action::Close])), unavailable);
        assert_eq!(answer_query(honest.clone().withhold_data_from(Duration::ZERO)), []);
        let delayed =
            honest.clone().delay_messages(move |_, _| delay).alter_responses(|_, _, actions| actions);
        assert_eq!(answer_query(delayed), [vec![Action::Delay(delay)], chunks].concat());
        assert_eq!(
            answer_query(honest.withhold_datagram_data().delay_messages(move |_, _| delay)),
            unavailable
        );
    }
}
