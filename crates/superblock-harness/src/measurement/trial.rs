//! One sync of the real client driver over an emulated link.

use std::{
    num::NonZeroU64,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, seq::SliceRandom};
use superblock_chain::Work;
use superblock_client::{Environment, PeerOutcome, UndecidedReason, io::Session};
use superblock_client_core::{
    sync::{StoredChain, SyncOptions},
    wallet::Session as _,
};
use superblock_proof::{Proof, Prover};
use superblock_testkit::{
    adversary::Responsiveness,
    link::{Link, LinkProfile},
};
use superblock_wire::{PeerAddress, Roles};

const LATE_REPLY_DELAY: Duration = Duration::from_secs(2);

/// A client's peers and link. The link has 100 ms and 20 Mbit/s, unless it is slow.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, strum::Display, strum::VariantArray,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub(super) enum Condition {
    /// All 24 peers, in random order.
    RandomPeers,
    /// All 24 peers, with exactly one honest peer among the first 8.
    OneHonestPeer,
    /// The same on a link with 400 ms, 400 kbit/s and 2% loss.
    SlowLink,
    /// Only 8 peers, one of them honest, on the slow link.
    ShortList,
    /// Only 8 peers; the honest one's round trip is 2 s longer.
    LateReply,
    /// Only the hostile peers, and no monitors. A returning client has stored the honest tip.
    NoHonestPeer,
}

impl Condition {
    pub fn has_full_list(self) -> bool {
        matches!(self, Self::RandomPeers | Self::OneHonestPeer | Self::SlowLink)
    }

    pub fn has_slow_link(self) -> bool {
        matches!(self, Self::SlowLink | Self::ShortList | Self::LateReply)
    }

    pub fn draw_candidates(
        self,
        hostile: &[PeerAddress],
        honest: &[PeerAddress],
        random: &mut impl Rng,
    ) -> Vec<PeerAddress> {
        let (shuffled_count, total_count) = match self {
            Self::RandomPeers => (honest.len(), honest.len()),
            Self::OneHonestPeer | Self::SlowLink => (1, honest.len()),
            Self::ShortList | Self::LateReply => (1, 1),
            Self::NoHonestPeer => (0, 0),
        };
        let mut candidates = [hostile, &honest[..total_count]].concat();
        candidates[..hostile.len() + shuffled_count].shuffle(random);
        candidates
    }

    pub fn get_link_profile(self) -> LinkProfile {
        let (round_trip_ms, kilobits, loss) = if matches!(self, Self::SlowLink | Self::ShortList) {
            (400, 400, 0.02)
        } else {
            (100, 20_000, 0.0)
        };
        LinkProfile {
            round_trip: Duration::from_millis(round_trip_ms),
            kilobits_per_second: NonZeroU64::new(kilobits),
            loss,
            ..LinkProfile::default()
        }
    }
}

/// The hostile peers of one client.
pub(super) struct HostileSet {
    pub peers: Vec<PeerAddress>,
    pub fork_count: usize,
    /// Whether they serve one valid fork without any fault. A new client with no honest peer must adopt it.
    pub is_adoptable: bool,
    /// That of the slowest peer.
    pub responsiveness: Responsiveness,
    pub has_close_race: bool,
    pub description: String,
}

pub(super) struct Trial {
    pub condition: Condition,
    pub candidates: Vec<PeerAddress>,
    pub roles: Roles,
    pub hostile: Arc<HostileSet>,
    pub honest: Arc<Prover>,
    pub minimum_work: Work,
    pub stored: Option<StoredChain>,
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum TrialOutcome {
    HonestTip,
    /// Another tip, whose proof verifies.
    OtherTip,
    UnverifiableTip,
    Refused(UndecidedReason),
}

pub(super) struct TrialResult {
    pub condition: Condition,
    pub hostile: Arc<HostileSet>,
    pub is_returning: bool,
    /// Whether the client blamed an honest peer among its first 8, or called it silent.
    pub has_blamed_honest_peer: bool,
    pub sample: Sample,
}

impl Trial {
    pub async fn run_sync(self) -> TrialResult {
        let consensus = self.honest.view().consensus();
        let options = SyncOptions { minimum_work: self.minimum_work, ..SyncOptions::default() };
        let peer_count = options.peer_count;
        let mut session =
            Session::new(consensus, &self.candidates, self.create_environment()).with_roles(&self.roles);
        let start = Instant::now();
        let outcome = session.run_sync(options, self.stored.clone()).await;
        let elapsed = start.elapsed();
        let has_blamed_honest_peer = outcome.peers.iter().take(peer_count).any(|report| {
            !self.hostile.peers.contains(&self.candidates[report.peer])
                && matches!(report.outcome, PeerOutcome::WrongReply | PeerOutcome::Silent)
        });
        let trial_outcome = match outcome.result {
            Ok(verified) if verified.tip() == self.honest.tip() => TrialOutcome::HonestTip,
            Ok(verified) => Proof::verify_file(consensus, &verified.proof().encode_file())
                .map_or(TrialOutcome::UnverifiableTip, |_| TrialOutcome::OtherTip),
            Err(reason) => TrialOutcome::Refused(reason),
        };
        let sample = Sample {
            trial_outcome,
            header_count: outcome.header_count,
            byte_count: session.count_bytes(),
            elapsed,
        };
        let is_returning = self.stored.is_some();
        TrialResult {
            condition: self.condition,
            hostile: self.hostile,
            is_returning,
            has_blamed_honest_peer,
            sample,
        }
    }

    fn create_environment(&self) -> Environment {
        let (hostile, is_late) = (self.hostile.clone(), self.condition == Condition::LateReply);
        let get_delay =
            move |peer: &PeerAddress| LATE_REPLY_DELAY * u32::from(is_late && !hostile.peers.contains(peer));
        Link::new(self.condition.get_link_profile(), self.seed)
            .create_environment(&Environment::default(), get_delay)
    }
}

/// The result and the cost of one sync.
pub(super) struct Sample {
    pub trial_outcome: TrialOutcome,
    pub header_count: usize,
    pub byte_count: u64,
    pub elapsed: Duration,
}
