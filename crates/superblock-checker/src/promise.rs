//! The promises, and the count of their checks and violations.

use std::collections::BTreeMap;

use serde::Serialize;
use strum::{Display, VariantArray};

/// The time in which a running node must report a cause.
pub const REPORT_DEADLINE_US: u64 = 10_000_000;

/// The number of violations that are described per promise.
const EXAMPLE_LIMIT: usize = 3;

/// A property that every run must have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Display, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Promise {
    /// An adopted tip is within k blocks of each answering honest peer's, or on a heavier valid chain.
    TipNearHonestPeer,
    /// No client adopts less work than its stored chain's or that of an honest peer that exceeded no
    /// timeout, or of any honest, ready node that answered it, and no node less than its own.
    /// An ancestor of the peer's tip at most k deep is allowed.
    NoLighterTip,
    /// Once an honest claim has arrived, no lighter fork wins, except with the quorum of a client's `supporter_count`.
    LighterForkNeedsSupport,
    /// If most monitors are honest, a sync that is attested or has not heard an asked peer adopts no less work than some honest monitor
    /// has attested to it while ready. An ancestor of that monitor's tip at most k deep is allowed.
    MonitorFloor,
    /// No honest monitor marks an honest node's key as faulty.
    HonestKeyNotFaulty,
    /// An adopted tip has its one complete, valid proof, a peer claimed it, and a ready peer has its stable tip.
    VerifiedProof,
    /// No honest node is found to give a wrong reply.
    HonestPeerNotBlamed,
    /// Every proof header that an honest node serves is on the chain of the tip that it claimed.
    SingleChainProof,
    /// An honest node claims only tips that it has acknowledged as saved.
    DurableProof,
    /// A restarted node and its disk have the last acknowledged tip, or more work, and no defect.
    SavedBlocksSurvive,
    /// A restarted node vouches for no tip before it has caught up.
    ReadyAfterCatchUp,
    /// A node reports a wrong clock, a blocked log or a damaged segment within 10 s. If it starts with
    /// a lost or truncated segment, it reports that before it is ready. This can fail for damage that only the scrub finds.
    CauseReported,
    /// Every sync and every proof has fewer than 1,000 headers.
    ProofSize,
}

/// The checks of one promise.
#[derive(Clone, Debug, Default, Serialize)]
pub struct PromiseResult {
    /// The checks that reached a result.
    pub check_count: u64,
    /// The checks for which the history lacks evidence.
    pub unchecked_count: u64,
    /// The checks that failed.
    pub violation_count: u64,
    /// The first violations.
    pub examples: Vec<String>,
}

/// The checks of every promise.
#[derive(Clone, Debug, Serialize)]
pub struct PromiseResults(pub BTreeMap<Promise, PromiseResult>);

impl Default for PromiseResults {
    fn default() -> Self {
        Self(Promise::VARIANTS.iter().map(|promise| (*promise, PromiseResult::default())).collect())
    }
}

impl PromiseResults {
    /// Counts one check. `is_satisfied` is `None` if the history lacks the evidence for it.
    pub(super) fn record_check(
        &mut self,
        promise: Promise,
        is_satisfied: impl Into<Option<bool>>,
        describe_violation: impl FnOnce() -> String,
    ) {
        let (result, is_satisfied) = (self.0.entry(promise).or_default(), is_satisfied.into());
        result.check_count += u64::from(is_satisfied.is_some());
        result.unchecked_count += u64::from(is_satisfied.is_none());
        if is_satisfied == Some(false) {
            result.violation_count += 1;
            if result.examples.len() < EXAMPLE_LIMIT {
                result.examples.push(describe_violation());
            }
        }
    }
}

/// Returns a block as `height/hash (work …)` for a violation's description.
pub(super) fn describe_block(block: &superblock_chain::BlockReference) -> String {
    format!("{}/{} (work {})", block.height, block.hash, block.work)
}
