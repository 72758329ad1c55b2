//! The last carrier of the search: hellos by WebSocket, while no machine answers by UDP or TCP.
//!
//! Behind a firewall no peer can replace a faulty entry. So a call that lasts greets further machines, and keeps
//! using a rejected one while it has no other.

use std::{ops::Range, time::Duration};

use rand::{Rng, seq::SliceRandom};
use superblock_verifier::{Endpoint, RequestId};

use super::EntrySearch;
use crate::{
    candidates::CandidateList,
    entry_order::EntryOrder,
    requests::{Carrier, PlainRequest, Protocol, RequestTable},
    scheduler::{Requester, Scheduler},
};

/// The silence of the other carriers before the first hello. It allows a lost datagram, and then a connection at 200 ms.
const FALLBACK_DELAY: Duration = Duration::from_millis(900);
/// The time from the first hello to the next, and the same after a failure. Both double with each hello.
const HELLO_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(8);
/// The most open hellos, the most machines that a call uses, and the most entries that get a transaction.
pub(crate) const WEBSOCKET_MACHINE_LIMIT: usize = 3;

/// When a call first tries a WebSocket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WebSocketUse {
    /// After the other carriers have been silent for about a second, or have failed.
    #[default]
    Fallback,
    /// At once, because the last call has reached nothing else. The other carriers are still tried.
    Preferred,
    /// At once, and no other machine is tried as the entry or gets a query, as in a browser.
    Exclusive,
}

/// The hellos by WebSocket. Its times are link times.
#[derive(Debug, Default)]
pub(crate) struct Fallback {
    usage: WebSocketUse,
    /// The next to ask is the first. The keys are in random order.
    machines: Vec<Endpoint>,
    hello_ids: Vec<RequestId>,
    hello_count: u32,
    failure_count: usize,
    sent_at: Duration,
    /// The further peers that get a hello over TCP with the first one by WebSocket.
    peer_hello_count: usize,
}

impl Fallback {
    /// Takes the WebSocket entries of `table`. With the first of them, `peer_hello_count` further peers get a hello over TCP.
    pub(crate) fn new(
        table: &RequestTable,
        usage: WebSocketUse,
        peer_hello_count: usize,
        generator: &mut impl Rng,
    ) -> Self {
        let mut machines = Vec::new();
        for (peer, replica_count) in table.list_websocket_entries() {
            let mut replicas = Vec::from_iter(0..replica_count);
            replicas.shuffle(generator);
            let rank: u32 = generator.random();
            machines
                .extend(replicas.into_iter().enumerate().map(|(turn, replica)| (turn, rank, peer, replica)));
        }
        machines.sort_unstable();
        let machines = machines.into_iter().map(|(.., peer, replica)| Endpoint { peer, replica }).collect();
        Self { usage, machines, peer_hello_count, ..Self::default() }
    }

    /// Returns whether a WebSocket may still work although the other carriers have failed.
    pub(super) fn may_succeed(&self) -> bool {
        self.failure_count < self.machines.len().min(WEBSOCKET_MACHINE_LIMIT)
    }

    pub(super) fn is_active(&self, table: &RequestTable) -> bool {
        !self.machines.is_empty() && !table.has_direct_answer()
    }

    /// Returns whether a further machine may admit the call sooner than those that have given tickets.
    pub(super) fn has_unasked_machine(&self, table: &RequestTable) -> bool {
        self.is_active(table)
            && (self.hello_count as usize) <= WEBSOCKET_MACHINE_LIMIT
            && self.machines.iter().any(|endpoint| table.get_machine(*endpoint).greeting.is_none())
    }
}

/// Returns the silence of the other carriers after which the WebSocket is tried.
pub(crate) fn compute_fallback_delay(scheduler: &Scheduler) -> Duration {
    FALLBACK_DELAY + 2 * scheduler.profile().minimum_timeout
}

impl EntrySearch {
    /// Adds the last carrier.
    pub(crate) fn with_fallback(mut self, fallback: Fallback, generator: &mut impl Rng) -> Self {
        if fallback.usage == WebSocketUse::Exclusive {
            self.order = EntryOrder::new(&CandidateList::default(), generator);
        }
        Self { fallback, ..self }
    }

