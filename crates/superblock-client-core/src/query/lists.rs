//! The download of a newer signed list.
//!
//! Before a list is stored, every peer that named a still higher version is asked, so that no peer can pass off a
//! superseded one. Each version comes from one source at a time, the call's entry first: every phone needs a new list, and
//! one download costs a node as many packets as the rest of the sync. No request here asks for a claim: the sources need not be drawn, and must not prevent a decision.
//!
//! No gate can refuse a connect, so the download that all phones make at once is an admitted query by datagram.

use std::{collections::BTreeSet, time::Duration};

use litemap::LiteMap;
use superblock_wire::{PublicKey, Request, Response, SignedPeerList};

use super::{
    exchanges::{Answer, ExchangeState, Exchanges, QUERY_TIMEOUT, SHORT_QUERY_TIMEOUT},
    machine::{QueryHandler, QueryOutcome},
};
use crate::{
    requests::Allowance,
    state::{ListRequirement, ListRules, SignedList, State},
    sync::{Endpoint, PeerReport, Transport},
};

/// So many peers are asked for each version that is named.
const SOURCES_PER_VERSION: usize = 2;
/// Bounds the bytes that false versions can cost.
const MAXIMUM_SOURCES: usize = 4;

/// The listed entries get a new list within seconds of the peers. They are its only source for so long after one has lacked it.
const ENTRY_LAG_SECONDS: u64 = 60;

/// A peer that may have a newer list, with the version that it named.
pub type ListSource = (Endpoint, u64);

/// Why a wallet looks for a newer list.
pub enum ListTrigger<'a> {
    /// An entry has named one before the draw. The given machines are asked for their versions, for the given time, as
    /// the drawn peers would be.
    Hello(ListSource, Vec<Endpoint>, Duration),
    /// A majority of the monitors has one, or these WebSocket entries if no peer can be asked.
    Attestations(&'a [ListSource]),
    /// A sync with these peers, and this entry, has verified a tip.
    VerifiedSync(&'a [PeerReport], Option<Endpoint>),
    /// A call with these peers has failed. They may never learn of a rollback or of an updated app's list, so the given
    /// machines of the network file are asked too.
    Failure(&'a [PeerReport], Vec<Endpoint>),
}

/// What the requests of the next or current step ask for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    Hellos,
    /// Those of the machines that have answered no hello.
    Versions,
    /// Any answer on a connection. More time does not help where TCP is blocked.
    Reachability,
    List,
    HigherList,
}

/// Stores the newest list that the peers deliver.
pub struct ListUpdate<'a> {
    rules: ListRules<'a>,
    state: &'a mut State,
    /// By candidate.
    keys: Vec<PublicKey>,
    /// Those of the listed entries.
    entry_keys: Vec<PublicKey>,
    unix_time: u64,
    requirement: ListRequirement,
    /// Whether the wallet has no version, so that a list can be older than the shipped peers.
    accepts_any_version: bool,
    remembers_failures: bool,
    /// Whether a source waits for the others of its version. After a failed call most may be dead, and a hello triggers
    /// an update only on an idle network.
    is_sequential: bool,
    /// After a failed call, datagrams may be what has failed.
    follows_failure: bool,
    /// Whether the wallet's list has entries or monitors, whose operators expect many wallets.
    has_roles: bool,
    /// The versions that the peers have named.
    answers: Vec<ListSource>,
    /// The machine that has admitted the call.
    entry: Option<Endpoint>,
    /// The machines of the step, until it starts, and their timeout.
    next_machines: Vec<Endpoint>,
    timeout: Duration,
    /// The link time at which the oldest open request times out.
    end_time: Duration,
    step: Step,
    sources: Vec<ListSource>,
    /// By peer, the version that it still owes.
    awaited_versions: LiteMap<usize, u64>,
    peers_with_roles: BTreeSet<usize>,
    newest_list: Option<SignedList>,
}

