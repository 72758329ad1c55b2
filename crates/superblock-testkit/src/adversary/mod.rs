//! Hostile peers.
//!
//! [`Adversary::build`] mines the chain of one [`Strategy`] with real hashes, and a [`Session`]
//! turns each request of one connection into [`Action`]s. [`Adversary::respond_to_datagram`] does the
//! same for datagrams. None of them performs I/O, and equal options
//! on an equal honest chain give an equal adversary. The seed also selects the strategy's variant.
//! [`run_hostile_node`] serves an adversary on loopback sockets.

mod action;
mod attestation_fault;
mod behaviour;
mod cheap_forks;
mod context;
mod datagram_fault;
mod datagram_responder;
mod difficulty_forks;
mod fault;
mod forged_chain;
mod hostile_tip;
mod miner;
mod monitor_fault;
mod node;
mod options;
mod padded_forks;
mod query;
mod relay_fault;
mod session;
mod source;
mod spliced_forks;
mod spliced_view;
mod strategy;
mod suppression;
#[cfg(test)]
mod tests;
mod valid_forks;

use std::sync::Arc;

use strum::VariantArray;
use superblock_chain::{BlockReference, ChainView, ReadError};
use superblock_proof::Prover;

pub use self::{
    action::Action,
    attestation_fault::AttestationFault,
    cheap_forks::{build_cheap_tip, count_future_steps},
    datagram_fault::DatagramFault,
    fault::{Fault, Responsiveness},
    forged_chain::ForgedChain,
    miner::HashMeter,
    monitor_fault::MonitorFault,
    node::{Audience, HostileNodeOptions, Schedule, run_hostile_node},
    options::{AdversaryOptions, BuildError, DEFAULT_FORK_DEPTH, DEFAULT_HASH_SHARE, check_hash_share},
    query::convert_script,
    relay_fault::RelayFault,
    session::Session,
    strategy::Strategy,
    suppression::build_suppression_filter,
};
use self::{
    behaviour::Behaviour,
    context::{BuildContext, Fork},
    hostile_tip::HostileTip,
};

/// The number of tips of a peer that makes one claim after another.
const RISING_TIP_COUNT: usize = 8;
/// The honest blocks between the fork points of two such tips.
const RISING_TIP_SPACING: u64 = 300;
/// The depth of the fork whose headers an impostor mixes into the honest proof.
const DECOY_DEPTH: u64 = 100;

/// The chains and the behaviour of one hostile peer. Any number of peers and connections may share it.
pub struct Adversary {
    options: AdversaryOptions,
    honest: Arc<dyn ChainView>,
    fork_height: u64,
    tips: Vec<Arc<HostileTip>>,
    /// A fork that is never claimed.
    decoy: Option<Arc<HostileTip>>,
    meter: HashMeter,
    behaviour: Behaviour,
    variant: String,
}

impl Adversary {
    /// Mines the chain that `options` describe, as a fork of `honest`.
    pub fn build(options: AdversaryOptions, honest: Arc<dyn ChainView>) -> Result<Arc<Self>, BuildError> {
        Self::build_with(options, honest, build_fork)
    }

    /// Returns an adversary that serves `chain`, a fork of `honest`, with the behaviour that `options` describe.
    pub fn from_chain(
        options: AdversaryOptions,
        honest: Arc<dyn ChainView>,
        chain: ForgedChain,
    ) -> Result<Arc<Self>, BuildError> {
        Self::build_with(options, honest, |context| {
            context.set_fork_depth(context.honest_tip.height.saturating_sub(chain.fork_height))?;
            Ok(chain.into())
        })
    }

    fn build_with(
        mut options: AdversaryOptions,
        honest: Arc<dyn ChainView>,
        build_fork: impl FnOnce(&mut BuildContext) -> Result<Fork, ReadError>,
    ) -> Result<Arc<Self>, BuildError> {
        check_hash_share(options.hash_share)?;
        if options.fork_depth == 0 {
            return Err(BuildError::ForkDepth);
        }
        options.strategy = options.strategy.resolve(options.seed as u32 as usize);
        let mut context = BuildContext::new(options, honest.clone())?;
        let fork = build_fork(&mut context)?;
        let behaviour = Behaviour::choose(&mut context);
        let (mut fork_height, meter) = (context.fork_point.height, fork.meter);
        let named_chain = behaviour.has_honest_ancestors.then_some(&*honest);
        let mut tips = vec![HostileTip::new(fork, named_chain)?];
        while behaviour.has_rising_tips && tips.len() < RISING_TIP_COUNT {
            context.set_fork_depth(RISING_TIP_SPACING * tips.len() as u64)?;
            fork_height = fork_height.min(context.fork_point.height);
            let work = tips[tips.len() - 1].prover.tip().work.max(context.compute_higher_claim(0.0));
            tips.push(HostileTip::new(cheap_forks::build_false_claim(&context, work)?, named_chain)?);
        }
        let decoy = if behaviour.fault == Fault::Mix || behaviour.datagram_fault == DatagramFault::OtherTip {
            context.set_fork_depth(DECOY_DEPTH)?;
            Some(HostileTip::new(valid_forks::build_private_fork(&mut context)?, None)?)
        } else {
            None
        };
        let variant = context.variant.join(" ");
        Ok(Arc::new(Self { options, honest, fork_height, tips, decoy, meter, behaviour, variant }))
    }

