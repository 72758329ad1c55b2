//! The admission of a simulated client, as far as the state machine depends on it: the time that it
//! takes from the deadline, and the early peer.

use std::time::Duration;

use rand::Rng;
use superblock_wire::transport::datagram::{Admission, Probe};

use super::{DatagramService, SyncSetup, Transport, stream::Dial};
use crate::adversary::Action;

/// Seven "busy" replies with their backoffs take a real client at most seven times this.
const BUSY_DURATION: Duration = Duration::from_secs(2);

/// The state in which the state machine starts.
#[derive(Default)]
pub(super) struct SyncStart {
    pub time: Duration,
    pub round_trip_count: usize,
    /// The early peer and its TCP connection; `None` if every claim comes over TCP.
    pub early_dial: Option<(usize, Dial)>,
}

pub(super) fn simulate_admission(setup: &SyncSetup, random: &mut impl Rng) -> SyncStart {
    let mut start = SyncStart::default();
    let peers = &setup.peers[..setup.peers.len().min(setup.options.peer_count)];
    if setup.transport == Transport::Tcp {
        return start;
    }
    for (index, peer) in peers.iter().enumerate().cycle() {
        let probe = Probe { is_repeated: start.round_trip_count > 0 };
        // The connection starts with a first probe, and after a repeated one.
        let dial_time = start.time + peer.round_trip * u32::from(probe.is_repeated);
        start.early_dial = Some((index, Dial::start(peer, dial_time, setup.loss_probability, random)));
        if setup.stored.is_none() {
            break;
        }
        let replies = match &peer.datagrams {
            DatagramService::Hostile(adversary) => adversary.respond_to_probe(probe, random),
            DatagramService::Dropped => Vec::new(),
            _ => vec![Action::SendRaw(Admission::Admitted.encode().to_vec())],
        };
        start.round_trip_count += 1;
        if replies.contains(&Action::SendRaw(Admission::Busy.encode().to_vec())) {
            start.time += BUSY_DURATION;
            if start.time < setup.options.deadline {
                continue;
            }
        } else if replies.is_empty() && !probe.is_repeated {
            // A claim over TCP overtakes the probe, so the client concludes that UDP is blocked.
            return SyncStart { time: peer.round_trip.mul_f64(2.5), round_trip_count: 2, early_dial: None };
        }
        start.time += peer.round_trip;
        start.round_trip_count += usize::from(probe.is_repeated);
        break;
    }
    start
}
