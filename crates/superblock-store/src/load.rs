//! Loads a [`StoreView`] from a data directory.

use std::{path::Path, sync::Arc};

use superblock_chain::Consensus;

use crate::{
    StoreError,
    chain_index::{ChainIndex, IndexFile},
    directory::Directory,
    format::LOG_FILE_NAME,
    log::replay_log,
    segment::Segment,
    system_directory::SystemDirectory,
    view::StoreView,
};

/// How often a reader loads a directory whose writer removes segments at the same time.
const MAXIMUM_LOAD_ATTEMPT_COUNT: usize = 8;

impl StoreView {
    /// Reads the chain in `directory` without locking or changing it. A node may be running there;
    /// the view may then include a commit whose flush is still in progress.
    pub fn open(directory: impl AsRef<Path>) -> Result<Arc<Self>, StoreError> {
        let directory = SystemDirectory::open_unlocked(directory.as_ref());
        let load_view = || Self::read_log(&directory)?.map_files(&directory, &directory.list_files()?);
        let mut view = load_view()?;
        for _ in 1..MAXIMUM_LOAD_ATTEMPT_COUNT {
            if view.segments.iter().any(Segment::is_missing) {
                view = load_view()?;
            }
        }
        Ok(Arc::new(view))
    }

    /// Like [`Self::open`], but refuses a chain of another network than `expected`.
    pub fn open_for_network(directory: &Path, expected: &Consensus) -> Result<Arc<Self>, StoreError> {
        let view = Self::open(directory)?;
        view.check_network(directory, expected)?;
        Ok(view)
    }

    /// Checks that this chain, which was read from `directory`, belongs to the network `expected`.
    pub(crate) fn check_network(&self, directory: &Path, expected: &Consensus) -> Result<(), StoreError> {
        if self.consensus.genesis() == expected.genesis() {
            return Ok(());
        }
        let [network, expected_network] = [&self.consensus, expected].map(|consensus| {
            format!(
                "network {:?} with genesis block {:.16}",
                consensus.parameters().name,
                consensus.genesis().hash
            )
        });
        Err(StoreError::OtherNetwork { directory: directory.to_owned(), network, expected_network })
    }

    /// Returns the chain of `directory`. Its sealed blocks are readable only after [`Self::map_files`].
    pub(crate) fn read_log(directory: &dyn Directory) -> Result<Self, StoreError> {
        let bytes = directory.read_file(LOG_FILE_NAME)?;
        replay_log(
            directory,
            &bytes.ok_or_else(|| StoreError::NotFound { directory: directory.path().into() })?,
        )
    }

    /// Returns this chain with its segments and the index files among `file_names` mapped.
    pub(crate) fn map_files(
        &self,
        directory: &dyn Directory,
        file_names: &[String],
    ) -> Result<Self, StoreError> {
        let segments = self.segments.iter().map(|segment| Segment::open(directory, segment.descriptor));
        let segments = Arc::new(segments.collect::<Result<Vec<_>, _>>()?);
        let files = file_names.iter().filter_map(|name| IndexFile::open(directory, name).transpose());
        let index = Arc::new(ChainIndex::new(files.collect::<Result<_, _>>()?, &segments));
        Ok(Self { segments, index, ..self.clone() })
    }
}
