//! The admission of a simulated client, as far as the state machine depends on it: the time that it
//! takes from the deadline, and the early peer.

use std::time::Duration;

use rand::Rng;
use superblock_wire::transport::datagram::Admission;

use super::{DatagramService, SimulatedPeer, SyncSetup, Transport, stream::Dial};
use crate::adversary::Action;

/// The wait for an admission when fewer than half of the peers are busy.
const FIRST_ROUND_DURATION: Duration = Duration::from_secs(3);

/// The state in which the state machine starts.
#[derive(Default)]
pub(super) struct SyncStart {
    pub time: Duration,
    pub round_trip_count: usize,
    /// The early peer and its TCP connection; `None` if every claim comes over TCP.
    pub early_dial: Option<(usize, Dial)>,
}

/// Returns the reply of `peer` to a probe, or `None` if it sends none. An error is `Some(None)`.
fn send_probe(peer: &SimulatedPeer, random: &mut impl Rng) -> Option<Option<Admission>> {
    match &peer.datagrams {
        DatagramService::Hostile(adversary) => {
            adversary.respond_to_probe(random).iter().find_map(|action| match action {
                Action::SendRaw(bytes) => Some(Admission::decode(bytes)),
                _ => None,
            })
        }
        DatagramService::Dropped => None,
        DatagramService::Refused => Some(None),
        DatagramService::Answered | DatagramService::NotResumed => Some(Some(Admission::Admitted)),
    }
}

pub(super) fn simulate_admission(setup: &SyncSetup, random: &mut impl Rng) -> SyncStart {
    let peers = &setup.peers[..setup.peers.len().min(setup.options.peer_count)];
    let Some(first) = peers.first().filter(|_| setup.transport == Transport::Datagrams) else {
        return SyncStart::default();
    };
    let (time, round_trip_count, early_dial) = match setup.stored.as_ref().map(|_| send_probe(first, random))
    {
        None => (Duration::ZERO, 0, Some((0, Duration::ZERO))),
        // A claim over TCP overtakes the probe, so the client concludes that UDP is blocked.
        Some(None) => (first.round_trip.mul_f64(2.5), 2, None),
        Some(Some(Some(Admission::Busy))) => {
            let replies: Vec<_> = peers.iter().map(|peer| send_probe(peer, random).flatten()).collect();
            let admitting = (0..peers.len()).filter(|index| replies[*index] == Some(Admission::Admitted));
            match admitting.min_by_key(|index| peers[*index].round_trip) {
                Some(index) => {
                    let time = first.round_trip + peers[index].round_trip;
                    (time, 3, Some((index, time)))
                }
                None if 2 * replies.iter().flatten().count() < peers.len() => (FIRST_ROUND_DURATION, 2, None),
                None => (setup.options.deadline / 3 * 2, 5, None),
            }
        }
        Some(Some(_)) => (first.round_trip, 1, Some((0, Duration::ZERO))),
    };
    let early_dial = early_dial
        .map(|(index, time)| (index, Dial::start(&peers[index], time, setup.loss_probability, random)));
    SyncStart { time, round_trip_count, early_dial }
}
