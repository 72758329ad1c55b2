//! The log events from which a node's history can be reconstructed.

use serde::Deserialize;
use serde_json::Value;
use superblock_chain::{BlockReference, CompactHeader, Hash};
use superblock_wire::PublicKey;

use crate::clock::read_system_time;

/// What a node serves from the time of an event on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct TipState {
    /// The flushed tip.
    #[serde(flatten)]
    pub tip: BlockReference,
    /// Whether the node vouches for the tip.
    pub is_ready: bool,
}

/// An event that is logged at level `info` with the target `superblock_node::events`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(tag = "message", rename_all = "snake_case")]
pub enum NodeEvent {
    /// The first event of a process, before it serves anything.
    Started {
        /// The node's key.
        key: PublicKey,
        /// The node's network. Releases before 0.5 omit it.
        genesis_hash: Option<Hash>,
        /// The tip that was recovered from the disk, or genesis if that block is corrupt.
        #[serde(flatten)]
        state: TipState,
    },
    /// A new tip was flushed and is about to be published. This acknowledges that it is saved.
    TipChanged {
        /// The new tip.
        #[serde(flatten)]
        state: TipState,
        /// The height of the last block that the previous chain shares.
        fork_height: u64,
    },
    /// The node changed its readiness, or published its stored chain after a start, repair or merge.
    StatusChanged {
        /// The tip and the readiness.
        #[serde(flatten)]
        state: TipState,
    },
    /// The miner found a block, which is not saved yet.
    BlockMined {
        /// The block.
        #[serde(flatten)]
        block: BlockReference,
        /// The hash of its parent.
        parent_hash: Hash,
        /// The fields from which the parent's state rebuilds the block.
        #[serde(flatten)]
        header: CompactHeader,
    },
}

macro_rules! log_event {
    ($name:literal, $block:expr, $($fields:tt)*) => {
        tracing::info!(
            hash = %$block.hash,
            height = $block.height,
            work = %$block.work,
            $($fields)*,
            unix_micros = read_system_time().as_micros() as u64,
            $name
        )
    };
}

fn parse_fields(line: &str) -> Option<Value> {
    Some(serde_json::from_str::<Value>(line).ok()?.get_mut("fields")?.take())
}

const DROPPED_LINES_MESSAGE: &str = "log_lines_dropped";

impl NodeEvent {
    /// The `tracing` target of every event.
    pub const LOG_TARGET: &str = module_path!();

    /// Returns whether the event with `metadata` names a tip that the node is about to serve.
    pub fn is_acknowledgement(metadata: &tracing::Metadata<'_>) -> bool {
        metadata.target() == Self::LOG_TARGET && metadata.fields().field("is_ready").is_some()
    }

    /// Records in a log that `line_count` lines are missing since the process started.
    pub fn log_dropped_lines(line_count: u64) {
        tracing::error!(target: "superblock_node", line_count, "{DROPPED_LINES_MESSAGE}");
    }

    /// Returns the count on a JSON line from [`Self::log_dropped_lines`], or `None` for any other line.
    pub fn parse_dropped_line_count(line: &str) -> Option<u64> {
        let fields = parse_fields(line).filter(|fields| fields["message"] == DROPPED_LINES_MESSAGE)?;
        fields["line_count"].as_u64()
    }

    pub(crate) fn log(self) {
        match self {
            Self::Started { key, genesis_hash, state } => {
                let genesis_hash = genesis_hash.map(tracing::field::display);
                log_event!("started", state.tip, %key, genesis_hash, is_ready = state.is_ready);
            }
            Self::TipChanged { state, fork_height } => {
                log_event!("tip_changed", state.tip, fork_height, is_ready = state.is_ready);
            }
            Self::StatusChanged { state } => {
                log_event!("status_changed", state.tip, is_ready = state.is_ready)
            }
            Self::BlockMined { block, parent_hash, header } => {
                let CompactHeader { timestamp, nonce, payload_root } = header;
                log_event!("block_mined", block, %parent_hash, timestamp, nonce, %payload_root);
            }
        }
    }

    /// Returns the event on one line of the log of `superblock node --json`, with its Unix time in
    /// microseconds, or `None` for any other line.
    pub fn parse_log_line(line: &str) -> Option<(u64, Self)> {
        let fields = parse_fields(line)?;
        Some((fields["unix_micros"].as_u64()?, serde_json::from_value(fields).ok()?))
    }
}
