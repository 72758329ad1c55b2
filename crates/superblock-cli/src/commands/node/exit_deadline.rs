//! Ends a node that does not stop in time. Only signal handlers do that, because every thread may be waiting for the disk.

#![expect(unsafe_code, reason = "signal handlers and alarm have no safe wrappers")]

use std::{
    io,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use futures_util::FutureExt;
use superblock_node::DRAIN_TIMEOUT;

use crate::output::{ExitStatus, Output};

/// The time from SIGTERM or SIGINT to the forced exit. Its message may take another second.
const TIMEOUT_SECONDS: u32 = 8;

/// Schedules SIGALRM in `seconds`, and returns the seconds that remained until the previous one.
fn set_alarm(seconds: u32) -> u32 {
    // SAFETY: the call takes no pointer.
    unsafe { libc::alarm(seconds) }
}

/// Makes the first SIGTERM or SIGINT start the deadline.
pub(super) fn install_handlers(output: Output) -> io::Result<()> {
    static HAS_STARTED: AtomicBool = AtomicBool::new(false);
    let error = anyhow::anyhow!("the node did not stop within {TIMEOUT_SECONDS} s; no saved block is lost");
    let message = output.format_error(&error) + "\n";
    let start_deadline = || {
        if !HAS_STARTED.swap(true, Relaxed) {
            set_alarm(TIMEOUT_SECONDS);
        }
    };
    // SAFETY: `message` is valid for its length. The second alarm ends the process if the write blocks.
    let exit = move || unsafe {
        libc::signal(libc::SIGALRM, libc::SIG_DFL);
        set_alarm(1);
        libc::write(libc::STDERR_FILENO, message.as_ptr().cast(), message.len());
        libc::_exit(ExitStatus::Failure as i32)
    };
    // SAFETY: the handlers use an atomic value and async-signal-safe calls, and cannot panic.
    unsafe {
        signal_hook_registry::register(libc::SIGALRM, exit)?;
        signal_hook_registry::register(libc::SIGTERM, start_deadline)?;
        signal_hook_registry::register(libc::SIGINT, start_deadline)?;
    }
    Ok(())
}

/// Runs `drain`, whose time does not count against the deadline.
pub(super) async fn run_drain(drain: impl Future<Output = ()>) {
    let mut drain = std::pin::pin!(drain);
    if drain.as_mut().now_or_never().is_none() {
        set_alarm(TIMEOUT_SECONDS + DRAIN_TIMEOUT.as_secs() as u32);
        drain.await;
        set_alarm(TIMEOUT_SECONDS);
    }
}
