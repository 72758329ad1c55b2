//! Kotlin, Swift and Python bindings of the light client. `docs/bindings.md` is the manual.
//!
//! Every call blocks its thread and runs on a runtime of its own, so a client holds no thread,
//! descriptor or lock between calls, unless its state file stalls. The directories `kotlin`, `swift` and `python` build each
//! language's asynchronous calls on these.
//!
//! To keep callers compiling, a new field of a record goes last and has a default, an enum gains
//! a variant only with an upgrade step in the changelog, and a set that can grow is a string code.

mod call;
mod client;
mod common_types;
mod error;
mod follower;
mod listener_gate;
mod payments;
mod results;
mod sends;
mod watchdog;

uniffi::setup_scaffolding!("superblock");
