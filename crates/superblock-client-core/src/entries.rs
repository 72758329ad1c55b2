//! The search for an *entry*: a machine that has admitted the call. An entry is trusted for nothing.
//!
//! One hello goes to a random machine, and further ones only after silence. A long wait is the word of one machine, so up
//! to two more are asked for a shorter one during it. A call refuses only if several machines have said so. The entry saves
//! those hellos if it passes on the signed load reports of these machines, its *witnesses*. What they have
//! confirmed also covers a further wait, because checking each would take the time that an overbooked network lacks.

mod fallback;

use std::{collections::BTreeSet, time::Duration};

use rand::Rng;
use superblock_verifier::{Endpoint, RequestId, Timeouts};
use superblock_wire::{
    SigningKey,
    datagram::{WITNESS_COUNT, encode_witnesses},
};

pub use self::fallback::WebSocketUse;
pub(crate) use self::fallback::{
    Fallback, WEBSOCKET_MACHINE_LIMIT, compute_fallback_delay, list_connecting_machines,
};
use crate::{
    candidates::CandidateList,
    entry_order::EntryOrder,
    requests::{BUSY_DELAY, PlainRequest, Protocol, RequestTable, SHORT_WAIT},
    scheduler::{Need, Priority, Requester, Scheduler},
};

/// The most hellos in one hedge of a new phone.
const FAST_SEARCH_COUNT: usize = 4;
/// The waits above which a second and a third machine are asked. With 7 hostile entries of 24, all three are hostile in 1.7% of the calls.
const SECOND_HELLO_WAITS: [Duration; 2] = [Duration::from_millis(900), Duration::from_millis(1800)];
/// A witness confirms this multiple of its wait, and [`REPORT_LAG`] more.
const REPORT_FACTOR: u32 = 3;
/// At the start of a surge, a queue grows by seconds after its report.
const REPORT_LAG: Duration = Duration::from_secs(8);
/// After a confirmed further wait that is longer, or too late, one machine is asked whether it has room.
const UNCHECKED_WAIT: Duration = Duration::from_secs(6);
/// The tickets that show an overload. All four are from hostile entries in 0.3% of the calls.
const REFUSAL_TICKET_COUNT: usize = 4;
/// Silence may be an overload. By the number of unanswered hedges, the time that a hello gets beyond a retransmission timeout.
/// It then doubles, up to a third of the call's timeout.
const BACKOFF_MILLISECONDS: [u64; 5] = [0, 300, 900, 1500, 4500];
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
    /// The hedges less the machines that have answered a hello, and the number of those.
    hedge_count: usize,
    greeting_count: usize,
    /// The witnesses that have confirmed a wait beyond the deadline.
    witness_count: usize,
    /// The waits of the load reports that have replaced a hello since the last confirmed wait.
    reported_waits: Vec<Duration>,
    /// Those of the peers.
    signing_keys: Vec<Option<SigningKey>>,
    /// The Unix time at the driver's time zero. Without it, no load report counts.
    start_unix_time: Option<u64>,
    /// The factor for the backoff of the last hedge, unless that is one of the first.
    jitter: f64,
    rejected_machines: BTreeSet<Endpoint>,
    fallback: Fallback,
}

