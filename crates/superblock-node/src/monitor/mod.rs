//! The monitor role: a node whose list names it as a monitor probes every peer, and attests its tip with the keys that wallets
//! should not draw. `journal/monitor-marks.md` has the reasons for these rules.
//!
//! **Probes.** Each machine is asked for a claim about once a second by UDP, with the priority of relays, and every 4 s by TCP,
//! unless the host has no route to it.
//! A probe fails if it has no answer, or if the claim is unready, lacks a block that the monitor has had for 1 s, or names no
//! recent block. Each peer is also asked to relay the others' claims. A key fails while over half of the listed peers answer
//! without a good claim of it, so a minority of relays can neither frame nor shield it.
//!
//! **Heavier claims.** The node connects to a peer whose tip it lacks. A claim is *unserved* if the node has not reached its work
//! within 3 s, unless most peers are ahead too.
//!
//! **Complaints.** A wallet forwards a signed claim that has blocked it. It counts if a challenge shows it to be at most 30 s old
//! and at least 2 s newer than the key's last offence, the monitor has judged since, and it is heavier, unready or on another chain.
//! All that is checked before the signature.
//!
//! | status | cause | it outlasts the last offence by |
//! |---|---|---|
//! | *down* | 3 s of failed probes within 10 minutes, an unserved claim, or a complaint | 10 s, then 10 minutes, then doubling to 6 hours |
//! | *faulty* | three unserved claims that each fail an audit, while the peer answers every probe | 1 hour, then doubling to 7 days |
//!
//! A complaint about a ready claim that no probe confirms starts at 10 minutes. So does an unserved claim, which is taken back if
//! its tip arrives. Three marks that begin with a drain count as no repeat. A mark counts
//! as no repeat, and no audit counts, while most peers fail or have missed a probe in the last minute. A *faulty* mark is revoked if
//! the node obtains those tips later, or overtakes them within 10 minutes and the peer follows. Marks and repeat counts outlast a restart and a change of the list.
//!
//! **Readiness.** The monitor judges only while its node is ready and it hears over half of the peers, in any signed claim.
//! Its attestations are ready under the same conditions, once it has judged for 5 s, unless it has lacked the tips of most peers for 10 s.
//!
//! `judge`, `marks`, `chain` and `challenges` decide, and perform no I/O. `driver` and `probes` send the requests.

mod chain;
mod challenges;
mod driver;
mod file;
mod judge;
mod marks;
mod metrics;
mod probes;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    net::IpAddr,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use superblock_chain::Hash;
use superblock_proof::Prover;
use superblock_wire::{
    Attestation, Claim, ClaimDetails, Complaint, MAXIMUM_MONITOR_COUNT, Marks, PeerAddress, PublicKey,
    relay::{KeyPrefix, shorten_key},
};

use self::{challenges::Challenges, judge::Judge, marks::MarkHistory, metrics::ComplaintOutcome};
pub(crate) use self::{
    driver::run_monitor,
    file::MarkFile,
    judge::PeerReport,
    marks::Status,
    metrics::{MonitorCollector, MonitorMetrics},
};
use crate::{clock::read_system_time, peer_list::ActiveList};

/// The signatures that are checked for one [`Sender`] between two ticks of the driver: 40 a second.
const SENDER_CHECK_LIMIT: u8 = 4;

/// The source of a complaint. Forged datagrams cannot use up the limit of an address's connections.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Sender {
    Datagram(IpAddr),
    Connection(IpAddr),
}

/// What `GET /v1/peers`, the metrics and the status page show.
pub(crate) struct MonitorReport {
    /// Whether the attestations are ready.
    pub is_ready: bool,
    pub marks: Marks,
    /// Each listed peer with its first address.
    pub peers: Vec<(PeerAddress, PeerReport)>,
}

/// The state of a node while its list names it as a monitor.
struct ActiveMonitor {
    genesis_hash: Hash,
    judge: Judge,
    challenges: Challenges,
    /// The first address of each listed peer that has a signing key.
    peers: BTreeMap<KeyPrefix, PeerAddress>,
    /// The listed monitors, this one included.
    monitors: Vec<PublicKey>,
    /// The result of [`Judge::select_marks`] at the last tick.
    marks: Marks,
    /// The signature checks since the last tick, whose duration bounds their number.
    check_counts: HashMap<Sender, u8>,
}

