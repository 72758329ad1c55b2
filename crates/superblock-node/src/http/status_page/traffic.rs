//! The recent history of the proof server's counters.

use std::{collections::VecDeque, time::Duration};

use maud::{Markup, html};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::server::{RequestCounts, ServerMetrics};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
/// The intervals in the chart.
const INTERVAL_COUNT: usize = 120;
/// The period of the rates and of the check for overload.
pub(super) const RECENT_DURATION: Duration = Duration::from_secs(60);

type Sample = (Instant, RequestCounts);

pub(in crate::http) struct TrafficHistory {
    metrics: ServerMetrics,
    /// Oldest first, and never empty.
    samples: Mutex<VecDeque<Sample>>,
}

impl TrafficHistory {
    pub fn new(metrics: ServerMetrics) -> Self {
        Self { samples: Mutex::new([(Instant::now(), metrics.count_requests())].into()), metrics }
    }

    /// Samples the counters until the future is dropped.
    pub async fn record_samples(&self) {
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let mut samples = self.samples.lock();
            samples.push_back((Instant::now(), self.metrics.count_requests()));
            if samples.len() > INTERVAL_COUNT + 1 {
                samples.pop_front();
            }
        }
    }

    /// Returns the requests of the last [`RECENT_DURATION`], rounded up to a sample.
    pub(super) fn count_recent_requests(&self) -> RequestCounts {
        let samples = self.samples.lock();
        let first = samples.iter().rfind(|(time, _)| time.elapsed() >= RECENT_DURATION);
        self.metrics.count_requests() - first.unwrap_or(&samples[0]).1
    }

    pub(super) fn render_section(&self, recent: RequestCounts) -> Markup {
        let total = self.metrics.count_requests();
        let rows = [
            ("Claims by datagram", recent.claim_count, total.claim_count),
            ("Data requests by datagram", recent.data_count, total.data_count),
            ("TCP connections", recent.connection_count, total.connection_count),
            ("Refused for overload", recent.refused_count, total.refused_count),
        ];
        html! {
            section #clients {
                h2 { "Clients" }
                (self.render_chart())
                (super::format::render_table(&["", "Last minute", "Since start"], html! {
                    @for (name, recent_count, total_count) in rows {
                        tr { td { (name) } td { (recent_count) } td { (total_count) } }
                    }
                }))
                p.note { "Open TCP connections: " (self.metrics.open_connection_count()) }
            }
        }
    }

    fn render_chart(&self) -> Markup {
        let compute_rates = |pair: &[Sample]| {
            let (counts, seconds) = (pair[1].1 - pair[0].1, (pair[1].0 - pair[0].0).as_secs_f64());
            (counts.count_answered() as f64 / seconds, counts.refused_count as f64 / seconds)
        };
        let rates = Vec::from_iter(self.samples.lock().make_contiguous().windows(2).map(compute_rates));
        let maximum_rate =
            rates.iter().map(|(answered, refused)| answered + refused).fold(1.0, f64::max).ceil();
        let format_rate = |rate: f64| format!("{rate:.2}");
        html! {
            figure {
                p.note { (maximum_rate) " requests/s" }
                svg.chart viewBox={ "0 0 " (INTERVAL_COUNT) " " (maximum_rate) } preserveAspectRatio="none"
                    role="img" aria-label="Requests per second" {
                    @for (x, (answered, refused)) in (INTERVAL_COUNT - rates.len()..).zip(rates) {
                        @for (class, rate, top) in [("answered", answered, answered), ("refused", refused, answered + refused)] {
                            @if rate > 0.0 {
                                rect class=(class) x=(x) width="0.85" y=(format_rate(maximum_rate - top)) height=(format_rate(rate)) {}
                            }
                        }
                    }
                }
                figcaption.axis {
                    span { (SAMPLE_INTERVAL.as_secs() * INTERVAL_COUNT as u64 / 60) " min ago" }
                    span { span.answered { "■" } " answered " span.refused { "■" } " refused" }
                    span { "now" }
                }
            }
        }
    }
}
