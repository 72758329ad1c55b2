//! Hostile peers.
//!
//! [`Adversary::build`] mines the chain of one [`Strategy`] with real hashes, and a [`Session`]
//! turns each request of one connection into [`Action`]s. Neither performs I/O, and equal options
//! on an equal honest chain give an equal adversary. The seed also selects the strategy's variant.
//! [`run_hostile_node`] serves an adversary on loopback sockets.

mod context;
mod datagram_fault;
mod difficulty_forks;
mod fault;
pub mod measurement;
mod miner;
mod node;
mod padded_forks;
mod session;
mod sewn_forks;
mod strategy;
mod suppression;
#[cfg(test)]
mod tests;
mod valid_forks;

use std::{sync::Arc, time::Duration};

use rand::Rng;
use superblock_chain::{BlockReference, ChainView, MemoryChain, ReadError};
use superblock_client::decision::SyncOptions;
use superblock_proof::Prover;

use self::{
    context::{BuildContext, Fork},
    miner::Miner,
    session::{HostileTip, Trigger},
};
pub use self::{
    datagram_fault::DatagramFault,
    fault::{Fault, Responsiveness},
    miner::HashMeter,
    node::{HostileNodeOptions, run_hostile_node},
    session::{Action, Session},
    strategy::Strategy,
    suppression::build_suppression_filter,
};

/// The default number of honest blocks after the fork point.
pub const DEFAULT_FORK_DEPTH: u64 = 50_000;
/// The default fraction of all hash power that an adversary has.
pub const DEFAULT_HASH_SHARE: f64 = 0.3;

/// The number of sibling tips of a peer that resets connections to get new samples.
const SIBLING_TIP_COUNT: usize = 8;
/// The depth of the fork whose headers an impostor mixes into the honest proof.
const DECOY_DEPTH: u64 = 100;

/// Describes one adversary.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AdversaryOptions {
    /// The strategy. [`Strategy::Mixed`] is resolved with `seed` as the index.
    pub strategy: Strategy,
    /// Selects the fork and the variant.
    pub seed: u64,
    /// The number of honest blocks after the fork point; a shorter chain forks at genesis.
    pub fork_depth: u64,
    /// The adversary's fraction of all hash power, above 0 and below 0.5.
    pub hash_share: f64,
    /// Whether a valid fork keeps blocks that luck puts at or above the honest work.
    pub may_outmine: bool,
    /// The least lead of a padded higher claim, in honest blocks.
    pub minimum_lead_blocks: u64,
    /// The client's request timeout, which late responses just meet.
    pub client_timeout: Duration,
    /// Replaces the fault that the seed selects.
    pub fault: Option<Fault>,
    /// Replaces the datagram fault that the seed selects. The seed selects none if `fault` is set.
    pub datagram_fault: Option<DatagramFault>,
    /// Whether every probe is answered "busy". Without `fault`, half of the seeds of `stall` do that too.
    pub is_busy: bool,
}

impl AdversaryOptions {
    /// Returns the options of a 30% miner that forks 50,000 blocks deep.
    pub fn new(strategy: Strategy, seed: u64) -> Self {
        Self {
            strategy,
            seed,
            fork_depth: DEFAULT_FORK_DEPTH,
            hash_share: DEFAULT_HASH_SHARE,
            may_outmine: false,
            minimum_lead_blocks: 1,
            client_timeout: SyncOptions::default().request_timeout,
            fault: None,
            datagram_fault: None,
            is_busy: false,
        }
    }

    /// Returns the options of `node_count` hostile nodes. They share one fork, except under
    /// [`Strategy::Mixed`]. Under a strategy that only describes a chain, they answer every request.
    pub fn list_for_nodes(strategy: Strategy, seed: u64, node_count: usize) -> Vec<Self> {
        let seed_step = u64::from(strategy == Strategy::Mixed);
        let has_fault =
            matches!(strategy, Strategy::Impostor | Strategy::Stall | Strategy::Garbage | Strategy::Mixed);
        let fault = (!has_fault).then_some(Fault::None);
        (0..node_count as u64)
            .map(|index| Self { fault, ..Self::new(strategy, seed.wrapping_add(index * seed_step)) })
            .collect()
    }

