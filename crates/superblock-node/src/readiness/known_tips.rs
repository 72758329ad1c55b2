//! The tips that a node knows of and cannot serve yet. An unready node names them with its claim, so that a wallet adopts
//! no lighter fork meanwhile. This module performs no I/O and reads no clock.

use std::{cmp::Reverse, collections::HashMap, time::Duration};

use superblock_chain::{BlockReference, ChainView, Work};
use superblock_store::StoreView;
use superblock_wire::{
    KnownTip, MAXIMUM_KNOWN_TIPS_BYTES, ProcessId, PublicKey, encode, message::shorten_hash,
};
use tokio::time::Instant;

use super::progress::CURRENT_REPORT_AGE;
use crate::peer::protocol::{Announcement, SyncStatus};

/// How long a peer's tip is named without verified progress. A false announcement can make wallets refuse for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(300);
/// Above this number of entries, those that the stored tip has reached are removed.
const MAXIMUM_ENTRY_COUNT: usize = 64;
/// How long pending connects may still bring a heavier tip after the first announcement of a ready peer.
const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// After this time without the network's tip, a node names [`KnownTip::UNHEARD`] as it does at its start.
const ISOLATION_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a ready node withdraws the tips that it has named. A wallet's call ends within that time by default.
const WITHDRAWAL_DURATION: Duration = Duration::from_secs(45);

/// The heaviest tip from one source.
#[derive(Clone, Copy)]
struct Entry {
    tip: KnownTip,
    /// The time and the work of the oldest tip from that source that the node had not reached when `tip` arrived. A raised
    /// announcement does not renew it.
    oldest_unreached: (Instant, Work),
    /// When the source last announced that it was ready.
    ready_time: Option<Instant>,
}

impl Entry {
    /// Returns whether the source is connected and ready.
    fn is_current(&self, now: Instant) -> bool {
        self.ready_time.is_some_and(|time| now <= time + CURRENT_REPORT_AGE)
    }
}

#[derive(Default)]
pub(crate) struct KnownTips {
    /// A wallet accepts a withdrawal only for the tips that came with the same id.
    pub process_id: ProcessId,
    stored_tip: Option<KnownTip>,
    /// The work of a chain that the node had set aside, and is restoring.
    pub kept_work: Option<Work>,
    /// By the key of a seed or listed peer. `None` stands for the proven work of any peer.
    entries: HashMap<Option<PublicKey>, Entry>,
    /// When the download of a heavier chain last advanced.
    pub(super) progress_time: Option<Instant>,
    /// Since when some ready seed or listed peer has been connected.
    connected_since: Option<Instant>,
    /// When the node last knew the network's tip.
    last_contact_time: Option<Instant>,
    /// When the node last named its tips, and the most work among those of that period.
    named_work: Option<(Instant, Work)>,
}

fn describe_block(block: BlockReference) -> KnownTip {
    KnownTip { work: block.work, ancestor: Some((block.height, shorten_hash(&block.hash))) }
}

impl KnownTips {
    pub fn new(process_id: ProcessId) -> Self {
        Self { process_id, ..Self::default() }
    }

    /// Returns the store's tip, which is ahead of the served one during a repair. It is named by the block k / 2 below it:
    /// if the tip is orphaned, a wallet would otherwise have to audit the winner from the served tip on.
    ///
    /// This can wait for the disk, so the caller must not hold the lock of the known tips, which each claim takes.
    pub fn read_stored_tip(view: &StoreView) -> KnownTip {
        let tip = view.get_tip();
        let height = tip.height.saturating_sub(view.consensus().suffix_length() / 2);
        view.read_link(height).map_or(describe_block(tip), |(hash, _)| KnownTip {
            work: tip.work,
            ancestor: Some((height, shorten_hash(&hash))),
        })
    }

    /// Records a result of [`Self::read_stored_tip`].
    pub fn record_stored_tip(&mut self, tip: KnownTip) {
        self.stored_tip = Some(tip);
        if self.entries.len() > MAXIMUM_ENTRY_COUNT {
            self.entries.retain(|_, entry| entry.tip.work > tip.work);
        }
    }

    /// Records a tip whose work valid headers or an audit have shown.
    pub fn record_proven_tip(&mut self, tip: BlockReference, now: Instant) {
        if self.entries.get(&None).is_none_or(|entry| tip.work > entry.tip.work) {
            self.entries.insert(
                None,
                Entry { tip: describe_block(tip), oldest_unreached: (now, tip.work), ready_time: None },
            );
        }
    }

