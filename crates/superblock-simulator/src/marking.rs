//! A model of the marks that correct monitors reach: from one probe of each machine, and from the complaints that a sync has
//! delivered. It knows no peer's role, so a peer that hides its fault stays unmarked.

use std::{sync::Arc, time::Duration};

use superblock_client_core::sync::Endpoint;
use superblock_proof::Prover;
use superblock_testkit::{adversary::Action, chains::READABLE};
use superblock_wire::{
    Claim, ClaimDetails, Request, Response,
    datagram::Nonce,
    decode,
    message::{list_named_ancestors, names_recent_block, shorten_hash},
};

use super::{DatagramService, SimulatedMonitor, SyncRecord, SyncSetup, relay::RELAY_TIMEOUT};

const MONITOR_COUNT: usize = 3;
/// A monitor probes by TCP at this interval.
const STREAM_PROBE_TIMEOUT: Duration = Duration::from_secs(4);

/// Returns whether a monitor with the chain of `honest` accepts a complaint about `claim`: it is unready, heavier or on another chain.
fn is_offence(honest: &Prover, claim: &Claim, details: &ClaimDetails) -> bool {
    let (view, tip) = (honest.view(), honest.tip());
    let own_block = (claim.tip.header.height, shorten_hash(&claim.tip.compute_hash()));
    let blocks = list_named_ancestors(view.consensus(), claim, details).into_iter().chain([own_block]);
    let is_near = names_recent_block(view.consensus(), tip.height, blocks, |(height, hash)| {
        shorten_hash(&view.read_record(height).expect(READABLE).hash) == hash
    });
    !claim.is_ready || claim.tip.header.work > tip.work || !is_near
}

impl SyncSetup {
    /// Returns this sync with 3 correct monitors that have the chain of `honest`, and mark no peer. Such a list has every signing key.
    pub fn with_monitors(mut self, honest: &Arc<Prover>) -> Self {
        self.monitors = vec![SimulatedMonitor::from_prover(honest); MONITOR_COUNT];
        self.peers.iter_mut().for_each(|peer| peer.is_signing_key_known = true);
        self
    }

    /// Like [`Self::with_monitors`], and they mark each peer with a machine that fails a probe at the start of the sync.
    pub fn with_probing_monitors(self, honest: &Arc<Prover>) -> Self {
        let mut setup = self.with_monitors(honest);
        for peer in 0..setup.peers.len() {
            let mut replicas = 0..=setup.peers[peer].replicas.len();
            if !replicas.all(|replica| setup.passes_probes(Endpoint { peer, replica }, honest)) {
                let key = setup.get_key_index(peer);
                setup.monitors.iter_mut().for_each(|monitor| monitor.down_keys.push(key));
            }
        }
        setup
    }

    /// Returns whether `endpoint` gives a ready claim with the work of `honest` in time, by datagram and over Noise.
    fn passes_probes(&self, endpoint: Endpoint, honest: &Prover) -> bool {
        let (machine, nonce) = (self.get_machine(endpoint), Nonce::default());
        let context = self.build_context(endpoint, Duration::ZERO, 0, self.seed);
        let (mut stream_delay, mut stream_claim) = (machine.connect_delay, None);
        for action in (machine.accept_connection)(context)(context, &Request::SignedClaim { nonce }) {
            match action {
                Action::Delay(delay) => stream_delay += delay,
                Action::Send(message) => {
                    if let Ok(Response::SignedClaim { signed, known_tips }) = decode(&message) {
                        stream_claim = Some((stream_delay, signed.with_known_tips(known_tips)));
                    }
                    break;
                }
                _ => break,
            }
        }
        let probes =
            [(machine.request_claim(context, nonce), RELAY_TIMEOUT), (stream_claim, STREAM_PROBE_TIMEOUT)];
        machine.is_running(Duration::ZERO)
            && machine.accepts_streams
            && machine.datagrams == DatagramService::Answered
            && probes.into_iter().all(|(answer, timeout)| {
                let answer = answer.filter(|(delay, _)| *delay + machine.response_delay <= timeout);
                answer.and_then(|(_, signed)| self.verify_claim(endpoint.peer, &signed, &nonce)).is_some_and(
                    |(claim, details)| {
                        claim.tip.header.work == honest.tip().work && !is_offence(honest, &claim, &details)
                    },
                )
            })
    }

    /// Lets the correct monitors, which have the chain of `honest`, mark the peers of the complaints in `record`, the result of this sync.
    /// Returns whether any mark is new.
    pub fn apply_complaints(&mut self, record: &SyncRecord, honest: &Prover) -> bool {
        let mut has_new_mark = false;
        for complaint in record.complaints.iter().filter(|own| is_offence(honest, &own.claim, &own.details)) {
            let key = self.get_key_index(complaint.peer);
            let monitor = &mut self.monitors[complaint.monitor];
            if !monitor.is_compromised && !monitor.down_keys.contains(&key) {
                monitor.down_keys.push(key);
                has_new_mark = true;
            }
        }
        has_new_mark
    }
}
