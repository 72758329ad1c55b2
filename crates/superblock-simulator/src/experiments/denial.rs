//! Phones that sync many times with 7 hostile peers on 100 ms links. A list with monitors has 24 peers, and any other 20.

use std::{collections::BTreeSet, fmt, iter, mem};

use indicatif::ProgressBar;
use rand::Rng;
use rayon::prelude::*;
use serde::Serialize;
use strum::VariantArray;
use superblock_testkit::adversary::{AttestationFault, Strategy};

use super::{
    hostile_pool::{ChainKind, HostilePool, SHORT_BLOCK_COUNT},
    summary::{Outcome, OutcomeSummary, format_summaries},
};
use crate::{
    PeerRole,
    phone::{AttackSchedule, Phone, SyncRun},
    random::{derive_random, draw_element},
    timing::TimingKind,
    watchdog::watch_sync,
};

const HOSTILE_COUNT: usize = 7;
const LIST_LENGTH: usize = 20;
const MONITORED_LIST_LENGTH: usize = 24;
pub(super) const SYNCS_PER_PHONE: usize = 16;
/// The limit on the 99th percentile of a phone's syncs until it has met every hostile peer.
const FIRST_SYNC_LIMIT_SECONDS: f64 = 20.0;
/// The limit on each of its later syncs.
const LATER_SYNC_LIMIT_SECONDS: f64 = 1.0;
/// With monitors, the limit on the 99th percentile of the later syncs, and on the percentage that refuses.
const MONITORED_LIMIT_SECONDS: f64 = 2.0;
const REFUSAL_LIMIT_PERCENT: usize = 1;

/// The attack of one row.
#[derive(Clone, Copy)]
pub struct Attack {
    /// `None` is any kind.
    chain: Option<ChainKind>,
    timing: Option<TimingKind>,
    schedule: AttackSchedule,
}

/// Returns the attack of each row.
pub fn list_attacks() -> Vec<Attack> {
    let chains = Strategy::ALL.iter().copied().map(ChainKind::Strategy).chain([ChainKind::ForgedRace]);
    let always = |chain, timing| Attack { chain, timing, schedule: AttackSchedule::Always };
    let mut attacks = Vec::from_iter(chains.map(|chain| always(Some(chain), None)));
    attacks.push(always(None, Some(TimingKind::Random)));
    attacks
        .extend(TimingKind::VARIANTS.iter().map(|timing| always(Some(ChainKind::FalseClaim), Some(*timing))));
    let staller = always(Some(ChainKind::FalseClaim), Some(TimingKind::StallOnSamples));
    attacks.extend(
        [AttackSchedule::Alternate, AttackSchedule::OneAtATime]
            .map(|schedule| Attack { schedule, ..staller }),
    );
    attacks
}

/// Returns the syncs of phone number `index`. The hostile peers share their chain or their timing, both or
/// neither, and may be much closer to the phone. Monitors mark those that fail a probe, and those of an earlier complaint.
pub(super) fn run_phone(
    pool: &HostilePool,
    attack: Attack,
    has_monitors: bool,
    index: u64,
) -> impl Iterator<Item = SyncRun> {
    let mut random = derive_random(pool.seed, index);
    let choices = pool.list_peers(|kind| attack.chain.is_none_or(|chain| chain == kind));
    let common_peer = random.random_bool(0.3).then(|| draw_element(&mut random, &choices));
    let common_timing = attack.timing.filter(|_| random.random()).map(|kind| kind.draw_timing(&mut random));
    let round_trip_divisor = draw_element(&mut random, &[1, 5]);
    let hostile_peers = [(); HOSTILE_COUNT].map(|()| {
        let timing = common_timing.or_else(|| attack.timing.map(|kind| kind.draw_timing(&mut random)));
        let (mut peer, role) =
            common_peer.unwrap_or_else(|| draw_element(&mut random, &choices)).build_peer(timing);
        peer.round_trip /= round_trip_divisor;
        if has_monitors {
            peer.attestation_fault = draw_element(&mut random, AttestationFault::VARIANTS);
        }
        (peer, role)
    });
    let (mut phone, mut marked_keys) = (Phone::new(), BTreeSet::new());
    let list_length = if has_monitors { MONITORED_LIST_LENGTH } else { LIST_LENGTH };
    (0..SYNCS_PER_PHONE as u64).map(move |sync_index| {
        let is_remembered = match has_monitors {
            true => (0..list_length).map(|key| marked_keys.contains(&key)).collect(),
            false => phone.list_remembered_peers(list_length),
        };
        let select_behaviour =
            |peer: usize| match attack.schedule.is_attacking(peer, sync_index, &is_remembered) {
                true => hostile_peers[peer].clone(),
                false => pool.build_colluder(),
            };
        let list = (0..HOSTILE_COUNT).map(select_behaviour).chain(iter::repeat(pool.build_honest_peer()));
        let mut plan = pool.draw_plan(list.take(list_length).collect(), &mut random);
        if has_monitors {
            plan.setup = plan.setup.with_probing_monitors(&pool.honest);
            marked_keys.extend(plan.setup.monitors[0].down_keys.iter().copied());
            plan.setup
                .monitors
                .iter_mut()
                .for_each(|monitor| monitor.down_keys = Vec::from_iter(marked_keys.iter().copied()));
        }
        let (plan, record) = phone.run_sync(plan, &mut random);
        if let (true, Some(record)) = (has_monitors, &record) {
            let mut setup = plan.setup.clone();
            setup.apply_complaints(record, &pool.honest);
            marked_keys.extend(setup.monitors.swap_remove(0).down_keys);
        }
        (plan, record)
    })
}

