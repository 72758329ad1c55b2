//! The wallet's state file.
//!
//! Every version has the same envelope: `SBWS`, a version byte, the body, and the SHA-256 hash of
//! all preceding bytes. The checksum tells a newer file, which is refused, from a corrupt one, which
//! is replaced.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use superblock_chain::{Consensus, Hash, Work};
use superblock_proof::Proof;
use superblock_wire::{decode, encode};

use crate::{ClientError, address_book::PeerMemory, decision::StoredChain};

const MAGIC: &[u8] = b"SBWS";
const FORMAT_VERSION: u8 = 1;
/// A longer file is read only this far, and so fails its checksum.
const MAXIMUM_READ_BYTES: u64 = 4 << 20;
/// The lock is held for one write. A process that holds it longer has been suspended.
const LOCK_TIMEOUT: Duration = Duration::from_secs(1);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// What a client keeps between syncs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct State {
    pub(crate) chain: Option<StoredChain>,
    pub(crate) peer_memory: PeerMemory,
}

#[derive(Serialize, Deserialize)]
struct Body {
    genesis_hash: Hash,
    /// The shown work and the proof file.
    chain: Option<(Work, Vec<u8>)>,
    peer_memory: PeerMemory,
}

pub(crate) enum FileContents {
    Missing,
    /// With the cause.
    Corrupt(String),
    Valid(State),
}

impl State {
    /// Takes `chain` unless this state's chain has more shown work.
    pub(crate) fn merge_chain(&mut self, chain: Option<StoredChain>) {
        let get_work = |chain: &Option<StoredChain>| chain.as_ref().map(|chain| chain.shown_work);
        if get_work(&chain) >= get_work(&self.chain) {
            self.chain = chain;
        }
    }

    fn encode_file(&self, consensus: &Consensus) -> Vec<u8> {
        let body = Body {
            genesis_hash: consensus.genesis().hash,
            chain: self.chain.as_ref().map(|chain| (chain.shown_work, chain.proof.encode_file())),
            peer_memory: self.peer_memory.clone(),
        };
        let content = [MAGIC, &[FORMAT_VERSION], &encode(&body)].concat();
        [&content[..], &Sha256::digest(&content)].concat()
    }
}

/// Stores `chain` at `path` as if a client had adopted it, unless the file holds a heavier chain.
/// No later sync adopts less work, so `chain` must come from a trusted source.
pub fn import_chain(path: &Path, consensus: &Consensus, chain: StoredChain) -> Result<(), ClientError> {
    StateFile::open(path, consensus.clone())?.save_state(State { chain: Some(chain), ..State::default() })
}

/// A state file that several processes may share. Readers take no lock.
#[derive(Debug)]
pub(crate) struct StateFile {
    path: PathBuf,
    consensus: Consensus,
    /// The last valid bytes read or written, with their state, so that an unchanged file's proof is
    /// verified only once.
    cache: Mutex<Option<(Vec<u8>, State)>>,
}

