//! Tests of the wallet API against mock peers that speak the real protocol.

mod follow;
mod payment;
mod phone;
mod sockets;
mod state;
mod support;
mod sync;
