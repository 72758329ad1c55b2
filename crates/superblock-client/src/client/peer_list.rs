//! The signed list of peers.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    future::pending,
    time::Duration,
};

use superblock_client_core::{
    Allowance,
    peers::draw_peers,
    query::{Step, Suspended},
    sync::{Endpoint, PeerReport},
};
use superblock_wire::{
    Claim, MAXIMUM_PEER_LIST_BYTES, PeerAddress, PeerList, PeerListError, PublicKey, Request, Response,
    Roles, SignedPeerList, SigningKey,
};
use tokio::{sync::watch, time::sleep};

use super::{
    Client,
    queries::{QUERY_TIMEOUT, Queries, SHORT_QUERY_TIMEOUT},
};
use crate::{
    ClientError,
    environment::create_generator,
    state::{SignedList, State},
};

/// After a verified sync, so many peers are asked for each version that is named.
const SOURCES_PER_VERSION: usize = 2;
/// Bounds the bytes that false versions can cost during a sync, and again after a verified one.
const MAXIMUM_SOURCES: usize = 4;
/// The list and its envelope.
const MAXIMUM_RESPONSE_BYTES: usize = MAXIMUM_PEER_LIST_BYTES + 16;

/// A peer that may have a newer list, with the version that it named.
pub(super) type Source = (Endpoint, u64);

/// What a list from a peer must have.
#[derive(Clone, Copy)]
struct ListRequirement {
    /// It or a successor has signed.
    publisher: SigningKey,
    minimum_version: u64,
    /// Whether the wallet knows of monitors, which only a list with a commitment to its roles may change.
    needs_roles: bool,
}

impl Client {
    /// Returns `None` if no signed list applies.
    fn get_publisher(&self) -> Option<SigningKey> {
        self.network.publisher.filter(|_| self.options.peers.is_empty())
    }

    /// Returns the stored list, if the network file's publisher or a successor has signed it. One that release 0.4.0 has
    /// stored without its roles counts as the version before, so that the whole list replaces it.
    fn verify_stored_list(&self, state: &State) -> Option<(PeerList, SignedPeerList)> {
        let publisher = self.get_publisher()?;
        let signed = SignedPeerList::parse(&state.peer_list.as_ref()?.bytes).ok()?;
        let list = signed.verify_any_format(&self.network.genesis_hash(), &publisher).ok()?;
        Some((PeerList { version: list.version - u64::from(signed.lacks_roles()), ..list }, signed))
    }

    /// A stored list keeps its predecessors' keys retired, even if it is below `minimum_list_version`.
    fn get_list_requirement(&self, state: &State) -> Option<ListRequirement> {
        let (stored, signed) = self.verify_stored_list(state).unzip();
        let has_monitors = |roles: &Roles| !roles.monitors.is_empty();
        Some(ListRequirement {
            publisher: signed.and_then(|signed| signed.publisher()).or(self.get_publisher())?,
            minimum_version: self
                .network
                .minimum_list_version
                .max(stored.as_ref().map_or(0, |list| list.version) + 1),
            needs_roles: has_monitors(&self.network.roles)
                || stored.is_some_and(|list| has_monitors(&list.roles)),
        })
    }

    /// Returns the highest version that would not replace the wallet's list, if any list can.
    pub(super) fn find_known_version(&self, state: &State) -> Option<u64> {
        Some(self.get_list_requirement(state)?.minimum_version - 1)
    }

    /// Returns the nodes of the next sync. Their version is 0 unless they are a signed list.
    pub(super) fn select_list(&self, state: &State) -> PeerList {
        let keeps_monitors = |signed: &SignedPeerList| {
            self.network.roles.monitors.is_empty() || (signed.has_role_commitment() && !signed.lacks_roles())
        };
        match self.verify_stored_list(state) {
            Some((list, signed))
                if signed.version() >= self.network.minimum_list_version && keeps_monitors(&signed) =>
            {
                list
            }
            _ if self.options.peers.is_empty() => self.network.to_peer_list(),
            _ => PeerList::new(0, self.options.peers.clone()),
        }
    }

