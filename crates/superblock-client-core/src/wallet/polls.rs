//! A follower's polls: which machine gets the next one, and when.
//!
//! No node admits a poll, so no event may concentrate the polls of many followers on a few peers. They go to the listed
//! entries, and otherwise to every peer of the last sync that is near its tip. A poll is hedged from one machine to the next,
//! and ends with the first useful answer.

use std::{future::pending, time::Duration};

use futures_lite::future::{or, zip};
use litemap::LiteMap;
use rand::Rng;
use superblock_chain::Work;
use superblock_wire::{Challenge, EntryAddress, NonceSeed, PeerList, PublicKey};

use super::{Flag, Platform, Session, SyncReport, Wallet, create_generator, queries::Queries};
use crate::{
    query::{Announcement, Poll, SHORT_QUERY_TIMEOUT},
    state::State,
    sync::{Endpoint, PeerOutcome, Transport, WebSocketUse},
};

/// A machine whose poll has started a needless sync is avoided for so long.
const FALSE_POLL_PENALTY: Duration = Duration::from_secs(600);
/// The most machines that one poll asks, and the silence after which it asks the next.
const MACHINE_LIMIT: usize = 3;
const HEDGE_DELAY: Duration = Duration::from_secs(1);

/// The requests of one poll.
struct PollRun<'a, P: Platform> {
    client: &'a Wallet<P>,
    state: &'a State,
    challenges: &'a [Challenge],
    machines: &'a [EntryAddress],
    verified_work: Option<Work>,
    /// A clock reading.
    start: Duration,
    /// By machine, whether the one before it has ended without a useful answer.
    failures: [Flag; MACHINE_LIMIT + 1],
    /// Ends the open requests, which still read the claims that have arrived.
    end: Flag,
}

impl<P: Platform> PollRun<'_, P> {
    /// Polls the machine at `index` once that is due. Returns its answer and the bytes, or `None` if it was not asked.
    async fn poll_machine(&self, index: usize) -> Option<(Option<Announcement>, u64)> {
        let (Self { client, state, end, .. }, machine) = (self, self.machines.get(index)?);
        if index > 0 {
            let hedge = client.sleep_until(self.start + client.scale_delay(HEDGE_DELAY) * index as u32);
            or(end.wait_until_set(), or(self.failures[index].wait_until_set(), hedge)).await;
        }
        if end.is_set() {
            return None;
        }
        let mut session = match machine.as_direct_address() {
            Some(address) => client.create_session(std::slice::from_ref(address), Vec::new()),
            None => client.create_session(&[], vec![machine.clone()]),
        };
        let mut queries = Queries::new(client, &mut session, Duration::MAX, end).with_state(state);
        if machine.websocket.is_some() {
            queries.entries = vec![Endpoint { peer: 0, replica: 0 }];
        } else if queries.transport == Transport::Datagrams {
            queries.deadline = client.get_time() + SHORT_QUERY_TIMEOUT;
        }
        let challenges = self.challenges.to_vec();
        let mut poll = Poll::new(NonceSeed { salt: create_generator().random(), challenges });
        let _ = queries.run_handler(&mut poll).await;
        let answer = poll.finish(&client.network.consensus, &machine.node);
        match answer.as_ref().is_some_and(|answer| !answer.is_catching_up(self.verified_work)) {
            true => end.set(),
            false => self.failures[index + 1].set(),
        }
        Some((answer, session.count_bytes()))
    }
}

impl<P: Platform> Wallet<P> {
    /// Returns `delay`, or five times as much behind a proxy.
    pub(super) fn scale_delay(&self, delay: Duration) -> Duration {
        let is_proxied = self.platform.select_transport(self.options.sync.transport) == Transport::Proxy;
        delay.saturating_mul(if is_proxied { 5 } else { 1 })
    }
}

/// What the last sync and the polls since then have shown about the machines.
#[derive(Default)]
pub(super) struct Poller {
    /// The peers of the last sync that may be polled. If none has answered it, all listed ones may.
    peers: Vec<EntryAddress>,
    /// Those that the monitors gave to the last sync.
    challenges: Vec<Challenge>,
    /// The machines that have missed a poll since the last sync.
    pub(super) failed_machines: Vec<EntryAddress>,
    /// The entries whose answers have lagged behind the last sync, since the last poll of a peer. Their names can have
    /// other machines.
    stale_entries: Vec<EntryAddress>,
    /// The keys with a false poll, each until a clock reading.
    penalties: LiteMap<PublicKey, Duration>,
    /// The unanswered polls in a row. A sync that no peer has answered counts as the first.
    pub(super) missed_count: u32,
    /// The syncs in a row that a false poll has started.
    pub(super) false_count: u32,
    pub(super) byte_count: u64,
}

impl Poller {
    /// Takes the `report` and the `challenges` of a sync that has ended at the clock reading `now`. `false_key` is that of
    /// the machine whose false poll has started it.
    pub(super) fn record_sync(
        &mut self,
        report: &SyncReport,
        challenges: Vec<Challenge>,
        false_key: Option<PublicKey>,
        now: Duration,
    ) {
        self.penalties.extend(false_key.map(|key| (key, now + FALSE_POLL_PENALTY)));
        self.penalties.retain(|_, end_time| now < *end_time);
        self.false_count = false_key.map_or(0, |_| self.false_count.saturating_add(1));
        let minimum_work = report.result.as_ref().ok().map(|verified| verified.stable_tip.work);
        let peers = report.peers.iter().filter(|peer| match peer.outcome {
            PeerOutcome::Silent | PeerOutcome::WrongReply => false,
            PeerOutcome::Lighter => peer.tip.map(|tip| tip.work) >= minimum_work,
            _ => true,
        });
        self.peers = peers.map(|peer| peer.peer.clone().into()).collect();
        (self.challenges, self.failed_machines, self.stale_entries) = (challenges, Vec::new(), Vec::new());
        self.missed_count = u32::from(report.count_answered_peers() == 0);
    }

