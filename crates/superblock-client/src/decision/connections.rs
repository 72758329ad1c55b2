//! Connections, timeouts, retries and replacements.

use std::time::Duration;

use superblock_wire::{Request, encode, message::UPDATE_HEADER_LIMIT};

use super::{
    Action, ConnectionId, SyncMachine,
    peer::{Job, Peer, PeerState, PendingRequest},
    responses::WrongReply,
};

/// The limit on contacted peers, as a multiple of `peer_count`.
const CONTACT_LIMIT_FACTOR: usize = 4;
/// A peer with this many failures is not contacted again.
const FAILURE_LIMIT: u32 = 3;
/// A peer that has changed its tip this often gets fewer reconnects.
const TIP_CHANGE_LIMIT: u32 = 2;
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LAST_BACKOFF: Duration = Duration::from_secs(1);

/// Returns the time to wait before `peer` is reconnected.
pub(super) fn compute_backoff(peer: &Peer) -> Duration {
    match peer.failure_count {
        0 => Duration::ZERO,
        1 => FIRST_BACKOFF,
        _ => LAST_BACKOFF,
    }
}

impl SyncMachine {
    pub(super) fn get_connection(&self, index: usize) -> ConnectionId {
        ConnectionId { peer: index, generation: self.peers[index].generation }
    }

    pub(super) fn connect_peer(&mut self, index: usize) {
        let is_first_connection =
            index == self.options.early_peer.unwrap_or(0) && self.peers[index].generation == 0;
        let stored_height =
            self.get_stored_height().filter(|_| is_first_connection && self.options.requests_update_first);
        let peer = &mut self.peers[index];
        peer.state = PeerState::Connected;
        peer.generation += 1;
        peer.has_handshake = false;
        // A returning phone's early stream has opened during its admission.
        peer.needs_stream = stored_height.is_none() || self.options.early_peer.is_none();
        let request = stored_height.map_or(Request::Claim, |stored_height| Request::Update { stored_height });
        self.actions.push_back(Action::Connect {
            connection: self.get_connection(index),
            peer: index,
            request: encode(&request),
        });
        self.expect_response(index, Job::Claim, 1);
        if stored_height.is_some() {
            self.expect_response(index, Job::Proof, UPDATE_HEADER_LIMIT);
            self.expect_response(index, Job::Ancestry, 0);
        }
    }

    /// After a wrong reply, the tip's other claimants may fail in turn. Their streams open together,
    /// so that each costs one round trip. Honest peers never cause this.
    pub(super) fn prepare_streams(&mut self) {
        for index in 0..self.peers.len() {
            let peer = &mut self.peers[index];
            let has_wrong_reply = peer.claim.is_some_and(|(tip, _)| self.tips[tip].has_wrong_reply);
            if has_wrong_reply
                && peer.needs_stream
                && peer.state == PeerState::Connected
                && peer.pending.is_empty()
            {
                peer.needs_stream = false;
                self.actions.push_back(Action::PrepareStream { connection: self.get_connection(index) });
            }
        }
    }

    /// Closes the peer's connection, if it has one, and puts the peer in `state`.
    pub(super) fn disconnect_peer(&mut self, index: usize, state: PeerState) {
        if self.peers[index].state == PeerState::Connected {
            self.actions.push_back(Action::Close { connection: self.get_connection(index) });
        }
        self.peers[index].pending.clear();
        self.peers[index].state = state;
    }

    /// A wrong reply eliminates the peer. Its tip stands for as long as another peer claims it.
    pub(super) fn eliminate_peer(&mut self, index: usize, error: &WrongReply) {
        if let Some((tip, _)) = self.peers[index].claim {
            self.tips[tip].has_wrong_reply = true;
        }
        self.disconnect_peer(index, PeerState::Eliminated(error.to_string()));
    }

    /// Eliminates all claimants of a tip whose own commitments contradict each other.
    pub(super) fn eliminate_claimants(&mut self, tip: usize, error: &WrongReply) {
        for index in 0..self.peers.len() {
            if self.peers[index].claim.is_some_and(|(claimed_tip, _)| claimed_tip == tip)
                && !matches!(self.peers[index].state, PeerState::Eliminated(_))
            {
                self.eliminate_peer(index, error);
            }
        }
    }