    /// Returns the requirement for the successors of `signed`, if that meets `requirement`.
    fn check_list(
        &self,
        signed: &SignedPeerList,
        requirement: &ListRequirement,
    ) -> Result<ListRequirement, PeerListError> {
        let list = signed.verify(&self.network.genesis_hash(), &requirement.publisher)?;
        // Otherwise the stored list would not verify, and the retired keys would be valid again.
        if let Some(key) = self.get_publisher().filter(|key| !signed.list_publishers().contains(key)) {
            return Err(PeerListError::WrongSignature(key));
        }
        if requirement.needs_roles && !signed.has_role_commitment() {
            return Err(PeerListError::WrongRoles);
        }
        Ok(ListRequirement {
            publisher: signed.publisher().unwrap_or(requirement.publisher),
            minimum_version: requirement.minimum_version.max(list.version + 1),
            needs_roles: requirement.needs_roles || !list.roles.monitors.is_empty(),
        })
    }

    /// Stores the signed list in `bytes`, which the app has got from its own channel, such as a push message. Returns whether it is
    /// newer than the wallet's list, which otherwise remains. After [`ClientError::UnsavedList`], a repeat saves it. It waits for a running call.
    pub async fn import_peer_list(&self, bytes: &[u8]) -> Result<bool, ClientError> {
        let mut state_cache = self.get_state_cache().lock().await;
        state_cache.load_state(self.state_file.as_deref())?;
        let requirement = self.get_list_requirement(&state_cache.state).ok_or(ClientError::NoPublisher)?;
        let signed = SignedPeerList::parse(bytes)?;
        self.check_list(&signed, &requirement)?;
        let is_newer = signed.version() >= requirement.minimum_version;
        if is_newer {
            state_cache.state.peer_list =
                Some(SignedList { version: signed.version(), bytes: signed.to_toml() });
        }
        let deadline = self.get_time() + QUERY_TIMEOUT;
        self.save_state(&mut state_cache, deadline).await.map_err(ClientError::UnsavedList)?;
        Ok(is_newer)
    }
}

