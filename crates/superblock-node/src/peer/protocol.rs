//! The messages between full nodes and their limits. `docs/peer-protocol.md` describes them.

use std::{net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};
use serde_with::{FromInto, serde_as};
use superblock_chain::{
    BlockReference, ChainView, CompactHeader, Consensus, Hash, MemoryChain, ReadError, StateSummary,
    Transaction, Work,
    payload::{MAXIMUM_PAYLOAD_BYTES, MAXIMUM_TRANSACTION_COUNT},
};
use superblock_wire::PublicKey;

use super::Violation;
pub use crate::pool::{Offer, RankClass, SaltedId, ShortId};
use crate::readiness::MINING_DELAY;

/// The limit on the length of every list that has no other limit.
pub const MAXIMUM_BATCH_LENGTH: usize = MAXIMUM_TRANSACTION_COUNT;
/// The limit on the heights in [`PeerRequest::Hashes`].
pub(crate) const MAXIMUM_HASH_COUNT: usize = 128;
/// The limit on the headers in an [`Announcement`].
pub(crate) const MAXIMUM_RECENT_COUNT: usize = 8;
/// The limit on the addresses in a [`Hello`].
pub const MAXIMUM_ADDRESS_COUNT: usize = 32;
/// The limit on the sum of [`PeerRequest::get_weight`] over one peer's unanswered requests.
pub(crate) const MAXIMUM_PENDING_WEIGHT: u32 = 64;
/// The limit on an encoded message: one full payload and its length prefixes.
pub const MAXIMUM_MESSAGE_BYTES: usize = MAXIMUM_PAYLOAD_BYTES + 16 * 1024;

/// The first [`Message::PoolSequence`] of a node that accepts [`Message::PoolUpdate`]. It is below all real sequence numbers,
/// so it has no effect on a node of 0.4.0.
pub const POOL_UPDATE_MARKER: u64 = 1 << 47;
/// Replaces [`POOL_UPDATE_MARKER`] if the connection starts with [`Subscription::Repairs`].
pub const REPAIRS_MARKER: u64 = POOL_UPDATE_MARKER + 1;

/// One message in either direction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// Each side's first message.
    Hello(Hello),
    /// The sender's tip or status changed.
    Announcement(Announcement),
    /// The newest sequence number of the sender's transaction pool, and the keepalive message, for a receiver that has
    /// not sent [`POOL_UPDATE_MARKER`].
    PoolSequence(u64),
    /// Requires exactly one response.
    Request(PeerRequest),
    /// Answers the oldest unanswered request.
    Response(PeerResponse),
    /// The next announced transactions of the sender's pool. Also the keepalive message.
    PoolUpdate(PoolUpdate),
}

/// The transactions that a pool has announced since the last update.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolUpdate {
    /// Whether the sender has selected this connection as a push link.
    pub is_selected: bool,
    /// Whether either end has. The receiver then requests unknown transactions without delay.
    pub is_push_link: bool,
    /// What the sender asks to receive.
    pub subscription: Subscription,
    /// The pushed transactions.
    pub transactions: Vec<(RankClass, Transaction)>,
    /// The other transactions.
    pub offers: Vec<Offer>,
}

/// What a node receives on one connection. One with a slow link has one `Exclusive` connection, and `Repairs` on the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subscription {
    /// Every announced transaction or its id.
    #[default]
    Full,
    /// The new transactions in long batches, and the others as for `Repairs`.
    Exclusive,
    /// The ids that the node has not offered itself a few seconds later.
    Repairs,
}

impl PoolUpdate {
    pub(super) fn count_entries(&self) -> usize {
        self.transactions.len() + self.offers.len()
    }
}

/// A node's introduction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// Where the sender listens. An unspecified IP address stands for the connection's source.
    pub advertised_address: Option<GossipAddress>,
    /// A random sample of the sender's address book. An address with a random key and port 0 is a *marker*, by which
    /// the sender recognizes a dial to itself.
    ///
    /// A dialer with an old tip instead names all peers that it knows. An unspecified IP address stands for those that it omits.
    pub addresses: Vec<GossipAddress>,
    /// The sender's tip.
    pub announcement: Announcement,
}

/// An unverified address of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GossipAddress {
    /// The key that the node must prove.
    pub key: PublicKey,
    /// The node's listening socket.
    pub socket_address: SocketAddr,
}

