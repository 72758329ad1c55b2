//! Whether the network is loaded. Each step computes that once, and no other module counts the busy machines.

use superblock_verifier::{Endpoint, PeerIndex};

use super::state::{Load, SyncState};
use crate::requests::Machine;

impl SyncState {
    pub(in crate::sync) fn may_be_loaded(&self) -> bool {
        self.load >= Load::Suspected
    }

    pub(super) fn is_loaded(&self) -> bool {
        self.load == Load::Reported
    }

    pub(super) fn compute_load(&self) -> Load {
        let evidence = self.evidence();
        let draw_size = evidence.list_drawn_peers().count().max(self.options.peer_count);
        let idle_machines = self
            .list_load_reporters()
            .filter(|(_, machine)| !machine.is_busy && machine.answered_at.is_some());
        let idle_count = idle_machines.count();
        if self.list_busy_machines().next().is_none() || 3 * idle_count > draw_size.saturating_mul(2) {
            return Load::Idle;
        }
        let undisputed_machines = self.list_busy_machines().filter(|endpoint| {
            let mut claims = evidence.list_peer_claims(PeerIndex(endpoint.peer));
            claims.next().is_none_or(|claim| !self.is_disputed(claim.tip))
        });
        if idle_count.max(1) <= 3 * undisputed_machines.count() { Load::Reported } else { Load::Suspected }
    }

    /// Returns the unrefuted machines that have said that they are busy.
    pub(super) fn list_busy_machines(&self) -> impl Iterator<Item = Endpoint> {
        let machines = self.list_load_reporters().filter(|(_, machine)| machine.is_busy);
        machines.map(|(endpoint, _)| *endpoint).filter(|endpoint| !self.is_refuted(*endpoint))
    }

    /// Returns the machines whose replies say something about the network's load. Those of the *down* peers do not.
    fn list_load_reporters(&self) -> impl Iterator<Item = (&Endpoint, &Machine)> {
        self.table.machines().iter().filter(|(endpoint, _)| {
            !self.down_machines.contains(endpoint) || self.evidence().find_drawn_peer(**endpoint).is_some()
        })
    }
}