    /// Records the `announcement` of the seed or listed peer with `key`.
    pub fn record_announcement(&mut self, key: PublicKey, announcement: &Announcement, now: Instant) {
        let (work, recent) = (announcement.tip.work, &announcement.recent);
        let tip =
            KnownTip { work, ancestor: Some((recent.parent_height, shorten_hash(&recent.parent_hash))) };
        let stored_work = self.stored_tip.map_or(0, |tip| tip.work);
        let entry = self.entries.entry(Some(key)).or_insert(Entry {
            tip,
            oldest_unreached: (now, work),
            ready_time: None,
        });
        entry.ready_time = entry.ready_time.max((announcement.status == SyncStatus::Ready).then_some(now));
        if work > entry.tip.work {
            entry.tip = tip;
        }
        if entry.oldest_unreached.1 <= stored_work {
            entry.oldest_unreached = (now, entry.tip.work);
        }
    }

    /// Records whether the node knows the network's tip: it `is_caught_up`, whether or not a fault keeps it unready, or a
    /// ready peer has announced that tip. While it `is_dialing`, the first such peer may be the only hostile one.
    pub fn record_contact(&mut self, is_caught_up: bool, is_dialing: bool, now: Instant) {
        let has_ready_peer = self.entries.values().any(|entry| entry.is_current(now));
        self.connected_since = has_ready_peer.then(|| self.connected_since.unwrap_or(now));
        if is_caught_up || self.connected_since.is_some_and(|time| !is_dialing || now >= time + DIAL_TIMEOUT)
        {
            self.last_contact_time = Some(now);
        }
    }

    /// Returns [`KnownTip::UNHEARD`] if the node has not known the network's tip since its start, or for [`ISOLATION_TIMEOUT`].
    /// It also replaces an unreached tip that has expired during an isolation.
    pub fn find_unheard_tip(&self, now: Instant) -> Option<KnownTip> {
        let stored_work = self.stored_tip.map_or(0, |tip| tip.work);
        let has_expired_tip =
            self.entries.values().any(|entry| entry.tip.work > stored_work && self.has_expired(entry, now));
        let timeout = if has_expired_tip { CURRENT_REPORT_AGE } else { ISOLATION_TIMEOUT };
        self.last_contact_time.is_none_or(|time| now >= time + timeout).then_some(KnownTip::UNHEARD)
    }

    fn has_expired(&self, entry: &Entry, now: Instant) -> bool {
        let start_time = entry.oldest_unreached.0;
        now >= start_time.max(self.progress_time.unwrap_or(start_time)) + PROGRESS_TIMEOUT
    }

    /// Records that the node names `tips` to a wallet.
    pub fn record_named_tips(&mut self, tips: &[KnownTip], now: Instant) {
        let work = tips.iter().map(|tip| tip.work).fold(self.get_named_work(now), Work::max);
        self.named_work = Some((now, work));
    }

    /// Returns the most work that a running call of a wallet may have been told, or 0.
    pub fn get_named_work(&self, now: Instant) -> Work {
        self.named_work.filter(|(time, _)| now < *time + WITHDRAWAL_DURATION).map_or(0, |(_, work)| work)
    }

