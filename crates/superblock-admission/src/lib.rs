//! Decides which wallets a node serves now, and when the others return. Nothing here performs I/O or reads a clock.
//!
//! A [`Gate`] is open until its controller measures congestion. From then on it admits *sessions*, one for each cookie, from a
//! token bucket, and gives the other wallets tickets from a calendar. Work is counted in packets, received and sent.
//! `journal/admission.md` has the measurements and the rejected designs.

mod bucket;
mod busy;
mod calendar;
mod controller;
mod forecast;
mod gate;
mod marks;
mod processor;
mod ramp;
mod tables;

pub use busy::BUSY_HELLO_RATE;
pub use gate::{CONNECTION_PACKETS, Decision, Gate, GateStatus, SourceHash, TICK_INTERVAL, Traffic};

/// The packets of a plain sync after its hello, before any has been measured.
const SESSION_PACKETS: f64 = 9.0;
