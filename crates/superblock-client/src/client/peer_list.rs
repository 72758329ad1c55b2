//! The signed list of peers.

use std::{cmp::Reverse, collections::BTreeMap};

use superblock_wire::{Claim, MAXIMUM_PEER_LIST_BYTES, PeerAddress, PeerList, Request, Response, SigningKey};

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
/// The list and its envelope.
const MAXIMUM_RESPONSE_BYTES: usize = MAXIMUM_PEER_LIST_BYTES + 16;

/// A peer that may have a newer list, with the version that it named.
type Source = (Endpoint, u64);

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
    /// Stores the newest list above `list`'s version that the sync's peers deliver.
    pub(super) async fn update_list(
        &mut self,
        state: &mut State,
        list: &PeerList,
        is_verified: bool,
    ) -> Result<(), Suspended> {
        let Some(publisher) = self.client.get_publisher() else { return Ok(()) };
        let unix_time = self.client.options.environment.clock.get_unix_time();
        let create_source = |report: &PeerReport| {
            (Endpoint { peer: report.peer, replica: report.replica }, report.list_version)
        };
        let mut sources: Vec<Source> =
            self.peers.iter().map(create_source).filter(|(_, version)| *version > list.version).collect();
        if is_verified {
            // Anyone can name a version, so a peer that did not deliver is not waited for at each sync.
            sources.retain(|(endpoint, _)| {
                !state.peer_memory.has_list_failure(&self.session.get_address(*endpoint).key, unix_time)
            });
            sources.sort_by_key(|(_, version)| Reverse(*version));
            let groups = sources.chunk_by(|first, second| first.1 == second.1);
            sources = groups.flat_map(|group| group.iter().take(SOURCES_PER_VERSION)).copied().collect();
        } else if sources.is_empty() && list.version > 0 {
            sources = self.add_shipped_sources(list);
        }

        let mut owed_versions: BTreeMap<_, _> =
            sources.iter().map(|(endpoint, version)| (endpoint.peer, *version)).collect();
        let mut best_version = list.version;
        let on_response = |peer, _: &Claim, response| {
            let Response::PeerList(Some(bytes)) = response else { return Step::FinishPeer };
            let Ok(PeerList { version, .. }) = PeerList::verify(&bytes, publisher) else {
                return Step::FinishPeer;
            };
            if version > best_version {
                (best_version, state.peer_list) = (version, Some(SignedList { version, bytes }));
            }
            owed_versions.retain(|other, owed_version| {
                *owed_version > if *other == peer { version } else { best_version }
            });
            if owed_versions.is_empty() { Step::FinishAll } else { Step::FinishPeer }
        };
        let queries = sources
            .iter()
            .map(|(endpoint, _)| self.create_query(*endpoint, None, Request::PeerList))
            .collect();
        let timeout = if is_verified { SHORT_QUERY_TIMEOUT } else { QUERY_TIMEOUT };
        self.run_queries(queries, timeout, MAXIMUM_RESPONSE_BYTES, on_response).await?;
        for peer in owed_versions.into_keys().filter(|_| is_verified) {
            let key = self.session.get_address(Endpoint { peer, replica: 0 }).key;
            state.peer_memory.record_list_failure(key, unix_time);
        }
        Ok(())
    }

    /// An updated app can ship peers that are newer than the stored list. If none of that list's peers
    /// answered, the shipped ones are asked for a newer list.
    fn add_shipped_sources(&mut self, list: &PeerList) -> Vec<Source> {
        if self.peers.iter().any(|report| report.tip.is_some()) {
            return Vec::new();
        }
        let shipped: Vec<PeerAddress> =
            self.client.network.peers.iter().filter(|peer| !list.peers.contains(peer)).cloned().collect();
        let drawn = draw_peers(&shipped, |_| false, &mut create_generator());
        let drawn = drawn.iter().take(self.client.options.sync.peer_count);
        drawn.map(|address| (self.session.add_address(address), list.version + 1)).collect()
    }
}
