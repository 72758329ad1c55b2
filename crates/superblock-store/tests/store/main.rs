//! Tests of the store through its public interface.

mod corruption;
mod crash;
mod directory;
mod fixture;
mod model;
mod reorg;
mod work_search;
