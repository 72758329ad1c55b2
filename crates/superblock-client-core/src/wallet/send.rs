//! Sending a transaction. It needs no sync.

use std::{future::pending, time::Duration};

use futures_lite::future::{or, zip};
use superblock_chain::{Hash, Transaction};
use superblock_wire::{PeerList, Roles};

use super::{
    ClientError, Flag, NetworkMonitor, Platform, Refusal, SendReport, Session, Wallet,
    call::MAXIMUM_SUSPENSION_RESTARTS, create_generator, queries::Queries, report::draw_retry_delay,
};
use crate::{
    TrafficBudget,
    peers::draw_peers,
    query::{Offer, OfferRun, QUERY_TIMEOUT, Suspended, UploadPermission},
    state::{ListPublisher, SendStatus, Sends, State},
    sync::{Endpoint, UndecidedReason},
};

/// The optional settings of one send. Fields are added over time, so end each literal with `..SendOptions::default()`.
#[derive(Clone, Copy, Debug, Default)]
pub struct SendOptions {
    /// States that these bytes were never given to `send`, on any device. Only then can the status be
    /// [`SendStatus::NotSent`]. The transaction is stored when a peer is ready for it or the call is cancelled, so after
    /// a crash, send it again without this.
    pub is_first_attempt: bool,
}

/// Calls its function when it is dropped.
struct CancellationGuard<F: FnMut()>(Option<F>);

impl<F: FnMut()> Drop for CancellationGuard<F> {
    fn drop(&mut self) {
        self.0.iter_mut().for_each(|on_cancel| on_cancel());
    }
}

/// Returns the id of the transaction with `bytes`, without the network.
pub fn compute_transaction_id(bytes: &[u8]) -> Hash {
    Transaction(bytes.to_vec()).compute_id()
}

