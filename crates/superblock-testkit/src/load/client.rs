//! One client: the real driver and state machine, with its stored chain, link and retries.

use std::{collections::HashMap, net::Ipv4Addr, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_client::{
    Environment, PeerOutcome,
    decision::{StoredChain, StoredTipRelation, SyncOptions},
    driver::Session,
};
use superblock_wire::{NetworkFile, PeerAddress, PublicKey};

use super::{
    ClientGroup, LoadPeer,
    contacts::observe_environment,
    observer::{Observer, PeerReplies},
    peers::draw_candidates,
    stored_chains::StoredChains,
};
use crate::{
    link::{Link, LinkProfile},
    recording::{
        ContactLog, PeerRecord, Record, RecordId, Recorder, SyncRecord, SyncResult, get_unix_micros,
    },
};

/// The reason of a sync that was not started, because the process has too few descriptors.
const DESCRIPTOR_LIMIT_REASON: &str = "load_generator_descriptor_limit";

/// What all clients of one load share.
pub(super) struct LoadContext {
    pub id: RecordId,
    pub network: NetworkFile,
    pub peers: Vec<LoadPeer>,
    /// Each key's index in `peers`.
    pub indexes: Arc<HashMap<PublicKey, usize>>,
    /// The peers' extra delays that are not zero.
    pub extra_delays: Arc<HashMap<PublicKey, Duration>>,
    pub recorder: Recorder,
    pub observer: Observer,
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
            result: SyncResult::Undecided { reason: DESCRIPTOR_LIMIT_REASON.to_owned() },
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
        let LoadContext { network, peers, observer, .. } = &*self.load;
        let mut record = self.create_skipped_record(scheduled_us);
        record.stored_tip = stored.as_ref().map(|stored| {
            let mut tip = stored.proof.tip().to_reference();
            tip.work = stored.shown_work;
            tip
        });
        let indexes = draw_candidates(peers, &self.settings, random);
        let candidates: Vec<_> = indexes.iter().map(|index| peers[*index].address.clone()).collect();
        let options = SyncOptions {
            minimum_work: network.minimum_work,
            deadline: self.settings.timeout,
            ..Default::default()
        };
        let mut replies = vec![PeerReplies::default(); candidates.len()];
        let log = ContactLog::default();
        let environment =
            observe_environment(self.create_environment(random.random()), &log, &self.load.indexes);
        let mut session = Session::new(&network.consensus, &candidates, environment);
        let outcome = session
            .run_sync(options, stored, |reply| {
                observer.observe_reply(reply, &mut replies[reply.connection.peer])
            })
            .await;
        record.end_us = get_unix_micros();
        record.contacts = log.list_contacts(record.end_us);
        (record.header_count, record.byte_count) = (outcome.header_count as u64, session.count_bytes());
        record.peers.extend(outcome.peers.into_iter().map(|report| PeerRecord {
            peer: indexes[report.peer],
            outcome: report.outcome,
            cause: report.cause.filter(|_| report.outcome == PeerOutcome::WrongReply),
            replies: std::mem::take(&mut replies[report.peer].ids),
        }));
        record.result = match outcome.result {
            Ok(adopted) => {
                self.adopted_chains.insert_chain(&adopted.chain);
                SyncResult::Verified {
                    tip: adopted.tip,
                    stable_tip: adopted.stable_tip,
                    proof: observer.observe_proof(&adopted.chain.proof),
                    is_stored_tip_reorged: matches!(
                        adopted.stored_tip_relation,
                        Some(StoredTipRelation::Reorged { .. })
                    ),
                }
            }
            Err(reason) => SyncResult::Undecided { reason: reason.get_code().to_owned() },
        };
        record
    }

    /// Returns an environment whose connections share one new link, unless nothing is shaped.
    fn create_environment(&self, seed: u64) -> Environment {
        let source = self
            .settings
            .distinct_sources
            .then(|| Ipv4Addr::from_bits(Ipv4Addr::LOCALHOST.to_bits() + (seed % (1 << 23)) as u32));
        let extra_delays = self.load.extra_delays.clone();
        if self.settings.link == LinkProfile::default() && extra_delays.is_empty() && source.is_none() {
            return self.environment.clone();
        }
        let get_extra_delay =
            move |peer: &PeerAddress| extra_delays.get(&peer.key).copied().unwrap_or_default();
        Link::new(self.settings.link, seed).create_environment(&self.environment, source, get_extra_delay)
    }
}
