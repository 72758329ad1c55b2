//! The decoded datagrams that wait for their turn.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use superblock_wire::datagram::{DatagramRequest, MAXIMUM_SIGNED_BATCH_LENGTH};

use super::datagram_socket::ReplyPath;

/// Per class. More would exceed the timeout on any machine.
const LENGTH_LIMIT: usize = 32_768;
/// The requests of each class in one turn. A sync sends 8 claim requests, and few with a cookie.
const TURN_LENGTHS: [usize; 2] = [MAXIMUM_SIGNED_BATCH_LENGTH, MAXIMUM_SIGNED_BATCH_LENGTH / 2];

pub(super) struct QueuedRequest {
    pub request: DatagramRequest,
    pub path: ReplyPath,
    pub received_at: Instant,
}

/// Requests with a valid cookie wait apart from the others, so that neither class delays the other.
#[derive(Default)]
pub(super) struct DatagramQueue([VecDeque<QueuedRequest>; 2]);

impl DatagramQueue {
    /// Returns false if the request was dropped.
    pub(super) fn push_request(&mut self, request: QueuedRequest, has_valid_cookie: bool) -> bool {
        let queue = &mut self.0[usize::from(has_valid_cookie)];
        let has_room = queue.len() < LENGTH_LIMIT;
        queue.extend(has_room.then_some(request));
        has_room
    }

    /// Returns the requests of one turn, and the number of those that were dropped for their age.
    pub(super) fn take_turn(&mut self, now: Instant, timeout: Duration) -> (Vec<QueuedRequest>, usize) {
        let (mut requests, mut dropped_count) = (Vec::new(), 0);
        for (queue, turn_length) in self.0.iter_mut().zip(TURN_LENGTHS) {
            let expired_count =
                queue.partition_point(|queued| now.duration_since(queued.received_at) >= timeout);
            dropped_count += queue.drain(..expired_count).count();
            requests.extend(queue.drain(..turn_length.min(queue.len())));
        }
        (requests, dropped_count)
    }

    /// Returns the number of turns that empty the queue.
    pub(super) fn count_turns(&self) -> usize {
        self.0.iter().zip(TURN_LENGTHS).map(|(queue, length)| queue.len().div_ceil(length)).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use superblock_wire::datagram::Tag;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(250);

    /// The client's port tells whether a request has a cookie.
    fn push_requests(
        queue: &mut DatagramQueue,
        count: usize,
        has_cookie: bool,
        received_at: Instant,
    ) -> usize {
        let request = DatagramRequest::Claim { tag: Tag::default(), nonce: [0; 16], stripe: None };
        let path = ReplyPath { client: ([127, 0, 0, 1], has_cookie.into()).into(), local_ip: None };
        (0..count)
            .filter(|_| queue.push_request(QueuedRequest { request, path, received_at }, has_cookie))
            .count()
    }

    #[test]
    fn a_full_queue_of_one_class_does_not_delay_the_other() {
        for has_cookie in [false, true] {
            let (mut queue, now) = (DatagramQueue::default(), Instant::now());
            assert_eq!(push_requests(&mut queue, 2 * LENGTH_LIMIT, !has_cookie, now), LENGTH_LIMIT);
            assert_eq!(push_requests(&mut queue, 16, has_cookie, now), 16);
            let (requests, _) = queue.take_turn(now, TIMEOUT);
            let ports = requests.iter().map(|queued| queued.path.client.port());
            assert_eq!(ports.filter(|port| *port == u16::from(has_cookie)).count(), 16);
        }
    }

    #[test]
    fn requests_are_dropped_at_the_timeout() {
        let (mut queue, start) = (DatagramQueue::default(), Instant::now());
        push_requests(&mut queue, 100, false, start);
        push_requests(&mut queue, 3, false, start + TIMEOUT / 2);
        let (requests, dropped_count) = queue.take_turn(start + TIMEOUT, TIMEOUT);
        assert_eq!((requests.len(), dropped_count, queue.count_turns()), (3, 100, 0));
    }
}
