//! The honest, ready machines that have answered a sync, drawn or not. The network's record says which ones have.

use super::{DeliveredAnswer, PeerRecord, SyncPlan, SyncRecord, known_chains::KnownChain};

/// One such machine.
pub(super) struct HonestAnswer<'a> {
    /// The chain of the heaviest tip that it stated. It has left the others.
    pub chain: &'a KnownChain,
    /// Whether the machine had no fault and lost no packet, and the client's process was not suspended.
    pub is_undisturbed: bool,
}

impl SyncPlan {
    /// Omits the asked peers of a client with a `supporter_count`, whose quorum may overrule them.
    pub(super) fn list_honest_answers(&self, record: &SyncRecord) -> Vec<HonestAnswer<'_>> {
        let was_suspended = self.setup.suspensions.iter().any(|range| range.start <= record.elapsed);
        let mut answers = Vec::new();
        let mut add_machine = |traffic: &PeerRecord, replica, has_fault: bool| {
            let claims =
                traffic.claims.iter().map(|own| DeliveredAnswer::from_claim(own.replica, &own.claim));
            let stated = traffic
                .answers
                .iter()
                .copied()
                .chain(claims)
                .filter(|answer| answer.replica == replica && answer.is_ready);
            let chains = stated.filter_map(|answer| self.chains.find_stated_chain(&answer.tip));
            let is_undisturbed = !(has_fault || traffic.has_loss() || was_suspended);
            answers.extend(
                chains
                    .max_by_key(|chain| chain.facts.tip.work)
                    .map(|chain| HonestAnswer { chain, is_undisturbed }),
            );
        };
        for (role, traffic) in self.roles.iter().zip(&record.peers) {
            if role.is_honest()
                && (traffic.asked_time.is_none() || self.setup.get_supporter_count().is_none())
            {
                for (replica, machine) in role.list_machines().iter().enumerate() {
                    add_machine(
                        traffic,
                        replica,
                        machine.fault.is_some_and(|fault| fault.start <= record.elapsed),
                    );
                }
            }
        }
        record.entries.iter().for_each(|traffic| add_machine(traffic, 0, false));
        for (monitor, traffic) in
            self.setup.monitors.iter().zip(&record.monitors).filter(|(monitor, _)| !monitor.is_compromised)
        {
            add_machine(traffic, 0, monitor.has_fault);
        }
        answers
    }
}