impl ActiveMonitor {
    fn new(prover: &Prover, histories: BTreeMap<PublicKey, MarkHistory>, now: Duration) -> Self {
        Self {
            genesis_hash: prover.view().consensus().genesis().hash,
            judge: Judge::new(prover, histories, now),
            challenges: Challenges::default(),
            peers: BTreeMap::new(),
            monitors: Vec::new(),
            marks: Marks::default(),
            check_counts: HashMap::new(),
        }
    }

    fn update_list(&mut self, list: &ActiveList, list_version: u64, now: Duration) {
        let addresses = list.peers.iter().rev().filter(|address| address.signing_key.is_some());
        self.peers = addresses.map(|address| (shorten_key(&address.key), address.clone())).collect();
        self.monitors =
            Vec::from_iter(BTreeSet::from_iter(list.roles.monitors.iter().map(|address| address.key)));
        self.judge.update_list(
            &Vec::from_iter(self.peers.values().map(|address| address.key)),
            list_version,
            now,
        );
    }

    /// Applies the checks that cost less than a signature. Returns the claimant, and the time after which it has signed.
    fn screen_complaint(
        &mut self,
        sender: Sender,
        complaint: &Complaint,
        now: Duration,
    ) -> Result<(PeerAddress, Duration), ComplaintOutcome> {
        let challenges = &complaint.seed.challenges;
        let peer = self.peers.get(&complaint.peer).filter(|_| challenges.len() <= MAXIMUM_MONITOR_COUNT);
        let peer = peer.ok_or(ComplaintOutcome::Invalid)?;
        let earliest_time = self
            .challenges
            .find_earliest_time(challenges, &self.monitors, now)
            .ok_or(ComplaintOutcome::Stale)?;
        // A relayed claim does not show whether an unready peer is only drained. A wallet asks it directly.
        if (complaint.is_relayed() && self.judge.has_harmless_tip(&complaint.signed, earliest_time))
            || !self.judge.accepts_complaint(&peer.key, &complaint.signed, earliest_time, now)
        {
            return Err(ComplaintOutcome::Harmless);
        }
        let check_count = self.check_counts.entry(sender).or_default();
        if *check_count >= SENDER_CHECK_LIMIT {
            return Err(ComplaintOutcome::RateLimited);
        }
        *check_count += 1;
        Ok((peer.clone(), earliest_time))
    }
}

/// Every node has one, which is inactive unless its list names it as a monitor.
pub(crate) struct Monitor {
    /// The Unix time at an instant. Later steps of the clock do not change a mark's duration.
    time_origin: (Instant, Duration),
    is_active: AtomicBool,
    state: Mutex<Option<ActiveMonitor>>,
    /// The histories while `state` is `None`.
    idle_histories: Mutex<BTreeMap<PublicKey, MarkHistory>>,
    pub metrics: MonitorMetrics,
}

impl Default for Monitor {
    fn default() -> Self {
        Self {
            time_origin: (Instant::now(), read_system_time()),
            is_active: AtomicBool::new(false),
            state: Mutex::default(),
            idle_histories: Mutex::default(),
            metrics: MonitorMetrics::default(),
        }
    }
}

impl Monitor {
    fn read_time(&self) -> Duration {
        self.time_origin.1 + self.time_origin.0.elapsed()
    }

    /// Returns whether the node is a monitor.
    pub fn is_active(&self) -> bool {
        self.is_active.load(Relaxed)
    }

    /// Returns whether the node is a monitor whose attestations are not ready, even if the node is.
    pub fn is_unready(&self) -> bool {
        self.is_active() && self.lock_state().is_some_and(|(state, now)| !state.judge.is_ready(now))
    }

    /// Returns the state with the time. That is read under the lock, so it never decreases between two holders.
    fn lock_state(&self) -> Option<(MappedMutexGuard<'_, ActiveMonitor>, Duration)> {
        Some((MutexGuard::try_map(self.state.lock(), Option::as_mut).ok()?, self.read_time()))
    }

    /// Returns the attestation for the node's `claim`, or `None` if the node is no monitor.
    pub fn build_attestation(&self, claim: Claim, details: ClaimDetails) -> Option<Attestation> {
        let (mut state, now) = self.lock_state()?;
        Some(Attestation {
            claim: Claim { is_ready: claim.is_ready && state.judge.is_ready(now), ..claim },
            details,
            marks: state.marks.clone(),
            challenge: state.challenges.get_current(now, rand::random),
        })
    }

