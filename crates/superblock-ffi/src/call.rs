//! Runs and cancels one blocking call.

use std::{sync::Arc, time::Duration};

use superblock_client::{Client, ClientError};
use tokio::{
    runtime::{Builder, Runtime},
    time,
};
use tokio_util::sync::CancellationToken;

use crate::{
    error::WalletError,
    watchdog::{STALL_MESSAGE, run_watched, wait_for_stall},
};

/// Cancels the calls that it is passed to, from any thread.
#[derive(Default, uniffi::Object)]
pub struct Cancellation {
    pub(crate) token: CancellationToken,
}

#[uniffi::export]
impl Cancellation {
    /// Returns a cancellation that is not yet requested.
    #[uniffi::constructor]
    pub fn new() -> Self {
        Self::default()
    }

    /// Ends the running and all later calls that use this object.
    pub fn cancel(&self) {
        self.token.cancel();
    }

    /// Returns a cancellation that is requested with this one, and can also be requested alone.
    pub fn create_child(&self) -> Self {
        Self { token: self.token.child_token() }
    }
}

pub(crate) fn convert_milliseconds(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

/// It needs a few file descriptors.
pub(crate) fn create_network_runtime() -> Result<Runtime, WalletError> {
    let runtime = Builder::new_current_thread().enable_io().enable_time().build();
    runtime.map_err(|cause| WalletError::System(format!("cannot create the I/O runtime: {cause}")))
}

/// For a call that uses only the state.
pub(crate) fn create_offline_runtime() -> Runtime {
    Builder::new_current_thread().enable_time().build().expect("only the I/O driver can fail to start")
}

/// Runs a call that uses the network, and does not start it if `cancellation` is already requested. If the call is
/// abandoned, `undo` gets its result.
pub(crate) fn run_call<T: Into<R>, R: Send + 'static>(
    client: &Arc<Client>,
    timeout: Duration,
    cancellation: Option<Arc<Cancellation>>,
    call: impl AsyncFnOnce(&Client) -> Result<T, ClientError> + Send + 'static,
    undo: impl FnOnce(&Client, R) + Send + 'static,
) -> Result<R, WalletError> {
    if cancellation.as_ref().is_some_and(|cancellation| cancellation.token.is_cancelled()) {
        return Err(WalletError::Cancelled);
    }
    run_started_call(create_network_runtime()?, client, timeout, cancellation, call, undo)
}

/// Like [`run_call`], but polls `call` at least once. Dropping `runtime` waits for a state write in progress.
pub(crate) fn run_started_call<T: Into<R>, R: Send + 'static>(
    runtime: Runtime,
    client: &Arc<Client>,
    timeout: Duration,
    cancellation: Option<Arc<Cancellation>>,
    call: impl AsyncFnOnce(&Client) -> Result<T, ClientError> + Send + 'static,
    undo: impl FnOnce(&Client, R) + Send + 'static,
) -> Result<R, WalletError> {
    let token = cancellation.unwrap_or_default().token.clone();
    let (call_client, undo_client, call_token) = (client.clone(), client.clone(), token.clone());
    let run = move || block_on_call(&runtime, &call_token, call(&call_client));
    let undo = move |result: Result<R, _>| _ = result.map(|result| undo(&undo_client, result));
    let abandonment = async {
        _ = time::timeout(timeout, token.cancelled()).await;
        wait_for_stall(client).await;
    };
    run_watched(abandonment, run, undo).unwrap_or_else(|| match token.is_cancelled() {
        true => Err(WalletError::Cancelled),
        false => Err(WalletError::StateFile(STALL_MESSAGE.to_owned())),
    })
}

fn block_on_call<T: Into<R>, R>(
    runtime: &Runtime,
    cancellation: &CancellationToken,
    call: impl Future<Output = Result<T, ClientError>>,
) -> Result<R, WalletError> {
    let call = Box::pin(call);
    runtime.block_on(async {
        tokio::select! {
            biased;
            report = call => Ok(report?.into()),
            () = cancellation.cancelled() => Err(WalletError::Cancelled),
        }
    })
}
