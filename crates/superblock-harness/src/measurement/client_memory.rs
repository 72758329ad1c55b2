//! The peak memory of a client process.

use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Command, Stdio},
};

use anyhow::{Context, ensure};
use superblock_wire::PeerAddress;

/// Returns the peak resident bytes of `superblock sync` with `peers`, its executable's pages included.
///
/// `--follow` keeps the process alive after its first result, so that Linux still has its statistics.
/// Those of an exited child include the memory of its parent.
pub(super) fn measure_client_memory<'a>(
    executable: &Path,
    network_path: &Path,
    peers: impl Iterator<Item = &'a PeerAddress>,
) -> anyhow::Result<u64> {
    let mut process = Command::new(executable)
        .args(["sync", "--json", "--follow", "--network"])
        .arg(network_path)
        .args(peers.map(|peer| format!("--peer={peer}")))
        .stdout(Stdio::piped())
        .spawn()?;
    let result = read_peak_memory_after_result(&mut process);
    process.kill()?;
    process.wait()?;
    result
}

fn read_peak_memory_after_result(process: &mut Child) -> anyhow::Result<u64> {
    let stdout = process.stdout.as_mut().expect("standard output is piped");
    ensure!(BufReader::new(stdout).read_line(&mut String::new())? > 0, "a client ended without a result");
    let status_path = format!("/proc/{}/status", process.id());
    let status = fs::read_to_string(&status_path).with_context(|| format!("cannot read {status_path}"))?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    Ok(value.with_context(|| format!("{status_path} has no VmHWM"))?.trim().parse::<u64>()? * 1024)
}
