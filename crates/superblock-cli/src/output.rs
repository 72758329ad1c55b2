//! Results on standard output, logs on standard error, and the exit status.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use anyhow::Context;
use serde::Serialize;
use serde_json::json;
use tracing::Subscriber;
use tracing_subscriber::{
    EnvFilter, Layer, filter::LevelFilter, fmt::MakeWriter, prelude::*, registry::LookupSpan,
};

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

    /// Returns the line that reports `error` and its causes.
    pub fn format_error(self, error: &anyhow::Error) -> String {
        let message = format!("{error:#}");
        if self.is_json { json!({ "error": message }).to_string() } else { format!("error: {message}") }
    }

    /// Prints `error` and its causes to standard error.
    pub fn print_error(self, error: &anyhow::Error) {
        // Standard error may be closed. The exit status still reports the failure.
        let _ = writeln!(io::stderr(), "{}", self.format_error(error));
    }

    /// Sends log events to standard error, filtered by `RUST_LOG`.
    pub fn start_logging(self) {
        tracing_subscriber::registry().with(read_log_filter()).with(self.build_log_layer(io::stderr)).init();
    }

    /// Returns the layer that formats log events for `writer`.
    pub fn build_log_layer<S: Subscriber + for<'a> LookupSpan<'a>>(
        self,
        writer: impl for<'a> MakeWriter<'a> + Send + Sync + 'static,
    ) -> Box<dyn Layer<S> + Send + Sync> {
        // A report of a failed write would panic on a closed standard error.
        let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        if self.is_json { layer.json().boxed() } else { layer.with_ansi(io::stderr().is_terminal()).boxed() }
    }
}

/// Returns the filter in `RUST_LOG`, which is `info` by default.
pub fn read_log_filter() -> EnvFilter {
    EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy()
}

fn print_line(text: impl Display) -> anyhow::Result<()> {
    writeln!(io::stdout(), "{text}").context("cannot write to standard output")
}
