//! One client: the wallet's session and state machine, with its stored chain, link and retries.

use std::{net::Ipv4Addr, sync::Arc};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_client::{
    DatagramSocket, Environment, PeerOutcome,
    io::Session,
    sync::{PeerReport, StoredChain, StoredTipRelation, SyncOptions},
};
use superblock_wire::{NetworkFile, PeerAddress};

use super::{
    ClientGroup,
    connector::Connector,
    contacts::{SyncTraffic, observe_environment},
    messages::ObservedMachine,
    observer::Observer,
    peers::AddressBook,
    sockets::SharedSocket,
    stored_chains::StoredChains,
};
use crate::{
    link::{Link, LinkProfile},
    recording::{PeerRecord, Record, RecordId, Recorder, SyncRecord, SyncResult, get_unix_micros},
};

/// The reason of a sync that was not started, because the process has too many clients.
const CLIENT_LIMIT_REASON: &str = "load_generator_descriptor_limit";

/// What all clients of one load share.
pub(super) struct LoadContext {
    pub id: RecordId,
    pub network: NetworkFile,
    pub address_book: AddressBook,
    /// A client uses one of them.
    pub sockets: Vec<Arc<SharedSocket>>,
    pub connector: Arc<Connector>,
    pub recorder: Recorder,
    pub observer: Arc<Observer>,
}

/// What all clients of one group share.
pub(super) struct GroupContext {
    pub load: Arc<LoadContext>,
    pub settings: ClientGroup,
    pub environment: Environment,
    /// The chains with which returning clients start.
    pub stored_chains: Arc<StoredChains>,
    /// Receives the chains that the group's clients adopt.
    pub adopted_chains: Arc<StoredChains>,
}

impl GroupContext {
    /// Runs and records the attempts of one client that was due at `scheduled_us`.
    pub(super) async fn run_client(&self, scheduled_us: u64, seed: u64) {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let is_fresh = random.random_bool(self.settings.fresh_share);
        let stored = if is_fresh { None } else { self.stored_chains.draw_chain(&mut random) };
        for attempt in 0..=self.settings.retry_count {
            let mut record = self.run_attempt(scheduled_us, stored.clone(), &mut random).await;
            let is_undecided = matches!(record.result, SyncResult::Undecided { .. });
            let is_retried = is_undecided && attempt < self.settings.retry_count;
            (record.attempt, record.is_retried) = (attempt, is_retried);
            self.load.recorder.write_record(&Record::Sync(record));
            if !is_retried {
                return;
            }
            tokio::time::sleep(self.settings.retry_delay).await;
        }
    }

    /// Records a client that could not be started as a miss.
    pub(super) fn record_skipped_client(&self, scheduled_us: u64) {
        self.load.recorder.write_record(&Record::Sync(self.create_skipped_record(scheduled_us)));
    }

    fn create_skipped_record(&self, scheduled_us: u64) -> SyncRecord {
        let time_us = get_unix_micros();
        SyncRecord {
            load: self.load.id,
            group: self.settings.name.clone(),
            scheduled_us,
            start_us: time_us,
            end_us: time_us,
            timeout_us: self.settings.timeout.as_micros() as u64,
            attempt: 0,
            is_retried: false,
            stored_tip: None,
            reference_difficulty: None,
            result: SyncResult::Undecided { reason: CLIENT_LIMIT_REASON.to_owned() },
            header_count: 0,
            byte_count: 0,
            peers: Vec::new(),
            contacts: Vec::new(),
        }
    }

