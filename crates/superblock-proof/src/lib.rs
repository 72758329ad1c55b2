//! Superblock proofs, their comparison, audits and inclusion proofs.
