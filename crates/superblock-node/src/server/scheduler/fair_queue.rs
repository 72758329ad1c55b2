//! A queue that shares time equally between sources. This module performs no I/O and reads no clock.
//!
//! Each source has a *finish time*, which grows by what the source is charged, and the least is served first.
//! A new source starts at the *virtual time*, which grows at half of one source's share. Sources that use
//! their whole share therefore move ahead of it, by up to [`BURST_DURATION`], and wait behind new ones.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    net::IpAddr,
    time::Duration,
};

/// The time that a new source can use before the flooding ones. A sync with an audit and a payment needs less.
const BURST_DURATION: Duration = Duration::from_millis(5);
/// The virtual time grows no slower than if this many sources shared the time. That bounds the accounts, and
/// leaves a carrier's NAT some share among any number of forged addresses.
const MAXIMUM_SHARE_COUNT: usize = 512;
/// Bounds the cost of [`FairQueue::promote_item`].
const PROMOTION_SEARCH_LENGTH: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Order {
    OldestFirst,
    /// Within one source, and also among the sources that are not ahead of the virtual time.
    NewestFirst,
}

/// A finish time, and a unique number that grows with each change.
type Rank = (Duration, u64);

/// What became of one source's items.
#[derive(Clone, Copy, Default)]
pub(crate) struct JobCounts {
    pub queued_count: u64,
    pub served_count: u64,
    /// The ones that are in the queue now.
    pub waiting_count: u64,
}

struct Account<T> {
    items: VecDeque<T>,
    rank: Rank,
    counts: JobCounts,
}

impl<T> Account<T> {
    fn with_capacity(capacity: usize) -> Self {
        Self { items: VecDeque::with_capacity(capacity), rank: Rank::default(), counts: JobCounts::default() }
    }
}

pub(super) struct FairQueue<T> {
    order: Order,
    length: usize,
    length_limit: usize,
    accounts: HashMap<IpAddr, Account<T>>,
    /// The accounts that have an item.
    waiting_sources: BTreeMap<Rank, IpAddr>,
    /// The other accounts. They are kept until the virtual time reaches them.
    idle_sources: BTreeMap<Rank, IpAddr>,
    virtual_time: Duration,
    change_count: u64,
    last_displaced_source: Option<IpAddr>,
}

impl<T> FairQueue<T> {
    pub(super) fn new(order: Order, length_limit: usize) -> Self {
        Self {
            order,
            length: 0,
            length_limit,
            accounts: HashMap::new(),
            waiting_sources: BTreeMap::new(),
            idle_sources: BTreeMap::new(),
            virtual_time: Duration::ZERO,
            change_count: 0,
            last_displaced_source: None,
        }
    }

    pub(super) fn count_waiting_sources(&self) -> usize {
        self.waiting_sources.len()
    }

    /// Returns the item that `item` displaces from a full queue.
    pub(super) fn push_item(&mut self, source: IpAddr, item: T) -> Option<T> {
        self.insert_item(source, |items| items.push_back(item))
    }

    /// Like [`Self::push_item`], but `insert` adds the item to those of `source`, of which the oldest is first.
    pub(super) fn insert_item(&mut self, source: IpAddr, insert: impl FnOnce(&mut VecDeque<T>)) -> Option<T> {
        let account = self.accounts.entry(source).or_insert_with(|| Account::with_capacity(1));
        insert(&mut account.items);
        account.counts.queued_count += 1;
        self.length += 1;
        if account.items.len() == 1
            || (self.order == Order::NewestFirst && account.rank.0 <= self.virtual_time)
        {
            self.raise_rank(source, Duration::ZERO);
        }
        (self.length > self.length_limit).then(|| self.displace_item(source))?
    }

    /// Makes the newest item of `source` that satisfies `is_selected` its oldest, if it is among the last [`PROMOTION_SEARCH_LENGTH`].
    pub(super) fn promote_item(&mut self, source: IpAddr, is_selected: impl Fn(&T) -> bool) {
        if let Some(Account { items, .. }) = self.accounts.get_mut(&source)
            && let Some(offset) = items.iter().rev().take(PROMOTION_SEARCH_LENGTH).position(is_selected)
            && let Some(item) = items.remove(items.len() - 1 - offset)
        {
            items.push_front(item);
        }
    }

    fn raise_rank(&mut self, source: IpAddr, cost: Duration) -> &mut Account<T> {
        let account = self.accounts.entry(source).or_insert_with(|| Account::with_capacity(0));
        self.waiting_sources.remove(&account.rank).or_else(|| self.idle_sources.remove(&account.rank));
        self.change_count += 1;
        account.rank = (account.rank.0.max(self.virtual_time) + cost, self.change_count);
        let sources =
            if account.items.is_empty() { &mut self.idle_sources } else { &mut self.waiting_sources };
        sources.insert(account.rank, source);
        account
    }

