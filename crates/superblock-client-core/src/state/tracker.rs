//! One client's view of stored bytes that other clients can replace at any time.

use superblock_chain::Consensus;

use super::{
    FormatError, LedgerChanges, SendLedger, Sends, State,
    format::{
        LOCK_FILE_TAG, decode_index, decode_lock_file, decode_state, encode_index, encode_state,
        is_same_version,
    },
    notices::{add_loss_id, has_loss_id},
};

/// Decodes what a driver loads, and encodes what it must store.
///
/// To read, the driver loads the bytes and calls [`Self::handle_load`]. To write, it reads, calls
/// [`Self::prepare_write`], and stores the result only if the storage still has the loaded bytes. It then calls
/// [`Self::finish_write`], or else starts again. Between these two, it may stage updates, but must load no other bytes.
///
/// The send index is loaded before the state and stored after it, so it is ahead of the state only after a loss.
#[derive(Clone, Debug)]
pub struct StateTracker {
    consensus: Consensus,
    /// Names the storage in `state_recovery`.
    storage_name: String,
    /// The last valid contents, so that an unchanged proof is verified only once, and the sends survive a loss.
    snapshot: Option<Snapshot>,
    /// The send index of the last load, and its sends, which are empty unless it is valid.
    index_bytes: Option<Vec<u8>>,
    indexed_sends: Sends,
    /// Set if the last load did not bring valid contents, although there have been bytes.
    loss: Option<Loss>,
    /// That of the last `state_recovery`.
    loss_id: u32,
    /// What this client has learned, and the next write stores.
    unsaved: LedgerChanges,
}

/// One version of the stored bytes with its contents.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    bytes: Vec<u8>,
    /// Its chain is that of `ledger`.
    state: State,
    ledger: SendLedger,
    /// Whether `ledger` has sends or withdrawals that `bytes` have lost, or a loss id that they lack.
    needs_save: bool,
    /// Until its write has finished, the ledger with the changes that had been staged at its start.
    staged_ledger: Option<SendLedger>,
}

#[derive(Clone, Debug, PartialEq)]
struct Loss {
    /// The cause and the bytes, or `None` if they are missing.
    corruption: Option<(String, Vec<u8>)>,
    /// Whether the lost bytes may have been newer than the snapshot, and so may have had a withdrawal.
    may_hide_write: bool,
}