    /// Returns the tips to name at `now` with a claim of `claimed_work`.
    ///
    /// The stored tip, the kept one, the heaviest one and the current announcements of ready peers are always among them. The others only
    /// fill the remaining space: the peers that the node has left have announced many old tips of one chain, and no wallet
    /// can afford the audit for an entry that merges those.
    pub fn list_tips(&self, claimed_work: Work, now: Instant) -> Vec<KnownTip> {
        let mut entries = Vec::from_iter(
            self.entries
                .values()
                .filter(|entry| entry.tip.work > claimed_work && !self.has_expired(entry, now)),
        );
        entries.sort_by_key(|entry| Reverse(entry.tip.work));
        let (required, optional): (Vec<_>, Vec<_>) =
            entries.into_iter().enumerate().partition(|(rank, entry)| *rank == 0 || entry.is_current(now));
        let mut tips = Vec::from_iter(self.stored_tip.filter(|tip| tip.work > claimed_work));
        tips.extend(
            self.kept_work.filter(|work| *work > claimed_work).map(|work| KnownTip { work, ancestor: None }),
        );
        for (is_required, entries) in [(true, required), (false, optional)] {
            for (_, entry) in entries {
                if !tips.contains(&entry.tip) {
                    tips.push(entry.tip);
                    if !is_required && encode(&tips).len() > MAXIMUM_KNOWN_TIPS_BYTES {
                        tips.pop();
                    }
                }
            }
        }
        // A connection can claim an older tip than `claimed_work`.
        tips.extend(self.stored_tip.filter(|tip| tip.work <= claimed_work));
        tips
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
    fn old_tips_of_disconnected_seeds_are_not_merged_and_hide_no_current_one() {
        let (mut tips, start) = (KnownTips::default(), Instant::now());
        let announce_tip = |tips: &mut KnownTips, index: u8, work, now| {
            let announcement = Announcement { status: SyncStatus::Ready, ..create_announcement(work) };
            tips.record_announcement(PublicKey([index; 32]), &announcement, now);
        };
        let list_works =
            |tips: &KnownTips, now| Vec::from_iter(tips.list_tips(0, now).iter().map(|tip| tip.work));
        let now = start + 2 * CURRENT_REPORT_AGE;
        (1..=12).for_each(|index| announce_tip(&mut tips, index, 1000 + Work::from(index), start));
        assert_eq!(list_works(&tips, now), [1012, 1011, 1010, 1009]);
        (21..=25).for_each(|index| announce_tip(&mut tips, index, index.into(), now));
        assert_eq!(list_works(&tips, now), [1012, 25, 24, 23, 22, 21]);
    }

    #[test]
    fn the_tip_is_unheard_until_the_seeds_have_answered_and_after_a_long_isolation() {
        let (mut tips, start) = (KnownTips::default(), Instant::now());
        tips.record_stored_tip(describe_block(create_announcement(1000).tip));
        for (seconds, status, is_caught_up, is_dialing, is_unheard) in [
            (0, None, false, false, true),
            (900, Some(SyncStatus::Behind), false, false, true),
            (901, Some(SyncStatus::Ready), false, true, true),
            (904, Some(SyncStatus::Ready), false, true, false),
            (1203, None, false, false, false),
            (1204, None, false, false, true),
            (1205, Some(SyncStatus::Ready), false, false, false),
            (2000, None, true, true, false),
        ] {
            let now = start + Duration::from_secs(seconds);
            if let Some(status) = status {
                tips.record_announcement(SEED, &Announcement { status, ..create_announcement(1000) }, now);
            }
            tips.record_contact(is_caught_up, is_dialing, now);
            assert_eq!(tips.find_unheard_tip(now).is_some(), is_unheard, "after {seconds} s");
        }
    }

    #[test]
    fn an_isolated_node_names_an_unreached_tip_or_the_unheard_one_at_all_times() {
        let (mut tips, start) = (KnownTips::default(), Instant::now());
        let announcement = Announcement { status: SyncStatus::Ready, ..create_announcement(1000) };
        for seconds in 0..400 {
            let now = start + Duration::from_secs(seconds);
            if seconds < 10 {
                tips.record_announcement(SEED, &announcement, now);
            }
            tips.record_contact(false, false, now);
            assert_eq!(
                tips.list_tips(0, now).is_empty(),
                tips.find_unheard_tip(now).is_some(),
                "after {seconds} s"
            );
        }
    }

    #[test]
    fn only_verified_progress_renews_an_announcement() {
        let (mut tips, start) = (KnownTips::default(), Instant::now());
        let get_time = |timeout_count| start + PROGRESS_TIMEOUT * timeout_count;
        let find_highest_work =
            |tips: &KnownTips, now| tips.list_tips(0, now).iter().map(|tip| tip.work).max();
        tips.record_stored_tip(describe_block(create_announcement(100).tip));
        tips.record_announcement(SEED, &create_announcement(1000), start);
        assert_eq!(find_highest_work(&tips, start), Some(1000));

        // Neither another announcement nor a new block renews it.
        tips.record_stored_tip(describe_block(create_announcement(110).tip));
        for work in [110, 2000] {
            tips.record_announcement(SEED, &create_announcement(work), get_time(1));
        }
        assert_eq!(find_highest_work(&tips, get_time(1)), Some(110));

        // The progress of a download renews it.
        tips.progress_time = Some(get_time(2));
        for (now, expected_work) in [(get_time(2), 2000), (get_time(3), 110)] {
            assert_eq!(find_highest_work(&tips, now), Some(expected_work));
        }

        // So does reaching the earlier announcement.
        tips.record_stored_tip(describe_block(create_announcement(1000).tip));
        tips.record_announcement(SEED, &create_announcement(2000), get_time(4));
        assert_eq!(find_highest_work(&tips, get_time(4)), Some(2000));
    }
}
