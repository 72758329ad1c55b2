//! Times a real node on histories from `superblock generate --seed 1`: from the start of its process
//! to its first proof, and its CPU time per `superblock confirm`. Needs Linux. Rounds alternate
//! between all executables and histories, and the histories are not changed.
//!
//! ```text
//! cargo run --release -p superblock-store --example measure_process -- EXECUTABLE[,EXECUTABLE] HISTORY_DIRECTORY...
//! ```

use std::{
    fs,
    io::{Read, Write},
    net::{SocketAddr, TcpListener, TcpStream},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{ChainView, Hash};
use superblock_store::{StoreView, share_history};

const ROUND_COUNT: usize = 7;
const RESTART_COUNT: usize = 9;
const CONFIRM_COUNT: usize = 30;
const TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_micros(50);
/// Generated histories have payments at the multiples of this height.
const PAYMENT_INTERVAL: u64 = 100;

/// A node process, which ends with this value.
struct NodeProcess {
    child: Child,
    key_path: PathBuf,
    listen_address: SocketAddr,
    http_address: SocketAddr,
    start_duration: Duration,
}

impl NodeProcess {
    fn start(executable: &str, history: &Path, directory: &Path) -> Result<Self> {
        let listeners = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let (listen_address, http_address) = (listeners[0].local_addr()?, listeners[1].local_addr()?);
        drop(listeners);
        let mut command = Command::new(executable);
        command
            .args(["node", "--network"])
            .arg(history.join("network.toml"))
            .arg("--data-directory")
            .arg(directory);
        command.args(["--listen", &listen_address.to_string(), "--http", &http_address.to_string()]);
        let start = Instant::now();
        let child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        let key_path = directory.join("node.key");
        let mut node = Self { child, key_path, listen_address, http_address, start_duration: Duration::ZERO };
        while node.request_proof().is_err() {
            ensure!(start.elapsed() < TIMEOUT, "{command:?} served no proof within {TIMEOUT:?}");
            sleep(POLL_INTERVAL);
        }
        node.start_duration = start.elapsed();
        Ok(node)
    }

    fn request_proof(&self) -> Result<()> {
        let (mut stream, mut response) = (TcpStream::connect(self.http_address)?, Vec::new());
        stream
            .write_all(format!("GET /v1/proof HTTP/1.0\r\nHost: {}\r\n\r\n", self.http_address).as_bytes())?;
        stream.read_to_end(&mut response)?;
        ensure!(response.starts_with(b"HTTP/1.0 200 "), "the status of GET /v1/proof is not 200");
        Ok(())
    }

    fn read_cpu_nanoseconds(&self) -> Result<f64> {
        let read_thread = |entry: std::io::Result<fs::DirEntry>| {
            let text = fs::read_to_string(entry?.path().join("schedstat"))?;
            anyhow::Ok(text.split(' ').next().unwrap_or_default().parse::<f64>()?)
        };
        fs::read_dir(format!("/proc/{}/task", self.child.id()))?.map(read_thread).sum()
    }

    /// Returns the median CPU microseconds of this node per `confirm` of one of `ids`.
    fn measure_confirms(
        &self,
        executable: &str,
        history: &Path,
        ids: &[Hash],
        is_known: bool,
    ) -> Result<f64> {
        let key = Command::new(executable).args(["key", "show"]).arg(&self.key_path).output()?.stdout;
        let peer = format!("{}@{}", String::from_utf8(key)?.trim(), self.listen_address);
        let measure_once = |id: &Hash| {
            let mut command = Command::new(executable);
            command.args(["confirm", "--network"]).arg(history.join("network.toml"));
            let start_nanoseconds = self.read_cpu_nanoseconds()?;
            let output = command.args(["--peer", &peer, "--transaction", &id.to_string()]).output()?;
            ensure!(output.status.success() == is_known, "{command:?} returned {output:?}");
            Ok((self.read_cpu_nanoseconds()? - start_nanoseconds) / 1e3)
        };
        Ok(compute_median(ids.iter().map(measure_once).collect::<Result<_>>()?))
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Returns the microseconds of a first start, a restart, and a `confirm` of a known and an unknown id.
fn measure_round(executable: &str, history: &Path, seed: u64) -> Result<[f64; 4]> {
    // Hard links need the same file system.
    let directory =
        tempfile::tempdir_in(fs::canonicalize(history)?.parent().context("the history has no parent")?)?;
    share_history(history, &directory)?;
    let start_node = || NodeProcess::start(executable, history, directory.path());
    let measure_start = |_| Ok(start_node()?.start_duration.as_secs_f64() * 1e6);
    let first_duration = measure_start(0)?;
    let restart_duration = compute_median((0..RESTART_COUNT).map(measure_start).collect::<Result<_>>()?);

    let (view, mut random) = (StoreView::open(history)?, StdRng::seed_from_u64(seed));
    let select_payment = |_| {
        let height = random.random_range(1..view.tip_height() / PAYMENT_INTERVAL) * PAYMENT_INTERVAL;
        Ok(view.read_transactions(height)?.first().context("the block has no payment")?.compute_id())
    };
    let known_ids = (0..CONFIRM_COUNT).map(select_payment).collect::<Result<Vec<_>>>()?;
    let unknown_ids: Vec<_> = (0..CONFIRM_COUNT).map(|_| Hash(random.random())).collect();
    let node = start_node()?;
    let known_duration = node.measure_confirms(executable, history, &known_ids, true)?;
    let unknown_duration = node.measure_confirms(executable, history, &unknown_ids, false)?;
    Ok([first_duration, restart_duration, known_duration, unknown_duration])
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [executables, histories @ ..] = &arguments[..] else {
        anyhow::bail!("usage: measure_process EXECUTABLE[,EXECUTABLE] HISTORY_DIRECTORY...");
    };
    let mut cases: Vec<_> = executables
        .split(',')
        .flat_map(|executable| histories.iter().map(move |history| (executable, history, Vec::new())))
        .collect();
    for round_index in 0..ROUND_COUNT {
        for (executable, history, rounds) in &mut cases {
            rounds.push(measure_round(executable, Path::new(history), round_index as u64)?);
        }
    }
    println!(
        "| µs: median (worst) of {ROUND_COUNT} rounds | first start | restart | confirm | confirm, unknown id |"
    );
    println!("|---|---|---|---|---|");
    for (executable, history, rounds) in cases {
        print!("| {executable} {history} |");
        for index in 0..4 {
            let durations: Vec<_> = rounds.iter().map(|round| round[index]).collect();
            let worst_duration = durations.iter().copied().fold(0.0, f64::max);
            print!(" {:.0} ({worst_duration:.0}) |", compute_median(durations));
        }
        println!();
    }
    Ok(())
}
