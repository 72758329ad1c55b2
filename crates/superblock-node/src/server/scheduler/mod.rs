//! The one order of all client work, on UDP and TCP.
//!
//! A job is a datagram, a deferred reply, or one poll of a connection's future. Its source is charged the CPU time that
//! it took, system calls included. `journal/node-scheduler.md` compares the alternatives.

mod fair_queue;
mod queues;
mod task;

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use cpu_time::ThreadTime;
use parking_lot::Mutex;
use superblock_wire::datagram::{DatagramRequest, Tag};
use tokio::sync::Notify;

pub(super) use self::{
    fair_queue::JobCounts,
    queues::Class,
    task::{Promotion, end_job, start_job_after},
};
use self::{queues::ClassQueues, task::ConnectionTask};
use super::{
    ServerLimits, ServerMetrics, admission::Admission, datagram_socket::ReplyPath, metrics::DatagramOutcome,
};

/// The charge for putting a relay request into a batch. Measuring it would cost as much again.
const RELAY_REQUEST_COST: Duration = Duration::from_micros(2);

/// A datagram with a cookie may wait this much longer than a claim request. Dropping it wastes the earlier answers.
const ADMITTED_TIMEOUT_FACTOR: u32 = 4;
/// The same for a call's first hello. Even a late reply ends its repeats.
const HELLO_TIMEOUT_FACTOR: u32 = 8;
/// The same for a repeated claim request. Its phone sends the next one a second later.
const REPEATED_TIMEOUT_FACTOR: u32 = 4;

/// A request with the path of its replies.
pub(super) type Datagram = (DatagramRequest, ReplyPath);

/// The reply to a datagram that has waited for other nodes.
pub(super) struct DeferredReply {
    pub tag: Tag,
    pub path: ReplyPath,
    pub build_body: Box<dyn FnOnce() -> Vec<u8> + Send>,
}

/// A job that needs the UDP socket.
pub(super) enum DatagramJob {
    Requests(Class, Vec<Datagram>),
    Reply(DeferredReply),
}

enum Work {
    Reply(DeferredReply),
    Datagram(Datagram),
    Connection(Arc<ConnectionTask>),
}

struct Job {
    work: Work,
    source: IpAddr,
    queued_at: Instant,
    timeout: Duration,
}

impl Job {
    fn is_expired(&self, now: Instant) -> bool {
        now.saturating_duration_since(self.queued_at) >= self.timeout
    }
}

#[derive(Default)]
struct State {
    queues: ClassQueues<Job>,
    /// Whether a worker will look at the queues again before it sleeps.
    has_active_worker: bool,
}

pub(super) struct Scheduler {
    state: Mutex<State>,
    wake_requests: Notify,
    limits: ServerLimits,
    metrics: ServerMetrics,
    admission: Arc<Admission>,
}

