//! The false statements of a compromised monitor.

use rand::{Rng, seq::IndexedRandom};
use strum::VariantArray;
use superblock_chain::Work;
use superblock_wire::{
    Attestation, Claim, ClaimDetails, MAXIMUM_LIST_VERSION, MAXIMUM_MARK_COUNT, Marks, relay::KeyPrefix,
};

/// More than any chain can have.
const HUGE_WORK: Work = 1 << 120;

/// What a hostile node attests if it is listed as a monitor. Its strategy determines its tip.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, strum::Display, VariantArray, clap::ValueEnum, serde::Deserialize,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum MonitorFault {
    /// It attests its tip, and marks no key.
    FalseTip,
    /// It marks every peer as faulty.
    FalseMarks,
    /// Its tip has the work 2^120.
    HugeTip,
    /// It names the highest list version.
    HugeListVersion,
    /// It says that it is not ready.
    Unready,
    /// Each attestation has a random one of the other faults.
    Mixed,
}

impl MonitorFault {
    /// Returns the attestation of a node with `claim` and `details`, whose list has `peers`.
    pub fn build_attestation(
        self,
        (claim, details): (Claim, ClaimDetails),
        peers: &[KeyPrefix],
        random: &mut impl Rng,
    ) -> Attestation {
        let mut attestation =
            Attestation { claim, details, marks: Marks::default(), challenge: random.random() };
        match self {
            Self::FalseTip => {}
            Self::FalseMarks => {
                attestation.marks.faulty = peers.iter().take(MAXIMUM_MARK_COUNT).copied().collect()
            }
            Self::HugeTip => attestation.claim.tip.header.work = HUGE_WORK,
            Self::HugeListVersion => attestation.details.list_version = MAXIMUM_LIST_VERSION,
            Self::Unready => attestation.claim.is_ready = false,
            Self::Mixed => {
                let fault =
                    Self::VARIANTS[..Self::Mixed as usize].choose(random).expect("there are other faults");
                return fault.build_attestation((claim, details), peers, random);
            }
        }
        attestation
    }
}
