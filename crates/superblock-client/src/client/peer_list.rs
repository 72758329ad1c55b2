//! The signed list of peers.

use std::{collections::BTreeMap, convert::Infallible, future::pending, time::Duration};

use superblock_client_core::{
    Allowance,
    peers::draw_peers,
    query::{Step, Suspended},
    sync::{Endpoint, PeerReport},
};
use superblock_wire::{
    Claim, MAXIMUM_PEER_LIST_BYTES, PeerAddress, PeerList, PublicKey, Request, Response, SignedPeerList,
    SigningKey,
};
use tokio::{sync::watch, time::sleep};

use super::{
    Client,
    queries::{QUERY_TIMEOUT, Queries, SHORT_QUERY_TIMEOUT},
};
use crate::{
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
}

impl Client {
    /// Returns `None` if no signed list applies.
    fn get_publisher(&self) -> Option<SigningKey> {
        self.network.publisher.filter(|_| self.options.peers.is_empty())
    }

    /// Returns the stored list and its signer, if that is the network file's publisher or a successor.
    /// Only release 0.3.0 has stored unnamed lists.
    fn verify_stored_list(&self, state: &State) -> Option<(PeerList, SigningKey)> {
        let publisher = self.get_publisher()?;
        let signed = SignedPeerList::parse(&state.peer_list.as_ref()?.bytes).ok()?;
        let list = signed.verify_any_format(&self.network.genesis_hash(), &publisher).ok()?;
        Some((list, signed.publisher().unwrap_or(publisher)))
    }

    /// A stored list keeps its predecessors' keys retired, even if it is below `minimum_list_version`.
    fn get_list_requirement(&self, state: &State) -> Option<ListRequirement> {
        let (version, publisher) = match self.verify_stored_list(state) {
            Some((list, signer)) => (list.version, signer),
            None => (0, self.get_publisher()?),
        };
        Some(ListRequirement {
            publisher,
            minimum_version: self.network.minimum_list_version.max(version + 1),
        })
    }

    /// Returns the peers of the next sync. Their version is 0 unless they are a signed list.
    pub(super) fn select_list(&self, state: &State) -> PeerList {
        match self.verify_stored_list(state) {
            Some((list, _)) if list.version >= self.network.minimum_list_version => list,
            _ if self.options.peers.is_empty() => self.network.to_peer_list(),
            _ => PeerList::new(0, self.options.peers.clone()),
        }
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
        let (mut queries, mut awaited_versions) = (Vec::new(), BTreeMap::new());
        for &(endpoint, version) in
            sources.iter().filter(|(_, version)| *version >= requirement.minimum_version)
        {
            queries.push(self.create_query(endpoint, None, Request::NamedPeerList));
            awaited_versions.insert(endpoint.peer, version);
        }
        let (genesis_hash, mut newest_list) = (self.client.network.genesis_hash(), None);
        let shipped_publisher = self.client.get_publisher();
        let on_response = |peer, _: &Claim, response| {
            if let Some(named_version) = awaited_versions.remove(&peer)
                && let Response::PeerList(Some(bytes)) = response
                && let Ok(signed) = SignedPeerList::parse(&bytes)
                && let Ok(PeerList { version, .. }) = signed.verify(&genesis_hash, &requirement.publisher)
                && version >= requirement.minimum_version.max(named_version)
                // Otherwise the stored list would not verify, and the retired keys would be valid again.
                && shipped_publisher.is_some_and(|key| signed.list_publishers().contains(&key))
                && let Some(publisher) = signed.publisher()
            {
                *requirement = ListRequirement { publisher, minimum_version: version + 1 };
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
