//! The names of the hostile strategies.

use serde::{Deserialize, Serialize};
use strum::{Display, VariantArray};

use super::{DatagramFault, Fault};

/// What a hostile node does. The seed selects a variant of each strategy.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    Display,
    VariantArray,
    clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum Strategy {
    /// A valid fork, mined with the hash share.
    PrivateFork,
    /// A valid, lighter fork whose superblocks beat the honest best argument.
    SuperblockFork,
    /// A higher claim, padded with blocks that have no proof of work.
    InflatedWork,
    /// Like inflated-work, with as many superblocks as the claim implies.
    InflatedSuperblocks,
    /// More blocks than the honest chain, at a lower difficulty, with future timestamps.
    EasyFork,
    /// A higher claim that rests on a few very hard blocks.
    DifficultyRaising,
    /// Like private-fork, against a history that lacks most of its deciding superblocks.
    Suppression,
    /// Blocks of different chains in one history or interlink.
    ChainSewing,
    /// A recent fork whose history or interlink diverges much earlier.
    HiddenForkPoint,
    /// A padded claim just below the honest work.
    NearClaim,
    /// A valid fork with 85% to 99% of the honest work after the fork point.
    CloseRace,
    /// An earlier state of the honest chain.
    Stale,
    /// The honest tip, followed by wrong or late responses.
    Impostor,
    /// A higher claim, followed by late responses or none.
    Stall,
    /// Malformed, oversized or endless responses, and large proofs of cheap chains.
    Garbage,
    /// The honest chain, 22 hours of unmined blocks, and 2k blocks at the difficulty that they lower.
    CheapExtension,
    /// A cheap tip with a very large proof, which even seeds stream and odd seeds claim with the honest ancestors.
    SharedCheapTip,
    /// A lighter claim, followed by late responses or none.
    StallingRival,
    /// Another strategy for each hostile node.
    Mixed,
}

impl Strategy {
    /// Every strategy, [`Self::Mixed`] last.
    pub const ALL: &[Self] = <Self as VariantArray>::VARIANTS;

    /// The strategies of [`Self::Mixed`], ordered so that any seven consecutive ones are diverse.
    /// It omits `close-race`, which may cause a refusal, and `suppression`, which needs its own history.
    const MIXED: [Self; 16] = [
        Self::SuperblockFork,
        Self::InflatedWork,
        Self::Impostor,
        Self::NearClaim,
        Self::ChainSewing,
        Self::Stall,
        Self::Garbage,
        Self::PrivateFork,
        Self::InflatedSuperblocks,
        Self::Stale,
        Self::HiddenForkPoint,
        Self::EasyFork,
        Self::DifficultyRaising,
        Self::CheapExtension,
        Self::StallingRival,
        Self::SharedCheapTip,
    ];

    /// Returns whether every variant's chain is a valid one with less work than the honest chain.
    pub fn has_valid_chain(self) -> bool {
        matches!(
            self,
            Self::PrivateFork | Self::SuperblockFork | Self::Suppression | Self::CloseRace | Self::Stale
        )
    }

    /// Returns whether the chain is a valid, recent and lighter fork, which a new client adopts unless it
    /// reaches an honest peer.
    pub fn has_adoptable_fork(self) -> bool {
        self.has_valid_chain() && self != Self::Stale
    }

    /// Returns whether the strategy describes a behaviour, and not only a chain.
    pub(super) fn has_fault(self) -> bool {
        matches!(
            self,
            Self::Impostor
                | Self::Stall
                | Self::Garbage
                | Self::SharedCheapTip
                | Self::StallingRival
                | Self::Mixed
        )
    }

    /// Returns the faults among which the seed chooses. A repeated fault is likelier.
    pub fn list_faults(self) -> &'static [Fault] {
        use Fault::*;
        match self {
            Self::Impostor => &[Thin, Truncate, Mix, Fragment, WrongOpening, Silence, Reset, Trickle, Delay],
            Self::Stall => {
                &[Silence, Reset, Drip, Trickle, Delay, DelayThenSilence, UnknownTip, ClaimsInTurn]
            }
            Self::StallingRival => &[Silence, Reset, Drip, Trickle, Delay, DelayThenSilence],
            Self::CheapExtension => &[None, None, Silence, WithholdAncestry],
            Self::SharedCheapTip => &[Overrun, Reset],
            Self::Garbage => &[None, None, Fragment, RandomMessage, RandomFrame, HugeCount, Flood, Repeat],
            _ if self.has_valid_chain() => &[None],
            _ => &[None, None, Silence, Reset],
        }
    }

    /// Returns the datagram faults among which the seed chooses. A repeated fault is likelier.
    pub(super) fn list_datagram_faults(self) -> &'static [DatagramFault] {
        use DatagramFault::*;
        match self {
            Self::Impostor => &[
                None,
                CorruptData,
                WithholdData,
                FalseLength,
                Unavailable,
                OtherTip,
                RefuseStream,
                ResetStream,
                SilentStream,
                LateStream,
            ],
            Self::Stall => &[
                None,
                None,
                None,
                Ignore,
                OtherTip,
                RefuseStream,
                ResetStream,
                SilentStream,
                LateFallback,
                LateClaim,
                RisingClaims,
                LateStream,
            ],
            Self::Garbage => &[None, None, Garbage, Oversized, Repeat, BadSignature, Replay],
            _ => &[None],
        }
    }

    /// Returns the strategy of the hostile node with `hostile_index`, which is never [`Self::Mixed`].
    pub fn resolve(self, hostile_index: usize) -> Self {
        if self == Self::Mixed { Self::MIXED[hostile_index % Self::MIXED.len()] } else { self }
    }
}
