//! The bodies of the fuzz targets. Each `check_` function panics if its input violates an invariant.

pub mod files;
mod fixture;
pub mod messages;
pub mod monitors;
pub mod relay;
pub mod seeds;
pub mod store;
pub mod sync;
pub mod verifiers;