    /// Returns the flags of `superblock hostile-node` for the options that it can set.
    pub(crate) fn build_arguments(&self) -> Vec<String> {
        let values = [
            ("--strategy", self.strategy.to_string()),
            ("--seed", self.seed.to_string()),
            ("--fork-depth", self.fork_depth.to_string()),
            ("--hash-share", self.hash_share.to_string()),
        ];
        let fault = self.fault.map(|fault| ("--fault", fault.to_string()));
        let datagram_fault = self.datagram_fault.map(|fault| ("--datagram-fault", fault.to_string()));
        let values = values.into_iter().chain(fault).chain(datagram_fault);
        let arguments = values.flat_map(|(flag, value)| [flag.to_owned(), value]);
        arguments.chain(self.is_busy.then(|| "--busy".to_owned())).collect()
    }
}

/// An adversary cannot be built.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum BuildError {
    #[error("hash share is {0}, expected above 0 and below 0.5")]
    HashShare(f64),
    #[error("fork depth is 0, expected at least 1")]
    ForkDepth,
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// The chains and the behaviour of one hostile peer. Any number of peers and connections may share it.
pub struct Adversary {
    options: AdversaryOptions,
    honest: Arc<dyn ChainView>,
    fork_height: u64,
    tips: Vec<HostileTip>,
    /// A fork that is never claimed.
    decoy: Option<HostileTip>,
    meter: HashMeter,
    trigger: Trigger,
    fault: Fault,
    datagram_fault: DatagramFault,
    is_busy: bool,
    /// Whether claims name the honest chain's blocks as their ancestors.
    has_honest_ancestors: bool,
    variant: String,
}

impl Adversary {
    /// Mines the chain that `options` describe, as a fork of `honest`.
    pub fn build(mut options: AdversaryOptions, honest: Arc<dyn ChainView>) -> Result<Arc<Self>, BuildError> {
        check_hash_share(options.hash_share)?;
        if options.fork_depth == 0 {
            return Err(BuildError::ForkDepth);
        }
        options.strategy = options.strategy.resolve(options.seed as u32 as usize);
        let mut context = BuildContext::new(options, honest.clone())?;
        let (trigger, fault) = choose_behaviour(&mut context);
        let mut fork = build_fork(&mut context)?;
        let is_honest_chain = matches!(options.strategy, Strategy::Impostor | Strategy::Stale);
        let has_honest_ancestors =
            !is_honest_chain && context.choose_variant("forged_ancestors", &[false, true]);
        let (datagram_fault, is_busy) = choose_datagram_behaviour(&mut context);
        let resumes_other_tip = datagram_fault == DatagramFault::OtherTip;
        let fork_height = context.fork_point.height;
        let mut tips = vec![HostileTip::new(Prover::new(fork.chain.clone())?, fork.history.clone())];
        if options.strategy == Strategy::Stall && (fault == Fault::Reset || resumes_other_tip) {
            for _ in 1..SIBLING_TIP_COUNT {
                tips.push(HostileTip::new(Prover::new(mine_sibling_tip(&mut context, &mut fork)?)?, None));
            }
        }
        let decoy = if fault == Fault::Mix || (resumes_other_tip && tips.len() == 1) {
            context.set_fork_depth(DECOY_DEPTH)?;
            Some(HostileTip::new(Prover::new(valid_forks::build_private_fork(&mut context)?.chain)?, None))
        } else {
            None
        };
        let (meter, variant) = (fork.meter, context.variant.join(" "));
        Ok(Arc::new(Self {
            options,
            honest,
            fork_height,
            tips,
            decoy,
            meter,
            trigger,
            fault,
            datagram_fault,
            is_busy,
            has_honest_ancestors,
            variant,
        }))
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
        self.fault
    }

