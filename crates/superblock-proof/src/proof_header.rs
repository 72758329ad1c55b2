//! A header with the older part of its interlink.

use std::sync::Arc;

use superblock_chain::{
    BlockReference, Consensus, GENESIS_LEVEL, Hash, Header, Level,
    interlink::{InterlinkEntry, Witness},
};

use crate::ProofError;

/// Interlink entries from newest to oldest. Clones share their elements.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Interlink(Option<Arc<(InterlinkEntry, Interlink)>>);

impl Interlink {
    /// Returns the interlink of the first block.
    pub(crate) fn from_genesis(consensus: &Consensus) -> Self {
        ProofHeader::from_genesis(consensus).build_next_interlink()
    }

    /// Returns `hashes`, which are ordered from newest to oldest and whose levels must rise,
    /// followed by this interlink's entries of higher levels.
    pub(crate) fn extend(&self, consensus: &Consensus, hashes: &[Hash]) -> Result<Self, ProofError> {
        let (mut interlink, mut older_level) = (self.clone(), GENESIS_LEVEL);
        for &hash in hashes.iter().rev() {
            let level = consensus.compute_level(&hash);
            if older_level <= level {
                return Err(ProofError::Encoding(format!(
                    "interlink entry {hash} of level {level} is out of order"
                )));
            }
            (interlink, older_level) = (interlink.push(InterlinkEntry { hash, level }), level);
        }
        Ok(interlink)
    }

    /// Returns the entries from newest to oldest.
    pub fn iter(&self) -> impl Iterator<Item = InterlinkEntry> {
        std::iter::successors(self.0.as_deref(), |(_, older)| older.0.as_deref()).map(|(entry, _)| *entry)
    }

    /// Returns the interlink that follows a block: `entry`, then the entries of higher levels.
    pub(crate) fn push(&self, entry: InterlinkEntry) -> Self {
        let older = self.skip_below(entry.level.saturating_add(1));
        Self(Some(Arc::new((entry, older.clone()))))
    }

    fn skip_below(&self, level: Level) -> &Self {
        match self.0.as_deref() {
            Some((entry, older)) if entry.level < level => older.skip_below(level),
            _ => self,
        }
    }
}

/// A header whose hash was computed from its fields, its witness and the rest of its interlink.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProofHeader {
    /// The numeric fields.
    pub header: Header,
    /// The block hash.
    pub hash: Hash,
    /// The block's level.
    pub level: Level,
    /// Stands for the content and the newer interlink entries. With tag 0 it is the content hash.
    pub witness: Witness,
    /// The entries that the witness does not cover. The first is the preceding proof header.
    pub interlink: Interlink,
}

impl ProofHeader {
    /// Returns the header that every proof starts with.
    pub fn from_genesis(consensus: &Consensus) -> Self {
        let genesis = consensus.genesis();
        Self {
            header: genesis.header,
            hash: genesis.hash,
            level: consensus.compute_level(&genesis.hash),
            witness: Witness::new(genesis.content_hash),
            interlink: Interlink::default(),
        }
    }

    /// Returns the reference to this block.
    pub fn to_reference(&self) -> BlockReference {
        self.header.to_reference(self.hash)
    }

    /// Returns the content hash, which is known if the preceding proof header is the parent.
    pub fn get_content_hash(&self) -> Option<Hash> {
        (self.witness.tag == 0).then_some(self.witness.hash)
    }

    /// Returns this header with the entries below `level` moved into the witness.
    pub fn skip_below(&self, level: Level) -> Self {
        Self {
            witness: self.witness.absorb(self.interlink.iter().take_while(|entry| entry.level < level)),
            interlink: self.interlink.skip_below(level).clone(),
            ..*self
        }
    }

    /// Returns whether `interlink` equals [`Self::build_next_interlink`], without allocating.
    pub(crate) fn precedes(&self, interlink: &Interlink) -> bool {
        let entry = InterlinkEntry { hash: self.hash, level: self.level };
        let older = self.interlink.skip_below(self.level.saturating_add(1));
        interlink.0.as_deref().map(|(first, rest)| (first, rest)) == Some((&entry, older))
    }

    /// Returns the known interlink of the next proof header.
    pub(crate) fn build_next_interlink(&self) -> Interlink {
        self.interlink.push(InterlinkEntry { hash: self.hash, level: self.level })
    }
}
