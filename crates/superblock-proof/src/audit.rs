//! The bookkeeping of one tip's audit: its samples and its known headers.

use std::collections::BTreeMap;

use rand::Rng;
use superblock_chain::{Consensus, Hash, Header, Work};

use crate::ProofError;

/// The fewest samples after a fork point that an audit accepts.
pub const MINIMUM_SAMPLE_COUNT: usize = 16;

/// Exceeds the floating-point error of any sum of sample bits.
const ROUNDING_MARGIN_BITS: f64 = 1e-6;

/// The work points drawn for one tip. Each is uniform between its range's start and the tip.
#[derive(Clone, Debug)]
pub struct SampleLog {
    tip_work: Work,
    /// Each sample's range start and point.
    samples: Vec<(Work, Work)>,
}

impl SampleLog {
    /// Returns an empty log for a tip that commits to `tip_work`.
    pub fn new(tip_work: Work) -> Self {
        Self { tip_work, samples: Vec::new() }
    }

    /// Returns the number of points drawn.
    pub fn sample_count(&self) -> usize {
        self.samples.len()
    }

    /// Draws `count` points above `start_work` and returns them in ascending order.
    pub fn draw_points(&mut self, start_work: Work, count: usize, rng: &mut impl Rng) -> Vec<Work> {
        let count = if start_work < self.tip_work { count } else { 0 };
        let mut points: Vec<Work> =
            (0..count).map(|_| rng.random_range(start_work + 1..=self.tip_work)).collect();
        self.samples.extend(points.iter().map(|point| (start_work, *point)));
        points.sort_unstable();
        points
    }

    /// Returns the points that are uniform over the work after `fork_work`.
    pub fn list_points_after(&self, fork_work: Work) -> impl Iterator<Item = Work> {
        let samples =
            self.samples.iter().filter(move |(start_work, point)| (*start_work..*point).contains(&fork_work));
        samples.map(|(_, point)| *point)
    }

    /// Returns the number of those points.
    pub fn count_samples_after(&self, fork_work: Work) -> usize {
        self.list_points_after(fork_work).count()
    }

    /// Returns how many more points to draw after `fork_work`, so that a tip that has this fork
    /// point and less real work than `rival_work` answers all with probability below
    /// `2^-security_bits`. The result saturates if the rival's work is not below the tip's.
    pub fn count_missing_samples(&self, fork_work: Work, rival_work: Work, security_bits: f64) -> usize {
        let compute_sample_bits = |start_work: Work| {
            let ratio =
                rival_work.saturating_sub(start_work).max(1) as f64 / (self.tip_work - start_work) as f64;
            -ratio.log2()
        };
        let starts = self.samples.iter().map(|(start_work, _)| *start_work);
        let bits: f64 = starts.filter(|start_work| *start_work <= fork_work).map(compute_sample_bits).sum();
        let missing_bits = security_bits + ROUNDING_MARGIN_BITS - bits;
        // The cast saturates: at 0 if `missing_bits` is negative, and at `usize::MAX` if samples add no bits.
        (missing_bits / compute_sample_bits(fork_work).max(f64::MIN_POSITIVE)).ceil() as usize
    }
}

/// The headers known to be on one tip's chain. Every two neighbours have passed the pair check.
#[derive(Clone, Debug)]
pub struct KnownHeaders(BTreeMap<u64, (Header, Hash)>);

impl KnownHeaders {
    /// Returns the set of genesis and the tip, after checking the tip's header.
    pub fn new(consensus: &Consensus, tip_header: Header, tip_hash: Hash) -> Result<Self, ProofError> {
        consensus.check_header(&tip_header, &tip_hash)?;
        let genesis = consensus.genesis();
        let mut known = Self(BTreeMap::from([(0, (genesis.header, genesis.hash))]));
        known.insert_header(consensus, tip_header, tip_hash)?;
        Ok(known)
    }

    /// Adds a header that has passed [`Consensus::check_header`].
    pub fn insert_header(
        &mut self,
        consensus: &Consensus,
        header: Header,
        hash: Hash,
    ) -> Result<(), ProofError> {
        let height = header.height;
        if let Some(&(_, other_hash)) = self.0.get(&height) {
            return if other_hash == hash {
                Ok(())
            } else {
                Err(ProofError::Contradiction { height, hash, other_hash })
            };
        }
        if let Some((_, (older, _))) = self.0.range(..height).next_back() {
            consensus.check_pair(older, &header)?;
        }
        if let Some((_, (newer, _))) = self.0.range(height..).next() {
            consensus.check_pair(&header, newer)?;
        }
        self.0.insert(height, (header, hash));
        Ok(())
    }

    /// Returns the header at `height` with its hash.
    pub fn get_header(&self, height: u64) -> Option<&(Header, Hash)> {
        self.0.get(&height)
    }
}
