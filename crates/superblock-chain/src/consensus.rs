//! Network parameters, the genesis block, the puzzle and levels.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use serde_with::{DisplayFromStr, serde_as};

use crate::{
    BlockRecord, Hash, Header, Level, ValidationError, Work, hash::Domain, interlink::compute_content_hash,
};

/// The level of the genesis block, which is a superblock at every level.
pub const GENESIS_LEVEL: Level = Level::MAX;

/// Bounds heights and timestamps so that the difficulty exponent fits an `i64`.
const MAXIMUM_COORDINATE: u64 = 1 << 40;
/// Bounds the difficulty so that the work of any chain fits a `u128`.
pub(crate) const MAXIMUM_DIFFICULTY: Work = 1 << 87;
/// The largest timestamp step of one block, in block intervals.
const MAXIMUM_STEP_INTERVALS: u64 = 10;

/// The constants of one network. The genesis block commits to all of them.
#[serde_as]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Distinguishes networks whose other parameters are equal.
    pub name: String,
    /// The genesis block's Unix time in seconds.
    pub genesis_timestamp: u64,
    /// The target time between blocks, in seconds.
    pub block_interval: u64,
    /// The number of blocks ahead of schedule that doubles the difficulty.
    pub half_life: u64,
    /// The difficulty of a chain that is on schedule.
    #[serde_as(as = "DisplayFromStr")]
    pub initial_difficulty: Work,
    /// The lowest difficulty. Levels are measured against its target.
    #[serde_as(as = "DisplayFromStr")]
    pub minimum_difficulty: Work,
    /// The superblock count that makes a level significant; a proof keeps 2m to 3m per level.
    pub m: u32,
    /// The suffix length: the block k deep is considered stable.
    pub k: u32,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            name: "superblock".to_owned(),
            genesis_timestamp: 1_500_000_000,
            block_interval: 60,
            half_life: 288,
            initial_difficulty: 16,
            minimum_difficulty: 2,
            m: 15,
            k: 32,
        }
    }
}

/// A network parameter is outside its range.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("parameter {name} is {value}, expected {} to {}", range.start(), range.end())]
pub struct ParameterError {
    /// The field name in [`Parameters`].
    pub name: &'static str,
    /// The rejected value.
    pub value: u128,
    /// The permitted values.
    pub range: RangeInclusive<u128>,
}

impl Parameters {
    /// Returns how many of a proof's newest headers count in no level's window. At least 2m
    /// contiguous headers precede them, so the block k deep and its parent are always included.
    pub fn count_uncompressed_headers(&self) -> u32 {
        (self.k + 1).saturating_sub(self.m)
    }

    fn check_ranges(&self) -> Result<(), ParameterError> {
        let initial_range = self.minimum_difficulty..=MAXIMUM_DIFFICULTY;
        let fields = [
            ("genesis_timestamp", self.genesis_timestamp.into(), 0..=MAXIMUM_COORDINATE.into()),
            ("block_interval", self.block_interval.into(), 1..=86_400),
            ("half_life", self.half_life.into(), 1..=1_000_000),
            ("minimum_difficulty", self.minimum_difficulty, 1..=MAXIMUM_DIFFICULTY),
            ("initial_difficulty", self.initial_difficulty, initial_range),
            ("m", self.m.into(), 1..=64),
            ("k", self.k.into(), 1..=128),
        ];
        match fields.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(ParameterError { name, value, range }),
            None => Ok(()),
        }
    }

    fn compute_hash(&self) -> Hash {
        Hash::compute(
            Domain::Parameters,
            &[
                &self.genesis_timestamp.to_be_bytes(),
                &self.block_interval.to_be_bytes(),
                &self.half_life.to_be_bytes(),
                &self.initial_difficulty.to_be_bytes(),
                &self.minimum_difficulty.to_be_bytes(),
                &self.m.to_be_bytes(),
                &self.k.to_be_bytes(),
                self.name.as_bytes(),
            ],
        )
    }
}

