//! Ergo headers and proofs for this project's blocks.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use ergo_chain_types::{
    ADDigest, AutolykosSolution, BlockId, Digest32, ExtensionCandidate, Header, Votes, ec_point::generator,
};
use ergo_nipopow::{NipopowAlgos, NipopowProof, PoPowHeader};
use num_bigint::{BigInt, Sign};
use sigma_ser::ScorexSerializable;
use superblock_chain::{ChainView, Consensus, Hash};
use superblock_proof::Proof;

/// The newest superblocks per level that Ergo's prover receives. It selects about 2m of them.
const CANDIDATE_COUNT: usize = 200;

/// Returns a version 1 header with the block's own difficulty and `hash` as its puzzle result, so
/// that Ergo derives the level by itself. Its id is `hash`, in place of the real one.
pub fn convert_header(consensus: &Consensus, header: &superblock_chain::Header, hash: &Hash) -> Header {
    let difficulty =
        i16::try_from(consensus.compute_block_work(header)).expect("difficulties are below 2^15");
    Header {
        version: 1,
        id: BlockId(hash.0.into()),
        parent_id: BlockId(Digest32::zero()),
        ad_proofs_root: Digest32::zero(),
        state_root: ADDigest::zero(),
        transaction_root: Digest32::zero(),
        timestamp: header.timestamp * 1000,
        n_bits: 0x0200_0000 | (difficulty as u64) << 8,
        // Ergo's genesis block has height 1.
        height: header.height as u32 + 1,
        extension_root: Digest32::zero(),
        autolykos_solution: AutolykosSolution {
            miner_pk: Box::new(generator()),
            pow_onetime_pk: Some(Box::new(generator())),
            nonce: header.nonce.to_be_bytes().to_vec(),
            pow_distance: Some(BigInt::from_bytes_be(Sign::Plus, &hash.0)),
        },
        votes: Votes([0; 3]),
    }
}

/// Returns Ergo's best-argument score of the headers of `proof` above `height`.
pub fn compute_score(consensus: &Consensus, proof: &Proof, height: u64) -> Result<u128> {
    let headers = proof.get_headers_after(height).iter();
    let headers: Vec<_> =
        headers.map(|block| convert_header(consensus, &block.header, &block.hash)).collect();
    let score =
        NipopowAlgos::default().best_arg(&headers.iter().collect::<Vec<_>>(), consensus.parameters().m);
    Ok(score.map_err(describe_error)? as u128)
}

fn describe_error(error: impl std::fmt::Debug) -> anyhow::Error {
    anyhow!("ergo-nipopow: {error:?}")
}

fn read_header(chain: &dyn ChainView, height: u64) -> Result<Header> {
    let record = chain.read_record(height)?;
    Ok(convert_header(chain.consensus(), &record.header, &record.hash))
}

/// Returns a superset of the heights in Ergo's proof. Its prover copies the chain once per level,
/// which is impractical for a whole history.
fn select_candidates(chain: &dyn ChainView) -> Result<BTreeSet<u64>> {
    let mut heights = BTreeSet::from([0]);
    let mut counts = [0; 256];
    for height in (1..=chain.tip_height()).rev() {
        let level =
            NipopowAlgos::default().max_level_of(&read_header(chain, height)?).map_err(describe_error)?;
        let counts = &mut counts[..=usize::try_from(level)?];
        if counts.last().is_some_and(|count| *count < CANDIDATE_COUNT) {
            heights.insert(height);
        }
        counts.iter_mut().for_each(|count| *count += 1);
    }
    Ok(heights)
}

/// Returns the proof that Ergo's prover makes for `chain`, with the chain's m and k.
pub fn build_proof(chain: &dyn ChainView) -> Result<NipopowProof> {
    let candidate_heights = select_candidates(chain)?;
    let mut candidates = Vec::new();
    let (mut parent_id, mut interlinks) = (BlockId(Digest32::zero()), Vec::new());
    for height in 0..=chain.tip_height() {
        let mut header = Header { parent_id, ..read_header(chain, height)? };
        if candidate_heights.contains(&height) {
            // Parsing computes the real id.
            header = Header::scorex_parse_bytes(&header.scorex_serialize_bytes()?)?;
            let fields =
                if height == 0 { Vec::new() } else { NipopowAlgos::pack_interlinks(interlinks.clone()) };
            let extension = ExtensionCandidate::new(fields).map_err(describe_error)?;
            let interlinks_proof =
                NipopowAlgos::proof_for_interlink_vector(&extension).context("no interlink proof")?;
            candidates.push(PoPowHeader {
                header: header.clone(),
                interlinks: interlinks.clone(),
                interlinks_proof,
            });
        }
        parent_id = header.id;
        interlinks = NipopowAlgos::update_interlinks(header, interlinks).map_err(describe_error)?;
    }
    let parameters = chain.consensus().parameters();
    NipopowAlgos::default().prove(&candidates, parameters.k, parameters.m).map_err(describe_error)
}

/// Runs the link and interlink checks of Ergo's private `is_valid`. Ergo checks no puzzle there.
pub fn check_proof(proof: &NipopowProof) -> Result<()> {
    ensure!(proof.has_valid_connections(), "Ergo's proof has a broken link");
    let mut headers = proof.prefix.iter().chain([&proof.suffix_head]);
    ensure!(headers.all(PoPowHeader::check_interlinks_proof), "Ergo's proof has a wrong interlink");
    Ok(())
}
