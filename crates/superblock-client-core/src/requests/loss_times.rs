//! When a transmission counts as lost.

use std::time::Duration;

use superblock_verifier::{RequestId, Timeouts};
use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;

use super::{Entry, RequestTable};

/// A ticket with at most this wait is no reason to ask another machine.
pub(crate) const SHORT_WAIT: Duration = Duration::from_millis(500);
/// A busy node can keep a request queued for this long.
pub(crate) const BUSY_DELAY: Duration = Duration::from_millis(1200);

impl Entry {
    /// Returns whether the last chunk of each unanswered part has arrived, so that the missing ones are probably lost.
    pub(crate) fn has_last_chunks(&self) -> bool {
        self.bodies.values().all(|(_, body)| body.has_last_chunk())
    }
}

impl RequestTable {
    /// Returns whether the cookie for `id` has arrived and is due, so that its next flight leaves in this step.
    pub(crate) fn is_released(&self, timeouts: &Timeouts, id: RequestId) -> bool {
        let entry = &self.entries[&id];
        entry.uses_datagrams
            && entry.progress_at == Some(Duration::ZERO)
            && self.get_due_time(timeouts, id).is_none()
    }

    /// Returns the time at which the last flight of `id` counts as lost.
    pub(crate) fn compute_loss_time(&self, timeouts: &Timeouts, id: RequestId) -> Duration {
        let (entry, timeout) = (&self.entries[&id], self.get_retransmission_timeout());
        // The clock learns that the link was busy only when a packet is complete.
        let packet_time = match entry.is_data_request() && entry.can_repeat() {
            true => timeouts.clock().compute_transfer_time(MAXIMUM_DATAGRAM_SIZE).min(timeout),
            false => Duration::ZERO,
        };
        let has_ended = || entry.flight_count == 1 && entry.has_last_chunks();
        match entry.progress_at {
            // Its cookie has arrived.
            Some(Duration::ZERO) => Duration::ZERO,
            Some(time) if has_ended() => time + timeout / 16,
            // The chunks of a reply arrive together.
            Some(time) => time + timeout / 8 + 2 * packet_time,
            None => entry.flight_at + timeout + packet_time,
        }
    }

    /// Returns the time from which the open request `id` is late: never while it is unsent or has a short wait, and at once
    /// after a failure or a long wait. Its machine may take `service_time` beyond a round trip.
    pub(crate) fn find_late_time(
        &self,
        timeouts: &Timeouts,
        id: RequestId,
        service_time: Duration,
    ) -> Duration {
        let (entry, timeout) = (&self.entries[&id], self.get_retransmission_timeout());
        let machine = self.get_machine(entry.endpoint);
        if let Some(due_time) = self.get_due_time(timeouts, id) {
            let is_long = due_time - machine.queued_at.unwrap_or(due_time) > SHORT_WAIT;
            return if is_long { Duration::ZERO } else { Duration::MAX };
        } else if entry.has_failed() {
            return Duration::ZERO;
        }
        let is_queued = entry.needs_admission && machine.is_busy;
        let service_time = if is_queued { service_time.max(BUSY_DELAY) } else { service_time };
        let stream_time = entry.get_stream_activity().map(|(time, is_connected)| match is_connected {
            true => time + timeout + service_time,
            false => time + timeout,
        });
        // The chunks of a reply arrive together.
        let service_time = if entry.progress_at.is_some() { Duration::ZERO } else { service_time };
        let datagram_time =
            (entry.flight_count > 0).then(|| self.compute_loss_time(timeouts, id) + service_time);
        stream_time.max(datagram_time).unwrap_or(Duration::MAX)
    }
}
