//! When and to whom a node with a backend is hostile.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Whom the adversary answers. The backend answers the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Audience {
    /// The node is honest.
    Nobody,
    /// It is honest to monitors and relays: to their datagrams, and to all connections from 127.0.0.1.
    Clients,
    /// It is hostile to all.
    #[default]
    Everyone,
}

/// The body of `PUT /v1/schedule`. Its times count from that request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// To whom the node is hostile in each turn. Between the turns it is honest.
    pub audience: Audience,
    /// The time before the first turn.
    pub delay: Duration,
    /// The length of a turn.
    pub duration: Duration,
    /// The time from the start of one turn to that of the next.
    pub period: Duration,
}

impl Schedule {
    /// Returns one turn that starts at once and never ends.
    pub fn new(audience: Audience) -> Self {
        Self { audience, delay: Duration::ZERO, duration: Duration::MAX, period: Duration::MAX }
    }

    pub(super) fn find_audience(&self, elapsed: Duration) -> Audience {
        let phase =
            elapsed.checked_sub(self.delay).map(|time| time.as_nanos() % self.period.as_nanos().max(1));
        if phase.is_some_and(|phase| phase < self.duration.as_nanos()) {
            self.audience
        } else {
            Audience::Nobody
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_start_after_the_delay_and_repeat() {
        let [delay, duration, period] = [1, 2, 5].map(Duration::from_secs);
        let schedule = Schedule { audience: Audience::Clients, delay, duration, period };
        let is_hostile =
            |seconds: &u64| schedule.find_audience(Duration::from_secs(*seconds)) == Audience::Clients;
        assert_eq!(Vec::from_iter((0..10).filter(is_hostile)), [1, 2, 6, 7]);
    }
}
