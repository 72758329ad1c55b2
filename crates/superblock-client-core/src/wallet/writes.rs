//! Reads and changes the state, in its file or in memory.

use std::{
    future::poll_fn,
    io,
    pin::pin,
    sync::{Arc, PoisonError},
    time::Duration,
};

use futures_lite::future::or;

use super::{ClientError, DeadlineCheck, Platform, Storage, Wallet, state_cache::StateCache};
use crate::{
    state::{SendLedger, Sends},
    sync::SUSPENSION_THRESHOLD,
};

/// A call with a strict timeout waits at least so long for other writers.
const MINIMUM_WRITE_WAIT: Duration = Duration::from_millis(250);
/// All waits of a call for an asynchronous storage end so long after its timeout or cancellation, so that it normally still saves.
pub(super) const STORAGE_GRACE_PERIOD: Duration = Duration::from_secs(1);

impl<P: Platform> Wallet<P> {
    /// Fails while the state file is corrupt.
    pub(super) fn read_ledger(&self) -> Result<SendLedger, ClientError> {
        match &self.store {
            Some(store) => store.read_ledger(),
            None => Ok(self.stage_update(|ledger| ledger.clone())),
        }
    }

    /// Applies `update` in memory, whether or not the state file is usable. The next write stores the change.
    pub(super) fn stage_update<R>(&self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        match &self.store {
            Some(store) => store.stage_update(update),
            None => update(&mut self.unsaved_sends.lock().unwrap_or_else(PoisonError::into_inner)),
        }
    }

    /// Limits the wait of a write for others, in a call that ends at the clock reading `deadline`.
    fn create_deadline_check(&self, deadline: Duration) -> DeadlineCheck {
        let (platform, is_strict) = (self.platform.clone(), self.options.is_timeout_strict);
        let deadline = deadline.max(self.get_time() + MINIMUM_WRITE_WAIT);
        Arc::new(move || match is_strict && platform.get_time() >= deadline {
            true => Err(io::Error::new(
                io::ErrorKind::TimedOut,
                "other writes have used up the call's strict timeout",
            )),
            false => Ok(()),
        })
    }

    /// Sleeps until [`STORAGE_GRACE_PERIOD`] after the clock reading `deadline`, or after a suspension that has passed it.
    async fn sleep_through_grace_period(&self, deadline: Duration) {
        self.sleep_until(deadline).await;
        let delay = self.get_time().saturating_sub(deadline);
        let used_duration = if delay > SUSPENSION_THRESHOLD { Duration::ZERO } else { delay };
        self.platform.sleep(STORAGE_GRACE_PERIOD.saturating_sub(used_duration)).await;
    }

    /// Returns the result of `operation`. With an asynchronous storage, it fails with [`io::ErrorKind::TimedOut`] at
    /// `grace_end`, and `operation` can still take effect.
    pub(super) async fn wait_for_storage<R>(
        &self,
        grace_end: impl Future<Output = ()>,
        operation: impl Future<Output = Result<R, ClientError>>,
    ) -> Result<R, ClientError> {
        let Some(store) = self.store.as_ref().filter(|_| P::Storage::IS_ASYNCHRONOUS) else {
            return operation.await;
        };
        let expiry = async {
            grace_end.await;
            let message = "the storage has not answered before the call's timeout or cancellation";
            Err(store.create_access_error(io::Error::new(io::ErrorKind::TimedOut, message)))
        };
        or(operation, expiry).await
    }

    /// Reads what other processes have stored, unless the clock reaches `deadline` first. Returns whether the process was
    /// suspended meanwhile. A slow storage is no suspension, because the timer still polls this future.
    pub(super) async fn refresh_state(&self, deadline: Duration) -> bool {
        let Some(store) = &self.store else { return false };
        let mut refresh = pin!(or(store.storage.clone().refresh(), self.sleep_until(deadline)));
        let (mut poll_time, mut was_suspended) = (self.get_time(), false);
        poll_fn(|context| {
            let previous_time = std::mem::replace(&mut poll_time, self.get_time());
            was_suspended |= poll_time.saturating_sub(previous_time) > SUSPENSION_THRESHOLD;
            refresh.as_mut().poll(context).map(|()| was_suspended)
        })
        .await
    }

    /// Applies `update` atomically and durably, even if the call is cancelled. It does not wait for a running call.
    pub(super) async fn update_sends<R: Send + 'static>(
        &self,
        deadline: Duration,
        update: impl Fn(&mut Sends) -> R + Send + 'static,
    ) -> Result<R, ClientError> {
        let Some(store) = &self.store else {
            return Ok(self.stage_update(|ledger| update(&mut ledger.sends)));
        };
        let write =
            store.run_write(self.create_deadline_check(deadline), move |_, ledger| update(&mut ledger.sends));
        self.wait_for_storage(self.sleep_through_grace_period(deadline), write).await
    }

    /// Like [`Self::update_sends`], for a caller that cannot await, and ignores errors.
    pub(super) fn update_sends_now<R>(
        &self,
        deadline: Duration,
        update: impl Fn(&mut Sends) -> R + Send + 'static,
    ) {
        match &self.store {
            Some(store) => store.run_write_now(self.create_deadline_check(deadline), move |_, ledger| {
                _ = update(&mut ledger.sends)
            }),
            None => _ = self.stage_update(|ledger| update(&mut ledger.sends)),
        }
    }

    pub(super) fn needs_save(&self, state_cache: &StateCache) -> bool {
        let has_new_state = state_cache.file_state.as_ref() != Some(&state_cache.state);
        self.store.as_ref().is_some_and(|store| has_new_state || store.has_unsaved_changes())
    }

    pub(super) async fn save_state(
        &self,
        state_cache: &mut StateCache,
        deadline: Duration,
    ) -> Result<(), String> {
        let Some(store) = self.store.as_ref().filter(|_| self.needs_save(state_cache)) else {
            return Ok(());
        };
        let (state, base) = (state_cache.state.clone(), state_cache.file_state.clone().unwrap_or_default());
        let write = store.save_state(state, base, self.create_deadline_check(deadline));
        let write = self.wait_for_storage(self.sleep_through_grace_period(deadline), write);
        state_cache.state = write.await.map_err(|error| error.to_string())?;
        state_cache.file_state = Some(state_cache.state.clone());
        Ok(())
    }
}
