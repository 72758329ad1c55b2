//! A queue that shares time equally between sources. This module performs no I/O and reads no clock.
//!
//! The *virtual time* is what each source would have received by now under equal sharing. A source that
//! has been charged beyond it is in debt, and is served only when no other source waits.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, HashMap, VecDeque, hash_map::Entry},
    net::IpAddr,
    time::Duration,
};

/// A debt lasts no longer than if this many sources shared the time. That bounds the accounts, and leaves a
/// carrier's NAT some share among any number of forged addresses.
const MAXIMUM_SHARE_COUNT: usize = 1024;
/// The time that a source can make up after waiting behind longer items of others.
const MAXIMUM_CREDIT: Duration = Duration::from_millis(1);

/// The order within one source, and among the sources that are not in debt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    OldestFirst,
    NewestFirst,
}

struct Account<T> {
    items: VecDeque<T>,
    /// The virtual time at which its debt ends.
    finish_time: Duration,
    /// Its key in `eligible`, unless it is in `debtors`.
    sequence: u64,
}

pub(super) struct FairQueue<T> {
    order: Order,
    length: usize,
    length_limit: usize,
    /// Each is either in `eligible` or in `debtors`.
    accounts: HashMap<IpAddr, Account<T>>,
    /// Each has an item.
    eligible: BTreeMap<u64, IpAddr>,
    /// By a lower bound of the finish time.
    debtors: BinaryHeap<Reverse<(Duration, IpAddr)>>,
    virtual_time: Duration,
    last_sequence: u64,
    last_displaced_source: Option<IpAddr>,
}

