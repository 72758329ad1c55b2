//! Tests of the wallet API against mock peers that speak the real protocol.

mod blocks;
mod datagrams;
mod denials;
mod follow;
mod hostile_peers;
mod local_failures;
mod many_payments;
mod mock_peer;
mod names;
mod network_failure;
mod payment;
mod peer_list;
mod peers;
mod phone;
mod polls;
mod restored_states;
mod send;
mod send_reorgs;
mod send_storage;
mod sockets;
mod state;
mod stored_sends;
mod support;
mod sync;
mod traffic_budget;
mod watchlist;
