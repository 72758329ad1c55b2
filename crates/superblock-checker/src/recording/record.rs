//! The lines of a history.

use serde::{Deserialize, Serialize};
use superblock_chain::{BlockReference, ChainView, Hash, ReadError};
use superblock_client_core::sync::PeerOutcome;
use superblock_wire::{PeerAddress, PublicKey, message::ShortHash};

/// Identifies a load, a reply or a proof. It has 53 bits, so that every JSON reader keeps it exact.
pub type RecordId = u64;

/// A header's height and hash.
pub type HeaderId = (u64, Hash);

/// One line of a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant is documented by its type")]
#[expect(clippy::large_enum_variant, reason = "most records are syncs, and each is short-lived")]
pub enum Record {
    Load(LoadRecord),
    Sync(SyncRecord),
    Payment(PaymentRecord),
    Reply(ReplyRecord),
    Proof(ProofRecord),
    Node(NodeRecord),
    Block(BlockRecord),
    Problem(ProblemRecord),
    Mark(MarkRecord),
    Chain(ChainRecord),
    Fault(FaultRecord),
    Disk(DiskRecord),
    Metrics(MetricsRecord),
    Phase(PhaseRecord),
}

/// The start of one load generator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LoadRecord {
    /// A random id.
    pub id: RecordId,
    /// The network.
    pub genesis_hash: Hash,
    /// The network's suffix length.
    pub k: u64,
    /// The address book.
    pub peers: Vec<PeerAddress>,
    /// The listed monitors, each once.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub monitors: Vec<PublicKey>,
}

/// One attempt of one client to learn the tip.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SyncRecord {
    /// The [`LoadRecord`].
    pub load: RecordId,
    /// The client group's name.
    pub group: String,
    /// When the client's first attempt was due.
    pub scheduled_us: u64,
    /// When this attempt began.
    pub start_us: u64,
    /// When this attempt ended.
    pub end_us: u64,
    /// The client's limit on an attempt.
    pub timeout_us: u64,
    /// The client's `supporter_count`, if it has set one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub supporter_count: Option<usize>,
    /// Whether the client's network file lacks the load's monitors.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_monitors: bool,
    /// The number of earlier attempts.
    pub attempt: u32,
    /// Whether another attempt follows.
    pub is_retried: bool,
    /// The block of the stored chain, with the work that it was shown to have; `None` for a new phone.
    pub stored_tip: Option<BlockReference>,
    /// The higher of the reference difficulties of the stored chain and of the network file, if that has one.
    #[serde(default)]
    pub reference_difficulty: Option<f64>,
    /// The verified tip or the refusal.
    pub result: SyncResult,
    /// The time for which the client reported waiting for admission. No check reads it.
    #[serde(default)]
    pub queued_ms: u64,
    /// The delay that a refusal advised.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// The headers downloaded from all peers.
    pub header_count: u64,
    /// The bytes sent and received.
    pub byte_count: u64,
    /// The peers that the client reported.
    pub peers: Vec<PeerRecord>,
    /// The peers that the link's traffic asked for a claim, directly or through a relay. A history of version 0.2 has none.
    #[serde(default)]
    pub contacts: Vec<ContactRecord>,
    /// Each authentic attestation that reached the client: the index in [`LoadRecord::monitors`], and the [`ReplyRecord`] of its claim.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub attestations: Vec<(usize, RecordId)>,
    /// The replies of listed nodes that `contacts` has no claim for, whether or not they were drawn.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub answers: Vec<AnswerRecord>,
    /// The number of peers that the client was given; 0 if it fetches lists, and in a history of version 0.5 or earlier.
    #[serde(default)]
    pub candidate_count: usize,
}

/// A node's first reply to a sync, or its first reply with `stated_tip`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AnswerRecord {
    /// The node to whose address the request went.
    pub node: PublicKey,
    /// When the reply reached the client.
    pub time_us: u64,
    /// The tip and the readiness in a reply to a hello, or in a claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stated_tip: Option<(ShortHash, bool)>,
}

/// The traffic with one peer during a sync.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ContactRecord {
    /// The index in [`LoadRecord::peers`].
    pub peer: usize,
    /// When the first request, connect or relay request that names it left the client.
    pub asked_us: u64,
    /// When the first authentic claim reached the client.
    pub answered_us: Option<u64>,
    /// The longest [wait](super::ContactLog) after that claim, or without one the longest wait for it.
    pub longest_wait_us: u64,
    /// Whether a port was closed, or the peer or the link ended a stream.
    pub has_failed: bool,
    /// Whether a message over Noise arrived, but no authentic claim.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_other_reply: bool,
    /// Each authentic claim: its [`ReplyRecord`], and the microseconds from `asked_us` until its request
    /// first left and until it arrived. `None` in a history of version 0.3.
    #[serde(default)]
    pub claims: Option<Vec<(RecordId, u64, u64)>>,
}

/// How a sync ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SyncResult {
    /// The client adopted a tip.
    Verified {
        /// The tip.
        tip: BlockReference,
        /// The block k deep, or a deeper one after a fall of the difficulty.
        stable_tip: BlockReference,
        /// The [`ProofRecord`] of the proof that the client stored.
        proof: RecordId,
        /// Whether the client reported that its stored tip left the chain.
        is_stored_tip_reorged: bool,
    },
    /// The client could not decide.
    Undecided {
        /// The reason's code.
        reason: String,
    },
}

/// One peer's part in a sync.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The index in [`LoadRecord::peers`].
    pub peer: usize,
    /// The client's classification.
    pub outcome: PeerOutcome,
    /// What was wrong with a wrong reply.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    /// The [`ReplyRecord`] of each claim and each proof segment, in order of arrival.
    pub replies: Vec<RecordId>,
}

