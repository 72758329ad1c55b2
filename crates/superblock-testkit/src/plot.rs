//! Line plots with a logarithmic x axis.

use std::ops::Range;

use indicatif::HumanCount;
use plotters::prelude::*;

/// The Okabe-Ito colours, which stay distinct with colour blindness.
const COLORS: [RGBColor; 5] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(230, 159, 0),
    RGBColor(204, 121, 167),
    RGBColor(0, 158, 115),
];
const FONT_FAMILY: &str = "sans-serif";
const PLOT_SIZE: (u32, u32) = (960, 460);
const LEGEND_WIDTH: u32 = 250;

/// One line.
pub struct Series {
    /// The text in the legend.
    pub label: String,
    /// Pairs of x and y, by ascending x.
    pub points: Vec<(f64, f64)>,
}

/// A plot of up to five lines.
pub struct Plot {
    /// The caption.
    pub title: &'static str,
    /// The quantity and unit of the x axis.
    pub x_label: &'static str,
    /// The quantity and unit of the y axis.
    pub y_label: &'static str,
    /// The values of the y axis.
    pub y_range: Range<f64>,
    /// The lines, in the legend's order.
    pub series: Vec<Series>,
}

impl Plot {
    /// Returns the SVG document.
    pub fn draw_svg(&self) -> anyhow::Result<String> {
        let x_values = || self.series.iter().flat_map(|series| &series.points).map(|(x, _)| *x);
        let (x_start, x_end) = (x_values().reduce(f64::min), x_values().reduce(f64::max));
        let x_range = x_start.unwrap_or(1.0) / 1.3..x_end.unwrap_or(1.0) * 1.3;
        // A range within one power of ten has too few round values, so its points are labelled.
        let mut x_ticks = LogCoord::from(x_range.clone().log_scale()).key_points(8);
        if x_ticks.len() < 2 {
            x_ticks = x_values().collect();
            x_ticks.sort_by(f64::total_cmp);
            x_ticks.dedup();
        }
        let mut svg = String::new();
        {
            let root = SVGBackend::with_string(&mut svg, PLOT_SIZE).into_drawing_area();
            root.fill(&WHITE)?;
            let (chart_area, legend_area) = root.split_horizontally(PLOT_SIZE.0 - LEGEND_WIDTH);
            let mut chart = ChartBuilder::on(&chart_area)
                .caption(self.title, (FONT_FAMILY, 22))
                .margin(16)
                .x_label_area_size(50)
                .y_label_area_size(64)
                .build_cartesian_2d(x_range.log_scale().with_key_points(x_ticks), self.y_range.clone())?;
            let format_count = |value: &f64| HumanCount(value.round() as u64).to_string();
            chart
                .configure_mesh()
                .max_light_lines(0)
                .bold_line_style(BLACK.mix(0.1))
                .x_desc(self.x_label)
                .y_desc(self.y_label)
                .label_style((FONT_FAMILY, 16))
                .x_label_formatter(&format_count)
                .y_label_formatter(&format_count)
                .draw()?;
            // The first series is drawn last, so that no other hides it.
            for (index, (series, color)) in self.series.iter().zip(COLORS).enumerate().rev() {
                let style = color.filled().stroke_width(2);
                chart.draw_series(LineSeries::new(series.points.iter().copied(), style).point_size(3))?;
                let y = 70 + 28 * index as i32;
                legend_area.draw(&PathElement::new([(0, y), (22, y)], color.stroke_width(3)))?;
                legend_area.draw(&Text::new(series.label.clone(), (30, y - 6), (FONT_FAMILY, 16)))?;
            }
            root.present()?;
        }
        Ok(svg)
    }
}
