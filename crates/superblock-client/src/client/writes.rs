//! Reads and changes the state, in its file or in memory.

use std::{
    sync::PoisonError,
    time::{Duration, Instant},
};

use superblock_client_core::state::{SendLedger, Sends};

use super::{context::Client, state_cache::StateCache};
use crate::{ClientError, state::run_write};

/// A call with a strict timeout waits at least so long for other writers.
const MINIMUM_WRITE_WAIT: Duration = Duration::from_millis(250);

impl Client {
    /// Fails while the state file is corrupt.
    pub(super) fn read_ledger(&self) -> Result<SendLedger, ClientError> {
        match &self.state_file {
            Some(state_file) => state_file.read_ledger(),
            None => Ok(self.stage_update(|ledger| ledger.clone())),
        }
    }

    /// Applies `update` in memory, whether or not the state file is usable. The next write stores the change.
    pub(super) fn stage_update<R>(&self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        match &self.state_file {
            Some(state_file) => state_file.stage_update(update),
            None => update(&mut self.unsaved_sends.lock().unwrap_or_else(PoisonError::into_inner)),
        }
    }

    /// Returns when a write stops waiting for others, in a call that ends at the clock reading `deadline`.
    fn compute_wait_deadline(&self, deadline: Duration) -> Option<Instant> {
        let duration = deadline.saturating_sub(self.get_time()).max(MINIMUM_WRITE_WAIT);
        Instant::now().checked_add(duration).filter(|_| self.options.is_timeout_strict)
    }

    /// Applies `update` atomically and durably, even if the call is cancelled. It does not wait for a running call.
    pub(super) async fn update_sends<R: Send + 'static>(
        &self,
        deadline: Duration,
        update: impl Fn(&mut Sends) -> R + Send + 'static,
    ) -> Result<R, ClientError> {
        let Some(state_file) = self.state_file.clone() else {
            return self.update_sends_blocking(deadline, update);
        };
        let wait_deadline = self.compute_wait_deadline(deadline);
        run_write(move || state_file.update_contents(wait_deadline, |_, ledger| update(&mut ledger.sends)))
            .await
    }

    /// Like [`Self::update_sends`], for a change whose result no cancellation may discard.
    pub(super) fn update_sends_blocking<R>(
        &self,
        deadline: Duration,
        update: impl Fn(&mut Sends) -> R,
    ) -> Result<R, ClientError> {
        match &self.state_file {
            Some(file) => file
                .update_contents(self.compute_wait_deadline(deadline), |_, ledger| update(&mut ledger.sends)),
            None => Ok(self.stage_update(|ledger| update(&mut ledger.sends))),
        }
    }

    pub(super) fn needs_save(&self, state_cache: &StateCache) -> bool {
        let has_new_state = state_cache.file_state.as_ref() != Some(&state_cache.state);
        self.state_file.as_ref().is_some_and(|state_file| has_new_state || state_file.has_unsaved_changes())
    }

    pub(super) async fn save_state(
        &self,
        state_cache: &mut StateCache,
        deadline: Duration,
    ) -> Result<(), String> {
        let Some(state_file) = self.state_file.clone().filter(|_| self.needs_save(state_cache)) else {
            return Ok(());
        };
        let (state, base) = (state_cache.state.clone(), state_cache.file_state.clone().unwrap_or_default());
        let wait_deadline = self.compute_wait_deadline(deadline);
        let write = run_write(move || state_file.save_state(state, &base, wait_deadline));
        state_cache.state = write.await.map_err(|error| error.to_string())?;
        state_cache.file_state = Some(state_cache.state.clone());
        Ok(())
    }
}
