//! The search for an *entry*: a machine that has admitted the call. An entry is trusted for nothing.
//!
//! One hello goes to a random machine, and further ones only after silence. A long wait is the word of one machine, so up
//! to two more are asked for a shorter one during it. A call refuses only if several machines have said so.

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use superblock_verifier::{Endpoint, RequestId, Timeouts};

use crate::{
    entry_order::EntryOrder,
    requests::{PlainRequest, Protocol, RequestTable},
    scheduler::{BUSY_DELAY, Need, Priority, Requester, SHORT_WAIT, Scheduler},
    sync::CandidateList,
};

/// The most hellos in one hedge of a new phone.
const FAST_SEARCH_COUNT: usize = 4;
/// The further hellos after a long wait. With 7 hostile entries of 24, all three are hostile in 1.7% of the calls. At five
/// times the capacity, one hello per call fills most of a link.
const SECOND_HELLO_COUNT: usize = 2;
/// The tickets that show an overload. All four are from hostile entries in 0.3% of the calls.
const REFUSAL_TICKET_COUNT: usize = 4;
/// Silence may be an overload. The time for an answer grows by this much with the first hedge, and then doubles.
const FIRST_BACKOFF: Duration = Duration::from_millis(300);
/// A machine that has given this many waits is given up for any other that has answered.
const WAIT_LIMIT: u32 = 4;
/// The part of its timeout that a call needs after its admission, or a quarter if that is less.
const SERVICE_DURATION: Duration = Duration::from_secs(2);
/// With this many unreachable machines and no answer, the cause is no overload.
const UNREACHABLE_LIMIT: usize = 3;

/// The state of the search. Its times are the driver's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Admission {
    Admitted(Endpoint),
    /// Hellos are unanswered.
    Pending,
    /// The call has nothing to send until this time.
    Queued {
        due_time: Duration,
    },
    /// The earliest ticket is due at this time, which is too late for the deadline.
    Overloaded {
        due_time: Duration,
    },
    /// Every machine has been rejected.
    Exhausted,
}

#[derive(Debug)]
pub(crate) struct EntrySearch {
    pub(crate) order: EntryOrder,
    uses_datagrams: bool,
    hello_ids: Vec<RequestId>,
    /// The further hellos for the present tickets, and the due time of the earliest of those.
    second_hello_count: usize,
    due_time: Duration,
    /// The hedges since the last answer to a hello, and the answers before them.
    hedge_count: u32,
    status_count: usize,
    rejected_machines: BTreeSet<Endpoint>,
}

impl EntrySearch {
    pub(crate) fn new(list: &CandidateList, uses_datagrams: bool, generator: &mut impl Rng) -> Self {
        Self {
            order: EntryOrder::new(list, generator),
            uses_datagrams,
            hello_ids: Vec::new(),
            second_hello_count: 0,
            due_time: Duration::ZERO,
            hedge_count: 0,
            status_count: 0,
            rejected_machines: BTreeSet::new(),
        }
    }

    /// Returns the machines that have admitted the call and are not rejected.
    pub(crate) fn list_entries(
        &self,
        table: &RequestTable,
        timeouts: &Timeouts,
    ) -> impl Iterator<Item = Endpoint> {
        let machines = table.machines().iter().filter(|(endpoint, machine)| {
            machine.greeting.is_some()
                && machine.get_due_time(timeouts.clock().elapsed()).is_none()
                && !self.is_rejected(**endpoint)
        });
        machines.map(|(endpoint, _)| *endpoint)
    }

    /// Returns the earliest due time of the pending tickets of machines that are not rejected, and the start of that wait.
    pub(crate) fn find_ticket(
        &self,
        table: &RequestTable,
        timeouts: &Timeouts,
    ) -> Option<(Duration, Duration)> {
        let machines = table.machines().iter().filter(|(endpoint, _)| !self.is_rejected(**endpoint));
        let now = timeouts.clock().elapsed();
        machines.filter_map(|(_, machine)| Some((machine.get_due_time(now)?, machine.queued_at?))).min()
    }

