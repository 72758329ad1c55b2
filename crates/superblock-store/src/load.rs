//! Loads a [`StoreView`] from a data directory.

use std::{collections::HashMap, path::Path, sync::Arc};

use superblock_chain::Consensus;

use crate::{
    StoreError,
    chain_index::{ChainIndex, IndexFile, is_index_file},
    directory::Directory,
    format::LOG_FILE_NAME,
    is_access_or_resource_error,
    log::replay_log,
    segment::Segment,
    system_directory::SystemDirectory,
    verify::read_intact_log,
    view::StoreView,
};

/// How often a reader loads a directory whose writer removes segments at the same time.
const MAXIMUM_LOAD_ATTEMPT_COUNT: usize = 8;

impl StoreView {
    /// Reads the chain in `directory` without locking or changing it. A node may be running there;
    /// the view may then include a commit whose flush is still in progress.
    pub fn open(directory: impl AsRef<Path>) -> Result<Arc<Self>, StoreError> {
        Self::load_view(directory.as_ref(), Self::read_log)
    }

    /// Like [`Self::open`], but fails unless the bytes from which it reads the chain pass [`Self::verify_log`].
    pub fn open_intact(directory: &Path) -> Result<Arc<Self>, StoreError> {
        Self::load_view(directory, |directory| match read_intact_log(directory)? {
            Ok(bytes) => replay_log(directory, &bytes),
            // A log that is missing or has no readable chain has a more specific error.
            Err(cause) => Self::read_log(directory)
                .and(Err(StoreError::CorruptLog { path: directory.path().join(LOG_FILE_NAME), cause })),
        })
    }

    fn load_view(
        path: &Path,
        read_log: impl Fn(&dyn Directory) -> Result<Self, StoreError>,
    ) -> Result<Arc<Self>, StoreError> {
        let directory = SystemDirectory::open_unlocked(path);
        let load_view =
            || read_log(&directory)?.map_files(&directory, &directory.list_files()?, HashMap::new());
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

    /// Returns this chain with its segments and the index files among `file_names` mapped. A file that
    /// cannot be mapped, or is in `flush_errors`, counts as lost, unless the process is the cause.
    pub(crate) fn map_files(
        &self,
        directory: &dyn Directory,
        file_names: &[String],
        mut flush_errors: HashMap<String, StoreError>,
    ) -> Result<Self, StoreError> {
        let mut check_flush = |name: &str| flush_errors.remove(name).map_or(Ok(()), Err);
        let open_segment = |&Segment { descriptor, .. }: &Segment| {
            let result = check_flush(&descriptor.format_file_name());
            result.and_then(|()| Segment::open(directory, descriptor)).or_else(|error| {
                let segment = Segment::without_file(descriptor);
                segment.record_damage(describe_damage(error)?);
                Ok(segment)
            })
        };
        let segments = self.segments.iter().map(open_segment).collect::<Result<Vec<_>, StoreError>>()?;
        let mut files = Vec::new();
        for name in file_names.iter().filter(|name| is_index_file(name)) {
            match check_flush(name).and_then(|()| IndexFile::open(directory, name)) {
                Ok(file) => files.extend(file),
                Err(error) => {
                    let cause = describe_damage(error)?;
                    tracing::warn!(cause, "skipped an unreadable index file");
                }
            }
        }
        let index = Arc::new(ChainIndex::new(files, &segments));
        Ok(Self { segments: Arc::new(segments), index, ..self.clone() })
    }
}

/// Flushes `file_names` except the log, which each open writes again. Returns the errors by file name.
pub(crate) fn flush_files(directory: &dyn Directory, file_names: &[String]) -> HashMap<String, StoreError> {
    let names = file_names.iter().filter(|name| *name != LOG_FILE_NAME);
    let errors = names.filter_map(|name| Some((name.clone(), directory.flush_file(name).err()?)));
    errors
        .inspect(|(_, error)| tracing::warn!(%error, "a file of the data directory is not durable"))
        .collect()
}

/// Describes `error` as damage to a file, or returns it if the process lacks a permission or a resource.
fn describe_damage(error: StoreError) -> Result<String, StoreError> {
    match &error {
        StoreError::Io { cause, .. } if !is_access_or_resource_error(cause) => Ok(error.to_string()),
        _ => Err(error),
    }
}