    async fn run_attempt(
        &self,
        scheduled_us: u64,
        stored: Option<StoredChain>,
        random: &mut Pcg64Mcg,
    ) -> SyncRecord {
        let LoadContext { network, address_book, observer, .. } = &*self.load;
        let mut record = self.create_skipped_record(scheduled_us);
        record.stored_tip = stored.as_ref().map(|stored| {
            let mut tip = stored.proof.tip().to_reference();
            tip.work = stored.shown_work;
            tip
        });
        let stored_reference = stored.as_ref().map_or(0, |stored| stored.reference_difficulty);
        record.reference_difficulty =
            network.reference_difficulty.map(|work| work.max(stored_reference) as f64);
        let indexes = address_book.draw_candidates(&self.settings, random);
        let mut addresses = Vec::with_capacity(indexes.len());
        for index in &indexes {
            let start = addresses.len();
            addresses.extend_from_slice(address_book.get_replicas(*index));
            addresses[start..].shuffle(random);
        }
        let options = SyncOptions {
            minimum_work: network.minimum_work,
            reference_difficulty: network.reference_difficulty,
            deadline: self.settings.timeout,
            has_used_datagrams: stored.is_some() && !self.settings.link.blocks_udp,
            ..Default::default()
        };
        let traffic = Arc::new(SyncTraffic::new(address_book.indexes.clone(), observer.clone()));
        let environment = observe_environment(self.create_environment(random.random()), &traffic);
        let mut session = Session::new(&network.consensus, &addresses, environment);
        let machine = session.create_sync(options, session.list_candidates(), stored);
        let outcome = session.run_machine(ObservedMachine::new(machine, &traffic, &indexes), |_| {}).await;
        record.end_us = get_unix_micros();
        record.contacts = std::mem::take(&mut *traffic.contacts.lock()).finish_contacts(record.end_us);
        (record.header_count, record.byte_count) = (outcome.header_count as u64, session.count_bytes());
        let replies = std::mem::take(&mut *traffic.replies.lock()).finish_replies(observer);
        record.peers = build_peer_records(outcome.peers, &indexes, &replies);
        record.result = match outcome.result {
            Ok(adopted) => {
                self.adopted_chains.insert_chain(adopted.chain());
                SyncResult::Verified {
                    tip: adopted.tip(),
                    stable_tip: adopted.stable_tip(),
                    proof: observer.observe_proof(adopted.proof()),
                    is_stored_tip_reorged: matches!(
                        adopted.stored_tip_relation(),
                        Some(StoredTipRelation::Reorged { .. })
                    ),
                }
            }
            Err(reason) => SyncResult::Undecided { reason: reason.get_code().to_owned() },
        };
        record
    }

    /// Returns an environment whose traffic shares one new link, unless nothing is shaped.
    fn create_environment(&self, seed: u64) -> Environment {
        let LoadContext { address_book, sockets, connector, .. } = &*self.load;
        let socket = sockets[seed as usize % sockets.len()].clone();
        let create_socket = move || Box::new(socket.create_client_socket()) as Box<dyn DatagramSocket>;
        let source = self
            .settings
            .distinct_sources
            .then(|| Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (seed % (1 << 23)) as u32));
        let direct = Environment {
            dialer: Some(connector.clone().create_dialer(source)),
            datagram_socket: Some(Arc::new(create_socket)),
            ..self.environment.clone()
        };
        let extra_delays = address_book.extra_delays.clone();
        if self.settings.link == LinkProfile::default() && extra_delays.is_empty() && source.is_none() {
            return direct;
        }
        let get_extra_delay = move |peer: &PeerAddress| extra_delays.get(peer).copied().unwrap_or_default();
        Link::new(self.settings.link, seed).create_environment(&direct, get_extra_delay)
    }
}

/// Returns the peers of `reports`, and as silent ones any others that sent one of `replies`.
fn build_peer_records(
    reports: Vec<PeerReport>,
    indexes: &[usize],
    replies: &[(usize, RecordId)],
) -> Vec<PeerRecord> {
    let create_record = |peer, outcome, cause| {
        let replies = replies.iter().filter(|(sender, _)| *sender == peer).map(|(_, id)| *id).collect();
        PeerRecord { peer, outcome, cause, replies }
    };
    let records = reports.into_iter().map(|report| {
        let cause = report.cause.filter(|_| report.outcome == PeerOutcome::WrongReply);
        create_record(indexes[report.peer], report.outcome, cause)
    });
    let mut records: Vec<_> = records.collect();
    for (peer, _) in replies {
        if records.iter().all(|record| record.peer != *peer) {
            records.push(create_record(*peer, PeerOutcome::Silent, None));
        }
    }
    records
}
