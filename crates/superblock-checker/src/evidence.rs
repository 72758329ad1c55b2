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

use crate::{promise::REPORT_DEADLINE_US, recording::*};

/// The longest time from the record of a fault until its effect.
const INJECTION_DELAY_US: u64 = 250_000;
/// The longest time from a node's log of a state until it serves that state.
const PUBLICATION_DELAY_US: u64 = 5_000_000;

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
    pub(super) marks: Vec<MarkRecord>,
    pub(super) reference_chain: HashMap<u64, Hash>,
    pub(super) faults: Vec<FaultRecord>,
    pub(super) disks: Vec<DiskRecord>,
    pub(super) metrics: Vec<MetricsRecord>,
    pub(super) payments: Vec<PaymentRecord>,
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
            Record::Mark(mark) => self.marks.push(mark),
            Record::Fault(fault) => self.faults.push(fault),
            Record::Disk(disk) => self.disks.push(disk),
            Record::Metrics(metrics) => self.metrics.push(metrics),
            Record::Payment(payment) => self.payments.push(payment),
            Record::Phase(phase) => self.phases.push(phase),
        }
        Ok(())
    }

    /// Returns the keys of the nodes whose events were read. Only these count as honest.
    pub fn list_nodes(&self) -> Vec<PublicKey> {
        self.nodes.keys().copied().collect()
    }

    /// Returns the lightest tip that `node` can have served during `period`, and its readiness. A
    /// state is logged before it is served, so the one that it has just replaced is included.
    pub(super) fn find_lightest_state(
        &self,
        node: &PublicKey,
        (start_us, end_us): (u64, u64),
    ) -> Option<(BlockReference, bool)> {
        let records = self.nodes.get(node)?;
        let last_index = records.partition_point(|record| record.time_us < start_us).saturating_sub(1);
        let is_recent = records[last_index].time_us.saturating_add(PUBLICATION_DELAY_US) >= start_us;
        let first_index = last_index.saturating_sub(is_recent.into());
        let records = records[first_index..].iter().take_while(|record| record.time_us <= end_us);
        let lightest = records.min_by_key(|record| (record.tip.work, Reverse(record.time_us)))?;
        Some((lightest.tip, lightest.is_ready))
    }

    /// Returns the states that `node` logged up to `time_us`.
    pub(super) fn list_states_until(&self, node: &PublicKey, time_us: u64) -> &[NodeRecord] {
        let records = self.nodes.get(node).map_or(&[][..], Vec::as_slice);
        &records[..records.partition_point(|record| record.time_us <= time_us)]
    }

    /// Returns whether `node` was stopped or cut off from the clients during `period`, or had damage or a wrong clock.
    pub(super) fn is_interrupted(&self, node: &PublicKey, period: (u64, u64)) -> bool {
        // A fault is recorded before it is injected.
        let times_us = period.0.saturating_sub(INJECTION_DELAY_US)..=period.1;
        self.list_faults(node).any(|fault| {
            matches!(fault.action.as_str(), "kill" | "pause" | "restart" | "cut_off")
                && times_us.contains(&fault.time_us)
        }) || self.is_damaged(node, period)
            || self.find_clock_step(node, period).is_some()
    }

    /// Returns whether a kill of `node` had taken effect by `time_us`, and it had logged no start since.
    pub(super) fn is_killed(&self, node: &PublicKey, time_us: u64) -> bool {
        let mut starts =
            self.list_states_until(node, time_us).iter().filter(|state| state.event == NodeChange::Started);
        let times_us =
            starts.next_back().map_or(0, |state| state.time_us)..time_us.saturating_sub(INJECTION_DELAY_US);
        self.list_faults(node).any(|fault| fault.action == "kill" && times_us.contains(&fault.time_us))
    }

    /// Returns the number of monitors that had logged a mark of `peer` by `time_us`.
    pub(super) fn count_marking_monitors(&self, peer: &PublicKey, time_us: u64) -> usize {
        let marks = self.marks.iter().filter(|mark| mark.peer == *peer && mark.time_us <= time_us);
        std::collections::BTreeSet::from_iter(marks.map(|mark| mark.node)).len()
    }

    /// Returns the last state that `node` logged before `time_us`.
    pub(super) fn find_state(&self, node: &PublicKey, time_us: u64) -> Option<&NodeRecord> {
        self.nodes.get(node)?.iter().rfind(|record| record.time_us < time_us)
    }

    pub(super) fn list_faults(&self, node: &PublicKey) -> impl Iterator<Item = &FaultRecord> {
        self.faults.iter().filter(move |fault| fault.nodes.contains(node))
    }

    /// Returns the time of a clock step whose blocks `node` can hold during `period`. No client accepts
    /// blocks from the future, and the node must remove them within 10 s of running with a correct clock.
    pub(super) fn find_clock_step(&self, node: &PublicKey, (start_us, end_us): (u64, u64)) -> Option<u64> {
        let find_recovery_us = |step_us| {
            let (mut is_stepped, mut is_stopped, mut deadline_us) = (false, false, None);
            for FaultRecord { time_us, action, .. } in self.list_faults(node) {
                if deadline_us.is_some_and(|deadline_us| deadline_us < *time_us) {
                    break;
                }
                match action.as_str() {
                    "step_clock" | "reset_clock" => is_stepped = action == "step_clock",
                    "kill" | "pause" => is_stopped = true,
                    "restart" | "resume" => is_stopped = false,
                    _ => continue,
                }
                let is_recovering = *time_us > step_us && !is_stepped && !is_stopped;
                deadline_us = is_recovering.then(|| time_us.saturating_add(REPORT_DEADLINE_US));
            }
            deadline_us.unwrap_or(u64::MAX)
        };
        let steps = self.list_faults(node).filter(|fault| fault.action == "step_clock");
        steps
            .map(|fault| fault.time_us)
            .find(|step_us| *step_us <= end_us && find_recovery_us(*step_us) >= start_us)
    }

    /// Returns whether `node` has reported the damage of `fault_time_us`, and has become ready again by `time_us`.
    pub(super) fn is_repaired(&self, node: &PublicKey, fault_time_us: u64, time_us: u64) -> bool {
        let mut reports =
            self.problems.iter().filter(|problem| problem.node == *node && problem.code == "corrupt_history");
        let report = reports.find(|problem| problem.time_us >= fault_time_us);
        report.zip(self.nodes.get(node)).is_some_and(|(report, states)| {
            states
                .iter()
                .any(|state| state.is_ready && state.time_us > report.time_us && state.time_us < time_us)
        })
    }

    /// Returns whether `node` had injected damage at some time of `period`.
    pub(super) fn is_damaged(&self, node: &PublicKey, (start_us, end_us): (u64, u64)) -> bool {
        self.list_faults(node).any(|fault| {
            matches!(fault.action.as_str(), "corrupt" | FLIP_BIT_ACTION)
                && fault.time_us <= end_us
                && !self.is_repaired(node, fault.time_us, start_us)
        })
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
