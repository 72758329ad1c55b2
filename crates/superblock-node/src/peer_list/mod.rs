//! The newest list of peers that the network's publisher has signed.

mod exchange;

use std::{
    collections::BTreeSet,
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use arc_swap::{ArcSwap, ArcSwapOption};
pub(crate) use exchange::exchange_lists;
use parking_lot::Mutex;
use superblock_chain::Hash;
use superblock_net::{FileAccess, read_bounded_file, write_atomically};
use superblock_wire::{
    MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, PeerList, PeerListError, SignedPeerList, SigningKey,
    count_peers,
};

/// The copies of the saved list in a data directory. A backup of `node.*` has the second, so that a restored
/// node still refuses retired keys. Builds before 0.4.0 read and write only the first.
pub const PEER_LIST_FILE_NAMES: [&str; 2] = ["peer-list.toml", "node.peer-list"];

/// The node keeps the list that it has.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum AdoptListError {
    #[error("the network file names no publisher; add one with `superblock network-file --publisher`")]
    NoPublisher,
    #[error(transparent)]
    Invalid(#[from] PeerListError),
    #[error("the peer list has version {version}, but the node has version {current_version}")]
    Stale { version: u64, current_version: u64 },
    #[error(
        "the peer list lacks the rotation from the key {key}, so apps with that key would refuse it; \
         sign it again with a copy of {} as --output",
        path.display()
    )]
    MissingRotation { key: SigningKey, path: PathBuf },
    #[error("cannot save the peer list in {}: {cause}", path.display())]
    Save { path: PathBuf, cause: io::Error },
}

struct StoreConfig {
    genesis_hash: Hash,
    /// The network file's key. A rotation in the current list supersedes it.
    publisher: SigningKey,
    paths: [PathBuf; 2],
}

/// A verified list with its responses.
struct ServedList {
    list: SignedPeerList,
    peers: Arc<Vec<PeerAddress>>,
    named_bytes: Option<Vec<u8>>,
    unnamed_bytes: Vec<u8>,
}

impl ServedList {
    fn new(list: SignedPeerList, peers: Vec<PeerAddress>) -> Arc<Self> {
        let named_bytes = list.publisher().map(|_| list.to_toml());
        Arc::new(Self {
            named_bytes,
            unnamed_bytes: list.to_unnamed().to_toml(),
            list,
            peers: Arc::new(peers),
        })
    }
}

/// The list that a node serves. It holds only what the publisher signed.
///
/// A list replaces one with a lower version. A named list also replaces every unnamed one, which may be of
/// another network, and no unnamed one replaces it.
#[derive(Default)]
pub struct PeerListStore {
    config: ArcSwapOption<StoreConfig>,
    current: ArcSwapOption<ServedList>,
    /// The peers of the configuration, and the least version of a list that replaces them.
    configured_peers: ArcSwap<(Arc<Vec<PeerAddress>>, u64)>,
    /// Makes the verification, the write and the publication one step.
    write_lock: Mutex<()>,
}

impl PeerListStore {
    /// Trusts only the publisher of `network` from now on, and loads the list saved in `data_directory`
    /// if that publisher is new. A list that is damaged or has another publisher is replaced from peers.
    pub fn set_publisher(&self, network: &NetworkFile, data_directory: &Path) {
        let _guard = self.write_lock.lock();
        if self.get_configured_publisher() == network.publisher {
            return;
        }
        let (genesis_hash, paths) =
            (network.genesis_hash(), PEER_LIST_FILE_NAMES.map(|name| data_directory.join(name)));
        let config = network.publisher.map(|publisher| StoreConfig { genesis_hash, publisher, paths });
        self.current.store(config.as_ref().and_then(load_list));
        self.config.store(config.map(Arc::new));
    }

    /// Until the node has a signed list, it relays the claims of the peers of `network` and of `other_peers`.
    pub fn set_configured_peers(&self, network: &NetworkFile, other_peers: &[PeerAddress]) {
        let peers = BTreeSet::from_iter(network.peers.iter().chain(other_peers).cloned());
        self.configured_peers
            .store(Arc::new((Arc::new(Vec::from_iter(peers)), network.minimum_list_version)));
    }

    /// Returns the peers that an up-to-date wallet draws from. The pointer changes only with the list.
    pub(crate) fn get_peers(&self) -> Arc<Vec<PeerAddress>> {
        let (configured_peers, minimum_version) = &**self.configured_peers.load();
        match &*self.current.load() {
            Some(served) if served.list.version() >= *minimum_version => served.peers.clone(),
            _ => configured_peers.clone(),
        }
    }

