//! Random syncs against the chains of a [`Trial`].

use std::{mem, time::Duration};

use rand::{Rng, seq::SliceRandom};
use strum::VariantArray;
use superblock_client_core::sync::Transport;
use superblock_testkit::{adversary::RelayFault, chains::build_stored_chain};

use super::{
    DatagramService, HonestFault, HonestFaultKind, MachinePlan, MeasuredChain, PeerRole, ReplyFilter,
    SimulatedPeer, SyncPlan, SyncSetup, Timing, Trial,
    plan::FIRST_PEER_COUNT,
    random::{derive_random, draw_duration, draw_element, draw_log_duration, draw_log_uniform},
    trial::HONEST_STORED_COUNT,
};

pub(super) const LIST_LENGTHS: [usize; 9] = [8, 12, 16, 20, 24, 24, 32, 32, 100];
/// The hostile share of the list after its first eight peers.
const HOSTILE_SHARES: [f64; 8] = [0.0, 0.0, 0.0, 0.0, 0.2, 0.4, 0.7, 1.0];
/// The share of the hostile peers that are colluders.
const COLLUDER_SHARES: [f64; 5] = [0.0, 0.0, 0.0, 0.8, 1.0];
/// Fills a link of 1 Mbit/s for longer than the window.
const FLOOD_DATAGRAM_COUNT: usize = 600;
/// The share of the honest peers that have a fault.
const FAULT_SHARES: [f64; 5] = [0.05, 0.05, 0.2, 0.5, 1.0];
/// The deadline of a wallet behind a proxy, whose timeouts are five times as long.
const PROXY_DEADLINE: Duration = Duration::from_secs(120);

/// Draws the route to `peer`, and what the client knows about it.
fn draw_route(peer: &mut SimulatedPeer, is_slow_link: bool, random: &mut impl Rng) {
    peer.round_trip = draw_duration(random, if is_slow_link { 400..=400 } else { 10..=300 });
    if random.random_bool(0.05) {
        peer.round_trip += draw_duration(random, 0..=600);
    }
    peer.jitter = draw_duration(random, 0..=50);
    peer.is_signing_key_known = random.random_bool(0.95);
    peer.datagrams = match random.random_range(0..40) {
        0 | 1 => DatagramService::Dropped,
        2 => DatagramService::Refused,
        _ => peer.datagrams,
    };
    peer.replicas.iter_mut().for_each(|replica| draw_route(replica, is_slow_link, random));
}

/// Returns the faults of `peer_count` honest peers. In a quarter of the lists they are all the same, as under overload.
pub(super) fn draw_faults(peer_count: usize, random: &mut impl Rng) -> Vec<Option<HonestFault>> {
    let fault_share = draw_element(random, &FAULT_SHARES);
    let common_fault = random.random_bool(0.25).then(|| HonestFault::draw(random));
    let draw_fault = |_| {
        random.random_bool(fault_share).then(|| common_fault.unwrap_or_else(|| HonestFault::draw(random)))
    };
    (0..peer_count).map(draw_fault).collect()
}

pub(super) fn build_colluder(chain: &MeasuredChain) -> (SimulatedPeer, PeerRole) {
    (SimulatedPeer::from_prover(&chain.prover), PeerRole::Colluder(MachinePlan::new(chain.facts.tip)))
}

/// Returns a machine that keeps `chain`.
fn build_machine(chain: &MeasuredChain, is_ready: bool) -> (SimulatedPeer, MachinePlan) {
    let build_peer = if is_ready { SimulatedPeer::from_prover } else { SimulatedPeer::from_syncing_prover };
    (build_peer(&chain.prover), MachinePlan { is_ready, ..MachinePlan::new(chain.facts.tip) })
}

impl Trial {
    pub(super) fn draw_current_chain(&self, random: &mut impl Rng) -> &MeasuredChain {
        let variant = &self.honest_variants[random.random_range(0..self.honest_variants.len())];
        if random.random_bool(0.25) { variant } else { &self.honest }
    }

    /// Returns an earlier state of the honest chain, or an orphaned branch of it.
    pub(super) fn draw_lagging_chain(&self, random: &mut impl Rng) -> &MeasuredChain {
        &self.stored_chains[random.random_range(0..HONEST_STORED_COUNT)]
    }

