//! The payments that a follower watches.

use std::{collections::BTreeMap, sync::Arc};

use superblock_chain::Hash;

use super::{process_local::ForkSafeCell, signal::Signal};
use crate::{
    query::{Payment, PaymentEvent, PaymentStatus, ProvenBlock, SearchResults},
    state::BlockId,
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry {
    /// The block in which the wallet believes the payment to be.
    pub(super) block: Option<BlockId>,
    pub(super) proven_block: Option<ProvenBlock>,
    /// `None` before its first update.
    pub(super) status: Option<PaymentStatus>,
}

pub(super) type Entries = BTreeMap<Hash, Entry>;

/// What the updates that the bindings have discarded said only once.
#[derive(Clone, Default)]
struct RestoredUpdate {
    events: Vec<PaymentEvent>,
    send_ids: Vec<Hash>,
    /// Whether the follower has begun a sync for it.
    has_started_sync: bool,
}

#[derive(Clone, Default)]
struct Contents {
    entries: Entries,
    restored: Option<RestoredUpdate>,
}

/// The watched payments of one [`Follower`](crate::wallet::Follower). Clones share them, so another task can
/// change them while the follower waits.
#[derive(Clone, Default)]
pub struct Watchlist(Arc<(ForkSafeCell<Contents>, Signal)>);

impl Watchlist {
    /// Watches the transaction with `id`, and makes the follower sync at once. `last_block` is the block of
    /// a confirmation that the wallet has stored; the follower trusts that it holds the transaction.
    /// A payment that is already watched remains as it is.
    pub fn watch_payment(&self, id: Hash, last_block: Option<BlockId>) {
        let entry = Entry { block: last_block, proven_block: None, status: None };
        self.0.0.apply_update(|contents| _ = contents.entries.entry(id).or_insert(entry));
        self.0.1.notify_all();
    }

    /// Stops watching the transaction with `id`.
    pub fn unwatch_payment(&self, id: &Hash) {
        self.0.0.apply_update(|contents| contents.entries.remove(id));
    }

    /// Makes the follower sync at once. Its next update begins with `events`, and has the sends with `send_ids`.
    #[doc(hidden)]
    pub fn restore_update(&self, events: Vec<PaymentEvent>, send_ids: Vec<Hash>) {
        self.0.0.apply_update(|contents| {
            let restored = contents.restored.get_or_insert_default();
            restored.events.extend_from_slice(&events);
            restored.send_ids.extend(&send_ids);
            restored.has_started_sync = false;
        });
        self.0.1.notify_all();
    }

    /// Returns the entries that a sync searches for, and the sends of the restored update, which it must repeat.
    pub(super) fn begin_sync(&self) -> (Entries, Vec<Hash>) {
        self.0.0.apply_update(|Contents { entries, restored }| {
            let send_ids = restored.as_mut().map(|restored| {
                restored.has_started_sync = true;
                restored.send_ids.clone()
            });
            (entries.clone(), send_ids.unwrap_or_default())
        })
    }

    /// Returns the restored events of the payments that are still watched, or `None` if no update was restored.
    pub(super) fn take_restored_events(&self) -> Option<Vec<PaymentEvent>> {
        self.0.0.apply_update(|Contents { entries, restored }| {
            let mut events = std::mem::take(&mut restored.as_mut()?.events);
            restored.take_if(|restored| restored.has_started_sync);
            events.retain(|event| entries.contains_key(&event.id));
            Some(events)
        })
    }

    /// Returns once a payment has had no update, or an update has been restored.
    pub(super) async fn wait_for_new_payment(&self) {
        loop {
            let change = self.0.1.wait_for_next();
            let needs_sync = self.0.0.apply_update(|Contents { entries, restored }| {
                entries.values().any(|entry| entry.status.is_none())
                    || restored.as_ref().is_some_and(|restored| !restored.has_started_sync)
            });
            if needs_sync {
                return;
            }
            change.await;
        }
    }

    /// Applies the `search_results` of a call about `searched` to the entries that have not changed since.
    /// Returns their payments and events, and whether a status changed.
    pub(super) fn apply_search_results(
        &self,
        searched: &Entries,
        search_results: &SearchResults,
    ) -> (Vec<Payment>, Vec<PaymentEvent>, bool) {
        self.0.0.apply_update(|contents| {
            let (mut payments, mut events, mut has_change) = (Vec::new(), Vec::new(), false);
            for (&id, entry) in
                contents.entries.iter_mut().filter(|(id, entry)| searched.get(id) == Some(entry))
            {
                let (payment, payment_events) = search_results.track_payment(id, &mut entry.block);
                events.extend(payment_events);
                let is_stored = |proven: &ProvenBlock| entry.block == Some(proven.confirmation.block.into());
                entry.proven_block = entry
                    .block
                    .and_then(|block| search_results.find_block(block))
                    .or(entry.proven_block.filter(is_stored));
                has_change |= entry.status.replace(payment.status) != Some(payment.status);
                payments.push(payment);
            }
            (payments, events, has_change)
        })
    }
}
