//! The wallet API.

mod attempt;
mod blocking_write;
mod call_evidence;
mod explanation;
mod follow;
mod notices;
mod offer;
mod payment;
mod peer_list;
mod poll;
mod progress;
mod queries;
mod search;
mod search_results;
mod send;
mod stored_sends;
mod sync_run;
mod watchlist;

use std::{fs, io, path::Path, sync::Arc, time::Duration};

pub use follow::Follower;
pub use send::{SendOptions, compute_transaction_id};
use superblock_chain::Hash;
use superblock_client_core::sync::{CLOCK_POLL_INTERVAL, SyncOptions};
use superblock_net::StoredFile;
use superblock_proof::Proof;
use superblock_wire::{FileError, NetworkFile, PeerAddress, TextFile};
use tokio::sync::{Mutex, MutexGuard, Notify};
pub use watchlist::Watchlist;

use self::{
    attempt::Attempt,
    call_evidence::{CallEvidence, run_interruptible},
    notices::{KnownStableSends, OwnNotices},
    search::SearchScope,
    search_results::{ProvenBlock, SearchResults},
};
use crate::{
    BlockId, ClientError, Environment, ProcessLocal, Progress, SyncReport, UndecidedReason,
    state::{FileContents, ListPublisher, SendLedger, State, StateFile},
};

/// A call starts again after a suspension at most this many times.
const MAXIMUM_SUSPENSION_RESTARTS: usize = 2;
/// A call syncs again with a newer list at most this many times.
const MAXIMUM_LIST_RESTARTS: usize = 3;
/// A call repeats its queries at most this many times, because their claims have ruled out its tip.
const MAXIMUM_CLAIM_RESTARTS: usize = 3;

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

/// What a client holds between calls.
#[derive(Clone, Default)]
struct StateCache {
    /// The state of this client merged with the file's.
    state: State,
    /// What the file held when it was last read or written; `None` if it was corrupt.
    file_state: Option<State>,
    /// The cause of a corruption that no report has carried yet.
    state_recovery: Option<String>,
    /// The proof of the tip that the wallet knows. Another process may have stored a later one.
    reported_proof: Option<Proof>,
    known_sends: KnownStableSends,
}

/// A light client for one network.
///
/// It holds no connection, thread or lock between calls. Calls need a Tokio runtime and run one at
/// a time. To cancel a call, drop its future: that closes its connections, and a reorg that it
/// found is reported by the next call.
pub struct Client {
    network: NetworkFile,
    options: ClientOptions,
    state_file: Option<Arc<StateFile>>,
    state_cache: ProcessLocal<Mutex<StateCache>>,
    /// Used only without a state file.
    unsaved_sends: std::sync::Mutex<SendLedger>,
    own_notices: std::sync::Mutex<OwnNotices>,
    network_change: Notify,
    network_hint: std::sync::Mutex<sync_run::NetworkHint>,
}

