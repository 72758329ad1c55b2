//! The tables and the plot of the forks experiment.

use std::{array, collections::BTreeMap, fmt};

use superblock_testkit::{
    adversary::Strategy,
    plot::{Plot, Series},
    table::format_markdown_table,
};

use super::{
    compute_fraction,
    forks::{ForkTally, ForksReport, SyncTally},
};
use crate::Classification;

const REFUSALS: [Classification; 11] = [
    Classification::ContestedRefusal,
    Classification::EclipsedRefusal,
    Classification::UnservedClaimRefusal,
    Classification::MinorityRefusal,
    Classification::UnattestedRefusal,
    Classification::FloorRefusal,
    Classification::StaleRefusal,
    Classification::SlowPeerRefusal,
    Classification::SaturatedLinkRefusal,
    Classification::SuspendedRefusal,
    Classification::NeedlessRefusal,
];

fn sum_tallies<'a>(tallies: impl IntoIterator<Item = &'a ForkTally>) -> ForkTally {
    let mut total = ForkTally::default();
    tallies.into_iter().for_each(|tally| total.add_tally(tally));
    total
}

fn format_sync_row(name: String, tally: &SyncTally) -> [String; 16] {
    let format_count = |classification| tally.get_count(classification).to_string();
    [
        name,
        tally.classification_counts.values().sum::<u64>().to_string(),
        format_count(Classification::WrongTip),
        format_count(Classification::UnsupportedTip),
        format_count(Classification::UnattestedTip),
        format_count(Classification::EarlyOverruling),
        format_count(Classification::UnsupportedSkip),
        tally.blamed_honest_count.to_string(),
        format_count(Classification::HonestTip),
        format_count(Classification::HeavierFork),
        format_count(Classification::OverruledClaim),
        format_count(Classification::UnopposedTip),
        REFUSALS.iter().map(|classification| tally.get_count(*classification)).sum::<u64>().to_string(),
        format_count(Classification::NeedlessRefusal),
        tally.maximum_header_count.to_string(),
        tally.maximum_byte_count.div_ceil(1000).to_string(),
    ]
}

fn format_fork_row(name: String, tally: ForkTally) -> [String; 5] {
    let percent = 100.0 * compute_fraction(tally.plain_rule_count, tally.lighter_count);
    [
        name,
        tally.lighter_count.to_string(),
        format!("{} ({percent:.1}%)", tally.plain_rule_count),
        tally.control_count.to_string(),
        tally.client_count.to_string(),
    ]
}

impl ForksReport {
    /// Returns, by depth, the percentage of the lighter forks of `strategies` that `get_count` counts.
    fn build_series(&self, label: &str, strategies: &[Strategy], get_count: fn(&ForkTally) -> u64) -> Series {
        let mut tallies: BTreeMap<u32, ForkTally> = BTreeMap::new();
        for (exponent, tally) in strategies.iter().filter_map(|strategy| self.forks.get(strategy)).flatten() {
            tallies.entry(*exponent).or_default().add_tally(tally);
        }
        let points = tallies.iter().map(|(exponent, tally)| {
            (
                f64::from(*exponent).exp2() * 1.5,
                100.0 * compute_fraction(get_count(tally), tally.lighter_count),
            )
        });
        Series { label: label.to_owned(), points: points.collect() }
    }

    /// Returns the SVG plot of wrong choices against fork depth.
    pub fn draw_plot(&self) -> anyhow::Result<String> {
        let strategies =
            [Strategy::SuperblockFork, Strategy::Suppression, Strategy::CloseRace, Strategy::PrivateFork];
        let plain_series = strategies.map(|strategy| {
            self.build_series(&format!("plain rule, {strategy}"), &[strategy], |tally| tally.plain_rule_count)
        });
        let client_series =
            self.build_series("this client, every strategy", Strategy::ALL, |tally| tally.client_count);
        Plot {
            title: "Lighter forks chosen over the honest chain",
            x_label: "fork depth (honest blocks)",
            y_label: "lighter forks chosen (%)",
            y_range: -3.0..103.0,
            series: [client_series].into_iter().chain(plain_series).collect(),
        }
        .draw_svg()
    }
}

