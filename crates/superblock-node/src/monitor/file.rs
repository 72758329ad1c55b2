//! The file in which the marks and their repeat counts outlast a restart.

use std::{collections::BTreeMap, io, time::Duration};

use serde::{Deserialize, Serialize};
use superblock_chain::Hash;
use superblock_net::FileAccess;
use superblock_store::DataDirectory;
use superblock_wire::PublicKey;

use super::marks::MarkHistory;
use crate::{NodeHandle, blocking::run_blocking, data_files::replace_data_file};

const FILE_NAME: &str = "monitor-marks.json";
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Contents {
    genesis_hash: Hash,
    peers: BTreeMap<PublicKey, MarkHistory>,
}

pub(crate) struct MarkFile {
    node: NodeHandle,
    directory: DataDirectory,
    saved: Contents,
}

impl MarkFile {
    /// Gives the monitor of `node` the saved marks. Probes find them again, so a file that is damaged or of another
    /// network is ignored, and replaced at the next mark.
    pub fn restore_marks(node: NodeHandle, directory: DataDirectory, genesis_hash: Hash) -> Self {
        let path = directory.path().join(FILE_NAME);
        let read_peers = || {
            let contents: Contents =
                serde_json::from_reader(io::BufReader::new(std::fs::File::open(&path)?))?;
            match contents.genesis_hash {
                hash if hash == genesis_hash => Ok(contents.peers),
                hash => {
                    Err(io::Error::other(format!("it has the genesis hash {hash}, expected {genesis_hash}")))
                }
            }
        };
        let peers = read_peers().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(path = %path.display(), %error, "ignored the saved marks");
            }
            BTreeMap::new()
        });
        node.monitor().idle_histories.lock().clone_from(&peers);
        Self { node, directory, saved: Contents { genesis_hash, peers } }
    }

    /// Saves each change within a second. Runs until the future is dropped.
    pub async fn save_changes(mut self) {
        let mut has_failed = false;
        loop {
            crate::sleep_aligned(SAVE_INTERVAL).await;
            let contents = Contents { peers: self.node.monitor().list_histories(), ..self.saved };
            if contents == self.saved {
                continue;
            }
            let bytes = serde_json::to_vec(&contents).expect("the keys are strings");
            let directory = self.directory.clone();
            let result =
                run_blocking(move || replace_data_file(&directory, FILE_NAME, &bytes, FileAccess::Public))
                    .await;
            let had_failed = std::mem::replace(&mut has_failed, result.is_err());
            match result {
                Ok(()) => self.saved = contents,
                Err(error) if !had_failed => {
                    tracing::warn!(file = FILE_NAME, %error, "cannot save the marks")
                }
                Err(_) => {}
            }
        }
    }
}
