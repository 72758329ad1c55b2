//! The consecutive syncs of one phone against the chains of a [`Trial`].

use std::time::Duration;

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use strum::VariantArray;

use super::{
    HonestFault, HonestFaultKind, PeerRole, SimulatedPeer, Trial,
    phone::{AttackSchedule, Phone, SyncRun},
    random::{draw_element, draw_log_duration, draw_log_uniform},
    timing::TimingKind,
    trial_sync::{LIST_LENGTHS, build_colluder, draw_faults},
};

const HOSTILE_SHARES: [f64; 6] = [0.1, 0.2, 0.35, 0.35, 0.5, 0.75];
/// Faults are remembered for a day at first, so some expire between two syncs.
const LONGEST_INTERVAL_SECONDS: u64 = 2 * 24 * 60 * 60;
/// The most syncs for which hostile peers wait until the phone remembers honest ones.
const OUTAGE_SYNC_COUNT: u64 = 3;

impl Trial {
    /// Returns a list in which two fifths of all peers, as far as they are honest, are down, while late claims of
    /// the honest tip make the phone ask them all. Once it remembers enough of them, they are back with some
    /// latency, and the hostile peers serve a lighter chain.
    fn draw_list_with_outage(
        &self,
        hostile_count: usize,
        sync_index: u64,
        is_remembered: &[bool],
        random: &mut Pcg64Mcg,
    ) -> Vec<(SimulatedPeer, PeerRole)> {
        let victims = hostile_count..is_remembered.len().min(hostile_count + is_remembered.len() * 2 / 5);
        let is_outage = sync_index < OUTAGE_SYNC_COUNT && is_remembered[victims.clone()].contains(&false);
        let kind = if is_outage { HonestFaultKind::Freeze } else { HonestFaultKind::Latency };
        let fault =
            HonestFault { kind, start: Duration::ZERO, duration: draw_log_duration(random, 100..=3000) };
        let (mut hostile, role) =
            build_colluder(if is_outage { &self.honest } else { self.draw_lagging_chain(random) });
        hostile.response_delay = Duration::from_secs(2) * u32::from(is_outage);
        let honest_peers = (hostile_count..is_remembered.len())
            .map(|peer| self.draw_honest_peer(victims.contains(&peer).then_some(fault), random));
        vec![(hostile, role); hostile_count].into_iter().chain(honest_peers).collect()
    }

    /// Returns the endless syncs of one phone. The hostile peers stay the same, and know its memory.
    pub(super) fn run_phone(&self, mut random: Pcg64Mcg) -> impl Iterator<Item = SyncRun> {
        let list_length = draw_element(&mut random, &LIST_LENGTHS);
        let hostile_count = (list_length as f64 * draw_element(&mut random, &HOSTILE_SHARES)).ceil() as usize;
        let schedule = draw_element(&mut random, AttackSchedule::VARIANTS);
        let timing_kind = draw_element(&mut random, TimingKind::VARIANTS);
        let has_outage = random.random_bool(0.3);
        let (mut phone, mut adopted_chain) = (Phone::new(), None);
        (0..).map(move |sync_index| {
            let (random, is_remembered) = (&mut random, phone.list_remembered_peers(list_length));
            let list = if has_outage {
                self.draw_list_with_outage(hostile_count, sync_index, &is_remembered, random)
            } else {
                let faults = draw_faults(list_length, random).into_iter().enumerate();
                let draw_peer = |(peer, fault)| match peer < hostile_count {
                    false => self.draw_honest_peer(fault, random),
                    true if schedule.is_attacking(peer, sync_index, &is_remembered) => {
                        self.draw_hostile_peer(Some(timing_kind.draw_timing(random)), random)
                    }
                    true => build_colluder(&self.honest),
                };
                faults.map(draw_peer).collect()
            };
            let mut plan = self.draw_client(list, random);
            // A phone that always kept the honest tip would refuse every lighter fork for its stored work alone.
            if adopted_chain.is_some() && random.random_bool(0.25) {
                plan.setup.stored = adopted_chain.take();
            }
            phone.unix_time += draw_log_uniform(random, 10..=LONGEST_INTERVAL_SECONDS);
            let (plan, record) = phone.run_sync(plan, random);
            let adopted = record.as_ref().and_then(|record| record.outcome.result.as_ref().ok());
            let is_valid = |hash| {
                self.chains
                    .find_chain(&hash)
                    .is_some_and(|chain| chain.facts.real_work == chain.facts.tip.work)
            };
            adopted_chain =
                adopted.filter(|adopted| is_valid(adopted.tip().hash)).map(|adopted| adopted.chain().clone());
            (plan, record)
        })
    }
}