/// Validated [`Parameters`] with their genesis block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Consensus {
    parameters: Parameters,
    genesis: BlockRecord,
}

impl Consensus {
    /// Checks the range of each parameter and derives the genesis block.
    pub fn new(parameters: Parameters) -> Result<Self, ParameterError> {
        parameters.check_ranges()?;
        let timestamp = parameters.genesis_timestamp;
        let header = Header { timestamp, parent_timestamp: timestamp, ..Header::default() };
        let payload_root = parameters.compute_hash();
        let content_hash = compute_content_hash(&payload_root, &Hash::ZERO);
        let hash = header.compute_hash(&content_hash);
        let genesis = BlockRecord { header, hash, payload_root, content_hash, higher_level_height: 0 };
        Ok(Self { parameters, genesis })
    }

    /// Returns the network parameters.
    pub fn parameters(&self) -> &Parameters {
        &self.parameters
    }

    /// Returns the genesis block. Its payload root is the hash of the parameters.
    pub fn genesis(&self) -> &BlockRecord {
        &self.genesis
    }

    /// Returns the suffix length k.
    pub fn suffix_length(&self) -> u64 {
        self.parameters.k.into()
    }

    /// Returns the height of the block k deep under `tip_height`, or 0 on a shorter chain.
    pub fn get_stable_height(&self, tip_height: u64) -> u64 {
        tip_height.saturating_sub(self.suffix_length())
    }

    /// Returns the largest permitted difference between a block's timestamp and its parent's.
    pub fn maximum_timestamp_step(&self) -> u64 {
        MAXIMUM_STEP_INTERVALS * self.parameters.block_interval
    }

    /// Returns the level of the block with `hash`. A hash above the easiest target has level 0.
    pub fn compute_level(&self, hash: &Hash) -> Level {
        if *hash == self.genesis.hash {
            return GENESIS_LEVEL;
        }
        let product = hash.get_puzzle_value().checked_mul(self.parameters.minimum_difficulty);
        product.map_or(0, |product| product.leading_zeros() as Level)
    }

    /// Returns the expected number of hashes per superblock of `level`, saturating.
    pub fn compute_level_work(&self, level: Level) -> Work {
        let factor = Work::checked_shl(1, level.into()).unwrap_or(Work::MAX);
        self.parameters.minimum_difficulty.saturating_mul(factor)
    }

    /// Returns the work of the block with `header` alone; 0 for genesis.
    pub fn compute_block_work(&self, header: &Header) -> Work {
        match header.height {
            0 => 0,
            height => self.compute_difficulty(height, header.parent_timestamp),
        }
    }

    /// Checks all that one header shows by itself: field ranges, the timestamp step and the puzzle.
    pub fn check_header(&self, header: &Header, hash: &Hash) -> Result<(), ValidationError> {
        let Header { height, timestamp, parent_timestamp, .. } = *header;
        if height == 0 {
            let is_genesis = *hash == self.genesis.hash;
            return is_genesis.then_some(()).ok_or(ValidationError::WrongGenesis { hash: *hash });
        }
        if height > MAXIMUM_COORDINATE || timestamp > MAXIMUM_COORDINATE {
            return Err(ValidationError::OutOfRange { height, timestamp });
        }
        let maximum_step = self.maximum_timestamp_step();
        if timestamp <= parent_timestamp || timestamp - parent_timestamp > maximum_step {
            return Err(ValidationError::TimestampStep { height, timestamp, parent_timestamp, maximum_step });
        }
        let difficulty = self.compute_block_work(header);
        if !hash.meets_difficulty(difficulty) {
            return Err(ValidationError::Puzzle { height, hash: *hash, difficulty });
        }
        Ok(())
    }
}

impl Hash {
    /// Returns whether this hash solves the puzzle, which has probability `1 / difficulty`.
    pub fn meets_difficulty(&self, difficulty: Work) -> bool {
        self.get_puzzle_value().checked_mul(difficulty).is_some()
    }
}