    fn remove_item(
        &mut self,
        source: IpAddr,
        pop_item: impl FnOnce(&mut VecDeque<T>) -> Option<T>,
    ) -> Option<T> {
        let account = self.accounts.get_mut(&source)?;
        let item = pop_item(&mut account.items)?;
        self.length -= 1;
        if account.items.is_empty() {
            self.waiting_sources.remove(&account.rank);
            match account.rank.0 > self.virtual_time {
                true => drop(self.idle_sources.insert(account.rank, source)),
                false => drop(self.accounts.remove(&source)),
            }
        }
        Some(item)
    }

    /// Removes the oldest item of the longest of three sources, the last of equal ones. Every flooding
    /// source is `pushing_source` in turn, so the longest is found without an index.
    fn displace_item(&mut self, pushing_source: IpAddr) -> Option<T> {
        let candidates =
            [Some(pushing_source), self.last_displaced_source, self.waiting_sources.values().next().copied()];
        let count_items = |source: &IpAddr| self.accounts.get(source).map(|account| account.items.len());
        self.last_displaced_source = candidates.into_iter().flatten().max_by_key(count_items);
        self.remove_item(self.last_displaced_source?, VecDeque::pop_front)
    }

    /// Returns the next item. Its cost must go to [`Self::charge_source`].
    pub(super) fn pop_item(&mut self) -> Option<T> {
        let (&(least_time, _), &least_source) = self.waiting_sources.first_key_value()?;
        self.virtual_time = self.virtual_time.max(least_time.saturating_sub(BURST_DURATION));
        match self.order {
            Order::OldestFirst => self.remove_item(least_source, VecDeque::pop_front),
            Order::NewestFirst => {
                let newest = self.waiting_sources.range(..=(self.virtual_time, u64::MAX)).next_back();
                self.remove_item(newest.map_or(least_source, |(_, source)| *source), VecDeque::pop_back)
            }
        }
    }

    /// Without contention, it forgets all charges instead.
    pub(super) fn charge_source(&mut self, source: IpAddr, cost: Duration) {
        if self.length > 0 {
            self.raise_rank(source, cost).counts.served_count += 1;
            self.virtual_time += cost / (2 * self.waiting_sources.len().min(MAXIMUM_SHARE_COUNT) as u32);
        }
        while let Some(entry) = self.idle_sources.first_entry()
            && (entry.key().0 <= self.virtual_time || self.length == 0)
        {
            self.accounts.remove(&entry.remove());
        }
    }

    /// Returns the counts since the last call, for the sources that still have an account.
    pub(super) fn take_counts(&mut self) -> impl Iterator<Item = (IpAddr, JobCounts)> {
        self.accounts.iter_mut().map(|(source, account)| {
            (
                *source,
                JobCounts {
                    waiting_count: account.items.len() as u64,
                    ..std::mem::take(&mut account.counts)
                },
            )
        })
    }

    /// Removes each source's oldest items while they satisfy `is_expired`, and frees unused memory.
    pub(super) fn remove_expired(&mut self, is_expired: impl Fn(&T) -> bool) -> Vec<T> {
        let mut expired = Vec::new();
        for source in Vec::from_iter(self.waiting_sources.values().copied()) {
            let pop_expired = |items: &mut VecDeque<T>| items.pop_front_if(|item| is_expired(item));
            expired.extend(std::iter::from_fn(|| self.remove_item(source, pop_expired)));
        }
        self.accounts.values_mut().for_each(|account| account.items.shrink_to(2 * account.items.len()));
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
    fn a_new_source_precedes_a_lasting_flood_only_for_its_burst() {
        for order in [Order::OldestFirst, Order::NewestFirst] {
            let mut queue = FairQueue::new(order, usize::MAX);
            // Each flooding source waits for its reply, so its account is idle between its items.
            let serve_and_repeat = |queue: &mut FairQueue<Item>| {
                let served = serve_items(queue, 1);
                push_items(queue, served.clone());
                served[0].0
            };
            push_items(&mut queue, (0..100).map(|source| (source, 500)));
            assert!((0..3000).all(|_| serve_and_repeat(&mut queue) < 100));
            push_items(&mut queue, [(100, 500)]);
            assert!((0..8).all(|_| serve_and_repeat(&mut queue) == 100));
            assert!((0..1010).filter(|_| serve_and_repeat(&mut queue) == 100).count() <= 13);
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
                assert!(queue.accounts.len() <= 500 + 4 * MAXIMUM_SHARE_COUNT);
            }
            assert_eq!(count + serve_items(&mut queue, 501).len(), 100_000);
            assert_eq!((queue.count_waiting_sources(), queue.accounts.len()), (0, 0));
        }
    }
}
