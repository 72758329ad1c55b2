//! The superblock full node.
