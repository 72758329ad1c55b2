//! Finds the block that covers a point of cumulative work, in few scattered reads.

use superblock_chain::{ChainView, ReadError, Work};

/// Later probes bisect, which bounds the reads on a chain of any shape.
const MAXIMUM_SECANT_PROBE_COUNT: usize = 16;

/// Implements [`ChainView::find_height_by_work`] by the secant method. Difficulty changes slowly, so
/// work is locally almost linear in height, and the probe count barely grows with the chain.
pub(crate) fn search_work(view: &impl ChainView, work: Work) -> Result<u64, ReadError> {
    // Returns `height` with the signed distance of its work from `work`.
    let read_probe = |height| {
        let block_work = view.read_record(height)?.header.work;
        let distance = block_work.abs_diff(work) as f64;
        Ok((height, if block_work < work { -distance } else { distance }))
    };
    let (mut low, mut high) = (0, view.tip_height());
    let (mut previous, mut current) = ((0, -(work as f64)), read_probe(high)?);
    let mut probe_count = 0;
    while low < high {
        let height = if probe_count < MAXIMUM_SECANT_PROBE_COUNT {
            let slope = (current.1 - previous.1) / (current.0 as f64 - previous.0 as f64);
            ((current.0 as f64 - current.1 / slope).ceil() as u64).clamp(low, high - 1)
        } else {
            low.midpoint(high)
        };
        (previous, current) = (current, read_probe(height)?);
        probe_count += 1;
        if current.1 < 0.0 {
            low = height + 1;
        } else {
            high = height;
        }
    }
    Ok(low)
}