    /// Returns a further machine of an honest node: dead, lagging, catching up or current.
    fn draw_replica(&self, random: &mut impl Rng) -> (SimulatedPeer, MachinePlan) {
        let crash =
            HonestFault { kind: HonestFaultKind::Crash, start: Duration::ZERO, duration: Duration::ZERO };
        let dead = MachinePlan { fault: Some(crash), ..MachinePlan::new(self.honest.facts.tip) };
        match random.random_range(0..5) {
            0 => (SimulatedPeer::new_silent(), dead),
            1 => (SimulatedPeer::new_unreachable(), dead),
            2 | 3 => build_machine(self.draw_lagging_chain(random), random.random()),
            _ => build_machine(self.draw_current_chain(random), true),
        }
    }

    /// Returns an honest node, which may lag, catch up, adopt a heavier tip or have further machines.
    pub(super) fn draw_honest_peer(
        &self,
        fault: Option<HonestFault>,
        random: &mut impl Rng,
    ) -> (SimulatedPeer, PeerRole) {
        let (peer, machine) = match random.random_range(0..30) {
            0 | 1 => build_machine(self.draw_lagging_chain(random), random.random()),
            case => {
                let first =
                    if case == 2 { self.draw_lagging_chain(random) } else { self.draw_current_chain(random) };
                let mut chains = [first, self.draw_current_chain(random)];
                chains.sort_by_key(|chain| chain.facts.real_work);
                let [old, new] = chains;
                let peer = SimulatedPeer::from_tip_change(
                    &old.prover,
                    draw_log_duration(random, 10..=6000),
                    &new.prover,
                );
                (peer, MachinePlan { final_tip: new.facts.tip, ..MachinePlan::new(old.facts.tip) })
            }
        };
        let peer = fault.into_iter().fold(peer, |peer, fault| fault.apply_to(peer));
        let mut machines = vec![(peer, MachinePlan { fault, ..machine })];
        let replica_count = if random.random_bool(0.15) { draw_element(random, &[1, 1, 2]) } else { 0 };
        machines.extend((0..replica_count).map(|_| self.draw_replica(random)));
        machines.shuffle(random);
        let (mut replicas, machines): (Vec<_>, _) = machines.into_iter().unzip();
        let first = replicas.remove(0);
        (SimulatedPeer { replicas, ..first }, PeerRole::Honest(machines))
    }

    pub(super) fn draw_hostile_peer(
        &self,
        timing: Option<Timing>,
        random: &mut impl Rng,
    ) -> (SimulatedPeer, PeerRole) {
        let hostile = &self.adversaries[random.random_range(0..self.adversaries.len())];
        let peer = SimulatedPeer::from_adversary(&hostile.adversary);
        let peer = timing.into_iter().fold(peer, |peer, timing| timing.apply_to(peer));
        (peer, PeerRole::Hostile(hostile.description.clone(), timing))
    }

    /// Returns a list whose first eight peers have 1 to 7 hostile ones.
    fn draw_list(&self, random: &mut impl Rng) -> Vec<(SimulatedPeer, PeerRole)> {
        let hostile_count = random.random_range(1..=10).min(FIRST_PEER_COUNT - 1);
        let mut is_hostile: Vec<bool> = (0..FIRST_PEER_COUNT).map(|index| index < hostile_count).collect();
        is_hostile.shuffle(random);
        let hostile_share = draw_element(random, &HOSTILE_SHARES);
        is_hostile.resize_with(draw_element(random, &LIST_LENGTHS), || random.random_bool(hostile_share));
        let faults = draw_faults(is_hostile.len(), random);
        let colluder_share = draw_element(random, &COLLUDER_SHARES);
        let (colluder, colluder_role) = build_colluder(self.draw_lagging_chain(random));
        let mut has_flood = random.random_bool(0.05);
        let draw_peer = |(is_hostile, fault)| match is_hostile {
            true if random.random_bool(colluder_share) => {
                let datagram_count = if mem::take(&mut has_flood) { FLOOD_DATAGRAM_COUNT } else { 0 };
                (colluder.clone().add_flood(datagram_count), colluder_role.clone())
            }
            true => self.draw_hostile_peer(None, random),
            false => self.draw_honest_peer(fault, random),
        };
        is_hostile.into_iter().zip(faults).map(draw_peer).collect()
    }

