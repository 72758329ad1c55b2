//! Tests of the crate's public API.

#[cfg(unix)]
mod atomic_file;
mod files;
mod transport;
