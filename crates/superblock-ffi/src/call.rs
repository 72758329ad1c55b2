//! Runs and cancels one blocking call.

use std::{sync::Arc, time::Duration};

use tokio_util::sync::CancellationToken;

use crate::error::WalletError;

/// Cancels the calls that it is passed to, from any thread.
#[derive(Default, uniffi::Object)]
pub struct Cancellation {
    token: CancellationToken,
    /// Cancelled by `preserve_withdrawal`.
    withdrawal_token: CancellationToken,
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
        Self { token: self.token.child_token(), withdrawal_token: self.withdrawal_token.child_token() }
    }

    /// For wrappers. A `send` that uses this object or a child then undoes no withdrawal, but is not cancelled.
    pub fn preserve_withdrawal(&self) {
        self.withdrawal_token.cancel();
    }
}

pub(crate) fn is_cancelled(cancellation: Option<&Cancellation>) -> bool {
    cancellation.is_some_and(|cancellation| cancellation.token.is_cancelled())
}

pub(crate) fn is_withdrawal_preserved(cancellation: Option<&Cancellation>) -> bool {
    is_cancelled(cancellation)
        || cancellation.is_some_and(|cancellation| cancellation.withdrawal_token.is_cancelled())
}

pub(crate) fn convert_milliseconds(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

/// Does not start `call` if `cancellation` is already requested.
pub(crate) fn run_call<T: Into<R>, R>(
    cancellation: Option<Arc<Cancellation>>,
    call: impl Future<Output = Result<T, superblock_client::ClientError>>,
) -> Result<R, WalletError> {
    if is_cancelled(cancellation.as_deref()) {
        return Err(WalletError::Cancelled);
    }
    run_started_call(cancellation, call)
}

/// Polls `call` at least once. Dropping the runtime waits for a state write in progress, so no lock outlives the call.
pub(crate) fn run_started_call<T: Into<R>, R>(
    cancellation: Option<Arc<Cancellation>>,
    call: impl Future<Output = Result<T, superblock_client::ClientError>>,
) -> Result<R, WalletError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().enable_time().build();
    let runtime =
        runtime.map_err(|cause| WalletError::System(format!("cannot create the I/O runtime: {cause}")))?;
    let (cancellation, call) = (cancellation.unwrap_or_default(), Box::pin(call));
    runtime.block_on(async {
        tokio::select! {
            biased;
            report = call => Ok(report?.into()),
            () = cancellation.token.cancelled() => Err(WalletError::Cancelled),
        }
    })
}
