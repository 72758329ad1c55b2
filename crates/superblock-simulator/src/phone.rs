//! A client that syncs many times with the wallet's memory and draw, and hostile peers that adapt to that memory.

use std::{
    net::{Ipv4Addr, SocketAddr},
    panic::{AssertUnwindSafe, catch_unwind},
};

use rand::Rng;
use strum::VariantArray;
use superblock_client_core::{
    peers::{PeerMemory, draw_peers},
    sync::Candidate,
};
use superblock_testkit::chains::HISTORY_END_TIME;
use superblock_wire::PeerAddress;

use super::{SimulatedPeer, SyncPlan, SyncRecord, peer::get_key_pair};

/// A plan with its record, which is `None` if the sync panicked.
pub(super) type SyncRun = (SyncPlan, Option<SyncRecord>);

/// Runs `plan`, and catches a panic.
pub(super) fn run_plan(plan: SyncPlan) -> SyncRun {
    let record = catch_unwind(AssertUnwindSafe(|| plan.setup.run_sync())).ok();
    (plan, record)
}

/// In which syncs a hostile peer attacks. In the others it serves the honest chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray, strum::Display)]
#[strum(serialize_all = "kebab-case")]
pub(super) enum AttackSchedule {
    Always,
    /// Each peer attacks in every second sync.
    Alternate,
    /// The first hostile peer that the phone does not remember attacks.
    OneAtATime,
    /// Each peer attacks unless the phone remembers it.
    UnlessRemembered,
}

impl AttackSchedule {
    /// The hostile peers are the first of the list, which `is_remembered` describes.
    pub fn is_attacking(self, peer: usize, sync_index: u64, is_remembered: &[bool]) -> bool {
        match self {
            Self::Always => true,
            Self::Alternate => (peer as u64 + sync_index).is_multiple_of(2),
            Self::OneAtATime => is_remembered.iter().position(|is_remembered| !is_remembered) == Some(peer),
            Self::UnlessRemembered => !is_remembered[peer],
        }
    }
}

/// What a wallet keeps about its peers between syncs.
pub(super) struct Phone {
    memory: PeerMemory,
    /// The clock of `memory`. It is separate from that of the syncs, because their chains do not grow.
    pub unix_time: u64,
}

impl Phone {
    pub fn new() -> Self {
        Self { memory: PeerMemory::default(), unix_time: HISTORY_END_TIME }
    }

    fn annotate_candidates(&self, mut candidates: Vec<Candidate>) -> Vec<Candidate> {
        self.memory.annotate_candidates(&mut candidates, self.unix_time);
        candidates
    }

    /// Returns, in the order of the list, whether the next draw may skip each peer.
    pub fn list_remembered_peers(&self, list_length: usize) -> Vec<bool> {
        let peer = SimulatedPeer::new_silent();
        let candidates =
            self.annotate_candidates((0..list_length).map(|index| peer.build_candidate(index)).collect());
        candidates.iter().map(|candidate| candidate.is_remembered).collect()
    }

    /// Draws from the peers of `plan`, which are in the order of the list, runs the sync and remembers its outcome.
    pub fn run_sync(&mut self, mut plan: SyncPlan, random: &mut impl Rng) -> SyncRun {
        let build_address = |index: usize| {
            PeerAddress::from_key_pair(
                get_key_pair(index),
                SocketAddr::from((Ipv4Addr::LOCALHOST, index as u16)),
            )
        };
        let drawn = draw_peers(&Vec::from_iter((0..plan.roles.len()).map(build_address)), random);
        let candidates = self.annotate_candidates(plan.setup.list_candidates());
        let select_peer = |index: usize| {
            let peer = SimulatedPeer {
                key_index: Some(index),
                is_remembered: candidates[index].is_remembered,
                is_signing_key_known: candidates[index].signing_key.is_some(),
                ..plan.setup.peers[index].clone()
            };
            (peer, plan.roles[index].clone())
        };
        (plan.setup.peers, plan.roles) = drawn.iter().map(|address| select_peer(address.port.into())).unzip();
        let (plan, record) = run_plan(plan);
        if let Some(record) = &record {
            // A promoted monitor or entry has a report too.
            let nodes =
                Vec::from_iter((0..plan.setup.count_nodes()).map(|index| plan.setup.build_candidate(index)));
            self.memory.record_outcome(&nodes, &record.outcome, self.unix_time);
        }
        (plan, record)
    }
}
