//! Asks one peer for admission before a returning phone's sync, while its TCP connection opens.
//!
//! A sync that overloaded nodes cannot complete then costs them a few bytes, not 8 key exchanges.
//! Admission changes only the time at which the sync starts and the peer that sends the update,
//! never which peers are asked. `journal/overload.md` has the measurements.

use std::{
    future::pending,
    mem::replace,
    pin::pin,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use superblock_wire::{
    PeerAddress, Request, encode,
    message::MAXIMUM_CLAIM_BYTES,
    transport::{
        ByteCounter,
        datagram::{Admission, Probe},
    },
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until, timeout, timeout_at},
};

use super::{
    connector::{Connector, PendingStream},
    datagram::{prefer_datagram, send_datagram},
    timing::{FIRST_PEER_TIMEOUT, ROUND_SECONDS, compute_round_duration},
};
use crate::DatagramExchange;

/// How a sync may start.
pub(super) enum Start {
    /// The peer with this index sends the update, on this stream.
    Admitted(usize, PendingStream),
    /// The phone's network seems to block UDP, or too few peers answer probes.
    WithoutDatagrams,
    /// Every peer was busy, and none admitted the sync.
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

impl Prober<'_> {
    /// Returns how the sync may start, and the round trips that this took.
    pub(super) async fn wait_for_admission(&self) -> (Start, usize) {
        let mut stream = self.connector.prepare_stream(&self.peers[0]);
        let (busy_notice, has_heard_busy, mut round_trip_count) = (Notify::new(), AtomicBool::new(false), 1);
        let first_admission = async {
            match self.send_first_probe(&mut stream).await {
                Some(Admission::Admitted) => return Start::Admitted(0, stream),
                Some(Admission::Busy) => drop(stream),
                None => return Start::WithoutDatagrams,
            }
            has_heard_busy.store(true, Ordering::Relaxed);
            busy_notice.notify_one();
            pending().await
        };
        let later_admission = async {
            let _ = timeout(FIRST_PEER_TIMEOUT, busy_notice.notified()).await;
            Box::pin(self.run_rounds(&has_heard_busy, &mut round_trip_count)).await
        };
        let start = tokio::select! {
            biased;
            start = first_admission => start,
            start = later_admission => start,
        };
        // The claim that showed UDP to be blocked is one more.
        let has_tested_stream = matches!(start, Start::WithoutDatagrams) && round_trip_count == 1;
        (start, round_trip_count + usize::from(has_tested_stream))
    }

    /// Probes all peers at once, so that hostile peers cannot delay an honest peer's admission, and
    /// refuses only if all say "busy", so that they cannot cause a refusal.
    async fn run_rounds(&self, has_heard_busy: &AtomicBool, round_trip_count: &mut usize) -> Start {
        for (seconds, number) in ROUND_SECONDS.into_iter().zip(1..) {
            let is_last = number == ROUND_SECONDS.len();
            let needs_busy_replies = is_last || !has_heard_busy.load(Ordering::Relaxed);
            let probe = if needs_busy_replies { Probe::Explicit } else { Probe::Repeated };
            let end_time = Instant::now() + compute_round_duration(seconds, self.deadline, rand::random());
            *round_trip_count += 1;
            let send_probe = async |peer| (peer, self.send_probe(peer, probe).await);
            let mut replies: FuturesUnordered<_> = (0..self.peers.len()).map(send_probe).collect();
            let (mut busy_count, mut error_count) = (0, 0);
            while let Ok(Some((peer, admission))) = timeout_at(end_time, replies.next()).await {
                match admission {
                    Some(Admission::Admitted) => {
                        // The stream's connect is one more round trip.
                        *round_trip_count += 1;
                        return Start::Admitted(peer, self.connector.prepare_stream(&self.peers[peer]));
                    }
                    Some(Admission::Busy) => busy_count += 1,
                    None => error_count += 1,
                }
                if 2 * error_count > self.peers.len() {
                    return Start::WithoutDatagrams;
                }
            }
            has_heard_busy.fetch_or(busy_count > 0, Ordering::Relaxed);
            if is_last && busy_count == self.peers.len() {
                return Start::Refused;
            } else if is_last || !has_heard_busy.load(Ordering::Relaxed) {
                break;
            }
            sleep_until(end_time).await;
        }
        Start::WithoutDatagrams
    }

    /// Returns `None` if the reply is an error or no admission.
    async fn send_probe(&self, peer: usize, probe: Probe) -> Option<Admission> {
        Admission::decode(
            &send_datagram(self.exchange, &self.peers[peer], &probe.encode(), self.counter).await.ok()?,
        )
    }

    /// Returns `None` if the node answers on `stream` before it answers either of two probes. A node answers
    /// probes first, so only that shows that UDP is blocked: a late reply can also mean overload.
    async fn send_first_probe(&self, stream: &mut PendingStream) -> Option<Admission> {
        // An error comes from a node that is down or has no UDP socket, not from a busy one.
        let send_once = async || self.send_probe(0, Probe::First).await.unwrap_or(Admission::Admitted);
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
}
