//! One sync of the real client driver over an emulated link.

use std::{
    num::NonZeroU64,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{Rng, seq::SliceRandom};
use superblock_chain::Work;
use superblock_client::{
    DatagramExchange, Dialer, Environment, PeerOutcome, UndecidedReason,
    decision::{StoredChain, SyncOptions},
    driver::Session,
};
use superblock_proof::{Proof, Prover};
use superblock_wire::PeerAddress;
use tokio::time::sleep;

use crate::{
    adversary::Responsiveness,
    link::{Link, LinkProfile},
};

const LATE_REPLY_DELAY: Duration = Duration::from_secs(2);

/// A client's peers and link. The link has 100 ms and 20 Mbit/s, except for [`Self::SlowLink`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub(super) enum Condition {
    /// All 20 peers, in random order.
    RandomPeers,
    /// All 20 peers, with exactly one honest peer among the first 8.
    OneHonestPeer,
    /// Only 8 peers, one of them honest, on a link with 400 ms, 400 kbit/s and 2% loss.
    SlowLink,
    /// Only 8 peers; the honest one's datagrams and each stream's first reply are 2 s late.
    LateReply,
    /// Only the hostile peers. A returning client has stored the honest tip.
    NoHonestPeer,
}

impl Condition {
    pub fn has_replacements(self) -> bool {
        matches!(self, Self::RandomPeers | Self::OneHonestPeer)
    }

    pub fn draw_candidates(
        self,
        hostile: &[PeerAddress],
        honest: &[PeerAddress],
        random: &mut impl Rng,
    ) -> Vec<PeerAddress> {
        let (shuffled_count, total_count) = match self {
            Self::RandomPeers => (honest.len(), honest.len()),
            Self::OneHonestPeer => (1, honest.len()),
            Self::SlowLink | Self::LateReply => (1, 1),
            Self::NoHonestPeer => (0, 0),
        };
        let mut candidates = [hostile, &honest[..total_count]].concat();
        candidates[..hostile.len() + shuffled_count].shuffle(random);
        candidates
    }

    fn get_link_profile(self) -> LinkProfile {
        let (round_trip_ms, kilobits, loss) =
            if self == Self::SlowLink { (400, 400, 0.02) } else { (100, 20_000, 0.0) };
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
    /// That of the slowest peer.
    pub responsiveness: Responsiveness,
    pub has_close_race: bool,
    /// Its datagram fault or "busy", if it has either.
    pub datagram_behaviour: Option<String>,
    pub description: String,
}

pub(super) struct Trial {
    pub condition: Condition,
    pub candidates: Vec<PeerAddress>,
    pub hostile: Arc<HostileSet>,
    pub honest: Arc<Prover>,
    pub minimum_work: Work,
    pub stored: Option<StoredChain>,
    pub seed: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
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
    pub verdict: Verdict,
    /// Whether the client blamed or gave up on an honest peer among its first 8.
    pub has_lost_honest_peer: bool,
    pub header_count: usize,
    pub byte_count: u64,
    pub elapsed: Duration,
}

impl Trial {
    pub async fn run_sync(self) -> TrialResult {
        let consensus = self.honest.view().consensus();
        let options = SyncOptions { minimum_work: self.minimum_work, ..SyncOptions::default() };
        let peer_count = options.peer_count;
        let mut session = Session::new(consensus, &self.candidates, self.create_environment());
        let start = Instant::now();
        let outcome = session.run_sync(options, self.stored.clone(), |_| {}).await;
        let elapsed = start.elapsed();
        let has_lost_honest_peer = outcome.peers.iter().take(peer_count).any(|report| {
            matches!(report.outcome, PeerOutcome::Silent | PeerOutcome::WrongReply)
                && !self.hostile.peers.contains(&self.candidates[report.peer])
        });
        let verdict = match outcome.result {
            Ok(adopted) if adopted.tip == self.honest.tip() => Verdict::HonestTip,
            Ok(adopted) => Proof::verify_file(consensus, &adopted.chain.proof.encode_file())
                .map_or(Verdict::UnverifiableTip, |_| Verdict::OtherTip),
            Err(reason) => Verdict::Refused(reason),
        };
        TrialResult {
            condition: self.condition,
            hostile: self.hostile.clone(),
            is_returning: self.stored.is_some(),
            verdict,
            has_lost_honest_peer,
            header_count: outcome.header_count,
            byte_count: session.count_bytes(),
            elapsed,
        }
    }

    fn create_environment(&self) -> Environment {
        let link = Link::new(self.condition.get_link_profile(), self.seed);
        let shaped = link.create_environment(&Environment::default(), None, |_| Duration::ZERO);
        if self.condition != Condition::LateReply {
            return shaped;
        }
        let hostile = self.hostile.clone();
        let get_delay = move |peer: &PeerAddress| LATE_REPLY_DELAY * u32::from(!hostile.peers.contains(peer));
        let dialer = shaped.dialer.clone().zip(Some(get_delay.clone())).map(|(dial, get_delay)| -> Dialer {
            Arc::new(move |peer| Box::pin(run_after(get_delay(peer), dial(peer))))
        });
        let datagram_exchange = shaped.datagram_exchange.clone().map(|exchange| -> DatagramExchange {
            Arc::new(move |peer, request| Box::pin(run_after(get_delay(peer), exchange(peer, request))))
        });
        Environment { dialer, datagram_exchange, ..shaped }
    }
}

async fn run_after<T>(delay: Duration, future: impl Future<Output = T>) -> T {
    sleep(delay).await;
    future.await
}
