//! Tests of the store through its public interface.

mod chain_index;
mod corruption;
mod crash;
mod directory;
mod file_changes;
mod fixture;
mod forged_checksums;
mod model;
mod reorg;
mod work_search;
