//! What a [`Wallet`](super::Wallet) needs from its host: clocks, a transport and a storage.

use std::{convert::Infallible, future::pending, io, path::Path, sync::Arc, time::Duration};

use futures_lite::future::Boxed;
use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::Consensus;
use superblock_wire::{PeerAddress, PublicKey, Roles};

use super::{Carrier, Flag, NetworkFailure};
use crate::{
    Input, StateMachine, TrafficBudget,
    sync::{Candidate, CandidateList, Endpoint, StoredChain, SyncMachine, SyncOptions, Transport},
};

/// Asks the host each time, through the backend of `getrandom`, as the Noise handshake does. A generator that the process
/// keeps would give the children of a fork the same nonces and audit samples.
pub fn draw_seed() -> [u8; 32] {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed).expect("the host provides random bytes");
    seed
}

/// Returns a generator for one use.
pub fn create_generator() -> StdRng {
    StdRng::from_seed(draw_seed())
}

/// An operating system or a browser.
pub trait Platform: Send + Sync + 'static {
    /// The sockets of one sync, and of the queries that follow it.
    type Session: Session;
    /// Where the state is kept.
    type Storage: Storage;

    /// Returns the monotonic time since any fixed instant, including time spent suspended.
    fn get_time(&self) -> Duration;
    /// Returns the Unix time in seconds.
    fn get_unix_time(&self) -> u64;
    /// Returns the seed of a draw or a query. Only a simulation may replace the default.
    fn draw_seed(&self) -> [u8; 32] {
        draw_seed()
    }
    /// Sleeps for `duration`, which need not include time spent suspended.
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;
    /// Returns `preferred`, unless the host cannot carry that.
    fn select_transport(&self, preferred: Transport) -> Transport;
    /// Prepares to contact `peers` and the nodes of `roles`. A repeated key is a replica, so a peer's index is its
    /// position among the distinct keys.
    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> Self::Session;
}

/// Runs state machines on sockets, which close when it is dropped. The defaults suit a host without UDP and lookups.
pub trait Session {
    /// The observer of its connections.
    type Monitor: NetworkMonitor;

    /// Returns one candidate for each key and role.
    fn build_candidate_list(&self) -> CandidateList;
    /// Returns the candidates of all roles, and then the added ones, in the order of their indexes.
    fn list_candidates(&self) -> Vec<Candidate>;
    /// Returns the address under which `endpoint` was listed.
    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress;
    /// Adds a machine, as a replica if its key is known.
    fn add_address(&mut self, address: &PeerAddress) -> Endpoint;
    /// Returns the budget that it was created with.
    fn get_budget(&self) -> &TrafficBudget;
    /// Returns the bytes sent and received so far, handshakes included.
    fn count_bytes(&self) -> u64;
    /// Returns what carries its connections.
    fn get_stream_carrier(&self) -> Carrier;
    /// Returns a sync of `list` that knows which machines the host cannot attempt.
    fn create_sync(
        &self,
        options: SyncOptions,
        list: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine;
    /// Runs `machine` until it has an outcome, and then closes its connections. Once `interruption` is set, the machine
    /// gets an [`Input::Interruption`].
    fn run_machine<M: StateMachine>(
        &mut self,
        machine: M,
        interruption: &Flag,
    ) -> impl Future<Output = M::Outcome>;
    /// Returns whether the process was suspended during a machine. Its outcome does not tell that from an interruption.
    fn has_been_suspended(&self) -> bool;
    /// Returns an observer of its connections.
    fn create_monitor(&self) -> Self::Monitor;

    /// Contacts further peers while a captive portal seems likely, for [`Self::create_monitor`].
    fn probe_portal(&self) -> impl Future<Output = Infallible> + use<Self> {
        pending()
    }
    /// Sends `datagram` without a machine. The next machine gets the reply.
    fn send_datagram(&mut self, _endpoint: Endpoint, _datagram: Vec<u8>) {}
    /// Returns whether a datagram was sent.
    fn has_sent_datagram(&self) -> bool {
        false
    }
    /// Passes what has arrived since the last machine ended to `on_input`.
    fn drain_inputs(&mut self, _on_input: impl FnMut(&Input<'_>)) -> impl Future<Output = ()> {
        async {}
    }
    /// Returns the listed addresses that had not resolved when the last machine ended.
    fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        Vec::new()
    }

    /// Returns the key of the candidate with the index `peer`.
    fn get_key(&self, peer: usize) -> PublicKey {
        self.get_address(Endpoint { peer, replica: 0 }).key
    }
}

/// Diagnoses a [`Session`] in which no peer has answered, also while it runs.
pub trait NetworkMonitor: Sync {
    /// Records an answer that only the state machine can recognize.
    fn record_answer(&self);
    /// Returns whether a peer has answered, which shows that the network works.
    fn has_answer(&self) -> bool;
    /// For a session that has ended after `duration`. Returns `None` if the peers are the likelier cause.
    fn diagnose_network(&self, duration: Duration) -> Option<NetworkFailure>;
    /// For a session that has run for `duration`.
    fn diagnose_early(&self, duration: Duration) -> Option<NetworkFailure>;
    /// Returns once [`Self::diagnose_early`] names a cause.
    fn wait_for_failure(&self) -> impl Future<Output = ()>;
}

/// Fails once a write must stop waiting for others.
pub type DeadlineCheck = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

/// One byte string that several processes share. Any of them can be suspended or killed at any time, so no call may
/// wait for another process.
pub trait Storage: Send + Sync + 'static {
    /// Whether a call can stop waiting for an operation, which then continues without it.
    const IS_ASYNCHRONOUS: bool = false;

