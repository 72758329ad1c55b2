//! The client's settings and shared state. The other modules add its calls.

use std::{
    fs, io,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use superblock_client_core::{
    Tickets,
    state::{ListPublisher, ListRules, SendLedger},
    sync::{CLOCK_POLL_INTERVAL, SyncOptions},
};
use superblock_net::StoredFile;
use superblock_wire::{FileError, NetworkFile, PeerAddress, TextFile};
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::state_cache::{OwnNotices, StateCache};
use crate::{ClientError, Environment, ProcessLocal, Progress, state::StateFile};

/// Receives the progress of every call. It runs inside the sync, so it must return quickly.
pub type ProgressListener = Arc<dyn Fn(Progress) + Send + Sync>;

/// The optional settings of a [`Client`]. Fields are added over time, so end each literal with
/// `..ClientOptions::default()`.
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// If not empty, the only peers that are contacted.
    pub peers: Vec<PeerAddress>,
    /// The SOCKS5 proxy, the clock and the resolver.
    pub environment: Environment,
    /// The decision's settings. Each call's timeout replaces `deadline`.
    pub sync: SyncOptions,
    /// Receives progress events.
    pub on_progress: Option<ProgressListener>,
    /// Whether suspended time counts toward a call's timeout, as a background task needs. Otherwise a
    /// suspension restarts the timeout.
    pub is_timeout_strict: bool,
}

/// A light client for one network.
///
/// It holds no connection, thread or lock between calls. Calls need a Tokio runtime and run one at
/// a time. To cancel a call, drop its future: that closes its connections, and a reorg that it
/// found is reported by the next call.
pub struct Client {
    pub(super) network: NetworkFile,
    pub(super) options: ClientOptions,
    pub(super) state_file: Option<Arc<StateFile>>,
    state_cache: ProcessLocal<Mutex<StateCache>>,
    /// Used only without a state file.
    pub(super) unsaved_sends: std::sync::Mutex<SendLedger>,
    pub(super) own_notices: std::sync::Mutex<OwnNotices>,
    pub(super) network_change: Notify,
    /// They outlive a call, so that its retry keeps its position in the nodes' queues.
    pub(super) tickets: Tickets,
    /// Whether the phone has moved to a network that may block UDP, and has not synced since.
    pub(super) has_changed_network: AtomicBool,
}

impl Client {
    /// Opens a client with default options. The state file is created by the first sync.
    pub fn open(network_path: impl AsRef<Path>, state_path: impl AsRef<Path>) -> Result<Self, ClientError> {
        Self::open_with_options(network_path.as_ref(), Some(state_path.as_ref()), ClientOptions::default())
    }

    /// Opens a client. Without `state_path`, the state stays in memory.
    pub fn open_with_options(
        network_path: &Path,
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let network = NetworkFile::load(network_path)?;
        if let Some(Ok(path)) = state_path.map(fs::canonicalize)
            && fs::canonicalize(network_path).is_ok_and(|network_path| network_path == path)
        {
            return Err(ClientError::StateIsNetworkFile { path });
        }
        Self::new(network, state_path, options)
    }

    /// Like [`Self::open_with_options`], for the contents of a network file, such as an app's asset.
    pub fn open_with_network_bytes(
        network_bytes: &[u8],
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let path = Path::new("the network bytes");
        let text = io::read_to_string(network_bytes)
            .map_err(|cause| FileError::Read { path: path.to_owned(), cause })?;
        Self::new(NetworkFile::parse(&TextFile::new(path, text))?, state_path, options)
    }

    /// Like [`Self::open_with_options`], for a network file that is already parsed.
    pub fn new(
        network: NetworkFile,
        state_path: Option<&Path>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        if network.peers.is_empty() && options.peers.is_empty() {
            return Err(ClientError::NoPeers);
        }
        let publisher = ListPublisher::from_network(&network);
        let state_file =
            state_path.map(|path| StateFile::open(path, network.consensus.clone(), publisher)).transpose()?;
        let state_file = state_file.map(Arc::new);
        let state_cache = StateCache::open(state_file.as_deref())?;
        let tip_notice = state_file.as_ref().and_then(|file| file.stage_update(|ledger| ledger.tip_notice));
        Ok(Self {
            network,
            options,
            state_file,
            state_cache: ProcessLocal::new(Mutex::new(state_cache)),
            unsaved_sends: Default::default(),
            own_notices: OwnNotices { tip_notice, send_ids: Vec::new() }.into(),
            network_change: Notify::new(),
            tickets: Tickets::default(),
            has_changed_network: Default::default(),
        })
    }

    /// Restarts a running call on new connections and wakes a waiting follower. Call it when the
    /// device changes its network; otherwise the old connections fail only by timeout.
    pub fn notify_network_change(&self) {
        self.has_changed_network.store(true, Ordering::Relaxed);
        self.tickets.remove_all();
        superblock_net::dial::invalidate_lookups(&self.options.environment.resolver);
        self.network_change.notify_waiters();
    }

    pub(super) fn get_time(&self) -> Duration {
        self.options.environment.clock.get_elapsed_time()
    }

    pub(super) fn get_unix_time(&self) -> u64 {
        self.options.environment.clock.get_unix_time()
    }

    /// Sleeps until the clock reading `time`. The runtime's timers do not count suspended time.
    pub(super) async fn sleep_until(&self, time: Duration) {
        while let Some(remaining) = time.checked_sub(self.get_time()).filter(|remaining| !remaining.is_zero())
        {
            tokio::time::sleep(remaining.min(CLOCK_POLL_INTERVAL)).await;
        }
    }

    /// Returns the deadline of a call that starts again after a suspension.
    pub(super) fn renew_deadline(&self, deadline: Duration, timeout: Duration) -> Duration {
        if self.options.is_timeout_strict { deadline } else { self.get_time().saturating_add(timeout) }
    }

    /// A child that was forked during a call starts from the state file, as a new client does. If that is
    /// unreadable, its call reports the error.
    pub(super) fn get_state_cache(&self) -> &Mutex<StateCache> {
        self.state_cache.get_or_inherit(|parent| {
            let inherited = parent.try_lock().map(|state_cache| state_cache.clone());
            Mutex::new(
                inherited.or_else(|_| StateCache::open(self.state_file.as_deref())).unwrap_or_default(),
            )
        })
    }

    /// Waits for the running call. Returns `None` after `timeout`.
    pub(super) async fn lock_state_cache(&self, timeout: Duration) -> Option<MutexGuard<'_, StateCache>> {
        let deadline = self.get_time().saturating_add(timeout);
        tokio::select! {
            biased;
            state_cache = self.get_state_cache().lock() => Some(state_cache),
            () = self.sleep_until(deadline), if self.options.is_timeout_strict => None,
            () = tokio::time::sleep(timeout) => None,
        }
    }

    pub(super) fn report_progress(&self, progress: Progress) {
        if let Some(listener) = &self.options.on_progress {
            listener(progress);
        }
    }

    pub(super) fn get_list_rules(&self) -> ListRules<'_> {
        ListRules { network: &self.network, given_peers: &self.options.peers }
    }
}