    /// Returns the peers of the signed list, or none without one.
    pub(crate) fn get_signed_peers(&self) -> Arc<Vec<PeerAddress>> {
        self.current.load().as_ref().map(|served| served.peers.clone()).unwrap_or_default()
    }

    fn get_configured_publisher(&self) -> Option<SigningKey> {
        self.config.load().as_ref().map(|config| config.publisher)
    }

    /// Returns the version of the list, or 0 without one.
    pub fn get_version(&self) -> u64 {
        self.current.load().as_ref().map_or(0, |served| served.list.version())
    }

    /// Returns the list in the unnamed form, which release 0.3.0 reads.
    pub fn get_bytes(&self) -> Option<Vec<u8>> {
        self.current.load().as_ref().map(|served| served.unnamed_bytes.clone())
    }

    /// Returns the list if it names its network.
    pub fn get_named_bytes(&self) -> Option<Vec<u8>> {
        self.current.load().as_ref()?.named_bytes.clone()
    }

    /// Returns whether [`Self::adopt_list`] would accept `bytes` now. It takes no lock and does not use the disk.
    pub fn check_list(&self, bytes: &[u8]) -> Result<(), AdoptListError> {
        self.verify_successor(&SignedPeerList::parse(bytes)?).map(drop)
    }

    /// Returns the peers of `list` and its paths, if it may replace the current list.
    fn verify_successor(&self, list: &SignedPeerList) -> Result<(PeerList, [PathBuf; 2]), AdoptListError> {
        let config = self.config.load_full().ok_or(AdoptListError::NoPublisher)?;
        let StoreConfig { genesis_hash, publisher, paths } = &*config;
        let current_keys =
            self.current.load().as_ref().map_or_else(Vec::new, |served| served.list.list_publishers());
        let is_first_named = current_keys.is_empty() && list.publisher().is_some();
        let (version, current_version) = (list.version(), self.get_version());
        if version <= current_version && !is_first_named {
            return Err(AdoptListError::Stale { version, current_version });
        }
        let verified = match current_keys.last() {
            Some(current_key) => list.verify(genesis_hash, current_key)?,
            None => list.verify_any_format(genesis_hash, publisher)?,
        };
        let keys = list.list_publishers();
        if let Some(&key) = current_keys.iter().find(|key| !keys.contains(key)) {
            return Err(AdoptListError::MissingRotation { key, path: paths[0].clone() });
        }
        Ok((verified, paths.clone()))
    }

    /// Saves and then serves the signed list in `bytes`, if it is newer. It waits for the disk.
    pub fn adopt_list(&self, bytes: Vec<u8>) -> Result<(), AdoptListError> {
        let list = SignedPeerList::parse(&bytes)?;
        let _guard = self.write_lock.lock();
        let (PeerList { version, peers, .. }, paths) = self.verify_successor(&list)?;
        save_list(&list, &paths)?;
        tracing::info!(version, peer_count = count_peers(&peers), "adopted a peer list");
        self.current.store(Some(ServedList::new(list, peers)));
        Ok(())
    }
}

/// Writes each of `paths` that has other contents. The second comes first, so that it is never the older one.
fn save_list(list: &SignedPeerList, paths: &[PathBuf; 2]) -> Result<(), AdoptListError> {
    // The signatures do not cover comments, which a node must not pass on.
    let bytes = list.to_toml();
    for path in paths.iter().rev() {
        if !read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES).is_ok_and(|saved| saved == bytes) {
            write_atomically(path, &bytes, FileAccess::Public)
                .map_err(|cause| AdoptListError::Save { path: path.clone(), cause })?;
        }
    }
    Ok(())
}

/// Returns the later of the saved copies, and writes it over the other.
fn load_list(config: &StoreConfig) -> Option<Arc<ServedList>> {
    let StoreConfig { genesis_hash, publisher, paths } = config;
    let load_copy = |path: &PathBuf| {
        SignedPeerList::parse(&read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES).ok()?)
            .and_then(|list| {
                list.verify_any_format(genesis_hash, publisher)
                    .map(|verified| ServedList::new(list, verified.peers))
            })
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), %error, "ignored the saved peer list"),
            )
            .ok()
    };
    let copies = paths.iter().filter_map(load_copy);
    let served = copies.max_by_key(|served| (served.list.list_publishers().len(), served.list.version()))?;
    if let Err(error) = save_list(&served.list, paths) {
        tracing::warn!(%error, "a copy of the peer list is outdated");
    }
    Some(served)
}
