//! What a driver exchanges with a state machine. The wallet's sockets, the simulator and the load
//! generator are all drivers.

use std::time::Duration;

use superblock_verifier::{ConnectionFailure, Endpoint};

/// One Noise connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId {
    /// Its remote end.
    pub endpoint: Endpoint,
    /// Unique within a state machine.
    pub serial: u32,
}

/// I/O that the driver must perform, in order.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Action {
    /// Send `datagram` to `endpoint`.
    SendDatagram { endpoint: Endpoint, datagram: Vec<u8> },
    /// Start the TCP or proxy connect of `connection`.
    Connect { connection: ConnectionId },
    /// Send `request`. The first is the payload of the handshake, and later ones wait for its end.
    Send { connection: ConnectionId, request: Vec<u8> },
    /// Close `connection`, and read nothing more from it.
    Close { connection: ConnectionId },
}

/// What the driver has observed.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum Input<'a> {
    /// A datagram from anyone.
    Datagram(&'a [u8]),
    /// A datagram could not be sent, or its port is closed.
    DatagramError(Endpoint),
    /// The client lacked a descriptor, a buffer or memory for a datagram.
    UnsentDatagram(Endpoint),
    /// The device or its proxy holds back what was sent on this connection, which stays open.
    UnsentRequest(ConnectionId),
    /// The driver starts to read all that its sockets hold now, which is nothing unless `has_backlog`. A driver that
    /// passes on each input when it arrives need not report this.
    ReadPass { has_backlog: bool },
    /// The TCP or proxy connect has completed. Nothing has been authenticated yet.
    Connected(ConnectionId),
    /// A message that Noise has authenticated.
    Message(ConnectionId, &'a [u8]),
    /// `connection` has ended for `cause`, which is of the kind `failure`.
    Disconnect { connection: ConnectionId, failure: ConnectionFailure, cause: String },
    /// `byte_count` bytes arrived on `connection`, as part of a message or not. `None` stands for a
    /// connection of another state machine on the same link.
    Bytes { connection: Option<ConnectionId>, byte_count: usize },
    /// The device has received this many bytes that reached no socket of the call.
    ForeignBytes(usize),
    /// `endpoint` waits for a lookup, or has got its address.
    Lookup { endpoint: Endpoint, is_pending: bool },
    /// The machine cannot be attempted, because its latest lookup has failed in any way. The driver repeats this for each
    /// action that it drops, until the machine has an address.
    NoAddress(Endpoint),
    /// The names of `peer` have resolved to `count` machines.
    ReplicaCount { peer: usize, count: usize },
    /// The caller will start again, for example on another network. The machine reads what its sockets hold, and ends as after a suspension.
    Interruption,
    /// The time of [`StateMachine::poll_timeout`] has come.
    Timeout,
}

impl Input<'_> {
    /// Returns the connection that it concerns.
    pub(crate) fn get_connection(&self) -> Option<ConnectionId> {
        match *self {
            Self::UnsentRequest(connection)
            | Self::Connected(connection)
            | Self::Message(connection, _)
            | Self::Disconnect { connection, .. } => Some(connection),
            Self::Bytes { connection, .. } => connection,
            _ => None,
        }
    }

    /// Returns the index of the candidate that it concerns.
    pub(crate) fn get_peer(&self) -> Option<usize> {
        match *self {
            Self::NoAddress(endpoint)
            | Self::DatagramError(endpoint)
            | Self::UnsentDatagram(endpoint)
            | Self::Lookup { endpoint, .. } => Some(endpoint.peer),
            Self::ReplicaCount { peer, .. } => Some(peer),
            _ => self.get_connection().map(|connection| connection.endpoint.peer),
        }
    }
}

/// A protocol run without I/O.
///
/// After creation and after each input, drain [`Self::poll_action`], check [`Self::poll_outcome`], and
/// wait for input until [`Self::poll_timeout`]. Times are monotonic, start at the creation, and include
/// any time that the process was suspended.
pub trait StateMachine {
    /// The result.
    type Outcome;

    /// Handles one input.
    fn handle_input(&mut self, now: Duration, input: Input<'_>);

    /// Returns the next I/O to perform. Connections that owe nothing stay open at the end.
    fn poll_action(&mut self) -> Option<Action>;

    /// Returns the time of the next [`Input::Timeout`]. A later input counts as a stall of the process.
    fn poll_timeout(&self) -> Duration;

    /// Returns the outcome, once.
    fn poll_outcome(&mut self) -> Option<Self::Outcome>;

    /// Returns the size of the largest message that `connection` may deliver next; 0 if it owes nothing.
    /// A longer one is an [`Input::Disconnect`], because its length is not authenticated.
    fn get_read_limit(&self, connection: ConnectionId) -> usize;
}
