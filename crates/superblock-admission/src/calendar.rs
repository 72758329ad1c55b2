//! The due times of tickets. It has an end time for each queue and a count for each slot, and nothing for each wallet.

use std::collections::VecDeque;

use superblock_wire::datagram::MAXIMUM_WAIT;

use crate::{controller::Mean, tables::Usage};

/// A source that asks for more than this part of the capacity books in [`Queue::Dominant`].
const DOMINANT_SHARE: f64 = 0.25;
/// The part of the capacity that a queue books where a lighter one has bookings too.
const HEAVIER_SHARE: f64 = 0.25;
/// While fewer of the booked packets than this are claimed, the calendar shrinks.
const LOW_ATTENDANCE: f64 = 0.4;
/// Bookings expect the measured attendance, but at least this.
const LOWEST_EXPECTED_ATTENDANCE: f64 = 0.6;
/// From this on they expect all, because the measurement is noisy and a deferral costs packets.
const HIGH_ATTENDANCE: f64 = 0.7;
/// The time in which a shrinking calendar falls to 1/e of its length.
const SHRINK_SECONDS: f64 = 0.5;
/// The first part of the calendar stays, so that new bookings are paced until their holders raise the attendance.
const KEPT_SECONDS: f64 = 1.0;
const SLOT_SECONDS: f64 = 0.25;
/// The attendance is a mean over about this time, and at least over [`ATTENDANCE_PACKETS`].
const ATTENDANCE_SECONDS: f64 = 0.7;
const ATTENDANCE_PACKETS: f64 = 200.0;

/// The bookings of one queue lengthen no wait of an earlier one, so a source that hoards tickets delays only its like.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    Light,
    Heavy,
    Dominant,
    /// The calls that are under way, of light sources and of others. These two are independent of the rest.
    Continuation,
    HeavyContinuation,
    /// Due tickets that have been deferred. They fill the time that the other queues leave unbooked.
    Deferred,
}

impl Queue {
    pub fn select(usage: Usage, capacity: f64) -> Self {
        match usage.count_doublings() > 0.0 {
            false => Self::Light,
            true if usage.get_rate() < DOMINANT_SHARE * capacity => Self::Heavy,
            true => Self::Dominant,
        }
    }
}

#[derive(Default)]
pub(crate) struct Calendar {
    /// By queue.
    end_times: [f64; 6],
    /// The booked packets that are due in each [`SLOT_SECONDS`], from the slot with `first_index` on.
    slots: VecDeque<f64>,
    first_index: u64,
    /// The packets of the tickets that have been presented since the last slot ended.
    claimed_packet_count: f64,
    /// The presented part of the booked packets.
    attendance: Mean,
}

impl Calendar {
    pub fn get_wait(&self, queue: Queue, now: f64) -> f64 {
        (self.end_times[queue as usize] - now).max(0.0)
    }

    pub fn get_longest_wait(&self, now: f64) -> f64 {
        self.end_times.iter().fold(0.0, |wait, time| wait.max(time - now))
    }

    /// Moves the end of `queue` by the time that `packet_count` takes at `capacity`, and returns the wait before that.
    pub fn book_packets(&mut self, queue: Queue, now: f64, packet_count: f64, capacity: f64) -> f64 {
        let (index, wait) = (queue as usize, self.get_wait(queue, now));
        let is_booked = |end_times: &[f64]| end_times.iter().any(|time| *time > now + wait);
        let share = match queue {
            Queue::Heavy | Queue::Dominant if is_booked(&self.end_times[..index]) => HEAVIER_SHARE,
            _ => 1.0,
        };
        self.end_times[index] = now + MAXIMUM_WAIT.as_secs_f64().min(wait + packet_count / capacity / share);
        if self.slots.is_empty() {
            self.first_index = convert_to_slot(now);
        }
        // The tickets are spread over the second after the end of the queue.
        let slot_index =
            convert_to_slot(now + wait + wait.min(1.0) / 2.0).saturating_sub(self.first_index) as usize;
        self.slots.resize(self.slots.len().max(slot_index + 1), 0.0);
        self.slots[slot_index] += packet_count;
        wait
    }

    /// Returns the part of new tickets that will be used. A phone that holds those of several nodes uses one.
    pub fn estimate_attendance(&self) -> f64 {
        let attendance = self.find_attendance().filter(|share| *share < HIGH_ATTENDANCE);
        attendance.map_or(1.0, |share| share.max(LOWEST_EXPECTED_ATTENDANCE))
    }

    /// Returns whether most holders of tickets do not return.
    pub fn is_abandoned(&self) -> bool {
        self.find_attendance().is_some_and(|share| share < LOW_ATTENDANCE)
    }

    fn find_attendance(&self) -> Option<f64> {
        (self.attendance.get_weight() > ATTENDANCE_PACKETS / 2.0).then(|| self.attendance.get_value())
    }

    pub fn limit_waits(&mut self, now: f64, limit: f64) {
        self.end_times.iter_mut().for_each(|time| *time = time.min(now + limit));
    }

    /// Leaves the present bookings out of the attendance, because their tickets are due at other times.
    pub fn clear_slots(&mut self) {
        self.slots.clear();
    }

    pub fn clear_attendance(&mut self) {
        self.attendance = Mean::default();
    }

    pub fn record_due_ticket(&mut self, packet_count: f64) {
        self.claimed_packet_count += packet_count;
    }

    pub fn update_attendance(&mut self, now: f64) {
        let end_count = convert_to_slot(now).saturating_sub(self.first_index).min(self.slots.len() as u64);
        if convert_to_slot(now) > std::mem::replace(&mut self.first_index, convert_to_slot(now)) {
            let booked_count: f64 = self.slots.drain(..end_count as usize).sum();
            let exponent = (SLOT_SECONDS / ATTENDANCE_SECONDS).min(booked_count / ATTENDANCE_PACKETS);
            self.attendance.add_samples(
                std::mem::take(&mut self.claimed_packet_count),
                booked_count,
                exponent,
            );
        }
    }

    /// Shortens the waits for `duration`, if the holders of tickets do not return.
    pub fn shrink_waits(&mut self, now: f64, duration: f64) {
        if self.is_abandoned() {
            let (start_time, factor) = (now + KEPT_SECONDS, (-duration / SHRINK_SECONDS).exp());
            self.end_times
                .iter_mut()
                .for_each(|time| *time = time.min(start_time + (*time - start_time) * factor));
            self.slots
                .iter_mut()
                .skip((2.0 * KEPT_SECONDS / SLOT_SECONDS) as usize)
                .for_each(|count| *count *= factor);
        }
    }
}

fn convert_to_slot(time: f64) -> u64 {
    (time / SLOT_SECONDS) as u64
}
