//! The search for an entry by WebSocket, the last carrier. It runs beside the [`EntrySearch`] until any other machine answers.
//!
//! Behind a firewall no peer can replace a faulty entry. So a call that lasts greets further machines, and keeps
//! using a rejected one while it has no other. See `journal/entries.md`.

use std::{collections::BTreeSet, ops::Range, sync::LazyLock, time::Duration};

use rand::{Rng, seq::SliceRandom};
use superblock_verifier::{Endpoint, RequestId};

use crate::{
    candidates::CandidateList,
    entries::{Admission, EntrySearch},
    requests::{PlainRequest, Protocol, RequestTable},
    scheduler::{Need, Priority, Requester, Scheduler},
};

/// The silence of the other carriers before the first hello. It allows a lost datagram, and then a connection at 200 ms.
const FALLBACK_DELAY: Duration = Duration::from_millis(900);
/// The time from the first hello to the next, and the same after a failure. Both double with each hello.
const HELLO_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const LONGEST_INTERVAL: Duration = Duration::from_secs(8);
/// The most open hellos, the most machines that a call uses, and the most entries that get a transaction.
const MACHINE_LIMIT: usize = 3;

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

/// Its times are link times.
#[derive(Debug)]
pub(crate) struct WebSocketSearch {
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

impl WebSocketSearch {
    pub(crate) fn new(table: &RequestTable, usage: WebSocketUse, generator: &mut impl Rng) -> Self {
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
        Self {
            usage,
            machines,
            hello_ids: Vec::new(),
            hello_count: 0,
            failure_count: 0,
            sent_at: Duration::ZERO,
            peer_hello_count: 0,
        }
    }

    /// Greets further peers with the first entry. Otherwise two dead peers would leave a send to an entry, which can drop it.
    pub(crate) fn with_peer_hellos(self) -> Self {
        Self { peer_hello_count: MACHINE_LIMIT, ..self }
    }

