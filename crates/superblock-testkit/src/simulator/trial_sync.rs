//! Random syncs against the chains of a [`Trial`].

use std::{mem, time::Duration};

use rand::{Rng, seq::SliceRandom};
use superblock_client::sync::Transport;

use super::{
    ChainFacts, DatagramService, HonestFault, MeasuredChain, SimulatedPeer, SyncSetup, Trial,
    build_stored_chain,
    random::{derive_random, draw_duration, draw_element, draw_log_duration, draw_log_uniform},
    trial::HONEST_STORED_COUNT,
};

/// The peers that every sync asks.
pub(super) const FIRST_PEER_COUNT: usize = 8;
const LIST_LENGTHS: [usize; 9] = [8, 12, 16, 20, 24, 24, 32, 32, 100];
/// The hostile share of the list after its first eight peers.
const HOSTILE_SHARES: [f64; 8] = [0.0, 0.0, 0.0, 0.0, 0.2, 0.4, 0.7, 1.0];
/// The share of the hostile peers that are accomplices.
const ACCOMPLICE_SHARES: [f64; 5] = [0.0, 0.0, 0.0, 0.8, 1.0];
/// Fills a link of 1 Mbit/s for longer than the window.
const FLOOD_DATAGRAM_COUNT: usize = 600;
/// The share of the honest peers that have a fault.
const FAULT_SHARES: [f64; 5] = [0.05, 0.05, 0.2, 0.5, 1.0];
/// The deadline of a wallet behind a proxy, whose timeouts are five times as long.
const PROXY_DEADLINE: Duration = Duration::from_secs(120);

/// What a candidate of a sync is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerRole {
    /// An honest node.
    Honest {
        /// The lightest chain that it may claim.
        initial_chain: ChainFacts,
        /// Whether it is ready, and at most a few blocks from the honest tip.
        is_current: bool,
        /// What goes wrong with it.
        fault: Option<HonestFault>,
    },
    /// A peer of the adversary with this index.
    Hostile(usize),
    /// A hostile peer that follows the protocol for a lighter chain, to be counted as its supporter.
    Accomplice,
}

/// One sync with what only the oracle may know about it.
pub struct TrialSync {
    /// The sync.
    pub setup: SyncSetup,
    /// One role per candidate.
    pub roles: Vec<PeerRole>,
    /// The stored chain of a returning client.
    pub stored: Option<ChainFacts>,
}

/// Draws the route to `peer`, and what the client knows about it.
fn draw_route(peer: &mut SimulatedPeer, is_slow_link: bool, random: &mut impl Rng) {
    peer.round_trip = draw_duration(random, if is_slow_link { 400..=400 } else { 10..=300 });
    peer.jitter = draw_duration(random, 0..=50);
    peer.is_signing_key_known = random.random_bool(0.95);
    peer.datagrams = match random.random_range(0..40) {
        0 | 1 => DatagramService::Dropped,
        2 => DatagramService::Refused,
        _ => peer.datagrams,
    };
    peer.replicas.iter_mut().for_each(|replica| draw_route(replica, is_slow_link, random));
}

impl Trial {
    fn draw_current_chain(&self, random: &mut impl Rng) -> &MeasuredChain {
        let variant = &self.honest_variants[random.random_range(0..self.honest_variants.len())];
        if random.random_bool(0.25) { variant } else { &self.honest }
    }

    /// Returns an honest node, which may lag, catch up, adopt a heavier tip or have a second machine.
    fn draw_honest_peer(
        &self,
        fault: Option<HonestFault>,
        random: &mut impl Rng,
    ) -> (SimulatedPeer, PeerRole) {
        let mut chains = [(); 2].map(|()| self.draw_current_chain(random));
        chains.sort_by_key(|chain| chain.facts.real_work);
        let [old, new] = chains;
        let lagging = &self.stored_chains[random.random_range(0..HONEST_STORED_COUNT)];
        let (peer, initial_chain, is_current) = match random.random_range(0..30) {
            0 => (SimulatedPeer::from_syncing_prover(&lagging.prover), lagging.facts, false),
            1 => (SimulatedPeer::from_prover(&lagging.prover), lagging.facts, false),
            _ => {
                let change_time = draw_log_duration(random, 10..=6000);
                (SimulatedPeer::from_tip_change(&old.prover, change_time, &new.prover), old.facts, true)
            }
        };
        let mut peer = fault.into_iter().fold(peer, |peer, fault| fault.apply_to(peer));
        if is_current && random.random_bool(0.1) {
            let replicas = [
                SimulatedPeer::new_silent(),
                SimulatedPeer::new_unreachable(),
                SimulatedPeer::from_prover(&old.prover),
            ];
            let mut machines = [peer, draw_element(random, &replicas)];
            machines.shuffle(random);
            let [first, second] = machines;
            peer = SimulatedPeer { replicas: vec![second], ..first };
        }
        (peer, PeerRole::Honest { initial_chain, is_current, fault })
    }

