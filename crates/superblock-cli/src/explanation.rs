//! The result of a sync as text for a person.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;
use superblock_client::{BlockReference, ForkReport, PeerOutcome, PeerSummary, SyncReport, VerifiedTip};
use superblock_proof::Score;

use crate::payment_text::describe_send;

/// What each peer claimed and why it lost, followed by the [`SyncResultText`].
pub struct SyncExplanation<'a>(pub &'a SyncReport);

/// The tip or the reason for having none, with the notices and the cost.
pub struct SyncResultText<'a>(pub &'a SyncReport);

fn format_count(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", HumanCount(count), if count == 1 { "" } else { "s" })
}

fn format_block(block: &BlockReference) -> String {
    format!("{} at height {}, work {}", block.hash, HumanCount(block.height), block.work)
}

fn format_score(score: &Score) -> String {
    let Score { level, count, weight, committed_work } = score;
    format!("{weight} ({count} superblocks of level {level}), committed work {committed_work}")
}

/// Returns whether two peers need only one explanation.
fn is_same_case(first: &PeerSummary, second: &PeerSummary) -> bool {
    (first.outcome, first.tip, &first.cause) == (second.outcome, second.tip, &second.cause)
}

impl Display for SyncExplanation<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let mut peers: Vec<&PeerSummary> = self.0.peers.iter().collect();
        peers.sort_by_key(|peer| (peer.outcome as u8, peer.tip.map(|tip| tip.hash), &peer.cause));
        for group in peers.chunk_by(|first, second| is_same_case(first, second)) {
            write_group(formatter, group, self.0.result.as_ref().ok())?;
        }
        if !self.0.excluded_peers.is_empty() {
            let count = format_count(self.0.excluded_peers.len() as u64, "peer");
            writeln!(formatter, "Excluded: {count}, which most monitors mark as down or faulty")?;
            self.0.excluded_peers.iter().try_for_each(|key| writeln!(formatter, "  key      {key}"))?;
        }
        SyncResultText(self.0).fmt(formatter)
    }
}

fn write_group(
    formatter: &mut Formatter<'_>,
    group: &[&PeerSummary],
    verified: Option<&VerifiedTip>,
) -> fmt::Result {
    let peer = group[0];
    let label = match peer.outcome {
        PeerOutcome::Agreed => "Agreed",
        PeerOutcome::Behind => "Behind",
        PeerOutcome::Ahead => "Ahead",
        PeerOutcome::Lighter => "Lighter fork",
        PeerOutcome::WrongReply => "Wrong reply",
        PeerOutcome::Silent => "Silent",
        PeerOutcome::Syncing => "Still catching up",
        PeerOutcome::Undecided => "Answered",
    };
    writeln!(formatter, "{label}: {}", format_count(group.len() as u64, "peer"))?;
    for row in group.chunks(4) {
        let addresses: Vec<_> =
            row.iter().map(|peer| format!("{}:{}", peer.peer.host, peer.peer.port)).collect();
        writeln!(formatter, "  peers    {}", addresses.join("  "))?;
    }
    if let Some(tip) = &peer.tip {
        writeln!(formatter, "  claimed  {}", format_block(tip))?;
    }
    if let Some(fork) = peer.fork.as_ref().filter(|_| peer.outcome != PeerOutcome::Behind) {
        let height = HumanCount(fork.fork_point.height);
        writeln!(formatter, "  forked   after height {height}, fork level {}", fork.fork_level)?;
        writeln!(formatter, "  score    adopted chain {}", format_score(&fork.adopted_score))?;
        if let Some(score) = &fork.peer_score {
            writeln!(formatter, "  score    this chain    {}", format_score(score))?;
        }
    }
    if peer.sample_count > 0 {
        writeln!(formatter, "  audit    {} random samples of its work", peer.sample_count)?;
    }
    match (&peer.cause, peer.tip.zip(verified)) {
        (Some(cause), _) => writeln!(formatter, "  cause    {cause}"),
        (None, Some((tip, verified))) if peer.outcome == PeerOutcome::Behind => {
            let block_count = HumanCount(verified.tip.height.saturating_sub(tip.height));
            writeln!(formatter, "  lost     the adopted chain contains its tip and {block_count} more blocks")
        }
        (None, Some((tip, verified))) if peer.outcome == PeerOutcome::Lighter => {
            writeln!(formatter, "  lost     {}", explain_loss(&tip, &verified.tip, peer.fork.as_ref()))
        }
        (None, _) => Ok(()),
    }
}

fn explain_loss(tip: &BlockReference, adopted_tip: &BlockReference, fork: Option<&ForkReport>) -> String {
    if tip.work >= adopted_tip.work {
        return "its work only equals the adopted chain's".to_owned();
    }
    let Some(fork) = fork else { return "it commits to less work than the adopted chain".to_owned() };
    let [work, adopted_work] =
        [tip, adopted_tip].map(|block| block.work.saturating_sub(fork.fork_point.work) as f64);
    let mut text = format!(
        "after that height it commits to {:.1}% of the adopted chain's work",
        100.0 * work / adopted_work
    );
    if fork.peer_score.is_some_and(|score| score.weight > fork.adopted_score.weight) {
        text +=
            ";\n           its superblocks score higher, but a score counts only up to the committed work";
    }
    text
}

impl Display for SyncResultText<'_> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let report = self.0;
        if let Some(cause) = &report.state_recovery {
            writeln!(formatter, "Recovered: {cause}.")?;
        }
        if let Some(cause) = &report.save_error {
            writeln!(formatter, "Not saved: {cause}.")?;
        }
        match &report.result {
            Ok(verified) => {
                if let Some(reorg) = &verified.reorg {
                    writeln!(
                        formatter,
                        "Reorg: the chain no longer contains {}",
                        format_block(&reorg.orphaned_tip)
                    )?;
                    writeln!(formatter, "  it still contains {}", format_block(&reorg.common_block))?;
                }
                writeln!(formatter, "Verified tip {}", format_block(&verified.tip))?;
            }
            Err(reason) => {
                let advice = match report.retry_after {
                    Some(delay) => format!("A retry can help, after {:.1} s.", delay.as_secs_f64()),
                    None => "Check the clock before a retry.".to_owned(),
                };
                let message = report.describe_refusal().unwrap_or_default();
                writeln!(formatter, "Cannot decide ({}): {message}. {advice}", reason.get_code())?;
            }
        }
        if report.is_attested {
            let count = format_count(report.excluded_peers.len() as u64, "peer");
            writeln!(formatter, "  attested by most monitors, whose marks excluded {count}")?;
        }
        if !report.queued_duration.is_zero() {
            writeln!(formatter, "  waited {:.1} s for admission", report.queued_duration.as_secs_f64())?;
        }
        report.sends.iter().try_for_each(|send| writeln!(formatter, "{}", describe_send(send)))?;
        writeln!(
            formatter,
            "  {}, {}, {}, {}, {:.1} ms",
            format_count(report.peers.len() as u64, "peer"),
            format_count(report.header_count as u64, "header"),
            format_count(report.byte_count, "byte"),
            format_count(report.round_trip_count as u64, "round trip"),
            report.elapsed.as_secs_f64() * 1e3
        )
    }
}