/// How far a node has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SyncStatus {
    /// The node is connecting, or knows of a chain that may have more work.
    Behind,
    /// The node knows of no more work, but does not vouch for its tip yet.
    Settled,
    /// The node vouches for its tip.
    Ready,
}

/// A node's flushed tip.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Announcement {
    /// The tip.
    pub tip: BlockReference,
    /// The node's readiness.
    pub status: SyncStatus,
    /// The last headers up to the tip, so that a new block needs no request.
    pub recent: HeaderBatch,
}

impl Announcement {
    /// Returns the announcement of the tip of `view`.
    pub fn read(view: &dyn ChainView, status: SyncStatus) -> Result<Self, ReadError> {
        let tip = view.read_tip()?.to_reference();
        let parent_height = tip.height.saturating_sub(MAXIMUM_RECENT_COUNT as u64);
        Ok(Self { tip, status, recent: HeaderBatch::read(view, parent_height, tip.height)? })
    }

    pub(crate) fn from_genesis(consensus: &Consensus) -> Self {
        Self::read(&MemoryChain::new(consensus.clone()), SyncStatus::Behind).expect("the chain is in memory")
    }
}

/// Consecutive headers of one chain. A batch whose headers do not lead from `parent_hash` to
/// `last_hash` is invalid, whichever chain its sender is on.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderBatch {
    /// The height of the block before the first header.
    pub parent_height: u64,
    /// The hash of the block before the first header, or zero in a response whose sender cannot read it.
    pub parent_hash: Hash,
    /// The hash of the last header.
    pub last_hash: Hash,
    /// The headers, oldest first.
    #[serde_as(as = "Vec<FromInto<EncodedHeader>>")]
    pub headers: Vec<CompactHeader>,
}

impl HeaderBatch {
    /// Returns the headers of `view` after `parent_height` up to `last_height`.
    pub fn read(view: &dyn ChainView, parent_height: u64, last_height: u64) -> Result<Self, ReadError> {
        Self::read_after(view, parent_height, view.read_record(parent_height)?.hash, last_height)
    }

    pub(super) fn read_after(
        view: &dyn ChainView,
        parent_height: u64,
        parent_hash: Hash,
        last_height: u64,
    ) -> Result<Self, ReadError> {
        let last_hash = view.read_record(last_height)?.hash;
        let headers = (parent_height..last_height)
            .map(|height| Ok(view.read_record(height + 1)?.to_compact_header()))
            .collect::<Result<_, ReadError>>()?;
        Ok(Self { parent_height, parent_hash, last_hash, headers })
    }
}

/// Omits the root of an empty payload, which leaves about 7 bytes.
#[derive(Serialize, Deserialize)]
struct EncodedHeader(u64, u64, Option<Hash>);

impl From<CompactHeader> for EncodedHeader {
    fn from(header: CompactHeader) -> Self {
        Self(header.timestamp, header.nonce, Some(header.payload_root).filter(|root| *root != Hash::ZERO))
    }
}

impl From<EncodedHeader> for CompactHeader {
    fn from(EncodedHeader(timestamp, nonce, payload_root): EncodedHeader) -> Self {
        Self { timestamp, nonce, payload_root: payload_root.unwrap_or(Hash::ZERO) }
    }
}

/// A range of headers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeaderRange {
    /// The height of the block before the first header.
    pub parent_height: u64,
    /// The height of the last header.
    pub last_height: u64,
    /// If set, only a chain with this hash at `last_height` can answer.
    pub last_hash: Option<Hash>,
}

impl HeaderRange {
    fn matches_batch(&self, batch: &HeaderBatch) -> bool {
        batch.parent_height == self.parent_height
            && batch.headers.len() as u64 == self.last_height - self.parent_height
            && self.last_hash.is_none_or(|hash| hash == batch.last_hash)
    }
}

/// The heaviest chain that a node has seen proved, and cannot announce because it lacks the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingChain {
    /// The proved work.
    pub work: Work,
    /// The time since the last new header or block of the download.
    pub advance_seconds: u32,
    /// The headers that [`PeerRequest::PendingHeaders`] can get.
    pub range: Option<PendingRange>,
}

impl PendingChain {
    pub(crate) fn get_advance_age(&self) -> Duration {
        Duration::from_secs(self.advance_seconds.into())
    }

