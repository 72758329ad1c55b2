//! The network's part of a send: its offer, with the restarts and the fallback to a newer list.

use std::{future::pending, time::Duration};

use futures_lite::future::or;
use superblock_chain::Hash;
use superblock_wire::{PeerList, Roles};

use super::{
    Flag, NetworkMonitor, Platform, Refusal, SendReport, Session, Wallet, call::MAXIMUM_SUSPENSION_RESTARTS,
    create_generator, queries::Queries,
};
use crate::{
    TrafficBudget,
    peers::draw_peers,
    query::{Offer, OfferRun, QUERY_TIMEOUT, Suspended, UploadPermission},
    state::{ListPublisher, State},
    sync::{Endpoint, UndecidedReason},
};

impl<P: Platform> Wallet<P> {
    /// Runs `offer` for a call that began at the clock reading `start`, and fills in what the peers answered. Returns the
    /// call's deadline, which a suspension renews.
    pub(super) async fn deliver_offer(
        &self,
        offer: &mut Offer,
        request_permission: &(dyn Fn(&[Hash]) -> UploadPermission + Sync),
        report: &mut SendReport,
        start: Duration,
        timeout: Duration,
    ) -> Duration {
        // The bindings rely on this where the runtime has no I/O driver.
        if timeout.is_zero() {
            return start;
        }
        let mut state = self.read_state(timeout).await;
        let rules = self.get_list_rules();
        let mut list = rules.select_list(&state);
        let mut drawn = draw_peers(&list.peers, &mut create_generator());
        let mut has_other_peers = rules.has_shipped_sources(&list);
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
                        && (!prefers_websocket || offer.receipts.is_empty())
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
        report.network_failure = session
            .create_monitor()
            .diagnose_network(self.get_time().saturating_sub(start))
            .filter(|_| offer.receipts.is_empty() && restart_count == 0 && report.reason.is_none());
        deadline
    }

    /// Asks the peers and WebSocket entries of the network file for a newer list than the stored `list`: an
    /// updated app can ship the only live ones. Returns the bytes that this took.
    pub(super) async fn fetch_shipped_list(
        &self,
        state: &mut State,
        list: &PeerList,
        deadline: Duration,
    ) -> u64 {
        let mut session = self.create_session(&[], self.get_list_rules().list_shipped_entries(list));
        let (base, monitor, interruption) = (state.clone(), session.create_monitor(), Flag::default());
        let mut queries = Queries::new(self, &mut session, deadline, &interruption);
        // Otherwise the queries fall back to the entries.
        if self.get_list_rules().list_shipped_peers(list).is_empty() {
            let indexes = queries.session.build_candidate_list().get_websocket_indexes();
            queries.entries.extend(indexes.map(|peer| Endpoint { peer, replica: 0 }));
        }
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
