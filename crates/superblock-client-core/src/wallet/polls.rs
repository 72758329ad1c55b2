//! A follower's polls: which machine gets the next one, and when.
//!
//! No node admits a poll, so no event may concentrate the polls of many followers on a few peers. They go to the listed
//! entries, and otherwise to every peer of the last sync that is near its tip.

use std::time::Duration;

use litemap::LiteMap;
use rand::{Rng, seq::IndexedRandom};
use superblock_chain::Work;
use superblock_wire::{Challenge, EntryAddress, NonceSeed, PeerList, PublicKey};

use super::{Flag, Platform, Session, SyncReport, Wallet, create_generator, queries::Queries};
use crate::{
    query::{Announcement, Poll, SHORT_QUERY_TIMEOUT},
    state::State,
    sync::{PeerOutcome, Transport, WebSocketUse},
};

/// A machine whose poll has started a needless sync is avoided for so long.
const FALSE_POLL_PENALTY: Duration = Duration::from_secs(600);

/// What the last sync and the polls since then have shown about the machines.
#[derive(Default)]
pub(super) struct Poller {
    /// The peers of the last sync that may be polled. If none has answered it, all listed ones may.
    peers: Vec<EntryAddress>,
    /// Those that the monitors gave to the last sync.
    challenges: Vec<Challenge>,
    /// The machines that have missed a poll since the last sync.
    failed_machines: Vec<EntryAddress>,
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

    /// Returns a random machine of the first group that has one. `skips_entries` has no effect if no peer can be reached.
    fn select_machine(
        &self,
        list: &PeerList,
        websocket_use: WebSocketUse,
        skips_entries: bool,
    ) -> EntryAddress {
        let (mut entries, mut websocket_entries): (Vec<_>, Vec<_>) =
            list.roles.entries.iter().cloned().partition(|entry| entry.websocket.is_none());
        let mut peers = self.peers.clone();
        if peers.is_empty() {
            peers.extend(list.peers.iter().cloned().map(EntryAddress::from));
        }
        if websocket_use != WebSocketUse::Fallback && !websocket_entries.is_empty() {
            (entries, peers) = (std::mem::take(&mut websocket_entries), Vec::new());
        }
        if skips_entries && !peers.is_empty() {
            entries.clear();
        }
        let mut generator = create_generator();
        for group in [&entries, &peers] {
            let live = Vec::from_iter(group.iter().filter(|machine| {
                !self.failed_machines.contains(machine) && !self.stale_entries.contains(machine)
            }));
            let truthful =
                live.iter().copied().filter(|machine| !self.penalties.contains_key(&machine.node.key));
            if let Some(machine) =
                Vec::from_iter(truthful).choose(&mut generator).or(live.choose(&mut generator))
            {
                return (*machine).clone();
            }
        }
        entries.append(&mut peers);
        entries.choose(&mut generator).expect("a list has a peer").clone()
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
            if let Some(announcement) = self.run_poll(client, state, None, &Flag::default()).await {
                return announcement;
            }
        }
    }

    /// Polls one machine of the list of `state`, and at once another if that is a silent entry. Returns `None` if none
    /// answers. An entry with less than `verified_work` would announce no new tip, so it is avoided.
    pub(super) async fn run_poll<P: Platform>(
        &mut self,
        client: &Wallet<P>,
        state: &State,
        verified_work: Option<Work>,
        interruption: &Flag,
    ) -> Option<Announcement> {
        let list = client.get_list_rules().select_list(state);
        let websocket_use = state.select_websocket_use(client.options.sync.websocket_use);
        // All entries may be dead, and trying each of many would delay the recovery from an outage.
        let entry_attempt_count = if self.missed_count == 0 { 2 } else { 1 };
        for attempt_count in 0..=entry_attempt_count {
            let machine = self.select_machine(&list, websocket_use, attempt_count == entry_attempt_count);
            let is_from_entry = list.roles.entries.contains(&machine);
            if !is_from_entry {
                self.stale_entries.clear();
            }
            if let Some(answer) = self.poll_machine(client, state, &machine, interruption).await {
                if is_from_entry
                    && Some(answer.work) < verified_work
                    && !self.stale_entries.contains(&machine)
                {
                    self.stale_entries.push(machine);
                }
                self.missed_count = 0;
                return Some(Announcement { is_from_entry, ..answer });
            }
            let is_last = !is_from_entry || machine.websocket.is_some() || interruption.is_set();
            if !self.failed_machines.contains(&machine) {
                self.failed_machines.push(machine);
            }
            if is_last {
                break;
            }
        }
        self.missed_count = self.missed_count.saturating_add(1);
        None
    }

    async fn poll_machine<P: Platform>(
        &mut self,
        client: &Wallet<P>,
        state: &State,
        machine: &EntryAddress,
        interruption: &Flag,
    ) -> Option<Announcement> {
        let mut session = match machine.as_direct_address() {
            Some(address) => client.create_session(std::slice::from_ref(address), Vec::new()),
            None => client.create_session(&[], vec![machine.clone()]),
        };
        let mut queries = Queries::new(client, &mut session, Duration::MAX, interruption).with_state(state);
        if queries.transport == Transport::Datagrams && machine.websocket.is_none() {
            queries.deadline = client.get_time() + SHORT_QUERY_TIMEOUT;
        }
        let challenges = self.challenges.clone();
        let mut poll = Poll::new(NonceSeed { salt: create_generator().random(), challenges });
        let _ = queries.run_handler(&mut poll).await;
        self.byte_count += session.count_bytes();
        poll.finish(&client.network.consensus, &machine.node)
    }
}
