//! Sending a transaction. It needs no sync.

use std::{future::pending, pin::pin, time::Duration};

use superblock_chain::{Hash, Transaction};
use superblock_client_core::{TrafficBudget, peers::draw_peers, query::Suspended, sync::Endpoint};
use superblock_wire::PeerList;

use super::{
    Client, MAXIMUM_SUSPENSION_RESTARTS,
    offer::Offer,
    queries::{QUERY_TIMEOUT, Queries},
};
use crate::{
    ClientError, Refusal, SendReport, SendStatus,
    environment::create_generator,
    io::Session,
    report::draw_retry_delay,
    state::{ListPublisher, Sends, State},
};

/// A first attempt can return "not sent" until so long after its timeout.
const DISCARD_MARGIN_SECONDS: u64 = 3;

/// Returns the id of the transaction with `bytes`, without the network.
pub fn compute_transaction_id(bytes: &[u8]) -> Hash {
    Transaction(bytes.to_vec()).compute_id()
}

impl Client {
    /// Stores the transaction with `bytes`, and offers it to 8 random peers, and to further ones until more
    /// than half of that number accept it. Sending the same bytes again is safe.
    ///
    /// Unless the status is [`SendStatus::NotSent`], the transaction can be mined, and later calls resend it
    /// until it is confirmed or withdrawn. That also holds after a cancellation, once the future has been polled:
    /// dropping it waits until the transaction is stored.
    ///
    /// Fails, before anything is sent or stored, if the transaction is empty, has more than 16 KiB, or is known to be
    /// new and cannot be stored.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        self.send_with_cancellation(bytes, timeout, || false).await
    }

    /// Like [`Self::send`], for a caller that drops the future once `is_cancelled` holds. The app can withdraw the
    /// transaction between its cancellation and the first write, so a cancelled call undoes no withdrawal.
    /// A caller that keeps polling gets the report of a send that was withdrawn just after its first write.
    #[doc(hidden)]
    pub async fn send_with_cancellation(
        &self,
        bytes: &[u8],
        timeout: Duration,
        is_cancelled: impl Fn() -> bool + Send + 'static,
    ) -> Result<SendReport, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        let (id, start) = (transaction.compute_id(), self.get_time());
        let (deadline, unix_time) = (start.saturating_add(timeout), self.get_unix_time());
        let discard_deadline =
            unix_time.saturating_add(timeout.as_secs()).saturating_add(DISCARD_MARGIN_SECONDS);
        let (stored_bytes, state_file) = (bytes.to_vec(), self.state_file.clone());
        let store = move |sends: &mut Sends| {
            let has_evicted_withdrawal = || {
                sends.may_be_evicted(id)
                    && state_file.as_ref().is_some_and(|file| file.has_withdrawal_record(id))
            };
            if is_cancelled() && (sends.is_withdrawn(id) || has_evicted_withdrawal()) {
                return Ok(());
            }
            sends.begin_attempt(id, stored_bytes.clone(), unix_time, Some(discard_deadline))
        };
        // An error permits another payment, so it is none if an earlier attempt has left, or a later call can make one.
        let mut save_error = match self.update_sends(deadline, store).await.flatten() {
            Err(error) if self.is_unsent(id) => return Err(error),
            result => result.err(),
        };
        // The first poll must not discard the transaction: the bindings store one with a call that is already cancelled.
        tokio::task::yield_now().await;
        let mut offer = Offer::new(vec![transaction], false);
        let mut may_transmit = true;
        if save_error.is_some() {
            self.stage_update(|ledger| {
                offer.is_stored = ledger.sends.iter().any(|send| send.payment.id == id);
                may_transmit = ledger.sends.has_record(id) && !ledger.sends.is_discardable(id, unix_time);
            });
        }
        let mut report = SendReport::new(id);
        if may_transmit {
            self.deliver_offer(&mut offer, &mut report, start, timeout).await;
        }
        if save_error.is_none()
            && !offer.is_transmitted
            && self.discard_send(bytes, deadline, discard_deadline)
        {
            report.status = SendStatus::NotSent;
        } else {
            let (is_saved, is_accepted) = (save_error.is_none(), report.accepted_peer_count > 0);
            if is_saved && !self.stage_update(|ledger| ledger.sends.has_record(id)) {
                // An older copy has replaced the file during the attempt.
                save_error = self.restore_send(bytes, deadline).err();
            }
            report.status =
                self.stage_update(|ledger| ledger.sends.finish_attempt(id, is_saved, is_accepted));
            save_error = save_error.or(self.update_sends(deadline, |_| ()).await.err());
        }
        report.state_recovery = self.take_state_recovery(deadline);
        report.save_error = save_error.map(|error| error.to_string());
        report.retry_after = (report.accepted_peer_count == 0).then(draw_retry_delay);
        report.elapsed = self.get_time().saturating_sub(start);
        Ok(report)
    }

    /// Returns whether the transaction with `bytes` has been removed durably by the Unix time `discard_deadline`.
    /// It blocks, because a call that is cancelled must leave the transaction stored.
    fn discard_send(&self, bytes: &[u8], deadline: Duration, discard_deadline: u64) -> bool {
        let (id, unix_time) = (compute_transaction_id(bytes), self.get_unix_time());
        match self
            .update_sends_blocking(deadline, |sends| unix_time <= discard_deadline && sends.discard_send(id))
        {
            Ok(false) => false,
            Ok(true) if self.get_unix_time() <= discard_deadline => true,
            // The removal is not durable, or another process has had time to transmit the transaction.
            _ => {
                let _ = self.restore_send(bytes, deadline);
                false
            }
        }
    }

    /// Stores the transaction with `bytes` as not discardable, if the state has no record of it.
    fn restore_send(&self, bytes: &[u8], deadline: Duration) -> Result<(), ClientError> {
        let (id, unix_time) = (compute_transaction_id(bytes), self.get_unix_time());
        self.update_sends_blocking(deadline, |sends| {
            if sends.has_record(id) {
                Ok(())
            } else {
                sends.begin_attempt(id, bytes.to_vec(), unix_time, None)
            }
        })?
    }

    /// Undoes a [`SendStatus::NotSent`] for `bytes` that the app has not seen, unless it has withdrawn the transaction.
    #[doc(hidden)]
    pub fn restore_discarded_send(&self, bytes: &[u8], timeout: Duration) -> Result<(), ClientError> {
        Transaction(bytes.to_vec()).check_size().map_err(ClientError::Transaction)?;
        self.restore_send(bytes, self.get_time().saturating_add(timeout))
    }

    /// Returns whether the state shows that the transaction with `id` has never left, and that no call can transmit it.
    fn is_unsent(&self, id: Hash) -> bool {
        self.state_file.as_ref().is_some_and(|state_file| state_file.is_unsent(id))
    }

    /// Returns the report of a send of `bytes` that `cause` has kept from starting, or `None` if that may be an error.
    #[doc(hidden)]
    pub fn describe_unstarted_send(&self, bytes: &[u8], cause: String) -> Option<SendReport> {
        let id = compute_transaction_id(bytes);
        let (save_error, retry_after) = (Some(cause), Some(draw_retry_delay()));
        (!self.is_unsent(id)).then(|| SendReport { save_error, retry_after, ..SendReport::new(id) })
    }

    /// Runs `offer` for a call that began at the clock reading `start`, and fills in what the peers answered.
    async fn deliver_offer(
        &self,
        offer: &mut Offer,
        report: &mut SendReport,
        start: Duration,
        timeout: Duration,
    ) {
        let mut state = self.read_state(timeout).await;
        let list = self.select_list(&state);
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let mut has_other_peers =
            list.version > 0 && self.network.peers.iter().any(|peer| !list.peers.contains(peer));
        let (mut deadline, mut restart_count) = (start.saturating_add(timeout), 0);
        let budget = TrafficBudget::default();
        let session = loop {
            let mut session = Session::new(&self.network.consensus, &drawn, self.options.environment.clone());
            session.budget = budget.clone();
            let (monitor, portal_probe) = (session.create_monitor(), session.probe_portal());
            let mut queries = Queries::new(self, &mut session, &[], deadline).with_memory(&state.peer_memory);
            let network_change = pin!(self.network_change.notified());
            let list_fallback = async {
                self.sleep_until(deadline - QUERY_TIMEOUT.min(timeout / 4)).await;
                if monitor.has_answer() {
                    pending().await
                }
            };
            let result = tokio::select! {
                biased;
                () = network_change => None,
                result = queries.run_offer(offer) => Some(result),
                never = portal_probe => match never {},
                () = monitor.wait_for_failure() => Some(Ok(())),
                () = list_fallback, if has_other_peers => Some(Ok(())),
            };
            if !queries.slow_peers.is_empty() {
                self.save_changes(deadline, move |state| queries.record_slow_peers(&mut state.peer_memory))
                    .await;
            }
            report.byte_count += session.count_bytes();
            let group_size = self.options.sync.peer_count.min(session.list_candidates().len());
            match result {
                None => {}
                Some(Err(Suspended)) if restart_count < MAXIMUM_SUSPENSION_RESTARTS => {
                    restart_count += 1;
                    deadline = self.renew_deadline(deadline, timeout);
                }
                Some(Ok(())) if has_other_peers && 2 * offer.count_acceptances() <= group_size => {
                    has_other_peers = false;
                    report.byte_count += self.fetch_shipped_list(&mut state, &list, deadline).await;
                    let PeerList { version, peers, .. } = self.select_list(&state);
                    if version == list.version {
                        break session;
                    }
                    // The earlier peers keep their indexes, under which `offer` has their receipts.
                    let keys =
                        session.list_candidates().into_iter().map(|candidate| candidate.key).enumerate();
                    let delisted = keys.filter(|(_, key)| peers.iter().all(|peer| peer.key != *key));
                    offer.delisted_peers = delisted.map(|(index, _)| index).collect();
                    let added = draw_peers(&peers, &mut create_generator());
                    drawn.extend(added.into_iter().filter(|peer| !list.peers.contains(peer)));
                }
                Some(_) => break session,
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
            .filter(|_| offer.receipts.is_empty() && restart_count == 0);
    }

    /// Asks the peers of the network file for a newer list than the stored `list`, as an undecided sync does: an
    /// updated app can ship the only live ones. Returns the bytes that this took.
    async fn fetch_shipped_list(&self, state: &mut State, list: &PeerList, deadline: Duration) -> u64 {
        let mut session = Session::new(&self.network.consensus, &[], self.options.environment.clone());
        let (base, monitor) = (state.clone(), session.create_monitor());
        let mut queries = Queries::new(self, &mut session, &[], deadline);
        tokio::select! {
            _ = queries.update_list(state, list, false) => {}
            () = monitor.wait_for_failure() => {}
        }
        let publisher = ListPublisher::from_network(&self.network);
        self.save_changes(deadline, |current| current.merge_changes(&base, state, publisher)).await;
        session.count_bytes()
    }

    /// Waits for a running call only if there is no state file.
    async fn read_state(&self, timeout: Duration) -> State {
        if let Some(state_file) = &self.state_file {
            return state_file.read_latest_state();
        }
        self.lock_state_cache(timeout / 2)
            .await
            .map(|state_cache| state_cache.state.clone())
            .unwrap_or_default()
    }

    /// Does nothing during another call, and ignores errors: the next send then learns the same again.
    async fn save_changes(&self, deadline: Duration, change: impl FnOnce(&mut State)) {
        if let Ok(mut state_cache) = self.get_state_cache().try_lock()
            && state_cache.load_state(self.state_file.as_deref()).is_ok()
        {
            change(&mut state_cache.state);
            let _ = self.save_state(&mut state_cache, deadline).await;
        }
    }
}
