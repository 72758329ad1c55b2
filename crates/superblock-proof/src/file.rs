//! The file format of a proof.

use superblock_chain::{Consensus, Hash};

use crate::{Proof, ProofError, ProofWalk, Segment};

const MAGIC: &[u8] = b"SBPF";
const FORMAT_VERSION: u8 = 1;

/// The size limit of a proof file, about 70 times the size at 4 million blocks.
pub const MAXIMUM_FILE_BYTES: usize = 1 << 20;

impl Proof {
    /// Decodes and verifies a proof file. Any bytes other than the tip's one encoding are rejected.
    pub fn verify_file(consensus: &Consensus, bytes: &[u8]) -> Result<Self, ProofError> {
        let Some((&version, content)) = bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) else {
            return Err(ProofError::NotAProofFile);
        };
        if version != FORMAT_VERSION {
            return Err(ProofError::UnsupportedVersion { version, supported_version: FORMAT_VERSION });
        }
        if bytes.len() > MAXIMUM_FILE_BYTES {
            return Err(ProofError::Encoding(format!("the file exceeds {MAXIMUM_FILE_BYTES} bytes")));
        }
        let (genesis, segment): (Hash, Segment) = postcard::from_bytes(content)?;
        let expected_genesis = consensus.genesis().hash;
        if genesis != expected_genesis {
            return Err(ProofError::WrongNetwork { genesis, expected_genesis });
        }
        let headers = segment.decode(consensus)?;
        let mut walk = ProofWalk::new(consensus, headers.last().map_or(genesis, |tip| tip.hash));
        walk.accept_headers(consensus, 0, &headers)?;
        let proof = walk.to_proof()?;
        if proof.encode_file() != bytes {
            return Err(ProofError::Encoding("the encoding is not canonical".to_owned()));
        }
        Ok(proof)
    }

    /// Returns the bytes that [`Proof::verify_file`] accepts.
    pub fn encode_file(&self) -> Vec<u8> {
        let genesis = &self.headers()[0];
        let content = (genesis.hash, Segment::encode(genesis, &self.headers()[1..]));
        postcard::to_extend(&content, [MAGIC, &[FORMAT_VERSION]].concat())
            .expect("a segment always serializes")
    }
}
