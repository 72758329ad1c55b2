//! The newest list of peers that the network's publisher has signed.

mod exchange;
mod newer_sources;

use std::{collections::BTreeSet, io, path::PathBuf, sync::Arc};

use arc_swap::ArcSwapOption;
pub(crate) use exchange::exchange_lists;
use parking_lot::Mutex;
use superblock_chain::Hash;
use superblock_net::{FileAccess, read_bounded_file};
use superblock_store::DataDirectory;
use superblock_wire::{
    MAXIMUM_PEER_LIST_BYTES, NetworkFile, PeerAddress, PeerList, PeerListError, PublicKey, Roles,
    SignedPeerList, SigningKey, count_peers,
};
use tokio::sync::watch;

use self::newer_sources::NewerSources;
use crate::replace_data_file;

/// The copies of the saved list in a data directory. A backup of `node.*` has the second, so that a restored
/// node still refuses retired keys. Builds before 0.4.0 read and write only the first.
pub const PEER_LIST_FILE_NAMES: [&str; 2] = ["peer-list.toml", "node.peer-list"];

/// Returns the contents of each of [`PEER_LIST_FILE_NAMES`] for `list`. The second lacks the roles, which release 0.4.0 cannot
/// parse, so that a downgraded node still has the list and its rotations.
pub fn format_list_copies(list: &SignedPeerList) -> [(&'static str, Vec<u8>); 2] {
    // The signatures do not cover comments, which a node must not pass on.
    let [first_name, second_name] = PEER_LIST_FILE_NAMES;
    [(first_name, list.to_toml()), (second_name, list.remove_roles().to_toml())]
}

/// Returns a key that is greatest for the most recent and complete of a node's saved lists.
pub fn rank_list_copy(list: &SignedPeerList) -> (usize, u64, bool) {
    (list.list_publishers().len(), list.version(), !list.lacks_roles())
}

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
    directory: DataDirectory,
}

/// A verified list with its responses.
struct ServedList {
    list: SignedPeerList,
    verified: PeerList,
    /// `None` if the list [lacks its roles](SignedPeerList::lacks_roles) or is unnamed.
    whole_bytes: Option<Vec<u8>>,
    named_bytes: Option<Vec<u8>>,
}

impl ServedList {
    fn new(list: SignedPeerList, verified: PeerList) -> Arc<Self> {
        Arc::new(Self {
            whole_bytes: list.publisher().filter(|_| !list.lacks_roles()).map(|_| list.to_toml()),
            named_bytes: list.publisher().map(|_| list.remove_roles().to_toml()),
            list,
            verified,
        })
    }
}

/// What a list assigns to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    Peer,
    Monitor,
    Entry,
}

/// The machines that an up-to-date wallet uses.
#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct ActiveList {
    pub peers: Arc<Vec<PeerAddress>>,
    pub roles: Roles,
}

impl ActiveList {
    /// Returns the peers, the monitors and the entries. No node dials an entry's address, which may be a WebSocket's.
    pub(crate) fn list_addresses(&self) -> impl Iterator<Item = (Role, &PeerAddress)> {
        let groups = [(Role::Peer, &*self.peers), (Role::Monitor, &self.roles.monitors)];
        let entries = self.roles.entries.iter().map(|entry| (Role::Entry, &entry.node));
        groups.into_iter().flat_map(|(role, addresses)| std::iter::repeat(role).zip(addresses)).chain(entries)
    }

    pub(crate) fn find_role(&self, key: &PublicKey) -> Option<Role> {
        self.list_addresses().find(|(_, address)| address.key == *key).map(|(role, _)| role)
    }
}

/// The list that a node serves. It holds only what the publisher signed.
///
/// A list replaces one with a lower version. Any list replaces an unnamed one, which release 0.3.0 has stored,
/// which may be of another network, and which is not served. Release 0.4.0 stores a list without its roles, and the whole
/// list of the same version replaces that.
#[derive(Default)]
pub struct PeerListStore {
    config: ArcSwapOption<StoreConfig>,
    current: ArcSwapOption<ServedList>,
    /// The network file, with the configuration's further peers.
    configured: ArcSwapOption<NetworkFile>,
    /// The result of `configured` and `current`.
    active: watch::Sender<Arc<ActiveList>>,
    /// Makes the verification, the write and the publication one step.
    write_lock: Mutex<()>,
    newer_sources: NewerSources,
}

