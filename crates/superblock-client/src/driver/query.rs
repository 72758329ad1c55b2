//! One request to each of several peers after a sync.

use std::{collections::BTreeMap, ops::ControlFlow, time::Duration};

use superblock_wire::{Request, Response, decode, encode};

use super::{CLOCK_POLL_INTERVAL, Session};
use crate::decision::ConnectionId;

/// Covers an interlink of 129 entries and two paths.
const MAXIMUM_RESPONSE_BYTES: usize = 8 * 1024;
const MAXIMUM_CONNECTIONS_PER_PEER: u32 = 3;

/// How many peers a query reached.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct QueryCounts {
    pub(crate) asked_count: usize,
    pub(crate) answered_count: usize,
}

struct PendingPeer {
    request: Vec<u8>,
    /// Whether the request names a transaction.
    is_secret: bool,
    connection_count: u32,
    /// Whether the claim of a new connection precedes the response.
    expects_claim: bool,
}

impl Session<'_> {
    /// Sends each peer its request at once, and passes at most one response of each peer to
    /// `on_response` until that breaks, all have answered or `timeout` has passed.
    pub(crate) async fn query_peers(
        &mut self,
        requests: Vec<(usize, Request)>,
        timeout: Duration,
        mut on_response: impl FnMut(usize, Response) -> ControlFlow<()>,
    ) -> QueryCounts {
        let clock = self.connector.environment.clock.clone();
        let end = clock.get_elapsed_time().saturating_add(timeout);
        let build_state = |request| PendingPeer {
            request: encode(&request),
            is_secret: matches!(request, Request::Inclusion { .. }),
            connection_count: 0,
            expects_claim: false,
        };
        let mut pending: BTreeMap<_, _> =
            requests.into_iter().map(|(peer, request)| (peer, build_state(request))).collect();
        let mut counts = QueryCounts { asked_count: pending.len(), answered_count: 0 };
        for (peer, state) in &mut pending {
            self.send_query(*peer, state);
        }
        while !pending.is_empty() {
            let remaining = end.saturating_sub(clock.get_elapsed_time());
            if remaining.is_zero() {
                break;
            }
            let get_read_limit =
                |id: ConnectionId| if pending.contains_key(&id.peer) { MAXIMUM_RESPONSE_BYTES } else { 0 };
            let input = self.wait_for_input(remaining.min(CLOCK_POLL_INTERVAL), get_read_limit).await;
            let Some((id, result)) = input.message else { continue };
            let Some(state) = pending.get_mut(&id.peer) else {
                self.close_connections(|other| other == id);
                continue;
            };
            match result {
                Ok(_) if state.expects_claim => state.expects_claim = false,
                Err(_) if state.connection_count < MAXIMUM_CONNECTIONS_PER_PEER => {
                    self.send_query(id.peer, state);
                }
                result => {
                    pending.remove(&id.peer);
                    let response = result.ok().and_then(|message| decode(&message.bytes).ok());
                    counts.answered_count += usize::from(response.is_some());
                    if response.is_some_and(|response| on_response(id.peer, response).is_break()) {
                        break;
                    }
                }
            }
        }
        self.close_connections(|id| pending.contains_key(&id.peer));
        counts
    }

    /// Prefers the sync's stream, which answers for the tip that the peer claimed. On a new one a
    /// secret request follows a claim, because the first request has no forward secrecy.
    fn send_query(&mut self, peer: usize, state: &mut PendingPeer) {
        self.close_connections_where(|connection| connection.id.peer == peer && !connection.is_established());
        let open_id = self.connections.iter().map(|connection| connection.id).find(|id| id.peer == peer);
        let id = open_id.unwrap_or(ConnectionId { peer, generation: 0 });
        state.connection_count += 1;
        state.expects_claim = open_id.is_none() && state.is_secret;
        if state.expects_claim {
            self.open_connection(id, encode(&Request::Claim), MAXIMUM_RESPONSE_BYTES);
        } else if open_id.is_none() {
            return self.open_connection(id, state.request.clone(), MAXIMUM_RESPONSE_BYTES);
        }
        self.send_request(id, state.request.clone());
    }
}
