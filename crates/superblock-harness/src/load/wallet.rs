//! The platform of a client, which records the streams of its sessions.

use std::{convert::Infallible, sync::Arc, time::Duration};

use superblock_chain::Consensus;
use superblock_client::{Environment, io::Session};
use superblock_client_core::{
    Input, StateMachine, TrafficBudget,
    sync::{Candidate, CandidateList, Endpoint, StoredChain, SyncMachine, SyncOptions, Transport},
    wallet::{Carrier, Flag, Platform, Session as WalletSession},
};
use superblock_wire::{PeerAddress, Roles};

use super::{contacts::SyncTraffic, messages::ObservedMachine};

/// An environment whose streams are recorded in `traffic`. Its datagrams must already be.
#[derive(Clone)]
pub(super) struct ObservedPlatform {
    pub environment: Environment,
    pub traffic: Arc<SyncTraffic>,
}

impl Platform for ObservedPlatform {
    type Session = ObservedSession;
    type Storage = <Environment as Platform>::Storage;

    fn get_time(&self) -> Duration {
        self.environment.get_time()
    }

    fn get_unix_time(&self) -> u64 {
        self.environment.get_unix_time()
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        self.environment.sleep(duration)
    }

    fn select_transport(&self, preferred: Transport) -> Transport {
        self.environment.select_transport(preferred)
    }

    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> ObservedSession {
        let added_peers = peers.iter().filter(|peer| self.traffic.find_index(&peer.key).is_none());
        self.traffic.added_peers.lock().extend(added_peers.cloned());
        let inner = self.environment.create_session(consensus, peers, roles, budget);
        ObservedSession { inner, traffic: self.traffic.clone() }
    }
}

/// Passes every call on to `inner`.
pub(super) struct ObservedSession {
    inner: Session,
    traffic: Arc<SyncTraffic>,
}

impl WalletSession for ObservedSession {
    type Monitor = <Session as WalletSession>::Monitor;

    async fn run_machine<M: StateMachine>(&mut self, machine: M, interruption: &Flag) -> M::Outcome {
        let keys = Vec::from_iter(self.list_candidates().into_iter().map(|candidate| candidate.key));
        let indexes = Vec::from_iter(keys.iter().map(|key| self.traffic.find_index(key)));
        let machine = ObservedMachine::new(machine, &self.traffic, &indexes, &keys);
        self.inner.run_machine(machine, interruption).await
    }

    fn build_candidate_list(&self) -> CandidateList {
        self.inner.build_candidate_list()
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        self.inner.list_candidates()
    }

    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        self.inner.get_address(endpoint)
    }

    fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        self.inner.add_address(address)
    }

    fn get_budget(&self) -> &TrafficBudget {
        self.inner.get_budget()
    }

    fn count_bytes(&self) -> u64 {
        self.inner.count_bytes()
    }

    fn get_stream_carrier(&self) -> Carrier {
        self.inner.get_stream_carrier()
    }

    fn create_sync(
        &self,
        options: SyncOptions,
        list: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        self.inner.create_sync(options, list, stored)
    }

    fn has_been_suspended(&self) -> bool {
        self.inner.has_been_suspended()
    }

    fn create_monitor(&self) -> Self::Monitor {
        self.inner.create_monitor()
    }

    fn probe_portal(&self) -> impl Future<Output = Infallible> + use<> {
        WalletSession::probe_portal(&self.inner)
    }

    fn send_datagram(&mut self, endpoint: Endpoint, datagram: Vec<u8>) {
        self.inner.send_datagram(endpoint, datagram);
    }

    fn has_sent_datagram(&self) -> bool {
        self.inner.has_sent_datagram()
    }

    fn drain_inputs(&mut self, on_input: impl FnMut(&Input<'_>)) -> impl Future<Output = ()> {
        self.inner.drain_inputs(on_input)
    }

    fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        self.inner.list_unresolved_addresses()
    }
}
