//! The decoded datagrams that wait for their turn.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use superblock_wire::datagram::{DatagramRequest, MAXIMUM_SIGNED_BATCH_LENGTH};

use super::datagram_socket::ReplyPath;

/// The requests with a valid cookie, or without, that may wait. More would exceed the timeout on any machine.
const LENGTH_LIMIT: usize = 32_768;
/// The number of queues for the requests without a valid cookie. A request's session selects one.
const RANK_COUNT: usize = 64;
/// After this time, the first rank becomes the last.
const ROTATION_INTERVAL: Duration = Duration::from_millis(300);
/// The requests of a turn without a cookie: one signature's worth.
const TURN_LENGTH: usize = MAXIMUM_SIGNED_BATCH_LENGTH;
/// Those of them that are taken from every rank in turn, because a flood can choose the first rank.
const UNRANKED_TURN_LENGTH: usize = TURN_LENGTH / 4;
/// The requests of a turn with a cookie. A sync sends 8 claim requests, and few of these.
const COOKIE_TURN_LENGTH: usize = TURN_LENGTH / 2;

pub(super) struct QueuedRequest {
    pub request: DatagramRequest,
    pub path: ReplyPath,
    pub received_at: Instant,
}

/// Requests with a valid cookie wait apart from the others, so that neither class delays the other.
///
/// A sync needs the claims of 8 nodes, so overloaded nodes that each answered a different part of the
/// syncs would complete almost none. All nodes therefore rank the sessions alike, in an order that rotates
/// with the Unix time. Within a queue the newest request is first, because its client has not repeated it yet.
pub(super) struct DatagramQueue {
    ranks: [VecDeque<QueuedRequest>; RANK_COUNT],
    cookie_requests: VecDeque<QueuedRequest>,
    next_unranked_index: usize,
}

impl Default for DatagramQueue {
    fn default() -> Self {
        Self {
            ranks: std::array::from_fn(|_| VecDeque::new()),
            cookie_requests: VecDeque::new(),
            next_unranked_index: 0,
        }
    }
}

impl DatagramQueue {
    /// Returns false if an older request was dropped for it.
    pub(super) fn push_request(&mut self, request: QueuedRequest, has_valid_cookie: bool) -> bool {
        let tag = request.request.get_tag();
        let (queue, limit) = match has_valid_cookie {
            true => (&mut self.cookie_requests, LENGTH_LIMIT),
            false => (&mut self.ranks[tag.session as usize % RANK_COUNT], LENGTH_LIMIT / RANK_COUNT),
        };
        let has_room = queue.len() < limit;
        queue.pop_front_if(|_| !has_room);
        queue.push_back(request);
        has_room
    }

    /// Drops the requests that have waited for `timeout`, and returns their number.
    pub(super) fn remove_expired(&mut self, now: Instant, timeout: Duration) -> usize {
        let is_expired = |queued: &mut QueuedRequest| now.duration_since(queued.received_at) >= timeout;
        let queues = self.ranks.iter_mut().chain([&mut self.cookie_requests]);
        queues.map(|queue| std::iter::from_fn(|| queue.pop_front_if(is_expired)).count()).sum()
    }

    /// Returns the requests of one turn.
    pub(super) fn take_turn(&mut self, unix_time: Duration) -> Vec<QueuedRequest> {
        let take_newest =
            |queue: &mut VecDeque<_>, count: usize| queue.split_off(queue.len().saturating_sub(count));
        let mut requests = Vec::new();
        for _ in 0..UNRANKED_TURN_LENGTH {
            requests.extend(self.ranks[self.next_unranked_index].pop_back());
            self.next_unranked_index = (self.next_unranked_index + 1) % RANK_COUNT;
        }
        let first_index =
            (unix_time.as_millis() / ROTATION_INTERVAL.as_millis() % RANK_COUNT as u128) as usize;
        for index in (first_index..RANK_COUNT).chain(0..first_index) {
            requests.extend(take_newest(&mut self.ranks[index], TURN_LENGTH - requests.len()));
        }
        requests.extend(take_newest(&mut self.cookie_requests, COOKIE_TURN_LENGTH));
        requests
    }

