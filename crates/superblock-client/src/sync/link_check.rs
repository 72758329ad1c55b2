//! Tests whether useless bytes keep the link as busy as the clock assumes.
//!
//! Received bytes stop the clock for as long as a slow link would need for them. On a fast link, a peer
//! could thus stop it for good with a modest flood. A reply that is not delayed shows that the link had no
//! queue, so its round trip counts as idle time after all. Time spent on requested data never does.

use std::time::Duration;

use superblock_wire::datagram::DatagramRequest;

use super::{
    Endpoint, SyncMachine,
    datagrams::{Purpose, SentDatagram},
};

/// The checks run while useless bytes have stopped the clock for longer than this.
const WASTED_DURATION_THRESHOLD: Duration = Duration::from_millis(500);

/// One check at a time goes to the same peer, for as long as that peer answers without delay.
#[derive(Debug, Default)]
pub(super) struct LinkCheck {
    /// The busy time of datagrams that answered no request, and of frames that never became a message.
    pub(super) wasted_duration: Duration,
    /// The busy time of the stream bytes since the last message.
    pub(super) unconfirmed_duration: Duration,
    failure_count: usize,
    /// The run time of the check that is unanswered.
    started_at: Option<Duration>,
}

impl SyncMachine {
    /// Records the arrival of `byte_count` bytes, and returns the time for which they stop the clock.
    pub(super) fn record_read(&mut self, byte_count: usize) -> Duration {
        let busy_duration = self.clock.get_busy_duration();
        self.clock.record_read(byte_count);
        self.clock.get_busy_duration() - busy_duration
    }

    pub(super) fn check_link(&mut self) {
        let (run_time, check) = (self.clock.get_run_time(), &mut self.link_check);
        let is_awaited =
            check.started_at.is_some_and(|start| run_time < start + self.timing.get_retransmission_delay());
        if is_awaited || !self.clock.is_link_fast() || check.wasted_duration <= WASTED_DURATION_THRESHOLD {
            return;
        }
        check.failure_count += usize::from(check.started_at.is_some());
        let contacts = self.contacts.iter().enumerate();
        let endpoints = contacts
            .filter_map(|(peer, contact)| contact.cookie.map(|(replica, _)| Endpoint { peer, replica }));
        let Some(endpoint) = endpoints.cycle().nth(check.failure_count) else { return };
        // Only the time that is wasted during this check can be corrected, so the clock never outruns real time.
        (check.started_at, check.wasted_duration) = (Some(run_time), WASTED_DURATION_THRESHOLD);
        let nonce = self.contacts[endpoint.peer].nonce;
        self.send_datagram(endpoint, Purpose::LinkCheck, None, |tag| DatagramRequest::Claim {
            tag,
            nonce,
            stripe: None,
        });
    }

    /// The reply's random tag shows that it is newer than the request.
    pub(super) fn end_link_check(&mut self, sent: &SentDatagram) {
        let (round_trip, check) = (self.clock.get_run_time() - sent.run_time, &mut self.link_check);
        if round_trip <= self.timing.get_retransmission_delay() && check.started_at == Some(sent.run_time) {
            let idle_duration = round_trip.min(check.wasted_duration - WASTED_DURATION_THRESHOLD);
            check.started_at = None;
            self.clock.record_idle_time(idle_duration);
        }
    }
}
