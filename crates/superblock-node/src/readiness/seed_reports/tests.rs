use std::ops::Range;

use super::*;

const UNIX_SECONDS: u64 = 1_800_000_000;
const DAY_SECONDS: i64 = 86_400;
const TIP_WORK: Work = 100;

struct Fixture {
    reports: SeedReports,
    start: Instant,
    elapsed: Duration,
}

impl Fixture {
    fn new(seed_count: u8) -> Self {
        let mut reports = SeedReports::default();
        reports.replace_seeds((0..seed_count).map(|index| PublicKey([index; 32])));
        Self { reports, start: Instant::now(), elapsed: Duration::ZERO }
    }

    fn read_clock(&self, offset_seconds: i64) -> TimeSample {
        let unix_seconds = (UNIX_SECONDS + self.elapsed.as_secs()).saturating_add_signed(offset_seconds);
        TimeSample { unix_seconds, instant: self.start + self.elapsed }
    }

    /// Records the seeds with `indexes`, whose clocks are `offset_seconds` ahead, by a correct clock.
    fn record_times(&mut self, indexes: Range<u8>, offset_seconds: i64) {
        for index in indexes {
            self.reports.record_time(
                PublicKey([index; 32]),
                self.read_clock(offset_seconds),
                self.read_clock(0),
            );
        }
    }

    fn record_claims(&mut self, indexes: Range<u8>, work: Work, has_future_tip: bool) {
        let claim =
            SeedClaim { height: 0, hash: Hash::ZERO, work, status: SyncStatus::Ready, has_future_tip };
        for index in indexes {
            self.reports.record_claim(PublicKey([index; 32]), claim, TIP_WORK, self.start + self.elapsed);
        }
    }

    fn record_survey(&mut self) {
        self.reports.record_survey(self.start + self.elapsed);
    }

    fn classify_clock(&self, offset_seconds: i64) -> ClockStatus {
        self.reports.classify_clock(self.read_clock(offset_seconds))
    }
}

#[test]
fn local_step_is_noticed_without_a_new_sample_and_so_is_its_correction() {
    let mut fixture = Fixture::new(2);
    fixture.record_times(0..2, 0);
    for offset_seconds in [DAY_SECONDS, -1801] {
        let expected = ClockStatus::Wrong { skew_seconds: offset_seconds.into(), seed_count: 2 };
        assert_eq!(fixture.classify_clock(offset_seconds), expected);
    }
    assert_eq!(fixture.classify_clock(1800), ClockStatus::Confirmed);
}

#[test]
fn connected_seeds_only_cause_a_survey() {
    for (survey_offset_seconds, expected) in [
        (0, ClockStatus::Confirmed),
        (DAY_SECONDS, ClockStatus::Wrong { skew_seconds: (-DAY_SECONDS).into(), seed_count: 17 }),
    ] {
        let mut fixture = Fixture::new(19);
        fixture.record_times(0..8, DAY_SECONDS);
        assert_eq!(fixture.classify_clock(0), ClockStatus::AwaitingSurvey);
        assert!(fixture.reports.needs_survey(fixture.read_clock(0), None));
        fixture.record_times(8..17, survey_offset_seconds);
        fixture.record_survey();
        assert_eq!(fixture.classify_clock(0), expected);
    }
}

#[test]
fn minority_causes_one_survey_per_interval() {
    let mut fixture = Fixture::new(19);
    fixture.record_times(0..3, 0);
    assert!(!fixture.reports.needs_survey(fixture.read_clock(0), None));
    fixture.record_times(3..4, DAY_SECONDS);
    assert!(fixture.reports.needs_survey(fixture.read_clock(0), None));
    fixture.record_survey();
    fixture.elapsed = MINORITY_SURVEY_INTERVAL;
    assert!(!fixture.reports.needs_survey(fixture.read_clock(0), None));
}

#[test]
fn majority_of_one_seed_prevails_unless_discovered_peers_confirm_the_clock() {
    for (seed_count, opposing_count) in [(1, 1), (5, 3)] {
        let mut fixture = Fixture::new(seed_count);
        fixture.record_times(0..opposing_count, -DAY_SECONDS);
        fixture.record_times(opposing_count..seed_count + 1, 0);
        fixture.record_survey();
        let expected =
            ClockStatus::Wrong { skew_seconds: DAY_SECONDS.into(), seed_count: opposing_count.into() };
        assert_eq!(fixture.classify_clock(0), expected);
        fixture.record_times(seed_count..seed_count + 2, 0);
        assert_eq!(fixture.classify_clock(0), ClockStatus::Undisputed);
    }
}

#[test]
fn one_of_two_seeds_other_keys_and_opposite_errors_do_not_outvote_the_clock() {
    let mut fixture = Fixture::new(2);
    fixture.record_times(1..100, i64::MAX);
    fixture.record_survey();
    assert_eq!(fixture.classify_clock(0), ClockStatus::Undisputed);
    fixture.record_times(0..1, i64::MIN);
    assert_eq!(fixture.classify_clock(0), ClockStatus::Undisputed);
    assert_eq!(Fixture::new(0).classify_clock(DAY_SECONDS), ClockStatus::Undisputed);
}

