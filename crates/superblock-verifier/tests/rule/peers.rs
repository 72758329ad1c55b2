//! Peers that claim a chain and serve all, some or none of it.

use std::rc::Rc;

use superblock_chain::Work;
use superblock_verifier::{Claim, Hearing, ProofExtent, Service};

use crate::chains::{Chain, build_claim};

/// One thing that the rule needs about a tip.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Proof(ProofExtent),
    Ancestry,
    Prefix(u64),
    Block(u64),
    Sample(Work),
}

pub const WHOLE_PROOF: Request = Request::Proof(ProofExtent::Whole);

pub fn is_sample(request: Request) -> bool {
    matches!(request, Request::Sample(_))
}

#[derive(Clone)]
pub struct Peer {
    /// `None` for a peer that never answers.
    pub claim: Option<(Chain, Claim)>,
    pub service: Service,
    /// The state of a peer without a claim, once it has been asked.
    pub hearing: Hearing,
    pub is_withheld: Rc<dyn Fn(Request) -> bool>,
}

impl Peer {
    /// Returns a ready peer that claims and serves `chain`.
    pub fn new(chain: &Chain) -> Self {
        Self { claim: Some((chain.clone(), build_claim(chain))), ..Self::without_claim(Hearing::Awaited) }
    }

    pub fn without_claim(hearing: Hearing) -> Self {
        Self { claim: None, service: Service::Prompt, hearing, is_withheld: Rc::new(|_| false) }
    }

    /// Returns a ready peer that claims `chain` and serves nothing.
    pub fn without_data(chain: &Chain, service: Service) -> Self {
        Self { service, ..Self::new(chain).withhold_requests(|_| true) }
    }

    pub fn withhold_requests(self, is_withheld: impl Fn(Request) -> bool + 'static) -> Self {
        Self { is_withheld: Rc::new(is_withheld), ..self }
    }

    pub fn alter_claim(mut self, alter: impl FnOnce(&mut Claim)) -> Self {
        alter(&mut self.claim.as_mut().unwrap().1);
        self
    }

    pub fn mark_unready(self) -> Self {
        self.alter_claim(|claim| claim.is_ready = false)
    }
}

/// Returns `count` copies of each peer, in order.
pub fn repeat_peers<const N: usize>(groups: [(usize, Peer); N]) -> Vec<Peer> {
    groups.into_iter().flat_map(|(count, peer)| vec![peer; count]).collect()
}