    /// Takes an unverified `complaint`. It costs at most one signature check, which runs outside the lock.
    pub fn add_complaint(&self, sender: Sender, complaint: &Complaint) {
        let Some((mut state, now)) = self.lock_state() else { return };
        let (result, genesis_hash) = (state.screen_complaint(sender, complaint, now), state.genesis_hash);
        drop(state);
        let outcome = result.map(|(PeerAddress { key, signing_key, .. }, earliest_time)| {
            if signing_key
                .and_then(|signing_key| complaint.verify(&genesis_hash, &key, &signing_key))
                .is_none()
            {
                return ComplaintOutcome::Invalid;
            }
            if let Some((mut state, now)) = self.lock_state() {
                state.judge.record_complaint(&key, &complaint.signed, earliest_time, now);
            }
            ComplaintOutcome::Accepted
        });
        self.metrics.record_complaint(outcome.unwrap_or_else(|outcome| outcome));
    }

    /// Returns `None` if the node is no monitor.
    pub fn create_report(&self) -> Option<MonitorReport> {
        let (state, now) = self.lock_state()?;
        let add_address =
            |report: PeerReport| Some((state.peers.get(&shorten_key(&report.key))?.clone(), report));
        let peers = state.judge.list_reports(now).into_iter().filter_map(add_address).collect();
        Some(MonitorReport { is_ready: state.judge.is_ready(now), marks: state.marks.clone(), peers })
    }

    fn list_histories(&self) -> BTreeMap<PublicKey, MarkHistory> {
        let state = self.state.lock();
        state.as_ref().map_or_else(
            || self.idle_histories.lock().clone(),
            |state| state.judge.list_histories(self.read_time()),
        )
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use superblock_responder::TipSource;
    use superblock_testkit::chains::{build_branch, build_history};
    use superblock_wire::{KeyPair, NonceSeed, datagram::SignedClaim, relay::RelayBatch};

    use super::{judge::Carrier, *};

    #[test]
    fn only_harmful_complaints_use_the_signature_checks_of_their_sender() {
        let (chain, key_pair, now) =
            (build_history(100, 1), KeyPair::from_private_key([1; 32]), Duration::from_secs(1000));
        let (address, key) =
            (PeerAddress::from_key_pair(&key_pair, ([127, 0, 0, 1], 1).into()), key_pair.public_key());
        let [honest, heavier] = [0, 5].map(|block_count| {
            let (claim, details) = build_branch(&chain, 100, block_count, 2).get_claim();
            SignedClaim::sign_batch(&Hash::ZERO, &key_pair, claim, details, &[[0; 16]]).remove(0)
        });
        let mut monitor = ActiveMonitor::new(&chain, BTreeMap::new(), now);
        monitor.update_list(&ActiveList { peers: Arc::new(vec![address]), ..ActiveList::default() }, 0, now);
        monitor.judge.record_probe(&key, Carrier::Udp, now, Some(&honest), now);
        monitor.judge.poll_actions(true, now);
        let seed =
            NonceSeed { salt: [0; 16], challenges: vec![monitor.challenges.get_current(now, || [1; 8])] };
        let (claim, details) = chain.get_claim();
        let unready = SignedClaim::sign_batch(
            &Hash::ZERO,
            &key_pair,
            Claim { is_ready: false, ..claim },
            details,
            &[[0; 16]],
        )
        .remove(0);
        let relayed = RelayBatch::new(&[[0; 16]]).build_reply(0, []);
        for (relayed, is_accepted) in [(None, true), (Some(&relayed), false)] {
            let (complaint, sender) = (
                Complaint::new(&key, seed.clone(), relayed, unready.clone()),
                Sender::Datagram([10, 0, 0, 3].into()),
            );
            assert_eq!(monitor.screen_complaint(sender, &complaint, now).is_ok(), is_accepted);
        }
        let mut count_checks = |sender, signed: &SignedClaim| {
            let complaint = Complaint::new(&key, seed.clone(), None, signed.clone());
            (0..100).filter(|_| monitor.screen_complaint(sender, &complaint, now).is_ok()).count()
        };
        let [first, second] = [1, 2].map(|host_number| IpAddr::from([10, 0, 0, host_number]));
        assert_eq!(count_checks(Sender::Datagram(first), &honest), 0);
        for sender in [Sender::Datagram(first), Sender::Connection(first), Sender::Datagram(second)] {
            assert_eq!(count_checks(sender, &heavier), usize::from(SENDER_CHECK_LIMIT));
        }
    }
}