impl PeerListStore {
    /// Trusts only the publisher of `network` from now on, and loads the list saved in `directory`
    /// if that publisher is new. A list that is damaged or has another publisher is replaced from peers.
    pub fn set_publisher(&self, network: &NetworkFile, directory: &DataDirectory) {
        let _guard = self.write_lock.lock();
        if self.get_configured_publisher() == network.publisher {
            return;
        }
        let (genesis_hash, directory) = (network.genesis_hash(), directory.clone());
        let config = network.publisher.map(|publisher| StoreConfig { genesis_hash, publisher, directory });
        self.current.store(config.as_ref().and_then(load_list));
        self.config.store(config.map(Arc::new));
        self.update_active_list();
    }

    /// Until the node has a signed list, it relays the claims of the peers of `network` and of `other_peers`.
    pub fn set_configured_peers(&self, network: &NetworkFile, other_peers: &[PeerAddress]) {
        let peers = BTreeSet::from_iter(network.peers.iter().chain(other_peers).cloned());
        let list = ActiveList { peers: Arc::default(), roles: network.roles.clone() };
        // A seed that is a monitor or an entry is no peer.
        let peers = peers.into_iter().filter(|peer| list.find_role(&peer.key).is_none()).collect();
        let _guard = self.write_lock.lock();
        self.configured.store(Some(Arc::new(NetworkFile { peers, ..network.clone() })));
        self.update_active_list();
    }

    /// The caller holds `write_lock`.
    fn update_active_list(&self) {
        let (peers, mut roles) = match (self.configured.load().as_ref(), self.current.load().as_ref()) {
            (Some(network), Some(served)) if served.list.version() >= network.minimum_list_version => {
                (served.verified.peers.clone(), network.select_roles(&served.verified, &served.list))
            }
            (Some(network), _) => (network.peers.clone(), network.roles.clone()),
            (None, Some(served)) => (served.verified.peers.clone(), served.verified.roles.clone()),
            (None, None) => Default::default(),
        };
        roles.remove_peers(&peers);
        self.active.send_replace(Arc::new(ActiveList { peers: Arc::new(peers), roles }));
    }

    /// Returns a receiver of the peers and the roles, which changes with each list, publisher and configuration. The roles
    /// are those of [`NetworkFile::select_roles`].
    pub(crate) fn subscribe_active_list(&self) -> watch::Receiver<Arc<ActiveList>> {
        self.active.subscribe()
    }

    /// Returns the peers that an up-to-date wallet draws from.
    pub(crate) fn get_peers(&self) -> Arc<Vec<PeerAddress>> {
        self.active.borrow().peers.clone()
    }

    pub(crate) fn get_monitors(&self) -> Vec<PeerAddress> {
        self.active.borrow().roles.monitors.clone()
    }

    /// Returns the peers of the signed list, or none without one.
    pub(crate) fn get_signed_peers(&self) -> Vec<PeerAddress> {
        self.current.load().as_ref().map(|served| served.verified.peers.clone()).unwrap_or_default()
    }

    fn get_configured_publisher(&self) -> Option<SigningKey> {
        self.config.load().as_ref().map(|config| config.publisher)
    }

    /// Records that the machine at `address` has signed the list `version`. If that is newer, the node soon asks it for the list.
    pub(crate) fn record_signed_version(&self, address: &PeerAddress, version: u64) {
        if version > self.get_version() && self.get_configured_publisher().is_some() {
            self.newer_sources.add_source(address, version);
        }
    }

    /// Returns the version of the list, or 0 without one.
    pub fn get_version(&self) -> u64 {
        self.current.load().as_ref().map_or(0, |served| served.list.version())
    }

    /// Returns the list with its roles, unless the node has only an earlier release's form of it.
    pub fn get_whole_bytes(&self) -> Option<Vec<u8>> {
        self.current.load().as_ref()?.whole_bytes.clone()
    }

