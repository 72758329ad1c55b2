//! Shares time between the classes of client work. This module performs no I/O and reads no clock.

use std::{collections::HashMap, net::IpAddr, time::Duration};

use superblock_wire::datagram::MAXIMUM_SIGNED_BATCH_LENGTH;

use super::fair_queue::{FairQueue, JobCounts, Order};

/// The jobs of one class that may wait.
const LENGTH_LIMIT: usize = 32_768;
/// The weight of [`Class::Admitted`] is its number of sources, up to this.
const MAXIMUM_ADMITTED_WEIGHT: usize = 6;
/// The part of that limit which [`Class::Hello`] takes while a hello waits. An unanswered hello is repeated, and the gate
/// cannot defer that work, whereas it admits fewer sessions as soon as they queue.
const HELLO_WEIGHT: usize = 4;
/// The weight of [`Class::RepeatedClaim`]. Anyone can repeat a request, so it must leave the others a share. The two
/// remaining classes have weight 1, and so at least a thirteenth of the time.
const REPEATED_CLAIM_WEIGHT: usize = 4;

/// A kind of client work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// Requests with a valid cookie, and connections after their first key exchange.
    Admitted,
    /// The other datagrams, whose source address can be forged.
    Claim,
    /// Connections up to their first key exchange.
    Handshake,
    /// The claim requests of phones whose timers run. A phone that loses all of them can adopt a lighter fork.
    RepeatedClaim,
    /// Hellos. Those of an overloading NAT must not displace its claim requests.
    Hello,
}

impl Class {
    pub(crate) const ALL: [Self; 5] =
        [Self::Admitted, Self::Claim, Self::Handshake, Self::RepeatedClaim, Self::Hello];
    /// The datagrams without a valid cookie.
    pub(crate) const CLAIMS: [Self; 3] = [Self::Claim, Self::RepeatedClaim, Self::Hello];

    pub(crate) fn get_label(self) -> &'static str {
        ["admitted", "claim", "handshake", "repeated_claim", "hello"][self as usize]
    }
}

/// Serves the class that has received the least time for its weight. An idle class gains no credit.
pub(super) struct ClassQueues<T> {
    queues: [FairQueue<T>; Class::ALL.len()],
    weighted_times: [Duration; Class::ALL.len()],
}

impl<T> Default for ClassQueues<T> {
    fn default() -> Self {
        let create_queue = |class| match class {
            Class::Admitted => FairQueue::new(Order::OldestFirst, LENGTH_LIMIT),
            // The newest request is the one that its phone has not repeated or abandoned yet.
            Class::Claim | Class::Handshake | Class::RepeatedClaim | Class::Hello => {
                FairQueue::new(Order::NewestFirst, LENGTH_LIMIT)
            }
        };
        Self { queues: Class::ALL.map(create_queue), weighted_times: Default::default() }
    }
}

impl<T> ClassQueues<T> {
    pub(super) fn has_item(&self, classes: &[Class]) -> bool {
        classes.iter().any(|class| self.count_waiting_sources(*class) > 0)
    }

    pub(super) fn count_waiting_sources(&self, class: Class) -> usize {
        self.queues[class as usize].count_waiting_sources()
    }

    /// Returns the item that `item` displaces from a full queue.
    pub(super) fn push_item(&mut self, class: Class, source: IpAddr, item: T) -> Option<T> {
        self.queues[class as usize].push_item(source, item)
    }

    /// Like [`Self::push_item`], but `item` counts as the oldest of `source`.
    pub(super) fn push_oldest_item(&mut self, class: Class, source: IpAddr, item: T) -> Option<T> {
        self.queues[class as usize].insert_item(source, |items| items.push_front(item))
    }

    /// Makes the newest item of `source` that satisfies `is_selected` count as its oldest.
    pub(super) fn promote_item(&mut self, class: Class, source: IpAddr, is_selected: impl Fn(&T) -> bool) {
        self.queues[class as usize].promote_item(source, is_selected);
    }

    /// Returns the next item among `classes`, or as many claims as one signature covers.
    pub(super) fn pop_items(&mut self, classes: &[Class]) -> Option<(Class, Vec<T>)> {
        let waiting_classes = classes.iter().copied().filter(|class| self.has_item(&[*class]));
        let class = waiting_classes.min_by_key(|class| self.weighted_times[*class as usize])?;
        let least_time = self.weighted_times[class as usize];
        self.weighted_times.iter_mut().for_each(|time| *time = time.saturating_sub(least_time));
        let count = if Class::CLAIMS.contains(&class) { MAXIMUM_SIGNED_BATCH_LENGTH } else { 1 };
        Some((class, std::iter::from_fn(|| self.queues[class as usize].pop_item()).take(count).collect()))
    }