impl<'a> ListUpdate<'a> {
    /// Returns `None` if no signed list applies. `keys` are those of the candidates.
    pub fn new(
        rules: ListRules<'a>,
        state: &'a mut State,
        keys: Vec<PublicKey>,
        unix_time: u64,
        trigger: ListTrigger<'_>,
    ) -> Option<Self> {
        let requirement = rules.get_requirement(state)?;
        let roles = rules.select_list(state).roles.clone();
        let mut update = Self {
            entry_keys: roles.entries.iter().map(|entry| entry.node.key).collect(),
            has_roles: !roles.entries.is_empty() || !roles.monitors.is_empty(),
            rules,
            state,
            keys,
            unix_time,
            requirement,
            accepts_any_version: requirement.minimum_version == 1,
            remembers_failures: false,
            is_sequential: !matches!(trigger, ListTrigger::Failure(..) | ListTrigger::Hello(..)),
            follows_failure: matches!(trigger, ListTrigger::Failure(..)),
            answers: Vec::new(),
            entry: None,
            next_machines: Vec::new(),
            timeout: SHORT_QUERY_TIMEOUT,
            end_time: Duration::ZERO,
            step: Step::List,
            sources: Vec::new(),
            awaited_versions: LiteMap::new(),
            peers_with_roles: BTreeSet::new(),
            newest_list: None,
        };
        if let ListTrigger::VerifiedSync(reports, _) | ListTrigger::Failure(reports, _) = trigger {
            let answers = reports
                .iter()
                .filter(|report| report.tip.is_some())
                .map(|report| (Endpoint { peer: report.peer, replica: report.replica }, report.list_version));
            update.answers = answers.collect();
        }
        match trigger {
            ListTrigger::Hello(entry, mut machines, timeout) if !update.has_failed(entry.0) => {
                machines.retain(|machine| machine.peer != entry.0.peer);
                (update.answers, update.step) = (vec![entry], Step::Hellos);
                (update.next_machines, update.timeout) = (machines, timeout);
            }
            ListTrigger::Hello(..) => {}
            ListTrigger::Attestations(sources) => update.add_sources(sources.to_vec()),
            ListTrigger::VerifiedSync(_, entry) => {
                update.entry = entry;
                update.select_sources();
            }
            ListTrigger::Failure(reports, shipped) => {
                update.add_sources(update.answers.clone());
                if 2 * update.answers.len() <= reports.len() || !update.sources.is_empty() {
                    update.timeout = QUERY_TIMEOUT;
                }
                update.add_sources(shipped.into_iter().map(|machine| (machine, requirement.minimum_version)));
            }
        }
        Some(update)
    }

    fn is_listed_entry(&self, endpoint: Endpoint) -> bool {
        self.entry_keys.contains(&self.keys[endpoint.peer])
    }

    fn has_failed(&self, endpoint: Endpoint) -> bool {
        self.state.peer_memory.has_list_failure(&self.keys[endpoint.peer], self.unix_time)
    }

    fn find_median_version(&self) -> Option<u64> {
        let mut versions = Vec::from_iter(self.answers.iter().map(|(_, version)| *version));
        versions.sort_unstable();
        versions.get(versions.len() / 2).copied()
    }

    /// Lets the next step ask the new ones of `sources` that name a newer list.
    fn add_sources(&mut self, sources: impl IntoIterator<Item = ListSource>) {
        for source @ (endpoint, version) in sources {
            if version >= self.requirement.minimum_version && !self.sources.contains(&source) {
                self.sources.push(source);
                self.next_machines.push(endpoint);
                self.awaited_versions.insert(endpoint.peer, version);
            }
        }
    }

    /// Selects a few of the peers that name a newer list, the entry first and then in the order of the draw. Anyone can name
    /// a version, so a peer that has failed to deliver one is not waited for again.
    ///
    /// A list that most peers name exists, so a failure is more likely the link's fault than its source's. Then one source
    /// is retried periodically. After a first failure, or with no peer to spare, one download gets the whole link and more time.
    fn select_sources(&mut self) {
        let (memory, mut sources) = (&self.state.peer_memory, self.answers.clone());
        sources.retain(|(_, version)| *version >= self.requirement.minimum_version);
        let is_named_by_majority = 2 * sources.len() > self.answers.len();
        let retried_source = (sources.iter().copied())
            .min_by_key(|(endpoint, _)| memory.get_list_failure_time(&self.keys[endpoint.peer]))
            .filter(|_| is_named_by_majority && memory.is_list_retry_due(self.unix_time));
        // An entry that is not drawn has named no version, and is expected to have that of most peers.
        if let Some(entry) = self.entry {
            let own = sources.extract_if(.., |(endpoint, _)| endpoint.peer == entry.peer).next();
            let is_drawn = self.answers.iter().any(|(endpoint, _)| endpoint.peer == entry.peer);
            let expected = self.find_median_version().filter(|_| is_named_by_majority && !is_drawn);
            sources.splice(..0, own.or(expected.map(|version| (entry, version))));
        }
        // No peer has admitted the call, and every phone needs the list at once.
        let mut entry_failure_times =
            self.entry_keys.iter().filter_map(|key| memory.get_list_failure_time(key));
        if let Some(&source) = sources.first().filter(|(endpoint, _)| self.is_listed_entry(*endpoint))
            && entry_failure_times.all(|time| time.abs_diff(self.unix_time) < ENTRY_LAG_SECONDS)
        {
            self.remembers_failures = true;
            return self.add_sources([source]);
        }
        let mut counts = LiteMap::new_vec();
        sources.retain(|(endpoint, version)| {
            (self.is_listed_entry(*endpoint) || !self.has_failed(*endpoint))
                && *counts.entry(*version).and_modify(|count| *count += 1).or_insert(1) <= SOURCES_PER_VERSION
        });
        sources.truncate(MAXIMUM_SOURCES);
        sources.extend(
            retried_source.filter(|_| sources.iter().all(|(endpoint, _)| self.is_listed_entry(*endpoint))),
        );
        let is_slow_download = is_named_by_majority
            && (self.answers.len() <= SOURCES_PER_VERSION
                || self.keys.iter().any(|key| {
                    !self.entry_keys.contains(key) && memory.has_list_failure(key, self.unix_time)
                }));
        self.step = if is_slow_download { Step::Reachability } else { Step::List };
        (self.remembers_failures, self.timeout) = (true, SHORT_QUERY_TIMEOUT);
        self.add_sources(sources);
    }

