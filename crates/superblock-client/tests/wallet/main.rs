//! Tests of the wallet API against mock peers that speak the real protocol.

mod datagrams;
mod follow;
mod mock_peer;
mod payment;
mod peer_list;
mod peers;
mod phone;
mod sockets;
mod state;
mod support;
mod sync;