    /// Stops using `endpoint` as an entry, and its ticket.
    pub(crate) fn reject_entry(&mut self, endpoint: Endpoint) {
        self.rejected_machines.insert(endpoint);
    }

    pub(crate) fn restore_entry(&mut self, endpoint: Endpoint) {
        self.rejected_machines.remove(&endpoint);
    }

    pub(crate) fn is_rejected(&self, endpoint: Endpoint) -> bool {
        self.rejected_machines.contains(&endpoint)
    }

    /// Returns the next `count` machines for which `is_eligible` holds, of different nodes.
    pub(crate) fn list_candidates(
        &self,
        count: usize,
        is_eligible: impl Fn(Endpoint) -> bool,
    ) -> Vec<Endpoint> {
        self.order.list_candidates(count, |endpoint| !self.is_rejected(endpoint) && is_eligible(endpoint))
    }

    /// Returns whether no machine has answered, and requests have failed as if the device had no network.
    pub(crate) fn is_offline(&self, table: &RequestTable) -> bool {
        let entries = table.entries().values();
        table.list_answering_machines().next().is_none()
            && entries.filter(|entry| entry.is_unreachable).count()
                >= UNREACHABLE_LIMIT.min(self.order.count_nodes())
    }

    /// Sends the hellos that are due, unless the call has an entry. `deadline` is the driver's time at which the call ends.
    pub(crate) fn seek_entry<R: Requester>(
        &mut self,
        requester: &mut R,
        scheduler: &mut Scheduler,
        deadline: Duration,
    ) -> Admission {
        let (table, protocol) = requester.split_mut();
        let timeouts = protocol.timeouts_mut();
        self.hello_ids.retain(|id| table.entries().contains_key(id));
        self.reject_deferring_entry(table);
        let entry = self.list_entries(table, timeouts).next();
        if let Some(endpoint) = entry {
            self.cancel_hellos(requester);
            return Admission::Admitted(endpoint);
        }
        let Some((due_time, queued_at)) = self.find_ticket(table, timeouts) else {
            let is_pending = self.send_hellos(requester, scheduler, None) || !self.hello_ids.is_empty();
            return if is_pending { Admission::Pending } else { Admission::Exhausted };
        };
        let now = timeouts.clock().elapsed();
        scheduler.wake_at(timeouts.clock().now() + (due_time - now));
        let has_several_tickets = |count| {
            table.machines().values().filter(|machine| machine.get_due_time(now).is_some()).count() > count
        };
        let (has_two_tickets, has_all_tickets) =
            (has_several_tickets(1), has_several_tickets(REFUSAL_TICKET_COUNT - 1));
        if std::mem::replace(&mut self.due_time, due_time) <= now {
            self.second_hello_count = self.second_hello_count.min(SECOND_HELLO_COUNT - 1);
            self.cancel_hellos(requester);
        }
        let latest_time = deadline.saturating_sub(SERVICE_DURATION.min(deadline / 4));
        if due_time > latest_time {
            // Silence is no evidence of an overload, so these hellos have no limit and are hedged.
            let is_confirmed =
                has_all_tickets || (has_two_tickets && self.hello_ids.len() >= REFUSAL_TICKET_COUNT);
            if !is_confirmed && self.send_hellos(requester, scheduler, None) {
                return Admission::Pending;
            }
        } else {
            // A machine can split a long wait into short ones.
            if self.second_hello_count < SECOND_HELLO_COUNT
                && due_time - queued_at > SHORT_WAIT * (1 + self.second_hello_count as u32)
                && self.send_hellos(requester, scheduler, Some((due_time - now) / 2))
            {
                return Admission::Pending;
            }
        }
        let (table, protocol) = requester.split_mut();
        let timeouts = protocol.timeouts_mut();
        let service_time = if due_time > latest_time { BUSY_DELAY } else { Duration::ZERO };
        let late_times =
            self.hello_ids.iter().map(|id| scheduler.find_late_time(table, timeouts, *id, service_time));
        if !scheduler.is_due(timeouts, late_times.max().unwrap_or_default()) {
            return Admission::Pending;
        }
        self.cancel_hellos(requester);
        if due_time > latest_time {
            Admission::Overloaded { due_time }
        } else {
            Admission::Queued { due_time }
        }
    }

