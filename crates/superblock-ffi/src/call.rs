//! Runs and cancels one blocking call.

use std::{sync::Arc, time::Duration};

use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use crate::error::WalletError;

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

/// Does not start `call` if `cancellation` is already requested.
pub(crate) fn run_call<T: Into<R>, R>(
    cancellation: Option<Arc<Cancellation>>,
    call: impl Future<Output = Result<T, superblock_client::ClientError>>,
) -> Result<R, WalletError> {
    if cancellation.as_ref().is_some_and(|cancellation| cancellation.token.is_cancelled()) {
        return Err(WalletError::Cancelled);
    }
    run_started_call(create_network_runtime()?, cancellation, call)
}

/// Polls `call` at least once. Dropping `runtime` waits for a state write in progress, so no thread outlives the call.
pub(crate) fn run_started_call<T: Into<R>, R>(
    runtime: Runtime,
    cancellation: Option<Arc<Cancellation>>,
    call: impl Future<Output = Result<T, superblock_client::ClientError>>,
) -> Result<R, WalletError> {
    let (cancellation, call) = (cancellation.unwrap_or_default(), Box::pin(call));
    runtime.block_on(async {
        tokio::select! {
            biased;
            report = call => Ok(report?.into()),
            () = cancellation.token.cancelled() => Err(WalletError::Cancelled),
        }
    })
}