impl Queries<'_> {
    /// Fetches the newer lists that the peers of a running sync name, once that has lasted `delay`. With
    /// most of its list gone, a sync can use up the call's whole timeout.
    pub(super) async fn watch_list_versions(
        &mut self,
        state: &mut State,
        mut answers: watch::Receiver<Vec<Source>>,
        delay: Duration,
    ) -> Infallible {
        sleep(delay).await;
        self.allowance = Allowance::PeerList;
        let mut asked_peers = Vec::new();
        while asked_peers.len() < MAXIMUM_SOURCES {
            let sources = answers.borrow_and_update().clone();
            let mut unasked = sources.clone();
            unasked.retain(|(endpoint, _)| !asked_peers.contains(&endpoint.peer));
            // One list at a time, because the sync needs the link, unless one staller could use up the time.
            let has_time = self.client.get_time() + 2 * SHORT_QUERY_TIMEOUT <= self.deadline;
            let mut selected = self.select_sources(state, unasked, &sources);
            selected.truncate(if has_time { 1 } else { MAXIMUM_SOURCES - asked_peers.len() });
            if !selected.is_empty() {
                asked_peers.extend(selected.iter().map(|(endpoint, _)| endpoint.peer));
                // The sync notices a suspension too.
                let _ = self.fetch_list(state, &selected, &sources, SHORT_QUERY_TIMEOUT).await;
            } else if answers.changed().await.is_err() {
                break;
            }
        }
        pending().await
    }

    /// Stores the list that a majority of the monitors has, if one of `sources` delivers it.
    pub(super) async fn fetch_attested_list(
        &mut self,
        state: &mut State,
        sources: &[Source],
    ) -> Result<(), Suspended> {
        self.allowance = Allowance::PeerList;
        self.fetch_list(state, sources, &[], SHORT_QUERY_TIMEOUT).await.map(drop)
    }

    /// Stores the newest list that the peers of a sync with `list` deliver.
    pub(super) async fn update_list(
        &mut self,
        state: &mut State,
        list: &PeerList,
        is_verified: bool,
    ) -> Result<(), Suspended> {
        self.allowance = Allowance::PeerList;
        let create_source = |report: &PeerReport| {
            (Endpoint { peer: report.peer, replica: report.replica }, report.list_version)
        };
        let answers: Vec<_> =
            self.peers.iter().filter(|report| report.tip.is_some()).map(create_source).collect();
        let mut sources = answers.clone();
        sources.retain(|(_, version)| *version > list.version);
        if !is_verified {
            let has_majority = 2 * answers.len() > self.peers.len();
            let timeout =
                if has_majority && sources.is_empty() { SHORT_QUERY_TIMEOUT } else { QUERY_TIMEOUT };
            if list.version > 0 {
                sources.extend(self.add_shipped_sources(list));
            }
            return self.fetch_list(state, &sources, &answers, timeout).await.map(drop);
        }
        // A list that arrived during the sync has not been compared with those of the later answers.
        if !sources.is_empty() && self.client.select_list(state).version == list.version {
            sources = self.select_sources(state, sources, &answers);
        }
        let unix_time = self.client.options.environment.clock.get_unix_time();
        // A list that most peers name exists, so a timeout is more likely the link's fault than its source's.
        // After a first failure, or with no peer to spare, one download gets the whole link and more time.
        let is_slow_download = self.is_named_by_majority(state, &answers)
            && (answers.len() <= SOURCES_PER_VERSION
                || list.peers.iter().any(|peer| state.peer_memory.has_list_failure(&peer.key, unix_time)));
        let failed_peers = if !is_slow_download {
            self.fetch_list(state, &sources, &answers, SHORT_QUERY_TIMEOUT).await?
        } else if let Some(source) = self.find_reachable_source(&sources).await? {
            self.fetch_list(state, &[source], &answers, QUERY_TIMEOUT).await?
        } else {
            sources.iter().map(|(endpoint, _)| endpoint.peer).collect()
        };
        for peer in failed_peers.into_iter().filter(|_| !self.session.budget.is_exhausted(self.allowance)) {
            state.peer_memory.record_list_failure(self.get_key(peer), unix_time);
        }
        Ok(())
    }

    /// Returns the first of `sources` that answers on a connection. More time does not help where TCP is blocked.
    async fn find_reachable_source(&mut self, sources: &[Source]) -> Result<Option<Source>, Suspended> {
        let queries =
            sources.iter().map(|(endpoint, _)| self.create_query(*endpoint, None, Request::Details));
        let (queries, mut reachable_source) = (Vec::from_iter(queries), None);
        let on_response = |peer, _: &Claim, _| {
            reachable_source = sources.iter().find(|(endpoint, _)| endpoint.peer == peer).copied();
            Step::FinishAll
        };
        if !queries.is_empty() {
            self.run_queries(queries, SHORT_QUERY_TIMEOUT, MAXIMUM_RESPONSE_BYTES, on_response).await?;
        }
        Ok(reachable_source)
    }

    /// Returns whether most of `answers` name a list that would replace the stored one.
    fn is_named_by_majority(&self, state: &State, answers: &[Source]) -> bool {
        self.client.get_list_requirement(state).is_some_and(|ListRequirement { minimum_version, .. }| {
            2 * answers.iter().filter(|(_, version)| *version >= minimum_version).count() > answers.len()
        })
    }

    fn get_key(&self, peer: usize) -> PublicKey {
        self.session.get_address(Endpoint { peer, replica: 0 }).key
    }

    /// Returns a few of the `sources` that name a newer list, in the order of the draw. Anyone can name
    /// a version, so a peer that has failed to deliver one is not waited for again. If most `answers` name the list,
    /// the device's link may have caused the failures, so one source is retried periodically.
    fn select_sources(&self, state: &State, mut sources: Vec<Source>, answers: &[Source]) -> Vec<Source> {
        let unix_time = self.client.options.environment.clock.get_unix_time();
        let Some(requirement) = self.client.get_list_requirement(state) else { return Vec::new() };
        sources.retain(|(_, version)| *version >= requirement.minimum_version);
        let retried_source = sources
            .iter()
            .copied()
            .min_by_key(|(endpoint, _)| state.peer_memory.get_list_failure_time(&self.get_key(endpoint.peer)))
            .filter(|_| {
                state.peer_memory.is_list_retry_due(unix_time) && self.is_named_by_majority(state, answers)
            });
        let mut counts = BTreeMap::new();
        sources.retain(|(endpoint, version)| {
            !state.peer_memory.has_list_failure(&self.get_key(endpoint.peer), unix_time)
                && *counts.entry(*version).and_modify(|count| *count += 1).or_insert(1) <= SOURCES_PER_VERSION
        });
        sources.truncate(MAXIMUM_SOURCES);
        if sources.is_empty() {
            sources.extend(retried_source);
        }
        sources
    }

    /// Asks `sources` for a newer list. Before it stores one, it asks every peer among `answers` that named a
    /// still higher version, so that no peer can pass off a superseded list. Returns the asked peers whose
    /// version nobody delivered.
    async fn fetch_list(
        &mut self,
        state: &mut State,
        sources: &[Source],
        answers: &[Source],
        timeout: Duration,
    ) -> Result<Vec<usize>, Suspended> {
        let requirement = sources.first().and_then(|_| self.client.get_list_requirement(state));
        let Some(mut requirement) = requirement else { return Ok(Vec::new()) };
        let accepts_any_version = requirement.minimum_version == 1;
        let mut asked = sources.to_vec();
        if let Some(first_list) = self.request_lists(sources, &mut requirement, timeout).await? {
            let others: Vec<_> = answers.iter().filter(|answer| !sources.contains(answer)).copied().collect();
            let list = self.request_lists(&others, &mut requirement, timeout).await?.unwrap_or(first_list);
            asked.extend(others);
            // Such a list can be older than the shipped peers, so a majority's word against it suffices.
            let newer_count = answers.iter().filter(|(_, version)| *version > list.version).count();
            let has_unasked_source = newer_count > 0 && self.session.budget.is_exhausted(self.allowance);
            if !(has_unasked_source || (accepts_any_version && 2 * newer_count > answers.len())) {
                state.peer_list = Some(list);
                self.session.budget.record_new_list();
            }
        }
        asked.retain(|(_, version)| *version >= requirement.minimum_version);
        Ok(asked.iter().map(|(endpoint, _)| endpoint.peer).collect())
    }

    /// Returns the newest list of `sources` that meets `requirement`, and raises that above it. A list
    /// with a lower version than its peer named is ignored.
    async fn request_lists(
        &mut self,
        sources: &[Source],
        requirement: &mut ListRequirement,
        timeout: Duration,
    ) -> Result<Option<SignedList>, Suspended> {
        let request =
            if requirement.needs_roles { Request::PeerListWithRoles } else { Request::NamedPeerList };
        let (mut queries, mut awaited_versions) = (Vec::new(), BTreeMap::new());
        for &(endpoint, version) in
            sources.iter().filter(|(_, version)| *version >= requirement.minimum_version)
        {
            queries.push(self.create_query(endpoint, None, request.clone()));
            awaited_versions.insert(endpoint.peer, version);
        }
        let (client, mut newest_list, mut asked_again) = (self.client, None, BTreeSet::new());
        let on_response = |peer, _: &Claim, response| {
            let bytes = if let Response::PeerList(Some(bytes)) = response { bytes } else { Vec::new() };
            let signed = SignedPeerList::parse(&bytes).ok();
            // Only a node of release 0.5 knows this request, and a list with roles shows that the peers are such nodes.
            if signed.as_ref().is_some_and(SignedPeerList::lacks_roles) && asked_again.insert(peer) {
                return Step::Ask(Request::PeerListWithRoles);
            }
            if let Some(named_version) = awaited_versions.remove(&peer)
                && let Some(signed) = signed
                && let version = signed.version()
                && version >= requirement.minimum_version.max(named_version)
                && let Ok(next_requirement) = client.check_list(&signed, requirement)
            {
                *requirement = next_requirement;
                newest_list = Some(SignedList { version, bytes });
                awaited_versions.retain(|_, awaited_version| *awaited_version > version);
            }
            if awaited_versions.is_empty() { Step::FinishAll } else { Step::FinishPeer }
        };
        if !queries.is_empty() {
            self.run_queries(queries, timeout, MAXIMUM_RESPONSE_BYTES, on_response).await?;
        }
        Ok(newest_list)
    }

    /// The peers of the stored list may never learn of a newer one, such as a rollback or the list of an
    /// updated app. So after a refusal, the shipped peers are asked for a newer list.
    fn add_shipped_sources(&mut self, list: &PeerList) -> Vec<Source> {
        let shipped: Vec<PeerAddress> =
            self.client.network.peers.iter().filter(|peer| !list.peers.contains(peer)).cloned().collect();
        let drawn = draw_peers(&shipped, &mut create_generator());
        let drawn = drawn.iter().take(self.client.options.sync.peer_count);
        drawn.map(|address| (self.session.add_address(address), list.version + 1)).collect()
    }
}