    /// A peer that has claimed is retried twice and another peer once, before it counts as silent.
    pub(super) fn fail_connection(&mut self, index: usize, is_oversized: bool) {
        let (now, reconnects_at_once) = (self.clock.now(), self.reconnects_at_once());
        let peer = &mut self.peers[index];
        let has_new_claim_left = peer.tip_change_count < TIP_CHANGE_LIMIT;
        // Others can stall a sync until an honest node's idle timeout, so that close never counts.
        let is_idle_timeout = now.saturating_sub(peer.answered_at) >= self.options.request_timeout;
        let is_free = is_idle_timeout || (peer.generation < 2 * FAILURE_LIMIT && has_new_claim_left);
        if peer.pending.is_empty() && is_free {
            return self.disconnect_peer(index, PeerState::Idle);
        }
        peer.was_late = true;
        peer.failure_count += 1;
        // Every peer gets one retry, because a request can cross an honest node's idle close.
        let retry_limit = if peer.claim.is_some() && has_new_claim_left { FAILURE_LIMIT - 1 } else { 1 };
        let state = match peer.failure_count <= retry_limit {
            true if reconnects_at_once || peer.claim.is_none() => {
                PeerState::Backoff(now + compute_backoff(peer))
            }
            true => PeerState::Idle,
            false if is_oversized => PeerState::Silent("its messages were larger than requested"),
            false => PeerState::Silent("its connections failed"),
        };
        self.disconnect_peer(index, state);
    }

    /// Returns the time at which the oldest request to `peer` times out.
    fn find_expiry(&self, peer: &Peer) -> Option<Duration> {
        let request = peer.pending.front()?;
        let timeout =
            if peer.has_handshake { self.options.request_timeout } else { self.options.claim_timeout };
        let earliest_start =
            if request.job == Job::Claim { self.options.datagram_allowance } else { Duration::ZERO };
        let start = request.sent_at.max(peer.answered_at).max(earliest_start);
        Some(start.saturating_add(self.clock.scale_timeout(timeout)))
    }

    pub(super) fn get_hedge_time(&self, request: &PendingRequest) -> Duration {
        request.sent_at.saturating_add(self.clock.scale_hedge_delay(self.options.hedge_delay))
    }

    pub(super) fn is_late(&self, request: &PendingRequest) -> bool {
        self.get_hedge_time(request) <= self.clock.now()
    }

    /// Returns the next time at which a request becomes late or expires, or a backoff ends.
    pub(super) fn find_next_timer(&self) -> Option<Duration> {
        let timers = self.peers.iter().flat_map(|peer| {
            let backoff_end = if let PeerState::Backoff(time) = peer.state { Some(time) } else { None };
            let expiry = self.find_expiry(peer);
            let hedge_times = peer.pending.iter().map(|request| self.get_hedge_time(request));
            hedge_times.filter(|time| *time > self.clock.now()).chain(expiry).chain(backoff_end)
        });
        timers.min()
    }

    /// At the deadline, peers that are being retried are given up. A peer within its first
    /// timeout stays awaited, and so prevents a decision.
    pub(super) fn expire_requests(&mut self, is_past_deadline: bool) {
        for index in 0..self.peers.len() {
            let peer = &self.peers[index];
            let is_abandoned = is_past_deadline && peer.failure_count > 0 && peer.is_awaited();
            let is_late = peer.pending.front().is_some_and(|request| self.is_late(request));
            let is_expired = self.find_expiry(peer).is_some_and(|expiry| expiry <= self.clock.now());
            self.peers[index].was_late |= is_late;
            if is_expired || is_abandoned {
                self.peers[index].failure_count += FAILURE_LIMIT - 1;
                self.disconnect_peer(index, PeerState::Silent("it timed out"));
            }
        }
    }

    /// Keeps `peer_count` responsive peers: from the candidates first, then by retrying silent ones.
    pub(super) fn contact_peers(&mut self) {
        let peer_count = self.options.peer_count;
        let is_responsive = |peer: &&Peer| {
            let has_answered = peer.failure_count == 0 && peer.claim.is_some() && peer.pending.is_empty();
            let is_eliminated = matches!(peer.state, PeerState::Eliminated(_));
            peer.is_completing() && (!peer.was_late || has_answered || is_eliminated)
        };
        let missing_count = peer_count.saturating_sub(self.peers.iter().filter(is_responsive).count());
        let contact_count = match missing_count {
            _ if self.peers.is_empty() => missing_count,
            0 => 0,
            // One overloaded prover must not overload the others.
            1 if self.peers.len() == peer_count => 1,
            // Replacements can be silent too, and each further wave delays the decision.
            _ => 2 * missing_count + 1,
        };
        let contact_limit = self.candidate_count.min(peer_count.saturating_mul(CONTACT_LIMIT_FACTOR));
        for index in self.peers.len()..contact_limit.min(self.peers.len() + contact_count) {
            self.peers.push(Peer::new());
            self.connect_peer(index);
        }
        let needs_retries = self.peers.iter().filter(|peer| peer.is_completing()).count() < peer_count;
        let now = self.clock.now();
        for index in 0..self.peers.len() {
            let peer = &mut self.peers[index];
            match peer.state {
                PeerState::Backoff(time) if time <= now => self.connect_peer(index),
                PeerState::Silent(_) if needs_retries && peer.failure_count < FAILURE_LIMIT => {
                    peer.state = PeerState::Backoff(now + LAST_BACKOFF);
                }
                _ => {}
            }
        }
    }
}
