//! The superblock light client.

pub mod decision;
