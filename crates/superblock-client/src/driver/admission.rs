//! Asks one peer for admission before a returning phone's sync, while its TCP connection opens.
//!
//! A sync that overloaded nodes cannot complete then costs them a few bytes, not 8 key exchanges.
//! Admission changes only the time at which the sync starts and the peer that sends the update,
//! never which peers are asked. `journal/overload.md` has the measurements behind the constants.

use std::{future::pending, mem::replace, pin::pin, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_wire::{
    PeerAddress, Request, encode,
    message::MAXIMUM_CLAIM_BYTES,
    transport::{
        ByteCounter,
        datagram::{Admission, Probe},
    },
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    connector::{Connector, PendingStream},
    datagram::{prefer_datagram, send_datagram},
};
use crate::DatagramExchange;

/// The wait for the first peer before all others are probed.
const FIRST_PEER_TIMEOUT: Duration = Duration::from_millis(300);
/// The wait for any answer before the sync starts without datagrams. Congestion also looks like
/// silence, and a sync over TCP adds to it, so this is long.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The probes that follow a "busy". Hostile peers can send that too, so each of 8 peers gets two.
const REPEATED_PROBE_COUNT: usize = 15;
/// The mean time between repeated probes. The first follows at once, and the second after half.
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// A later reply to a repeated probe shows congestion.
const REPLY_TIMEOUT: Duration = Duration::from_millis(1500);
/// The waits shrink with a shorter deadline, so that a third of it remains for the sync.
const NOMINAL_DEADLINE: Duration = Duration::from_secs(45);

/// How a sync may start.
pub(super) enum Start {
    /// The peer with this index sends the update, on this stream.
    Admitted(usize, PendingStream),
    /// The phone's network seems to block UDP.
    WithoutDatagrams,
    /// One peer was busy, and no other admitted the sync.
    Refused,
}

/// The probes of one sync.
pub(super) struct Prober<'a> {
    pub(super) connector: &'a Connector,
    pub(super) exchange: &'a DatagramExchange,
    /// The peers that the sync asks first. There is at least one.
    pub(super) peers: &'a [PeerAddress],
    pub(super) deadline: Duration,
    pub(super) counter: &'a ByteCounter,
}

/// Returns the delay of repeated probe `number`, from 1, for a `draw` that is uniform in 0 to 1.
fn compute_probe_delay(number: usize, deadline: Duration, draw: f64) -> Duration {
    let interval_count = if number == 1 { 0.0 } else { number as f64 - 1.5 + (draw - 0.5) / 2.0 };
    PROBE_INTERVAL.mul_f64(interval_count * deadline.div_duration_f64(NOMINAL_DEADLINE).min(1.0))
}

impl Prober<'_> {
    /// Returns how the sync may start, and the round trips that this took.
    pub(super) async fn wait_for_admission(&self) -> (Start, usize) {
        let mut stream = self.connector.prepare_stream(&self.peers[0]);
        let other_peers = (1..self.peers.len()).map(|number| (number, FIRST_PEER_TIMEOUT));
        let admission = tokio::select! {
            biased;
            admission = self.send_first_probe(&mut stream) => admission,
            Some(number) = self.send_repeated_probes(other_peers) => return (self.admit_at(number), 2),
            () = sleep(SILENCE_TIMEOUT.min(self.deadline / 3)) => None,
        };
        match admission {
            Some(Admission::Admitted) => return (Start::Admitted(0, stream), 1),
            Some(Admission::Busy) => drop(stream),
            None => return (Start::WithoutDatagrams, 2),
        }
        let schedule = (1..=REPEATED_PROBE_COUNT)
            .map(|number| (number, compute_probe_delay(number, self.deadline, rand::random())));
        match timeout(self.deadline / 3 * 2, self.send_repeated_probes(schedule)).await {
            // The stream's connect is one more round trip.
            Ok(Some(number)) => (self.admit_at(number), number + 2),
            _ => (Start::Refused, 1 + REPEATED_PROBE_COUNT),
        }
    }

    fn admit_at(&self, probe_number: usize) -> Start {
        let peer = probe_number % self.peers.len();
        Start::Admitted(peer, self.connector.prepare_stream(&self.peers[peer]))
    }

    /// Returns `None` if the reply is an error or no admission.
    async fn send_probe(&self, probe_number: usize) -> Option<Admission> {
        let (address, probe) =
            (&self.peers[probe_number % self.peers.len()], Probe { is_repeated: probe_number > 0 });
        Admission::decode(&send_datagram(self.exchange, address, &probe.encode(), self.counter).await.ok()?)
    }

    /// Returns `None` if the node answers on `stream` before it answers either of two probes. A node answers
    /// probes first, so only that shows that UDP is blocked: a late reply can also mean overload.
    async fn send_first_probe(&self, stream: &mut PendingStream) -> Option<Admission> {
        // An error comes from a node that is down or has no UDP socket, not from a busy one.
        let send_once = async || self.send_probe(0).await.unwrap_or(Admission::Admitted);
        let mut reply = pin!(send_once());
        if let Some(admission) = prefer_datagram(&mut reply, stream, true, Instant::now()).await {
            return Some(admission);
        }
        let stream_answer = async {
            let (address, request) = (&self.peers[0], encode(&Request::Claim));
            let stream = replace(stream, self.connector.prepare_stream(address));
            let handshake = self.connector.run_handshake(
                stream,
                address,
                &request,
                MAXIMUM_CLAIM_BYTES,
                self.counter.clone(),
            );
            if Box::pin(handshake).await.is_err() {
                pending::<()>().await;
            }
        };
        tokio::select! {
            biased;
            admission = reply => Some(admission),
            admission = send_once() => Some(admission),
            () = stream_answer => None,
        }
    }

    /// Sends each numbered probe after its delay, and returns the first that is admitted.
    async fn send_repeated_probes(&self, schedule: impl Iterator<Item = (usize, Duration)>) -> Option<usize> {
        let mut schedule = schedule.peekable();
        // Most syncs are admitted before the first delay ends, and then allocate nothing.
        let start_time = Instant::now();
        sleep(schedule.peek()?.1).await;
        let send_later = |(number, delay): (usize, Duration)| async move {
            sleep(delay.saturating_sub(start_time.elapsed())).await;
            let reply = timeout(REPLY_TIMEOUT, self.send_probe(number)).await;
            (reply == Ok(Some(Admission::Admitted))).then_some(number)
        };
        let probes: FuturesUnordered<_> = schedule.map(send_later).collect();
        probes.filter_map(std::future::ready).next().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn eight_peers_are_probed_twice_in_two_thirds_of_the_deadline() {
        for (deadline_seconds, expected_ms) in [(90, [0, 1500, 11_500, 27_500]), (9, [0, 300, 2300, 5500])] {
            let deadline = Duration::from_secs(deadline_seconds);
            let delays =
                [1, 2, 7, REPEATED_PROBE_COUNT].map(|number| compute_probe_delay(number, deadline, 1.0));
            assert_eq!(delays.map(|delay| (delay.as_secs_f64() * 1e3).round() as u64), expected_ms);
        }
    }
}
