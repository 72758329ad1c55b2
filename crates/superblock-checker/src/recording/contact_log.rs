//! Measures how long each peer of one sync owed a response.
//!
//! Only a connection's time counts against a peer, as in `docs/security.md`. A *wait* lasts from a connect
//! or a request until the last byte of every outstanding response. It continues on the next connection
//! after a reset, and the peer's first completed connect restarts it.

use std::collections::BTreeMap;

use super::{ContactRecord, RecordId};

/// The time after a failed connection that still counts. After it, the client is holding back its retry.
const RETRY_ALLOWANCE_US: u64 = 500_000;

/// A change of one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The client started a connect or sent a request.
    Requested,
    /// The connect completed, and a request is waiting for it.
    Connected,
    /// The connect completed before any request.
    ConnectedIdle,
    /// The connection has no outstanding response, or the client closed it.
    Settled,
    /// The peer or the link refused or ended the connection.
    Reset,
}

#[derive(Default)]
struct Contact {
    record: ContactRecord,
    has_connected: bool,
    /// The connections that owe a response.
    pending_streams: Vec<u32>,
    /// The current wait until `update_us`.
    wait_us: u64,
    update_us: u64,
    /// The wait continues until this time without a pending connection.
    retry_deadline_us: u64,
}

impl Contact {
    fn advance_wait(&mut self, time_us: u64) {
        let end_us =
            if self.pending_streams.is_empty() { time_us.min(self.retry_deadline_us) } else { time_us };
        self.wait_us += end_us.saturating_sub(std::mem::replace(&mut self.update_us, time_us));
        self.record.longest_wait_us = self.record.longest_wait_us.max(self.wait_us);
    }
}

/// The traffic of one sync. `peer` is an index into the load's address book.
#[derive(Default)]
pub struct ContactLog(BTreeMap<usize, Contact>);

impl ContactLog {
    fn advance_contact(&mut self, peer: usize, time_us: u64) -> &mut Contact {
        let contact = self.0.entry(peer).or_insert_with(|| Contact {
            record: ContactRecord {
                peer,
                asked_us: time_us,
                claims: Some(Vec::new()),
                ..ContactRecord::default()
            },
            ..Contact::default()
        });
        contact.advance_wait(time_us);
        contact
    }

    /// Returns whether anything has been recorded about `peer`.
    pub fn has_contact(&self, peer: usize) -> bool {
        self.0.contains_key(&peer)
    }

    /// Returns whether an authentic claim of `peer` has arrived.
    pub fn has_claim(&self, peer: usize) -> bool {
        self.0.get(&peer).is_some_and(|contact| contact.record.answered_us.is_some())
    }

    /// Records a request for a claim that the client sends, even if the link then loses it.
    pub fn record_request(&mut self, peer: usize, time_us: u64) {
        self.advance_contact(peer, time_us);
    }

    /// Records the arrival of the authentic claim `id`, whose nonce or request first left at `request_us`.
    pub fn record_claim(&mut self, peer: usize, id: RecordId, request_us: u64, time_us: u64) {
        let Contact { record, wait_us, .. } = self.advance_contact(peer, time_us);
        if record.answered_us.is_none() {
            // The wait for the claim is no part of a round.
            (record.answered_us, record.longest_wait_us, *wait_us) = (Some(time_us), 0, 0);
            record.has_other_reply = false;
        }
        let [request_us, arrival_us] =
            [request_us, time_us].map(|time_us| time_us.saturating_sub(record.asked_us));
        record.claims.get_or_insert_default().push((id, request_us, arrival_us));
    }

    /// Records the arrival of any message over Noise.
    pub fn record_message(&mut self, peer: usize, time_us: u64) {
        let record = &mut self.advance_contact(peer, time_us).record;
        record.has_other_reply = record.answered_us.is_none();
    }

    /// Records `event` on the connection with the serial number `stream`.
    pub fn record_stream_event(&mut self, peer: usize, stream: u32, event: StreamEvent, time_us: u64) {
        let contact = self.advance_contact(peer, time_us);
        let was_pending = contact.pending_streams.contains(&stream);
        contact.pending_streams.retain(|pending| *pending != stream);
        if matches!(event, StreamEvent::Requested | StreamEvent::Connected) {
            contact.pending_streams.push(stream);
        }
        match event {
            StreamEvent::Requested => {}
            StreamEvent::Connected | StreamEvent::ConnectedIdle => {
                if !std::mem::replace(&mut contact.has_connected, true) {
                    contact.wait_us = 0;
                }
            }
            StreamEvent::Settled => {
                if was_pending && contact.pending_streams.is_empty() {
                    (contact.wait_us, contact.retry_deadline_us) = (0, 0);
                }
            }
            StreamEvent::Reset => {
                contact.record.has_failed = true;
                if was_pending {
                    contact.retry_deadline_us = time_us + RETRY_ALLOWANCE_US;
                }
            }
        }
    }

    /// Returns one record per asked peer. A wait that has not ended counts until `end_us`.
    pub fn finish_contacts(self, end_us: u64) -> Vec<ContactRecord> {
        let finish_contact = |mut contact: Contact| {
            contact.advance_wait(end_us);
            contact.record
        };
        self.0.into_values().map(finish_contact).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::{StreamEvent::*, *};

    /// Returns the longest wait of a 10-second sync. Each event has its time in milliseconds and its stream.
    fn measure_wait_ms(events: &[(u64, u32, StreamEvent)]) -> u64 {
        let mut log = ContactLog::default();
        events
            .iter()
            .for_each(|&(time_ms, stream, event)| log.record_stream_event(0, stream, event, time_ms * 1000));
        log.finish_contacts(10_000_000)[0].longest_wait_us / 1000
    }

    #[test]
    fn only_the_first_completed_connect_restarts_a_wait() {
        let first_round = [(0, 0, Requested), (2600, 0, Connected), (5300, 0, Settled)];
        assert_eq!(measure_wait_ms(&first_round), 2700);
        let second_round = [(6000, 1, Requested), (8000, 1, Connected), (9000, 1, Settled)];
        assert_eq!(measure_wait_ms(&[first_round, second_round].concat()), 3000);
    }

    #[test]
    fn wait_runs_through_resets_but_not_while_the_client_holds_back() {
        assert_eq!(measure_wait_ms(&[(0, 0, Requested), (100, 0, Reset), (300, 1, Requested)]), 10_000);
        assert_eq!(measure_wait_ms(&[(0, 0, Requested), (100, 0, Reset), (9000, 1, Requested)]), 1600);
        assert_eq!(measure_wait_ms(&[(0, 0, Requested), (100, 0, Reset)]), 600);
        assert_eq!(measure_wait_ms(&[(0, 0, Requested), (100, 0, Settled), (200, 0, Reset)]), 100);
    }

    #[test]
    fn wait_for_the_first_claim_is_no_round_and_a_later_claim_ends_none() {
        let mut log = ContactLog::default();
        log.record_request(0, 10);
        log.record_stream_event(0, 0, Requested, 20);
        log.record_claim(0, 7, 10, 900);
        log.record_claim(0, 7, 940, 950);
        let contact = log.finish_contacts(1000).remove(0);
        assert_eq!((contact.answered_us, contact.longest_wait_us), (Some(900), 100));
        assert_eq!(contact.claims.unwrap(), [(7, 0, 890), (7, 930, 940)]);
    }
}
