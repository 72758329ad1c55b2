//! Progress events of a running sync.

use std::time::Duration;

use superblock_wire::{EntryAddress, datagram::DatagramReply};

use super::{Flag, NetworkFailure, NetworkMonitor, Phase, Platform, Progress, Wallet};
use crate::{
    query::QUERY_TIMEOUT,
    requests::HAS_DATAGRAMS,
    sync::{Action, ConnectionId, Input, StateMachine, SyncMachine, SyncOutcome},
};

/// Ends a sync whose list seems dead or superseded, so that the call has time left for a newer list.
pub(super) struct ListFallback {
    pub(super) time: Duration,
    /// The highest version that would not replace the list.
    pub(super) known_version: u64,
    /// Whether the network file has peers that the list lacks.
    pub(super) has_other_peers: bool,
}

impl ListFallback {
    fn is_due(&self, machine: &SyncMachine) -> bool {
        let newer_count = machine.list_answers().filter(|(_, version)| *version > self.known_version).count();
        match 2 * machine.list_answers().count() > machine.count_drawn_peers() {
            true => 2 * newer_count > machine.count_drawn_peers(),
            false => newer_count > 0 || self.has_other_peers,
        }
    }
}

/// How a follower treats a sync that no machine answers.
#[derive(Default)]
pub(super) struct OutageWatch {
    /// The sync ends after so long without an answer.
    pub(super) silence_limit: Option<Duration>,
    /// The machines that have missed a poll since the last sync.
    pub(super) failed_machines: Vec<EntryAddress>,
    /// The sync sets it.
    pub(super) first_answer: Flag,
}

impl OutageWatch {
    /// Returns whether the sync has ended, or will, for a silence that the follower must report at once.
    pub(super) fn is_silent(&self) -> bool {
        self.silence_limit.is_some() && !self.first_answer.is_set()
    }
}

/// Reports the progress of `machine` after each message, and ends it if the call has better use for the time.
pub(super) struct ProgressMachine<'a, P: Platform, M> {
    pub(super) client: &'a Wallet<P>,
    pub(super) machine: &'a mut SyncMachine,
    pub(super) progress: &'a mut Progress,
    pub(super) monitor: M,
    /// Whether any datagram has been answered, such as a probe.
    pub(super) has_reply: &'a mut bool,
    pub(super) list_fallback: ListFallback,
    pub(super) outage_watch: Option<&'a OutageWatch>,
    /// The time of the last input.
    pub(super) now: Duration,
}

impl<P: Platform, M> ProgressMachine<'_, P, M> {
    fn get_silence_limit(&self) -> Option<Duration> {
        self.outage_watch?.silence_limit
    }
}

impl<P: Platform, M: NetworkMonitor> StateMachine for ProgressMachine<'_, P, M> {
    type Outcome = SyncOutcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        self.now = now;
        *self.has_reply = *self.has_reply
            || matches!(input, Input::Datagram(bytes) if HAS_DATAGRAMS && DatagramReply::decode(bytes).is_some());
        let byte_count = match input {
            Input::Datagram(bytes) | Input::Message(_, bytes) => bytes.len(),
            _ => 0,
        };
        let is_silent =
            self.get_silence_limit().is_some_and(|limit| now >= limit && !self.monitor.has_answer());
        if is_silent || (now >= self.list_fallback.time && self.list_fallback.is_due(self.machine)) {
            self.machine.shorten_deadline(now);
        }
        self.machine.handle_input(now, input);
        self.progress.received_byte_count += byte_count as u64;
        self.progress.answered_peer_count = self.machine.list_answers().count();
        let expected_wait = self.machine.get_expected_wait();
        if self.progress.answered_peer_count > 0 || expected_wait.is_some() {
            self.monitor.record_answer();
        }
        if let Some(watch) = self.outage_watch.filter(|_| *self.has_reply || self.monitor.has_answer()) {
            watch.first_answer.set();
        }
        // After a wait, the peers need their usual time.
        if let Some(wait) = expected_wait {
            self.list_fallback.time = self.list_fallback.time.max(now + wait + QUERY_TIMEOUT);
        }
        let previous_wait = std::mem::replace(&mut self.progress.expected_wait, expected_wait);
        // The remaining time of one wait only falls.
        if expected_wait > previous_wait || expected_wait.is_some() != previous_wait.is_some() {
            self.client.report_progress(*self.progress);
        }
        if self.progress.answered_peer_count == 0 {
            let failure = self.monitor.diagnose_early(now);
            // Waiting cannot help until the user signs in. Mere silence can be overload, which ends.
            if failure == Some(NetworkFailure::CaptivePortal) {
                self.machine.shorten_deadline(now);
            }
            if std::mem::replace(&mut self.progress.network_failure, failure) != failure {
                self.client.report_progress(*self.progress);
            }
        } else if byte_count > 0 {
            (self.progress.phase, self.progress.network_failure) = (Phase::Verifying, None);
            self.client.report_progress(*self.progress);
        }
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.machine.poll_action()
    }

    fn poll_timeout(&self) -> Duration {
        let times = self.get_silence_limit().into_iter().chain([self.list_fallback.time]);
        times.filter(|time| self.now < *time).fold(self.machine.poll_timeout(), Duration::min)
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.machine.poll_outcome()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.machine.get_read_limit(connection)
    }
}
