//! The client's settings and shared state. The other modules add its calls.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use async_lock::{Mutex, MutexGuard};
use futures_lite::future::or;
use superblock_wire::{NetworkFile, PeerAddress};

use super::{
    ClientError, Platform, ProcessLocal, Progress,
    signal::Signal,
    state_cache::{OwnNotices, StateCache},
    store::Store,
};
use crate::{
    Tickets,
    state::{ListPublisher, ListRules, SendLedger},
    sync::{CLOCK_POLL_INTERVAL, StoredChain, SyncOptions},
};

/// Receives the progress of every call. It runs inside the sync, so it must return quickly.
pub type ProgressListener = Arc<dyn Fn(Progress) + Send + Sync>;

/// The settings of a [`Wallet`].
#[derive(Clone, Default)]
pub struct WalletOptions {
    /// If not empty, the only peers that are contacted.
    pub peers: Vec<PeerAddress>,
    /// Each call's timeout replaces `deadline`.
    pub sync: SyncOptions,
    /// Receives progress events.
    pub on_progress: Option<ProgressListener>,
    /// Whether suspended time counts toward a call's timeout.
    pub is_timeout_strict: bool,
}

/// The calls of a light client, on any [`Platform`]. They run one at a time. To cancel a call, drop its future.
pub struct Wallet<P: Platform> {
    pub(super) platform: Arc<P>,
    pub(super) network: NetworkFile,
    pub(super) options: WalletOptions,
    pub(super) store: Option<Arc<Store<P::Storage>>>,
    state_cache: ProcessLocal<Mutex<StateCache>>,
    /// Used only without a state file.
    pub(super) unsaved_sends: std::sync::Mutex<SendLedger>,
    pub(super) own_notices: ProcessLocal<std::sync::Mutex<OwnNotices>>,
    /// Whether a change of the stored notices may exist only in memory.
    pub(super) has_unsaved_notices: ProcessLocal<AtomicBool>,
    pub(super) network_change: Signal,
    /// They outlive a call, so that its retry keeps its position in the nodes' queues.
    pub(super) tickets: Tickets,
    /// Whether the phone has moved to a network that may block UDP, and has not synced since.
    pub(super) has_changed_network: AtomicBool,
}

impl<P: Platform> Wallet<P> {
    /// Without `storage`, the state stays in memory.
    pub fn new(
        platform: P,
        network: NetworkFile,
        storage: Option<Arc<P::Storage>>,
        options: WalletOptions,
    ) -> Result<Self, ClientError> {
        if network.peers.is_empty() && options.peers.is_empty() {
            return Err(ClientError::NoPeers);
        }
        let publisher = ListPublisher::from_network(&network);
        let store =
            storage.map(|storage| Arc::new(Store::new(storage, network.consensus.clone(), publisher)));
        let state_cache = StateCache::open(store.as_deref())?;
        let tip_notice = store.as_ref().and_then(|file| file.stage_update(|ledger| ledger.tip_notice));
        Ok(Self {
            platform: Arc::new(platform),
            network,
            options,
            store,
            state_cache: ProcessLocal::new(Mutex::new(state_cache)),
            unsaved_sends: Default::default(),
            own_notices: ProcessLocal::new(OwnNotices { tip_notice, ..OwnNotices::default() }.into()),
            has_unsaved_notices: ProcessLocal::default(),
            network_change: Signal::default(),
            tickets: Tickets::default(),
            has_changed_network: Default::default(),
        })
    }

    /// Restarts a running call on new connections and wakes a waiting follower.
    pub fn notify_network_change(&self) {
        self.has_changed_network.store(true, Ordering::Relaxed);
        self.tickets.remove_all();
        self.network_change.notify_all();
    }

    /// Replaces the chain in memory, as if this client had adopted and reported `chain`, and returns the previous one.
    /// Load generators use it instead of a state file.
    #[doc(hidden)]
    pub async fn replace_chain(&self, chain: Option<StoredChain>) -> Option<StoredChain> {
        let mut state_cache = self.get_state_cache().lock().await;
        state_cache.reported_proof = chain.as_ref().map(|chain| chain.proof.clone());
        std::mem::replace(&mut state_cache.state.chain, chain)
    }

    pub(super) fn get_time(&self) -> Duration {
        self.platform.get_time()
    }

    pub(super) fn get_unix_time(&self) -> u64 {
        self.platform.get_unix_time()
    }

    /// Sleeps until the clock reading `time`. The runtime's timers do not count suspended time.
    pub(super) async fn sleep_until(&self, time: Duration) {
        while let Some(remaining) = time.checked_sub(self.get_time()).filter(|remaining| !remaining.is_zero())
        {
            self.platform.sleep(remaining.min(CLOCK_POLL_INTERVAL)).await;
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
            Mutex::new(inherited.or_else(|| StateCache::open(self.store.as_deref()).ok()).unwrap_or_default())
        })
    }

    /// Waits for the running call. Returns `None` after `timeout`.
    pub(super) async fn lock_state_cache(&self, timeout: Duration) -> Option<MutexGuard<'_, StateCache>> {
        let deadline = self.get_time().saturating_add(timeout);
        let expiry = async {
            match self.options.is_timeout_strict {
                true => or(self.sleep_until(deadline), self.platform.sleep(timeout)).await,
                false => self.platform.sleep(timeout).await,
            }
            None
        };
        or(async { Some(self.get_state_cache().lock().await) }, expiry).await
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
