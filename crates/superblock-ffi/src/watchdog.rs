//! Ends a call whose state file does not answer. No timeout can interrupt a system call on a file, so the call runs on a
//! thread of its own, and is left to finish there.

use std::{
    panic::resume_unwind,
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use superblock_client::Client;
use tokio::{sync::oneshot, time::sleep};

use crate::call::create_offline_runtime;

/// An operation on the state file that takes so long is stalled. A write has two flushes, and on a slow disk each takes 2 s.
const STALL_LIMIT: Duration = Duration::from_secs(10);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const STALL_MESSAGE: &str =
    "the state file has not answered before the call's timeout or cancellation";

/// Completes once one operation on the state file of `client` has run for a further [`STALL_LIMIT`].
pub(crate) async fn wait_for_stall(client: &Client) {
    let mut stall_duration = Duration::ZERO;
    while stall_duration < STALL_LIMIT {
        sleep(CHECK_INTERVAL).await;
        // The operation's age includes a suspension of the process, which must count as only one interval.
        stall_duration = client.get_storage_wait().min(stall_duration + CHECK_INTERVAL);
    }
}

/// Returns the result of `call`, or `None` if `abandonment` completes first. `undo` then gets that result later, unless the
/// process exits. If no thread can start, the call is never abandoned.
pub(crate) fn run_watched<R: Send + 'static>(
    abandonment: impl Future<Output = ()>,
    call: impl FnOnce() -> R + Send + 'static,
    undo: impl FnOnce(R) + Send + 'static,
) -> Option<R> {
    let (sender, mut receiver) = oneshot::channel();
    let shared_call = Arc::new(Mutex::new(Some(call)));
    let run_call = move || {
        let call = shared_call.lock().unwrap_or_else(PoisonError::into_inner).take();
        call.expect("only one thread runs the call")()
    };
    let run_on_thread = run_call.clone();
    let Ok(thread) = thread::Builder::new()
        .name("superblock".to_owned())
        .spawn(move || sender.send(run_on_thread()).unwrap_or_else(undo))
    else {
        return Some(run_call());
    };
    let outcome = create_offline_runtime().block_on(async {
        tokio::select! {
            result = &mut receiver => Some(result.ok()),
            () = abandonment => None,
        }
    });
    receiver.close();
    let result = outcome.or_else(|| receiver.try_recv().ok().map(Some))?;
    if let Err(panic) = thread.join() {
        resume_unwind(panic);
    }
    result
}
