//! One client: the wallet's session and state machine, with its stored chain, link and retries.

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_pcg::Pcg64Mcg;
use superblock_chain::BlockReference;
use superblock_checker::recording::{
    PeerRecord, Record, RecordId, Recorder, SyncRecord, SyncResult, get_unix_micros,
};
use superblock_client::{DatagramSocket, Environment, PeerOutcome};
use superblock_client_core::{
    Tickets, TrafficBudget,
    sync::{StoredChain, StoredTipRelation, SyncOptions, Transport, WebSocketUse},
    wallet::{Flag, Platform as _, Session as _, VerifiedTip, Wallet, WalletOptions},
};
use superblock_testkit::link::{Link, LinkProfile};
use superblock_wire::{NetworkFile, PeerAddress, Roles};

use super::{
    ClientGroup,
    connector::Connector,
    contacts::{SyncTraffic, observe_environment},
    observer::Observer,
    outages::{FilteredSocket, UnreachableKeys, filter_dialer},
    payments::Confirmations,
    peers::AddressBook,
    stored_chains::StoredChains,
    threads::get_thread_socket,
    wallet::ObservedPlatform,
};

/// The reason of a sync that was not started, because the process has too many clients.
const CLIENT_LIMIT_REASON: &str = "load_generator_descriptor_limit";

/// What all clients of one load share.
pub(super) struct LoadContext {
    pub id: RecordId,
    pub network: NetworkFile,
    pub address_book: Arc<AddressBook>,
    pub unreachable_keys: UnreachableKeys,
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
    pub confirmations: Confirmations,
}

/// What one client keeps between its attempts.
struct Phone {
    platform: ObservedPlatform,
    options: SyncOptions,
    tickets: Tickets,
    /// Set if it fetches newer lists.
    wallet: Option<Box<Wallet<ObservedPlatform>>>,
}

impl GroupContext {
    /// Runs and records the attempts of one client that was due at `scheduled_us`.
    pub(super) async fn run_client(&self, scheduled_us: u64, seed: u64) {
        let mut random = Pcg64Mcg::seed_from_u64(seed);
        let ClientGroup { send_share, confirm_share, .. } = self.settings;
        if send_share + confirm_share > 0.0 {
            // These futures are boxed, so that they do not enlarge that of every sync.
            match random.random::<f64>() - send_share {
                ..0.0 => return Box::pin(self.run_send(scheduled_us, &mut random)).await,
                draw if draw < confirm_share => {
                    return Box::pin(self.run_confirmation(scheduled_us, &mut random)).await;
                }
                _ => {}
            }
        }
        let is_fresh = random.random_bool(self.settings.fresh_share);
        let mut stored = if is_fresh { None } else { self.stored_chains.draw_chain(&mut random) };
        let (link, options) = self.draw_client_settings(stored.is_some(), &mut random);
        let phone = self.create_phone(link, options, &mut random);
        for attempt in 0..=self.settings.retry_count {
            let is_last = attempt == self.settings.retry_count;
            let stored = if is_last { stored.take() } else { stored.clone() };
            // The box is freed before the delay.
            let (mut record, retry_after) =
                Box::pin(self.run_attempt(scheduled_us, stored, &phone, &mut random)).await;
            let delay =
                if self.settings.obeys_retry_after { retry_after } else { Some(self.settings.retry_delay) };
            let delay = delay.filter(|_| !is_last && matches!(record.result, SyncResult::Undecided { .. }));
            (record.attempt, record.is_retried) = (attempt, delay.is_some());
            self.load.recorder.write_record(&Record::Sync(record));
            let Some(delay) = delay else { return };
            tokio::time::sleep(delay).await;
        }
    }

    fn create_phone(&self, link: LinkProfile, options: SyncOptions, random: &mut Pcg64Mcg) -> Phone {
        let traffic = Arc::new(SyncTraffic::new(self.load.address_book.clone(), self.load.observer.clone()));
        let environment = observe_environment(self.create_environment(link, random.random()), &traffic);
        let (platform, share) = (ObservedPlatform { environment, traffic }, self.settings.old_list_share);
        let wallet = (share > 0.0 && random.random_bool(share)).then(|| {
            let options = WalletOptions { sync: options.clone(), ..WalletOptions::default() };
            let wallet = Wallet::new(platform.clone(), self.draw_network(random), None, options);
            Box::new(wallet.expect("the wallet has peers and no state file"))
        });
        Phone { platform, options, tickets: Tickets::default(), wallet }
    }

    /// Returns the network file of one whole wallet.
    pub(super) fn draw_network(&self, random: &mut Pcg64Mcg) -> NetworkFile {
        let address_book = &self.load.address_book;
        let indexes = address_book.draw_candidates(&self.settings, random);
        let peers = indexes.iter().flat_map(|index| address_book.get_replicas(*index)).cloned().collect();
        NetworkFile { peers, roles: self.get_roles(), ..self.load.network.clone() }
    }