    /// Returns the list for the [`EntrySearch`], which is empty if its machines cannot be attempted.
    pub(crate) fn select_direct_list<'a>(&self, list: &'a CandidateList) -> &'a CandidateList {
        static EMPTY: LazyLock<CandidateList> = LazyLock::new(CandidateList::default);
        if self.usage == WebSocketUse::Exclusive { &EMPTY } else { list }
    }

    /// Records that the name of `peer` has resolved to `replica_count` machines. They are asked before any is asked again.
    pub(crate) fn add_replicas(&mut self, peer: usize, replica_count: usize) {
        let known_count = self.machines.iter().filter(|endpoint| endpoint.peer == peer).count();
        let replicas: Range<usize> = if known_count > 0 { known_count..replica_count } else { 0..0 };
        let index = self.machines.len().saturating_sub(self.hello_count as usize);
        self.machines.splice(index..index, replicas.map(|replica| Endpoint { peer, replica }));
    }

    /// Returns whether the call can reach only the WebSocket entries, as far as it knows.
    pub(crate) fn is_only_carrier(&self, table: &RequestTable) -> bool {
        self.usage == WebSocketUse::Exclusive || table.has_only_websocket_answers()
    }

    /// Returns whether a WebSocket may still work although the other carriers have failed.
    pub(crate) fn may_succeed(&self) -> bool {
        self.failure_count < self.machines.len().min(MACHINE_LIMIT)
    }

    /// Returns the machines that replace the peers for queries, one for each key and the answering ones first. There are
    /// none unless the WebSocket [is the only carrier](Self::is_only_carrier).
    pub(crate) fn list_query_entries(&self, table: &RequestTable, search: &EntrySearch) -> Vec<Endpoint> {
        let mut machines = if self.is_only_carrier(table) { self.machines.clone() } else { Vec::new() };
        machines.sort_by_key(|endpoint| (!is_ready(table, *endpoint), search.is_rejected(*endpoint)));
        let mut peers = BTreeSet::new();
        machines.into_iter().filter(|endpoint| peers.insert(endpoint.peer)).take(MACHINE_LIMIT).collect()
    }

    /// Runs [`EntrySearch::seek_entry`], whose refusal must wait for the hellos of this search.
    pub(crate) fn seek_entry(
        &mut self,
        search: &mut EntrySearch,
        requester: &mut impl Requester,
        scheduler: &mut Scheduler,
        deadline: Duration,
    ) -> Admission {
        self.send_hello(search, requester, scheduler);
        let admission = search.seek_entry(requester, scheduler, deadline);
        let table = &*requester.split_mut().0;
        let is_searching = !self.machines.is_empty() && !table.has_direct_answer();
        let is_unasked = |endpoint: &Endpoint| table.get_machine(*endpoint).greeting.is_none();
        let has_alternative =
            (self.hello_count as usize) <= MACHINE_LIMIT && self.machines.iter().any(is_unasked);
        match admission {
            Admission::Exhausted if is_searching => Admission::Pending,
            Admission::Overloaded { .. } if is_searching && has_alternative => Admission::Pending,
            _ => admission,
        }
    }

    /// Updates the rejections of listed entries, and sends the hello that is due. Each step of a call must run it.
    pub(crate) fn send_hello(
        &mut self,
        search: &mut EntrySearch,
        requester: &mut impl Requester,
        scheduler: &mut Scheduler,
    ) {
        let (table, protocol) = requester.split_mut();
        // An entry that drains its machine says so too.
        for (&endpoint, machine) in table.machines() {
            let is_listed = table.is_websocket(endpoint) || search.order.is_listed_entry(endpoint);
            if is_listed && machine.greeting.is_some_and(|greeting| greeting.is_catching_up) {
                search.reject_entry(endpoint);
            }
        }
        if self.machines.is_empty() || table.has_direct_answer() {
            return self.cancel_hellos(requester);
        }
        if search.list_entries(table, protocol.timeouts_mut()).next().is_none() {
            let ready_machines = self.machines.iter().filter(|endpoint| is_ready(table, **endpoint));
            ready_machines.for_each(|endpoint| search.restore_entry(*endpoint));
        }
        self.hello_ids.retain(|id| table.entries().contains_key(id));
        for id in Vec::from_iter(self.hello_ids.extract_if(.., |id| table.entries()[id].has_failed())) {
            self.failure_count += usize::from(table.is_websocket(table.entries()[&id].endpoint));
            table.cancel(protocol, id);
        }
        let ready_count = self.machines.iter().filter(|endpoint| is_ready(table, **endpoint)).count();
        let index = self.machines.iter().position(|endpoint| !is_ready(table, *endpoint));
        let Some(index) = index.filter(|_| ready_count < MACHINE_LIMIT) else { return };
        let time = self.find_hello_time(table, search, scheduler.profile().minimum_timeout, ready_count);
        if !scheduler.is_due(protocol.timeouts_mut(), time) {
            return;
        }
        if self.hello_ids.len() > MACHINE_LIMIT {
            table.cancel(protocol, self.hello_ids.remove(0));
        }
        let mut endpoints = vec![self.machines.remove(index)];
        self.machines.push(endpoints[0]);
        // The other search ends with the admission, which a near entry can give before a distant peer answers.
        if self.usage == WebSocketUse::Preferred && self.hello_count == 0 {
            endpoints.extend(search.list_candidates(2, |_| true).pop());
        }
        let peer_count = std::mem::take(&mut self.peer_hello_count);
        endpoints =
            [search.list_candidates(peer_count, |peer| !endpoints.contains(&peer)), endpoints].concat();
        (self.hello_count, self.sent_at) = (self.hello_count + 1, protocol.timeouts_mut().clock().now());
        scheduler.wake_at(self.sent_at + HELLO_INTERVAL);
        for endpoint in endpoints {
            let (table, protocol) = requester.split_mut();
            let hello = PlainRequest::Hello { wait_limit: None, witnesses: Default::default() };
            let id =
                *self.hello_ids.push_mut(table.insert_plain(protocol.timeouts_mut(), endpoint, hello, false));
            scheduler.serve_requests(requester, Need::new(&[id], Priority::Once));
        }
    }

    /// A proxy lengthens each wait for an answer by twice its `minimum_timeout`.
    fn find_hello_time(
        &self,
        table: &RequestTable,
        search: &EntrySearch,
        minimum_timeout: Duration,
        ready_count: usize,
    ) -> Duration {
        let Some(exponent) = self.hello_count.checked_sub(1) else {
            let is_delayed = self.usage == WebSocketUse::Fallback && !search.is_offline(table);
            return (FALLBACK_DELAY + 2 * minimum_timeout) * u32::from(is_delayed);
        };
        let is_pending = self.hello_ids.iter().any(|id| table.is_websocket(table.entries()[id].endpoint));
        let interval =
            if is_pending || ready_count > 0 { HELLO_INTERVAL + 2 * minimum_timeout } else { RETRY_DELAY };
        self.sent_at + (interval * (1 << exponent.min(8))).min(LONGEST_INTERVAL)
    }

    pub(crate) fn cancel_hellos(&mut self, requester: &mut impl Requester) {
        let (table, protocol) = requester.split_mut();
        self.hello_ids.drain(..).for_each(|id| table.cancel(protocol, id));
    }
}

fn is_ready(table: &RequestTable, endpoint: Endpoint) -> bool {
    table.get_machine(endpoint).greeting.is_some_and(|greeting| !greeting.is_catching_up)
}
