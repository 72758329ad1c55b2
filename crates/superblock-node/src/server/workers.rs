//! The loops that read the UDP socket and run the scheduler's jobs.
//!
//! One worker does everything, and wakes another only for a backlog, because waking a thread costs as
//! much as several claims. Jobs read the chain from the page cache. Once one has waited for the disk,
//! admitted jobs move to disk threads, so that they cannot hold up claims and handshakes. During that first wait, the
//! [standby](super::standby) serves those.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use cpu_time::ThreadTime;
use nix::sys::resource::{UsageWho, getrusage};
use tokio::{
    runtime::Handle,
    sync::Semaphore,
    task::{coop::unconstrained, yield_now},
    time::{sleep_until, timeout},
};

use super::{
    Server,
    datagrams::DatagramService,
    metrics::Event,
    scheduler::Class,
    starvation::{StarvationMonitor, TURN_DURATION},
};
use crate::priority::lower_thread_priority;

/// The least time from a turn that empties the socket until the next. An idle node answers at once, and
/// a busy one gathers many claims for each wake-up and signature.
const TURN_INTERVAL: Duration = Duration::from_millis(2);
/// More threads than cores keep a disk busy while the page cache is cold.
pub(super) const DISK_THREADS_PER_CORE: usize = 4;
/// How long admitted jobs stay on the disk threads after one has waited for the disk. They lose their priority there,
/// so one stray page fault must not keep them.
const FIRST_COLD_DURATION: Duration = Duration::from_millis(50);
/// That time doubles with each wait that follows its end within this interval.
const REPEATED_WAIT_INTERVAL: Duration = Duration::from_millis(250);
const LONGEST_COLD_DURATION: Duration = Duration::from_secs(30);

thread_local! {
    /// At this nice value, the disk threads of one core together weigh as much as its worker.
    static LOWERED_PRIORITY: () = lower_thread_priority(6);
}

/// Decides from page faults whether the chain is being read from the disk.
#[derive(Default)]
pub(super) struct DiskMonitor {
    cold_duration: Duration,
    major_fault_count: i64,
    cold_until: Option<Instant>,
}

impl DiskMonitor {
    pub(super) fn new() -> Self {
        Self { major_fault_count: count_major_faults(), ..Self::default() }
    }

    /// Returns whether the turn waited for the disk.
    fn record_long_turn(&mut self, major_fault_count: i64, now: Instant) -> bool {
        let has_waited =
            std::mem::replace(&mut self.major_fault_count, major_fault_count) != major_fault_count;
        if has_waited {
            self.cold_duration = match self.cold_until.is_some_and(|time| now < time + REPEATED_WAIT_INTERVAL)
            {
                true => LONGEST_COLD_DURATION.min(2 * self.cold_duration),
                false => FIRST_COLD_DURATION,
            };
            self.cold_until = Some(now + self.cold_duration);
        }
        has_waited
    }

    fn is_cold(&self, now: Instant) -> bool {
        self.cold_until.is_some_and(|time| now < time)
    }
}

#[allow(clippy::useless_conversion, reason = "the count has 32 bits on some targets")]
fn count_major_faults() -> i64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.major_page_faults().into())
}

impl Server {
    /// Returns whether admitted jobs run on the disk threads, where they can wait for as long as the disk does.
    pub(super) fn is_disk_slow(&self, now: Instant) -> bool {
        self.stalls.is_stalled() || self.disk.lock().is_cold(now)
    }
}

pub(super) struct Workers {
    service: DatagramService,
    disk_threads: Arc<Semaphore>,
    /// The server's runtime, which has the disk threads.
    runtime: Handle,
}

impl Workers {
    pub(super) fn new(service: DatagramService, core_count: usize) -> Arc<Self> {
        let disk_threads = Arc::new(Semaphore::new(DISK_THREADS_PER_CORE * core_count));
        Arc::new(Self { service, disk_threads, runtime: Handle::current() })
    }

    /// Returns workers for another `service` of the same server, which share the disk threads.
    pub(super) fn create_standby(&self, service: DatagramService) -> Arc<Self> {
        Arc::new(Self { service, disk_threads: self.disk_threads.clone(), runtime: self.runtime.clone() })
    }

    /// Runs jobs of `classes` for one turn. Returns false if it ended early.
    fn run_jobs(&self, classes: &[Class], monitor: &StarvationMonitor) -> bool {
        let (service, start_time, start_cpu_time) = (&self.service, Instant::now(), ThreadTime::now());
        while monitor.continue_turn(start_time, Instant::now(), || start_cpu_time.elapsed()) {
            // On a full link the backlog must form in the scheduler too, where it is fair.
            if service.socket.flush_full_batch().is_pending() {
                return false;
            }
            if !service.server.scheduler.run_next(classes, |job| service.run_job(job)) {
                return false;
            }
        }
        if start_time.elapsed() > 2 * TURN_DURATION {
            let has_waited =
                service.server.disk.lock().record_long_turn(count_major_faults(), Instant::now());
            service.server.metrics.record_events(Event::DiskWait, has_waited.into());
        }
        true
    }