    /// Records that the name of `peer` has resolved to `replica_count` machines. They are asked before any is asked again.
    pub(crate) fn add_replicas(&mut self, peer: usize, replica_count: usize) {
        self.order.add_replicas(peer, replica_count);
        let Fallback { machines, hello_count, .. } = &mut self.fallback;
        let known_count = machines.iter().filter(|endpoint| endpoint.peer == peer).count();
        let replicas: Range<usize> = if known_count > 0 { known_count..replica_count } else { 0..0 };
        let index = machines.len().saturating_sub(*hello_count as usize);
        machines.splice(index..index, replicas.map(|replica| Endpoint { peer, replica }));
    }

    /// Returns whether the call can reach only the WebSocket entries, as far as it knows.
    pub(crate) fn reaches_only_websockets(&self, table: &RequestTable) -> bool {
        self.fallback.usage == WebSocketUse::Exclusive || table.has_only_websocket_answers()
    }

    /// Returns whether any WebSocket entry may still answer, and whether one has answered and is ready.
    pub(crate) fn check_websockets(&self, table: &RequestTable) -> (bool, bool) {
        (
            self.fallback.may_succeed(),
            self.fallback.machines.iter().any(|endpoint| is_ready(table, *endpoint)),
        )
    }

    /// Returns the next few WebSocket machines that have answered no hello.
    pub(crate) fn list_unheard_websockets(&self, table: &RequestTable) -> impl Iterator<Item = Endpoint> {
        let machines = self.fallback.machines.iter().copied();
        machines
            .filter(|endpoint| table.get_machine(*endpoint).greeting.is_none())
            .take(WEBSOCKET_MACHINE_LIMIT)
    }

    /// Returns the machines that can replace the peers for queries, one for each key and the answering ones first.
    pub(crate) fn list_query_entries(&self, table: &RequestTable) -> Vec<Endpoint> {
        let (mut machines, mut entries) = (self.fallback.machines.clone(), Vec::<Endpoint>::new());
        machines.sort_by_key(|endpoint| (!is_ready(table, *endpoint), self.is_rejected(*endpoint)));
        for endpoint in machines {
            if entries.len() < WEBSOCKET_MACHINE_LIMIT && entries.iter().all(|own| own.peer != endpoint.peer)
            {
                entries.push(endpoint);
            }
        }
        entries
    }

    /// Updates the rejections of listed entries, and sends the hello by WebSocket that is due. Each step of a call must run it.
    pub(crate) fn update_fallback(&mut self, requester: &mut impl Requester, scheduler: &mut Scheduler) {
        let (table, protocol) = requester.split_mut();
        // An entry that drains its machine says so too.
        for (&endpoint, machine) in table.machines() {
            let is_listed = table.is_websocket(endpoint) || self.order.is_listed_entry(endpoint);
            if is_listed && machine.greeting.is_some_and(|greeting| greeting.is_catching_up) {
                self.reject_entry(endpoint);
            }
        }
        if !self.fallback.is_active(table) {
            return self.cancel_fallback(requester);
        }
        if self.list_entries(table, protocol.timeouts_mut()).next().is_none() {
            self.rejected_machines
                .retain(|endpoint| !table.is_websocket(*endpoint) || !is_ready(table, *endpoint));
        }
        let is_delayed = self.fallback.usage == WebSocketUse::Fallback && !self.are_peers_unreachable(table);
        let first_time = compute_fallback_delay(scheduler) * u32::from(is_delayed);
        self.send_websocket_hello(requester, scheduler, first_time);
    }

