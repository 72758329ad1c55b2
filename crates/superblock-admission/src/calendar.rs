//! The due times of tickets. It has one end time for each queue, and nothing for each wallet.

use superblock_wire::datagram::MAXIMUM_WAIT;

use crate::tables::Usage;

/// A source that asks for more than this part of the capacity books in [`Queue::Dominant`].
const DOMINANT_SHARE: f64 = 0.25;
/// The part of the capacity that a queue books where a lighter one has bookings too.
const HEAVIER_SHARE: f64 = 0.25;
/// While fewer of the booked packets than this are claimed, the calendar shrinks.
const LOW_ATTENDANCE: f64 = 0.4;
/// The time in which it then falls to 1/e of its length.
const SHRINK_SECONDS: f64 = 0.5;
/// The first part of the calendar stays, so that new bookings are paced until their holders raise the attendance.
const KEPT_SECONDS: f64 = 1.0;
/// The attendance is a mean over about this time, and at least over [`ATTENDANCE_PACKETS`].
const ATTENDANCE_SECONDS: f64 = 1.0;
const ATTENDANCE_PACKETS: f64 = 200.0;

/// The bookings of one queue lengthen no wait of an earlier one, so a source that hoards tickets delays only its like.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    Light,
    Heavy,
    Dominant,
    /// The light sources' calls that are under way. It is independent of the others.
    Continuation,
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
    end_times: [f64; 4],
    /// The packets of the tickets that have been presented since the last update.
    claimed_packet_count: f64,
    /// The presented tickets' part of the capacity.
    attendance: f64,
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
        self.end_times[index] =
            now + MAXIMUM_WAIT.as_secs_f64().min(wait + packet_count / (share * capacity));
        wait
    }

    pub fn record_due_ticket(&mut self, packet_count: f64) {
        self.claimed_packet_count += packet_count;
    }

    /// Shortens the waits if the holders of tickets do not return. `duration` has passed since the last call.
    pub fn update_attendance(&mut self, now: f64, duration: f64, capacity: f64, has_spare_tokens: bool) {
        let attendance = std::mem::take(&mut self.claimed_packet_count) / (capacity * duration);
        if self.get_longest_wait(now) == 0.0 {
            return self.attendance = 1.0;
        }
        let weight = duration / ATTENDANCE_SECONDS.max(ATTENDANCE_PACKETS / capacity);
        self.attendance += weight.min(1.0) * (attendance.min(2.0) - self.attendance);
        if self.attendance < LOW_ATTENDANCE && has_spare_tokens {
            let (start_time, factor) = (now + KEPT_SECONDS, (-duration / SHRINK_SECONDS).exp());
            self.end_times
                .iter_mut()
                .for_each(|time| *time = time.min(start_time + (*time - start_time) * factor));
        }
    }
}
