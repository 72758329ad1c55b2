//! A plan and a scheduler that act at random. They test the split between verifier and policy: the
//! verifier must then refuse more often, but never adopt a wrong tip.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use superblock_verifier::{ClaimKind, Endpoint, ProofRange, Round, TipIndex};

use super::{
    PlanBuilder,
    advisory::AdvisoryRequests,
    claims, rounds,
    state::{Purpose, SyncState},
};
use crate::{
    requests::{Carrier, Part},
    scheduler::Scheduler,
    sync::{UndecidedReason, VerifiedChain},
};

#[derive(Debug)]
pub(in crate::sync) struct RandomPolicy {
    random: StdRng,
    /// For each peer, the probabilities with which a step sends a due datagram and a due connection attempt.
    send_probabilities: Vec<[f64; 2]>,
    /// The probability of each kind of needless action in a step.
    mistake_probability: f64,
    /// The link time of the next step.
    step_time: Duration,
}

impl RandomPolicy {
    pub(in crate::sync) fn new(state: &mut SyncState) -> Self {
        let mut random = StdRng::from_seed(state.generator.random());
        let mut draw_probability = || [0.0, 0.02, 0.3, 1.0, 1.0, 1.0, 1.0, 1.0][random.random_range(0..8)];
        let send_probabilities =
            (0..state.table.count_nodes()).map(|_| [(); 2].map(|()| draw_probability())).collect();
        let mistake_probability = random.random::<f64>().powi(3) / 2.0;
        Self { random, send_probabilities, mistake_probability, step_time: Duration::ZERO }
    }

    pub(in crate::sync) fn draw_mistake(&mut self) -> bool {
        self.random.random_bool(self.mistake_probability)
    }

    pub(super) fn run_step(
        &mut self,
        state: &mut SyncState,
        scheduler: &mut Scheduler,
        advisory: &mut AdvisoryRequests,
        build_plan: PlanBuilder,
    ) -> Option<Result<VerifiedChain, UndecidedReason>> {
        if !scheduler.is_due(state.verifier.timeouts(), self.step_time) {
            return None;
        }
        self.step_time = state.now() + Duration::from_millis(self.random.random_range(1..300));
        scheduler.wake_at(self.step_time);
        let (evidence, tips) = (state.evidence(), state.evidence().rank_tips());
        if let Some(chain) =
            tips.iter().rev().find_map(|tip| evidence.check_adoption(*tip, state.get_unix_time()).ok())
        {
            return Some(Ok(chain));
        }
        // Parts of the real plan bring the sync near enough to a decision for a mistake to matter.
        let mut plan = build_plan(state);
        if plan.result.is_some() {
            return plan.result;
        }
        advisory.send_requests(state, scheduler, &plan);
        plan.queries.retain(|_, _| self.random.random_bool(0.7));
        plan.awaited_machines.retain(|_| self.random.random_bool(0.7));
        claims::open_claim_requests(state, &plan);
        rounds::open_rounds(state, &plan);
        self.add_needless_requests(state, &tips);
        for (id, peer) in
            state.list_requests().map(|(id, entry, _)| (id, entry.endpoint.peer)).collect::<Vec<_>>()
        {
            for (carrier, probability) in
                [Carrier::Datagram, Carrier::Stream].into_iter().zip(self.send_probabilities[peer])
            {
                let is_due = carrier == Carrier::Stream || !state.verifier.timeouts().has_expired(id);
                if (is_due || self.draw_mistake()) && self.random.random_bool(probability) {
                    state.table.send(&mut state.verifier, id, carrier);
                }
            }
            if self.draw_mistake() && self.random.random_bool(0.1) {
                state.cancel_requests(|_, other, _| other == id);
            }
            if self.random.random_bool(0.02) {
                self.send_probabilities[peer] = [1.0; 2];
            }
        }
        None
    }

    fn add_needless_requests(&mut self, state: &mut SyncState, tips: &[TipIndex]) {
        if self.draw_mistake() {
            state.verifier.draw_peer();
        }
        if state.evidence().has_monitors() && self.draw_mistake() {
            state.verifier.exclude_marked_peers();
        }
        let machines = state.evidence().list_drawn_peers().flat_map(|(peer, _)| state.list_machines(peer));
        let Some(endpoint): Option<Endpoint> = machines.choose(&mut self.random) else { return };
        if self.draw_mistake() {
            let kind = [ClaimKind::First, ClaimKind::Refresh, ClaimKind::Refresh, ClaimKind::FirstWithUpdate]
                [self.random.random_range(0..4)];
            state.open_claim_request(endpoint, Purpose::Claim(kind));
        }
        // Any node can be an entry.
        let entry = Endpoint { peer: self.random.random_range(0..state.table.count_nodes()), replica: 0 };
        let endpoint = if self.random.random_bool(0.2) { entry } else { endpoint };
        if self.draw_mistake() {
            let peers =
                state.evidence().list_drawn_peers().map(|(peer, _)| peer).filter(|_| self.random.random());
            state.open_relay_request(endpoint, &peers.collect());
        }
        let Some(&tip) = tips.iter().choose(&mut self.random).filter(|_| self.draw_mistake()) else { return };
        let (block, random) = (state.evidence().get_tip(tip).block(), &mut self.random);
        state.verifier.draw_samples(tip, random.random_range(0..=block.work), random.random_range(0..3));
        let mut draw_height =
            || (block.height + 2) - (random.random_range(0..=block.height + 2) >> random.random_range(0..16));
        let (prefix_sizes, heights) = ([draw_height(), draw_height(), 0].into(), [draw_height()].into());
        let (after_height, rounded_height) = (draw_height(), draw_height());
        let range = ProofRange {
            after_height: after_height * random.random_range(0..2),
            header_limit: random.random_range(0..110),
        };
        let round = Round {
            prefix_sizes,
            heights,
            first_points: state
                .evidence()
                .get_tip(tip)
                .unanswered_points()
                .iter()
                .copied()
                .filter(|point| point % 4 == 0)
                .collect(),
            is_abridged: random.random(),
            proof: random.random_bool(0.3).then_some(range),
            needs_ancestry: random.random(),
        };
        let update = Part::Update { rounded_height, checksum: None, header_limit: u16::MAX };
        state.open_round(endpoint, tip, &round, None, random.random_bool(0.1).then_some(update));
    }
}