impl EntrySearch {
    pub(crate) fn new(
        list: &CandidateList,
        uses_datagrams: bool,
        start_unix_time: Option<u64>,
        generator: &mut impl Rng,
    ) -> Self {
        Self {
            order: EntryOrder::new(list, generator),
            uses_datagrams,
            hello_ids: Vec::new(),
            second_hello_count: 0,
            due_time: Duration::ZERO,
            hedge_count: 0,
            greeting_count: 0,
            witness_count: 0,
            reported_waits: Vec::new(),
            signing_keys: list.peers.iter().map(|peer| peer.signing_key).collect(),
            start_unix_time,
            jitter: 1.0,
            rejected_machines: BTreeSet::new(),
            fallback: Fallback::default(),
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
        self.are_peers_unreachable(table) && !self.fallback.may_succeed()
    }

    fn are_peers_unreachable(&self, table: &RequestTable) -> bool {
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
        self.update_fallback(requester, scheduler);
        let (table, protocol) = requester.split_mut();
        let (has_fallback, has_alternative) =
            (self.fallback.is_active(table), self.fallback.has_unasked_machine(table));
        let timeouts = protocol.timeouts_mut();
        self.hello_ids.retain(|id| table.entries().contains_key(id));
        self.reject_deferring_entry(table);
        let greeting_count = table.machines().values().filter(|machine| machine.greeting.is_some()).count();
        let new_count = greeting_count - std::mem::replace(&mut self.greeting_count, greeting_count);
        self.hedge_count = self.hedge_count.saturating_sub(new_count);
        let entry = self.list_entries(table, timeouts).next();
        if let Some(endpoint) = entry {
            // A machine without a queue shows that the silence was no overload.
            if table.get_machine(endpoint).wait_count == 0 {
                self.hedge_count = self.hedge_count.min(1);
            }
            self.cancel_hellos(requester);
            return Admission::Admitted(endpoint);
        }
        let Some((due_time, queued_at)) = self.find_ticket(table, timeouts) else {
            let is_pending = self.send_hellos(requester, scheduler, deadline, None)
                || !self.hello_ids.is_empty()
                || has_fallback;
            return if is_pending { Admission::Pending } else { Admission::Exhausted };
        };
        let now = timeouts.clock().elapsed();
        scheduler.wake_at(timeouts.clock().now() + (due_time - now));
        let ticket_count =
            table.machines().values().filter(|machine| machine.get_due_time(now).is_some()).count();
        let latest_time = deadline.saturating_sub(SERVICE_DURATION.min(deadline / 4));
        let is_confirmed = table.is_wait_confirmed(due_time);
        if std::mem::replace(&mut self.due_time, due_time) <= now {
            self.second_hello_count = match is_confirmed {
                true => {
                    SECOND_HELLO_WAITS.len() - usize::from(due_time > latest_time.min(now + UNCHECKED_WAIT))
                }
                false => self.second_hello_count.min(SECOND_HELLO_WAITS.len() - 1),
            };
            self.cancel_hellos(requester);
        }
        let minimum_wait = (due_time - now).saturating_sub(REPORT_LAG) / REPORT_FACTOR;
        if due_time > latest_time && !is_confirmed {
            let minimum_wait = minimum_wait.max(latest_time.saturating_sub(now) / 4 * 3);
            while self.skip_witness(requester.split_mut().0, now, minimum_wait) {
                self.witness_count += 1;
            }
            // Silence is no evidence of an overload, so these hellos have no limit and are hedged.
            let count = ticket_count + self.witness_count;
            let is_overloaded =
                count >= REFUSAL_TICKET_COUNT || (count >= 2 && self.hello_ids.len() >= REFUSAL_TICKET_COUNT);
            if !is_overloaded && self.send_hellos(requester, scheduler, deadline, None) {
                return Admission::Pending;
            }
        } else {
            self.witness_count = 0;
            // A machine can split a long wait into short ones. A silent one counts as asked, which keeps losses from adding hellos.
            let asked_count = SECOND_HELLO_WAITS.iter().filter(|wait| due_time - queued_at > **wait).count();
            let limit = asked_count.min(SECOND_HELLO_WAITS.len().saturating_sub(self.hedge_count));
            while self.second_hello_count < limit
                && self.skip_witness(requester.split_mut().0, now, minimum_wait)
            {
                self.second_hello_count += 1;
            }
            if self.second_hello_count < limit
                && self.send_hellos(requester, scheduler, deadline, Some((due_time - now) / 2))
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
        if due_time - queued_at > SECOND_HELLO_WAITS[1] {
            table.budget().bucket.record_overload(table.budget().start_time + now);
            if !is_confirmed {
                // Silence confirms nothing, and only long waits of other machines can replace the check before a refusal.
                let waits = std::mem::take(&mut self.reported_waits);
                let wait = waits.iter().fold(due_time - queued_at, |shortest, wait| shortest.min(*wait));
                let limit = match self.hello_ids.is_empty()
                    && waits.len() + ticket_count > SECOND_HELLO_WAITS.len()
                {
                    true if wait >= latest_time / 2 => Duration::MAX,
                    true => latest_time,
                    false => Duration::ZERO,
                };
                table.confirm_wait(
                    due_time,
                    due_time.max(limit.min(queued_at + REPORT_FACTOR * wait + REPORT_LAG)),
                );
            }
        }
        self.cancel_hellos(requester);
        match due_time > latest_time {
            true if has_alternative => Admission::Pending,
            true => Admission::Overloaded { due_time },
            false => Admission::Queued { due_time },
        }
    }

    /// Sends a hello to the next machine although the call has an entry. A machine with a long queue ignores it.
    pub(crate) fn ask_further_machine(&mut self, requester: &mut impl Requester, scheduler: &mut Scheduler) {
        self.cancel_hellos(requester);
        self.send_hellos(requester, scheduler, Duration::MAX, Some(SHORT_WAIT));
    }

    /// Leaves out the next machine of the order if its load report has at least `minimum_wait`. Returns whether it has.
    fn skip_witness(&mut self, table: &mut RequestTable, now: Duration, minimum_wait: Duration) -> bool {
        let Some(&witness) = self.list_unasked_machines(table, 1).first() else { return false };
        let wait = table.take_load_report(witness.peer).and_then(|report| {
            report
                .verify(self.signing_keys.get(witness.peer)?.as_ref()?, self.start_unix_time? + now.as_secs())
        });
        let Some(wait) = wait.filter(|wait| *wait >= minimum_wait) else { return false };
        self.order.record_choice(witness);
        self.reported_waits.push(wait);
        true
    }

    fn list_unasked_machines(&self, table: &RequestTable, count: usize) -> Vec<Endpoint> {
        self.list_candidates(count, |endpoint| {
            table.get_machine(endpoint).greeting.is_none()
                && self.hello_ids.iter().all(|id| table.entries()[id].endpoint != endpoint)
        })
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
        deadline: Duration,
        wait_limit: Option<Duration>,
    ) -> bool {
        let (table, ids, profile) = (&*requester.split_mut().0, self.hello_ids.clone(), scheduler.profile());
        // A new phone's list may be years old, and one live peer can replace it.
        let is_new = !profile.has_used_datagrams && !profile.defers_datagrams && table.status_count() == 0;
        // After a ticket the cause is an overload, so the later hedges skip every second interval.
        let is_sparse = table.has_had_ticket();
        // Another machine of the same node is often the live one, or has the address family that the link carries.
        let has_replicas = ids.iter().any(|id| table.has_replicas(table.entries()[id].endpoint.peer));
        let compute_backoff = |hedge_count: usize| {
            let hedge_count = hedge_count + usize::from(is_sparse) * hedge_count.saturating_sub(3);
            let index = hedge_count.min(BACKOFF_MILLISECONDS.len() - 1);
            let backoff = Duration::from_millis(BACKOFF_MILLISECONDS[index] << (hedge_count - index).min(16));
            // The first hedges leave a short timeout room for a newer list and a second sync.
            if hedge_count > 2 {
                backoff.min(deadline / 3).mul_f64(self.jitter)
            } else {
                backoff.min(deadline / 5)
            }
        };
        let (count, service_time) = match (wait_limit, is_new) {
            (Some(_), _) => (1, Duration::ZERO),
            (None, true) => {
                ((ids.len() + 1).min(FAST_SEARCH_COUNT), compute_backoff(self.hedge_count.saturating_sub(1)))
            }
            (None, false) => {
                (1 + usize::from(ids.len() == 2 && has_replicas), compute_backoff(self.hedge_count))
            }
        };
        let count = if self.uses_datagrams && !scheduler.profile().defers_datagrams && !table.is_udp_blocked()
        {
            count
        } else {
            1
        };
        let candidates = self.list_unasked_machines(table, count);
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
            let witnesses = self.list_unasked_machines(table, WITNESS_COUNT).into_iter();
            let witnesses = encode_witnesses(witnesses.map(|witness| table.get_witness_id(witness.peer)));
            let hello = PlainRequest::Hello { wait_limit, witnesses };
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
            self.jitter = if self.hedge_count > 2 { scheduler.draw_jitter() } else { 1.0 };
            let has_connection =
                requester.split_mut().0.entries()[id].has_connection() || scheduler.plans_connect(*id);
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