    fn select_list_request(&self) -> Request {
        if self.requirement.needs_roles { Request::PeerListWithRoles } else { Request::NamedPeerList }
    }

    /// A list with a lower version than its peer named is ignored. A datagram is no failure of its source, so an unusable one
    /// leads to a connection.
    fn handle_list(&mut self, exchanges: &mut Exchanges, peer: usize, bytes: Vec<u8>) {
        let (signed, is_datagram) =
            (SignedPeerList::parse(&bytes).ok(), exchanges.has_datagram_response(peer));
        let awaited_version = self.awaited_versions.get(&peer).copied();
        // A listed entry that has named no version may lack the list, and all of its wallets would then connect.
        let is_lagging_entry = self.is_listed_entry(Endpoint { peer, replica: 0 })
            && self.answers.iter().all(|(endpoint, _)| endpoint.peer != peer)
            && signed.as_ref().map_or(bytes.is_empty(), |signed| Some(signed.version()) < awaited_version);
        // Only a node of release 0.5 knows this request, and a list with roles shows that the peers are such nodes.
        if signed.as_ref().is_some_and(SignedPeerList::lacks_roles) && self.peers_with_roles.insert(peer) {
            return exchanges.continue_without_claim(peer, Request::PeerListWithRoles, is_datagram);
        }
        if let Some(named_version) = awaited_version
            && let Some(signed) = signed
            && let version = signed.version()
            && version >= self.requirement.minimum_version.max(named_version)
            && let Ok(requirement) = self.rules.check_list(&signed, &self.requirement)
        {
            (self.requirement, self.newest_list) = (requirement, Some(SignedList { version, bytes }));
            self.awaited_versions.retain(|_, awaited_version| *awaited_version > version);
            self.next_machines.retain(|machine| self.awaited_versions.contains_key(&machine.peer));
        } else if is_datagram && awaited_version.is_some() && !is_lagging_entry {
            self.peers_with_roles.remove(&peer);
            return exchanges.continue_without_claim(peer, self.select_list_request(), false);
        }
        self.awaited_versions.remove(&peer);
        if self.awaited_versions.is_empty() {
            exchanges.close_all();
        }
    }

    /// Returns whether another source still has time to deliver the version of `endpoint`. A busy one gets its whole timeout.
    fn is_delivering(&self, exchanges: &Exchanges, endpoint: Endpoint) -> bool {
        let version = self.awaited_versions.get(&endpoint.peer);
        self.awaited_versions.iter().any(|(peer, other)| {
            Some(other) == version
                && exchanges.get_state(*peer) == ExchangeState::Pending
                && (!exchanges.is_late(*peer) || exchanges.is_awaiting_busy_node(*peer))
        })
    }

    /// Stores the results of an update that has ended with `outcome`. Returns whether there is a new list.
    pub fn finish(self, outcome: &QueryOutcome) -> bool {
        let has_unasked_peer = outcome.has_unasked_peer(|peer| self.entry_keys.contains(&self.keys[peer]));
        if self.remembers_failures {
            let failed =
                self.sources.iter().filter(|(_, version)| *version >= self.requirement.minimum_version);
            for (endpoint, _) in failed {
                let (key, memory) = (self.keys[endpoint.peer], &mut self.state.peer_memory);
                if !self.entry_keys.contains(&key) {
                    if self.next_machines.is_empty() && !has_unasked_peer {
                        memory.record_list_failure(key, self.unix_time);
                    }
                } else if !memory.has_list_failure(&key, self.unix_time) {
                    // An entry's lag counts from its first failure of any cause, so a renewed record starts no other.
                    let past_lag = memory.get_list_failure_time(&key).map_or(0, |_| ENTRY_LAG_SECONDS);
                    memory.record_list_failure(key, self.unix_time.saturating_sub(past_lag));
                }
            }
        }
        let Some(list) = self.newest_list else { return false };
        let newer_count = self.answers.iter().filter(|(_, version)| *version > list.version).count();
        let is_superseded = (newer_count > 0 && has_unasked_peer)
            || (self.accepts_any_version && 2 * newer_count > self.answers.len());
        if !is_superseded {
            self.state.peer_list = Some(list);
            for key in self.entry_keys {
                if self.state.peer_memory.get_list_failure_time(&key).is_some() {
                    self.state.peer_memory.get_record(key).list_failure_time = None;
                }
            }
        }
        !is_superseded
    }
}