    /// Returns this adversary mined again against `honest`, once that chain has gained half of the
    /// difference between the claim and the earlier honest work. A claim thus keeps its rank.
    pub(crate) fn rebuild_if_outdated(
        &self,
        honest: Arc<dyn ChainView>,
    ) -> Result<Option<Arc<Self>>, BuildError> {
        let earlier_work = self.honest.read_tip()?.header.work;
        let gained_work = honest.read_tip()?.header.work.saturating_sub(earlier_work);
        let is_outdated = gained_work > self.tip().work.abs_diff(earlier_work) / 2;
        is_outdated.then(|| Self::build(self.options, honest)).transpose()
    }

    /// Returns the options, with the strategy resolved.
    pub fn options(&self) -> &AdversaryOptions {
        &self.options
    }

    /// Returns the honest chain that this adversary was built against.
    pub(crate) fn honest_chain(&self) -> &Arc<dyn ChainView> {
        &self.honest
    }

    /// Returns the height up to which every chain of [`Self::provers`] equals the honest chain.
    pub fn fork_height(&self) -> u64 {
        self.fork_height
    }

    /// Returns the prover of the first tip. Its view is the whole chain that the interlink leads to.
    pub fn prover(&self) -> &Prover {
        &self.tips[0].prover
    }

    /// Returns the prover of the first tip whose view has the blocks of that tip's history tree.
    pub fn history_prover(&self) -> &Prover {
        &self.tips[0].history_prover
    }

    /// Returns the prover of every tip that a connection may claim.
    pub fn provers(&self) -> impl Iterator<Item = &Prover> {
        self.tips.iter().map(|tip| &tip.prover)
    }

    /// Returns the first tip.
    pub fn tip(&self) -> BlockReference {
        self.prover().tip()
    }

    /// Returns the puzzle hashes that the chains cost.
    pub(crate) fn meter(&self) -> HashMeter {
        self.meter
    }

    /// Returns what replaces the responses that this adversary does not send properly.
    pub fn fault(&self) -> Fault {
        self.behaviour.fault
    }

    /// Returns what this adversary does with datagrams, and with the streams that follow them.
    pub fn datagram_fault(&self) -> DatagramFault {
        self.behaviour.datagram_fault
    }

    /// Returns what this adversary does with requests for relayed claims, which its seed selects.
    pub fn relay_fault(&self) -> RelayFault {
        RelayFault::VARIANTS[(self.options.seed % RelayFault::VARIANTS.len() as u64) as usize]
    }

    /// Returns what this adversary does as an entry. Unless its options say so, its seed selects that.
    pub fn attestation_fault(&self) -> AttestationFault {
        let faults = AttestationFault::VARIANTS;
        // The offset separates this choice from that of the relay fault.
        let index =
            self.options.seed.wrapping_add(self.options.seed / faults.len() as u64) % faults.len() as u64;
        self.options.attestation_fault.unwrap_or(faults[index as usize])
    }

    /// Returns false if the TCP port is closed.
    pub fn accepts_streams(&self) -> bool {
        self.datagram_fault() != DatagramFault::RefuseStream
    }

    /// Returns the latency class of the slower of its two faults.
    pub(crate) fn get_responsiveness(&self) -> Responsiveness {
        self.fault().get_responsiveness().max(self.datagram_fault().get_responsiveness())
    }

    /// Returns the seeded choices, as `name=value` pairs.
    pub fn variant(&self) -> &str {
        &self.variant
    }
}

fn build_fork(context: &mut BuildContext) -> Result<Fork, ReadError> {
    match context.options.strategy {
        Strategy::PrivateFork | Strategy::Suppression | Strategy::Mixed => {
            valid_forks::build_private_fork(context)
        }
        Strategy::SuperblockFork => valid_forks::build_superblock_fork(context),
        Strategy::CloseRace => valid_forks::build_close_race(context),
        Strategy::Stale => valid_forks::build_stale_chain(context),
        Strategy::InflatedWork => padded_forks::build_inflated_work(context),
        Strategy::InflatedSuperblocks => padded_forks::build_inflated_superblocks(context),
        Strategy::NearClaim => padded_forks::build_near_claim(context),
        Strategy::Stall => padded_forks::build_stall(context),
        Strategy::StallingRival => padded_forks::build_stalling_rival(context),
        Strategy::CheapExtension => cheap_forks::build_cheap_extension(context),
        Strategy::SharedCheapTip => cheap_forks::build_shared_cheap_tip(context),
        Strategy::EasyFork => difficulty_forks::build_easy_fork(context),
        Strategy::DifficultyRaising => difficulty_forks::build_difficulty_raising(context),
        Strategy::Garbage => difficulty_forks::build_large_proof(context),
        Strategy::ChainSewing => spliced_forks::build_chain_sewing(context),
        Strategy::HiddenForkPoint => spliced_forks::build_hidden_fork_point(context),
        Strategy::Impostor => {
            context.set_fork_depth(0)?;
            Ok(Fork { chain: context.honest.clone(), history: None, meter: HashMeter::default() })
        }
    }
}
