//! Random monitors and entries for the syncs of a [`Trial`].

use std::{sync::Arc, time::Duration};

use rand::{Rng, seq::SliceRandom};
use strum::VariantArray;
use superblock_proof::Prover;
use superblock_testkit::{adversary::AttestationFault, chains::READABLE};

use super::{
    HonestFault, HonestFaultKind, PeerRole, SimulatedMonitor, SimulatedPeer, SyncPlan, Trial,
    random::{derive_random, draw_duration, draw_element, draw_log_duration},
};

const MONITOR_COUNTS: [usize; 9] = [1, 2, 3, 3, 3, 3, 3, 4, 5];
/// The share of the hostile peers, and of the honest ones with a fault, that the correct monitors have detected.
const DETECTED_SHARES: [f64; 5] = [0.0, 0.5, 1.0, 1.0, 1.0];
const LISTED_ENTRY_COUNTS: [usize; 6] = [0, 0, 0, 0, 1, 4];

/// Lets no honest machine of `plan` ever answer, so that only the floor opposes the hostile peers.
fn freeze_honest_peers(plan: &mut SyncPlan) {
    let fault =
        HonestFault { kind: HonestFaultKind::Freeze, start: Duration::ZERO, duration: Duration::ZERO };
    for (peer, role) in plan.setup.peers.iter_mut().zip(&mut plan.roles) {
        if let PeerRole::Honest(machines) = role {
            machines.iter_mut().for_each(|machine| machine.fault = Some(fault));
            peer.replicas.iter_mut().for_each(|replica| *replica = fault.apply_to(replica.clone()));
            *peer = fault.apply_to(peer.clone());
        }
    }
}

impl Trial {
    /// Returns a monitor that is dead, unready, lagging or current. It has most of the marks in `detected_keys`.
    fn draw_correct_monitor(&self, detected_keys: &[usize], random: &mut impl Rng) -> SimulatedMonitor {
        let (lagging, current) = (self.draw_lagging_chain(random), self.draw_current_chain(random));
        let case = random.random_range(0..20);
        let node = match case {
            0 => SimulatedPeer::new_silent(),
            1 => SimulatedPeer::from_syncing_prover(&lagging.prover),
            2 => SimulatedPeer::from_prover(&lagging.prover),
            3 | 4 => {
                let change_time = draw_log_duration(random, 10..=6000);
                SimulatedPeer::from_tip_change(&current.prover, change_time, &self.honest.prover)
            }
            5 | 6 => HonestFault::draw(random).apply_to(SimulatedPeer::from_prover(&current.prover)),
            _ => SimulatedPeer::from_prover(&current.prover),
        };
        let keys = Vec::from_iter(detected_keys.iter().copied().filter(|_| random.random_bool(0.95)));
        let (faulty_keys, down_keys) = keys.into_iter().partition(|_| random.random_bool(0.3));
        SimulatedMonitor {
            faulty_keys,
            down_keys,
            has_fault: matches!(case, 5 | 6),
            ..SimulatedMonitor::new(node)
        }
    }

    /// Returns a monitor with a hostile, stale, huge or current tip. It marks `honest_keys`, or nobody.
    fn draw_compromised_monitor(&self, honest_keys: &[usize], random: &mut impl Rng) -> SimulatedMonitor {
        let hostile = self.adversaries[random.random_range(0..self.adversaries.len())].adversary.prover();
        let fork = Arc::new(Prover::new(hostile.view().clone()).expect(READABLE));
        let prover = match random.random_range(0..6) {
            0..3 => &fork,
            3 => &self.draw_lagging_chain(random).prover,
            4 => &self.huge_claim,
            _ => &self.honest.prover,
        };
        let faulty_keys = if random.random_bool(0.8) { honest_keys.to_vec() } else { Vec::new() };
        SimulatedMonitor { faulty_keys, is_compromised: true, ..SimulatedMonitor::from_prover(prover) }
    }

    /// Gives half of the plans monitors, if the trial has any. The other draws of `plan` do not depend on that.
    pub(super) fn draw_monitors(&self, plan: &mut SyncPlan) {
        let random = &mut derive_random(plan.setup.seed, 1);
        if !self.has_monitors || random.random() {
            return;
        }
        let (honest_keys, hostile_keys): (Vec<usize>, Vec<_>) =
            (0..plan.roles.len()).partition(|peer| plan.roles[*peer].is_honest());
        if hostile_keys.len() > honest_keys.len() && random.random_bool(0.3) {
            freeze_honest_peers(plan);
        }
        let detected_share = draw_element(random, &DETECTED_SHARES);
        let detected_keys = Vec::from_iter((0..plan.roles.len()).filter(|peer| {
            let role = &plan.roles[*peer];
            let has_fault = role.list_machines().iter().any(|machine| machine.fault.is_some());
            (!role.is_honest() || has_fault) && random.random_bool(detected_share)
        }));

        let monitor_count = draw_element(random, &MONITOR_COUNTS);
        let minority_count = (monitor_count - 1) / 2;
        let compromised_count = draw_element(
            random,
            &[0, 0, 0, 0, minority_count, minority_count, minority_count, monitor_count / 2 + 1],
        );
        let setup = &mut plan.setup;
        for index in 0..monitor_count {
            let mut monitor = match index < compromised_count {
                true => self.draw_compromised_monitor(&honest_keys, random),
                false => self.draw_correct_monitor(&detected_keys, random),
            };
            monitor.node.round_trip = draw_duration(random, 10..=300);
            setup.monitors.push(monitor);
        }
        setup.monitors.shuffle(random);

        let common_fault = random.random_bool(0.5).then(|| draw_element(random, AttestationFault::VARIANTS));
        for peer in hostile_keys {
            setup.peers[peer].attestation_fault =
                common_fault.unwrap_or_else(|| draw_element(random, AttestationFault::VARIANTS));
        }
        for _ in 0..draw_element(random, &LISTED_ENTRY_COUNTS) {
            let entry = SimulatedPeer::from_prover(&self.honest.prover);
            setup.entries.push(match random.random_range(0..4) {
                0 => SimulatedPeer::new_silent(),
                1 => SimulatedPeer {
                    attestation_fault: draw_element(random, AttestationFault::VARIANTS),
                    ..entry
                },
                _ => entry,
            });
        }
        setup.peers.iter_mut().for_each(|peer| peer.is_signing_key_known = true);
    }
}
