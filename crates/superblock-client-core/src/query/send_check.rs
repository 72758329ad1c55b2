//! What one attempt of a call does with the stored sends.

use std::collections::{BTreeMap, BTreeSet};

use superblock_chain::{Hash, Transaction};

use super::{offer::Offer, search::SearchResults};
use crate::{
    state::{BlockId, KnownStableSends, LedgerChanges, SendLedger, Sends, SentPayment, StoredSend},
    sync::{StoredChain, StoredTipRelation, VerifiedChain},
};

/// One call resends at most so many transactions, and stops after so many bytes.
const MAXIMUM_RESEND_COUNT: usize = 64;
const MAXIMUM_RESEND_BYTES: usize = 16 * 1024;
/// From this backoff step on, a resend awaits every drawn peer: the fast ones may be dropping the transaction.
const FULL_WINDOW_STEP: u32 = 3;

/// The sends that an attempt checks, and its changes to them. Each method takes the current ledger, which other calls change too.
pub struct SendCheck {
    /// Each id with its stored block.
    pub checked_sends: BTreeMap<Hash, Option<BlockId>>,
    /// No write stores these and no other call sees them, because a query can still bring a claim that discards the attempt's chain.
    changes: LedgerChanges,
}

impl SendCheck {
    /// Moves the sends to the `verified` chain of a sync that began with `stored`, unless another process has
    /// stored a heavier one. Those that are not stable then need a check.
    pub fn new(ledger: &SendLedger, verified: Option<&VerifiedChain>, stored: Option<&StoredChain>) -> Self {
        let mut changes = LedgerChanges::default();
        let checked_sends = changes.add_update(ledger.clone(), |ledger| {
            if let Some(verified) =
                verified.filter(|verified| !ledger.is_heavier_than(Some(verified.chain())))
            {
                let ancestor =
                    stored.filter(|_| verified.stored_tip_relation() == Some(StoredTipRelation::Extended));
                ledger.replace_chain(verified.chain(), ancestor.map(|stored| stored.proof.tip().hash));
                let is_above_tip = |send: &&mut StoredSend| {
                    send.unchecked_block.is_some_and(|block| block.height > verified.tip().height)
                };
                ledger.sends.iter_mut().filter(is_above_tip).for_each(StoredSend::record_orphaning);
            }
            let active_sends = ledger.sends.iter().filter(|send| !send.payment.is_stable);
            active_sends.map(|send| (send.payment.id, send.get_last_block())).collect()
        });
        Self { checked_sends, changes }
    }

    /// Applies the `search_results` of the `verified` chain.
    pub fn apply_search_results(
        &mut self,
        ledger: &SendLedger,
        verified: &VerifiedChain,
        search_results: &SearchResults,
    ) {
        self.changes.add_update(ledger.clone(), |ledger| {
            // Another process may have stored a newer chain or block since the search began.
            if ledger.get_tip_hash() == Some(verified.tip().hash) {
                let is_unchanged = |send: &&mut StoredSend| {
                    self.checked_sends.get(&send.payment.id) == Some(&send.get_last_block())
                };
                ledger
                    .sends
                    .iter_mut()
                    .filter(is_unchanged)
                    .for_each(|send| search_results.update_send(send));
            }
        });
    }

    /// Returns the offer of the sends that are due after the changes so far, and records their attempts in `ledger` too.
    pub fn begin_resends(&mut self, ledger: &mut SendLedger, unix_time: u64) -> Option<Offer> {
        let offer =
            self.changes.add_update(ledger.clone(), |ledger| select_resends(&mut ledger.sends, unix_time))?;
        let offered = ledger.sends.iter_mut().filter(|send| offer.ids.contains(&send.payment.id));
        offered.for_each(|send| send.record_attempt(unix_time));
        Some(offer)
    }

    /// Records the transactions of `offer` that a peer has accepted.
    pub fn record_acceptances(&mut self, ledger: &SendLedger, offer: &Offer) {
        let accepted_ids = offer.list_accepted_ids();
        self.changes.add_update(ledger.clone(), |ledger| {
            let accepted = ledger.sends.iter_mut().filter(|send| accepted_ids.contains(&send.payment.id));
            accepted.for_each(StoredSend::record_acceptance);
        });
    }

    /// Applies the changes, once the attempt's chain is final.
    pub fn commit_changes(&mut self, ledger: &mut SendLedger) {
        std::mem::take(&mut self.changes).apply_to(ledger);
    }

    /// Returns the checked sends that are not stable, and the stable ones that one of `known_sends` lacks. A block among them is on the
    /// `verified` chain and on every newer stored one.
    pub fn describe_sends(
        &self,
        ledger: &SendLedger,
        known_sends: [Option<&KnownStableSends>; 2],
        verified: Option<&VerifiedChain>,
    ) -> Vec<SentPayment> {
        let is_reported = |payment: &SentPayment| {
            (self.checked_sends.contains_key(&payment.id) && !payment.is_stable)
                || known_sends.iter().flatten().any(|known| known.is_unreported(payment))
        };
        let reported = ledger.sends.iter().map(|send| send.payment).filter(is_reported);
        let (ids, mut ledger) = (BTreeSet::from_iter(reported.map(|payment| payment.id)), ledger.clone());
        if let Some(verified) = verified {
            ledger.replace_chain(verified.chain(), None);
        }
        ledger.sends.iter().map(|send| send.payment).filter(|payment| ids.contains(&payment.id)).collect()
    }
}

/// Records an attempt of each due send, those with the fewest attempts first, and returns their offer.
fn select_resends(sends: &mut Sends, unix_time: u64) -> Option<Offer> {
    let mut due: Vec<_> = sends.iter_mut().filter(|send| send.is_resend_due(unix_time)).collect();
    due.sort_by_key(|send| send.backoff_step);
    let (mut transactions, mut byte_count, mut awaits_every_peer) = (Vec::new(), 0, false);
    for send in due.into_iter().take(MAXIMUM_RESEND_COUNT) {
        if byte_count >= MAXIMUM_RESEND_BYTES {
            break;
        }
        byte_count += send.bytes.len();
        send.record_attempt(unix_time);
        awaits_every_peer |= send.backoff_step >= FULL_WINDOW_STEP;
        transactions.push(Transaction(send.bytes.clone()));
    }
    (!transactions.is_empty()).then(|| Offer::new(transactions, awaits_every_peer))
}
