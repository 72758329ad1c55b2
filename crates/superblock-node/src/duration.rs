//! Durations as flags and configuration files spell them: `250ms`, `1.5s`, `1h 30m`, `3d`.

use std::{fmt, str::FromStr, time::Duration};

use jiff::{
    civil::Date,
    fmt::friendly::{SpanParser, SpanPrinter},
};
use serde::{Deserialize, Deserializer};
use serde_with::DeserializeFromStr;

/// Months and years count from this date, so a year has 365 days.
const REFERENCE_DATE: Date = Date::constant(2001, 1, 1);

/// The text is not a duration.
#[derive(Debug, thiserror::Error)]
#[error("{text:?} is not a duration such as 250ms, 5s or 3d: {cause}")]
pub struct DurationError {
    text: String,
    cause: jiff::Error,
}

/// Parses units in descending order. A day has 24 hours.
pub fn parse_duration(text: &str) -> Result<Duration, DurationError> {
    SpanParser::new()
        .parse_span(text.trim())
        .and_then(|span| span.to_duration(REFERENCE_DATE)?.try_into())
        .map_err(|cause| DurationError { text: text.to_owned(), cause })
}

/// The `deserialize_with` function of a `Duration`, or of an `Option<Duration>` with `default`.
pub fn deserialize_duration<'de, D: Deserializer<'de>, T: From<Duration>>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(DurationText::deserialize(deserializer)?.0.into())
}

/// A duration that is displayed and parsed as text.
#[derive(Clone, Copy, Debug, DeserializeFromStr)]
pub struct DurationText(pub Duration);

impl FromStr for DurationText {
    type Err = DurationError;

    fn from_str(text: &str) -> Result<Self, DurationError> {
        parse_duration(text).map(Self)
    }
}

impl fmt::Display for DurationText {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&SpanPrinter::new().unsigned_duration_to_string(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_spelling_is_parsed_and_survives_display() {
        const DAY: u64 = 86_400_000_000;
        for (text, microseconds) in [
            ("0s", 0),
            ("7us", 7),
            ("250ms", 250_000),
            (" 1.5s ", 1_500_000),
            ("90 seconds", 90_000_000),
            ("2min", 120_000_000),
            ("1h30m", 5_400_000_000),
            ("1h 30m", 5_400_000_000),
            ("3d", 3 * DAY),
            ("30days", 30 * DAY),
            ("2w", 14 * DAY),
            ("1y", 365 * DAY),
        ] {
            let expected = Duration::from_micros(microseconds);
            assert_eq!(parse_duration(text).unwrap(), expected, "{text}");
            assert_eq!(parse_duration(&DurationText(expected).to_string()).unwrap(), expected, "{text}");
        }
    }

    #[test]
    fn an_error_names_the_text() {
        for text in ["", "5", "-5s", "5s ago", "soon", "99999y", "18446744073709551615s"] {
            let message = parse_duration(text).unwrap_err().to_string();
            assert!(message.starts_with(&format!("{text:?} is not a duration")), "{message}");
        }
    }
}