impl StateFile {
    /// Creates the file's directory if it is missing.
    pub(crate) fn open(path: &Path, consensus: Consensus) -> Result<Self, ClientError> {
        let create_error = |cause| ClientError::StateAccess { path: path.to_owned(), cause };
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path)).map_err(create_error)?;
        path.parent().map_or(Ok(()), fs::create_dir_all).map_err(create_error)?;
        Ok(Self { path, consensus, cache: Mutex::new(None) })
    }

    pub(crate) fn read_contents(&self) -> Result<FileContents, ClientError> {
        let mut bytes = Vec::new();
        match File::open(&self.path).and_then(|file| file.take(MAXIMUM_READ_BYTES).read_to_end(&mut bytes)) {
            Ok(_) => self.decode_with_cache(bytes),
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(FileContents::Missing),
            Err(cause) => Err(self.create_access_error(cause)),
        }
    }

    fn lock_cache(&self) -> MutexGuard<'_, Option<(Vec<u8>, State)>> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn decode_with_cache(&self, bytes: Vec<u8>) -> Result<FileContents, ClientError> {
        let mut cache = self.lock_cache();
        if let Some((_, state)) = cache.as_ref().filter(|(cached_bytes, _)| *cached_bytes == bytes) {
            return Ok(FileContents::Valid(state.clone()));
        }
        let contents = self.decode_contents(&bytes)?;
        if let FileContents::Valid(state) = &contents {
            *cache = Some((bytes, state.clone()));
        }
        Ok(contents)
    }

    fn decode_contents(&self, bytes: &[u8]) -> Result<FileContents, ClientError> {
        let create_corrupt = |cause: &dyn std::fmt::Display| {
            Ok(FileContents::Corrupt(format!("state file {} was corrupt: {cause}", self.path.display())))
        };
        let content =
            bytes.split_last_chunk::<32>().filter(|(content, hash)| Sha256::digest(content)[..] == hash[..]);
        let Some((&version, body)) =
            content.and_then(|(content, _)| content.strip_prefix(MAGIC)?.split_first())
        else {
            return create_corrupt(&format_args!("its {} bytes have no valid checksum", bytes.len()));
        };
        let path = self.path.clone();
        if version != FORMAT_VERSION {
            return Err(ClientError::StateVersion { path, version, supported_version: FORMAT_VERSION });
        }
        let Body { genesis_hash, chain, peer_memory } = match decode(body) {
            Ok(body) => body,
            Err(cause) => return create_corrupt(&cause),
        };
        let expected_genesis_hash = self.consensus.genesis().hash;
        if genesis_hash != expected_genesis_hash {
            return Err(ClientError::StateNetwork { path, genesis_hash, expected_genesis_hash });
        }
        let chain = chain.map(|(shown_work, proof_file)| {
            Proof::verify_file(&self.consensus, &proof_file).map(|proof| StoredChain { proof, shown_work })
        });
        match chain.transpose() {
            Ok(chain) => Ok(FileContents::Valid(State { chain, peer_memory })),
            Err(cause) => create_corrupt(&cause),
        }
    }

    /// Replaces the file atomically, but keeps a heavier chain that another process has stored. A
    /// corrupt file is renamed, in case the path named some other file by mistake.
    pub(crate) fn save_state(&self, state: State) -> Result<(), ClientError> {
        let create_error = |cause| self.create_access_error(cause);
        let _lock = self.acquire_lock().map_err(create_error)?;
        let mut merged = State { chain: None, peer_memory: state.peer_memory };
        match self.read_contents()? {
            FileContents::Valid(current) => merged.chain = current.chain,
            FileContents::Corrupt(_) => {
                fs::rename(&self.path, self.get_sibling("corrupt")).map_err(create_error)?
            }
            FileContents::Missing => {}
        }
        merged.merge_chain(state.chain);
        let bytes = merged.encode_file(&self.consensus);
        self.replace_file(&bytes).map_err(create_error)?;
        *self.lock_cache() = Some((bytes, merged));
        Ok(())
    }

    /// The lock ends when the returned file is closed, even if the process is killed.
    fn acquire_lock(&self) -> io::Result<File> {
        let (file, start) = (File::create(self.get_sibling("lock"))?, Instant::now());
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(cause)) => return Err(cause),
                Err(TryLockError::WouldBlock) if start.elapsed() > LOCK_TIMEOUT => {
                    return Err(io::Error::other(format!(
                        "another process held its lock for {LOCK_TIMEOUT:?}"
                    )));
                }
                Err(TryLockError::WouldBlock) => std::thread::sleep(LOCK_POLL_INTERVAL),
            }
        }
    }

    /// The temporary name is fixed, unlike `write_atomically`'s, so that killed writers leave at
    /// most one file behind.
    fn replace_file(&self, contents: &[u8]) -> io::Result<()> {
        let temporary_path = self.get_sibling("tmp");
        let mut file = File::create(&temporary_path)?;
        file.write_all(contents)?;
        file.sync_all()?;
        fs::rename(temporary_path, &self.path)?;
        self.path
            .parent()
            .filter(|_| cfg!(unix))
            .map_or(Ok(()), |directory| File::open(directory)?.sync_all())
    }

    fn get_sibling(&self, extension: &str) -> PathBuf {
        self.path.with_added_extension(extension)
    }

    fn create_access_error(&self, cause: io::Error) -> ClientError {
        ClientError::StateAccess { path: self.path.clone(), cause }
    }
}
