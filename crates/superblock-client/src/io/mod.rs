//! Runs a state machine over sockets. All policy is in the machine.
//!
//! A [`Session`] spawns no task and touches no file, so thousands can run concurrently. Dropping it
//! closes its sockets.
//!
//! Each module imports only from those below it:
//!
//! | module | job |
//! |---|---|
//! | `wallet_session` | what the core's wallet calls |
//! | `driver`, `portal_probe` | reads the sockets for a machine; looks for a captive portal |
//! | `session` | owns the sockets, and performs the actions |
//! | `diagnosis`, `proxy_probe` | why no peer has answered; whether the proxy hangs |
//! | `directory`, `dial`, `socks`, `routes`, `failures` | addresses, connects, and whose fault an error is |

mod diagnosis;
mod dial;
mod directory;
mod driver;
mod failures;
mod foreign_bytes;
mod portal_probe;
mod proxy_probe;
mod routes;
mod session;
mod socks;
#[cfg(test)]
mod tests;
mod wallet_session;

pub use dial::{configure_socket, dial_tcp};
pub use failures::is_unreachable;
pub use session::Session;

pub use crate::datagram_socket::{DatagramSocket, UdpSockets};