impl<T> FairQueue<T> {
    pub(super) fn new(order: Order, length_limit: usize) -> Self {
        Self {
            order,
            length: 0,
            length_limit,
            accounts: HashMap::new(),
            eligible: BTreeMap::new(),
            debtors: BinaryHeap::new(),
            virtual_time: Duration::ZERO,
            last_sequence: 0,
            last_displaced_source: None,
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.length == 0
    }

    /// Returns the number of sources that have an item or a debt.
    pub(super) fn count_sources(&self) -> usize {
        self.accounts.len()
    }

    /// Returns the item that `item` displaces from a full queue.
    pub(super) fn push_item(&mut self, source: IpAddr, item: T) -> Option<T> {
        self.last_sequence += 1;
        self.length += 1;
        let sequence = self.last_sequence;
        match self.accounts.entry(source) {
            Entry::Vacant(entry) => {
                entry.insert(Account { items: [item].into(), finish_time: self.virtual_time, sequence });
                self.eligible.insert(sequence, source);
            }
            Entry::Occupied(mut entry) => {
                let account = entry.get_mut();
                account.items.push_back(item);
                if self.order == Order::NewestFirst
                    && self.eligible.remove(&std::mem::replace(&mut account.sequence, sequence)).is_some()
                {
                    self.eligible.insert(sequence, source);
                }
            }
        }
        (self.length > self.length_limit).then(|| self.displace_item(source))?
    }

    /// Removes the oldest item of the longest of three sources, the last of equal ones. Every flooding
    /// source is `pushing_source` in turn, so the longest is found without an index.
    fn displace_item(&mut self, pushing_source: IpAddr) -> Option<T> {
        let candidates =
            [Some(pushing_source), self.last_displaced_source, self.eligible.values().next().copied()];
        let count_items = |source: &IpAddr| self.accounts.get(source).map(|account| account.items.len());
        let source = candidates.into_iter().flatten().max_by_key(count_items)?;
        self.last_displaced_source = Some(source);
        self.length -= 1;
        let account = self.accounts.get_mut(&source)?;
        let item = account.items.pop_front();
        if account.items.is_empty() && self.eligible.remove(&account.sequence).is_some() {
            self.accounts.remove(&source);
        }
        item
    }

    /// Returns the next item. Its cost must go to [`Self::charge_source`].
    pub(super) fn pop_item(&mut self) -> Option<T> {
        self.release_debtors();
        let (_, source) = match self.order {
            Order::OldestFirst => self.eligible.pop_first(),
            Order::NewestFirst => self.eligible.pop_last(),
        }?;
        let account = self.accounts.get_mut(&source).expect("an eligible source has an account");
        self.debtors.push(Reverse((account.finish_time, source)));
        self.length -= 1;
        match self.order {
            Order::OldestFirst => account.items.pop_front(),
            Order::NewestFirst => account.items.pop_back(),
        }
    }

    /// Ends the debts that the virtual time has reached, and advances it until a source is eligible.
    fn release_debtors(&mut self) {
        while let Some(&Reverse((time, source))) = self.debtors.peek()
            && (time <= self.virtual_time || self.eligible.is_empty())
        {
            self.debtors.pop();
            let Entry::Occupied(mut entry) = self.accounts.entry(source) else { continue };
            let account = entry.get_mut();
            if account.finish_time > time {
                self.debtors.push(Reverse((account.finish_time, source)));
                continue;
            }
            self.virtual_time = self.virtual_time.max(time);
            if account.items.is_empty() {
                entry.remove();
                continue;
            }
            if self.order == Order::OldestFirst {
                self.last_sequence += 1;
                account.sequence = self.last_sequence;
            }
            self.eligible.insert(account.sequence, source);
        }
    }

    pub(super) fn charge_source(&mut self, source: IpAddr, cost: Duration) {
        let start_time = self.virtual_time;
        let account = self.accounts.entry(source).or_insert_with(|| {
            self.debtors.push(Reverse((start_time, source)));
            Account { items: VecDeque::new(), finish_time: start_time, sequence: 0 }
        });
        account.finish_time = account.finish_time.max(start_time.saturating_sub(MAXIMUM_CREDIT)) + cost;
        self.virtual_time += cost / self.accounts.len().min(MAXIMUM_SHARE_COUNT) as u32;
    }

    /// Removes each source's oldest items while they satisfy `is_expired`, and frees unused memory.
    pub(super) fn remove_expired(&mut self, is_expired: impl Fn(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        self.accounts.retain(|_, Account { items, sequence, .. }| {
            expired.extend(std::iter::from_fn(|| items.pop_front_if(|item| is_expired(item))));
            items.shrink_to(2 * items.len());
            !items.is_empty() || self.eligible.remove(sequence).is_none()
        });
        self.length -= expired.len();
        expired
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    /// A source's number, and a cost in microseconds.
    type Item = (u32, u64);

    fn push_items(queue: &mut FairQueue<Item>, items: impl IntoIterator<Item = Item>) -> Vec<Item> {
        items.into_iter().filter_map(|item| queue.push_item(Ipv4Addr::from(item.0).into(), item)).collect()
    }

    fn serve_items(queue: &mut FairQueue<Item>, count: usize) -> Vec<Item> {
        let serve_item = || {
            let (source, cost) = queue.pop_item()?;
            queue.charge_source(Ipv4Addr::from(source).into(), Duration::from_micros(cost));
            Some((source, cost))
        };
        std::iter::from_fn(serve_item).take(count).collect()
    }

    #[test]
    fn sources_get_equal_time_whatever_their_items_cost() {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let mut queue = FairQueue::new(order, usize::MAX);
            push_items(&mut queue, [(0, 10), (1, 100), (2, 1000)].repeat(10_000));
            let mut totals = [0; 3];
            serve_items(&mut queue, 5000).iter().for_each(|(source, cost)| totals[*source as usize] += cost);
            let mean = totals.iter().sum::<u64>() / 3;
            assert!(totals.iter().all(|total| total.abs_diff(mean) < mean / 10), "{totals:?}");
        }
    }

    #[test]
    fn a_new_source_waits_for_at_most_one_item_of_each_flooding_source() {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let mut queue = FairQueue::new(order, 1000);
            let flood = Vec::from_iter((0..100).map(|source| (source, 500))).repeat(20);
            for source in 100..200 {
                let displaced = push_items(&mut queue, [&flood[..], &[(source, 500)], &flood[..]].concat());
                assert!(!displaced.contains(&(source, 500)));
                assert!(serve_items(&mut queue, 101).contains(&(source, 500)));
            }
        }
    }

    #[test]
    fn a_lone_source_is_never_held_back() {
        for (order, expected) in [(Order::OldestFirst, [1, 2, 3]), (Order::NewestFirst, [3, 2, 1])] {
            let mut queue = FairQueue::new(order, 3);
            assert_eq!(push_items(&mut queue, [1, 2, 3].map(|cost| (7, cost << 20))), []);
            assert_eq!(serve_items(&mut queue, 4), expected.map(|cost| (7, cost << 20)));
        }
    }

    #[test]
    fn among_distinct_sources_the_newest_is_served_and_the_oldest_is_displaced() {
        let mut queue = FairQueue::new(Order::NewestFirst, 3);
        assert_eq!(push_items(&mut queue, (0..5).map(|source| (source, 1))), [(0, 1), (1, 1)]);
        assert_eq!(serve_items(&mut queue, 1), [(4, 1)]);
        push_items(&mut queue, [(2, 9)]);
        assert_eq!(serve_items(&mut queue, 4), [(2, 9), (3, 1), (2, 1)]);
    }

    #[test]
    fn under_overload_no_item_is_lost_and_the_accounts_stay_bounded() {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let (mut queue, mut random, mut count) =
                (FairQueue::new(order, 500), StdRng::seed_from_u64(1), 0);
            for round in 0..10_000 {
                let items = [0; 10].map(|_| (random.random::<u32>() >> random.random_range(0..32), 5));
                count += push_items(&mut queue, items).len() + serve_items(&mut queue, 5).len();
                if round % 1000 == 0 {
                    count += queue.remove_expired(|(source, _)| source % 2 == 0).len();
                }
                assert!(queue.count_sources() <= 500 + 2 * MAXIMUM_SHARE_COUNT);
            }
            assert_eq!(count + serve_items(&mut queue, 501).len(), 100_000);
            assert_eq!((queue.is_empty(), queue.count_sources()), (true, 0));
        }
    }
}