impl<P: Platform> Wallet<P> {
    /// Stores the transaction with `bytes`, and offers it to 8 random peers, and to further ones until more
    /// than half of that number accept it. Sending the same bytes again is safe.
    ///
    /// The transaction can be mined, and later calls resend it until it is confirmed or withdrawn. That also holds after
    /// a cancellation, once the future has been polled: dropping it waits until the transaction is stored. Nothing
    /// leaves before that, and a withdrawn transaction is neither stored nor transmitted.
    ///
    /// Fails only if the transaction is empty or has more than 16 KiB.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        self.send_with_options(bytes, timeout, SendOptions::default()).await
    }

    /// Like [`Self::send`]. A first attempt also fails if it cannot be stored. After that error, as after
    /// [`SendStatus::NotSent`], the transaction has not left, and no call will transmit it.
    pub async fn send_with_options(
        &self,
        bytes: &[u8],
        timeout: Duration,
        SendOptions { is_first_attempt }: SendOptions,
    ) -> Result<SendReport, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        let (id, start) = (transaction.compute_id(), self.get_time());
        let (deadline, unix_time, bytes) =
            (start.saturating_add(timeout), self.get_unix_time(), bytes.to_vec());
        let store = move |sends: &mut Sends| Ok(sends.begin_attempt(id, &bytes, unix_time)?);
        let (mut offer, mut report) = (Offer::new(vec![transaction], false), SendReport::new(id));
        // `None` if no write was attempted.
        let write_result = if is_first_attempt {
            // A transaction that is `NotSent` is never in the state, so no other process and no backup can resend it.
            let mut guard = CancellationGuard(Some(|| self.update_sends_now(deadline, store.clone())));
            let [write_request, write_end, delivery_end] = [(); 3].map(|()| Flag::default());
            let request_permission = |ids: &[Hash]| {
                write_request.set();
                if write_end.is_set() { self.check_upload(ids) } else { UploadPermission::Pending }
            };
            let delivery = async {
                self.deliver_offer(&mut offer, &request_permission, &mut report, start, timeout).await;
                delivery_end.set();
                offer.is_transmitted
            };
            let write = async {
                or(write_request.wait_until_set(), delivery_end.wait_until_set()).await;
                guard.0 = None;
                write_request.is_set().then_some(())?;
                let result = self.update_sends(deadline, store.clone()).await.flatten();
                write_end.set();
                Some(result)
            };
            match zip(delivery, write).await {
                (false, Some(Err(error))) if self.is_absent(id) => return Err(error),
                (_, write_result) => write_result,
            }
        } else {
            let write_result = self.update_sends(deadline, store).await.flatten();
            if self.stage_update(|ledger| ledger.sends.find_send(id).is_some()) {
                self.deliver_offer(&mut offer, &|ids| self.check_upload(ids), &mut report, start, timeout)
                    .await;
            }
            Some(write_result)
        };
        let is_accepted = report.accepted_peer_count > 0;
        report.status = self.stage_update(|ledger| {
            report.is_withdrawn = ledger.sends.is_withdrawn(id);
            match ledger.sends.find_send(id) {
                Some(send) => {
                    is_accepted.then(|| send.record_acceptance());
                    send.payment.status
                }
                None if is_accepted => SendStatus::Pending,
                None if write_result.is_none() && !report.is_withdrawn => SendStatus::NotSent,
                None => SendStatus::Unknown,
            }
        });
        if let Some(write_result) = write_result {
            let final_result = self.update_sends(deadline, |_| ()).await;
            report.save_error = write_result.and(final_result).err().map(|error| error.to_string());
        }
        report.state_recovery = self.update_notices(deadline, |ledger| ledger.state_recovery.take());
        report.retry_after = (!is_accepted && !report.is_withdrawn)
            .then(|| report.retry_after.unwrap_or_else(draw_retry_delay));
        report.elapsed = self.get_time().saturating_sub(start);
        Ok(report)
    }

    /// Returns whether the state is readable and has no record of `id`. A write that fails can have taken effect.
    fn is_absent(&self, id: Hash) -> bool {
        self.read_ledger()
            .is_ok_and(|mut ledger| ledger.sends.find_send(id).is_none() && !ledger.sends.is_withdrawn(id))
    }

    /// Runs `offer` for a call that began at the clock reading `start`, and fills in what the peers answered.
    async fn deliver_offer(
        &self,
        offer: &mut Offer,
        request_permission: &(dyn Fn(&[Hash]) -> UploadPermission + Sync),
        report: &mut SendReport,
        start: Duration,
        timeout: Duration,
    ) {
        // The bindings rely on this where the runtime has no I/O driver.
        if timeout.is_zero() {
            return;
        }
        let mut state = self.read_state(timeout).await;
        let rules = self.get_list_rules();
        let mut list = rules.select_list(&state);
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let mut has_other_peers = !rules.list_shipped_peers(&list).is_empty();
        let (mut deadline, mut restart_count) = (start.saturating_add(timeout), 0);
        let budget = TrafficBudget::new(self.tickets.clone());
        let session = loop {
            let mut session = self.platform.create_session(
                &self.network.consensus,
                &drawn,
                &Roles { entries: list.roles.list_websocket_entries(), ..Roles::default() },
                budget.clone(),
            );
            let interruption = Flag::default();
            let (monitor, portal_probe) = (session.create_monitor(), session.probe_portal());
            let mut queries = Queries::new(self, &mut session, deadline, &interruption).with_state(&state);
            let mut peers = queries.select_peers(&[], &state.peer_memory);
            // Delisted peers keep their indexes, under which `offer` has their receipts.
            peers
                .eligible_peers
                .retain(|peer| list.peers.iter().any(|listed| listed.key == queries.session.get_key(*peer)));
            let list_fallback = async {
                self.sleep_until(deadline - QUERY_TIMEOUT.min(timeout / 4)).await;
                if !has_other_peers || monitor.has_answer() {
                    pending().await
                }
            };
            let run_offer = async {
                let mut run = OfferRun::new(offer, &peers, request_permission);
                queries.run_handler(&mut run).await.map(|outcome| outcome.retry_after)
            };
            let abort_offer = async {
                or(async { match portal_probe.await {} }, or(monitor.wait_for_failure(), list_fallback))
                    .await;
                Ok(None)
            };
            let result = interruption
                .set_on_event(self.network_change.wait_for_next(), or(run_offer, abort_offer))
                .await;
            report.queued_duration += queries.queued_duration;
            let prefers_websocket = !offer.entries.is_empty();
            let has_new_carrier = !offer.receipts.is_empty() && prefers_websocket != state.prefers_websocket;
            if has_new_carrier || !queries.slow_keys.is_empty() {
                let update_state = move |state: &mut State| {
                    queries.record_slow_peers(&mut state.peer_memory);
                    state.prefers_websocket =
                        if has_new_carrier { prefers_websocket } else { state.prefers_websocket };
                };
                self.save_changes(deadline, update_state).await;
            }
            report.byte_count += session.count_bytes();
            let group_size = self.options.sync.peer_count.min(session.build_candidate_list().peers.len());
            match result {
                Err(Suspended) if !session.has_been_suspended() => {}
                Err(Suspended) if restart_count < MAXIMUM_SUSPENSION_RESTARTS => {
                    restart_count += 1;
                    deadline = self.renew_deadline(deadline, timeout);
                }
                Ok(Some(retry_after)) if offer.receipts.is_empty() => {
                    (report.reason, report.retry_after) =
                        (Some(UndecidedReason::Overloaded), Some(retry_after));
                    break session;
                }
                Ok(_)
                    if has_other_peers
                        && !prefers_websocket
                        && 2 * offer.count_acceptances() <= group_size =>
                {
                    has_other_peers = false;
                    report.byte_count += self.fetch_shipped_list(&mut state, &list, deadline).await;
                    let old_list = std::mem::replace(&mut list, rules.select_list(&state));
                    if list.version == old_list.version {
                        break session;
                    }
                    let added = draw_peers(&list.peers, &mut create_generator());
                    drawn.extend(added.into_iter().filter(|peer| !old_list.peers.contains(peer)));
                }
                _ => break session,
            }
        };
        let refusals = offer.receipts.iter().filter_map(|(&peer, receipts)| {
            Some(Refusal {
                reason: receipts[0].err()?,
                peer: session.get_address(Endpoint { peer, replica: 0 }).clone(),
            })
        });
        report.refusals = refusals.collect();
        (report.asked_peer_count, report.accepted_peer_count) =
            (offer.asked_peers.len(), offer.count_acceptances());
        report.network_failure = session
            .create_monitor()
            .diagnose_network(self.get_time().saturating_sub(start))
            .filter(|_| offer.receipts.is_empty() && restart_count == 0 && report.reason.is_none());
    }

    /// Asks the peers of the network file for a newer list than the stored `list`, as an undecided sync does: an
    /// updated app can ship the only live ones. Returns the bytes that this took.
    async fn fetch_shipped_list(&self, state: &mut State, list: &PeerList, deadline: Duration) -> u64 {
        let mut session = self.create_session(&[], Vec::new());
        let (base, monitor, interruption) = (state.clone(), session.create_monitor(), Flag::default());
        let mut queries = Queries::new(self, &mut session, deadline, &interruption);
        let trigger = queries.draw_shipped_sources(list, &[]);
        or(async { _ = queries.update_list(state, trigger).await }, monitor.wait_for_failure()).await;
        let publisher = ListPublisher::from_network(&self.network);
        self.save_changes(deadline, |current| current.merge_changes(&base, state, publisher)).await;
        session.count_bytes()
    }

    /// Waits for a running call only if there is no state file.
    async fn read_state(&self, timeout: Duration) -> State {
        if let Some(store) = &self.store {
            return store.read_latest_state();
        }
        self.lock_state_cache(timeout / 2)
            .await
            .map(|state_cache| state_cache.state.clone())
            .unwrap_or_default()
    }

    /// Does nothing during another call, and ignores errors: the next send then learns the same again.
    async fn save_changes(&self, deadline: Duration, change: impl FnOnce(&mut State)) {
        if let Some(mut state_cache) = self.get_state_cache().try_lock()
            && state_cache.load_state(self.store.as_deref()).is_ok()
        {
            change(&mut state_cache.state);
            let _ = self.save_state(&mut state_cache, deadline).await;
        }
    }
}