impl Snapshot {
    /// Returns the bytes to store.
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl StateTracker {
    /// Returns the tracker of an empty storage. `loss_id` must be random.
    pub fn new(consensus: Consensus, storage_name: String, loss_id: u32) -> Self {
        Self {
            consensus,
            storage_name,
            snapshot: None,
            index_bytes: None,
            indexed_sends: Sends::default(),
            loss: None,
            loss_id,
            unsaved: LedgerChanges::default(),
        }
    }

    /// Takes the storage's `bytes` and `index_bytes`, each `None` if it is missing. After [`FormatError::Corrupt`], a
    /// write may replace them. After any other error, none may.
    pub fn handle_load(
        &mut self,
        bytes: Option<&[u8]>,
        index_bytes: Option<&[u8]>,
    ) -> Result<(), FormatError> {
        let mut has_new_index = self.index_bytes.as_deref() != index_bytes;
        if has_new_index {
            self.index_bytes = index_bytes.map(<[u8]>::to_vec);
            self.indexed_sends =
                index_bytes.and_then(|bytes| decode_index(bytes, &self.consensus)).unwrap_or_default();
        }
        if let Some(lock_bytes @ [LOCK_FILE_TAG, ..]) = index_bytes {
            let sends = decode_lock_file(lock_bytes, bytes).unwrap_or_default();
            has_new_index |= std::mem::replace(&mut self.indexed_sends, sends) != self.indexed_sends;
        }
        let old_loss = self.loss.take();
        let result = match bytes {
            Some(bytes) => self.update_snapshot(bytes, has_new_index || old_loss.is_some()),
            None => {
                let has_existed = self.snapshot.is_some() || self.indexed_sends != Sends::default();
                self.loss = has_existed.then_some(Loss { corruption: None, may_hide_write: true });
                Ok(())
            }
        };
        if self.loss.is_some() && self.loss != old_loss {
            self.loss_id = self.loss_id.wrapping_add(1);
        }
        result
    }

    /// Decodes `bytes` unless the snapshot has them, and restores the records that they have lost.
    fn update_snapshot(&mut self, bytes: &[u8], needs_index_check: bool) -> Result<(), FormatError> {
        let mut old_snapshot = None;
        if self.snapshot.as_ref().is_none_or(|snapshot| snapshot.bytes != bytes) {
            let (state, ledger) = decode_state(bytes, &self.consensus).inspect_err(|error| {
                if let FormatError::Corrupt(cause) = error {
                    let is_known =
                        self.snapshot.as_ref().is_some_and(|old| is_same_version(&old.bytes, bytes));
                    let corruption = Some((cause.clone(), bytes.to_vec()));
                    self.loss = Some(Loss { corruption, may_hide_write: !is_known });
                }
            })?;
            old_snapshot = self.snapshot.replace(Snapshot {
                bytes: bytes.to_vec(),
                state,
                ledger,
                ..Snapshot::default()
            });
        } else if !needs_index_check {
            return Ok(());
        }
        let mut snapshot = self.snapshot.take().expect("it has `bytes` now");
        if let Some(text) = snapshot.ledger.state_recovery.as_mut().filter(|text| !has_loss_id(text)) {
            self.loss_id = self.loss_id.wrapping_add(1);
            (*text, snapshot.needs_save) = (add_loss_id(text, self.loss_id), true);
        }
        // Only the old snapshot has the bytes of a lost send, so it comes first.
        for earlier in old_snapshot.iter().map(|old| &old.ledger.sends).chain([&self.indexed_sends]) {
            if snapshot.ledger.sends.restore_lost_records(earlier) {
                self.loss_id = self.loss_id.wrapping_add(1);
                (snapshot.ledger.state_recovery, snapshot.needs_save) =
                    (Some(self.describe_loss(None)), true);
            }
        }
        self.snapshot = Some(snapshot);
        Ok(())
    }

    /// Returns the `state_recovery` for a `corruption` with this cause, or else for a deletion or a rollback.
    fn describe_loss(&self, corruption: Option<&str>) -> String {
        let cause = match corruption {
            Some(cause) => format!("{} was corrupt: {cause}", self.storage_name),
            None => format!("{} was deleted or replaced by an older copy", self.storage_name),
        };
        add_loss_id(&cause, self.loss_id)
    }

    /// Returns the last valid state.
    pub fn get_state(&self) -> State {
        self.snapshot.as_ref().map(|snapshot| snapshot.state.clone()).unwrap_or_default()
    }

    fn build_saved_ledger(&self) -> SendLedger {
        let mut ledger = self.snapshot.as_ref().map(|snapshot| snapshot.ledger.clone()).unwrap_or_default();
        if let Some(Loss { corruption, may_hide_write }) = &self.loss {
            ledger.state_recovery =
                Some(self.describe_loss(corruption.as_ref().map(|(cause, _)| &cause[..])));
            ledger.sends.restore_lost_records(&self.indexed_sends);
            ledger.sends.iter_mut().for_each(|send| send.is_resend_disabled |= may_hide_write);
        }
        ledger
    }

    /// Returns the last valid ledger with the unsaved changes.
    pub fn build_ledger(&self) -> SendLedger {
        let mut ledger = self.build_saved_ledger();
        self.unsaved.apply_to(&mut ledger);
        ledger
    }

    /// Applies `update` in memory. The next write stores it. It must not add, withdraw or remove a send.
    pub fn stage_update<R>(&mut self, update: impl FnOnce(&mut SendLedger) -> R) -> R {
        self.unsaved.add_update(self.build_saved_ledger(), update)
    }

    /// Returns whether a write would store anything new.
    pub fn has_unsaved_changes(&self) -> bool {
        !self.unsaved.is_empty()
            || self.loss.is_some()
            || self.snapshot.as_ref().is_some_and(|snapshot| snapshot.needs_save)
            || self.prepare_index().is_some()
    }

    /// Returns the send index of the last valid contents, unless the storage has it. A wallet without sends needs none.
    pub fn prepare_index(&self) -> Option<Vec<u8>> {
        let sends = &self.snapshot.as_ref()?.ledger.sends;
        let bytes = encode_index(sends, &self.consensus);
        (*sends != self.indexed_sends && self.index_bytes.as_ref() != Some(&bytes)).then_some(bytes)
    }

    /// Returns the last valid contents with the unsaved changes and `update`, and the result of `update`.
    pub fn prepare_write<R>(&self, update: impl FnOnce(&mut State, &mut SendLedger) -> R) -> (Snapshot, R) {
        let mut ledger = self.build_ledger();
        let staged_ledger = Some(ledger.clone());
        let mut state = State { chain: ledger.chain.clone(), ..self.get_state() };
        let result = update(&mut state, &mut ledger);
        if let Some(chain) = &state.chain {
            ledger.replace_chain(chain, None);
        }
        let bytes = encode_state(&state, &ledger, &self.consensus);
        (Snapshot { bytes, state, ledger, needs_save: false, staged_ledger }, result)
    }

    /// Records that the storage has the bytes of `snapshot`.
    pub fn finish_write(&mut self, mut snapshot: Snapshot) {
        let (mut unsaved, current) = (LedgerChanges::default(), self.build_ledger());
        unsaved.add_update(snapshot.staged_ledger.take().unwrap_or_default(), |ledger| *ledger = current);
        (self.snapshot, self.loss, self.unsaved) = (Some(snapshot), None, unsaved);
    }
}