    fn reject_deferring_entry(&mut self, table: &RequestTable) {
        let machines = table.machines().iter();
        let (deferring, others): (Vec<_>, Vec<_>) = machines
            .filter(|(endpoint, machine)| machine.greeting.is_some() && !self.is_rejected(**endpoint))
            .partition(|(_, machine)| machine.queued_at.is_some() && machine.wait_count >= WAIT_LIMIT);
        if !others.is_empty() {
            self.rejected_machines.extend(deferring.into_iter().map(|(endpoint, _)| *endpoint));
        }
    }

    /// Returns whether a machine was left to ask.
    fn send_hellos<R: Requester>(
        &mut self,
        requester: &mut R,
        scheduler: &mut Scheduler,
        wait_limit: Option<Duration>,
    ) -> bool {
        let (table, ids, profile) = (&*requester.split_mut().0, self.hello_ids.clone(), scheduler.profile());
        if std::mem::replace(&mut self.status_count, table.status_count()) < table.status_count() {
            self.hedge_count = self.hedge_count.min(1);
        }
        // A new phone's list may be years old, and one live peer can replace it.
        let is_new = !profile.has_used_datagrams && !profile.defers_datagrams && table.status_count() == 0;
        let compute_backoff = |hedge_count: u32| FIRST_BACKOFF * ((1 << hedge_count.min(5)) - 1);
        let (count, service_time) = match (wait_limit, is_new) {
            (Some(_), _) => (1, Duration::ZERO),
            (None, true) => {
                ((ids.len() + 1).min(FAST_SEARCH_COUNT), compute_backoff(self.hedge_count.saturating_sub(1)))
            }
            (None, false) => (1 + usize::from(ids.len() == 2), compute_backoff(self.hedge_count)),
        };
        let count = if self.uses_datagrams && !scheduler.profile().defers_datagrams && !table.is_udp_blocked()
        {
            count
        } else {
            1
        };
        let candidates = self.list_candidates(count, |endpoint| {
            table.get_machine(endpoint).greeting.is_none()
                && ids.iter().all(|id| table.entries()[id].endpoint != endpoint)
        });
        if candidates.is_empty() && (wait_limit.is_some() || ids.is_empty()) {
            return false;
        }
        let priority = match wait_limit {
            // The silence after such a hello is an answer, and no loss.
            Some(_) => Priority::Once,
            None if !self.order.has_choice() => Priority::Normal,
            None => Priority::Fallback,
        };
        let need = Need { candidates: &candidates, service_time, ..Need::new(&ids, priority) };
        scheduler.serve_need(requester, need, |requester, endpoint| {
            self.order.record_choice(endpoint);
            self.second_hello_count += usize::from(wait_limit.is_some());
            let (table, protocol) = requester.split_mut();
            let hello = PlainRequest::Hello { wait_limit };
            *self.hello_ids.push_mut(table.insert_plain(
                protocol.timeouts_mut(),
                endpoint,
                hello,
                self.uses_datagrams,
            ))
        });
        // The first machine of a hedge can get a connect. The next connect then goes to the other address family.
        if let Some(id) = self.hello_ids.get(ids.len()).filter(|_| wait_limit.is_none()) {
            self.hedge_count += 1;
            let has_connection = requester.split_mut().0.entries()[id].has_connection();
            self.order.skip_replicas((candidates.len() + usize::from(has_connection)) % 2);
        }
        !candidates.is_empty()
    }

    /// Ends the open hellos. A late datagram still makes its sender an entry.
    pub(crate) fn cancel_hellos(&mut self, requester: &mut impl Requester) {
        let (table, protocol) = requester.split_mut();
        self.hello_ids.drain(..).for_each(|id| table.cancel(protocol, id));
    }
}