#[test]
fn seed_that_steps_its_clock_confirms_the_local_one_for_an_hour() {
    let mut fixture = Fixture::new(1);
    fixture.record_times(0..1, 0);
    for (elapsed, is_confirmed) in [(CONFIRMATION_LIFETIME, true), (CONFIRMATION_LIFETIME * 2, false)] {
        fixture.elapsed = elapsed;
        fixture.record_times(0..1, DAY_SECONDS);
        assert_eq!(fixture.classify_clock(0) == ClockStatus::Confirmed, is_confirmed);
    }
}

#[test]
fn step_that_the_seeds_have_shared_confirms_the_local_clock_only_until_their_correction() {
    let mut fixture = Fixture::new(19);
    let record_times = |fixture: &mut Fixture, indexes: Range<u8>, offset_seconds| {
        let (sample, local) = (fixture.read_clock(offset_seconds), fixture.read_clock(DAY_SECONDS));
        indexes.for_each(|index| fixture.reports.record_time(PublicKey([index; 32]), sample, local));
    };
    fixture.record_times(0..4, 0);
    record_times(&mut fixture, 0..19, DAY_SECONDS);
    assert_eq!(fixture.classify_clock(DAY_SECONDS), ClockStatus::Confirmed);
    fixture.elapsed = 2 * REPORT_LIFETIME;
    record_times(&mut fixture, 0..4, 0);
    assert_eq!(fixture.classify_clock(DAY_SECONDS), ClockStatus::AwaitingSurvey);
    record_times(&mut fixture, 4..19, 0);
    fixture.record_survey();
    let expected = ClockStatus::Wrong { skew_seconds: DAY_SECONDS.into(), seed_count: 19 };
    assert_eq!(fixture.classify_clock(DAY_SECONDS), expected);
}

#[test]
fn only_a_claim_that_stays_unreached_opposes_the_tip() {
    let mut fixture = Fixture::new(4);
    fixture.record_claims(0..2, TIP_WORK + 1, false);
    fixture.record_claims(2..3, TIP_WORK + 1, true);
    fixture.elapsed = MAXIMUM_LAG;
    fixture.record_claims(0..2, TIP_WORK + 9, false);
    fixture.record_claims(3..4, TIP_WORK + 9, false);
    let count_votes = |tip_work| fixture.reports.count_tip_votes(tip_work, fixture.start + fixture.elapsed);
    assert_eq!(count_votes(TIP_WORK), Votes { supporting_count: 1, opposing_count: 2 });
    assert_eq!(count_votes(TIP_WORK + 1), Votes { supporting_count: 3, opposing_count: 0 });
}

#[test]
fn unready_seed_supports_only_a_tip_that_it_has_reached() {
    let Fixture { mut reports, start, .. } = Fixture::new(1);
    for (work, supporting_count) in [(TIP_WORK - 1, 0), (TIP_WORK, 1)] {
        let claim = SeedClaim {
            height: 0,
            hash: Hash::ZERO,
            work,
            status: SyncStatus::Behind,
            has_future_tip: false,
        };
        reports.record_claim(PublicKey([0; 32]), claim, TIP_WORK, start);
        assert_eq!(reports.count_tip_votes(TIP_WORK, start), Votes { supporting_count, opposing_count: 0 });
    }
}

#[test]
fn future_chain_is_rejected_only_by_a_surveyed_majority_with_the_local_time() {
    let mut fixture = Fixture::new(3);
    fixture.record_times(0..3, 0);
    fixture.record_claims(0..3, TIP_WORK, false);
    assert!(!fixture.reports.rejects_future_chain(fixture.read_clock(0), |_, _| false));
    fixture.record_survey();
    assert!(fixture.reports.rejects_future_chain(fixture.read_clock(0), |_, _| false));
    assert!(!fixture.reports.rejects_future_chain(fixture.read_clock(-DAY_SECONDS), |_, _| false));
    fixture.record_claims(1..3, TIP_WORK, true);
    assert!(!fixture.reports.rejects_future_chain(fixture.read_clock(0), |_, _| false));
}

#[test]
fn only_the_latest_reports_of_a_large_list_are_kept() {
    let create_key =
        |index: u64| PublicKey(std::array::from_fn(|byte_index| index.to_le_bytes()[byte_index % 8]));
    let mut fixture = Fixture::new(0);
    fixture.reports.replace_seeds((0..1000).map(create_key));
    for index in 0..1000 {
        fixture.elapsed = Duration::from_secs(index);
        fixture.reports.record_time(create_key(index), fixture.read_clock(0), fixture.read_clock(0));
    }
    let expected_keys = HashSet::from_iter((1000 - MAXIMUM_REPORT_COUNT as u64..1000).map(create_key));
    assert_eq!(HashSet::<_>::from_iter(fixture.reports.reports.into_keys()), expected_keys);
}
