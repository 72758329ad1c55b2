//! Times, numbers, links and severities as the pages show them.

use jiff::Timestamp;
use maud::{Markup, html};
use superblock_chain::Hash;

use crate::http::api::SHORT_HASH_LENGTH;

/// RFC 3339 ends with the year 9999, but block timestamps do not.
pub(super) fn format_timestamp(unix_seconds: u64) -> String {
    let timestamp = unix_seconds.try_into().ok().and_then(|seconds| Timestamp::from_second(seconds).ok());
    timestamp
        .map_or_else(|| format!("Unix time {unix_seconds}"), |time| time.strftime("%F %T UTC").to_string())
}

/// Returns `seconds` in a rounded-down unit, such as `3 days`.
pub(super) fn format_duration(seconds: u64) -> String {
    let units = [(86_400, "days"), (3600, "h"), (60, "min")];
    let (length, unit) = units.into_iter().find(|(length, _)| seconds >= 2 * length).unwrap_or((1, "s"));
    format!("{} {unit}", seconds / length)
}

pub(super) fn format_age(timestamp: u64, now: u64) -> String {
    format!("{} {}", format_duration(now.abs_diff(timestamp)), if timestamp > now { "ahead" } else { "ago" })
}

/// Returns `count` with thousands separators.
pub(super) fn format_count(count: impl Into<u128>) -> String {
    match count.into() {
        count @ ..1000 => count.to_string(),
        count => format!("{},{:03}", format_count(count / 1000), count % 1000),
    }
}

pub(super) fn render_age(timestamp: u64, now: u64) -> Markup {
    html! { span title=(format_timestamp(timestamp)) { (format_age(timestamp, now)) } }
}

pub(super) fn render_short_hash(hash: Hash) -> Markup {
    html! { code title=(hash) { (format!("{hash:.SHORT_HASH_LENGTH$}")) } }
}

/// The link names the hash, so it never leads to another block after a reorg.
pub(super) fn render_block_link(height: u64, hash: Hash) -> Markup {
    html! { a href={ "block?id=" (hash) } { (height) } }
}

pub(super) fn render_table(columns: &[&str], rows: Markup) -> Markup {
    html! { table { thead { tr { @for column in columns { th { (column) } } } } tbody { (rows) } } }
}

/// A result of a check. `Ord` puts the most severe last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Severity {
    Healthy,
    Warning,
    Fault,
}

impl Severity {
    pub fn get_class(self) -> &'static str {
        ["healthy", "warning", "fault"][self as usize]
    }
}
