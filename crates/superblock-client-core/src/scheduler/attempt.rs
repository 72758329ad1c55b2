//! The schedule of a full attempt, which [`Timeouts`] requires of a request before it can time out: three flights of
//! datagrams, and then a connection and rarer flights.

use std::time::Duration;

use superblock_verifier::{ATTEMPT_DATAGRAM_COUNT, RequestId, Timeouts};

use crate::requests::{Carrier, RequestTable};

/// The interval of the flights after the third. An overloaded node drops connects, and can still answer those.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the link time of the next transmission of `id` by `carrier`.
pub(crate) fn find_due_time(
    table: &RequestTable,
    timeouts: &Timeouts,
    id: RequestId,
    carrier: Carrier,
) -> Option<Duration> {
    let entry = table.entries().get(&id).filter(|entry| entry.can_repeat())?;
    match carrier {
        Carrier::Datagram if !entry.uses_datagrams => {
            table.may_be_offline(entry).then(|| entry.flight_at + REPEAT_INTERVAL)
        }
        Carrier::Datagram if entry.progress_at.is_some() => Some(table.compute_loss_time(timeouts, id)),
        // Beside a connection, the three flights need not wait for each other's replies.
        Carrier::Datagram if entry.flight_count < ATTEMPT_DATAGRAM_COUNT => {
            let interval = table.get_retransmission_timeout() - table.get_spread_allowance();
            Some(match (entry.flight_count, entry.first_attempt_at) {
                (0, None) => Duration::ZERO,
                (0, Some(time)) => time + interval,
                (_, None) => table.compute_loss_time(timeouts, id),
                (_, Some(_)) => entry.flight_at + interval / 2,
            })
        }
        Carrier::Datagram => {
            Some(table.compute_loss_time(timeouts, id).max(entry.flight_at + REPEAT_INTERVAL))
        }
        Carrier::Stream => {
            let needs_stream = entry.flight_count >= ATTEMPT_DATAGRAM_COUNT
                || entry.first_attempt_at.is_some()
                || table.prefers_stream(entry);
            (needs_stream && !entry.has_connection()).then(|| timeouts.get_retry_time(id))
        }
    }
}
