//! Progress events of a running sync.

use std::time::Duration;

use tokio::sync::watch;

use super::{Client, peer_list::Source};
use crate::{
    Phase, Progress,
    sync::{Action, ConnectionId, Input, StateMachine, SyncMachine, SyncOutcome},
};

/// Reports the progress of `machine` after each message.
pub(super) struct ProgressMachine<'a> {
    pub(super) client: &'a Client,
    pub(super) machine: SyncMachine,
    pub(super) progress: &'a mut Progress,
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
        self.machine.handle_input(now, input);
        self.progress.received_byte_count += byte_count as u64;
        let answers: Vec<_> = self.machine.list_answers().collect();
        if answers.len() > std::mem::replace(&mut self.progress.answered_peer_count, answers.len()) {
            self.answers.send_replace(answers);
        }
        if byte_count > 0 && self.progress.answered_peer_count > 0 {
            self.progress.phase = Phase::Verifying;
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