    /// Returns the work, or 0 once the download has stalled.
    pub(crate) fn get_advancing_work(&self) -> Work {
        if self.get_advance_age() < MINING_DELAY { self.work } else { 0 }
    }
}

/// Validated headers whose blocks are not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRange {
    /// The height of the stored block before the first header.
    pub parent_height: u64,
    /// The last header.
    pub last_block: BlockReference,
}

/// A request, which is answered from the receiver's current chain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerRequest {
    /// The block hashes at these heights.
    Hashes(Vec<u64>),
    /// A batch of headers.
    Headers(HeaderRange),
    /// The transactions of the blocks with these heights and payload roots.
    Bodies(Vec<(u64, Hash)>),
    /// The ids in the pool whose sequence numbers are above this one.
    TransactionIds(u64),
    /// The pool's transactions with these ids.
    Transactions(Vec<Hash>),
    /// The ids of the block with this height and payload root, with this salt. [`PeerResponse::Bodies`] answers for a short or
    /// stable block.
    /// Only a sender of [`POOL_UPDATE_MARKER`] accepts this request and the following ones.
    ShortBody(u64, Hash, u128),
    /// The transactions of that block at these ascending indexes, unless it is stable.
    BodyPart(u64, Hash, Vec<u16>),
    /// The pool's transactions with these short ids, which [`PeerResponse::Transactions`] answers.
    OfferedTransactions(Vec<ShortId>),
    /// A batch of headers, and the state before it.
    SummarizedHeaders(HeaderRange),
    /// A batch of the chain that ends with the receiver's [`PendingRange`], which [`PeerResponse::Headers`] answers with zero
    /// hashes. Only a sender of [`PeerResponse::PendingChain`] accepts it.
    PendingHeaders(HeaderRange),
}

/// The answer to the [`PeerRequest`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PeerResponse {
    /// The current chain does not hold the data.
    Unavailable,
    /// One hash per height.
    Hashes(Vec<Hash>),
    /// The whole range.
    Headers(HeaderBatch),
    /// A non-empty prefix of the bodies.
    Bodies(Vec<Vec<Transaction>>),
    /// Sequence numbers, whose low 4 bits are the [`RankClass`], and ids, oldest first.
    TransactionIds(Vec<(u64, Hash)>),
    /// The transactions that the pool still holds among the first `id_count` ids.
    Transactions {
        /// The length of the answered prefix, at least 1.
        id_count: usize,
        /// The transactions.
        transactions: Vec<Transaction>,
    },
    /// The sender's Unix time in seconds, which answers [`PeerRequest::TIME`].
    Time(u64),
    /// One id per transaction.
    ShortBody(Vec<SaltedId>),
    /// One transaction per index that the block has.
    BodyPart(Vec<Transaction>),
    /// The whole range. A sender that cannot read the state answers with [`Self::Headers`].
    SummarizedHeaders(HeaderBatch, Box<StateSummary>),
    /// The answer to [`PeerRequest::ask_pending_chain`].
    PendingChain(Option<PendingChain>),
}

pub(super) fn check_length(name: &'static str, length: usize, limit: usize) -> Result<(), Violation> {
    (length <= limit).then_some(()).ok_or(Violation::Limit { name, length, limit })
}

