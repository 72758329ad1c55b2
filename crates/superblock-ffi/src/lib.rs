//! Kotlin, Swift and Python bindings of the light client.
//!
//! Every call blocks its thread and runs on a runtime of its own, so a client holds no thread,
//! descriptor or lock between calls. `docs/wallet.md` is the manual.

mod error;
mod results;

use std::{path::Path, sync::Arc, time::Duration};

use superblock_client::{Client, Environment, sync::SyncOptions};
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use crate::{
    error::{ListenerError, WalletError, parse_argument},
    results::{PaymentResult, SyncProgress, SyncResult},
};

uniffi::setup_scaffolding!("superblock");

/// The optional settings of a client.
#[derive(Default, uniffi::Record)]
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
}

/// Receives progress events on the thread of the running call.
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

/// Cancels the calls that it is passed to, from any thread.
#[derive(Default, uniffi::Object)]
pub struct Cancellation(CancellationToken);

#[uniffi::export]
impl Cancellation {
    /// Returns a cancellation that is not yet requested.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends the running and all later calls that use this object.
    pub fn cancel(&self) {
        self.0.cancel();
    }
}

/// A light client for one network. Its calls block, so make them from a background thread.
#[derive(uniffi::Object)]
pub struct WalletClient(Client);

#[uniffi::export]
impl WalletClient {
    /// Opens a client. The state file is created by the first sync.
    #[uniffi::constructor(default(options = None))]
    pub fn new(
        network_path: String,
        state_path: String,
        options: Option<WalletOptions>,
    ) -> Result<Self, WalletError> {
        let WalletOptions { peers, socks5_proxy, minimum_peers, progress_listener } =
            options.unwrap_or_default();
        let socks5_proxy = socks5_proxy.map(|proxy| parse_argument("socks5_proxy", &proxy)).transpose()?;
        let options = superblock_client::ClientOptions {
            peers: peers.iter().map(|peer| parse_argument("peers", peer)).collect::<Result<_, _>>()?,
            environment: Environment { socks5_proxy, ..Environment::default() },
            sync: SyncOptions { minimum_peers: minimum_peers.map(usize::from), ..SyncOptions::default() },
            on_progress: progress_listener.map(|listener| -> superblock_client::ProgressListener {
                Arc::new(move |progress| drop(listener.on_progress(progress.into())))
            }),
            ..Default::default()
        };
        Ok(Self(Client::open_with_options(Path::new(&network_path), Some(Path::new(&state_path)), options)?))
    }

    /// Asks random peers for their tips and verifies the one with the most work. After
    /// `timeout_ms` the result is undecided.
    #[uniffi::method(default(timeout_ms = 45000, cancellation = None))]
    pub fn sync(
        &self,
        timeout_ms: u32,
        cancellation: Option<Arc<Cancellation>>,
    ) -> Result<SyncResult, WalletError> {
        Ok(run_call(cancellation, self.0.sync(convert_milliseconds(timeout_ms)))??.into())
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
        Ok(run_call(cancellation, self.0.confirm(id, convert_milliseconds(timeout_ms)))??.into())
    }

    /// Syncs every `interval_ms` and reports each new tip and each undecided sync. It returns
    /// normally when it is cancelled.
    #[uniffi::method(default(interval_ms = 5000, timeout_ms = 45000))]
    pub fn follow(
        &self,
        listener: Arc<dyn FollowListener>,
        cancellation: Arc<Cancellation>,
        interval_ms: u32,
        timeout_ms: u32,
    ) -> Result<(), WalletError> {
        let mut follower = self.0.follow(convert_milliseconds(interval_ms), convert_milliseconds(timeout_ms));
        loop {
            match run_call(Some(cancellation.clone()), follower.wait_for_update()) {
                Err(WalletError::Cancelled) => return Ok(()),
                report => listener.on_update(report??.into())?,
            }
        }
    }

    /// Restarts a running call on new connections. Call it when the device changes its network.
    pub fn notify_network_change(&self) {
        self.0.notify_network_change();
    }
}

fn convert_milliseconds(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

fn build_runtime() -> Result<Runtime, WalletError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().enable_time().build();
    runtime.map_err(|cause| WalletError::System(format!("cannot create the I/O runtime: {cause}")))
}

/// Dropping the runtime waits for a state write in progress, so no lock outlives the call.
fn run_call<T>(
    cancellation: Option<Arc<Cancellation>>,
    call: impl Future<Output = T>,
) -> Result<T, WalletError> {
    let cancellation = cancellation.unwrap_or_default();
    build_runtime()?
        .block_on(cancellation.0.run_until_cancelled(Box::pin(call)))
        .ok_or(WalletError::Cancelled)
}
