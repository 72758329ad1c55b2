//! One core that receives packets first, and spends the rest of its time on requests in the node's order of work.

use std::{collections::VecDeque, sync::LazyLock, time::Duration};

use superblock_node::server::ServerLimits;

use super::admission::Admission;

/// The time of receiving or of sending one packet on a core of speed 1. These costs give 20 such cores about the
/// capacity that `docs/performance.md` has for machines behind tunnels.
pub(super) const PACKET_COST: Duration = Duration::from_micros(55);
/// The packets that can wait for their interrupt. Only a packet beyond these is dropped at no cost.
const RING_LENGTH: u32 = 64;
/// The packets of the jobs that a request waits for on a core that is not overloaded.
const JOB_PACKET_COUNT: u32 = 12;
/// The handshakes that can wait before connects are dropped.
const BACKLOG_LENGTH: usize = 8;
/// Under contention, answered phones get this many times the time of new ones.
const ADMITTED_WEIGHT: f64 = 6.0;

pub(super) static LIMITS: LazyLock<ServerLimits> = LazyLock::new(ServerLimits::default);

/// What a job is, as far as the order of work depends on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JobKind {
    /// The request of another node's relay.
    Peer,
    Claim,
    Handshake,
    /// A datagram with a cookie.
    Data,
    /// A later message of a connection.
    Message,
}

struct QueuedJob<J> {
    kind: JobKind,
    arrival_time: Duration,
    /// The index of its phone, or of its node.
    source: usize,
    job: J,
}

pub(super) struct Core<J> {
    /// Multiplies every cost. A core with 0 has no limit.
    cost_factor: f64,
    /// When the packets that have arrived will have been received.
    ring_free_time: Duration,
    /// When those packets and the current job will be done.
    pub free_time: Duration,
    peer_jobs: VecDeque<J>,
    /// The jobs of answered phones. Each phone has one address and few requests, so their order is fair.
    admitted_jobs: VecDeque<QueuedJob<J>>,
    new_jobs: VecDeque<QueuedJob<J>>,
    handshake_count: usize,
    /// The weighted seconds by which answered phones are ahead of their share.
    admitted_lead: f64,
    /// `None` for a core without a limit.
    pub admission: Option<Admission>,
    restart_count: usize,
    scale: u32,
}

impl JobKind {
    fn is_admitted(self) -> bool {
        matches!(self, Self::Data | Self::Message)
    }
}

impl<J> QueuedJob<J> {
    fn has_expired(&self, now: Duration) -> bool {
        matches!(self.kind, JobKind::Claim | JobKind::Data)
            && self.arrival_time + LIMITS.datagram_queue_timeout < now
    }
}

impl<J> Core<J> {
    pub fn new(cost_factor: f64, scale: u32) -> Self {
        Self::restart(cost_factor, scale, 0)
    }

    fn restart(cost_factor: f64, scale: u32, restart_count: usize) -> Self {
        let (ring_free_time, free_time, admitted_jobs, new_jobs, handshake_count, admitted_lead) =
            Default::default();
        Self {
            cost_factor,
            peer_jobs: VecDeque::new(),
            ring_free_time,
            free_time,
            admitted_jobs,
            new_jobs,
            handshake_count,
            admitted_lead,
            admission: (cost_factor > 0.0).then(|| Admission::new(restart_count, scale)),
            restart_count,
            scale,
        }
    }

    /// Drops all work, as a power loss does.
    pub fn clear_jobs(&mut self) {
        *self = Self::restart(self.cost_factor, self.scale, self.restart_count + 1);
    }

    /// Charges one packet, which interrupts the current job. Returns false if the ring was full.
    pub fn receive_packet(&mut self, now: Duration) -> bool {
        let cost = PACKET_COST.mul_f64(self.cost_factor);
        let is_received = !self.is_ring_full(now);
        if let Some(admission) = &mut self.admission {
            admission.update_rate(now, self.free_time.saturating_sub(now), JOB_PACKET_COUNT * cost);
        }
        if is_received {
            self.ring_free_time = self.ring_free_time.max(now) + cost;
            self.free_time = self.free_time.max(now) + cost;
        }
        is_received
    }