impl QueryHandler for ListUpdate<'_> {
    fn get_timeout(&self) -> Duration {
        SHORT_QUERY_TIMEOUT
    }

    fn get_allowance(&self) -> Allowance {
        Allowance::PeerList
    }

    /// The entries must deliver a version that most of the answers do not exceed. One that has named a higher version is awaited for that.
    fn replace_peers(&mut self, entries: &[Endpoint]) {
        let fallback = self.requirement.minimum_version * u64::from(!self.accepts_any_version);
        let sources = std::mem::take(&mut self.sources);
        let named_version = sources.iter().map(|(_, version)| *version).min();
        let version = self.find_median_version().or(named_version).unwrap_or(fallback);
        let select_version = |entry: &Endpoint| {
            sources
                .iter()
                .filter(|(own, _)| own == entry)
                .fold(version, |highest, (_, own)| highest.max(*own))
        };
        (self.answers, self.next_machines, self.awaited_versions) = Default::default();
        (self.step, self.timeout) = (Step::List, SHORT_QUERY_TIMEOUT);
        (self.is_sequential, self.remembers_failures) = (true, false);
        self.add_sources(entries.iter().map(|entry| (*entry, select_version(entry))));
    }

    fn handle_answer(&mut self, exchanges: &mut Exchanges, Answer { peer, response, .. }: Answer) {
        match (self.step, response) {
            (Step::Versions, Response::Details { details, .. }) => {
                self.answers.push((Endpoint { peer, replica: 0 }, details.list_version));
                exchanges.close(peer);
            }
            (Step::Versions, _) => exchanges.close(peer),
            (Step::Reachability, _) => {
                exchanges.close_all();
                let source = self.sources.drain(..).find(|(endpoint, _)| endpoint.peer == peer);
                self.awaited_versions.clear();
                (self.step, self.timeout) = (Step::List, QUERY_TIMEOUT);
                self.add_sources(source);
            }
            (_, Response::PeerList(Some(bytes))) => self.handle_list(exchanges, peer, bytes),
            _ => self.handle_list(exchanges, peer, Vec::new()),
        }
    }

    fn advance(&mut self, exchanges: &mut Exchanges) {
        if self.step == Step::Hellos {
            self.step = Step::Versions;
            if exchanges.setup.transport == Transport::Datagrams {
                self.next_machines.iter().for_each(|machine| exchanges.send_hello(*machine, true));
            }
        }
        if self.step == Step::Versions && !self.next_machines.is_empty() {
            if exchanges.has_pending_peer() {
                return;
            }
            self.next_machines.retain(|&machine| {
                let version = exchanges.get_list_version(machine);
                self.answers.extend(version.map(|version| (machine, version)));
                version.is_none()
            });
        }
        if self.next_machines.is_empty() && !exchanges.has_pending_peer() {
            if self.step == Step::Versions {
                self.answers.sort();
                self.select_sources();
            } else if self.step == Step::List && self.newest_list.is_some() {
                self.step = Step::HigherList;
                self.awaited_versions.clear();
                self.add_sources(self.answers.clone());
            }
        }
        for endpoint in std::mem::take(&mut self.next_machines) {
            if self.is_sequential && self.step == Step::List && self.is_delivering(exchanges, endpoint) {
                self.next_machines.push(endpoint);
                continue;
            }
            if !exchanges.has_pending_peer() {
                self.end_time = exchanges.get_time() + self.timeout;
            }
            // A hedge must leave a short call time for its sync.
            let timeout =
                self.end_time.saturating_sub(exchanges.get_time()).max(exchanges.setup.deadline / 4);
            exchanges.set_timeout(timeout.min(self.timeout));
            let request = match self.step {
                Step::Versions | Step::Reachability => Request::Details,
                _ => self.select_list_request(),
            };
            let prefers_datagrams = !self.follows_failure
                && matches!(self.step, Step::List | Step::HigherList)
                && self.timeout < QUERY_TIMEOUT
                && (self.has_roles || exchanges.is_busy(endpoint));
            exchanges.open_without_claim(endpoint, request, prefers_datagrams);
        }
    }
}
