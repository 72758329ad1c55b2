//! What the rule returns.

use std::collections::{BTreeMap, BTreeSet};

use superblock_chain::Work;

use crate::{TipIndex, UndecidedReason, VerifiedChain};

/// The result of [`decide`](crate::decide).
#[derive(Debug)]
pub enum Decision {
    /// The tip is verified.
    Adopt(Box<VerifiedChain>),
    /// No further reply can lead to a tip.
    Refuse(UndecidedReason),
    /// More evidence is needed. The caller may give up instead, which is a refusal.
    Query(Needs),
}

/// The evidence that a decision still needs, besides the answers of peers whose window is open.
#[derive(Debug, Default)]
pub struct Needs {
    /// The number of further peers to ask.
    pub peer_count: usize,
    /// What to request from the claimants of each tip.
    pub queries: BTreeMap<TipIndex, Query>,
    /// Set while slow claims hold up a tip that is being served.
    pub blocker: Option<Blocker>,
}

/// Slow claims that prevent a decision.
#[derive(Debug)]
pub struct Blocker {
    /// The refusal, should the caller give up.
    pub reason: UndecidedReason,
    /// Whether all of them have stalled, so that the rule owes them no more time.
    pub has_stalled: bool,
}

/// A part of a tip's proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProofExtent {
    /// The headers down to the block k deep.
    Suffix,
    /// All headers.
    Whole,
}

/// What is needed about one tip, besides its [unanswered samples](crate::Tip::unanswered_points).
#[derive(Debug, Default)]
pub struct Query {
    /// The part of the proof.
    pub proof: Option<ProofExtent>,
    /// Whether an ancestry proof for the stored tip is needed.
    pub needs_ancestry: bool,
    /// The block counts whose history roots are needed.
    pub prefix_sizes: BTreeSet<u64>,
    /// The heights to open.
    pub heights: BTreeSet<u64>,
    /// The work above which [`Evidence::prepare`](crate::Evidence::prepare) draws samples, and their number.
    pub(crate) draw: Option<(Work, usize)>,
}

/// Why a step of the rule has no result.
#[derive(Debug)]
pub(crate) enum Halt {
    Pending,
    Refuse(UndecidedReason),
}

pub(crate) type Step<T> = Result<T, Halt>;

/// Continues only if `is_satisfied`.
pub(crate) fn wait_until(is_satisfied: bool) -> Step<()> {
    is_satisfied.then_some(()).ok_or(Halt::Pending)
}

impl Needs {
    pub(crate) fn get_query(&mut self, tip: TipIndex) -> &mut Query {
        self.queries.entry(tip).or_default()
    }
}
