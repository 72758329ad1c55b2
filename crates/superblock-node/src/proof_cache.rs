//! A recent proof in the data directory, from which a start builds its first proof in few reads.
//!
//! The file needs no flush and no atomic replacement: a proof authenticates itself, only headers
//! whose hashes are on the stored chain are reused, and without it the proof is built from the store.

use std::{
    io::{Read, Write},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use superblock_chain::{Consensus, Hash};
use superblock_net::FileAccess;
use superblock_proof::{Proof, ProofError};
use superblock_store::{DataDirectory, open_regular_file};

const FILE_NAME: &str = "proof.cache";
/// Far above any proof. The rest of a longer file is not read.
const MAXIMUM_FILE_LENGTH: u64 = 16 << 20;

fn read_proof(path: &Path, consensus: &Consensus) -> Option<Result<Proof, ProofError>> {
    let mut bytes = Vec::new();
    open_regular_file(path).ok()?.take(MAXIMUM_FILE_LENGTH).read_to_end(&mut bytes).ok()?;
    Some(Proof::verify_file(consensus, &bytes))
}

/// Returns the genesis hash of the network that last ran in `data_directory`, if that is known and is not `consensus`.
/// Every release caches a proof at each start, and the file outlasts a removal of the chain.
pub fn find_previous_network(data_directory: &Path, consensus: &Consensus) -> Option<Hash> {
    match read_proof(&data_directory.join(FILE_NAME), consensus)? {
        Err(ProofError::WrongNetwork { genesis, .. }) => Some(genesis),
        _ => None,
    }
}

pub(crate) struct ProofCache {
    directory: DataDirectory,
    path: PathBuf,
    /// The tip of the proof in the file, if known.
    tip_hash: Mutex<Option<Hash>>,
}

impl ProofCache {
    pub(crate) fn new(directory: DataDirectory) -> Self {
        Self { path: directory.path().join(FILE_NAME), directory, tip_hash: Mutex::new(None) }
    }

    /// Returns `None` if the file is missing, damaged or of another network.
    pub(crate) fn load_proof(&self, consensus: &Consensus) -> Option<Proof> {
        let proof = read_proof(&self.path, consensus)?.ok()?;
        *self.tip_hash.lock() = Some(proof.tip().hash);
        Some(proof)
    }

    /// Writes `proof` unless the file holds it.
    pub(crate) fn save_proof(&self, proof: &Proof) {
        let mut tip_hash = self.tip_hash.lock();
        if *tip_hash != Some(proof.tip().hash) {
            let result = self
                .directory
                .recreate_file(FILE_NAME, FileAccess::Public.to_mode())
                .and_then(|mut file| file.write_all(&proof.encode_file()));
            let log_error =
                |error: &_| tracing::warn!(path = %self.path.display(), %error, "cannot cache the proof");
            *tip_hash = result.inspect_err(log_error).ok().map(|()| proof.tip().hash);
        }
    }
}
