//! Requests that have no entry in the table and no timer. They share its tags, its connection ids and its budget.

use superblock_verifier::Endpoint;
use superblock_wire::datagram::{DatagramRequest, Tag};

use super::{Action, Allowance, ConnectionId, RequestTable, Traffic};

impl RequestTable {
    pub(crate) fn create_tag(&self, request: u32) -> Tag {
        Tag { session: self.session, request }
    }

    /// Returns false if `allowance` is used up.
    pub(crate) fn send_untracked_datagram(
        &mut self,
        endpoint: Endpoint,
        request: &DatagramRequest,
        allowance: Allowance,
    ) -> bool {
        let is_permitted = self.budget.deduct_traffic(allowance, Traffic::from_datagrams(1));
        self.actions
            .extend(is_permitted.then(|| Action::SendDatagram { endpoint, datagram: request.encode() }));
        is_permitted
    }

    /// Sends `request` as the first of a new connection, unless `allowance` is used up.
    pub(crate) fn open_untracked_connection(
        &mut self,
        endpoint: Endpoint,
        request: Vec<u8>,
        allowance: Allowance,
    ) -> Option<ConnectionId> {
        self.budget.deduct_traffic(allowance, Traffic::HANDSHAKE).then(|| {
            self.connection_count += 1;
            let connection = ConnectionId { endpoint, serial: self.connection_count };
            self.actions.extend([Action::Connect { connection }, Action::Send { connection, request }]);
            connection
        })
    }

    pub(crate) fn close_untracked_connection(&mut self, connection: ConnectionId) {
        self.actions.push_back(Action::Close { connection });
    }

    /// Records that all further requests follow `count` round trips.
    pub(crate) fn record_round_trip_count(&mut self, count: usize) {
        self.round_trip_count = self.round_trip_count.max(count);
    }
}