impl Message {
    /// Checks the lengths of the lists outside responses, which [`PeerRequest::accepts_response`] checks.
    pub(super) fn check_limits(&self) -> Result<(), Violation> {
        let check_announcement = |Announcement { recent, .. }: &Announcement| {
            check_length("recent headers", recent.headers.len(), MAXIMUM_RECENT_COUNT)
        };
        match self {
            Self::Hello(hello) => {
                check_length("addresses", hello.addresses.len(), MAXIMUM_ADDRESS_COUNT)?;
                check_announcement(&hello.announcement)
            }
            Self::Announcement(announcement) => check_announcement(announcement),
            Self::Request(PeerRequest::Hashes(heights)) => {
                check_length("heights", heights.len(), MAXIMUM_HASH_COUNT)
            }
            Self::Request(
                PeerRequest::Headers(range)
                | PeerRequest::SummarizedHeaders(range)
                | PeerRequest::PendingHeaders(range),
            ) => {
                let length = range.last_height.wrapping_sub(range.parent_height);
                check_length("headers", length.try_into().unwrap_or(usize::MAX), MAXIMUM_BATCH_LENGTH)
            }
            Self::Request(PeerRequest::Bodies(blocks)) => {
                check_length("bodies", blocks.len(), MAXIMUM_BATCH_LENGTH)
            }
            Self::Request(PeerRequest::Transactions(ids)) => {
                check_length("transaction ids", ids.len(), MAXIMUM_BATCH_LENGTH)
            }
            Self::Request(PeerRequest::OfferedTransactions(ids)) => {
                check_length("transaction ids", ids.len(), MAXIMUM_BATCH_LENGTH)
            }
            Self::Request(PeerRequest::BodyPart(.., indexes)) => {
                check_length("indexes", indexes.len(), MAXIMUM_TRANSACTION_COUNT)
            }
            Self::PoolUpdate(update) => {
                check_length("announced transactions", update.count_entries(), MAXIMUM_BATCH_LENGTH)?;
                Ok(update.transactions.iter().try_for_each(|(_, transaction)| transaction.check_size())?)
            }
            Self::Request(PeerRequest::TransactionIds(_) | PeerRequest::ShortBody(..))
            | Self::PoolSequence(_)
            | Self::Response(_) => Ok(()),
        }
    }
}

impl PeerRequest {
    /// Asks for the receiver's time. It has the form of an empty request, so that a receiver which does
    /// not state its time can answer it with no hashes.
    pub const TIME: Self = Self::Hashes(Vec::new());

    /// Returns the request for [`PeerResponse::PendingChain`]. It names a height that no chain has, so that earlier releases answer
    /// `Unavailable`.
    pub fn ask_pending_chain() -> Self {
        Self::Hashes(vec![u64::MAX])
    }

    /// Returns its share of [`MAXIMUM_PENDING_WEIGHT`]. A request for headers takes little memory, but weighs as much as
    /// the others for a receiver that has not sent [`POOL_UPDATE_MARKER`].
    pub(crate) fn get_weight(&self, has_marker: bool) -> u32 {
        if has_marker && matches!(self, Self::Headers(_) | Self::SummarizedHeaders(_)) { 1 } else { 4 }
    }

    /// Returns whether `response` has the type and the length that this request permits.
    pub(super) fn accepts_response(&self, response: &PeerResponse) -> bool {
        match (self, response) {
            (_, PeerResponse::Unavailable) => true,
            (Self::Hashes(heights), PeerResponse::Hashes(hashes)) => hashes.len() == heights.len(),
            (_, PeerResponse::Time(_)) => *self == Self::TIME,
            (_, PeerResponse::PendingChain(_)) => *self == Self::ask_pending_chain(),
            (
                Self::Headers(range) | Self::SummarizedHeaders(range) | Self::PendingHeaders(range),
                PeerResponse::Headers(batch),
            ) => range.matches_batch(batch),
            (Self::SummarizedHeaders(range), PeerResponse::SummarizedHeaders(batch, summary)) => {
                range.matches_batch(batch) && summary.has_valid_lengths(range.parent_height)
            }
            (Self::Bodies(blocks), PeerResponse::Bodies(bodies)) => {
                (1..=blocks.len()).contains(&bodies.len())
                    && bodies.iter().all(|body| body.len() <= MAXIMUM_TRANSACTION_COUNT)
            }
            (Self::OfferedTransactions(ids), PeerResponse::Transactions { id_count, transactions }) => {
                (1..=ids.len()).contains(id_count) && transactions.len() <= *id_count
            }
            (Self::ShortBody(..), PeerResponse::ShortBody(ids)) => ids.len() <= MAXIMUM_TRANSACTION_COUNT,
            (Self::ShortBody(height, payload_root, _), _) => {
                Self::Bodies(vec![(*height, *payload_root)]).accepts_response(response)
            }
            (Self::BodyPart(.., indexes), PeerResponse::BodyPart(transactions)) => {
                transactions.len() <= indexes.len()
            }
            (Self::TransactionIds(_), PeerResponse::TransactionIds(ids)) => ids.len() <= MAXIMUM_BATCH_LENGTH,
            (Self::Transactions(ids), PeerResponse::Transactions { id_count, transactions }) => {
                (1..=ids.len()).contains(id_count) && transactions.len() <= *id_count
            }
            _ => false,
        }
    }
}