/// Returns each sync of a phone, and whether it had met every hostile peer before: it had asked each while that
/// attacked, and finds no first fault of one in this sync. A peer can hide its fault from any number of syncs.
/// With monitors, each sync is a later one unless its complaints lead to a first mark.
fn measure_phone(
    pool: &HostilePool,
    (row_index, attack): (usize, Attack),
    has_monitors: bool,
    phone_index: u64,
) -> Vec<(Outcome, bool)> {
    let (mut is_asked, mut has_fault) = ([false; HOSTILE_COUNT], [false; HOSTILE_COUNT]);
    let measure_sync = |(index, run): (usize, SyncRun)| {
        let (mut is_later, (plan, record)) = (!is_asked.contains(&false), &run);
        for report in record.iter().flat_map(|record| &record.outcome.peers) {
            if let (PeerRole::Hostile(..), Some(key_index)) =
                (&plan.roles[report.peer], plan.setup.peers[report.peer].key_index)
            {
                is_asked[key_index] = true;
                is_later &= report.fault.is_none() || mem::replace(&mut has_fault[key_index], true);
            }
        }
        if let (true, Some(record)) = (has_monitors, record) {
            is_later = !plan.setup.clone().apply_complaints(record, &pool.honest);
        }
        (Outcome::new(index, &run, |record| record.elapsed.as_secs_f64()), is_later)
    };
    let mut syncs = run_phone(pool, attack, has_monitors, phone_index);
    (phone_index as usize * SYNCS_PER_PHONE..)
        .map_while(|index| Some((index, watch_sync(row_index as u64, index as u64, || syncs.next())?)))
        .map(measure_sync)
        .collect()
}

/// The result for one attack.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DenialRow {
    /// The hostile chains, their timing and their schedule.
    pub attack: String,
    /// The syncs until a phone has asked every hostile peer, and those with the first fault of one, measured in seconds.
    pub first_seconds: OutcomeSummary,
    /// The later syncs, measured in seconds.
    pub later_seconds: OutcomeSummary,
    /// Whether the clients have a `supporter_count`. Without one, a staller causes a refusal whenever it is drawn.
    #[serde(skip)]
    pub allows_overruling: bool,
    /// Whether the list has monitors. The first syncs are then those whose complaints lead to a first mark.
    pub has_monitors: bool,
}

/// The result of [`run_denial`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DenialReport {
    /// One row per attack.
    pub rows: Vec<DenialRow>,
}

impl DenialRow {
    /// Returns whether a sync adopted a wrong tip or refused needlessly. With a `supporter_count`, also whether one
    /// refused without a real close race, or was too slow. With monitors, whether the later syncs miss their targets.
    pub fn is_violation(&self) -> bool {
        let (first, later) = (&self.first_seconds, &self.later_seconds);
        let is_denied = first.uncontested_refusal_count + later.uncontested_refusal_count > 0
            || first.p99 >= FIRST_SYNC_LIMIT_SECONDS
            || later.maximum >= LATER_SYNC_LIMIT_SECONDS;
        let misses_targets = 100 * later.refusal_counts.values().sum::<usize>()
            > REFUSAL_LIMIT_PERCENT * later.sync_count
            || later.p99 > MONITORED_LIMIT_SECONDS;
        first.is_violation()
            || later.is_violation()
            || (self.allows_overruling && is_denied)
            || (self.has_monitors && misses_targets)
    }
}

/// Runs `phone_count` phones for each of [`list_attacks`], and advances `progress` by one for each phone.
pub fn run_denial(
    seed: u64,
    supporter_count: Option<usize>,
    has_monitors: bool,
    phone_count: u64,
    progress: &ProgressBar,
) -> DenialReport {
    let pool = HostilePool::build(seed, supporter_count, SHORT_BLOCK_COUNT);
    let run_row = |row @ (_, attack): (usize, Attack)| {
        let outcomes = (0..phone_count).into_par_iter().inspect(|_| progress.inc(1));
        let outcomes: Vec<_> =
            outcomes.flat_map_iter(|index| measure_phone(&pool, row, has_monitors, index)).collect();
        let [first_seconds, later_seconds] = [false, true].map(|is_selected| {
            let selected = outcomes.iter().filter(|(_, is_later)| *is_later == is_selected);
            OutcomeSummary::new(selected.map(|(outcome, _)| *outcome).collect())
        });
        DenialRow {
            attack: attack.to_string(),
            first_seconds,
            later_seconds,
            allows_overruling: supporter_count.is_some(),
            has_monitors,
        }
    };
    DenialReport { rows: list_attacks().into_par_iter().enumerate().map(run_row).collect() }
}

impl fmt::Display for Attack {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.chain {
            None => write!(formatter, "any"),
            Some(ChainKind::Strategy(strategy)) => write!(formatter, "{strategy}"),
            Some(ChainKind::FalseClaim) => write!(formatter, "false-claim"),
            Some(ChainKind::ValidFork) => write!(formatter, "valid-fork"),
            Some(ChainKind::ForgedRace) => write!(formatter, "forged-race"),
        }?;
        self.timing.map_or(Ok(()), |timing| write!(formatter, ", {timing}, {}", self.schedule))
    }
}

impl fmt::Display for DenialReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = self.rows.iter().enumerate().flat_map(|(index, row)| {
            [("first", &row.first_seconds), ("later", &row.later_seconds)]
                .map(|(name, summary)| (index, format!("{}: {name} syncs", row.attack), summary))
        });
        format_summaries(formatter, "denial", "s", rows)
    }
}