    /// Returns the number of turns that empty the queue.
    pub(super) fn count_turns(&self) -> usize {
        let ranked_count: usize = self.ranks.iter().map(VecDeque::len).sum();
        ranked_count.div_ceil(TURN_LENGTH).max(self.cookie_requests.len().div_ceil(COOKIE_TURN_LENGTH))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use superblock_wire::datagram::Tag;

    use super::*;

    const TIMEOUT: Duration = Duration::from_millis(250);

    /// Returns the number of requests that displaced none. The client's port is the session.
    fn push_requests(
        queue: &mut DatagramQueue,
        sessions: impl IntoIterator<Item = u16>,
        has_cookie: bool,
        received_at: Instant,
    ) -> usize {
        let push_request = |session: &u16| {
            let tag = Tag { session: (*session).into(), request: 0 };
            let request = DatagramRequest::Claim { tag, nonce: [0; 16], stripe: None };
            let path = ReplyPath { client: ([127, 0, 0, 1], *session).into(), local_ip: None };
            queue.push_request(QueuedRequest { request, path, received_at }, has_cookie)
        };
        sessions.into_iter().filter(push_request).count()
    }

    fn take_sessions(queue: &mut DatagramQueue, turn_count: usize, unix_time: Duration) -> BTreeSet<u16> {
        (0..turn_count)
            .flat_map(|_| queue.take_turn(unix_time))
            .map(|queued| queued.path.client.port())
            .collect()
    }

    #[test]
    fn a_full_queue_of_one_class_does_not_delay_the_other() {
        for has_cookie in [false, true] {
            let (mut queue, now) = (DatagramQueue::default(), Instant::now());
            assert_eq!(push_requests(&mut queue, 16..=u16::MAX, !has_cookie, now), LENGTH_LIMIT);
            assert_eq!(push_requests(&mut queue, 0..16, has_cookie, now), 16);
            assert_eq!(take_sessions(&mut queue, 1, Duration::ZERO).range(0..16).count(), 16);
        }
    }

    #[test]
    fn requests_are_dropped_at_the_timeout() {
        let (mut queue, start) = (DatagramQueue::default(), Instant::now());
        push_requests(&mut queue, 0..100, false, start);
        push_requests(&mut queue, 100..103, false, start + TIMEOUT / 2);
        assert_eq!(queue.remove_expired(start + TIMEOUT, TIMEOUT), 100);
        assert_eq!(
            (take_sessions(&mut queue, 1, Duration::ZERO), queue.count_turns()),
            ([100, 101, 102].into(), 0)
        );
    }

    #[test]
    fn overloaded_nodes_answer_mostly_the_same_sessions_at_one_time() {
        let list_answered = |is_reversed: bool, unix_time| {
            let mut queue = DatagramQueue::default();
            let sessions = (0..2048).map(|index| if is_reversed { 2047 - index } else { index });
            push_requests(&mut queue, sessions, false, Instant::now());
            take_sessions(&mut queue, 16, unix_time)
        };
        let answered = list_answered(false, Duration::ZERO);
        assert_eq!(answered.len(), 512);
        assert!(answered.intersection(&list_answered(true, Duration::ZERO)).count() >= 384);
        assert_eq!(answered.intersection(&list_answered(true, 32 * ROTATION_INTERVAL)).count() / 64, 0);
    }

    #[test]
    fn a_flood_of_the_first_rank_leaves_every_other_a_share() {
        let (mut queue, now) = (DatagramQueue::default(), Instant::now());
        push_requests(&mut queue, [0; 512].into_iter().chain(1..64), false, now);
        assert_eq!(take_sessions(&mut queue, 8, Duration::ZERO).len(), RANK_COUNT);
    }
}