/// What one call asks for besides the tip.
#[derive(Clone, Copy, Default)]
struct Call<'a> {
    /// Each id with the block that held it. That block is checked, and the id is sent only if it is orphaned.
    payments: &'a [(Hash, Option<BlockId>)],
    blocks: &'a [BlockId],
    /// The results of an earlier call, which need no new proof while their anchors are proof headers.
    proven_blocks: &'a [ProvenBlock],
    scope: SearchScope,
    /// The poll that started the call.
    announcement: Option<&'a poll::Announcement>,
    /// Whether the stored sends are neither searched nor resent, so that no peer learns an id.
    hides_sends: bool,
    /// Those of a follower, which does not see the reports of the client's other calls.
    known_sends: Option<&'a KnownStableSends>,
    /// The sync ends after this time if no peer has answered.
    silence_limit: Option<Duration>,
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
            network_hint: Default::default(),
        })
    }

    /// Asks random peers for their tips and verifies the one with the most work. After `timeout`
    /// the result is "cannot decide". A suspension restarts the sync. Like every call that syncs but `check_blocks`, it then
    /// checks the stored sends, and resends those that are due.
    pub async fn sync(&self, timeout: Duration) -> Result<SyncReport, ClientError> {
        Ok(self.run_call(Call::default(), timeout).await?.0)
    }

    /// Returns a follower that looks for a new tip every `interval`. `timeout` limits each sync.
    pub fn follow(&self, interval: Duration, timeout: Duration) -> Follower<'_> {
        Follower::new(Box::new(self), interval, timeout)
    }

    /// Like [`Self::follow`], for a follower that keeps its client alive.
    pub fn follow_shared(self: &Arc<Self>, interval: Duration, timeout: Duration) -> Follower<'static> {
        Follower::new(Box::new(self.clone()), interval, timeout)
    }

    /// Restarts a running call on new connections and wakes a waiting follower. Call it when the
    /// device changes its network; otherwise the old connections fail only by timeout.
    pub fn notify_network_change(&self) {
        self.replace_network_hint(sync_run::NetworkHint::Changed);
        superblock_net::dial::invalidate_lookups(&self.options.environment.resolver);
        self.network_change.notify_waiters();
    }

    fn get_time(&self) -> Duration {
        self.options.environment.clock.get_elapsed_time()
    }

    fn get_unix_time(&self) -> u64 {
        self.options.environment.clock.get_unix_time()
    }

    /// Sleeps until the clock reading `time`. The runtime's timers do not count suspended time.
    async fn sleep_until(&self, time: Duration) {
        while let Some(remaining) = time.checked_sub(self.get_time()).filter(|remaining| !remaining.is_zero())
        {
            tokio::time::sleep(remaining.min(CLOCK_POLL_INTERVAL)).await;
        }
    }

    /// Returns the deadline of a call that starts again after a suspension.
    fn renew_deadline(&self, deadline: Duration, timeout: Duration) -> Duration {
        if self.options.is_timeout_strict { deadline } else { self.get_time().saturating_add(timeout) }
    }

    /// A child that was forked during a call starts from the state file, as a new client does. If that is
    /// unreadable, its call reports the error.
    fn get_state_cache(&self) -> &Mutex<StateCache> {
        self.state_cache.get_or_inherit(|parent| {
            let inherited = parent.try_lock().map(|state_cache| state_cache.clone());
            Mutex::new(
                inherited.or_else(|_| StateCache::open(self.state_file.as_deref())).unwrap_or_default(),
            )
        })
    }

    /// Waits for the running call. Returns `None` after `timeout`.
    async fn lock_state_cache(&self, timeout: Duration) -> Option<MutexGuard<'_, StateCache>> {
        let deadline = self.get_time().saturating_add(timeout);
        tokio::select! {
            biased;
            state_cache = self.get_state_cache().lock() => Some(state_cache),
            () = self.sleep_until(deadline), if self.options.is_timeout_strict => None,
            () = tokio::time::sleep(timeout) => None,
        }
    }

    async fn run_call(
        &self,
        call: Call<'_>,
        timeout: Duration,
    ) -> Result<(SyncReport, SearchResults), ClientError> {
        let start = self.get_time();
        let mut deadline = start.saturating_add(timeout);
        let Some(mut state_cache) = self.lock_state_cache(timeout).await else {
            let report =
                SyncReport { elapsed: timeout, ..SyncReport::new_undecided(UndecidedReason::Deadline) };
            return Ok((report, SearchResults::default()));
        };
        state_cache.known_sends.remove_sends(&std::mem::take(&mut self.lock_own_notices().send_ids));
        let (mut restart_count, mut list_restart_count, mut claim_restart_count, mut byte_count) =
            (0, 0, 0, 0);
        let mut evidence = CallEvidence::new(call.announcement);
        let (mut next_continuation, mut queued_duration) = (None, Duration::ZERO);
        loop {
            // A continued sync reports its whole wait again.
            let is_new_sync = next_continuation.is_none();
            let run_attempt = async |interruption| {
                self.run_attempt(
                    &mut state_cache,
                    &mut evidence,
                    call,
                    deadline,
                    next_continuation.take(),
                    interruption,
                )
                .await
            };
            let Attempt { mut report, search_results, proof, has_new_list, has_network_change, continuation } =
                run_interruptible(self.network_change.notified(), run_attempt).await?;
            byte_count += report.byte_count;
            queued_duration += report.queued_duration * u32::from(is_new_sync);
            if has_network_change {
                continue;
            }
            if report.result == Err(UndecidedReason::Suspended) && restart_count < MAXIMUM_SUSPENSION_RESTARTS
            {
                restart_count += 1;
                deadline = self.renew_deadline(deadline, timeout);
                if self.get_time() < deadline {
                    continue;
                }
                report.result = Err(UndecidedReason::Deadline);
            }
            // An attempt with no time would replace the refusal and its `stalled_peers`.
            let can_restart = list_restart_count < MAXIMUM_LIST_RESTARTS && self.get_time() < deadline;
            if report.result.is_err() && (has_new_list || evidence.lacks_draw()) && can_restart {
                list_restart_count += 1;
                continue;
            }
            if continuation.is_some() && claim_restart_count < MAXIMUM_CLAIM_RESTARTS {
                next_continuation = continuation;
                claim_restart_count += 1;
                continue;
            }
            // Nothing is awaited from here on, so a cancelled call consumes no notice.
            self.take_notices(&mut report, proof.as_ref(), deadline);
            state_cache.reported_proof = proof.or(state_cache.reported_proof.take());
            state_cache.known_sends.record_report(self, &report.sends);
            report.state_recovery = report.state_recovery.or(state_cache.state_recovery.take());
            (report.byte_count, report.queued_duration) = (byte_count, queued_duration);
            report.elapsed = self.get_time().saturating_sub(start);
            return Ok((report, search_results));
        }
    }
}

impl StateCache {
    fn open(state_file: Option<&StateFile>) -> Result<Self, ClientError> {
        let mut state_cache = Self::default();
        state_cache.load_state(state_file)?;
        state_cache.reported_proof = state_cache.state.chain.as_ref().map(|chain| chain.proof.clone());
        if let Some(state_file) = state_file {
            state_cache.known_sends = state_file.stage_update(|ledger| KnownStableSends::new(ledger));
        }
        Ok(state_cache)
    }

    /// Takes what other processes have stored.
    fn load_state(&mut self, state_file: Option<&StateFile>) -> Result<(), ClientError> {
        self.file_state = match state_file.map_or(Ok(FileContents::Missing), StateFile::read_contents)? {
            FileContents::Valid(current) => {
                let publisher = state_file.and_then(|state_file| state_file.publisher);
                self.state.merge_changes(&self.file_state.take().unwrap_or_default(), &current, publisher);
                Some(*current)
            }
            FileContents::Corrupt(cause) => {
                self.state_recovery = Some(cause);
                None
            }
            FileContents::Missing => Some(State::default()),
        };
        Ok(())
    }
}