    pub fn is_ring_full(&self, now: Duration) -> bool {
        self.ring_free_time > now + RING_LENGTH * PACKET_COST.mul_f64(self.cost_factor)
    }

    pub fn is_backlog_full(&self) -> bool {
        self.handshake_count >= BACKLOG_LENGTH
    }

    pub fn has_jobs(&self) -> bool {
        !self.peer_jobs.is_empty() || !self.admitted_jobs.is_empty() || !self.new_jobs.is_empty()
    }

    pub fn queue_job(&mut self, now: Duration, kind: JobKind, source: usize, job: J) {
        if kind == JobKind::Peer {
            return self.peer_jobs.push_back(job);
        }
        self.handshake_count += usize::from(kind == JobKind::Handshake);
        let jobs = if kind.is_admitted() { &mut self.admitted_jobs } else { &mut self.new_jobs };
        if jobs.len() == jobs.capacity() {
            for queued in jobs.iter().filter(|queued| queued.has_expired(now)) {
                self.admission.iter_mut().for_each(|admission| admission.record_drop(now, queued.source));
            }
            jobs.retain(|queued| !queued.has_expired(now));
            jobs.reserve(jobs.len());
        }
        jobs.push_back(QueuedJob { kind, arrival_time: now, source, job });
    }

    /// Removes the next job: another node's, the oldest of an answered phone, or the newest of a new one.
    pub fn take_job(&mut self, now: Duration) -> Option<(JobKind, J)> {
        if let Some(job) = self.peer_jobs.pop_front() {
            return Some((JobKind::Peer, job));
        }
        loop {
            let queued = match self.new_jobs.is_empty() || self.admitted_lead <= 0.0 {
                true => self.admitted_jobs.pop_front().or_else(|| self.new_jobs.pop_back()),
                false => self.new_jobs.pop_back(),
            }?;
            self.handshake_count -= usize::from(queued.kind == JobKind::Handshake);
            if let Some(admission) = self.admission.as_mut().filter(|_| queued.kind == JobKind::Data) {
                admission.record_queue_delay(now - queued.arrival_time);
            }
            if !queued.has_expired(now) {
                return Some((queued.kind, queued.job));
            }
            self.admission.iter_mut().for_each(|admission| admission.record_drop(now, queued.source));
        }
    }

    /// Charges the `cost` of a job that starts at `now`.
    pub fn charge_job(&mut self, now: Duration, kind: JobKind, cost: Duration) {
        self.free_time = self.free_time.max(now) + cost.mul_f64(self.cost_factor);
        if kind == JobKind::Peer {
            return;
        }
        let (weight, other_jobs) =
            if kind.is_admitted() { (1.0, &self.new_jobs) } else { (-ADMITTED_WEIGHT, &self.admitted_jobs) };
        self.admitted_lead =
            if other_jobs.is_empty() { 0.0 } else { self.admitted_lead + weight * cost.as_secs_f64() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn answered_phones_come_first_and_the_newest_claims_get_their_share() {
        let mut core = Core::new(1.0, 1);
        for index in 0..100 {
            core.queue_job(Duration::ZERO, JobKind::Claim, index, 100 + index);
            core.queue_job(Duration::ZERO, JobKind::Data, index, index);
        }
        let order = [(); 9].map(|()| {
            let (kind, index) = core.take_job(Duration::ZERO).unwrap();
            core.charge_job(Duration::ZERO, kind, Duration::from_secs(1));
            index
        });
        assert_eq!(order, [0, 199, 1, 2, 3, 4, 5, 6, 198]);
        assert_eq!(core.take_job(2 * LIMITS.datagram_queue_timeout), None);
    }

    #[test]
    fn packets_that_arrive_faster_than_they_are_received_leave_no_time_for_jobs() {
        let mut core = Core::<()>::new(1.0, 1);
        for now in (0..1000).map(|index| index * PACKET_COST / 2) {
            core.receive_packet(now);
            assert!((now + PACKET_COST..=now + (RING_LENGTH + 1) * PACKET_COST).contains(&core.free_time));
        }
    }
}
