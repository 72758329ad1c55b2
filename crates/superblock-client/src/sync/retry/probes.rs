//! Requests that show whether a flood really fills the link.

use std::time::Duration;

use superblock_verifier::PeerIndex;

use crate::{
    requests::Carrier,
    sync::state::{Purpose, SyncState},
};

/// Probes start when unrequested bytes have stopped the clock for this long.
const FLOOD_DURATION: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Probes {
    probe_count: usize,
    /// The run time of the last one.
    probe_time: Duration,
}

impl Probes {
    /// During a flood, asks the machines in turn for a claim. A prompt answer lets the timeouts run again.
    pub(super) fn send_probe(&mut self, state: &mut SyncState) {
        let (run_time, threshold) = (
            state.clock().run_time(),
            if self.probe_count == 0 { FLOOD_DURATION } else { FLOOD_DURATION / 20 },
        );
        if state.clock().refundable_duration() < threshold
            || run_time < self.probe_time + state.get_hedge_delay() / 4
        {
            return;
        }
        // A peer that answers each probe with another tip is soon left out.
        let sources = state.table.list_datagram_sources();
        let sources = sources
            .filter(|endpoint| state.evidence().list_peer_claims(PeerIndex(endpoint.peer)).count() <= 2);
        let Some(endpoint) = sources.cycle().nth(self.probe_count) else { return };
        (self.probe_count, self.probe_time) = (self.probe_count + 1, run_time);
        state.cancel_requests(|state, id, purpose| {
            purpose == Purpose::Probe && state.table.entries()[&id].endpoint == endpoint
        });
        let id = state.open_claim_request(endpoint, Purpose::Probe);
        state.table.send(&mut state.verifier, id, Carrier::Datagram);
    }
}
