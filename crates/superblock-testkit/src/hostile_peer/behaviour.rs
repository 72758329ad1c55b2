//! The lies of a hostile peer, each as a script on top of the honest chain.

use std::{net::SocketAddr, sync::Arc};

use serde::Deserialize;
use superblock_chain::{ChainView, Hash, MemoryChain, ReadError, Transaction};
use superblock_node::peer::protocol::{PeerRequest, PeerResponse, SyncStatus};

use super::PeerScript;
use crate::{
    branch::{BranchObserver, MinedBranch},
    generator::get_unix_time,
};

/// How far ahead future blocks reach, and a false clock is.
const LEAD_SECONDS: u64 = 2 * 86_400;
/// The blocks by which an invalid or withheld branch leads the honest chain.
const LEAD_BLOCK_COUNT: u64 = 20;

/// What hostile peers do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Behaviour {
    /// They follow the protocol.
    #[default]
    None,
    /// They claim 1,000 times the work of the tip that they serve.
    FalseWork,
    /// They claim 1,000 times the work of a longer chain, and answer only requests for the time.
    UnservedWork,
    /// They extend each tip with a block whose puzzle is unsolved, beneath valid ones.
    InvalidBlocks,
    /// They extend each tip with valid blocks whose timestamps reach two days ahead.
    FutureBlocks,
    /// They extend each tip with valid blocks, and never send their transactions.
    WithheldBodies,
    /// They reconnect continually, each time with new keys at a socket that never answers.
    AddressFlood,
    /// They hold more connections to each node than it admits.
    ConnectionFlood,
    /// They state a time that is two days ahead.
    FalseTime,
    /// They say that they are still catching up.
    NeverReady,
}

impl Behaviour {
    /// Returns the script for the tip of `base`. Valid new blocks go to `observer`, since nodes may adopt them.
    pub(super) fn build_script(
        self,
        base: Arc<dyn ChainView>,
        silent_socket: SocketAddr,
        observer: Option<&BranchObserver>,
    ) -> Result<PeerScript, ReadError> {
        let fork_height = base.tip_height();
        let mut branch = MinedBranch { chain: MemoryChain::fork(base, fork_height)?, fork_height };
        self.extend_chain(&mut branch.chain);
        if let (Self::FutureBlocks, Some(observer)) = (self, observer) {
            observer(&branch)?;
        }
        let mut script = PeerScript::new(&branch.chain)?;
        script.gossiped_socket = (self == Self::AddressFlood).then_some(silent_socket);
        if self == Self::NeverReady {
            script.announcement.status = SyncStatus::Behind;
        }
        Ok(match self {
            Self::FalseWork => script.inflate_claim(),
            Self::UnservedWork => script
                .inflate_claim()
                .filter_responses(|request, response| (*request == PeerRequest::TIME).then_some(response)),
            Self::WithheldBodies => script.filter_responses(|request, response| {
                (!matches!(request, PeerRequest::Bodies(_))).then_some(response)
            }),
            Self::FalseTime => script.filter_responses(|_, response| match response {
                PeerResponse::Time(seconds) => Some(PeerResponse::Time(seconds + LEAD_SECONDS)),
                response => Some(response),
            }),
            _ => script,
        })
    }

    fn extend_chain(self, chain: &mut MemoryChain) {
        let now = get_unix_time();
        match self {
            Self::FutureBlocks => {
                while chain.mine_block(now + LEAD_SECONDS, Vec::new()).header.timestamp < now + LEAD_SECONDS {
                }
            }
            Self::InvalidBlocks | Self::UnservedWork | Self::WithheldBodies => {
                if self == Self::InvalidBlocks {
                    append_unsolved_block(chain);
                }
                for index in 0..LEAD_BLOCK_COUNT {
                    chain.mine_block(
                        now,
                        vec![Transaction(format!("hostile peer {now} {index}").into_bytes())],
                    );
                }
            }
            _ => {}
        }
    }
}

/// At difficulty 1 every hash solves the puzzle, so the block states too much work instead.
fn append_unsolved_block(chain: &mut MemoryChain) {
    let state = chain.state();
    let mut template = state.build_template(state.tip().header.timestamp + 1, Hash::ZERO);
    let difficulty = state.consensus().compute_block_work(&template.header);
    if template.find_nonce(0..1024, |hash| !hash.meets_difficulty(difficulty)).is_none() {
        template.header.work += 1;
    }
    chain.append_unchecked(&template, Vec::new());
}
