//! `superblock connection-worker`.

use anyhow::Context;
use superblock_harness::load::serve_connections;

use crate::output::{ExitStatus, Output};

/// Hold connections for `load` or `scenario`, which start this when they run short of descriptors.
#[derive(clap::Args)]
#[command(
    hide = true,
    after_help = "Example, which starts workers: superblock load --network network.toml --rate 5000 --block-udp"
)]
pub struct Arguments {}

#[tokio::main(flavor = "current_thread")]
pub async fn run(_: Arguments, _: Output) -> anyhow::Result<ExitStatus> {
    serve_connections().await.context("standard input is not the socket of a load generator")?;
    Ok(ExitStatus::Success)
}
