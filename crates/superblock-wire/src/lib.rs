//! What nodes and clients exchange: messages, the authenticated [`transport`], keys, peer
//! addresses and the [`NetworkFile`].

mod atomic_file;
mod key;
mod network_file;
mod network_group;
mod peer_address;
mod text_file;
pub mod transport;

pub use atomic_file::{FileAccess, write_atomically};
pub use key::{KeyPair, ParseKeyError, PublicKey};
pub use network_file::NetworkFile;
pub use network_group::NetworkGroup;
pub use peer_address::{Host, ParsePeerError, PeerAddress};
pub use text_file::{FileError, TextFile, read_bounded_file};

pub mod message;
mod responder;

pub use message::{Claim, Request, Response, decode, encode};
pub use responder::{RespondError, build_claim, build_responses, respond};
