//! Checks the tip that one peer claims, as a wallet does: by uniform samples of its work after the last common block.
//!
//! [`audit_claim`] uses one connection of the client protocol, and two to ten round trips after the connect, whatever the
//! depth of the fork is. The peer need not be ready. The `sampling` module decides, and performs no I/O.

mod sampling;

use std::{net::IpAddr, time::Duration};

use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::{BlockReference, Work};
use superblock_net::transport::{self, ByteCounter, TransportError};
use superblock_proof::{ProofError, Prover};
use superblock_wire::{
    PeerAddress, Request, Response, decode, encode,
    message::{MAXIMUM_MESSAGE_BYTES, encode_batch, shorten_hash},
};
use tokio::time::{error::Elapsed, timeout};

pub use self::sampling::AuditedChain;
use self::sampling::ChainAudit;
use crate::peer::link::connect_from;

/// The limit on the connect with the claim, and on each later round trip. A response has up to about 30 KB.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

/// Why a peer has not shown the work that it claims.
#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    /// The peer has sent an authenticated response that no honest node sends.
    #[error("the claim is refuted: {0}")]
    Refuted(String),
    /// The connection failed or timed out, or the peer no longer has that work. An honest peer can cause each of these.
    #[error("the audit is unanswered: {0}")]
    Unanswered(String),
}

impl From<ProofError> for AuditError {
    fn from(error: ProofError) -> Self {
        Self::Refuted(error.to_string())
    }
}

impl From<TransportError> for AuditError {
    fn from(error: TransportError) -> Self {
        Self::Unanswered(error.to_string())
    }
}

impl From<Elapsed> for AuditError {
    fn from(_: Elapsed) -> Self {
        Self::Unanswered(format!("no response within {} s", RESPONSE_TIMEOUT.as_secs()))
    }
}

/// Audits the current tip of the peer at `address`, which must have at least `claimed_work`, against `local_chain`.
///
/// It draws as many samples as show that tip to be over k blocks ahead of the local one, or heavier if it replaces a stable block.
/// A tip that is neither gets the minimum of 16, and a close race the maximum of 128. The connection leaves from `source_ip`.
/// `report_progress` receives what has been shown after each response, which holds even if a later one fails.
pub async fn audit_claim(
    address: &PeerAddress,
    claimed_work: Work,
    local_chain: &Prover,
    source_ip: Option<IpAddr>,
    mut report_progress: impl FnMut(AuditedChain),
) -> Result<AuditedChain, AuditError> {
    let (genesis_hash, request) = (local_chain.view().consensus().genesis().hash, encode(&Request::Claim));
    let connect = async {
        let (stream, counter) = (connect_from(source_ip, address).await?, ByteCounter::default());
        transport::connect(stream, &genesis_hash, &address.key, &request, MAXIMUM_MESSAGE_BYTES, counter)
            .await
    };
    let (mut connection, response) = timeout(RESPONSE_TIMEOUT, connect).await??;
    let Ok(Response::Claim(claim)) = decode(&response) else {
        return Err(AuditError::Refuted("the response to a request for the claim is no claim".to_owned()));
    };
    let (header, hash) = (claim.tip.header, claim.tip.compute_hash());
    if header.work < claimed_work {
        return Err(AuditError::Unanswered(format!("the tip has work {}, not {claimed_work}", header.work)));
    }
    let (mut audit, mut generator) = (ChainAudit::new(local_chain, header, hash)?, StdRng::from_os_rng());
    while let Some(request) = audit.create_request(&mut generator) {
        let batch =
            encode_batch(Some(shorten_hash(&hash)), &mut vec![encode(&Request::Opening(request.clone()))]);
        let exchange = async {
            connection.writer.write_message(&batch).await?;
            connection.reader.read_message(MAXIMUM_MESSAGE_BYTES).await
        };
        match decode(&timeout(RESPONSE_TIMEOUT, exchange).await??) {
            Ok(Response::Opening(opening)) => audit.add_opening(&request, &opening)?,
            Ok(Response::UnknownTip { .. }) => {
                return Err(AuditError::Unanswered(format!("the peer no longer has the tip {hash}")));
            }
            _ => {
                return Err(AuditError::Refuted(
                    "the response to a request for an opening is no opening".to_owned(),
                ));
            }
        }
        report_progress(audit.summarize_chain());
    }
    Ok(audit.summarize_chain())
}

/// The tip of the local chain, with which other chains are compared.
#[derive(Clone, Copy, Debug)]
pub struct LocalTip {
    /// The last block.
    pub block: BlockReference,
    /// The work of k blocks at its difficulty.
    pub suffix_work: Work,
}

impl LocalTip {
    /// Returns the least work of a chain that leads by over k blocks.
    pub fn get_leading_work(&self) -> Work {
        self.block.work.saturating_add(self.suffix_work).saturating_add(1)
    }
}

impl From<&Prover> for LocalTip {
    fn from(prover: &Prover) -> Self {
        let consensus = prover.view().consensus();
        let block_work = consensus.compute_block_work(&prover.sealed_tip().header);
        Self { block: prover.tip(), suffix_work: block_work.saturating_mul(consensus.suffix_length().into()) }
    }
}
