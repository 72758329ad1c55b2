//! The machines whose only carrier is a WebSocket. They get no datagram, and their answers say nothing about UDP or TCP.

use std::ops::Range;

use superblock_verifier::Endpoint;

use super::RequestTable;

impl RequestTable {
    /// Declares the nodes with `indexes` to be WebSocket entries.
    pub(crate) fn with_websocket_entries(self, indexes: Range<usize>) -> Self {
        Self { websocket_entries: indexes, ..self }
    }

    /// Returns the index and the listed replica count of each.
    pub(crate) fn list_websocket_entries(&self) -> impl Iterator<Item = (usize, usize)> {
        self.websocket_entries.clone().map(|index| (index, self.keys[index].1))
    }

    pub(crate) fn is_websocket(&self, endpoint: Endpoint) -> bool {
        self.websocket_entries.contains(&endpoint.peer)
    }

    /// Returns whether any machine has answered by UDP or TCP.
    pub(crate) fn has_direct_answer(&self) -> bool {
        self.list_answering_machines().any(|endpoint| !self.is_websocket(endpoint))
    }

    /// Returns whether machines have answered, and all of them by WebSocket, as behind a firewall that passes only HTTPS.
    pub(crate) fn has_only_websocket_answers(&self) -> bool {
        self.list_answering_machines().next().is_some() && !self.has_direct_answer()
    }
}
