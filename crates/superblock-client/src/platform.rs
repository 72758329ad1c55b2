//! Makes an [`Environment`] the platform of the core's wallet.

use std::{convert::Infallible, time::Duration};

use superblock_chain::Consensus;
use superblock_client_core::{
    Action, Input, StateMachine, TrafficBudget,
    sync::{Candidate, CandidateList, Endpoint, StoredChain, SyncMachine, SyncOptions, Transport},
    wallet::{self, Flag, Platform},
};
use superblock_wire::{PeerAddress, Roles};

use crate::{
    Carrier, Environment, NetworkFailure,
    file_storage::FileStorage,
    io::{NetworkMonitor, Session},
};

impl Platform for Environment {
    type Session = Session;
    type Storage = FileStorage;

    fn get_time(&self) -> Duration {
        self.clock.get_elapsed_time()
    }

    fn get_unix_time(&self) -> u64 {
        self.clock.get_unix_time()
    }

    async fn sleep(&self, duration: Duration) {
        tokio::time::sleep(duration).await
    }

    fn select_transport(&self, preferred: Transport) -> Transport {
        self.select_transport(preferred)
    }

    fn create_session(
        &self,
        consensus: &Consensus,
        peers: &[PeerAddress],
        roles: &Roles,
        budget: TrafficBudget,
    ) -> Session {
        let mut session = Session::new(consensus, peers, self.clone()).with_roles(roles);
        session.budget = budget;
        session
    }
}

impl wallet::Session for Session {
    type Monitor = NetworkMonitor;

    fn build_candidate_list(&self) -> CandidateList {
        self.build_candidate_list()
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        self.list_candidates()
    }

    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        self.get_address(endpoint)
    }

    fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        self.add_address(address)
    }

    fn get_budget(&self) -> &TrafficBudget {
        &self.budget
    }

    fn count_bytes(&self) -> u64 {
        self.count_bytes()
    }

    fn get_stream_carrier(&self) -> Carrier {
        if self.has_proxy() { Carrier::Proxy } else { Carrier::Tcp }
    }

    fn create_sync(
        &self,
        options: SyncOptions,
        list: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        self.create_sync(options, list, stored)
    }

    fn run_machine<M: StateMachine>(
        &mut self,
        machine: M,
        interruption: &Flag,
    ) -> impl Future<Output = M::Outcome> {
        self.interruption = interruption.clone();
        self.run_machine(machine, |_| ())
    }

    fn has_been_suspended(&self) -> bool {
        self.has_been_suspended
    }

    fn create_monitor(&self) -> NetworkMonitor {
        self.create_monitor()
    }

    fn probe_portal(&self) -> impl Future<Output = Infallible> + use<> {
        self.probe_portal()
    }

    fn send_datagram(&mut self, endpoint: Endpoint, datagram: Vec<u8>) {
        self.perform_action(Action::SendDatagram { endpoint, datagram });
    }

    fn has_sent_datagram(&self) -> bool {
        self.has_sent_datagram()
    }

    async fn drain_inputs(&mut self, mut on_input: impl FnMut(&Input<'_>)) {
        self.drain_datagrams(|datagram| on_input(&Input::Datagram(datagram))).await
    }

    fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        self.list_unresolved_addresses()
    }
}

impl wallet::NetworkMonitor for NetworkMonitor {
    fn record_answer(&self) {
        self.record_answer()
    }

    fn has_answer(&self) -> bool {
        self.has_answer()
    }

    fn diagnose_network(&self, duration: Duration) -> Option<NetworkFailure> {
        self.diagnose_network(duration)
    }

    fn diagnose_early(&self, duration: Duration) -> Option<NetworkFailure> {
        self.diagnose_early(duration)
    }

    async fn wait_for_failure(&self) {
        self.wait_for_failure().await
    }
}
