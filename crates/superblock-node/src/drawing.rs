//! Proofs as an SVG picture: one panel per proof, one point per header.
//!
//! The horizontal axis is the logarithm of the depth below the panel's tip, and the vertical axis
//! is the level, so an honest proof is a staircase that descends toward the tip.

use maud::{Markup, html};
use superblock_chain::Level;
use superblock_proof::{Proof, ProofHeader};

const DEFAULT_WIDTH: f64 = 900.0;
const PANEL_HEIGHT: f64 = 304.0;
const PLOT_LEFT: f64 = 56.0;
const RIGHT_MARGIN: f64 = 24.0;
const PLOT_TOP: f64 = 44.0;
const PLOT_BOTTOM: f64 = PANEL_HEIGHT - 72.0;
/// The most labelled levels in one panel.
const LEVEL_TICK_COUNT: usize = 8;

const TEXT_COLOR: &str = "#24292f";
const GRID_COLOR: &str = "#e4e7eb";
const COMMON_COLOR: &str = "#8c959f";
const FORK_COLOR: &str = "#8250df";
const PROOF_COLORS: [&str; 2] = ["#0969da", "#d1541b"];

/// Where a proof leaves the proof that it is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForkMarker {
    /// The height of the last common header.
    pub height: u64,
    /// The level at which the proofs are compared.
    pub level: Level,
}

/// One panel.
#[derive(Clone)]
pub struct ProofDrawing<'a> {
    /// The title, as plain text.
    pub label: String,
    /// The proof.
    pub proof: &'a Proof,
    /// If set, the fork point and the fork level are marked and common headers are grey.
    pub fork: Option<ForkMarker>,
}

/// Maps depths and levels to coordinates. All panels share one.
struct Scale {
    maximum_depth: u64,
    maximum_level: Level,
    plot_right: f64,
}

impl Scale {
    fn get_x(&self, depth: u64) -> f64 {
        let fraction = (depth as f64).ln_1p() / (self.maximum_depth as f64).ln_1p();
        round_coordinate(self.plot_right - fraction * (self.plot_right - PLOT_LEFT))
    }

    /// The genesis block, which has every level, is drawn at the top.
    fn get_y(&self, level: Level) -> f64 {
        let fraction = f64::from(level.min(self.maximum_level)) / f64::from(self.maximum_level);
        round_coordinate(PLOT_BOTTOM - fraction * (PLOT_BOTTOM - PLOT_TOP))
    }
}