    /// Names it in errors.
    fn get_path(&self) -> &Path;

    /// Returns `None` if nothing is stored. An asynchronous storage returns what it has read last. That must not change
    /// during a swap, and must be current after it.
    fn load(&self) -> io::Result<Option<Vec<u8>>>;

    /// Makes [`Self::load`] current.
    fn refresh(self: Arc<Self>) -> Boxed<()> {
        Box::pin(async {})
    }

    /// Stores `bytes` atomically and durably if the storage has `expected`. Otherwise, and possibly during
    /// another swap, it returns false and changes nothing. After an error, either version may be stored. Only after
    /// [`io::ErrorKind::TimedOut`] can `bytes` still become stored later.
    fn compare_and_swap(
        &self,
        expected: Option<&[u8]>,
        bytes: &[u8],
    ) -> impl Future<Output = io::Result<bool>>;

    /// Makes the stored bytes durable, which the process that swapped them may have failed to do.
    fn flush_state(&self) -> io::Result<()> {
        Ok(())
    }

    /// Like [`Self::load`], for the send index: a second byte string, which reveals a deleted or restored state. An
    /// asynchronous storage reads it before the state.
    fn load_index(&self) -> io::Result<Option<Vec<u8>>>;

    /// Like [`Self::compare_and_swap`], for the send index. Without the comparison, the index is merely outdated at times.
    fn swap_index(&self, expected: Option<&[u8]>, bytes: &[u8]) -> impl Future<Output = io::Result<bool>>;

    /// Keeps a copy of the stored bytes if they are still `corrupt_bytes`. They may be other data, named by mistake.
    fn back_up_corruption(&self, corrupt_bytes: &[u8]) -> io::Result<()>;

    /// Runs `write` after the earlier writes of this client, and to its end even if the future is dropped after its first poll.
    fn run_write<R: Send + 'static>(
        self: Arc<Self>,
        check_deadline: DeadlineCheck,
        write: impl AsyncFnOnce() -> R + Send + 'static,
    ) -> Boxed<io::Result<R>>;

    /// Like [`Self::run_write`], for a caller that cannot await. It blocks if the host can.
    fn run_write_now(
        self: Arc<Self>,
        check_deadline: DeadlineCheck,
        write: impl AsyncFnOnce() + Send + 'static,
    );
}
