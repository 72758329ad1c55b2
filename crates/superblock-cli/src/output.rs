//! Results on standard output, logs on standard error, and the exit status.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use serde::Serialize;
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
        Ok(writeln!(io::stdout(), "{}", text.trim_end())?)
    }

    /// Prints a line that only the text format has.
    pub fn print_text(self, text: impl Display) -> io::Result<()> {
        if self.is_json { Ok(()) } else { writeln!(io::stdout(), "{text}") }
    }

    /// Prints `error` and its causes to standard error.
    pub fn print_error(self, error: &anyhow::Error) {
        let message = format!("{error:#}");
        if self.is_json {
            eprintln!("{}", serde_json::json!({ "error": message }));
        } else {
            eprintln!("error: {message}");
        }
    }

    /// Sends log events to standard error, filtered by `RUST_LOG`.
    pub fn start_logging(self) {
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
        let builder = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
        if self.is_json {
            builder.json().init();
        } else {
            builder.with_ansi(io::stderr().is_terminal()).init();
        }
    }
}