fn round_coordinate(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// Returns an SVG document with one panel per element of `drawings`. The first proof is blue and
/// the others are orange.
pub fn draw_proofs(drawings: &[ProofDrawing<'_>]) -> String {
    draw_proofs_with_width(drawings, DEFAULT_WIDTH)
}

pub(crate) fn draw_proofs_with_width(drawings: &[ProofDrawing<'_>], width: f64) -> String {
    let headers = || drawings.iter().flat_map(|drawing| &drawing.proof.headers()[1..]);
    let scale = Scale {
        maximum_depth: headers().map(|header| header.header.height).max().unwrap_or(1),
        maximum_level: headers().map(|header| header.level).max().unwrap_or(0).saturating_add(1),
        plot_right: width - RIGHT_MARGIN,
    };
    let height = PANEL_HEIGHT * drawings.len() as f64;
    html! {
        svg xmlns="http://www.w3.org/2000/svg" role="img" aria-label="Proof headers by depth and level"
            width=(width) height=(height) viewBox={ "0 0 " (width) " " (height) }
            font-family="sans-serif" font-size="12" fill=(TEXT_COLOR) {
            rect width="100%" height="100%" fill="#fff" {}
            @for (index, drawing) in drawings.iter().enumerate() {
                g transform={ "translate(0 " (PANEL_HEIGHT * index as f64) ")" } {
                    text x=(PLOT_LEFT) y="22" font-size="14" font-weight="bold" { (drawing.label) }
                    (draw_axes(&scale))
                    (draw_panel(drawing, &scale, PROOF_COLORS[index.min(1)]))
                }
            }
        }
    }
    .into_string()
}

/// Abbreviates a power of ten, so that the labels of a narrow picture do not overlap.
fn format_depth(depth: u64) -> String {
    match depth {
        1_000_000.. => format!("{}M", depth / 1_000_000),
        1000.. => format!("{}k", depth / 1000),
        _ => depth.to_string(),
    }
}

fn draw_axes(scale: &Scale) -> Markup {
    let level_step = usize::from(scale.maximum_level).div_ceil(LEVEL_TICK_COUNT);
    let powers_of_ten = std::iter::successors(Some(1_u64), |depth| depth.checked_mul(10));
    let depths = [0].into_iter().chain(powers_of_ten.take_while(|depth| *depth <= scale.maximum_depth));
    html! {
        @for level in (0..scale.maximum_level).step_by(level_step) {
            @let y = scale.get_y(level);
            line x1=(PLOT_LEFT) x2=(scale.plot_right) y1=(y) y2=(y) stroke=(GRID_COLOR) {}
            text x=(PLOT_LEFT - 10.0) y=(y) dy="4" text-anchor="end" { (level) }
        }
        @for depth in depths {
            @let x = scale.get_x(depth);
            line x1=(x) x2=(x) y1=(PLOT_TOP) y2=(PLOT_BOTTOM) stroke=(GRID_COLOR) {}
            text x=(x) y=(PLOT_BOTTOM + 20.0) text-anchor="middle" { (format_depth(depth)) }
        }
        text x=(PLOT_LEFT.midpoint(scale.plot_right)) y=(PLOT_BOTTOM + 38.0) text-anchor="middle" { "blocks below the tip" }
        text transform={ "translate(18 " (PLOT_TOP.midpoint(PLOT_BOTTOM)) ") rotate(-90)" } text-anchor="middle" { "level" }
    }
}

fn draw_panel(drawing: &ProofDrawing<'_>, scale: &Scale, color: &str) -> Markup {
    let get_x = |height: u64| scale.get_x(drawing.proof.tip().header.height.saturating_sub(height));
    html! {
        @if let Some(fork) = drawing.fork {
            @let (x, y) = (get_x(fork.height), scale.get_y(fork.level));
            @let is_on_left = x < PLOT_LEFT.midpoint(scale.plot_right);
            path d={ "M" (x) " " (PLOT_TOP - 10.0) "V" (PLOT_BOTTOM) "M" (x) " " (y) "H" (scale.plot_right) }
                stroke=(FORK_COLOR) stroke-dasharray="5 3" fill="none" {}
            text x=(x) dx=(if is_on_left { 6 } else { -6 }) y=(PLOT_TOP) fill=(FORK_COLOR)
                text-anchor=(if is_on_left { "start" } else { "end" }) {
                "fork after height " (fork.height) ", compared at level " (fork.level)
            }
        }
        text.legend x=(PLOT_LEFT) y=(PLOT_BOTTOM + 60.0) {
            tspan fill=(color) { "●" } " a header of this proof"
            @if drawing.fork.is_some() {
                tspan dx="20" fill=(COMMON_COLOR) { "●" } " a header up to the fork point"
                tspan dx="20" fill=(FORK_COLOR) { "- - -" } " the fork point and the compared level"
            } @else {
                "; genesis is at the top left"
            }
        }
        @for ProofHeader { header, level, .. } in drawing.proof.headers() {
            @let is_common = drawing.fork.is_some_and(|fork| header.height <= fork.height);
            circle cx=(get_x(header.height)) cy=(scale.get_y(*level)) r="2.6" fill-opacity="0.8"
                fill=(if is_common { COMMON_COLOR } else { color }) {
                title { @if header.height == 0 { "genesis" } @else { "height " (header.height) ", level " (level) } }
            }
        }
    }
}
