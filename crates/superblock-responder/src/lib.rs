//! An honest node's replies to wallets, without I/O. A [`StreamResponder`] and a [`DatagramResponder`] answer from a
//! [`TipSource`]. The node, the simulator and the adversaries share them, and no wallet links them.
//!
//! The tests of `superblock-wire` cover this crate, because they check the messages in both directions.

mod claims;
mod datagram;
mod query;
mod responses;
mod stream;
mod tip_source;

pub use datagram::{DatagramResponder, build_single_reply, split_body, split_body_without_tail};
pub use query::{encode_query_body, is_query_request};
pub use responses::{RespondError, build_claim, build_details, build_responses, encode_responses, respond};
pub use stream::{StreamResponder, build_unknown_tip, build_wait_response};
pub use tip_source::{AdmissionStage, TipSource, build_status, encode_update};
