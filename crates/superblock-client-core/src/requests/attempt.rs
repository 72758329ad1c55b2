//! The schedule of a full attempt: three flights of datagrams, and then connections and rarer flights until the timeout.

use std::{collections::BTreeSet, time::Duration};

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, RequestId, Timeouts};
use superblock_wire::datagram::MAXIMUM_DATAGRAM_SIZE;

use super::{Allowance, Carrier, Protocol, RequestTable};
use crate::scheduler::{BUSY_DELAY, SHORT_WAIT};

/// The further wait between connections for a request that has timed out.
const EXPIRED_RETRY_DELAY: Duration = Duration::from_secs(2);

/// The interval of the flights after the third. An overloaded node drops connects, and can still answer those.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// The full attempts at a peer with this many open requests, at this many machines, use [`Allowance::ParallelAttempts`].
const PARALLEL_REQUEST_COUNT: usize = 16;
const PARALLEL_MACHINE_COUNT: usize = 4;

impl RequestTable {
    /// Returns the time at which the last flight of `id` counts as lost.
    pub(crate) fn compute_loss_time(&self, timeouts: &Timeouts, id: RequestId) -> Duration {
        let (entry, timeout) = (&self.entries[&id], self.get_retransmission_timeout());
        // The clock learns that the link was busy only when a packet is complete.
        let packet_time = match entry.is_data_request() && entry.can_repeat() {
            true => timeouts.clock().compute_transfer_time(MAXIMUM_DATAGRAM_SIZE).min(timeout),
            false => Duration::ZERO,
        };
        let has_ended =
            || entry.flight_count == 1 && entry.bodies.values().all(|(_, body)| body.has_last_chunk());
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

    /// Returns the time of the next transmission of `id` by `carrier` in a full attempt.
    pub(crate) fn find_due_time(
        &self,
        timeouts: &Timeouts,
        id: RequestId,
        carrier: Carrier,
    ) -> Option<Duration> {
        let entry = self.entries.get(&id)?;
        match carrier {
            Carrier::Datagram if !entry.uses_datagrams => (self.may_be_offline(entry)
                && !timeouts.has_expired(id))
            .then(|| entry.flight_at + REPEAT_INTERVAL),
            // The timer needs three flights. Beside a connection, they need not wait for each other's replies.
            Carrier::Datagram
                if entry.flight_count < ATTEMPT_DATAGRAM_COUNT && entry.progress_at.is_none() =>
            {
                let interval = self.get_retransmission_timeout() - self.get_spread_allowance();
                Some(match (entry.flight_count, entry.first_attempt_at) {
                    (0, None) => Duration::ZERO,
                    (0, Some(time)) => time + interval,
                    (_, None) => self.compute_loss_time(timeouts, id),
                    (_, Some(_)) => entry.flight_at + interval / 2,
                })
            }
            Carrier::Datagram if entry.progress_at.is_some() => Some(self.compute_loss_time(timeouts, id)),
            Carrier::Datagram => (!timeouts.has_expired(id))
                .then(|| self.compute_loss_time(timeouts, id).max(entry.flight_at + REPEAT_INTERVAL)),
            Carrier::Stream => {
                let needs_stream = !entry.uses_datagrams
                    || entry.has_datagram_failure
                    || entry.flight_count >= ATTEMPT_DATAGRAM_COUNT
                    || entry.first_attempt_at.is_some()
                    || self.has_idle_connection(entry.endpoint);
                let delay = EXPIRED_RETRY_DELAY * u32::from(timeouts.has_expired(id));
                (needs_stream && !entry.has_connection())
                    .then(|| timeouts.get_retry_time(id).saturating_add(delay))
            }
        }
    }

    /// Returns the allowance of a full attempt at `id`.
    pub(crate) fn select_attempt_allowance(&self, id: RequestId) -> Allowance {
        let peer = self.entries[&id].endpoint.peer;
        let requests = self.entries.values().filter(|entry| entry.endpoint.peer == peer);
        let is_parallel = requests.clone().count() >= PARALLEL_REQUEST_COUNT
            && BTreeSet::from_iter(requests.map(|entry| entry.endpoint)).len() >= PARALLEL_MACHINE_COUNT;
        match self.allowance {
            Allowance::Sync if is_parallel => Allowance::ParallelAttempts,
            other => other,
        }
    }

    /// Sends what is due of the full attempt at `id`. Returns the time at which more is due.
    pub(crate) fn send_full_attempt(&mut self, protocol: &mut impl Protocol, id: RequestId) -> Duration {
        let carriers = [Carrier::Stream, Carrier::Datagram, Carrier::Stream];
        for carrier in carriers {
            let timeouts = protocol.timeouts_mut();
            if self.find_due_time(timeouts, id, carrier).is_some_and(|time| time <= timeouts.clock().now()) {
                self.send_with_allowance(protocol, id, carrier, self.select_attempt_allowance(id));
            }
        }
        let timeouts = protocol.timeouts_mut();
        carriers
            .iter()
            .filter_map(|carrier| self.find_due_time(timeouts, id, *carrier))
            .min()
            .unwrap_or(Duration::MAX)
    }
}
