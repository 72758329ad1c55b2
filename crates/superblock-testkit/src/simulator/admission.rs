//! The admission of a simulated client, as far as the state machine depends on it: the time that it
//! takes from the deadline, and the early peer.

use std::{cmp::min_by_key, time::Duration};

use rand::Rng;
use superblock_client::driver::timing::{
    FIRST_PEER_TIMEOUT, PROCESSING_ALLOWANCE, ROUND_SECONDS, compute_round_duration,
};
use superblock_wire::transport::datagram::Admission;

use super::{DatagramService, SimulatedPeer, SyncSetup, Transport, stream::Dial};
use crate::adversary::Action;

/// The state in which the state machine starts.
#[derive(Default)]
pub(super) struct SyncStart {
    pub time: Duration,
    pub round_trip_count: usize,
    /// The early peer and its TCP connection; `None` if every claim comes over TCP.
    pub early_dial: Option<(usize, Dial)>,
}

/// How the wait for admission ends.
struct AdmissionEnd {
    time: Duration,
    round_trip_count: usize,
    /// The early peer and the start of its TCP connection; `None` if every claim comes over TCP.
    early_peer: Option<(usize, Duration)>,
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

/// Probes all `peers` from `start_time` on. A peer's reply is the same in every round, so only the first
/// can admit the sync, and each round has its longest duration.
fn simulate_rounds(
    peers: &[SimulatedPeer],
    start_time: Duration,
    mut has_heard_busy: bool,
    deadline: Duration,
    random: &mut impl Rng,
) -> AdmissionEnd {
    let mut replies: Vec<_> = (peers.iter().enumerate())
        .filter_map(|(index, peer)| Some((start_time + peer.round_trip, index, send_probe(peer, random)?)))
        .collect();
    replies.sort_by_key(|(time, ..)| *time);
    let mut error_count = 0;
    for (time, index, reply) in replies {
        match reply {
            Some(Admission::Admitted) => {
                return AdmissionEnd { time, round_trip_count: 3, early_peer: Some((index, time)) };
            }
            Some(Admission::Busy) => has_heard_busy = true,
            None => error_count += 1,
        }
        if 2 * error_count > peers.len() {
            return AdmissionEnd { time, round_trip_count: 2, early_peer: None };
        }
    }
    let rounds = &ROUND_SECONDS[..if has_heard_busy { ROUND_SECONDS.len() } else { 1 }];
    let duration = rounds.iter().map(|seconds| compute_round_duration(*seconds, deadline, 1.0)).sum();
    AdmissionEnd {
        time: start_time.saturating_add(duration),
        round_trip_count: 1 + rounds.len(),
        early_peer: None,
    }
}

/// Races the probe of the first of `peers` against the rounds.
fn simulate_probes(peers: &[SimulatedPeer], deadline: Duration, random: &mut impl Rng) -> AdmissionEnd {
    let round_trip = peers[0].round_trip;
    let first_end = match send_probe(&peers[0], random) {
        Some(Some(Admission::Busy)) => {
            return simulate_rounds(peers, round_trip.min(FIRST_PEER_TIMEOUT), true, deadline, random);
        }
        Some(_) => AdmissionEnd {
            time: round_trip,
            round_trip_count: 1 + usize::from(round_trip > FIRST_PEER_TIMEOUT),
            early_peer: Some((0, Duration::ZERO)),
        },
        // A claim over TCP overtakes the probe, so the client concludes that UDP is blocked.
        None => AdmissionEnd {
            time: 2 * round_trip + PROCESSING_ALLOWANCE,
            round_trip_count: 2,
            early_peer: None,
        },
    };
    if first_end.time <= FIRST_PEER_TIMEOUT {
        return first_end;
    }
    min_by_key(first_end, simulate_rounds(peers, FIRST_PEER_TIMEOUT, false, deadline, random), |end| end.time)
}

pub(super) fn simulate_admission(setup: &SyncSetup, random: &mut impl Rng) -> SyncStart {
    let peers = &setup.peers[..setup.peers.len().min(setup.options.peer_count)];
    if peers.is_empty() || setup.transport == Transport::Tcp {
        return SyncStart::default();
    }
    let AdmissionEnd { time, round_trip_count, early_peer } = if setup.stored.is_some() {
        simulate_probes(peers, setup.options.deadline, random)
    } else {
        AdmissionEnd { time: Duration::ZERO, round_trip_count: 0, early_peer: Some((0, Duration::ZERO)) }
    };
    let early_dial = early_peer
        .map(|(index, time)| (index, Dial::start(&peers[index], time, setup.loss_probability, random)));
    SyncStart { time, round_trip_count, early_dial }
}
