//! Reads history files and node logs.

use std::{
    fs::File,
    io::{BufRead, BufReader, Read},
    path::Path,
};

use anyhow::{Context, ensure};
use serde_json::Value;
use superblock_node::NodeEvent;
use superblock_wire::PublicKey;

use super::{BlockRecord, MarkRecord, MinedBlock, NodeChange, NodeRecord, ProblemRecord, Record};

/// Above a chain record of a million headers.
const MAXIMUM_LINE_BYTES: u64 = 128 << 20;
/// How the recorder begins a sync, which most lines are.
const SYNC_PREFIX: &str = r#"{"type":"sync","#;

/// Whether a reader needs the sync records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SyncRecords {
    /// They are parsed and visited.
    Include,
    /// They are not visited.
    Skip,
}

/// Calls `visit_record` with each record of a history file or of a log of `superblock node --json`.
///
/// # Errors
/// A malformed line of a history, and a file without any record, are errors. A node log may hold
/// any other text after its first start, such as a line that a crash tore.
pub fn read_records(
    path: &Path,
    syncs: SyncRecords,
    mut visit_record: impl FnMut(Record) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let describe_file = || format!("cannot read {}", path.display());
    let mut reader = BufReader::new(File::open(path).with_context(describe_file)?);
    let (mut bytes, mut node, mut has_records) = (Vec::new(), None, false);
    for line_number in 1_u64.. {
        bytes.clear();
        let mut limited_reader = reader.by_ref().take(MAXIMUM_LINE_BYTES);
        if limited_reader.read_until(b'\n', &mut bytes).with_context(describe_file)? == 0 {
            break;
        }
        let text = String::from_utf8_lossy(&bytes);
        let line = text.trim_start_matches(['\u{feff}', '\0']).trim();
        let mut visit_line = || {
            ensure!((bytes.len() as u64) < MAXIMUM_LINE_BYTES, "the line exceeds {MAXIMUM_LINE_BYTES} bytes");
            let record = match (line.starts_with(SYNC_PREFIX), syncs) {
                (true, SyncRecords::Skip) => {
                    has_records = true;
                    None
                }
                (true, SyncRecords::Include) => Some(Record::Sync(serde_json::from_str(line)?)),
                (false, _) => parse_line(line, &mut node)?,
            };
            has_records |= record.is_some();
            let is_visited =
                |record: &Record| syncs == SyncRecords::Include || !matches!(record, Record::Sync(_));
            record.filter(is_visited).map_or(Ok(()), &mut visit_record)
        };
        visit_line().with_context(|| format!("{}, line {line_number}", path.display()))?;
    }
    ensure!(
        has_records,
        "{} holds no history record and no event of `superblock node --json`",
        path.display()
    );
    Ok(())
}

/// `node` is the key of the last start in this file.
fn parse_line(line: &str, node: &mut Option<PublicKey>) -> anyhow::Result<Option<Record>> {
    let error = match serde_json::from_str(line) {
        Ok(record) => return Ok(Some(record)),
        Err(error) => error,
    };
    // A restart appends to the line that a crash tore.
    let log_line = line.rfind(r#"{"timestamp""#).map(|start| &line[start..]);
    if let Some((time_us, event)) = log_line.and_then(NodeEvent::parse_log_line) {
        return convert_event(time_us, event, node).map(Some);
    }
    if let Some(line_count) = log_line.and_then(NodeEvent::parse_dropped_line_count) {
        anyhow::bail!("the node dropped {line_count} lines of this log: record it with --event-log");
    }
    if let Some(record) = log_line.zip(*node).and_then(|(line, node)| parse_report(line, node)) {
        return Ok(Some(record));
    }
    let is_start_failure = line.starts_with(r#"{"error":"#);
    // A node prints its addresses and its log from different threads, so the addresses can come first.
    let is_announcement = line.contains(r#""public_http":"#) && !line.contains(r#""type""#);
    if line.is_empty()
        || is_start_failure
        || is_announcement
        || log_line.is_some()
        || (node.is_some() && !line.contains(r#""type""#))
    {
        return Ok(None);
    }
    Err(error).context("expected a history record or a line of `superblock node --json`")
}

/// Returns the problem or the mark that `node` reports on `log_line`.
fn parse_report(log_line: &str, node: PublicKey) -> Option<Record> {
    let line: Value = serde_json::from_str(log_line).ok()?;
    let (fields, time): (_, jiff::Timestamp) = (&line["fields"], line["timestamp"].as_str()?.parse().ok()?);
    let time_us = time.as_microsecond().try_into().ok()?;
    match fields["message"].as_str()? {
        "problem_reported" => {
            Some(Record::Problem(ProblemRecord { time_us, node, code: fields["code"].as_str()?.to_owned() }))
        }
        "peer_marked" => {
            let (peer, is_faulty) = (fields["peer"].as_str()?.parse().ok()?, fields["status"] == "faulty");
            Some(Record::Mark(MarkRecord { time_us, node, peer, is_faulty }))
        }
        _ => None,
    }
}

fn convert_event(time_us: u64, event: NodeEvent, node: &mut Option<PublicKey>) -> anyhow::Result<Record> {
    let (event, state) = match event {
        NodeEvent::BlockMined { block, parent_hash, .. } => {
            let mined = node.map(|node| MinedBlock { time_us, node });
            return Ok(Record::Block(BlockRecord { block, parent_hash, mined }));
        }
        NodeEvent::Started { key, state, .. } => {
            *node = Some(key);
            (NodeChange::Started, state)
        }
        NodeEvent::TipChanged { state, fork_height } => (NodeChange::Saved { fork_height }, state),
        NodeEvent::StatusChanged { state } => (NodeChange::Status, state),
    };
    let node = node.context("the log lacks the node's start, which names its key")?;
    Ok(Record::Node(NodeRecord { time_us, node, event, tip: state.tip, is_ready: state.is_ready }))
}