    /// Returns the link of one client, and the options that a wallet has on it.
    pub(super) fn draw_client_settings(
        &self,
        is_returning: bool,
        random: &mut Pcg64Mcg,
    ) -> (LinkProfile, SyncOptions) {
        let ClientGroup {
            mut link, blocked_udp_share, known_blocked_share, direct_peer_count, timeout, ..
        } = self.settings;
        let mut is_drawn = |share| share > 0.0 && random.random_bool(share);
        link.blocks_udp |= is_drawn(blocked_udp_share);
        let uses_websocket = is_drawn(self.settings.websocket_share);
        let uses_udp = !(uses_websocket || (link.blocks_udp && is_drawn(known_blocked_share)));
        let options = SyncOptions {
            minimum_work: self.load.network.minimum_work,
            reference_difficulty: self.load.network.reference_difficulty,
            deadline: timeout,
            has_used_datagrams: is_returning && uses_udp,
            transport: if uses_udp { Transport::Datagrams } else { Transport::Streams },
            direct_peer_count: if uses_udp { direct_peer_count } else { 1 },
            supporter_count: self.settings.supporter_count,
            websocket_use: if uses_websocket { WebSocketUse::Exclusive } else { WebSocketUse::Fallback },
            ..SyncOptions::default()
        };
        (link, options)
    }

