//! Ends a call whose state file does not answer. No timeout can interrupt a system call on a file, so the call runs on a
//! thread of its own, and is left to finish there.

use std::{
    panic::resume_unwind,
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError},
    thread::{self, JoinHandle},
    time::Duration,
};

use superblock_client::{Client, ProcessLocal};
use tokio::{sync::oneshot, time::sleep};
use tokio_util::sync::CancellationToken;

use crate::call::create_offline_runtime;

/// A call that is past its timeout or cancelled is abandoned once one operation on the state file has taken so long.
const STALL_LIMIT: Duration = Duration::from_millis(850);
const CHECK_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const STALL_MESSAGE: &str =
    "the state file has not answered before the call's timeout or cancellation";

/// The threads of the abandoned calls. A forked child has none of its parent's.
fn lock_abandoned_threads() -> MutexGuard<'static, Vec<JoinHandle<()>>> {
    static THREADS: LazyLock<ProcessLocal<Mutex<Vec<JoinHandle<()>>>>> = LazyLock::new(ProcessLocal::default);
    THREADS.get_or_inherit(|_| Mutex::default()).lock().unwrap_or_else(PoisonError::into_inner)
}

/// Blocks until the calls that have returned during a stall of the state file have stored their sends. The Python package
/// calls it at exit.
#[uniffi::export]
pub fn wait_for_abandoned_calls() {
    let threads = std::mem::take(&mut *lock_abandoned_threads());
    threads.into_iter().for_each(|thread| drop(thread.join()));
}

/// Returns the result of `call`, or `None` if the state file of `client` stalls after `timeout` or `cancellation`. `undo`
/// then gets that result later. If no thread can start, the call has no such limit.
pub(crate) fn run_watched<R: Send + 'static>(
    client: &Client,
    timeout: Duration,
    cancellation: &CancellationToken,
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
    let wait_for_stall = async {
        tokio::select! {
            () = sleep(timeout) => {}
            () = cancellation.cancelled() => {}
        }
        // After a suspension of the process, a sound operation only seems stalled.
        sleep(CHECK_INTERVAL).await;
        while client.get_storage_wait() < STALL_LIMIT {
            sleep(CHECK_INTERVAL).await;
        }
    };
    let outcome = create_offline_runtime().block_on(async {
        tokio::select! {
            result = &mut receiver => Some(result.ok()),
            () = wait_for_stall => None,
        }
    });
    receiver.close();
    let Some(result) = outcome.or_else(|| receiver.try_recv().ok().map(Some)) else {
        let mut threads = lock_abandoned_threads();
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread);
        return None;
    };
    if let Err(panic) = thread.join() {
        resume_unwind(panic);
    }
    result
}
