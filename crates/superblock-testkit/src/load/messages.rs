//! Records the messages of a sync's streams, which the link sees only encrypted.

use std::{collections::VecDeque, time::Duration};

use foldhash::HashMap;
use superblock_client::sync::{Action, ConnectionId, Input, StateMachine};
use superblock_wire::{Request, Response, decode, message::ShortHash};

use super::contacts::SyncTraffic;

/// A request whose responses have not all arrived.
struct OpenRequest {
    /// `None` until a request for the node's current tip is answered by a claim.
    tip: Option<ShortHash>,
    /// A series of segments counts as one.
    response_count: usize,
}

fn count_responses(request: &Request) -> usize {
    match request {
        Request::Batch { requests, .. } => {
            requests.iter().flat_map(|request| decode(request)).map(|request| count_responses(&request)).sum()
        }
        Request::Update { .. } => 3,
        _ => 1,
    }
}

/// Passes every input and action of `machine` on unchanged.
pub(super) struct ObservedMachine<'a, M> {
    machine: M,
    traffic: &'a SyncTraffic,
    /// Each candidate's index in the address book.
    indexes: &'a [usize],
    /// By the connection's serial number.
    open_requests: HashMap<u32, VecDeque<OpenRequest>>,
}

impl<'a, M> ObservedMachine<'a, M> {
    pub(super) fn new(machine: M, traffic: &'a SyncTraffic, indexes: &'a [usize]) -> Self {
        Self { machine, traffic, indexes, open_requests: HashMap::default() }
    }

    fn observe_message(&mut self, connection: ConnectionId, message: &[u8]) -> Option<()> {
        let requests = self.open_requests.get_mut(&connection.serial)?;
        let (request, peer) = (requests.front_mut()?, self.indexes[connection.endpoint.peer]);
        let (observer, mut replies) = (&self.traffic.observer, self.traffic.replies.lock());
        request.response_count -= match decode(message).ok()? {
            Response::Claim(claim) => {
                request.tip = Some(replies.add_claim(observer, peer, &claim));
                1
            }
            Response::UnknownTip { claim, .. } => {
                replies.add_claim(observer, peer, &claim);
                request.response_count
            }
            Response::Segment { segment, is_last } => {
                request.tip.inspect(|tip| replies.add_segment(observer, peer, tip, &segment));
                usize::from(is_last)
            }
            _ => 1,
        };
        requests.pop_front_if(|request| request.response_count == 0).map(drop)
    }
}

impl<M: StateMachine> StateMachine for ObservedMachine<'_, M> {
    type Outcome = M::Outcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        if let Input::Message(connection, message) = input {
            self.observe_message(connection, message);
        }
        self.machine.handle_input(now, input);
    }

    fn poll_action(&mut self) -> Option<Action> {
        let action = self.machine.poll_action();
        if let Some(Action::Send { connection, request }) = &action
            && let Ok(request) = decode(request)
        {
            let tip = if let Request::Batch { tip, .. } = request { tip } else { None };
            let request = OpenRequest { tip, response_count: count_responses(&request) };
            self.open_requests.entry(connection.serial).or_default().push_back(request);
        }
        action
    }

    fn poll_timeout(&self) -> Duration {
        self.machine.poll_timeout()
    }

    fn poll_outcome(&mut self) -> Option<Self::Outcome> {
        self.machine.poll_outcome()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.machine.get_read_limit(connection)
    }
}