    /// Returns the monitors and entries that the group's clients know.
    fn get_roles(&self) -> Roles {
        if self.settings.has_roles { self.load.address_book.roles.clone() } else { Roles::default() }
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
            supporter_count: Some(self.settings.supporter_count)
                .filter(|count| *count != SyncOptions::default().supporter_count),
            lacks_monitors: !self.settings.has_roles,
            attempt: 0,
            is_retried: false,
            stored_tip: None,
            reference_difficulty: None,
            result: SyncResult::Undecided { reason: CLIENT_LIMIT_REASON.to_owned() },
            queued_ms: 0,
            retry_after_ms: None,
            header_count: 0,
            byte_count: 0,
            peers: Vec::new(),
            contacts: Vec::new(),
            attestations: Vec::new(),
            answers: Vec::new(),
            candidate_count: 0,
        }
    }

    /// Returns the record, and the `retry_after` of a refusal.
    async fn run_attempt(
        &self,
        scheduled_us: u64,
        stored: Option<StoredChain>,
        phone: &Phone,
        random: &mut Pcg64Mcg,
    ) -> (SyncRecord, Option<Duration>) {
        let (LoadContext { network, observer, .. }, traffic) = (&*self.load, &phone.platform.traffic);
        let mut record = self.create_skipped_record(scheduled_us);
        record.stored_tip = stored.as_ref().map(|stored| {
            let mut tip = stored.proof.tip().to_reference();
            tip.work = stored.shown_work;
            tip
        });
        let stored_reference = stored.as_ref().map_or(0, |stored| stored.reference_difficulty);
        record.reference_difficulty =
            network.reference_difficulty.map(|work| work.max(stored_reference) as f64);
        let stored_proof = stored.as_ref().map(|stored| stored.proof.clone());
        let retry_after = match &phone.wallet {
            Some(wallet) => Box::pin(self.run_wallet_sync(wallet, stored, traffic, &mut record)).await,
            None => self.run_bare_sync(phone, stored, &mut record, random).await,
        };
        record.contacts = std::mem::take(&mut *traffic.contacts.lock()).finish_contacts(record.end_us);
        record.attestations = std::mem::take(&mut *traffic.attestations.lock());
        record.answers = std::mem::take(&mut *traffic.answers.lock());
        record.retry_after_ms = retry_after.map(|delay| delay.as_millis() as u64);
        let replies = std::mem::take(&mut *traffic.replies.lock());
        add_replies(&mut record.peers, &replies.finish_replies(observer, stored_proof.as_ref()));
        (record, retry_after)
    }

    /// Runs only the state machine of a sync, and writes what it reports to `record`. Returns its `retry_after`.
    async fn run_bare_sync(
        &self,
        phone: &Phone,
        stored: Option<StoredChain>,
        record: &mut SyncRecord,
        random: &mut Pcg64Mcg,
    ) -> Option<Duration> {
        let LoadContext { network, address_book, .. } = &*self.load;
        let indexes = address_book.draw_candidates(&self.settings, random);
        let mut addresses = Vec::with_capacity(indexes.len());
        for index in &indexes {
            let start = addresses.len();
            addresses.extend_from_slice(address_book.get_replicas(*index));
            addresses[start..].shuffle(random);
        }
        let budget = TrafficBudget::new(phone.tickets.clone());
        let mut session =
            phone.platform.create_session(&network.consensus, &addresses, &self.get_roles(), budget);
        drop(addresses);
        let machine = session.create_sync(phone.options.clone(), session.build_candidate_list(), stored);
        let outcome = session.run_machine(machine, &Flag::default()).await;
        (record.end_us, record.candidate_count) = (get_unix_micros(), indexes.len());
        (record.header_count, record.byte_count) = (outcome.header_count as u64, session.count_bytes());
        record.queued_ms = outcome.queued_duration.as_millis() as u64;
        // A listed entry that has proved a heavier tip has a report, but no index.
        record.peers = Vec::from_iter(outcome.peers.into_iter().filter_map(|report| {
            Some(create_peer_record(*indexes.get(report.peer)?, report.outcome, report.cause))
        }));
        record.result = match outcome.result {
            Ok(adopted) => {
                let is_reorged =
                    matches!(adopted.stored_tip_relation(), Some(StoredTipRelation::Reorged { .. }));
                self.record_adoption(adopted.chain(), adopted.tip(), adopted.stable_tip(), is_reorged)
            }
            Err(reason) => SyncResult::Undecided { reason: reason.get_code().to_owned() },
        };
        outcome.retry_after
    }

    /// Like [`Self::run_bare_sync`], with all that `wallet` does around the sync. Its list can change, so
    /// `candidate_count` stays 0.
    async fn run_wallet_sync(
        &self,
        wallet: &Wallet<ObservedPlatform>,
        stored: Option<StoredChain>,
        traffic: &SyncTraffic,
        record: &mut SyncRecord,
    ) -> Option<Duration> {
        wallet.replace_chain(stored).await;
        let report = wallet.sync(self.settings.timeout).await.expect("the wallet has no state file");
        record.end_us = get_unix_micros();
        (record.header_count, record.byte_count) = (report.header_count as u64, report.byte_count);
        record.queued_ms = report.queued_duration.as_millis() as u64;
        record.peers = Vec::from_iter(report.peers.into_iter().filter_map(|summary| {
            Some(create_peer_record(traffic.find_index(&summary.peer.key)?, summary.outcome, summary.cause))
        }));
        record.result = match report.result {
            Ok(VerifiedTip { tip, stable_tip, reorg, .. }) => {
                let chain = wallet.replace_chain(None).await.expect("the wallet has verified a chain");
                self.record_adoption(&chain, tip, stable_tip, reorg.is_some())
            }
            Err(reason) => SyncResult::Undecided { reason: reason.get_code().to_owned() },
        };
        report.retry_after
    }

    fn record_adoption(
        &self,
        chain: &StoredChain,
        tip: BlockReference,
        stable_tip: BlockReference,
        is_stored_tip_reorged: bool,
    ) -> SyncResult {
        self.adopted_chains.insert_chain(chain);
        let proof = self.load.observer.observe_proof(&chain.proof);
        SyncResult::Verified { tip, stable_tip, proof, is_stored_tip_reorged }
    }

    /// Returns an environment whose traffic shares one new link, unless nothing is shaped.
    pub(super) fn create_environment(&self, link: LinkProfile, seed: u64) -> Environment {
        let LoadContext { address_book, connector, unreachable_keys, .. } = &*self.load;
        let keys = unreachable_keys.clone();
        let source = self.settings.source_network.map(|network| {
            network.network() | (network.hostmask() & Ipv4Addr::from_bits((seed >> 32) as u32))
        });
        let create_socket = move || -> Box<dyn DatagramSocket> {
            Box::new(FilteredSocket {
                inner: get_thread_socket().create_client_socket(source),
                unreachable_keys: keys.clone(),
            })
        };
        let loopback_source = Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (seed % (1 << 23)) as u32);
        let source = source.or(self.settings.distinct_sources.then_some(loopback_source));
        let direct = Environment {
            dialer: Some(filter_dialer(connector.clone().create_dialer(source), unreachable_keys.clone())),
            datagram_socket: Some(Arc::new(create_socket)),
            ..self.environment.clone()
        };
        let extra_delays = address_book.extra_delays.clone();
        if link == LinkProfile::default() && extra_delays.is_empty() {
            return direct;
        }
        let get_extra_delay = move |peer: &PeerAddress| extra_delays.get(peer).copied().unwrap_or_default();
        Link::new(link, seed).create_environment(&direct, get_extra_delay)
    }
}

fn create_peer_record(peer: usize, outcome: PeerOutcome, cause: Option<String>) -> PeerRecord {
    let cause = cause.filter(|_| outcome == PeerOutcome::WrongReply);
    PeerRecord { peer, outcome, cause, replies: Vec::new() }
}

/// Adds each of `replies` to the record of its sender. One that has no record gets that of a silent peer.
fn add_replies(records: &mut Vec<PeerRecord>, replies: &[(usize, RecordId)]) {
    for &(peer, id) in replies {
        let index = records.iter().position(|record| record.peer == peer).unwrap_or_else(|| {
            records.push(create_peer_record(peer, PeerOutcome::Silent, None));
            records.len() - 1
        });
        records[index].replies.push(id);
    }
}
