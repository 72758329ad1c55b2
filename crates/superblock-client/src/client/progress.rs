//! Progress events of a running sync.

use std::time::Duration;

use superblock_client_core::sync::{
    Action, ConnectionId, Endpoint, Input, StateMachine, SyncMachine, SyncOutcome,
};
use tokio::sync::watch;

use super::{Client, peer_list::Source};
use crate::{NetworkFailure, Phase, Progress, io::NetworkMonitor};

/// Ends a sync whose list seems dead, so that the call has time left for a newer list.
pub(super) struct ListFallback {
    pub(super) time: Duration,
    pub(super) list_version: u64,
    /// Whether the network file has peers that the list lacks.
    pub(super) has_other_peers: bool,
}

impl ListFallback {
    fn is_due(&self, now: Duration, machine: &SyncMachine) -> bool {
        now >= self.time
            && 2 * machine.list_answers().count() <= machine.count_drawn_peers()
            && (self.has_other_peers
                || machine.list_answers().any(|(_, version)| version > self.list_version))
    }
}

/// Reports the progress of `machine` after each message, and ends it if the call has better use for the time.
pub(super) struct ProgressMachine<'a> {
    pub(super) client: &'a Client,
    pub(super) machine: &'a mut SyncMachine,
    pub(super) progress: &'a mut Progress,
    pub(super) monitor: NetworkMonitor,
    pub(super) list_fallback: ListFallback,
    pub(super) silence_limit: Option<Duration>,
    /// Receives the peers that have answered.
    pub(super) answers: watch::Sender<Vec<Source>>,
}

impl StateMachine for ProgressMachine<'_> {
    type Outcome = SyncOutcome;

    fn handle_input(&mut self, now: Duration, input: Input<'_>) {
        let byte_count = match input {
            Input::Datagram(bytes) | Input::Message(_, bytes) => bytes.len(),
            _ => 0,
        };
        let is_silent =
            self.progress.answered_peer_count == 0 && self.silence_limit.is_some_and(|limit| now >= limit);
        if is_silent || self.list_fallback.is_due(now, self.machine) {
            self.machine.shorten_deadline(now);
        }
        self.machine.handle_input(now, input);
        self.progress.received_byte_count += byte_count as u64;
        // The receiver has its own session, which lacks the replicas that this session's lookups have added.
        let answers = Vec::from_iter(self.machine.list_answers().map(|(endpoint, version)| {
            let is_listed =
                endpoint.replica < self.machine.evidence().peers()[endpoint.peer].candidate.replica_count;
            (if is_listed { endpoint } else { Endpoint { replica: 0, ..endpoint } }, version)
        }));
        if answers.len() > std::mem::replace(&mut self.progress.answered_peer_count, answers.len()) {
            self.answers.send_replace(answers);
            self.monitor.record_answer();
        }
        let expected_wait = self.machine.get_expected_wait();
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
        self.machine.poll_timeout()
    }

    fn poll_outcome(&mut self) -> Option<SyncOutcome> {
        self.machine.poll_outcome()
    }

    fn get_read_limit(&self, connection: ConnectionId) -> usize {
        self.machine.get_read_limit(connection)
    }
}
