//! The signed list of peers.

use std::{collections::BTreeMap, convert::Infallible, future::pending, time::Duration};

use superblock_wire::{
    Claim, MAXIMUM_PEER_LIST_BYTES, PeerAddress, PeerList, PublicKey, Request, Response, SigningKey,
};
use tokio::{sync::watch, time::sleep};

use super::{
    Client,
    queries::{QUERY_TIMEOUT, Queries, SHORT_QUERY_TIMEOUT},
};
use crate::{
    environment::create_generator,
    peers::draw_peers,
    query::{Step, Suspended},
    state::{SignedList, State},
    sync::{Endpoint, PeerReport},
};

/// After a verified sync, so many peers are asked for each version that is named.
const SOURCES_PER_VERSION: usize = 2;
/// Bounds the bytes that false versions can cost during a sync, and again after a verified one.
const MAXIMUM_SOURCES: usize = 4;
/// The list and its envelope.
const MAXIMUM_RESPONSE_BYTES: usize = MAXIMUM_PEER_LIST_BYTES + 16;

/// A peer that may have a newer list, with the version that it named.
pub(super) type Source = (Endpoint, u64);

impl Client {
    /// Returns `None` if no signed list applies.
    fn get_publisher(&self) -> Option<&SigningKey> {
        self.network.publisher.as_ref().filter(|_| self.options.peers.is_empty())
    }

    /// Returns the peers of the next sync. Their version is 0 unless they are a signed list.
    pub(super) fn select_list(&self, state: &State) -> PeerList {
        let signed = self.get_publisher().zip(state.peer_list.as_ref());
        signed.and_then(|(publisher, list)| PeerList::verify(&list.bytes, publisher).ok()).unwrap_or_else(
            || {
                let peers =
                    if self.options.peers.is_empty() { &self.network.peers } else { &self.options.peers };
                PeerList { version: 0, peers: peers.clone() }
            },
        )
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
        let mut asked_peers = Vec::new();
        while asked_peers.len() < MAXIMUM_SOURCES {
            let mut unasked = answers.borrow_and_update().clone();
            unasked.retain(|(endpoint, _)| !asked_peers.contains(&endpoint.peer));
            // One list at a time, because the sync needs the link.
            if let Some(&source) = self.select_sources(state, unasked).first() {
                asked_peers.push(source.0.peer);
                // The sync notices a suspension too.
                let _ = self.fetch_list(state, &[source], SHORT_QUERY_TIMEOUT).await;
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
        let create_source = |report: &PeerReport| {
            (Endpoint { peer: report.peer, replica: report.replica }, report.list_version)
        };
        let sources: Vec<_> =
            self.peers.iter().map(create_source).filter(|(_, version)| *version > list.version).collect();
        if !is_verified {
            let has_answer = self.peers.iter().any(|report| report.tip.is_some());
            let sources =
                if has_answer || list.version == 0 { sources } else { self.add_shipped_sources(list) };
            return self.fetch_list(state, &sources, QUERY_TIMEOUT).await.map(drop);
        }
        let sources = self.select_sources(state, sources);
        let unix_time = self.client.options.environment.clock.get_unix_time();
        for peer in self.fetch_list(state, &sources, SHORT_QUERY_TIMEOUT).await? {
            state.peer_memory.record_list_failure(self.get_key(peer), unix_time);
        }
        Ok(())
    }

    fn get_key(&self, peer: usize) -> PublicKey {
        self.session.get_address(Endpoint { peer, replica: 0 }).key
    }

    /// Returns a few of the `sources` that name a newer list, in the order of the draw. Anyone can name
    /// a version, so a peer that has failed to deliver one is not waited for again.
    fn select_sources(&self, state: &State, mut sources: Vec<Source>) -> Vec<Source> {
        let unix_time = self.client.options.environment.clock.get_unix_time();
        let has_any = self.client.get_publisher().is_some() && !sources.is_empty();
        let known_version = if has_any { self.client.select_list(state).version } else { u64::MAX };
        let mut counts = BTreeMap::new();
        sources.retain(|(endpoint, version)| {
            *version > known_version
                && !state.peer_memory.has_list_failure(&self.get_key(endpoint.peer), unix_time)
                && *counts.entry(*version).and_modify(|count| *count += 1).or_insert(1) <= SOURCES_PER_VERSION
        });
        sources.truncate(MAXIMUM_SOURCES);
        sources
    }

    /// Asks the `sources` that name a higher version than that of `state`, and stores the newest valid
    /// list. Returns the peers that named a still higher one.
    async fn fetch_list(
        &mut self,
        state: &mut State,
        sources: &[Source],
        timeout: Duration,
    ) -> Result<Vec<usize>, Suspended> {
        let Some(publisher) = self.client.get_publisher().filter(|_| !sources.is_empty()) else {
            return Ok(Vec::new());
        };
        let mut best_version = self.client.select_list(state).version;
        let sources: Vec<_> = sources.iter().filter(|(_, version)| *version > best_version).collect();
        let queries = sources
            .iter()
            .map(|(endpoint, _)| self.create_query(*endpoint, None, Request::PeerList))
            .collect();
        let mut owed_versions: BTreeMap<_, _> =
            sources.iter().map(|(endpoint, version)| (endpoint.peer, *version)).collect();
        let on_response = |_, _: &Claim, response| {
            if let Response::PeerList(Some(bytes)) = response
                && let Ok(PeerList { version, .. }) = PeerList::verify(&bytes, publisher)
                && version > best_version
            {
                (best_version, state.peer_list) = (version, Some(SignedList { version, bytes }));
                owed_versions.retain(|_, owed_version| *owed_version > version);
            }
            if owed_versions.is_empty() { Step::FinishAll } else { Step::FinishPeer }
        };
        self.run_queries(queries, timeout, MAXIMUM_RESPONSE_BYTES, on_response).await?;
        Ok(owed_versions.into_keys().collect())
    }

    /// An updated app can ship peers that are newer than the stored list. If none of that list's peers
    /// answered, the shipped ones are asked for a newer list.
    fn add_shipped_sources(&mut self, list: &PeerList) -> Vec<Source> {
        let shipped: Vec<PeerAddress> =
            self.client.network.peers.iter().filter(|peer| !list.peers.contains(peer)).cloned().collect();
        let drawn = draw_peers(&shipped, &mut create_generator());
        let drawn = drawn.iter().take(self.client.options.sync.peer_count);
        drawn.map(|address| (self.session.add_address(address), list.version + 1)).collect()
    }
}
