//! Asks one peer for admission before a returning phone's sync, while its TCP connection opens.
//!
//! A sync that overloaded nodes cannot complete then costs them a few probes, not 8 key exchanges.
//! Admission changes only the time at which the sync starts and the peer that sends the update,
//! never which peers are asked. Anything but an explicit "busy" starts the sync.

use std::{mem::replace, pin::pin, time::Duration};

use futures_util::FutureExt;
use superblock_wire::{
    PeerAddress, Request, encode,
    message::MAXIMUM_CLAIM_BYTES,
    transport::{
        ByteCounter,
        datagram::{Admission, Probe},
    },
};
use tokio::time::{sleep, timeout};

use super::{
    connector::{Connector, PendingStream},
    datagram::{prefer_datagram, send_request},
};
use crate::DatagramExchange;

/// The wait for a peer that answers neither the probe nor the TCP connection.
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);
/// The longest waits after the first "busy" replies. Hostile peers can send those too, so all 8
/// peers are probed within 10 s.
const FIRST_BACKOFFS_MS: [u64; 7] = [0, 600, 1000, 1400, 2000, 2400, 2600];
const LAST_BACKOFF: Duration = Duration::from_secs(12);
/// The backoffs shrink with a deadline below this, so that every peer is probed in its first half.
const NOMINAL_DEADLINE: Duration = Duration::from_secs(20);

/// Returns the wait after `busy_count` "busy" replies, for a `draw` that is uniform in 0 to 1.
fn compute_backoff(busy_count: usize, deadline: Duration, draw: f64) -> Duration {
    let backoff = FIRST_BACKOFFS_MS.get(busy_count - 1).map_or(LAST_BACKOFF, |ms| Duration::from_millis(*ms));
    backoff.mul_f64(deadline.div_duration_f64(NOMINAL_DEADLINE).min(1.0) * (2.0 + draw) / 3.0)
}

/// Returns `None` if the node answers on `stream` before it answers the probe. A node answers probes
/// first, so only that shows that UDP is blocked: a late reply can also mean overload.
async fn send_probe(
    connector: &Connector,
    exchange: &DatagramExchange,
    address: &PeerAddress,
    is_repeated: bool,
    stream: &mut PendingStream,
    counter: &ByteCounter,
) -> Option<Admission> {
    let probe = Probe { is_repeated }.encode();
    let mut reply = pin!(send_request(exchange, address, &probe, counter).map(|reply| {
        reply.ok().and_then(|reply| Admission::decode(&reply)).unwrap_or(Admission::Admitted)
    }));
    // A repeated probe is probably refused, so it goes without a connection.
    if is_repeated {
        return Some(reply.await);
    }
    if let Some(admission) = prefer_datagram(&mut reply, stream, Duration::ZERO).await {
        return Some(admission);
    }
    let (stream, request) = (replace(stream, connector.prepare_stream(address)), encode(&Request::Claim));
    let handshake = connector.run_handshake(stream, address, &request, MAXIMUM_CLAIM_BYTES, counter.clone());
    tokio::select! {
        biased;
        admission = reply => Some(admission),
        result = Box::pin(handshake) => result.err().map(|_| Admission::Admitted),
    }
}

/// Probes `peers` in turn until one is not busy, and adds the round trips to `round_trip_count`.
/// Returns that peer's index and stream, or `None` if the phone's network seems to block UDP.
pub(super) async fn wait_for_admission(
    connector: &Connector,
    exchange: &DatagramExchange,
    peers: &[PeerAddress],
    deadline: Duration,
    counter: &ByteCounter,
    round_trip_count: &mut usize,
) -> Option<(usize, PendingStream)> {
    let mut busy_count = 0;
    loop {
        let (peer, is_repeated) = (busy_count % peers.len(), busy_count > 0);
        let mut stream = connector.prepare_stream(&peers[peer]);
        let probe = send_probe(connector, exchange, &peers[peer], is_repeated, &mut stream, counter);
        let admission = timeout(PROBE_TIMEOUT, probe).await.unwrap_or(Some(Admission::Admitted));
        *round_trip_count += 1;
        if admission != Some(Admission::Busy) {
            // The connect after a repeated probe, or the claim that showed UDP to be blocked.
            *round_trip_count += usize::from(is_repeated || admission.is_none());
            return admission.map(|_| (peer, stream));
        }
        drop(stream);
        busy_count += 1;
        sleep(compute_backoff(busy_count, deadline, rand::random())).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seven_busy_peers_take_at_most_ten_seconds_and_half_of_the_deadline() {
        for (deadline_seconds, expected_ms) in [(45, 10_000), (20, 10_000), (4, 2000)] {
            let deadline = Duration::from_secs(deadline_seconds);
            let total: Duration = (1..=7).map(|busy_count| compute_backoff(busy_count, deadline, 1.0)).sum();
            assert_eq!((total.as_secs_f64() * 1e3).round() as u64, expected_ms);
        }
    }
}
