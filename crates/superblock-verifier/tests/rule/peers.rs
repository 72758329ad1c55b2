//! Peers that claim a chain and serve all, some or none of it.

use std::{rc::Rc, sync::LazyLock};

use superblock_responder::{build_claim, build_details};
use superblock_wire::{Claim, ClaimDetails, KeyPair};

use crate::chains::{Chain, TIP_HEIGHT, build_honest};

/// The keys of the peers, by index.
pub static KEY_PAIRS: LazyLock<Vec<KeyPair>> =
    LazyLock::new(|| (1..=100).map(|byte| KeyPair::from_private_key([byte; 32])).collect());

/// One thing that a client can ask about a tip.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// At most this many further proof headers.
    Proof(u16),
    Ancestry,
    Prefix(u64),
    Block(u64),
    /// The unanswered samples, which every round includes.
    Samples,
}

pub const WHOLE_PROOF: Request = Request::Proof(u16::MAX);

/// The state of a peer once it has been drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PeerState {
    /// Its claim has arrived.
    Answered,
    /// Its claim has arrived, and a round has timed out.
    Stalled,
    /// It has been asked, and its window is open.
    Awaited,
    /// Its window has closed.
    Silent,
    /// It is remembered, and has not been asked.
    Skipped,
}

#[derive(Clone)]
pub struct Peer {
    pub chain: Chain,
    pub claim: Claim,
    pub details: ClaimDetails,
    pub state: PeerState,
    /// The driver asks only the first machine.
    pub replica_count: usize,
    pub has_signing_key: bool,
    pub is_withheld: Rc<dyn Fn(Request) -> bool>,
}

impl Peer {
    /// Returns a ready peer that claims and serves `chain`.
    pub fn new(chain: &Chain) -> Self {
        Self {
            chain: chain.clone(),
            claim: build_claim(chain, true),
            details: build_details(chain, 0),
            state: PeerState::Answered,
            replica_count: 1,
            has_signing_key: true,
            is_withheld: Rc::new(|_| false),
        }
    }

    /// Returns a peer of the honest chain that has not claimed it yet.
    pub fn without_claim(state: PeerState) -> Self {
        Self { state, ..Self::new(&build_honest(TIP_HEIGHT)) }
    }

    /// Returns a ready peer that claims `chain` and serves nothing.
    pub fn without_data(chain: &Chain) -> Self {
        Self::new(chain).withhold_requests(|_| true)
    }

    /// Like [`Self::without_data`], after a round has timed out.
    pub fn new_stalled(chain: &Chain) -> Self {
        Self { state: PeerState::Stalled, ..Self::without_data(chain) }
    }

    pub fn withhold_requests(self, is_withheld: impl Fn(Request) -> bool + 'static) -> Self {
        Self { is_withheld: Rc::new(is_withheld), ..self }
    }

    /// Names `short_hash` as the tip's parent.
    pub fn replace_parent(mut self, short_hash: [u8; 20]) -> Self {
        self.details.parents[0] = short_hash;
        self
    }

    pub fn mark_unready(mut self) -> Self {
        self.claim.is_ready = false;
        self
    }
}

/// Returns `count` copies of each peer, in order.
pub fn repeat_peers<const N: usize>(groups: [(usize, Peer); N]) -> Vec<Peer> {
    groups.into_iter().flat_map(|(count, peer)| vec![peer; count]).collect()
}
