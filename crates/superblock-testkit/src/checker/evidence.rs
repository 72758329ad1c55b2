//! Every record of a run other than its syncs, merged from any number of files.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    path::Path,
};

use anyhow::ensure;
use superblock_chain::{BlockReference, ChainView, Hash};
use superblock_store::StoreView;
use superblock_wire::PublicKey;

use crate::recording::*;

/// The merged records, other than syncs.
#[derive(Default)]
pub struct Evidence {
    pub(super) loads: HashMap<RecordId, LoadRecord>,
    pub(super) replies: HashMap<RecordId, ReplyRecord>,
    pub(super) proofs: HashMap<RecordId, ProofRecord>,
    pub(super) nodes: BTreeMap<PublicKey, Vec<NodeRecord>>,
    pub(super) blocks: Vec<BlockRecord>,
    pub(super) mined_blocks: Vec<MinedBlock>,
    pub(super) problems: Vec<ProblemRecord>,
    pub(super) reference_chain: HashMap<u64, Hash>,
    pub(super) faults: Vec<FaultRecord>,
    pub(super) disks: Vec<DiskRecord>,
    pub(super) metrics: Vec<MetricsRecord>,
    pub(super) phases: Vec<PhaseRecord>,
}

impl Evidence {
    /// Reads histories and node logs.
    pub fn read_files(paths: &[impl AsRef<Path>]) -> anyhow::Result<Self> {
        let mut evidence = Self::default();
        for path in paths {
            read_records(path.as_ref(), SyncRecords::Skip, |record| evidence.add_record(record))?;
        }
        Ok(evidence)
    }

    /// Adds `record`, unless it is a sync. Fails if it belongs to another run than the earlier ones.
    pub fn add_record(&mut self, record: Record) -> anyhow::Result<()> {
        match record {
            Record::Sync(_) => {}
            Record::Load(load) => {
                let expected_hash = self.loads.values().next().unwrap_or(&load).genesis_hash;
                let hash = load.genesis_hash;
                ensure!(
                    hash == expected_hash,
                    "genesis_hash is {hash}, but an earlier load has {expected_hash}"
                );
                ensure!(!self.loads.contains_key(&load.id), "load {} was read twice", load.id);
                self.loads.insert(load.id, load);
            }
            Record::Chain(chain) => {
                for (height, hash) in chain.headers {
                    let earlier_hash = *self.reference_chain.entry(height).or_insert(hash);
                    ensure!(earlier_hash == hash, "two reference chains differ at height {height}");
                }
            }
            Record::Reply(reply) => drop(self.replies.insert(reply.id, reply)),
            Record::Proof(proof) => drop(self.proofs.insert(proof.id, proof)),
            Record::Node(record) => self.nodes.entry(record.node).or_default().push(record),
            Record::Block(block) => {
                self.mined_blocks.extend(block.mined);
                self.blocks.push(block);
            }
            Record::Problem(problem) => self.problems.push(problem),
            Record::Fault(fault) => self.faults.push(fault),
            Record::Disk(disk) => self.disks.push(disk),
            Record::Metrics(metrics) => self.metrics.push(metrics),
            Record::Phase(phase) => self.phases.push(phase),
        }
        Ok(())
    }

    /// Returns the keys of the nodes whose events were read. Only these count as honest.
    pub fn list_nodes(&self) -> Vec<PublicKey> {
        self.nodes.keys().copied().collect()
    }

    /// Returns the lightest tip that `node` can have served during `period`, and its readiness. A
    /// state is logged before it is served, so the one that it replaces is included.
    pub(super) fn find_lightest_state(
        &self,
        node: &PublicKey,
        (start_us, end_us): (u64, u64),
    ) -> Option<(BlockReference, bool)> {
        let records = self.nodes.get(node)?;
        let first_index = records.partition_point(|record| record.time_us < start_us).saturating_sub(2);
        let records = records[first_index..].iter().take_while(|record| record.time_us <= end_us);
        let lightest = records.min_by_key(|record| (record.tip.work, Reverse(record.time_us)))?;
        Some((lightest.tip, lightest.is_ready))
    }

    /// Returns whether the clock of `node` was stepped by `time_us`. Such a node may hold blocks from the
    /// future, which no client accepts and which it later removes.
    pub(super) fn has_clock_step(&self, node: &PublicKey, time_us: u64) -> bool {
        let mut faults = self.faults.iter().take_while(|fault| fault.time_us <= time_us);
        faults.any(|fault| fault.action == "step_clock" && fault.nodes.contains(node))
    }

    /// Returns whether `node` has reported the damage of `fault_time_us`, and is ready again at `time_us`.
    fn is_repaired(&self, node: &PublicKey, fault_time_us: u64, time_us: u64) -> bool {
        let mut reports =
            self.problems.iter().filter(|problem| problem.node == *node && problem.code == "corrupt_history");
        let report = reports.find(|problem| problem.time_us >= fault_time_us);
        let state =
            self.nodes.get(node).and_then(|records| records.iter().rfind(|record| record.time_us < time_us));
        report.zip(state).is_some_and(|(report, state)| state.is_ready && state.time_us > report.time_us)
    }

    /// Returns whether an injected fault can have kept `node` from completing a reply during `period`.
    pub(super) fn is_impaired(&self, node: &PublicKey, (start_us, end_us): (u64, u64)) -> bool {
        let mut is_paused = false;
        for fault in self.faults.iter().filter(|fault| fault.time_us <= end_us && fault.nodes.contains(node))
        {
            match fault.action.as_str() {
                "corrupt" | FLIP_BIT_ACTION if !self.is_repaired(node, fault.time_us, start_us) => {
                    return true;
                }
                "pause" | "resume" | "kill" | "restart" if fault.time_us >= start_us => return true,
                action @ ("pause" | "resume" | "kill" | "restart") => is_paused = action == "pause",
                _ => {}
            }
        }
        is_paused
    }

    /// Returns the blocks of `view` at every height that the records name.
    pub fn build_chain_record(&self, view: &StoreView) -> anyhow::Result<Record> {
        let hash = view.consensus().genesis().hash;
        for LoadRecord { genesis_hash, .. } in self.loads.values() {
            ensure!(
                hash == *genesis_hash,
                "the chain's genesis hash is {hash}, but the history's is {genesis_hash}"
            );
        }
        let reply_headers = self.replies.values().flat_map(|reply| &reply.headers);
        let headers = reply_headers.chain(self.proofs.values().flat_map(|proof| &proof.headers));
        let heights: BTreeSet<u64> = headers
            .map(|(height, _)| *height)
            .chain(self.replies.values().map(|reply| reply.tip.height))
            .chain(self.nodes.values().flatten().map(|record| record.tip.height))
            .chain(self.blocks.iter().map(|record| record.block.height.saturating_sub(1)))
            .filter(|height| *height <= view.tip_height())
            .collect();
        let headers = heights.into_iter().map(|height| Ok((height, view.read_record(height)?.hash)));
        Ok(Record::Chain(ChainRecord { headers: headers.collect::<anyhow::Result<_>>()? }))
    }
}
