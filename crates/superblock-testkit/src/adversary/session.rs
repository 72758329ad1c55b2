//! One connection of an adversary, without I/O.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use superblock_chain::ChainView;
use superblock_proof::{AncestryProof, KnownHeaders, Opening, OpeningRequest, ProofError, Prover};
use superblock_wire::{
    Request, RespondError, Response, build_responses, encode,
    message::{ShortHash, get_ancestor_heights, shorten_hash},
};

use super::{Adversary, DatagramFault, Fault, datagram_fault::compute_stream_delay, fault::FaultContext};

/// The state of one connection. It answers for one tip.
pub struct Session {
    adversary: Arc<Adversary>,
    /// `None` for the adversary's decoy.
    tip_index: Option<usize>,
    /// A step that precedes the first response.
    first_action: Option<Action>,
    first_faulty_index: u64,
    response_count: u64,
    has_ended: bool,
    random: Pcg64Mcg,
}

impl Session {
    /// Starts a connection. `connection_seed` should differ between connections.
    pub fn new(adversary: Arc<Adversary>, connection_seed: u64) -> Self {
        let mut random = Pcg64Mcg::seed_from_u64(adversary.options.seed.rotate_left(32) ^ connection_seed);
        let first_faulty_index = match adversary.trigger {
            Trigger::Refutation => u64::MAX,
            Trigger::FromResponse(index) => index,
            // Early indexes are likelier, because a client asks most peers for few responses.
            Trigger::FromRandomResponse(last_index) => {
                random.random_range(1..=last_index).min(random.random_range(1..=last_index))
            }
        };
        let tip_index = Some(random.random_range(0..adversary.tips.len()));
        let first_action = match adversary.datagram_fault {
            DatagramFault::LateFallback => Some(Action::Delay(compute_stream_delay())),
            DatagramFault::RefuseStream => Some(Action::Close),
            _ => None,
        };
        Self {
            adversary,
            tip_index,
            first_action,
            first_faulty_index,
            response_count: 0,
            has_ended: false,
            random,
        }
    }

    /// Starts a connection that may resume a claim. Returns `None` if `resumed_tip` is not a tip of
    /// `adversary`.
    pub fn accept(adversary: &Arc<Adversary>, resumed_tip: Option<ShortHash>, seed: u64) -> Option<Self> {
        let session = Self::new(adversary.clone(), seed);
        let Some(resumed_tip) = resumed_tip else { return Some(session) };
        let index = adversary.provers().position(|prover| shorten_hash(&prover.tip().hash) == resumed_tip)?;
        let first_action = match adversary.datagram_fault {
            DatagramFault::RefuseStream | DatagramFault::ResetStream => Some(Action::Close),
            DatagramFault::SilentStream => Some(Action::StaySilent),
            DatagramFault::LateStream => Some(Action::Delay(compute_stream_delay())),
            _ => None,
        };
        let tip_index = match (adversary.datagram_fault, adversary.tips.len()) {
            (DatagramFault::OtherTip, 1) => None,
            (DatagramFault::OtherTip, tip_count) => Some((index + 1) % tip_count),
            _ => Some(index),
        };
        // The datagram was response 0.
        Some(Self { tip_index, first_action, response_count: 1, ..session })
    }

    /// Returns the script for a claim request in a datagram, of `Send`, `SendRaw` and `Delay`.
    pub fn respond_to_claim_datagram(mut self) -> Vec<Action> {
        let actions = self.build_actions(&Request::Claim);
        self.adversary.datagram_fault.convert_actions(actions, &mut self.random)
    }

    /// Returns the script for `request`. It is empty after a final action.
    pub fn respond(&mut self, request: &Request) -> Vec<Action> {
        let Some(first_action) = self.first_action.take() else { return self.build_actions(request) };
        self.has_ended = first_action.is_final();
        // A second wait for the same response would exceed the client's timeout.
        let actions = self.build_actions(request).into_iter().map(|action| match action {
            Action::Delay(_) => Action::Delay(Duration::ZERO),
            Action::Drip { message, chunk_length: 2.., .. } => Action::Send(message),
            action => action,
        });
        [first_action].into_iter().chain(actions).collect()
    }

    fn build_actions(&mut self, request: &Request) -> Vec<Action> {
        if self.has_ended {
            return Vec::new();
        }
        let adversary = self.adversary.clone();
        let tip = self.tip_index.map_or(adversary.decoy.as_ref(), |index| adversary.tips.get(index));
        let tip = tip.expect("an adversary that resumes another tip has a sibling tip or a decoy");
        let Ok(responses) = tip.build_responses(&adversary, request) else {
            self.has_ended = true;
            return vec![Action::Close];
        };
        let mut context = FaultContext {
            prover: &tip.prover,
            decoy: adversary.decoy.as_ref().map(|decoy| decoy.prover.proof()),
            delay: adversary.options.client_timeout.mul_f64(0.85),
            response_count: responses.len() as u32,
            random: &mut self.random,
        };
        let (mut actions, mut is_first) = (Vec::new(), true);
        for response in responses {
            let is_faulty = adversary.fault != Fault::None
                && (self.response_count >= self.first_faulty_index || tip.is_refuting(request, &response));
            self.response_count += 1;
            if is_faulty {
                actions.extend(adversary.fault.build_actions(response, is_first, &mut context));
                is_first = false;
            } else {
                actions.push(Action::Send(encode(&response)));
            }
            self.has_ended = actions.last().is_some_and(Action::is_final);
            if self.has_ended {
                break;
            }
        }
        actions
    }
}