    /// Returns a list whose first eight peers have 1 to 7 hostile ones. In a quarter of the lists,
    /// all faults of honest peers are the same, as under overload.
    fn draw_list(&self, random: &mut impl Rng) -> Vec<(SimulatedPeer, PeerRole)> {
        let hostile_count = random.random_range(1..=10).min(FIRST_PEER_COUNT - 1);
        let mut is_hostile: Vec<bool> = (0..FIRST_PEER_COUNT).map(|index| index < hostile_count).collect();
        is_hostile.shuffle(random);
        let hostile_share = draw_element(random, &HOSTILE_SHARES);
        is_hostile.resize_with(draw_element(random, &LIST_LENGTHS), || random.random_bool(hostile_share));
        let fault_share = draw_element(random, &FAULT_SHARES);
        let common_fault = random.random_bool(0.25).then(|| HonestFault::draw(random));
        let accomplice_share = draw_element(random, &ACCOMPLICE_SHARES);
        let accomplice = SimulatedPeer::from_prover(
            &self.stored_chains[random.random_range(0..HONEST_STORED_COUNT)].prover,
        );
        let mut has_flood = random.random_bool(0.05);
        let draw_peer = |is_hostile| {
            if is_hostile && random.random_bool(accomplice_share) {
                let datagram_count = if mem::take(&mut has_flood) { FLOOD_DATAGRAM_COUNT } else { 0 };
                return (accomplice.clone().add_flood(datagram_count), PeerRole::Accomplice);
            }
            if is_hostile {
                let index = random.random_range(0..self.adversaries.len());
                return (
                    SimulatedPeer::from_adversary(&self.adversaries[index].adversary),
                    PeerRole::Hostile(index),
                );
            }
            let fault = common_fault.unwrap_or_else(|| HonestFault::draw(random));
            self.draw_honest_peer(random.random_bool(fault_share).then_some(fault), random)
        };
        is_hostile.into_iter().map(draw_peer).collect()
    }

    /// Returns sync number `index`: a random list and link, for a new or a returning client.
    pub fn build_sync(&self, index: u64) -> TrialSync {
        let random = &mut derive_random(self.seed, index);
        let (mut peers, roles): (Vec<_>, Vec<_>) = self.draw_list(random).into_iter().unzip();
        let is_slow_link = random.random_bool(0.15);
        peers.iter_mut().for_each(|peer| draw_route(peer, is_slow_link, random));
        let stored = &self.stored_chains[random.random_range(0..self.stored_chains.len())];
        let stored = random.random_bool(0.6).then_some(stored);
        for peer in peers.iter_mut().step_by(4) {
            peer.is_remembered = stored.is_some() && random.random_bool(0.1);
        }
        let suspension_start = draw_log_duration(random, 10..=8000);
        let suspension = suspension_start..suspension_start + draw_log_duration(random, 100..=20_000);
        let mut setup = SyncSetup {
            stored: stored.map(|stored| build_stored_chain(&stored.prover)),
            clock_offset_seconds: random.random_range(-3600..=3600),
            link_bits_per_second: if is_slow_link {
                400_000
            } else {
                draw_log_uniform(random, 1_000_000..=100_000_000)
            },
            loss_probability: if is_slow_link { 0.02 } else { random.random_range(0.0..0.005) },
            blocks_udp: random.random_bool(0.05),
            suspensions: Vec::from_iter(random.random_bool(0.05).then_some(suspension)),
            seed: random.random(),
            ..SyncSetup::new(&self.honest.prover, peers)
        };
        setup.options.transport = match random.random_range(0..10) {
            0 => Transport::Streams,
            1 => Transport::Proxy,
            _ => Transport::Datagrams,
        };
        if setup.options.transport == Transport::Proxy {
            setup.options.deadline = PROXY_DEADLINE;
        }
        TrialSync { setup, roles, stored: stored.map(|stored| stored.facts) }
    }
}