    /// Returns sync number `index` of an independent client, which remembers random peers.
    pub(super) fn build_sync(&self, index: u64) -> SyncPlan {
        let random = &mut derive_random(self.seed, index);
        let mut plan = self.draw_client(self.draw_list(random), random);
        for peer in plan.setup.peers.iter_mut().step_by(4) {
            peer.is_remembered = plan.setup.stored.is_some() && random.random_bool(0.1);
        }
        plan
    }

    /// Returns a sync of `list` on a random link, for a new or a returning client.
    pub(super) fn draw_client(
        &self,
        list: Vec<(SimulatedPeer, PeerRole)>,
        random: &mut impl Rng,
    ) -> SyncPlan {
        let (mut peers, roles): (Vec<_>, Vec<_>) = list.into_iter().unzip();
        let common_relay_fault = random.random_bool(0.5).then(|| draw_element(random, RelayFault::VARIANTS));
        for (peer, _) in peers.iter_mut().zip(&roles).filter(|(_, role)| !role.is_honest()) {
            peer.relay_fault =
                common_relay_fault.unwrap_or_else(|| draw_element(random, RelayFault::VARIANTS));
        }
        let is_slow_link = random.random_bool(0.15);
        peers.iter_mut().for_each(|peer| draw_route(peer, is_slow_link, random));
        let stored = &self.stored_chains[random.random_range(0..self.stored_chains.len())];
        let stored = random.random_bool(0.6).then_some(stored);
        let suspension_start = draw_log_duration(random, 10..=8000);
        let suspension = suspension_start..suspension_start + draw_log_duration(random, 100..=20_000);
        let mut setup = SyncSetup {
            stored: stored.map(|stored| build_stored_chain(&stored.prover)),
            uses_random_policy: self.uses_random_policy,
            clock_offset_seconds: random.random_range(-3600..=3600),
            link_bits_per_second: if is_slow_link {
                400_000
            } else {
                draw_log_uniform(random, 1_000_000..=100_000_000)
            },
            loss_probability: if is_slow_link { 0.02 } else { random.random_range(0.0..0.005) },
            blocks_udp: random.random_bool(0.05),
            reply_filter: match random.random_range(0..40) {
                0 => ReplyFilter::First(random.random_range(1..=20)),
                1 => ReplyFilter::OneIn(4),
                _ => ReplyFilter::All,
            },
            duplicate_probability: if random.random_bool(0.05) {
                draw_element(random, &[0.2, 1.0])
            } else {
                0.0
            },
            reset_probability: if random.random_bool(0.1) { 0.5 } else { 0.0 },
            suspensions: Vec::from_iter(random.random_bool(0.05).then_some(suspension)),
            seed: random.random(),
            ..SyncSetup::new(&self.honest.prover, peers).with_supporter_count(self.supporter_count)
        };
        setup.options.has_used_datagrams = stored.is_some() && random.random_bool(0.8);
        setup.options.direct_peer_count = draw_element(random, &[1, 3, 8, 8, 8, 8]);
        setup.options.transport = match random.random_range(0..10) {
            0 => Transport::Streams,
            1 => Transport::Proxy,
            _ => Transport::Datagrams,
        };
        if setup.options.transport == Transport::Proxy {
            setup.options.deadline = PROXY_DEADLINE;
        }
        let mut plan = SyncPlan { setup, roles, chains: self.chains.clone() };
        self.draw_monitors(&mut plan);
        plan
    }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    /// Anyone can make a node send the mark, so no promise may depend on its truth.
    #[test]
    fn random_syncs_with_false_overload_marks_break_no_promise() {
        (0..64).into_par_iter().for_each(|trial_index| {
            let trial = Trial::build(1, trial_index, 5000);
            for (sync_index, do_honest_peers_mark) in
                (0..10).flat_map(|index| [(index, false), (index, true)])
            {
                let mut plan = trial.build_sync(sync_index);
                for (peer, role) in plan.setup.peers.iter_mut().zip(&plan.roles) {
                    if do_honest_peers_mark || !role.is_honest() {
                        *peer = peer.clone().add_overload_marks();
                    }
                }
                let record = plan.setup.run_sync();
                let classification = plan.classify_sync(&record);
                assert!(
                    !classification.is_violation() && plan.count_blamed_honest_peers(&record) == 0,
                    "trial {trial_index}, sync {sync_index}: {classification}"
                );
            }
        });
    }
}