/// One send or confirmation of a load.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PaymentRecord {
    /// When the call was due.
    pub scheduled_us: u64,
    /// When it ended.
    pub end_us: u64,
    /// The client's limit on the call.
    pub timeout_us: u64,
    /// The call and its result.
    pub call: PaymentCall,
}

/// A call about a payment, with its result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant documents its fields")]
pub enum PaymentCall {
    /// A new transaction, which `is_accepted` by at least one peer or by none.
    Send { is_accepted: bool },
    /// A payment of `expected_block`, which the client confirmed in `block`.
    Confirm { block: Option<BlockReference>, expected_block: BlockReference },
}

/// A claim or a proof segment as it arrived. Equal replies are recorded once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplyRecord {
    /// Derived from the bytes, the tip and the readiness.
    pub id: RecordId,
    /// The tip that was claimed, or for which the segment was requested.
    pub tip: BlockReference,
    /// Whether the claim vouched for the tip; false for a segment.
    pub is_ready: bool,
    /// The segment's headers; empty for a claim.
    pub headers: Vec<HeaderId>,
}

/// A proof that a client adopted. Equal proofs are recorded once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProofRecord {
    /// Derived from the header hashes.
    pub id: RecordId,
    /// The headers from genesis to the tip.
    pub headers: Vec<HeaderId>,
    /// The work of its last k blocks; 0 in a history of version 0.3.
    #[serde(default)]
    pub suffix_work: f64,
    /// Why the proof failed a second verification, as a proof file.
    pub error: Option<String>,
}

/// What an honest node serves from `time_us` on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeRecord {
    /// The time, which precedes the first reply with this state.
    pub time_us: u64,
    /// The node.
    pub node: PublicKey,
    /// The cause of the change.
    pub event: NodeChange,
    /// The tip.
    pub tip: BlockReference,
    /// Whether the node vouches for the tip.
    pub is_ready: bool,
}

/// Why a node's state changed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeChange {
    /// The process started and recovered the tip from its disk.
    Started,
    /// The node acknowledged that a new tip is flushed.
    Saved {
        /// The height of the last block that the previous chain shares.
        fork_height: u64,
    },
    /// The readiness changed.
    Status,
}

/// A valid block that was made during the run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockRecord {
    /// The block.
    pub block: BlockReference,
    /// The hash of its parent.
    pub parent_hash: Hash,
    /// Set if an honest node mined it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mined: Option<MinedBlock>,
}

/// Who mined a block, and when.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MinedBlock {
    /// The time.
    pub time_us: u64,
    /// The miner.
    pub node: PublicKey,
}

/// A problem that a node had in its log or its status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProblemRecord {
    /// A time at which the problem was visible.
    pub time_us: u64,
    /// The node.
    pub node: PublicKey,
    /// The problem's code.
    pub code: String,
}

/// A mark that a monitor has logged.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MarkRecord {
    /// The time.
    pub time_us: u64,
    /// The monitor.
    pub node: PublicKey,
    /// The marked key.
    pub peer: PublicKey,
    /// Whether the mark is `faulty`, and not `down`.
    pub is_faulty: bool,
}

impl BlockRecord {
    /// Reads the block of `chain` at `height`, which is above 0.
    pub fn read(chain: &dyn ChainView, height: u64) -> Result<Self, ReadError> {
        Ok(Self {
            block: chain.read_record(height)?.to_reference(),
            parent_hash: chain.read_record(height - 1)?.hash,
            mined: None,
        })
    }
}

/// The blocks of one reference chain at the heights that other records name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChainRecord {
    /// The blocks by ascending height.
    pub headers: Vec<HeaderId>,
}

/// An injected fault.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultRecord {
    /// The time.
    pub time_us: u64,
    /// What was done: the name of a scenario's action, [`REPLACE_DISK_ACTION`] or [`FLIP_BIT_ACTION`].
    pub action: String,
    /// The affected nodes.
    #[serde(default)]
    pub nodes: Vec<PublicKey>,
    /// The first and the last height that a damaged segment can hold.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub heights: Option<(u64, u64)>,
}

/// The action after which a node no longer has the blocks that it acknowledged.
pub const REPLACE_DISK_ACTION: &str = "replace_disk";

/// The `corrupt` action that keeps a segment's length, so that a starting node finds it only by reading.
pub const FLIP_BIT_ACTION: &str = "flip_bit";

/// The revalidation of a node's data directory.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskRecord {
    /// A time before the directory was read.
    pub time_us: u64,
    /// The node.
    pub node: PublicKey,
    /// The stored tip; `None` if the directory cannot be opened.
    pub tip: Option<BlockReference>,
    /// What is wrong with the chain, its interlinks or its indexes.
    pub defects: Vec<String>,
}

/// One reading of a node's `/metrics`. The counters restart with the process.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetricsRecord {
    /// A time after the reading.
    pub time_us: u64,
    /// The base URL of the node's HTTP API.
    pub url: String,
    /// The process's user and system time.
    pub cpu_seconds: f64,
    /// Resident memory that no file backs.
    pub private_memory_bytes: u64,
    /// Open client connections.
    pub open_connection_count: u64,
    /// Client connections whose first request was answered.
    /// A claim that was served by datagram counts as one.
    pub served_connection_count: u64,
    /// Flushed tip changes.
    pub tip_change_count: u64,
    /// Proofs built.
    pub proof_build_count: u64,
}

/// The start of a named period, which lasts until the next one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhaseRecord {
    /// The start time.
    pub time_us: u64,
    /// The name under which the report lists the period.
    pub name: String,
}