impl Scheduler {
    pub(super) fn new(limits: ServerLimits, metrics: ServerMetrics, admission: Arc<Admission>) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), wake_requests: Notify::new(), limits, metrics, admission })
    }

    /// Closes the connections among `jobs`, and returns the number of datagrams. Those get no reply.
    fn drop_jobs(&self, jobs: impl IntoIterator<Item = Job>, now: Instant) -> usize {
        let mut datagram_count = 0;
        for job in jobs {
            match job.work {
                Work::Datagram(_) | Work::Reply(_) => {
                    datagram_count += 1;
                    self.admission.record_drop(now, job.source);
                }
                Work::Connection(task) => task.report_overload(),
            }
        }
        datagram_count
    }

    fn record_drops(&self, datagram_count: usize) {
        self.metrics.record_datagrams(DatagramOutcome::Dropped, datagram_count);
    }

    /// Only a worker may call this, because it wakes none.
    pub(super) fn queue_datagrams(&self, datagrams: Vec<(Class, IpAddr, Datagram)>, now: Instant) {
        let (mut state, mut dropped_count) = (self.state.lock(), 0);
        for (class, source, datagram) in datagrams {
            let factor = match class {
                _ if matches!(datagram.0, DatagramRequest::Hello { wait_limit_ms: None, .. }) => {
                    HELLO_TIMEOUT_FACTOR
                }
                Class::Admitted => ADMITTED_TIMEOUT_FACTOR,
                Class::RepeatedClaim => REPEATED_TIMEOUT_FACTOR,
                Class::Claim | Class::Handshake | Class::Hello => 1,
            };
            let timeout = self.limits.datagram_queue_timeout.saturating_mul(factor);
            let job = Job { work: Work::Datagram(datagram), source, queued_at: now, timeout };
            dropped_count += self.drop_jobs(state.queues.push_item(class, source, job), now);
        }
        self.record_drops(dropped_count);
    }

    fn queue_connection(&self, class: Class, source: IpAddr, task: Arc<ConnectionTask>) {
        let timeout = match class {
            Class::Admitted => self.limits.read_queue_timeout,
            _ => self.limits.handshake_queue_timeout,
        };
        self.queue_work(class, source, Work::Connection(task), timeout);
    }

    /// `reply` precedes the other jobs of `source`, which therefore begins no more requests than it completes.
    pub(super) fn queue_reply(&self, source: IpAddr, reply: DeferredReply) {
        self.queue_work(Class::Admitted, source, Work::Reply(reply), self.limits.read_queue_timeout);
    }

    fn queue_work(&self, class: Class, source: IpAddr, work: Work, timeout: Duration) {
        let is_reply = matches!(work, Work::Reply(_));
        let now = Instant::now();
        let job = Job { work, source, queued_at: now, timeout };
        let mut state = self.state.lock();
        let displaced = match is_reply {
            true => state.queues.push_oldest_item(class, source, job),
            false => state.queues.push_item(class, source, job),
        };
        let had_active_worker = std::mem::replace(&mut state.has_active_worker, true);
        drop(state);
        self.record_drops(self.drop_jobs(displaced, now));
        if !had_active_worker {
            self.wake_worker();
        }
    }

    /// Runs the next job among `classes`, or a batch of claims. Returns false if none waits.
    /// `run_datagram_job` returns the cost of the writes that it has deferred, which is charged now.
    pub(super) fn run_next(
        &self,
        classes: &[Class],
        mut run_datagram_job: impl FnMut(DatagramJob) -> Duration,
    ) -> bool {
        let Some((class, mut jobs)) = self.state.lock().queues.pop_items(classes) else { return false };
        let now = Instant::now();
        if class == Class::Admitted
            && let [Job { work: Work::Datagram((_, ReplyPath { ticket: None, .. })), queued_at, .. }] =
                jobs[..]
        {
            self.admission.record_queue_delay(now.saturating_duration_since(queued_at));
        }
        let dropped_count = self.drop_jobs(jobs.extract_if(.., |job| job.is_expired(now)), now);
        self.record_drops(dropped_count);
        if jobs.is_empty() {
            return true;
        }
        let is_relayed = class == Class::Admitted
            && matches!(
                jobs[0].work,
                Work::Datagram((
                    DatagramRequest::Relay { .. } | DatagramRequest::Attest { .. },
                    ReplyPath { ticket: None, .. }
                ))
            );
        let is_connection = matches!(jobs[0].work, Work::Connection(_));
        let start_time = (!is_relayed).then(ThreadTime::now);
        let sources = Vec::from_iter(jobs.iter().map(|job| job.source));
        let (mut datagrams, mut cost) = (Vec::with_capacity(jobs.len()), Duration::ZERO);
        for job in jobs {
            match job.work {
                Work::Datagram(datagram) => datagrams.push(datagram),
                Work::Reply(reply) => cost += run_datagram_job(DatagramJob::Reply(reply)),
                Work::Connection(task) => task.poll_future(),
            }
        }
        if !datagrams.is_empty() {
            cost += run_datagram_job(DatagramJob::Requests(class, datagrams));
        }
        cost += start_time.map_or(RELAY_REQUEST_COST, |time| time.elapsed());
        self.metrics.record_cost(class, cost);
        let queues = &mut self.state.lock().queues;
        sources.iter().for_each(|source| queues.charge_source(class, *source, cost / sources.len() as u32));
        if class == Class::Admitted && is_connection {
            // Connections may wait longer than datagrams, which would all expire behind them. Their phones would then connect too.
            queues.promote_item(class, sources[0], |job| matches!(job.work, Work::Datagram(_)));
        }
        true
    }

    pub(super) fn has_job(&self, classes: &[Class]) -> bool {
        self.state.lock().queues.has_item(classes)
    }

    /// Returns whether a job of `classes` waits. If none does, the next connection's job wakes a worker.
    pub(super) fn end_turn(&self, classes: &[Class]) -> bool {
        let mut state = self.state.lock();
        state.has_active_worker = state.queues.has_item(classes);
        state.has_active_worker
    }

    pub(super) fn wake_worker(&self) {
        self.wake_requests.notify_one();
    }

    pub(super) async fn wait_for_wake(&self) {
        self.wake_requests.notified().await;
    }

    /// Returns what became of the jobs of each source with a backlog in `classes` since the last call.
    pub(super) fn take_counts(&self, classes: &[Class]) -> Vec<(IpAddr, JobCounts)> {
        self.state.lock().queues.take_counts(classes)
    }

    /// Returns the most sources that wait in one of `classes`.
    pub(super) fn count_waiting_sources(&self, classes: &[Class]) -> usize {
        let state = self.state.lock();
        classes.iter().map(|class| state.queues.count_waiting_sources(*class)).max().unwrap_or(0)
    }

    /// Drops the jobs that have waited for their timeout without reaching the front.
    pub(super) fn remove_expired(&self, now: Instant) {
        let expired = self.state.lock().queues.remove_expired(|job| job.is_expired(now));
        self.record_drops(self.drop_jobs(expired, now));
    }
}

#[cfg(test)]
mod tests;
