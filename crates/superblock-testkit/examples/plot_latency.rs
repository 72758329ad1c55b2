//! Reads a JSON list of series from standard input, and prints the SVG plot of latency against load.

use std::io;

use anyhow::Context;
use superblock_testkit::plot::Plot;

fn main() -> anyhow::Result<()> {
    let plot = Plot {
        title: "Time to a verified tip on 20 nodes, with 100 ms links",
        x_label: "offered load (syncs per second)",
        y_label: "milliseconds",
        y_range: 0.0..2000.0,
        series: serde_json::from_reader(io::stdin()).context("cannot read the series from standard input")?,
    };
    print!("{}", plot.draw_svg()?);
    Ok(())
}
