//! What the gate remembers of sessions and sources. Both tables have a fixed size, and are indexed by keyed hashes.

use crate::SESSION_PACKETS;

/// At 5,000 sessions a second, one in 300 is forgotten within a second. The table has 2 MiB.
const SESSION_SET_COUNT: usize = 1 << 16;
pub(crate) const SOURCE_SLOT_COUNT: usize = 1 << 16;
const USAGE_HALF_LIFE_SECONDS: f64 = 2.0;
/// A source below this usage is *light*: one phone, or a few.
const LIGHT_USAGE: f64 = 12.0 * SESSION_PACKETS;

/// The state of one cookie. Times are milliseconds modulo 2^32.
#[derive(Clone, Copy)]
pub(crate) enum Session {
    Admitted { time: u32, packet_count: u16, request_count: u16 },
    Deferred { due_time: u32, serial: u16 },
}

pub(crate) fn convert_to_milliseconds(seconds: f64) -> u32 {
    (seconds * 1000.0).round() as u64 as u32
}

/// Returns the seconds from `time` to `now`.
pub(crate) fn compute_age(time: u32, now: f64) -> f64 {
    f64::from(convert_to_milliseconds(now).wrapping_sub(time) as i32) / 1000.0
}

/// Returns the part of a decaying count that remains after `age`.
pub(crate) fn compute_decay(age: f64) -> f64 {
    (-age.abs() / USAGE_HALF_LIFE_SECONDS).exp2()
}

/// A cache with two ways, of which the first is the newer. An entry is a fingerprint and an encoded [`Session`]. It consists
/// of integers so that an idle node touches none of the table's pages.
pub(crate) struct SessionTable(Vec<[[u32; 4]; 2]>);

impl SessionTable {
    pub fn new() -> Self {
        Self(vec![[[0; 4]; 2]; SESSION_SET_COUNT])
    }

    fn split_hash(hash: u64) -> (usize, u32) {
        (hash as usize % SESSION_SET_COUNT, (hash >> 32) as u32 | 1)
    }

    pub fn find_session(&self, hash: u64) -> Option<Session> {
        let (index, fingerprint) = Self::split_hash(hash);
        let &[_, time, count, request_count] = self.0[index].iter().find(|entry| entry[0] == fingerprint)?;
        Some(match request_count {
            0 => Session::Deferred { due_time: time, serial: count as u16 },
            _ => Session::Admitted { time, packet_count: count as u16, request_count: request_count as u16 },
        })
    }

    pub fn insert_session(&mut self, hash: u64, session: Session) {
        let (index, fingerprint) = Self::split_hash(hash);
        let set = &mut self.0[index];
        if set[0][0] != fingerprint {
            set[1] = set[0];
        }
        set[0] = match session {
            Session::Admitted { time, packet_count, request_count } => {
                [fingerprint, time, packet_count.into(), request_count.into()]
            }
            Session::Deferred { due_time, serial } => [fingerprint, due_time, serial.into(), 0],
        };
    }
}

/// The decaying sum of the packets that a source has asked for with a proven address, admitted or not.
#[derive(Clone, Copy)]
pub(crate) struct Usage(f64);

impl Usage {
    /// Returns the usage that `session_rate` sustains.
    pub fn from_session_rate(session_rate: f64) -> Self {
        Self(session_rate * SESSION_PACKETS * USAGE_HALF_LIFE_SECONDS / std::f64::consts::LN_2)
    }

    pub fn subtract_packets(self, packet_count: f64) -> Self {
        Self((self.0 - packet_count).max(0.0))
    }

    pub fn count_sessions(self) -> f64 {
        self.0 / SESSION_PACKETS
    }

    /// Returns 0 for a light source, and otherwise how often its usage has doubled beyond that.
    pub fn count_doublings(self) -> f64 {
        (self.0 / LIGHT_USAGE).log2().max(0.0)
    }

    /// Returns the packets a second that sustain this usage.
    pub fn get_rate(self) -> f64 {
        self.0 * std::f64::consts::LN_2 / USAGE_HALF_LIFE_SECONDS
    }
}

/// Each slot has a usage and its time. Sources that collide share one.
pub(crate) struct SourceTable(Vec<(f32, u32)>);

impl SourceTable {
    pub fn new() -> Self {
        Self(vec![(0.0, 0); SOURCE_SLOT_COUNT])
    }

    pub fn get_usage(&self, hash: u64, now: f64) -> Usage {
        let (usage, time) = self.0[hash as usize % SOURCE_SLOT_COUNT];
        Usage(f64::from(usage) * compute_decay(compute_age(time, now)))
    }

    /// Returns the usage before `packet_count` is added.
    pub fn add_usage(&mut self, hash: u64, now: f64, packet_count: f64) -> Usage {
        let usage = self.get_usage(hash, now);
        self.0[hash as usize % SOURCE_SLOT_COUNT] =
            ((usage.0 + packet_count) as f32, convert_to_milliseconds(now));
        usage
    }
}