    fn start_disk_threads(self: &Arc<Self>) {
        for _ in 0..DISK_THREADS_PER_CORE {
            if self.service.server.scheduler.has_job(&[Class::Admitted])
                && let Ok(permit) = self.disk_threads.clone().try_acquire_owned()
            {
                let workers = self.clone();
                self.runtime.spawn_blocking(move || {
                    LOWERED_PRIORITY.with(|_| {});
                    // A wait for the disk is no starvation of the server.
                    let monitor = StarvationMonitor::default();
                    while workers.run_jobs(&[Class::Admitted], &monitor)
                        && workers.service.socket.flush_datagrams().is_ready()
                        && workers.service.server.is_disk_slow(Instant::now())
                    {}
                    drop(permit);
                    let scheduler = &workers.service.server.scheduler;
                    if workers.service.socket.flush_datagrams().is_pending()
                        || scheduler.has_job(&[Class::Admitted])
                    {
                        scheduler.wake_worker();
                    }
                });
            }
        }
    }

    /// Runs the worker at `index`, or the standby. Only that and the first worker wait for the UDP socket.
    pub(super) async fn run_worker(self: Arc<Self>, index: Option<usize>) {
        let DatagramService { server, socket, .. } = &self.service;
        // Turns are limited by time, and the runtime's own budget would suspend a job in the middle.
        unconstrained(async {
            loop {
                let start_time = Instant::now();
                let is_cold = index.is_none() || server.is_disk_slow(start_time);
                let classes: &[Class] = if index.is_none() || server.stalls.is_stalled() {
                    // The relay may be blocked too, so wallets must find another entry.
                    &[Class::Claim, Class::RepeatedClaim, Class::Handshake]
                } else if is_cold {
                    &[Class::Claim, Class::RepeatedClaim, Class::Hello, Class::Handshake]
                } else {
                    &Class::ALL
                };
                let has_unread = self.service.receive_datagrams(start_time);
                server.socket_load.record_turn(has_unread);
                let run_turn = || _ = self.run_jobs(classes, &server.starvation);
                match index {
                    Some(index) => server.stalls.watch_turn(index, run_turn),
                    None => run_turn(),
                }
                let has_backlog = server.scheduler.end_turn(classes);
                if socket.flush_datagrams().is_pending() {
                    timeout(TURN_INTERVAL, socket.wait_until_writable()).await.ok();
                    yield_now().await;
                    continue;
                }
                if is_cold {
                    self.start_disk_threads();
                }
                if has_backlog || has_unread {
                    server.scheduler.wake_worker();
                    // The first yield polls the sockets, but resumes this task before those that the poll has woken.
                    yield_now().await;
                    yield_now().await;
                    continue;
                }
                let next_datagram = async {
                    sleep_until((start_time + TURN_INTERVAL).into()).await;
                    socket.wait_until_readable().await;
                };
                tokio::select! {
                    () = server.scheduler.wait_for_wake() => {}
                    () = next_datagram, if index.unwrap_or(0) == 0 => {}
                }
            }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_turn_with_a_new_major_fault_moves_jobs_to_the_disk_threads() {
        let (mut monitor, now) =
            (DiskMonitor { major_fault_count: 5, ..DiskMonitor::default() }, Instant::now());
        monitor.record_long_turn(5, now);
        assert!(!monitor.is_cold(now));
        monitor.record_long_turn(6, now);
        monitor.record_long_turn(6, now + FIRST_COLD_DURATION / 2);
        assert_eq!(
            [FIRST_COLD_DURATION / 2, FIRST_COLD_DURATION].map(|age| monitor.is_cold(now + age)),
            [true, false]
        );
    }

    #[test]
    fn only_repeated_waits_keep_jobs_on_the_disk_threads() {
        for (interval, expected) in [
            (REPEATED_WAIT_INTERVAL, LONGEST_COLD_DURATION),
            (2 * REPEATED_WAIT_INTERVAL, FIRST_COLD_DURATION),
        ] {
            let (mut monitor, now) = (DiskMonitor::default(), Instant::now());
            for count in 1..=20 {
                monitor.record_long_turn(count.into(), now + interval * count);
            }
            assert_eq!(monitor.cold_until, Some(now + 20 * interval + expected));
        }
    }
}
