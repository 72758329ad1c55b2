//! Requests that show whether a flood really fills the link.

use std::time::Duration;

use superblock_verifier::{Endpoint, RequestId};

use super::state::{Purpose, SyncState};
use crate::requests::Carrier;

/// Probes start when unrequested bytes have stopped the clock for this long.
const FLOOD_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Probes {
    probe_count: usize,
    /// The run time of the last one.
    probe_time: Duration,
    /// The unanswered ones, each with its run time.
    open_probes: Vec<(RequestId, Endpoint, Duration)>,
    /// The machine with the quickest answer, and that time.
    fastest: Option<(Duration, Endpoint)>,
}

impl Probes {
    /// During a flood, asks the machines in turn for a claim, and every second time the fastest. A prompt answer lets
    /// the timeouts run again.
    pub(super) fn send_probe(&mut self, state: &mut SyncState) {
        let (run_time, threshold) = (
            state.clock().run_time(),
            if self.probe_count == 0 { FLOOD_DURATION } else { FLOOD_DURATION / 20 },
        );
        for (_, endpoint, time) in
            self.open_probes.extract_if(.., |(id, ..)| !state.table.entries().contains_key(id))
        {
            let others = self.fastest.filter(|(_, fastest)| *fastest != endpoint);
            self.fastest = others.into_iter().chain([(run_time - time, endpoint)]).min();
        }
        if state.clock().refundable_duration() < threshold
            || run_time < self.probe_time + state.get_hedge_delay() / 4
        {
            return;
        }
        // A peer that answers each probe with another tip is soon left out.
        let evidence = state.evidence();
        let claims = evidence.list_valid_claims().filter(|claim| {
            evidence.uses_datagrams(claim.peer) && evidence.list_peer_claims(claim.peer).count() <= 2
        });
        let machines =
            claims.map(|claim| Endpoint { peer: claim.peer.0, replica: claim.replica.unwrap_or(0) });
        let fastest = machines.clone().find(|endpoint| {
            self.probe_count % 2 == 1 && self.fastest.is_some_and(|(_, fastest)| fastest == *endpoint)
        });
        let turn = if self.fastest.is_some() { self.probe_count / 2 } else { self.probe_count };
        let Some(endpoint) = fastest.or_else(|| machines.cycle().nth(turn)) else { return };
        if self.open_probes.extract_if(.., |(_, other, _)| *other == endpoint).count() > 0 {
            self.fastest.take_if(|(_, fastest)| *fastest == endpoint);
        }
        (self.probe_count, self.probe_time) = (self.probe_count + 1, run_time);
        state.cancel_requests(|state, id, purpose| {
            purpose == Purpose::Probe && state.table.entries()[&id].endpoint == endpoint
        });
        let id = state.open_claim_request(endpoint, Purpose::Probe);
        self.open_probes.push((id, endpoint, run_time));
        state.table.send(&mut state.verifier, id, Carrier::Datagram);
    }
}
