//! The recent history of the proof server's counters.

use std::{collections::VecDeque, time::Duration};

use cpu_time::ProcessTime;
use maud::{Markup, html};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::time::Instant;

use super::format::{format_count, format_duration, render_table};
use crate::{
    readiness::ClearedProblem,
    server::{RequestCounts, ServerMetrics},
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The intervals in the chart.
const INTERVAL_COUNT: usize = 120;
/// The period of the rates and of the check for overload.
pub(super) const RECENT_DURATION: Duration = Duration::from_secs(60);
/// The share of refused requests from which overload is a fault and not a warning.
const OVERLOAD_PERCENT: u64 = 5;

pub(super) fn is_overloaded(counts: RequestCounts) -> bool {
    let refused_count = counts.count_unanswered();
    refused_count > 0 && 100 * refused_count >= OVERLOAD_PERCENT * (counts.count_answered() + refused_count)
}

/// Consecutive overloaded intervals.
#[derive(Clone, Copy)]
struct Overload {
    start: Sample,
    end: Sample,
    /// The overloads since the node started, this one included.
    count: u64,
}

#[derive(Clone, Copy)]
struct Sample {
    time: Instant,
    cpu_time: ProcessTime,
    counts: RequestCounts,
    timer_delay: Duration,
    pool_refusal_count: u64,
}

/// What happened in the last [`RECENT_DURATION`].
pub(super) struct RecentActivity {
    pub counts: RequestCounts,
    /// The time by which the server's timer was late.
    pub timer_delay: Duration,
    pub pool_refusal_count: u64,
    /// The admitted syncs per second and the longest wait, while the node limits them.
    pub admission_limit: Option<(f64, Duration)>,
}

fn take_sample(metrics: &ServerMetrics, pool_refusals: &Counter) -> Sample {
    Sample {
        time: Instant::now(),
        cpu_time: ProcessTime::now(),
        counts: metrics.count_requests(),
        timer_delay: metrics.get_timer_delay(),
        pool_refusal_count: pool_refusals.get(),
    }
}

/// Returns the least of 1, 2, 5, 10, 20 and so on that is not below `rate`.
fn round_up_scale(rate: f64) -> u64 {
    let mut scales = (0..18).flat_map(|exponent| [1, 2, 5].map(|digit| digit * 10_u64.pow(exponent)));
    scales.find(|scale| *scale as f64 >= rate).unwrap_or(u64::MAX)
}

fn format_rate(rate: f64) -> String {
    if rate < 10.0 { format!("{rate:.1}") } else { format_count(rate.round() as u64) }
}

pub(in crate::http) struct TrafficHistory {
    metrics: ServerMetrics,
    pool_refusals: Counter,
    /// Oldest first, and never empty.
    samples: Mutex<VecDeque<Sample>>,
    last_overload: Mutex<Option<Overload>>,
}

impl TrafficHistory {
    pub fn new(metrics: ServerMetrics, pool_refusals: Counter) -> Self {
        Self {
            samples: Mutex::new([take_sample(&metrics, &pool_refusals)].into()),
            last_overload: Mutex::default(),
            metrics,
            pool_refusals,
        }
    }

    /// Samples the counters until the future is dropped.
    pub async fn record_samples(&self) {
        loop {
            crate::sleep_aligned(SAMPLE_INTERVAL).await;
            let mut samples = self.samples.lock();
            let (start, end) = (samples[samples.len() - 1], take_sample(&self.metrics, &self.pool_refusals));
            if is_overloaded(end.counts - start.counts) {
                let overload = &mut *self.last_overload.lock();
                *overload = Some(match *overload {
                    Some(last) if last.end.time == start.time => Overload { end, ..last },
                    last => Overload { start, end, count: last.map_or(1, |last| last.count + 1) },
                });
            }
            samples.push_back(end);
            if samples.len() > INTERVAL_COUNT + 1 {
                samples.pop_front();
            }
        }
    }

    /// Returns the last overload, unless it still lasts.
    pub(super) fn find_past_overload(&self) -> Option<ClearedProblem> {
        let last_time = self.samples.lock().back()?.time;
        let Overload { start, end, count } =
            self.last_overload.lock().filter(|overload| overload.end.time < last_time)?;
        let (refused_count, seconds) =
            ((end.counts - start.counts).count_unanswered(), (end.time - start.time).as_secs());
        let total_count = format_count(refused_count + (end.counts - start.counts).count_answered());
        let message = format!(
            "refused {} of {total_count} requests in {}",
            format_count(refused_count),
            format_duration(seconds)
        );
        Some(ClearedProblem { message, end_time: end.time.into(), report_count: count })
    }

    /// Returns the start of the last [`RECENT_DURATION`], rounded up to a sample.
    fn get_recent_start(&self) -> Sample {
        let samples = self.samples.lock();
        *samples.iter().rfind(|sample| sample.time.elapsed() >= RECENT_DURATION).unwrap_or(&samples[0])
    }

    pub(super) fn measure_recent_activity(&self) -> RecentActivity {
        let (start, end) = (self.get_recent_start(), take_sample(&self.metrics, &self.pool_refusals));
        RecentActivity {
            counts: end.counts - start.counts,
            timer_delay: end.timer_delay - start.timer_delay,
            pool_refusal_count: end.pool_refusal_count - start.pool_refusal_count,
            admission_limit: self.metrics.admission().get_limit(),
        }
    }

    /// Returns the process's recent CPU time per second.
    pub(super) fn compute_cpu_share(&self) -> f64 {
        let start = self.get_recent_start();
        start.cpu_time.elapsed().div_duration_f64(start.time.elapsed())
    }

    pub(super) fn render_section(&self, recent: RequestCounts) -> Markup {
        let total = self.metrics.count_requests();
        let rows = [
            ("Claims and hellos by datagram", recent.claim_count, total.claim_count),
            ("Relay requests by datagram", recent.relay_count, total.relay_count),
            ("Data requests by datagram", recent.data_count, total.data_count),
            ("TCP connections", recent.connection_count, total.connection_count),
            ("Told to return later", recent.ticket_count, total.ticket_count),
            ("Refused for overload", recent.refused_count, total.refused_count),
            ("Dropped by the kernel", recent.kernel_drop_count, total.kernel_drop_count),
        ];
        html! {
            section #clients {
                h2 { "Requests" }
                (self.render_chart())
                (render_table(&["", "Last minute", "Since start"], html! {
                    @for (name, recent_count, total_count) in rows {
                        tr { td.text { (name) } td { (format_count(recent_count)) } td { (format_count(total_count)) } }
                    }
                }))
                p #admission .note {
                    @match self.metrics.admission().get_limit() {
                        Some((rate, wait)) => { "Admits " (format_rate(rate)) " syncs per second. The longest wait is " (format_duration(wait.as_secs())) "." }
                        None => "Admits every wallet at once.",
                    }
                }
                p.note { "Open TCP connections: " (self.metrics.open_connection_count()) }
            }
        }
    }

    fn render_chart(&self) -> Markup {
        let compute_rates = |pair: &[Sample]| {
            let (counts, seconds) =
                (pair[1].counts - pair[0].counts, (pair[1].time - pair[0].time).as_secs_f64());
            (counts.count_answered() as f64 / seconds, counts.count_unanswered() as f64 / seconds)
        };
        let rates = Vec::from_iter(self.samples.lock().make_contiguous().windows(2).map(compute_rates));
        let totals = Vec::from_iter(rates.iter().map(|(answered, refused)| answered + refused));
        let peak_rate = totals.iter().copied().fold(0.0, f64::max);
        let scale = round_up_scale(peak_rate);
        let format_length = |rate: f64| format!("{:.2}", 100.0 * rate / scale as f64);
        html! {
            p #rate {
                span {
                    "Now " strong { (format_rate(totals.last().copied().unwrap_or(0.0))) } " per second"
                    span.note { ", peak " (format_rate(peak_rate)) }
                }
                span.note { span.answered { "■" } " answered " span.refused { "■" } " refused" }
            }
            figure.chart {
                div.note.scale { span { (format_count(scale)) } span { "0" } }
                svg viewBox={ "0 0 " (INTERVAL_COUNT) " 100" } preserveAspectRatio="none"
                    role="img" aria-label="Requests per second" {
                    @for (x, (answered, refused)) in (INTERVAL_COUNT - rates.len()..).zip(rates) {
                        @for (class, rate, top) in [("answered", answered, answered), ("refused", refused, answered + refused)] {
                            @if rate > 0.0 {
                                rect class=(class) x=(x) width="1" y=(format_length(scale as f64 - top)) height=(format_length(rate)) {}
                            }
                        }
                    }
                }
                figcaption {
                    span { (SAMPLE_INTERVAL.as_secs() * INTERVAL_COUNT as u64 / 60) " min ago" }
                    span { "now" }
                }
            }
        }
    }
}
