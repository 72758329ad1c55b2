//! The client and its options.

use std::{
    future::pending,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use superblock_client::{
    Client, ClientError, ClientOptions, Environment, SendOptions, SendStatus, SyncOptions,
};
use tokio::time::sleep;

use crate::{
    call::{
        Cancellation, convert_milliseconds, create_network_runtime, create_offline_runtime, run_call,
        run_started_call,
    },
    common_types::{BlockId, convert_all},
    error::{ListenerError, WalletError, parse_argument, parse_arguments},
    follower::Follower,
    listener_gate::GatedListener,
    payments::{BlocksResult, PaymentResult, PaymentsResult},
    results::{StoredTip, SyncProgress, SyncResult},
    sends::{SendResult, SentPayment},
    watchdog::{run_watched, wait_for_stall},
};

/// The optional settings of a client.
#[derive(uniffi::Record)]
pub struct WalletOptions {
    /// If not empty, the only peers that are contacted, each as `key@host:port`.
    #[uniffi(default = [])]
    peers: Vec<String>,
    /// A SOCKS5 proxy as `ip:port`, which carries every connection and resolves every name.
    #[uniffi(default = None)]
    socks5_proxy: Option<String>,
    /// The answering peers that suffice when others are silent. By default, more than half.
    #[uniffi(default = None)]
    minimum_peers: Option<u8>,
    /// Receives the progress of every call.
    #[uniffi(default = None)]
    progress_listener: Option<Arc<dyn ProgressListener>>,
    /// Makes each timeout a hard budget that includes suspended time. By default, a long suspension
    /// restarts the call and its timeout.
    #[uniffi(default = false)]
    is_timeout_strict: bool,
    /// The peers that a sync asks directly at first, from 1 to 8. With 1, nodes carry more syncs, but a sync
    /// takes longer. That suits a push message to many phones.
    #[uniffi(default = 8)]
    direct_peer_count: u8,
    /// The supporters, at least 12, that may overrule a stalled claim and let the draw skip remembered peers. That
    /// many hostile peers can then win with a lighter fork against a slow honest one. By default, never.
    #[uniffi(default = None)]
    supporter_count: Option<u8>,
}

fn parse_options(options: Option<WalletOptions>) -> Result<ClientOptions, WalletError> {
    let Some(options) = options else { return Ok(ClientOptions::default()) };
    let WalletOptions { peers, socks5_proxy, minimum_peers, progress_listener, is_timeout_strict, .. } =
        options;
    let (direct_peer_count, peer_count) =
        (options.direct_peer_count.into(), SyncOptions::default().peer_count);
    if !(1..=peer_count).contains(&direct_peer_count) {
        let message = format!("direct_peer_count is {direct_peer_count}, but must be from 1 to {peer_count}");
        return Err(WalletError::InvalidArgument(message));
    }
    let (supporter_count, minimum_count) =
        (options.supporter_count.map_or(usize::MAX, usize::from), SyncOptions::MINIMUM_SUPPORTER_COUNT);
    if supporter_count < minimum_count {
        let message = format!("supporter_count is {supporter_count}, but must be at least {minimum_count}");
        return Err(WalletError::InvalidArgument(message));
    }
    if minimum_peers == Some(0) {
        return Err(WalletError::InvalidArgument("minimum_peers is 0, but must be at least 1".to_owned()));
    }
    let socks5_proxy = socks5_proxy.map(|proxy| parse_argument("socks5_proxy", &proxy)).transpose()?;
    Ok(ClientOptions {
        peers: parse_arguments("peers", &peers)?,
        environment: Environment { socks5_proxy, ..Environment::default() },
        sync: SyncOptions {
            minimum_peers: minimum_peers.map(usize::from),
            direct_peer_count,
            supporter_count,
            ..SyncOptions::default()
        },
        on_progress: progress_listener.map(|listener| -> superblock_client::ProgressListener {
            let listener = GatedListener::new(listener);
            Arc::new(move |progress| listener.report_progress(progress))
        }),
        is_timeout_strict,
    })
}

/// Receives progress events on the thread that runs the call, which is not the caller's.
#[uniffi::export(with_foreign)]
pub trait ProgressListener: Send + Sync {
    /// Must return quickly and must not start a call. An exception is ignored.
    fn on_progress(&self, progress: SyncProgress) -> Result<(), ListenerError>;
}

/// Receives the results of `follow` on the thread that called it.
#[uniffi::export(with_foreign)]
pub trait FollowListener: Send + Sync {
    /// May call `confirm`. An exception ends `follow`.
    fn on_update(&self, result: SyncResult) -> Result<(), ListenerError>;
}

/// Returns the id of `transaction` in hexadecimal, without using the network.
#[uniffi::export]
pub fn compute_transaction_id(transaction: Vec<u8>) -> String {
    superblock_client::compute_transaction_id(&transaction).to_string()
}

/// A light client for one network. Its calls block; those of `AsyncWalletClient` do not.
#[derive(uniffi::Object)]
pub struct WalletClient(pub(crate) Arc<Client>);

impl WalletClient {
    /// Runs a `call` that syncs, with its timeout. `get_sync` selects the notices of its result.
    fn run_syncing_call<T: Into<R>, R: Send + 'static>(
        &self,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
        call: impl AsyncFnOnce(&Client, Duration) -> Result<T, ClientError> + Send + 'static,
        get_sync: fn(R) -> SyncResult,
    ) -> Result<R, WalletError> {
        let timeout = convert_milliseconds(timeout_ms);
        let undo = move |client: &Client, result| _ = get_sync(result).restore_notices(client);
        run_call(&self.0, timeout, cancellation, async move |client| call(client, timeout).await, undo)
    }
}

