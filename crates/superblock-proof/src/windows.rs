//! The rule that selects a proof's headers, evaluated from the tip backwards.

use superblock_chain::{Level, Parameters};

/// Levels 0 to 128, and one that only genesis reaches.
const LEVEL_COUNT: usize = 130;

/// Tracks the lowest level whose window is still open.
///
/// The window of a level holds its last 2m superblocks before the uncompressed headers, extended
/// back to the m-th last superblock of the level above and capped at 3m. A window never starts before the
/// window above it, so the next header is always the latest one of the lowest open level.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Windows {
    m: u32,
    uncompressed_count: u32,
    level: usize,
    counts: [u8; LEVEL_COUNT],
}

impl Windows {
    pub(crate) fn new(parameters: &Parameters) -> Self {
        Self {
            m: parameters.m,
            uncompressed_count: parameters.count_uncompressed_headers(),
            level: 0,
            counts: [0; LEVEL_COUNT],
        }
    }

    /// Counts a header of `level` and returns the lowest level that the next older one may have.
    pub(crate) fn count_header(&mut self, level: Level) -> Level {
        if self.uncompressed_count > 0 {
            self.uncompressed_count -= 1;
            return 0;
        }
        for count in self.counts.iter_mut().take(usize::from(level) + 1).skip(self.level) {
            *count = count.saturating_add(1);
        }
        while self.level + 1 < LEVEL_COUNT && self.is_window_closed() {
            self.level += 1;
        }
        self.level as Level
    }

    fn is_window_closed(&self) -> bool {
        let [count, higher_count] = [self.level, self.level + 1].map(|level| u32::from(self.counts[level]));
        count >= 3 * self.m || (count >= 2 * self.m && higher_count >= self.m)
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::GENESIS_LEVEL;

    use super::*;

    /// A block of level 128 cannot be mined, so no chain reaches this case.
    #[test]
    fn the_window_above_the_highest_level_never_closes() {
        let mut windows = Windows::new(&Parameters { m: 2, k: 1, ..Parameters::default() });
        let levels = [128, 128, 128, 128, 128, 128, GENESIS_LEVEL].map(|level| windows.count_header(level));
        assert_eq!(levels, [0, 0, 0, 128, 128, 129, 129]);
    }
}
