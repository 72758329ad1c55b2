//! What a client keeps in memory between calls.

use superblock_chain::Hash;
use superblock_proof::Proof;

use super::{
    ClientError, Storage,
    store::{FileContents, Store},
};
use crate::state::{KnownStableSends, Reorg, State, TipNotice};

/// What this client must report, even if another process erases the stored notices first.
#[derive(Clone, Default)]
pub(super) struct OwnNotices {
    /// That of the state when it was opened, with the reorgs of discarded reports.
    pub(super) tip_notice: Option<TipNotice>,
    /// The sends of discarded reports.
    pub(super) send_ids: Vec<Hash>,
    /// The last stored reorg that this client has reported. Another process can keep it stored with a newer tip.
    pub(super) reported_reorg: Option<Reorg>,
}

/// What a client holds between calls.
#[derive(Clone, Default)]
pub(super) struct StateCache {
    /// The state of this client merged with the file's.
    pub(super) state: State,
    /// What the file held when it was last read or written; `None` if it was corrupt.
    pub(super) file_state: Option<State>,
    /// The proof of the tip that the wallet knows. Another process may have stored a later one.
    pub(super) reported_proof: Option<Proof>,
    pub(super) known_sends: KnownStableSends,
}

impl StateCache {
    pub(super) fn open(store: Option<&Store<impl Storage>>) -> Result<Self, ClientError> {
        let mut state_cache = Self::default();
        state_cache.load_state(store)?;
        state_cache.reported_proof = state_cache.state.chain.as_ref().map(|chain| chain.proof.clone());
        if let Some(store) = store {
            state_cache.known_sends = store.stage_update(|ledger| KnownStableSends::new(ledger));
        }
        Ok(state_cache)
    }

    /// Takes what other processes have stored.
    pub(super) fn load_state(&mut self, store: Option<&Store<impl Storage>>) -> Result<(), ClientError> {
        self.file_state = match store.map_or(Ok(FileContents::Missing), Store::read_contents)? {
            FileContents::Valid(current) => {
                let publisher = store.and_then(|store| store.publisher);
                self.state.merge_changes(&self.file_state.take().unwrap_or_default(), &current, publisher);
                Some(*current)
            }
            FileContents::Corrupt => None,
            FileContents::Missing => Some(State::default()),
        };
        Ok(())
    }
}
