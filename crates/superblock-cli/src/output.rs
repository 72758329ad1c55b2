//! Results on standard output, logs on standard error, and the exit status.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use tracing_subscriber::{EnvFilter, filter::LevelFilter};

/// The process exit status. `clap` exits with 2 on a usage error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExitStatus {
    Success = 0,
    /// An error or a violated promise.
    Failure = 1,
    /// The evidence does not support a decision.
    Undecided = 3,
}

/// The output format that `--json` selects.
#[derive(Clone, Copy, Debug)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON under `--json`, and `text` otherwise.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> anyhow::Result<()> {
        let text = if self.is_json { serde_json::to_string(value)? } else { text.to_string() };
        print_line(text.trim_end())
    }

    /// Prints a line that only the text format has.
    pub fn print_text(self, text: impl Display) -> anyhow::Result<()> {
        if self.is_json { Ok(()) } else { print_line(text) }
    }

    /// Prints `error` and its causes to standard error.
    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        let line =
            if self.is_json { json!({ "error": message }).to_string() } else { format!("error: {message}") };
        // Standard error may be closed. The exit status still reports the failure.
        let _ = writeln!(io::stderr(), "{line}");
    }

    /// Sends log events to standard error, filtered by `RUST_LOG`.
    pub fn start_logging(self) {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        // A report of a failed write would panic on a closed standard error.
        let builder = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_writer(io::stderr)
            .log_internal_errors(false);
        if self.is_json {
            builder.json().init();
        } else {
            builder.with_ansi(io::stderr().is_terminal()).init();
        }
    }
}

fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{text}").context("cannot write to standard output")
}
