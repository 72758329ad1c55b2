//! Makes a [`Session`] that of the core's wallet.

use std::convert::Infallible;

use superblock_client_core::{
    Action, Input, StateMachine, TrafficBudget,
    sync::{Candidate, CandidateList, Endpoint, StoredChain, SyncMachine, SyncOptions, SyncOutcome},
    wallet::{Carrier, Flag, Session as WalletSession, draw_seed},
};
use superblock_wire::PeerAddress;

use super::{diagnosis::NetworkMonitor, session::Session};

impl Session {
    /// Runs one sync of all candidates.
    pub async fn run_sync(&mut self, options: SyncOptions, stored: Option<StoredChain>) -> SyncOutcome {
        self.run_machine(self.create_sync(options, self.build_candidate_list(), stored), &Flag::default())
            .await
    }
}

impl WalletSession for Session {
    type Monitor = NetworkMonitor;

    fn build_candidate_list(&self) -> CandidateList {
        let mut peers = self.list_candidates();
        let [monitors, entries, websocket_entries] =
            self.role_indexes.clone().map(|indexes| peers[indexes].to_vec());
        peers.truncate(if self.role_indexes[2].end > 0 { self.role_indexes[0].start } else { usize::MAX });
        CandidateList { peers, monitors, entries, websocket_entries, ..CandidateList::default() }
    }

    fn list_candidates(&self) -> Vec<Candidate> {
        self.directory.list_candidates()
    }

    fn get_address(&self, endpoint: Endpoint) -> &PeerAddress {
        self.directory.get_listed_address(endpoint)
    }

    fn add_address(&mut self, address: &PeerAddress) -> Endpoint {
        self.directory.add_address(address)
    }

    fn count_bytes(&self) -> u64 {
        self.stream_counter.count_bytes() + self.datagram_byte_count
    }

    /// It has a seed from the operating system, and a transport that the environment can carry.
    fn create_sync(
        &self,
        mut options: SyncOptions,
        candidates: CandidateList,
        stored: Option<StoredChain>,
    ) -> SyncMachine {
        options.transport = self.environment.select_transport(options.transport);
        let unix_time = self.environment.clock.get_unix_time();
        let candidate_count = candidates.peers.len();
        let mut machine = SyncMachine::new(
            self.consensus.clone(),
            options,
            candidates,
            stored,
            unix_time,
            draw_seed(),
            self.budget.clone_at(self.environment.clock.get_elapsed_time()),
        );
        let peers = self.directory.list_unresolved_peers().filter(|peer| *peer < candidate_count);
        peers.for_each(|peer| machine.mark_unresolved(peer));
        machine
    }

    fn create_monitor(&self) -> NetworkMonitor {
        NetworkMonitor {
            log: self.contact_log.clone(),
            stream_counter: self.stream_counter.clone(),
            peer_count: self.list_candidates().len(),
            has_proxy: self.has_proxy(),
            has_websocket_entries: !self.role_indexes[2].is_empty(),
        }
    }

    fn has_sent_datagram(&self) -> bool {
        self.datagram_byte_count > 0
    }

    fn list_unresolved_addresses(&self) -> Vec<PeerAddress> {
        self.directory.list_unresolved_addresses()
    }

    fn get_budget(&self) -> &TrafficBudget {
        &self.budget
    }

    fn get_stream_carrier(&self) -> Carrier {
        if self.has_proxy() { Carrier::Proxy } else { Carrier::Tcp }
    }

    fn run_machine<M: StateMachine>(
        &mut self,
        machine: M,
        interruption: &Flag,
    ) -> impl Future<Output = M::Outcome> {
        self.drive_machine(machine, interruption)
    }

    fn has_been_suspended(&self) -> bool {
        self.has_been_suspended
    }

    fn probe_portal(&self) -> impl Future<Output = Infallible> + use<> {
        self.probe_portal()
    }

    fn send_datagram(&mut self, endpoint: Endpoint, datagram: Vec<u8>) {
        self.perform_action(Action::SendDatagram { endpoint, datagram });
    }

    async fn drain_inputs(&mut self, mut on_input: impl FnMut(&Input<'_>)) {
        self.drain_datagrams(|datagram| on_input(&Input::Datagram(datagram))).await
    }
}
