//! The hash rate as a function of height.

use std::{f64::consts::TAU, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

/// Every hash is really computed, so the upper limit keeps one block under a second.
const HASH_RATE_RANGE: RangeInclusive<f64> = 0.01..=1e7;

/// The hash rate at one position of a history.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HashRatePoint {
    /// The height as a fraction of the block count, from 0 to 1.
    pub position: f64,
    /// Hashes per block interval, which is the difficulty in equilibrium.
    pub hash_rate: f64,
}

/// A piecewise linear hash rate, multiplied by a sine wave.
///
/// Two points with one position form a step. The text form is one rate, or `position:rate` pairs
/// such as `0:16,0.5:16,0.5:1600`; it has no oscillation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HashRateSchedule {
    /// The points by ascending position. The rate is constant before the first and after the last.
    pub points: Vec<HashRatePoint>,
    /// The sine wave's amplitude as a fraction of the rate, from 0 to 0.99.
    #[serde(default)]
    pub oscillation_amplitude: f64,
    /// The sine wave's period in blocks.
    #[serde(default = "get_default_period")]
    pub oscillation_period: u64,
}

fn get_default_period() -> u64 {
    10_080
}

/// A hash rate schedule is malformed.
#[derive(Debug, Clone, PartialEq, thiserror::Error)]
#[expect(missing_docs, reason = "each message documents its variant and fields")]
pub enum ScheduleError {
    #[error("hash rate point {text:?} is neither RATE nor POSITION:RATE")]
    Syntax { text: String },
    #[error("the hash rate schedule has no points")]
    Empty,
    #[error("hash rate schedule: {name} is {value}, expected {} to {}", range.start(), range.end())]
    OutOfRange { name: &'static str, value: f64, range: RangeInclusive<f64> },
}

impl Default for HashRateSchedule {
    /// Growth from 8 to 32 hashes a block, with two sudden drops and a weekly oscillation.
    fn default() -> Self {
        let points = [(0.0, 8.0), (0.35, 24.0), (0.35, 10.0), (0.7, 32.0), (0.7, 16.0), (1.0, 32.0)];
        Self { oscillation_amplitude: 0.2, ..Self::from_points(points) }
    }
}

impl HashRateSchedule {
    /// Returns the schedule through the `(position, hash_rate)` pairs, without oscillation.
    pub fn from_points(points: impl IntoIterator<Item = (f64, f64)>) -> Self {
        let points = points.into_iter().map(|(position, hash_rate)| HashRatePoint { position, hash_rate });
        Self {
            points: points.collect(),
            oscillation_amplitude: 0.0,
            oscillation_period: get_default_period(),
        }
    }

    /// Checks that there is a point, that positions ascend and that every value is in range.
    pub fn check_ranges(&self) -> Result<(), ScheduleError> {
        let check_range = |name, value, range: RangeInclusive<f64>| {
            range.contains(&value).then_some(()).ok_or(ScheduleError::OutOfRange { name, value, range })
        };
        self.points.first().ok_or(ScheduleError::Empty)?;
        let mut previous_position = 0.0;
        for point in &self.points {
            check_range("position", point.position, previous_position..=1.0)?;
            check_range("hash_rate", point.hash_rate, HASH_RATE_RANGE)?;
            previous_position = point.position;
        }
        check_range("oscillation_amplitude", self.oscillation_amplitude, 0.0..=0.99)?;
        check_range("oscillation_period", self.oscillation_period as f64, 1.0..=1e12)
    }

    /// Returns the hash rate at `height` in a history of `block_count` blocks.
    ///
    /// # Panics
    ///
    /// Panics if the schedule has no points, which [`Self::check_ranges`] reports.
    pub(crate) fn compute_hash_rate(&self, height: u64, block_count: u64) -> f64 {
        let position = height as f64 / block_count.max(1) as f64;
        let index = self.points.partition_point(|point| point.position <= position);
        let previous = self.points[index.saturating_sub(1)];
        let trend = match self.points.get(index) {
            Some(next) if index > 0 => {
                let fraction = (position - previous.position) / (next.position - previous.position);
                previous.hash_rate + fraction * (next.hash_rate - previous.hash_rate)
            }
            _ => previous.hash_rate,
        };
        let phase = (height % self.oscillation_period) as f64 / self.oscillation_period as f64;
        trend * (1.0 + self.oscillation_amplitude * libm::sin(TAU * phase))
    }
}

impl FromStr for HashRateSchedule {
    type Err = ScheduleError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_point = |text: &str| {
            let (position, hash_rate) = text.split_once(':').unwrap_or(("0", text));
            let point = position.trim().parse().ok().zip(hash_rate.trim().parse().ok());
            point.ok_or_else(|| ScheduleError::Syntax { text: text.to_owned() })
        };
        let schedule = Self::from_points(text.split(',').map(parse_point).collect::<Result<Vec<_>, _>>()?);
        schedule.check_ranges()?;
        Ok(schedule)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interpolates_and_steps() {
        let schedule: HashRateSchedule = "0.1:10, 0.5:50, 0.5:5".parse().unwrap();
        let rates = [0, 10, 30, 50, 200].map(|height| schedule.compute_hash_rate(height, 100).round());
        assert_eq!(rates, [10.0, 10.0, 30.0, 5.0, 5.0]);
    }

    #[test]
    fn rejects_malformed_text() {
        for (text, expected_message) in [
            ("", "neither RATE nor"),
            ("0:x", "neither RATE nor"),
            ("0", "hash_rate is 0"),
            ("NaN", "hash_rate is NaN"),
            ("0.5:4,0.2:4", "position is 0.2, expected 0.5 to 1"),
        ] {
            let message = text.parse::<HashRateSchedule>().unwrap_err().to_string();
            assert!(message.contains(expected_message), "{text:?} gave {message}");
        }
    }
}
