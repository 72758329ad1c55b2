//! Finds the blocks that cover points of cumulative work, in few scattered reads.

use superblock_chain::{ChainView, ReadError, Work, history::NodePosition};

/// Later probes bisect, which bounds the reads on a chain of any shape.
const MAXIMUM_SECANT_PROBE_COUNT: usize = 16;

/// One search by the secant method. Difficulty changes slowly, so work is locally almost linear in
/// height, and the probe count barely grows with the chain.
struct Search {
    work: Work,
    low: u64,
    high: u64,
    /// The last two probes: a height with the signed distance of its work from `work`.
    previous: (u64, f64),
    current: (u64, f64),
}

fn compute_distance(block_work: Work, work: Work) -> f64 {
    let distance = block_work.abs_diff(work) as f64;
    if block_work < work { -distance } else { distance }
}

impl Search {
    fn select_probe(&self, probe_count: usize) -> u64 {
        let Self { low, high, previous, current, .. } = *self;
        if probe_count >= MAXIMUM_SECANT_PROBE_COUNT {
            return low.midpoint(high);
        }
        let slope = (current.1 - previous.1) / (current.0 as f64 - previous.0 as f64);
        ((current.0 as f64 - current.1 / slope).ceil() as u64).clamp(low, high - 1)
    }

    fn record_probe(&mut self, height: u64, block_work: Work) {
        (self.previous, self.current) = (self.current, (height, compute_distance(block_work, self.work)));
        if block_work < self.work {
            self.low = height + 1;
        } else {
            self.high = height;
        }
    }
}

/// Implements [`ChainView::find_heights_by_work`]. All searches advance by one probe per round, so
/// that the cache misses of a round overlap.
pub(crate) fn search_works(view: &impl ChainView, works: &[Work]) -> Result<Vec<u64>, ReadError> {
    let tip = view.read_tip()?.header;
    let start_search = |&work: &Work| Search {
        work,
        low: 0,
        high: tip.height,
        previous: (0, -(work as f64)),
        current: (tip.height, compute_distance(tip.work, work)),
    };
    let mut searches: Vec<_> = works.iter().map(start_search).collect();
    for probe_count in 0.. {
        let open_searches = searches.iter_mut().filter(|search| search.low < search.high);
        let probes: Vec<_> = open_searches.map(|search| (search.select_probe(probe_count), search)).collect();
        if probes.is_empty() {
            break;
        }
        view.preload_nodes(&mut probes.iter().map(|(height, _)| NodePosition::from_height(*height)));
        for (height, search) in probes {
            search.record_probe(height, view.read_record(height)?.header.work);
        }
    }
    Ok(searches.iter().map(|search| search.low).collect())
}
