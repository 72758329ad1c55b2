//! The seeded choice of how an adversary serves its chain.

use super::{AdversaryOptions, DatagramFault, Fault, Strategy, context::BuildContext};

/// Which responses get the adversary's [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Trigger {
    /// Each response that would refute the claim.
    Refutation,
    /// Each response from this index on, and each refuting one. The claim has index 0.
    FromResponse(u64),
    /// Like [`Self::FromResponse`], with an index from 1 to this that each connection draws.
    FromRandomResponse(u64),
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Behaviour {
    pub trigger: Trigger,
    pub fault: Fault,
    pub datagram_fault: DatagramFault,
    /// Whether claims name the honest chain's blocks as their ancestors.
    pub has_honest_ancestors: bool,
    /// Whether the adversary has further tips, each heavier than the one before.
    pub has_rising_tips: bool,
}

impl Behaviour {
    pub fn choose(context: &mut BuildContext) -> Self {
        let AdversaryOptions { strategy, seed, fault, datagram_fault, .. } = context.options;
        let role = (strategy == Strategy::SharedCheapTip).then_some(seed as usize % 2);
        let forced_fault = fault.or(role.map(|role| strategy.list_faults()[role]));
        let forced_datagram_fault = datagram_fault.or(fault.map(|_| DatagramFault::None));
        let fault = context.choose_variant(
            "fault",
            forced_fault.as_ref().map_or(strategy.list_faults(), std::slice::from_ref),
        );
        let datagram_fault = context.choose_variant(
            "datagram_fault",
            forced_datagram_fault.as_ref().map_or(strategy.list_datagram_faults(), std::slice::from_ref),
        );
        let ancestor_choices: &[bool] =
            match (strategy, context.options.has_forged_ancestors.or(role.map(|role| role == 1))) {
                (_, Some(is_forged)) => &[is_forged],
                (Strategy::Impostor | Strategy::Stale, _) => &[false],
                _ => &[false, true],
            };
        Self {
            trigger: context.choose_variant("trigger", list_triggers(strategy, fault)),
            fault,
            datagram_fault,
            has_honest_ancestors: context.choose_variant("forged_ancestors", ancestor_choices),
            has_rising_tips: matches!(fault, Fault::UnknownTip | Fault::ClaimsInTurn)
                || datagram_fault == DatagramFault::RisingClaims
                || (strategy, fault) == (Strategy::Stall, Fault::Reset),
        }
    }
}

/// Returns the triggers among which the seed chooses. A repeated trigger is likelier.
fn list_triggers(strategy: Strategy, fault: Fault) -> &'static [Trigger] {
    use Trigger::{FromRandomResponse, FromResponse, Refutation};
    match (strategy, fault) {
        (_, Fault::ClaimOnly | Fault::WithholdAncestry | Fault::Overrun) | (Strategy::SharedCheapTip, _) => {
            &[FromResponse(1)]
        }
        (_, Fault::DelayThenSilence | Fault::ClaimsInTurn) => &[FromResponse(0), FromResponse(1)],
        (Strategy::Impostor, _) => &[FromResponse(1), FromRandomResponse(8)],
        (Strategy::Stall, _) => {
            &[Refutation, FromResponse(1), FromResponse(1), FromRandomResponse(4), FromResponse(0)]
        }
        (Strategy::StallingRival, _) => &[FromResponse(1), FromRandomResponse(4)],
        (Strategy::Garbage, _) => &[FromResponse(0), FromResponse(1), FromRandomResponse(6)],
        (_, Fault::Delay | Fault::Trickle) => &[FromResponse(1)],
        // No response refutes a valid chain.
        _ if fault != Fault::None && strategy.has_valid_chain() => &[FromRandomResponse(4)],
        _ => &[Refutation],
    }
}