    /// Sends the hello that is due, and the first one no sooner than `first_time`.
    ///
    /// A hello over TCP precedes it. After an outage, the earlier connects wait for the kernel's backoff, so a new WebSocket
    /// would otherwise answer first although the peers are reachable.
    pub(crate) fn send_websocket_hello(
        &mut self,
        requester: &mut impl Requester,
        scheduler: &mut Scheduler,
        first_time: Duration,
    ) {
        let ((table, protocol), fallback) = (requester.split_mut(), &mut self.fallback);
        fallback.hello_ids.retain(|id| table.entries().contains_key(id));
        for id in Vec::from_iter(fallback.hello_ids.extract_if(.., |id| table.entries()[id].has_failed())) {
            fallback.failure_count += usize::from(table.is_websocket(table.entries()[&id].endpoint));
            table.cancel(protocol, id);
        }
        let ready_count = fallback.machines.iter().filter(|endpoint| is_ready(table, **endpoint)).count();
        let index = fallback.machines.iter().position(|endpoint| !is_ready(table, *endpoint));
        let Some(index) = index.filter(|_| ready_count < WEBSOCKET_MACHINE_LIMIT) else { return };
        let is_pending = fallback.hello_ids.iter().any(|id| table.is_websocket(table.entries()[id].endpoint));
        // A proxy lengthens each wait for an answer by twice its `minimum_timeout`.
        let interval = match is_pending || ready_count > 0 {
            true => HELLO_INTERVAL + 2 * scheduler.profile().minimum_timeout,
            false => RETRY_DELAY,
        };
        let time = fallback.hello_count.checked_sub(1).map_or(first_time, |exponent| {
            fallback.sent_at + (interval * (1 << exponent.min(8))).min(LONGEST_INTERVAL)
        });
        if !scheduler.is_due(protocol.timeouts_mut(), time) {
            return;
        }
        // A hello over TCP ends with the one by WebSocket that follows it.
        let group_size = 1 + usize::from(fallback.usage != WebSocketUse::Exclusive);
        if fallback.hello_ids.len() > group_size * WEBSOCKET_MACHINE_LIMIT {
            fallback.hello_ids.drain(..group_size).for_each(|id| table.cancel(protocol, id));
        }
        let mut endpoints = vec![fallback.machines.remove(index)];
        fallback.machines.push(endpoints[0]);
        let (is_first, now) = (fallback.hello_count == 0, protocol.timeouts_mut().clock().now());
        (fallback.hello_count, fallback.sent_at) = (fallback.hello_count + 1, now);
        scheduler.wake_at(now + HELLO_INTERVAL);
        // The other hellos end with the admission, which a near entry can give before a distant peer answers.
        if is_first && !table.has_direct_answer() {
            if self.fallback.usage == WebSocketUse::Preferred {
                endpoints.extend(self.list_candidates(2, |_| true).pop());
            }
            let peers =
                self.list_candidates(self.fallback.peer_hello_count, |peer| !endpoints.contains(&peer));
            endpoints = [peers, endpoints].concat();
        } else if table.list_answering_machines().next().is_none() {
            endpoints = [self.list_candidates(1, |_| true), endpoints].concat();
        }
        if endpoints.len() == 1 && ready_count == 0 {
            let machine =
                list_connecting_machines(table).max_by_key(|own| table.get_machine(*own).answered_at);
            endpoints = machine.into_iter().chain(endpoints).collect();
        }
        for endpoint in endpoints {
            let hello = PlainRequest::Hello { wait_limit: None, witnesses: Default::default() };
            let id = table.insert_plain(protocol.timeouts_mut(), endpoint, hello, self.uses_datagrams);
            self.fallback.hello_ids.push(id);
            table.send(protocol, id, Carrier::Stream);
        }
    }

    /// Ends the hellos of [`Self::send_websocket_hello`].
    pub(crate) fn cancel_fallback(&mut self, requester: &mut impl Requester) {
        let (table, protocol) = requester.split_mut();
        self.fallback.hello_ids.drain(..).for_each(|id| table.cancel(protocol, id));
    }
}

/// Returns the machines, other than WebSocket entries, to which a connect is pending.
pub(crate) fn list_connecting_machines(table: &RequestTable) -> impl Iterator<Item = Endpoint> {
    let entries = table.entries().values().filter(|entry| !table.is_websocket(entry.endpoint));
    entries
        .filter(|entry| entry.get_stream_activity().is_some_and(|(_, is_connected)| !is_connected))
        .map(|entry| entry.endpoint)
}

fn is_ready(table: &RequestTable, endpoint: Endpoint) -> bool {
    table.get_machine(endpoint).greeting.is_some_and(|greeting| !greeting.is_catching_up)
}
