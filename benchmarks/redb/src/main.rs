//! Runs one step on one backend, so that each has its own process and memory figure.
//!
//! `superblock-redb-comparison segments|redb|redb-large-cache load|measure|corrupt HISTORY DIRECTORY`

mod database;

use std::{fs, hint::black_box, path::Path, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail};
use rand::{Rng, SeedableRng, rngs::StdRng};
use superblock_chain::{ChainState, ChainView, Consensus, Hash};
use superblock_proof::{Opening, OpeningRequest, Prover};
use superblock_store::{Block, Store, StoreView};

trait Backend {
    fn get_view(&self) -> Result<Arc<dyn ChainView>>;
    fn commit_blocks(&self, fork_height: u64, blocks: &mut dyn Iterator<Item = Block>) -> Result<()>;
}

impl Backend for Store {
    fn get_view(&self) -> Result<Arc<dyn ChainView>> {
        Ok(self.view())
    }

    fn commit_blocks(&self, fork_height: u64, blocks: &mut dyn Iterator<Item = Block>) -> Result<()> {
        Ok(self.commit(fork_height, blocks).map(drop)?)
    }
}

fn open_backend(name: &str, directory: &Path, consensus: &Consensus) -> Result<Box<dyn Backend>> {
    Ok(match name {
        "segments" => Box::new(Store::open(directory, consensus)?),
        "redb" => Box::new(database::ChainDatabase::open(directory, consensus, 32 << 20)?),
        "redb-large-cache" => Box::new(database::ChainDatabase::open(directory, consensus, 1 << 30)?),
        _ => bail!("unknown backend {name}"),
    })
}

fn print_median<I, O>(
    name: &str,
    inputs: impl Iterator<Item = I>,
    mut run: impl FnMut(I) -> Result<O>,
) -> Result<()> {
    let mut durations = Vec::new();
    for input in inputs {
        let start = Instant::now();
        let _output = black_box(run(input)?);
        durations.push(start.elapsed());
    }
    durations.sort();
    print!("{name}={:.1?} ", durations[durations.len() / 2]);
    Ok(())
}

fn measure_backend(backend: &dyn Backend) -> Result<()> {
    let mut random = StdRng::from_os_rng();
    let view = backend.get_view()?;
    let tip = view.read_tip()?.to_reference();
    print_median("proof", 0..25, |_| Ok(Prover::new(backend.get_view()?)?))?;
    let requests = (0..5000).map(|_| OpeningRequest {
        work_points: (0..32).map(|_| random.random_range(1..tip.work)).collect(),
        ..OpeningRequest::default()
    });
    print_median("audit", requests, |request| Ok(Opening::build(&*view, &request)?))?;
    print_median("unknown_id", (0..20_000).map(|_| Hash(random.random())), |id| {
        Ok(view.find_transaction(&id)?)
    })?;
    drop(view);
    for (name, depth, count) in [("append", 0, 51), ("reorg_6", 6, 51), ("reorg_50000", 50_000, 1)] {
        let branches = (0..count).map(|_| {
            let view = backend.get_view().unwrap();
            let fork_height = view.tip_height() - depth;
            let mut state = ChainState::load(&*view, fork_height).unwrap();
            let mine_block = |_| {
                let timestamp = state.tip().header.timestamp + random.random_range(1..120);
                Block { connected: state.mine_block(timestamp, Hash::ZERO), transactions: Vec::new() }
            };
            (fork_height, (0..=depth).map(mine_block).collect::<Vec<_>>())
        });
        if depth > 6 {
            let status = fs::read_to_string("/proc/self/status")?;
            let line = status.lines().find(|line| line.starts_with("RssAnon")).context("no RssAnon")?;
            print!("{} ", line.split_whitespace().collect::<String>());
        }
        print_median(name, branches, |(height, blocks)| {
            backend.commit_blocks(height, &mut blocks.into_iter())
        })?;
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [name, step, history, directory] = &arguments[..] else { bail!("expected 4 arguments") };
    let (history, directory) = (StoreView::open(history)?, Path::new(directory));
    let open = || open_backend(name, directory, history.consensus());
    print!("{name}: ");
    match step.as_str() {
        "load" => print_median("load", 0..1, |_| {
            let mut blocks = (1..=history.tip_height()).map(|height| history.read_block(height).unwrap());
            open()?.commit_blocks(0, &mut blocks)
        })?,
        "measure" => {
            print_median("open_and_proof", 0..5, |_| {
                let backend = open()?;
                Ok((Prover::new(backend.get_view()?)?, backend))
            })?;
            measure_backend(&*open()?)?;
        }
        "corrupt" => {
            let record = history.read_record(history.tip_height() / 2)?;
            for entry in fs::read_dir(directory)? {
                let path = entry?.path();
                let mut bytes = fs::read(&path)?;
                let offsets: Vec<_> = (0..bytes.len())
                    .filter(|offset| bytes[*offset..].starts_with(&record.content_hash.0))
                    .collect();
                offsets.into_iter().for_each(|offset| bytes[offset] ^= 1);
                fs::write(&path, bytes)?;
            }
            let result =
                open().and_then(|backend| Ok(backend.get_view()?.read_record(record.header.height)?));
            print!(
                "is_record_correct={:?}",
                result.map(|found| found == record).map_err(|error| error.to_string())
            );
        }
        _ => bail!("unknown step {step}"),
    }
    println!();
    Ok(())
}
