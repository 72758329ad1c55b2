//! The superblock light client.