impl fmt::Display for ForksReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let total = self.sum_syncs();
        let rows = self.syncs.iter().map(|(strategy, tally)| format_sync_row(strategy.to_string(), tally));
        let header = [
            "strategy",
            "syncs",
            "wrong tips",
            "unsupported tips",
            "unattested tips",
            "early overrulings",
            "unsupported skips",
            "honest peers blamed",
            "honest tip",
            "heavier fork",
            "overruled claim",
            "unopposed tip",
            "refused",
            "needlessly",
            "most headers",
            "most KB",
        ];
        writeln!(
            formatter,
            "{}\n",
            format_markdown_table(header, rows.chain([format_sync_row("all".to_owned(), &total)]))
        )?;

        let rows = self.refusals.iter().map(|(reason, counts)| {
            array::from_fn(|column| match column {
                0 => reason.to_string(),
                _ => counts.get(&REFUSALS[column - 1]).unwrap_or(&0).to_string(),
            })
        });
        writeln!(
            formatter,
            "{}\n",
            format_markdown_table(
                [
                    "reason for refusal",
                    "contested",
                    "eclipsed",
                    "unserved claim",
                    "minority",
                    "unattested",
                    "floor",
                    "stale",
                    "slow peer",
                    "saturated link",
                    "suspended",
                    "needless"
                ],
                rows
            )
        )?;

        let rows = self
            .forks
            .iter()
            .map(|(strategy, tallies)| format_fork_row(strategy.to_string(), sum_tallies(tallies.values())));
        let all_row =
            format_fork_row("all".to_owned(), sum_tallies(self.forks.values().flat_map(BTreeMap::values)));
        let header = [
            "strategy",
            "lighter forks",
            "chosen by the plain rule",
            "control: no honest peer",
            "chosen by this client",
        ];
        writeln!(formatter, "{}\n", format_markdown_table(header, rows.chain([all_row])))?;

        writeln!(
            formatter,
            "Forks: {} on {} independent histories.",
            self.fork_count, self.forked_history_count
        )?;
        let monitored =
            total.monitored_counts.iter().map(|(classification, count)| format!("{count} {classification}"));
        writeln!(formatter, "Syncs with monitors: [{}].", Vec::from_iter(monitored).join(", "))?;
        writeln!(formatter, "Syncs without a ready and timely honest peer: {}.", total.eclipsed_count)?;
        writeln!(formatter, "Syncs that skipped a remembered peer: {}.", total.skipping_count)?;
        writeln!(formatter, "Heavier forks adopted more than k blocks deep: {}.", total.deep_adoption_count)?;
        let faults = self.overruled_faults.iter().map(|(fault, count)| format!("{count} {fault}"));
        writeln!(formatter, "Overruled honest machines, by fault: [{}].", Vec::from_iter(faults).join(", "))?;
        writeln!(
            formatter,
            "Adopted tips of a lagging replica, whose peer had a heavier one: {}.",
            total.get_count(Classification::LaggingReplica)
        )?;
        writeln!(
            formatter,
            "Adopted tips below an undrawn honest machine's, which then had a fault or lost a packet: {}.",
            total.get_count(Classification::OverruledAnswer)
        )?;
        writeln!(formatter, "Panics and spins: {}.", total.get_count(Classification::Panic))?;
        for (kind, findings) in &self.findings {
            let findings: Vec<String> = findings
                .iter()
                .map(|found| format!("{}:{} {}", found.trial, found.sync, found.strategy))
                .collect();
            writeln!(formatter, "{kind}, as trial:sync: {}", findings.join(", "))?;
        }
        writeln!(
            formatter,
            "One sync, with this run's options: RUST_LOG=trace superblock simulate replay [--experiment random-policy] TRIAL SYNC"
        )
    }
}