    /// Returns the list without its roles, which release 0.4.0 reads, if it names its network.
    pub fn get_named_bytes(&self) -> Option<Vec<u8>> {
        self.current.load().as_ref()?.named_bytes.clone()
    }

    /// Returns whether [`Self::adopt_list`] would accept `bytes` now. It takes no lock and does not use the disk.
    pub fn check_list(&self, bytes: &[u8]) -> Result<(), AdoptListError> {
        self.verify_successor(&SignedPeerList::parse(bytes)?).map(drop)
    }

    /// Returns the peers of `list` and its directory, if it may replace the current list.
    fn verify_successor(&self, list: &SignedPeerList) -> Result<(PeerList, DataDirectory), AdoptListError> {
        let config = self.config.load_full().ok_or(AdoptListError::NoPublisher)?;
        let StoreConfig { genesis_hash, publisher, directory } = &*config;
        let current_keys =
            self.current.load().as_ref().map_or_else(Vec::new, |served| served.list.list_publishers());
        let is_first_named = current_keys.is_empty() && list.publisher().is_some();
        let (version, current_version) = (list.version(), self.get_version());
        let lacks_roles = self.current.load().as_ref().is_some_and(|served| served.list.lacks_roles());
        let adds_roles = version == current_version && lacks_roles && list.has_role_commitment();
        if list.lacks_roles() {
            return Err(PeerListError::WrongRoles.into());
        } else if version <= current_version && !is_first_named && !adds_roles {
            return Err(AdoptListError::Stale { version, current_version });
        }
        let verified = list.verify(genesis_hash, current_keys.last().unwrap_or(publisher))?;
        let keys = list.list_publishers();
        if let Some(&key) = current_keys.iter().find(|key| !keys.contains(key)) {
            return Err(AdoptListError::MissingRotation {
                key,
                path: directory.path().join(PEER_LIST_FILE_NAMES[0]),
            });
        }
        Ok((verified, directory.clone()))
    }

    /// Saves and then serves the signed list in `bytes`, if it is newer. It waits for the disk.
    pub fn adopt_list(&self, bytes: Vec<u8>) -> Result<(), AdoptListError> {
        let list = SignedPeerList::parse(&bytes)?;
        let _guard = self.write_lock.lock();
        let (verified, directory) = self.verify_successor(&list)?;
        save_list(&list, &directory)?;
        let (version, peer_count) = (verified.version, count_peers(&verified.peers));
        tracing::info!(version, peer_count, "adopted a peer list");
        self.current.store(Some(ServedList::new(list, verified)));
        self.update_active_list();
        Ok(())
    }
}

/// Writes each copy in `directory` that has other contents. The whole one comes first, so that a crash loses no roles.
fn save_list(list: &SignedPeerList, directory: &DataDirectory) -> Result<(), AdoptListError> {
    for (name, bytes) in format_list_copies(list) {
        let path = directory.path().join(name);
        if !read_bounded_file(&path, MAXIMUM_PEER_LIST_BYTES).is_ok_and(|saved| saved == bytes) {
            replace_data_file(directory, name, &bytes, FileAccess::Public)
                .map_err(|cause| AdoptListError::Save { path, cause })?;
        }
    }
    Ok(())
}

/// Returns the later of the saved copies, and writes it over the other.
fn load_list(config: &StoreConfig) -> Option<Arc<ServedList>> {
    let StoreConfig { genesis_hash, publisher, directory } = config;
    let load_copy = |name: &str| {
        let path = &directory.path().join(name);
        SignedPeerList::parse(&read_bounded_file(path, MAXIMUM_PEER_LIST_BYTES).ok()?)
            .and_then(|list| {
                list.verify_any_format(genesis_hash, publisher)
                    .map(|verified| ServedList::new(list, verified))
            })
            .inspect_err(
                |error| tracing::warn!(path = %path.display(), %error, "ignored the saved peer list"),
            )
            .ok()
    };
    let copies = PEER_LIST_FILE_NAMES.into_iter().filter_map(load_copy);
    let served = copies.max_by_key(|served| rank_list_copy(&served.list))?;
    if let Err(error) = save_list(&served.list, directory) {
        tracing::warn!(%error, "a copy of the peer list is outdated");
    }
    Some(served)
}
