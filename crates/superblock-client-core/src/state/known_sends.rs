//! The stable sends that a wallet has been told about.

use std::collections::{HashMap, HashSet};

use superblock_chain::Hash;

use super::{
    ledger::SendLedger,
    payment::{BlockId, SentPayment},
};

/// The blocks of the stable sends that the wallet already knows. A report includes every other stable send, because a
/// call that did not return, or that of another process, may have been the last to check it.
#[derive(Clone, Default)]
pub struct KnownStableSends(HashMap<Hash, Option<BlockId>>);

impl KnownStableSends {
    /// Returns those of `ledger` that a report has shown.
    pub fn new(ledger: &SendLedger) -> Self {
        let sends = ledger.sends.iter().filter(|send| send.payment.is_stable && !send.is_unreported);
        Self(sends.map(|send| (send.payment.id, send.payment.block)).collect())
    }

    /// Returns whether `payment` is stable in a block that the wallet has not been told about.
    pub fn is_unreported(&self, payment: &SentPayment) -> bool {
        payment.is_stable && self.0.get(&payment.id) != Some(&payment.block)
    }

    /// Makes the next report include the sends with `ids`.
    pub fn remove_sends(&mut self, ids: &[Hash]) {
        for id in ids {
            self.0.remove(id);
        }
    }

    /// Records the `reported` sends, and drops those that `ledger` no longer has.
    pub fn record_report(&mut self, ledger: &SendLedger, reported: &[SentPayment]) {
        if reported.iter().any(|payment| payment.is_stable) {
            let stored_ids = HashSet::<_>::from_iter(ledger.sends.iter().map(|send| send.payment.id));
            self.0.retain(|id, _| stored_ids.contains(id));
        }
        for payment in reported {
            if payment.is_stable {
                self.0.insert(payment.id, payment.block);
            } else {
                self.0.remove(&payment.id);
            }
        }
    }
}
