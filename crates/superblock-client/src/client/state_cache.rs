//! What a client keeps in memory between calls.

use superblock_chain::Hash;
use superblock_client_core::state::{KnownStableSends, State, TipNotice};
use superblock_proof::Proof;

use crate::{
    ClientError,
    state::{FileContents, StateFile},
};

/// What this client must report, even if another process erases the stored notices first.
#[derive(Default)]
pub(super) struct OwnNotices {
    /// That of the state when it was opened, with the reorgs of discarded reports.
    pub(super) tip_notice: Option<TipNotice>,
    /// The sends of discarded reports.
    pub(super) send_ids: Vec<Hash>,
}

/// What a client holds between calls.
#[derive(Clone, Default)]
pub(super) struct StateCache {
    /// The state of this client merged with the file's.
    pub(super) state: State,
    /// What the file held when it was last read or written; `None` if it was corrupt.
    pub(super) file_state: Option<State>,
    /// The cause of a corruption that no report has carried yet.
    pub(super) state_recovery: Option<String>,
    /// The proof of the tip that the wallet knows. Another process may have stored a later one.
    pub(super) reported_proof: Option<Proof>,
    pub(super) known_sends: KnownStableSends,
}

impl StateCache {
    pub(super) fn open(state_file: Option<&StateFile>) -> Result<Self, ClientError> {
        let mut state_cache = Self::default();
        state_cache.load_state(state_file)?;
        state_cache.reported_proof = state_cache.state.chain.as_ref().map(|chain| chain.proof.clone());
        if let Some(state_file) = state_file {
            state_cache.known_sends = state_file.stage_update(|ledger| KnownStableSends::new(ledger));
        }
        Ok(state_cache)
    }

    /// Takes what other processes have stored.
    pub(super) fn load_state(&mut self, state_file: Option<&StateFile>) -> Result<(), ClientError> {
        self.file_state = match state_file.map_or(Ok(FileContents::Missing), StateFile::read_contents)? {
            FileContents::Valid(current) => {
                let publisher = state_file.and_then(|state_file| state_file.publisher);
                self.state.merge_changes(&self.file_state.take().unwrap_or_default(), &current, publisher);
                Some(*current)
            }
            FileContents::Corrupt(cause) => {
                self.state_recovery = Some(cause);
                None
            }
            FileContents::Missing => Some(State::default()),
        };
        Ok(())
    }
}
