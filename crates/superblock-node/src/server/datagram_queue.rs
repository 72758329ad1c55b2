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

/// The queues of the requests without a valid cookie. A request's session selects one.
const RANK_COUNT: usize = 64;
/// After this time, the first rank becomes the last.
const ROTATION_INTERVAL: Duration = Duration::from_millis(300);

/// Requests with a valid cookie wait apart from the others, so that neither class delays the other.
///
/// A sync needs the claims of 8 nodes, so overloaded nodes that each answered another part of the syncs would
/// complete almost none. They therefore all rank the sessions alike, in an order that rotates with the Unix time.
pub(super) struct DatagramQueue {
    /// By rank, and then the one for cookies.
    queues: [VecDeque<QueuedRequest>; RANK_COUNT + 1],
}

impl Default for DatagramQueue {
    fn default() -> Self {
        Self { queues: std::array::from_fn(|_| VecDeque::new()) }
    }
}

impl DatagramQueue {
    /// Returns false if the request was dropped.
    pub(super) fn push_request(&mut self, request: QueuedRequest, has_valid_cookie: bool) -> bool {
        let (DatagramRequest::Claim { tag, .. } | DatagramRequest::Data { tag, .. }) = request.request;
        let (index, limit) = match has_valid_cookie {
            true => (RANK_COUNT, LENGTH_LIMIT),
            false if super::read_switch!("RANK", 1) == 0 => (0, LENGTH_LIMIT),
            false => (tag.session as usize % RANK_COUNT, LENGTH_LIMIT / RANK_COUNT),
        };
        let has_room = self.queues[index].len() < limit;
        self.queues[index].extend(has_room.then_some(request));
        has_room
    }

    /// Returns the requests of one turn, and the number of those that were dropped for their age.
    pub(super) fn take_turn(
        &mut self,
        now: Instant,
        unix_time: Duration,
        timeout: Duration,
    ) -> (Vec<QueuedRequest>, Vec<QueuedRequest>) {
        let (mut requests, mut expired) = (Vec::new(), Vec::new());
        let first_rank = (unix_time.as_millis() / ROTATION_INTERVAL.as_millis()) as usize % RANK_COUNT;
        for index in
            [RANK_COUNT].into_iter().chain((0..RANK_COUNT).map(|offset| (first_rank + offset) % RANK_COUNT))
        {
            let queue = &mut self.queues[index];
            expired.extend(std::iter::from_fn(|| {
                queue.pop_front_if(|queued| now.duration_since(queued.received_at) >= timeout)
            }));
        }
        let mut fill_turn = |index: usize, length: usize| {
            let queue = &mut self.queues[index];
            let count = length.saturating_sub(requests.len()).min(queue.len());
            let start = if super::read_switch!("LIFO", 1) == 1 { queue.len() - count } else { 0 };
            requests.extend(queue.drain(start..start + count));
        };
        let turn_length = super::read_switch!("TURN", 32) as usize;
        (0..RANK_COUNT).for_each(|offset| fill_turn((first_rank + offset) % RANK_COUNT, turn_length));
        fill_turn(RANK_COUNT, turn_length * 3 / 2);
        (requests, expired)
    }

    /// Returns the number of turns that empty the queue.
    pub(super) fn count_turns(&self) -> usize {
        let lengths =
            [self.queues[..RANK_COUNT].iter().map(VecDeque::len).sum(), self.queues[RANK_COUNT].len()];
        lengths.iter().zip(TURN_LENGTHS).map(|(count, length)| count.div_ceil(length)).max().unwrap_or(0)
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
