//! One sync with what only the classifier may know about it.

use std::{slice, sync::Arc, time::Duration};

use superblock_chain::BlockReference;

use super::{HonestFault, KnownChains, SyncRecord, SyncSetup, Timing};

/// The peers that every sync asks.
pub(super) const FIRST_PEER_COUNT: usize = 8;
/// The longest that a client may wait before it repeats a connection that has failed.
pub(super) const RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The time in which a timely machine connects and claims: its 3.4 s, less a margin for the client's link.
const TOLERATED_CLAIM_DELAY: Duration = Duration::from_millis(3300);
/// The same for a round, which has 5 s.
const TOLERATED_ROUND_DELAY: Duration = Duration::from_millis(4900);

/// One machine that follows the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MachinePlan {
    /// Its tip at the start of the sync.
    pub initial_tip: BlockReference,
    /// The tip to which it may change, which is no lighter.
    pub final_tip: BlockReference,
    /// Whether its claims are ready.
    pub is_ready: bool,
    /// What goes wrong with it.
    pub fault: Option<HonestFault>,
}

impl MachinePlan {
    /// Returns a ready machine that keeps `tip` and has no fault.
    pub fn new(tip: BlockReference) -> Self {
        Self { initial_tip: tip, final_tip: tip, is_ready: true, fault: None }
    }
}

/// What a candidate of a sync is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// An honest node, with one element per machine.
    Honest(Vec<MachinePlan>),
    /// A hostile peer that follows the protocol, to be counted as a supporter or to stay unremembered.
    Colluder(MachinePlan),
    /// Any other hostile peer, with the description of its chain and its timing.
    Hostile(Arc<str>, Option<Timing>),
}

impl PeerRole {
    /// Returns an honest node with one machine that keeps `tip` and has no fault.
    pub fn new_honest(tip: BlockReference) -> Self {
        Self::Honest(vec![MachinePlan::new(tip)])
    }

    pub(super) fn is_honest(&self) -> bool {
        matches!(self, Self::Honest(_))
    }

    /// Returns the machines that follow the protocol.
    pub(super) fn list_machines(&self) -> &[MachinePlan] {
        match self {
            Self::Honest(machines) => machines,
            Self::Colluder(machine) => slice::from_ref(machine),
            Self::Hostile(..) => &[],
        }
    }
}

/// One sync with what only the classifier may know about it.
#[derive(Clone)]
pub struct SyncPlan {
    /// The sync. Each of its entries that states one of `chains` is honest.
    pub setup: SyncSetup,
    /// One role per candidate.
    pub roles: Vec<PeerRole>,
    /// The stored chain, and every chain that a peer can claim.
    pub chains: Arc<KnownChains>,
}

impl SyncPlan {
    /// Returns whether a machine could answer everything in time, whether or not the client waited. The record
    /// supplies only what the link did to it, and whether it was heard: after that, only rounds have a timeout.
    fn is_timely(&self, record: &SyncRecord, peer: usize, replica: usize) -> bool {
        let (route, traffic) = (self.setup.peers[peer].get_replica(replica), &record.peers[peer]);
        let attempt_duration = 2 * route.round_trip + route.jitter;
        let fault =
            self.roles[peer].list_machines()[replica].fault.filter(|fault| fault.start <= record.elapsed);
        let delay = attempt_duration
            + traffic.retransmission_delay
            + traffic.link_reset_count * (route.round_trip.mul_f64(2.5) + RETRY_INTERVAL)
            + fault.map_or(Duration::ZERO, |fault| fault.compute_delay(attempt_duration + RETRY_INTERVAL));
        let is_heard = traffic.claims.iter().any(|delivered| delivered.replica == replica);
        delay <= if is_heard { TOLERATED_ROUND_DELAY } else { TOLERATED_CLAIM_DELAY }
    }

    /// Returns the timely machines of `peer`, each with its index.
    pub(super) fn list_timely_machines(
        &self,
        record: &SyncRecord,
        peer: usize,
    ) -> impl Iterator<Item = (usize, &MachinePlan)> {
        let machines = self.roles[peer].list_machines().iter().enumerate();
        machines.filter(move |(replica, _)| self.is_timely(record, peer, *replica))
    }

    /// Returns the peers that were asked, and the first eight that the draw could not skip. Marks add to that number.
    pub(super) fn list_awaited_peers(&self, record: &SyncRecord) -> Vec<usize> {
        let (mut peers, may_skip) = (Vec::new(), self.setup.get_supporter_count().is_some());
        let (excluded, mut required_count) = (self.list_excluded_peers(record), FIRST_PEER_COUNT);
        for (index, (peer, traffic)) in self.setup.peers.iter().zip(&record.peers).enumerate() {
            if let Some(position) = excluded.iter().position(|other| *other == index) {
                if peers.len() < required_count {
                    required_count = self.count_required_peers(position + 1);
                }
            } else if traffic.asked_time.is_some()
                || (!(may_skip && peer.is_remembered) && peers.len() < required_count)
            {
                peers.push(index);
            }
        }
        peers
    }
}