    fn is_avoided(&self, machine: &EntryAddress) -> bool {
        self.failed_machines.contains(machine) || self.stale_entries.contains(machine)
    }

    /// Adds up to `count` random ones of `candidates` to `machines`, the avoided and the penalized ones last.
    fn add_machines(
        &self,
        machines: &mut Vec<EntryAddress>,
        mut candidates: Vec<&EntryAddress>,
        count: usize,
    ) {
        let mut generator = create_generator();
        for _ in 0..count {
            let index = (0..candidates.len()).min_by_key(|index| {
                let is_penalized = self.penalties.contains_key(&candidates[*index].node.key);
                (self.is_avoided(candidates[*index]), is_penalized, generator.random::<u32>())
            });
            machines.extend(index.map(|index| candidates.swap_remove(index).clone()));
        }
    }

    /// Returns the machines of the next poll, in the order in which they are asked.
    fn select_machines(&self, list: &PeerList, websocket_use: WebSocketUse) -> Vec<EntryAddress> {
        let listed_peers = Vec::from_iter(list.peers.iter().cloned().map(EntryAddress::from));
        let peers = Vec::from_iter(if self.peers.is_empty() { &listed_peers } else { &self.peers });
        let (mut entries, websocket_entries): (Vec<_>, Vec<_>) =
            list.roles.entries.iter().partition(|entry| entry.websocket.is_none());
        let mut machines = Vec::new();
        if websocket_use != WebSocketUse::Fallback && !websocket_entries.is_empty() {
            let peer_count = usize::from(websocket_use == WebSocketUse::Preferred);
            self.add_machines(&mut machines, websocket_entries, MACHINE_LIMIT - peer_count);
            self.add_machines(&mut machines, peers, peer_count);
        } else {
            // After a miss all entries may be dead, or the network may have begun to pass only the WebSocket.
            let websocket_count = usize::from(self.missed_count > 0);
            entries.retain(|entry| !self.is_avoided(entry) || peers.iter().all(|peer| self.is_avoided(peer)));
            self.add_machines(&mut machines, entries, MACHINE_LIMIT - 1 - websocket_count);
            self.add_machines(&mut machines, peers, 1);
            self.add_machines(&mut machines, websocket_entries, websocket_count);
        }
        machines
    }

    /// Polls every `interval` until a machine answers.
    pub(super) async fn wait_for_answer<P: Platform>(
        &mut self,
        client: &Wallet<P>,
        state: &State,
        interval: Duration,
    ) -> Announcement {
        let mut poll_time = client.get_time();
        loop {
            client.sleep_until(poll_time.saturating_add(interval.max(SHORT_QUERY_TIMEOUT))).await;
            poll_time = client.get_time();
            if let Some(announcement) = self.run_poll(client, state, None, pending()).await {
                return announcement;
            }
        }
    }

    /// Polls machines of the list of `state` until one answers or `interruption` completes, and returns the answer with the most
    /// work. An entry with less than `verified_work` would announce no new tip, so it is avoided.
    pub(super) async fn run_poll<P: Platform>(
        &mut self,
        client: &Wallet<P>,
        state: &State,
        verified_work: Option<Work>,
        interruption: impl Future<Output = ()>,
    ) -> Option<Announcement> {
        let list = client.get_list_rules().select_list(state);
        let machines =
            self.select_machines(&list, state.select_websocket_use(client.options.sync.websocket_use));
        let run = PollRun {
            client,
            state,
            challenges: &self.challenges,
            machines: &machines,
            verified_work,
            start: client.get_time(),
            failures: Default::default(),
            end: Flag::default(),
        };
        let [first, second, third] = [0, 1, 2].map(|index| Box::pin(run.poll_machine(index)));
        let (first, (second, third)) =
            run.end.set_on_event(interruption, zip(first, zip(second, third))).await;
        let mut best_answer: Option<Announcement> = None;
        for (machine, (answer, byte_count)) in
            machines.into_iter().zip([first, second, third].into_iter().flatten())
        {
            let is_from_entry = list.roles.entries.contains(&machine);
            self.byte_count += byte_count;
            if !is_from_entry {
                self.stale_entries.clear();
            }
            match answer {
                Some(answer) => {
                    if is_from_entry && Some(answer.work) < verified_work && !self.is_avoided(&machine) {
                        self.stale_entries.push(machine);
                    }
                    if best_answer.as_ref().is_none_or(|best| best.work < answer.work) {
                        best_answer = Some(Announcement { is_from_entry, ..answer });
                    }
                }
                // A hedge that an earlier machine's answer has ended is no failure.
                None if best_answer.is_some() || self.failed_machines.contains(&machine) => {}
                None => self.failed_machines.push(machine),
            }
        }
        self.missed_count = if best_answer.is_some() { 0 } else { self.missed_count.saturating_add(1) };
        best_answer
    }
}
