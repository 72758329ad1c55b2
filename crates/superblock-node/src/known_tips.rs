//! The tips that a node knows of and cannot serve yet. An unready node names them with its claim, so that a wallet adopts
//! no lighter fork meanwhile. This module performs no I/O and reads no clock.

use std::{collections::HashMap, time::Duration};

use superblock_chain::{BlockReference, Work};
use superblock_wire::{KnownTip, PublicKey, message::shorten_hash};
use tokio::time::Instant;

use crate::peer::protocol::Announcement;

/// How long a peer's tip is named without verified progress. A false announcement can make wallets refuse for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);

/// The heaviest tip from one source.
#[derive(Clone, Copy)]
struct Entry {
    tip: KnownTip,
    /// The time and the work of the oldest tip from that source that the node had not reached when `tip` arrived. A raised
    /// announcement does not renew it.
    oldest_unreached: (Instant, Work),
}

/// The highest counters of one source's downloads, so that a repeated download is no progress.
#[derive(Clone, Copy, Default, PartialEq)]
struct DownloadProgress {
    header_count: u64,
    staged_work: Work,
}

#[derive(Default)]
pub(crate) struct KnownTips {
    stored_tip: Option<KnownTip>,
    /// By the key of a seed or listed peer. `None` stands for validated headers from any peer.
    entries: HashMap<Option<PublicKey>, Entry>,
    downloads: HashMap<PublicKey, DownloadProgress>,
    last_progress_time: Option<Instant>,
}

fn describe_block(block: BlockReference) -> KnownTip {
    KnownTip { work: block.work, ancestor: Some((block.height, shorten_hash(&block.hash))) }
}

impl KnownTips {
    /// Records the store's tip, which is ahead of the served one during a repair.
    pub fn record_stored_tip(&mut self, tip: BlockReference) {
        self.stored_tip = Some(describe_block(tip));
    }

    /// Records the last of a peer's validated headers.
    pub fn record_validated_tip(&mut self, tip: BlockReference, now: Instant) {
        if self.entries.get(&None).is_none_or(|entry| tip.work > entry.tip.work) {
            self.entries.insert(None, Entry { tip: describe_block(tip), oldest_unreached: (now, tip.work) });
        }
    }

    /// Records the `announcement` of the seed or listed peer with `key`.
    pub fn record_announcement(&mut self, key: PublicKey, announcement: &Announcement, now: Instant) {
        let (work, recent) = (announcement.tip.work, &announcement.recent);
        let tip =
            KnownTip { work, ancestor: Some((recent.parent_height, shorten_hash(&recent.parent_hash))) };
        let stored_work = self.stored_tip.map_or(0, |tip| tip.work);
        let entry = self.entries.entry(Some(key)).or_insert(Entry { tip, oldest_unreached: (now, work) });
        if work > entry.tip.work {
            entry.tip = tip;
        }
        if entry.oldest_unreached.1 <= stored_work {
            entry.oldest_unreached = (now, entry.tip.work);
        }
    }

    /// Records the counters of the download from the peer with `key`. They count only for a recorded announcement, and
    /// only above the stored work, so that following new blocks renews no false one.
    pub fn record_download(&mut self, key: PublicKey, header_count: u64, staged_work: Work, now: Instant) {
        let stored_work = self.stored_tip.map_or(0, |tip| tip.work);
        let Some(entry) = self.entries.get(&Some(key)).filter(|entry| entry.tip.work > stored_work) else {
            return;
        };
        let staged_work =
            if staged_work == stored_work || staged_work >= entry.tip.work { 0 } else { staged_work };
        let known = self.downloads.entry(key).or_default();
        let highest = DownloadProgress {
            header_count: known.header_count.max(header_count),
            staged_work: known.staged_work.max(staged_work),
        };
        if std::mem::replace(known, highest) != highest {
            self.record_progress(now);
        }
    }

    /// Records that a download of a heavier chain advanced at `time`.
    pub fn record_progress(&mut self, time: Instant) {
        self.last_progress_time = self.last_progress_time.max(Some(time));
    }

    /// Returns the tips that have not expired at `now`, including those that the node has reached.
    pub fn list_tips(&self, now: Instant) -> Vec<KnownTip> {
        let entries = self.entries.values().filter(|Entry { oldest_unreached: (time, _), .. }| {
            now < self.last_progress_time.map_or(*time, |progress_time| progress_time.max(*time))
                + PROGRESS_TIMEOUT
        });
        entries.map(|entry| entry.tip).chain(self.stored_tip).collect()
    }
}

#[cfg(test)]
mod tests {
    use superblock_chain::{Consensus, Parameters};

    use super::*;

    const SEED: PublicKey = PublicKey([1; 32]);

    fn create_announcement(work: Work) -> Announcement {
        let genesis = Announcement::from_genesis(&Consensus::new(Parameters::default()).unwrap());
        Announcement { tip: BlockReference { work, ..genesis.tip }, ..genesis }
    }

    #[test]
    fn only_verified_progress_renews_an_announcement() {
        let (mut tips, start) = (KnownTips::default(), Instant::now());
        let get_time = |timeout_count| start + PROGRESS_TIMEOUT * timeout_count;
        let find_highest_work = |tips: &KnownTips, now| tips.list_tips(now).iter().map(|tip| tip.work).max();
        tips.record_stored_tip(create_announcement(100).tip);
        tips.record_announcement(SEED, &create_announcement(1000), start);
        assert_eq!(find_highest_work(&tips, start), Some(1000));

        // Neither another announcement nor a new block renews it.
        tips.record_stored_tip(create_announcement(110).tip);
        tips.record_download(SEED, 0, 110, get_time(1));
        for work in [110, 2000] {
            tips.record_announcement(SEED, &create_announcement(work), get_time(1));
        }
        assert_eq!(find_highest_work(&tips, get_time(1)), Some(110));

        // Validated headers renew it once.
        for (now, expected_work) in [(get_time(2), 2000), (get_time(3), 110)] {
            tips.record_download(SEED, 64, 0, now);
            assert_eq!(find_highest_work(&tips, now), Some(expected_work));
        }

        // So does reaching the earlier announcement.
        tips.record_stored_tip(create_announcement(1000).tip);
        tips.record_announcement(SEED, &create_announcement(2000), get_time(4));
        assert_eq!(find_highest_work(&tips, get_time(4)), Some(2000));
    }
}
