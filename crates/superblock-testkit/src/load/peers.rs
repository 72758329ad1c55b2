//! Draws the peers of one sync.

use std::time::Duration;

use rand::Rng;
use superblock_client::decision::SyncOptions;
use superblock_wire::PeerAddress;

use super::ClientGroup;

/// The most peers that one sync is offered, replacements included.
const CANDIDATE_LIMIT: usize = 64;

/// One node of the address book.
#[derive(Clone, Debug)]
pub struct LoadPeer {
    /// The node's key and address.
    pub address: PeerAddress,
    /// The relative probability that a client draws it first.
    pub weight: f64,
    /// Added to the round trip of every connection to it.
    pub extra_delay: Duration,
    /// Used only by [`ClientGroup::honest_peer_count`].
    pub is_honest: bool,
}

impl LoadPeer {
    /// Returns an honest peer whose popularity follows Zipf's law. The most popular has `rank` 0.
    pub fn new(address: PeerAddress, rank: usize, zipf_exponent: f64) -> Self {
        let weight = (rank as f64 + 1.0).powf(-zipf_exponent);
        Self { address, weight, extra_delay: Duration::ZERO, is_honest: true }
    }
}

/// Returns indexes into `peers`, drawn by weight without replacement.
pub(super) fn draw_candidates(peers: &[LoadPeer], group: &ClientGroup, random: &mut impl Rng) -> Vec<usize> {
    let indexes =
        (0..peers.len()).filter(|index| group.peers.as_ref().is_none_or(|list| list.contains(index)));
    // Exponential variates in ascending order are successive weighted draws.
    let mut draws: Vec<_> =
        indexes.map(|index| (-(1.0 - random.random::<f64>()).ln() / peers[index].weight, index)).collect();
    draws.sort_unstable_by(|left, right| left.0.total_cmp(&right.0));
    let mut candidates: Vec<_> = draws.into_iter().map(|(_, index)| index).collect();
    if let Some(honest_count) = group.honest_peer_count {
        let mut quotas = [SyncOptions::default().peer_count.saturating_sub(honest_count), honest_count];
        let (first, rest): (Vec<_>, Vec<_>) = candidates.iter().partition(|index| {
            let quota = &mut quotas[usize::from(peers[**index].is_honest)];
            quota.checked_sub(1).map(|remaining| *quota = remaining).is_some()
        });
        candidates = [first, rest].concat();
    }
    candidates.truncate(CANDIDATE_LIMIT);
    candidates
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_pcg::Pcg64Mcg;
    use superblock_wire::PublicKey;

    use super::*;

    /// Returns 1,000 draws from 20 peers, of which the first 13 are honest.
    fn draw_many(group: &ClientGroup) -> Vec<Vec<usize>> {
        let create_peer = |rank| {
            let address = PeerAddress::new(PublicKey([rank as u8; 32]), ([127, 0, 0, 1], 1).into());
            LoadPeer { is_honest: rank < 13, ..LoadPeer::new(address, rank, 1.0) }
        };
        let (peers, mut random) = ((0..20).map(create_peer).collect::<Vec<_>>(), Pcg64Mcg::seed_from_u64(1));
        (0..1000).map(|_| draw_candidates(&peers, group, &mut random)).collect()
    }

    #[test]
    fn first_peer_follows_zipf_law() {
        let draws = draw_many(&ClientGroup::default());
        let count_first = |index| draws.iter().filter(|draw| draw[0] == index).count();
        // The 20th harmonic number is 3.6, so the expected counts are 278 and 14.
        assert!((235..320).contains(&count_first(0)) && (3..28).contains(&count_first(19)));
    }

    #[test]
    fn forced_peer_sets_hold() {
        for draw in draw_many(&ClientGroup { honest_peer_count: Some(1), ..ClientGroup::default() }) {
            assert_eq!((draw[..8].iter().filter(|index| **index < 13).count(), draw.len()), (1, 20));
        }
        for mut draw in draw_many(&ClientGroup { peers: Some(vec![3, 17]), ..ClientGroup::default() }) {
            draw.sort_unstable();
            assert_eq!(draw, [3, 17]);
        }
    }
}
