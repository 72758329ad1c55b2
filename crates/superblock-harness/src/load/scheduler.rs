//! Starts clients at their scheduled times, however many are still running.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        mpsc::{Receiver, RecvTimeoutError},
    },
    time::{Duration, Instant},
};

use rand::Rng;
use rand_pcg::Pcg64Mcg;
use superblock_checker::recording::get_unix_micros;
use tokio::{runtime::Handle, sync::Semaphore};

use super::{MAXIMUM_DURATION, client::GroupContext};

/// A change of the load, which takes effect at the time that is sent with it.
pub(super) enum Command {
    SetRate { group: usize, rate: f64 },
    StartBurst { group: usize, count: u64 },
    Stop,
}

/// The Poisson process of one group.
pub(super) struct Arrivals {
    pub context: Arc<GroupContext>,
    pub random: Pcg64Mcg,
    pub rate: f64,
    pub next_time: Instant,
}

impl Arrivals {
    pub(super) fn schedule_after(&mut self, time: Instant) {
        let seconds = -(1.0 - self.random.random::<f64>()).ln() / self.rate;
        self.next_time =
            time + Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX).min(MAXIMUM_DURATION);
    }
}

/// Runs on a thread of its own, so that busy clients cannot delay the schedule.
pub(super) struct Scheduler {
    pub groups: Vec<Arrivals>,
    /// Clients run on them in turn.
    pub runtimes: VecDeque<Handle>,
    /// One permit per client that may run at once.
    pub permits: Arc<Semaphore>,
}

impl Scheduler {
    pub(super) fn run(mut self, commands: &Receiver<(Instant, Command)>) {
        loop {
            let next_time = self.groups.iter().map(|group| group.next_time).min();
            let timeout =
                next_time.map_or(MAXIMUM_DURATION, |time| time.saturating_duration_since(Instant::now()));
            let (time, command) = match commands.recv_timeout(timeout) {
                Ok((time, command)) => (time, Some(command)),
                Err(RecvTimeoutError::Timeout) => (Instant::now(), None),
                Err(RecvTimeoutError::Disconnected) => return,
            };
            for index in 0..self.groups.len() {
                while let next_time = self.groups[index].next_time
                    && next_time <= time
                {
                    self.start_client(index, next_time);
                    self.groups[index].schedule_after(next_time);
                }
            }
            match command {
                Some(Command::SetRate { group, rate }) => {
                    self.groups[group].rate = rate;
                    self.groups[group].schedule_after(time);
                }
                Some(Command::StartBurst { group, count }) => {
                    (0..count).for_each(|_| self.start_client(group, time))
                }
                Some(Command::Stop) => return,
                None => {}
            }
        }
    }

    fn start_client(&mut self, group: usize, scheduled_time: Instant) {
        let scheduled_us = get_unix_micros().saturating_sub(scheduled_time.elapsed().as_micros() as u64);
        let (context, seed) = (self.groups[group].context.clone(), self.groups[group].random.random());
        let Ok(permit) = self.permits.clone().try_acquire_owned() else {
            return context.record_skipped_client(scheduled_us);
        };
        self.runtimes.rotate_left(1);
        self.runtimes[0].spawn(async move {
            context.run_client(scheduled_us, seed).await;
            drop(permit);
        });
    }
}
