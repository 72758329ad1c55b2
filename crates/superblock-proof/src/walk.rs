//! Proof verification from the tip back to genesis.
//!
//! Each header is authenticated by the one after it, so a wrong header is detected when it
//! arrives, and the headers before it need not come from the same source. Merging an update into
//! a stored proof is the same walk with two sources.

use std::collections::HashMap;

use superblock_chain::{Consensus, Hash};

use crate::{Proof, ProofError, ProofHeader, windows::Windows};

/// Headers by hash, for reuse in the proofs of other tips.
#[derive(Clone, Debug, Default)]
pub struct HeaderPool {
    /// It is searched linearly, which is as fast as indexing it and needs no copy.
    initial: Option<Proof>,
    added: HashMap<Hash, ProofHeader>,
}

impl HeaderPool {
    /// Returns a pool with the headers of `initial`.
    pub fn new(initial: Option<Proof>) -> Self {
        Self { initial, added: HashMap::new() }
    }

    /// The search starts at `expected_height`, and goes down.
    fn find_header(&self, hash: &Hash, expected_height: u64) -> Option<&ProofHeader> {
        let initial = self.initial.as_ref().and_then(|proof| {
            let (lower, higher) = proof.headers().split_at(proof.count_up_to(expected_height));
            lower.iter().rev().chain(higher).find(|header| header.hash == *hash)
        });
        initial.into_iter().chain(self.added.get(hash)).min_by_key(|header| header.witness.tag)
    }

    /// Adds `headers`. Of two copies, the one that shows more of its interlink is kept.
    pub fn insert_headers(&mut self, headers: &[ProofHeader]) {
        self.added.reserve(headers.len());
        for header in headers {
            if self.added.get(&header.hash).is_none_or(|known| header.witness.tag < known.witness.tag) {
                self.added.insert(header.hash, header.clone());
            }
        }
    }
}

/// The verified newest part of one tip's proof.
#[derive(Clone, Debug)]
pub struct ProofWalk {
    /// From the tip backwards.
    headers: Vec<ProofHeader>,
    windows: Windows,
    /// `None` once genesis is reached.
    expected_hash: Option<Hash>,
}

impl ProofWalk {
    /// Starts the proof of the tip with `tip_hash`.
    pub fn new(consensus: &Consensus, tip_hash: Hash) -> Self {
        Self {
            headers: Vec::new(),
            windows: Windows::new(consensus.parameters()),
            expected_hash: Some(tip_hash),
        }
    }

    /// Returns the verified headers, from the tip backwards.
    pub fn headers(&self) -> &[ProofHeader] {
        &self.headers
    }

    /// Returns whether the walk has reached genesis.
    pub fn is_complete(&self) -> bool {
        self.expected_hash.is_none()
    }

    /// Checks that `headers`, ordered from oldest to newest, are the proof's headers that precede
    /// its newest `position` ones, and keeps those that are new. Headers before an error are kept.
    pub fn accept_headers(
        &mut self,
        consensus: &Consensus,
        position: usize,
        headers: &[ProofHeader],
    ) -> Result<(), ProofError> {
        for (index, header) in (position..).zip(headers.iter().rev()) {
            let expected_hash = self.headers.get(index).map(|known| known.hash).or(self.expected_hash);
            if Some(header.hash) != expected_hash {
                let (height, hash) = (header.header.height, header.hash);
                return Err(ProofError::UnexpectedHeader {
                    height,
                    hash,
                    expected_hash: expected_hash.unwrap_or(Hash::ZERO),
                });
            }
            if index >= self.headers.len() {
                self.push_header(consensus, header)?;
            }
        }
        self.extend_from_pool(consensus, &HeaderPool::default())
    }

    /// Continues with headers from `pool`, and genesis, for as long as they suffice. An error
    /// shows that the tip's chain is invalid.
    pub fn extend_from_pool(&mut self, consensus: &Consensus, pool: &HeaderPool) -> Result<(), ProofError> {
        while let Some(hash) = self.expected_hash {
            let height = self.headers.last().map_or(u64::MAX, |newer| newer.header.height);
            let result = match pool.find_header(&hash, height) {
                Some(header) => self.push_header(consensus, header),
                None if hash == consensus.genesis().hash => {
                    self.push_header(consensus, &ProofHeader::from_genesis(consensus))
                }
                None => break,
            };
            match result {
                Err(ProofError::Omission { .. }) => break,
                result => result?,
            }
        }
        Ok(())
    }

    /// Appends the header with the expected hash. On error the walk is unchanged.
    fn push_header(&mut self, consensus: &Consensus, header: &ProofHeader) -> Result<(), ProofError> {
        consensus.check_header(&header.header, &header.hash)?;
        let mut windows = self.windows;
        let level = windows.count_header(header.level);
        if header.witness.tag > level {
            return Err(ProofError::Omission { height: header.header.height, level });
        }
        let header = header.skip_below(level);
        if let Some(newer) = self.headers.last() {
            consensus.check_pair(&header.header, &newer.header)?;
            let is_parent = header.header.height + 1 == newer.header.height;
            if is_parent != (newer.witness.tag == 0) || !header.precedes(&newer.interlink) {
                return Err(ProofError::InconsistentInterlink { height: newer.header.height });
            }
        }
        self.windows = windows;
        self.expected_hash = header.interlink.iter().next().map(|entry| entry.hash);
        self.headers.push(header);
        Ok(())
    }

    /// Returns the proof, or [`ProofError::Truncated`] if the walk has not reached genesis.
    pub fn to_proof(&self) -> Result<Proof, ProofError> {
        if !self.is_complete() {
            return Err(ProofError::Truncated {
                height: self.headers.last().map_or(0, |oldest| oldest.header.height),
            });
        }
        Ok(Proof::from_headers(self.headers.iter().rev().cloned().collect()))
    }
}