    /// Returns what this adversary does with datagrams and resumed streams.
    pub fn datagram_fault(&self) -> DatagramFault {
        self.datagram_fault
    }

    /// Returns the latency class of the slower of its two faults.
    pub(crate) fn get_responsiveness(&self) -> Responsiveness {
        self.fault.get_responsiveness().max(self.datagram_fault.get_responsiveness())
    }

    /// Returns the seeded choices, as `name=value` pairs.
    pub fn variant(&self) -> &str {
        &self.variant
    }
}

pub(crate) fn check_hash_share(hash_share: f64) -> Result<(), BuildError> {
    (hash_share > 0.0 && hash_share < 0.5).then_some(()).ok_or(BuildError::HashShare(hash_share))
}

fn choose_behaviour(context: &mut BuildContext) -> (Trigger, Fault) {
    use Trigger::{FromRandomResponse, FromResponse, Refutation};
    let AdversaryOptions { strategy, fault: forced_fault, .. } = context.options;
    let faults = forced_fault.as_ref().map_or(strategy.list_faults(), std::slice::from_ref);
    let fault = context.choose_variant("fault", faults);
    let triggers: &[Trigger] = match strategy {
        Strategy::Impostor => &[FromResponse(1), FromRandomResponse(8)],
        Strategy::Stall => {
            &[Refutation, FromResponse(1), FromResponse(1), FromRandomResponse(4), FromResponse(0)]
        }
        Strategy::Garbage => &[FromResponse(0), FromResponse(1), FromRandomResponse(6)],
        _ if matches!(fault, Fault::Delay | Fault::Trickle) => &[FromResponse(1)],
        // No response refutes a valid chain.
        _ if fault != Fault::None && strategy.has_valid_chain() => &[FromRandomResponse(4)],
        _ => &[Refutation],
    };
    (context.choose_variant("trigger", triggers), fault)
}

/// Returns the datagram fault, and whether probes are answered "busy".
fn choose_datagram_behaviour(context: &mut BuildContext) -> (DatagramFault, bool) {
    let AdversaryOptions { strategy, fault, datagram_fault, is_busy, .. } = context.options;
    let forced_fault = datagram_fault.or(fault.map(|_| DatagramFault::None));
    let faults = forced_fault.as_ref().map_or(strategy.list_datagram_faults(), std::slice::from_ref);
    let may_be_busy = is_busy || (strategy == Strategy::Stall && fault.is_none());
    (
        context.choose_variant("datagram_fault", faults),
        context.choose_variant("busy", &[is_busy, may_be_busy]),
    )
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
        Strategy::EasyFork => difficulty_forks::build_easy_fork(context),
        Strategy::DifficultyRaising => difficulty_forks::build_difficulty_raising(context),
        Strategy::Garbage => difficulty_forks::build_large_proof(context),
        Strategy::ChainSewing => sewn_forks::build_chain_sewing(context),
        Strategy::HiddenForkPoint => sewn_forks::build_hidden_fork_point(context),
        Strategy::Impostor => {
            context.set_fork_depth(0)?;
            Ok(Fork { chain: context.honest.clone(), history: None, meter: HashMeter::default() })
        }
    }
}

/// Returns the chain of `fork` with another solution in place of its tip.
fn mine_sibling_tip(context: &mut BuildContext, fork: &mut Fork) -> Result<Arc<dyn ChainView>, ReadError> {
    let tip = fork.chain.read_tip()?.header;
    let parent_chain = MemoryChain::fork(fork.chain.clone(), tip.height - 1)?;
    let mut miner = Miner::new(parent_chain, 0, tip.timestamp, context.random.random());
    miner.solve_waived(miner.build_template(tip.timestamp));
    fork.meter.waived_count += miner.meter.waived_count;
    Ok(Arc::new(miner.chain))
}
