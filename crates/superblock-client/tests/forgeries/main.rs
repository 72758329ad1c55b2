//! Simulated syncs against forgers and stallers, which send only well-formed responses.

mod cheap_extensions;
mod costs;
mod denial;
mod fixture;
#[path = "../decision/quorum.rs"]
mod quorum;
mod recovery;