#[uniffi::export]
impl WalletClient {
    /// Opens a client. The state file is created by the first sync.
    #[uniffi::constructor(default(options = None))]
    pub fn new(
        network_path: String,
        state_path: String,
        options: Option<WalletOptions>,
    ) -> Result<Self, WalletError> {
        let (network_path, state_path) = (Path::new(&network_path), Path::new(&state_path));
        Ok(Self(Client::open_with_options(network_path, Some(state_path), parse_options(options)?)?.into()))
    }

    /// Opens a client with the contents of a network file, such as an app's asset.
    #[uniffi::constructor(default(options = None))]
    pub fn from_network_bytes(
        network: Vec<u8>,
        state_path: String,
        options: Option<WalletOptions>,
    ) -> Result<Self, WalletError> {
        let state_path = Path::new(&state_path);
        Ok(Self(Client::open_with_network_bytes(&network, Some(state_path), parse_options(options)?)?.into()))
    }

    /// Asks random peers for their tips and verifies the one with the most work. After
    /// `timeout_ms` the result is undecided.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None))]
    pub fn sync(
        &self,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<SyncResult, WalletError> {
        self.run_syncing_call(
            timeout_ms,
            cancellation,
            async |client, timeout| client.sync(timeout).await,
            |sync| sync,
        )
    }

    /// Returns the last verified tip with its age, without using the network. Fails while the state file is corrupt.
    pub fn get_stored_tip(&self) -> Result<Option<StoredTip>, WalletError> {
        Ok(self.0.get_stored_tip()?.map(Into::into))
    }

    /// Stores a signed `peer_list` from the app's own channel, without using the network. Returns false unless it is
    /// newer than the wallet's list. It waits for a running call.
    #[uniffi::method(default(cancellation = None))]
    pub fn import_peer_list(
        &self,
        peer_list: Vec<u8>,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<bool, WalletError> {
        let call = async move |client: &Client| client.import_peer_list(&peer_list).await;
        run_started_call(create_offline_runtime(), &self.0, Duration::MAX, cancellation, call, |_, _| ())
    }

    /// Stores `transaction` and sends it to several peers, unless it is withdrawn. Later calls resend it until it is
    /// confirmed or withdrawn, also if the call is cancelled. Sending the same bytes again is safe.
    ///
    /// `is_first_attempt` states that these bytes were never sent. Only then can the status be "not sent", and only
    /// then is a failure to store them an error. A cancelled first attempt returns its result, and so does a cancelled
    /// send with `save_error`.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None, is_first_attempt = false))]
    pub fn send(
        &self,
        transaction: Vec<u8>,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
        is_first_attempt: bool,
    ) -> Result<SendResult, WalletError> {
        // An error would permit another payment. Without file descriptors, the call has the result of a timeout.
        let (runtime, timeout_ms) = create_network_runtime()
            .map_or_else(|_| (create_offline_runtime(), 0), |runtime| (runtime, timeout_ms));
        let (timeout, options) = (convert_milliseconds(timeout_ms), SendOptions { is_first_attempt });
        let (id, start) = (compute_transaction_id(transaction.clone()), Instant::now());
        let token = cancellation.unwrap_or_default().token.clone();
        let (send_client, undo_client, send_token) = (self.0.clone(), self.0.clone(), token.clone());
        let send = move || -> Result<SendResult, WalletError> {
            let send =
                send_client.send_until_cancelled(&transaction, timeout, options, send_token.cancelled());
            Ok(runtime.block_on(Box::pin(send))?.ok_or(WalletError::Cancelled)?.into())
        };
        let undo = move |result: Result<SendResult, _>| {
            undo_client.restore_notices(None, &[], result.ok().and_then(|result| result.state_recovery));
        };
        let abandonment = async {
            sleep(timeout).await;
            wait_for_stall(&self.0).await;
            // A cancellation can discard the result with `save_error`, and an exit would then lose the send silently.
            if token.is_cancelled() {
                pending().await
            }
        };
        run_watched(abandonment, send, undo)
            .unwrap_or_else(|| Ok(SendResult::new_stalled(id, start.elapsed())))
    }

    /// Returns the stored sends as the last call left them, the oldest first, without using the network.
    /// Fails while the state file is corrupt.
    pub fn list_sends(&self) -> Result<Vec<SentPayment>, WalletError> {
        Ok(convert_all(self.0.list_sends()?))
    }

    /// Stops resending and checking a transaction, and returns its last state if it was stored. No `send` undoes
    /// this. A peer that has the transaction can still mine it.
    pub fn withdraw_send(&self, transaction_id: String) -> Result<Option<SentPayment>, WalletError> {
        let id = parse_argument("transaction_id", &transaction_id)?;
        Ok(create_offline_runtime().block_on(self.0.withdraw_send(id))?.map(Into::into))
    }

    /// Stores `transaction` although it is withdrawn, without using the network. The next `send` or sync transmits it.
    pub fn resume_send(&self, transaction: Vec<u8>) -> Result<SentPayment, WalletError> {
        Ok(create_offline_runtime().block_on(self.0.resume_send(&transaction))?.into())
    }

    /// Syncs, then asks the peers for a proof of the transaction with the hexadecimal `transaction_id`.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None))]
    pub fn confirm(
        &self,
        transaction_id: String,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<PaymentResult, WalletError> {
        let id = parse_argument("transaction_id", &transaction_id)?;
        let call = async move |client: &Client, timeout| client.confirm(id, timeout).await;
        self.run_syncing_call(timeout_ms, cancellation, call, |result: PaymentResult| result.sync)
    }

    /// Confirms all of `transaction_ids` with one sync.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None))]
    pub fn confirm_many(
        &self,
        transaction_ids: Vec<String>,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<PaymentsResult, WalletError> {
        let ids = parse_arguments("transaction_ids", &transaction_ids)?;
        let call = async move |client: &Client, timeout| client.confirm_many(&ids, timeout).await;
        self.run_syncing_call(timeout_ms, cancellation, call, |result: PaymentsResult| result.sync)
    }

    /// Syncs, then checks which of `blocks` are still on the chain. It reveals no transaction id.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None))]
    pub fn check_blocks(
        &self,
        blocks: Vec<BlockId>,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<BlocksResult, WalletError> {
        let blocks: Vec<_> = blocks.iter().map(|block| block.parse("blocks")).collect::<Result<_, _>>()?;
        let call = async move |client: &Client, timeout| client.check_blocks(&blocks, timeout).await;
        self.run_syncing_call(timeout_ms, cancellation, call, |result: BlocksResult| result.sync)
    }

    /// Checks the chain every `interval_ms` and reports each new tip and each undecided sync. It
    /// returns normally when it is cancelled. A `Follower` also watches payments.
    #[uniffi::method(default(interval_ms = 5000, timeout_ms = 45000))]
    pub fn follow(
        &self,
        listener: Arc<dyn FollowListener>,
        cancellation: Arc<Cancellation>,
        interval_ms: u32,
        timeout_ms: u32,
    ) -> Result<(), WalletError> {
        let follower = Follower::new(self, interval_ms, timeout_ms);
        loop {
            match follower.wait_for_update(Some(cancellation.clone())) {
                Err(WalletError::Cancelled) => return Ok(()),
                result => listener.on_update(result?.sync)?,
            }
        }
    }

    /// Takes back a `result` that the app has not seen, so that later calls report its `reorg`, `state_recovery` and
    /// stable sends again. The asynchronous calls do that when they are cancelled.
    pub fn restore_result(&self, result: SyncResult) -> Result<(), WalletError> {
        result.restore_notices(&self.0).map(drop)
    }

    /// Like `restore_result`, for the `result` of sending `transaction`. After "not sent" or `save_error`, it stores
    /// the transaction, or else the next result has `state_recovery`.
    pub fn restore_send(&self, transaction: Vec<u8>, result: SendResult) -> Result<(), WalletError> {
        self.0.restore_notices(None, &[], result.state_recovery);
        if result.status == SendStatus::NotSent || result.save_error.is_some() {
            // Even with a strict timeout, it must wait for the write of an abandoned call.
            self.0.store_abandoned_send(&transaction, Duration::MAX);
        }
        Ok(())
    }

    /// Restarts a running call on new connections. Call it when the device changes its network.
    pub fn notify_network_change(&self) {
        self.0.notify_network_change();
    }
}
