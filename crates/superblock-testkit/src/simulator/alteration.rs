//! Changes to the answers of any [`SimulatedPeer`].

use std::{iter, sync::Arc, time::Duration};

use superblock_wire::{
    Request, Response,
    datagram::{DatagramReply, DatagramRequest, MAXIMUM_DATAGRAM_SIZE},
    decode, encode,
};

use super::{PeerContext, SimulatedPeer};
use crate::adversary::Action;

/// Returns the requests of `message`, which is a batch or one request.
pub(super) fn unpack_requests(message: &Request) -> Vec<Request> {
    let Request::Batch { requests, .. } = message else { return vec![message.clone()] };
    requests.iter().map(|request| decode(request).expect("the client encodes valid requests")).collect()
}

pub(super) fn is_unknown_tip(action: &Action) -> bool {
    action.get_message().is_some_and(|message| matches!(decode(message), Ok(Response::UnknownTip { .. })))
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
    /// Returns this peer with each answer on a stream replaced by the result of `alter`. It is called for
    /// each request of a batch, with the steps that this peer would take.
    pub fn alter_responses(
        self,
        alter: impl Fn(PeerContext, &Request, Vec<Action>) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        let (accept_connection, alter) = (self.accept_connection.clone(), Arc::new(alter));
        let accept_connection = Arc::new(move |context| {
            let (mut responder, alter) = (accept_connection(context), alter.clone());
            Box::new(move |context, message: &Request| {
                let mut actions = Vec::new();
                for (index, request) in unpack_requests(message).iter().enumerate() {
                    let answer = match *message {
                        Request::Batch { tip, .. } if index == 0 => {
                            responder(context, &Request::Batch { tip, requests: vec![encode(request)] })
                        }
                        _ => responder(context, request),
                    };
                    let is_whole_answer = index == 0 && answer.iter().any(is_unknown_tip);
                    actions.extend(alter(context, request, answer));
                    if is_whole_answer {
                        break;
                    }
                }
                actions
            }) as _
        });
        Self { accept_connection, ..self }
    }

    /// Returns this peer with a wait before its answer to each message on a stream. `get_delay` also
    /// gets the number of earlier messages on that connection.
    pub fn delay_messages(
        self,
        get_delay: impl Fn(&Request, usize) -> Duration + Send + Sync + 'static,
    ) -> Self {
        let (accept_connection, get_delay) = (self.accept_connection.clone(), Arc::new(get_delay));
        let accept_connection = Arc::new(move |context| {
            let (mut responder, get_delay, mut indexes) =
                (accept_connection(context), get_delay.clone(), 0..);
            Box::new(move |context, message: &Request| {
                let delay = get_delay(message, indexes.next().unwrap_or_default());
                [vec![Action::Delay(delay)], responder(context, message)].concat()
            }) as _
        });
        Self { accept_connection, ..self }
    }

    /// Returns this peer with the answer to each datagram replaced by the result of `alter`.
    pub fn alter_datagrams(
        self,
        alter: impl Fn(PeerContext, &DatagramRequest, Vec<Action>) -> Vec<Action> + Send + Sync + 'static,
    ) -> Self {
        let answer_datagram = self.answer_datagram.clone();
        let answer_datagram = Arc::new(move |context, datagram: &[u8]| {
            let request = DatagramRequest::decode(datagram).expect("the client encodes valid datagrams");
            alter(context, &request, answer_datagram(context, datagram))
        });
        Self { answer_datagram, ..self }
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
    pub fn withhold_datagram_data(self) -> Self {
        self.alter_datagrams(|_, _, actions| remove_datagram_data(actions))
    }

    /// Returns this peer, which from `start` on sends its claims and is silent to any other request.
    pub fn withhold_data_from(self, start: Duration) -> Self {
        let peer = self.alter_datagrams(move |context, request, actions| match request {
            _ if context.now < start => actions,
            DatagramRequest::Claim { .. } => remove_datagram_data(actions),
            DatagramRequest::Data { .. } | DatagramRequest::Query { .. } => Vec::new(),
        });
        peer.alter_responses(move |context, request, actions| match request {
            _ if context.now < start => actions,
            Request::Claim | Request::Details => actions,
            Request::Update { .. } => actions.into_iter().take(1).chain([Action::StaySilent]).collect(),
            _ => vec![Action::StaySilent],
        })
    }
}
