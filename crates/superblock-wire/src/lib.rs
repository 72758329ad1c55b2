//! What nodes and clients exchange: the [`message`]s of a [`noise`] connection, the
//! [`datagram`]s, keys, peer addresses, the [`NetworkFile`] and the signed [`PeerList`].
//!
//! Nothing here performs I/O. `superblock-responder` has the honest node's side.

mod admission;
mod attestation;
mod claim;
mod complaint;
pub mod datagram;
mod encoding;
mod entry_address;
mod key;
mod known_tip;
pub mod message;
mod network_file;
pub mod noise;
mod nonce_tree;
mod peer_address;
mod peer_list;
pub mod relay;
mod roles;
#[cfg(feature = "signature-cache")]
mod signature_cache;
mod text_file;
mod toml_text;

pub use admission::{EntryStatus, StreamHello, Ticket};
pub use attestation::{
    Attestation, Challenge, MAXIMUM_MARK_COUNT, MAXIMUM_RELAYED_ATTESTATIONS_BYTES, Marks,
    RelayedAttestations, SignedAttestation, UpdateTail,
};
pub use complaint::{Complaint, NonceSeed};
pub use entry_address::{EntryAddress, MAXIMUM_WEBSOCKET_MESSAGE_BYTES, WebSocketTarget};
pub use key::{KeyPair, ParseKeyError, PublicKey, SigningKey, parse_keys};
pub use known_tip::{
    KnownTip, MARKED_DETAILS_REQUEST, MAXIMUM_KNOWN_TIPS_BYTES, ProcessId, is_marked_nonce, mark_nonce,
};
pub use message::{Claim, ClaimDetails, Request, Response, SendRefusal, decode, encode};
pub use network_file::NetworkFile;
pub use peer_address::{Host, ParsePeerError, PeerAddress, count_peers};
pub use peer_list::{
    KeyRotation, MAXIMUM_LIST_VERSION, MAXIMUM_PEER_LIST_BYTES, PeerList, PeerListError, SignedPeerList,
};
pub use roles::{MAXIMUM_MONITOR_COUNT, RoleError, Roles};
#[cfg(feature = "signature-cache")]
pub use signature_cache::enable_signature_cache;
pub use text_file::{FileError, TextFile};
