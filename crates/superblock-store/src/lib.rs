//! Durable chain storage and indexes.
