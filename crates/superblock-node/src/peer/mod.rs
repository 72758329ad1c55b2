//! The network of full nodes. Its protocol is public so that tools can act as peers.

mod address_book;
mod connection;
mod error;
mod head_start;
pub mod link;
mod network;
mod network_group;
mod own_key_seeds;
pub mod protocol;
mod relay;
mod remembered_peers;
mod responder;
mod selection;
mod submit;
mod survey;

pub(crate) use connection::{LocalFeeds, Peer};
pub use error::{PeerError, Violation};
pub(crate) use network::PeerNetwork;
pub(crate) use relay::{relay_transactions, request_block_data};
pub(crate) use responder::Responder;
pub use responder::respond_from_chain;
pub use submit::{SubmitChainError, submit_chain};
pub(crate) use survey::{observe_peer, poll_peer, run_surveys};