    pub(super) fn charge_source(&mut self, class: Class, source: IpAddr, cost: Duration) {
        self.queues[class as usize].charge_source(source, cost);
        let admitted_weight = self.count_waiting_sources(Class::Admitted).clamp(1, MAXIMUM_ADMITTED_WEIGHT);
        let moved_weight = HELLO_WEIGHT.min(admitted_weight - 1);
        let weight = match class {
            Class::Admitted if self.has_item(&[Class::Hello]) => admitted_weight - moved_weight,
            Class::Admitted => admitted_weight,
            Class::Hello => 1 + moved_weight,
            Class::RepeatedClaim => REPEATED_CLAIM_WEIGHT,
            Class::Claim | Class::Handshake => 1,
        };
        self.weighted_times[class as usize] += cost / weight as u32;
    }

    /// Returns each source's counts, summed over `classes`.
    pub(super) fn take_counts(&mut self, classes: &[Class]) -> Vec<(IpAddr, JobCounts)> {
        let mut totals = HashMap::<_, JobCounts>::new();
        for class in classes {
            for (source, counts) in self.queues[*class as usize].take_counts() {
                let total = totals.entry(source).or_default();
                total.queued_count += counts.queued_count;
                total.served_count += counts.served_count;
                total.waiting_count += counts.waiting_count;
            }
        }
        totals.into_iter().collect()
    }

    pub(super) fn remove_expired(&mut self, is_expired: impl Fn(&T) -> bool) -> Vec<T> {
        self.queues.iter_mut().flat_map(|queue| queue.remove_expired(&is_expired)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns each class's percentage of the time while it has `source_counts` sources with a backlog.
    fn measure_shares<const N: usize>(queues: &mut ClassQueues<IpAddr>, source_counts: [u8; N]) -> [u64; N] {
        for (class, source_count) in Class::ALL.into_iter().zip(source_counts) {
            for source in (0..source_count).flat_map(|number| [IpAddr::from([10, 0, 0, number]); 40]) {
                queues.push_item(class, source, source);
            }
        }
        let mut totals = [0; N];
        for _ in 0..10_000 {
            let (class, sources) = queues.pop_items(&Class::ALL).unwrap();
            for source in sources {
                let cost = [600, 6, 60, 6, 6][class as usize];
                totals[class as usize] += cost;
                queues.charge_source(class, source, Duration::from_micros(cost));
                queues.push_item(class, source, source);
            }
        }
        totals.map(|total| (1000 * total / totals.iter().sum::<u64>() + 2) / 10)
    }

    #[test]
    fn new_clients_keep_their_share_under_any_number_of_admitted_sources() {
        for (source_counts, expected) in [
            ([1, 200, 0], [50, 50, 0]),
            ([3, 1, 0], [75, 25, 0]),
            ([200, 1, 1], [75, 12, 12]),
            ([0, 200, 1], [0, 50, 50]),
        ] {
            assert_eq!(measure_shares(&mut ClassQueues::default(), source_counts), expected);
        }
    }

    #[test]
    fn repeated_claim_requests_get_the_most_time_of_a_busy_source_and_starve_no_class() {
        for (source_counts, expected) in [([1, 1, 0, 1], [16, 16, 0, 66]), ([200, 1, 1, 1], [50, 8, 8, 33])] {
            assert_eq!(measure_shares(&mut ClassQueues::default(), source_counts), expected);
        }
    }

    #[test]
    fn hellos_take_time_from_admitted_sources_and_none_from_claim_requests() {
        let shares = measure_shares(&mut ClassQueues::default(), [200, 1, 0, 0, 200]);
        assert_eq!(shares, [25, 12, 0, 0, 62]);
    }

    #[test]
    fn an_idle_class_gains_no_credit() {
        let mut queues = ClassQueues::default();
        assert_eq!(measure_shares(&mut queues, [0, 1, 0]), [0, 100, 0]);
        assert_eq!(measure_shares(&mut queues, [1, 0, 0]), [50, 50, 0]);
    }
}
