//! Durable chain storage and indexes.
//!
//! A data directory holds immutable, memory-mapped *segments* and one small *log*. The log lists
//! the segments and holds the newest blocks, the *tail*. [`Store`] is the only writer of a
//! directory. [`StoreView`] is an immutable chain that stays readable after any later commit.
//!
//! ```
//! use superblock_chain::{ChainState, ChainView, Consensus, Hash, Parameters};
//! use superblock_store::{Block, Store};
//!
//! # fn main() -> Result<(), Box<dyn std::error::Error>> {
//! # let data_directory = tempfile::tempdir()?;
//! let consensus = Consensus::new(Parameters::default())?;
//! let store = Store::open(&data_directory, &consensus)?;
//! let mut state = ChainState::load(&*store.view(), 0)?;
//! let blocks = (1..=100).map(|height| {
//!     let connected = state.mine_block(1_500_000_000 + 60 * height, Hash::ZERO);
//!     Block { connected, transactions: Vec::new() }
//! });
//! let view = store.commit(0, blocks)?;
//! assert_eq!(view.find_height(&state.tip().hash)?, Some(100));
//! # Ok(())
//! # }
//! ```

mod block;
mod branch;
mod chain_index;
mod commit;
mod context;
mod copy;
mod data_directory;
mod defect;
mod directory;
mod entry;
mod error;
mod format;
mod frame;
mod load;
mod log;
mod maintenance;
mod mapping;
mod scrub;
mod sealer;
mod segment;
mod share;
#[cfg(feature = "simulation")]
pub mod simulation;
mod space;
mod store;
mod system_directory;
mod tail;
mod verify;
mod view;
mod work_search;

pub use block::Block;
pub use branch::Branch;
pub use context::Limits;
pub use copy::SegmentReader;
pub use data_directory::{DataDirectory, DirectoryLock, flush_directory};
pub use defect::Defect;
pub use error::{StoreError, is_access_or_resource_error};
pub use format::{
    BACKUP_RECORD_FILE_NAMES, CHECKSUMS_FILE_NAME, FORMAT_VERSION, INCOMPLETE_BACKUP_FILE_NAME,
    LOCK_FILE_NAME, LOG_FILE_NAME, LOG_LENGTH_FILE_NAME, MANIFEST_FILE_NAME,
};
pub use maintenance::SegmentRepair;
pub use scrub::{ScrubCursor, ScrubStep};
pub use share::share_history;
pub use space::SpaceReservation;
pub use store::Store;
pub use system_directory::{check_regular_file, open_regular_file};
pub use verify::{Verification, run_on_all_cores};
pub use view::StoreView;
