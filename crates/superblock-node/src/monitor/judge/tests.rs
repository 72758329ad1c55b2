use std::{
    collections::BTreeSet,
    sync::{Arc, LazyLock},
};

use rand::{SeedableRng, rngs::StdRng};
use superblock_chain::{Hash, MemoryChain};
use superblock_responder::{build_claim, build_details};
use superblock_testkit::chains::{build_branch, build_history, build_prover};
use superblock_wire::KeyPair;

use super::*;

const PEER_COUNT: usize = 24;
const STEP: Duration = Duration::from_millis(100);
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const FIRST_HEIGHT: usize = 300;

/// The honest chain's provers, by height.
static PROVERS: LazyLock<Vec<Arc<Prover>>> = LazyLock::new(|| {
    let chain = build_history(1000, 1);
    (0..=1000).map(|height| build_prover(MemoryChain::fork(chain.view().clone(), height).unwrap())).collect()
});
/// Forks 100 blocks below [`FIRST_HEIGHT`], with less and with more work.
static FORKS: LazyLock<[Arc<Prover>; 2]> =
    LazyLock::new(|| [60, 200].map(|block_count| build_branch(&PROVERS[FIRST_HEIGHT], 200, block_count, 2)));

#[derive(Clone, Copy, PartialEq)]
enum Path {
    Direct(Carrier),
    /// Through the relay with this index.
    Relayed(usize),
    /// Whether the peer answers as a relay.
    RelayRequest,
    /// Whether it passes an audit.
    Audit,
}

/// A request to the peer with `index`, `elapsed` after the start of a run, while the monitor's tip has `height`.
#[derive(Clone, Copy)]
struct Request {
    index: usize,
    path: Path,
    height: usize,
    elapsed: Duration,
}

#[derive(Clone)]
struct Answer(Claim, ClaimDetails, Vec<KnownTip>);

type Strategy<'a> = &'a dyn Fn(Request) -> Option<Answer>;

fn claim_tip(prover: &Prover) -> Option<Answer> {
    Some(Answer(build_claim(prover, true), build_details(prover, 0), Vec::new()))
}

fn claim_unready(prover: &Prover, known_tips: Vec<KnownTip>) -> Option<Answer> {
    Some(Answer(build_claim(prover, false), build_details(prover, 0), known_tips))
}

fn answer_honestly(request: Request) -> Option<Answer> {
    claim_tip(&PROVERS[request.height])
}

fn stall(request: Request) -> Option<Answer> {
    claim_tip(&FORKS[1]).filter(|_| request.path != Path::Audit)
}

/// The judge checks no signature.
fn sign_answer(Answer(claim, details, known_tips): Answer) -> SignedClaim {
    static KEY_PAIR: LazyLock<KeyPair> = LazyLock::new(|| KeyPair::from_private_key([1; 32]));
    SignedClaim::sign_batch(&Hash::ZERO, &KEY_PAIR, claim, details, &[[0; 16]])
        .remove(0)
        .with_known_tips(known_tips)
}

fn get_key(index: usize) -> PublicKey {
    let mut key = [0; 32];
    key[..2].copy_from_slice(&(index as u16).to_be_bytes());
    PublicKey(key)
}

fn get_index(key: &PublicKey) -> usize {
    u16::from_be_bytes([key.0[0], key.0[1]]).into()
}

/// A request that is under way, with the action that ends it.
type Completion = (Duration, Box<dyn FnOnce(&mut Judge, Duration) -> bool>);

/// The driver's schedule on a virtual clock, with round trips of one step.
struct Simulation {
    judge: Judge,
    now: Duration,
    height: usize,
    /// The probability of a new block in each step.
    block_probability: f64,
    is_node_ready: bool,
    /// For each peer and path, the start of the last probe or the time of the next.
    probes: Vec<(usize, Path, Duration, Option<Completion>)>,
    generator: StdRng,
    dials: Vec<usize>,
}

impl Simulation {
    fn new(peer_count: usize, histories: BTreeMap<PublicKey, MarkHistory>, now: Duration, seed: u64) -> Self {
        let (mut judge, mut generator) =
            (Judge::new(&PROVERS[FIRST_HEIGHT], histories, now), StdRng::seed_from_u64(seed));
        judge.update_list(&Vec::from_iter((0..peer_count).map(get_key)), 0, now);
        let mut probes = Vec::new();
        for index in 0..peer_count {
            for path in [Path::Direct(Carrier::Udp), Path::Direct(Carrier::Tcp), Path::RelayRequest] {
                probes.push((
                    index,
                    path,
                    now + get_interval(&judge, path).mul_f64(generator.random()),
                    None,
                ));
            }
        }
        Self {
            judge,
            now,
            height: FIRST_HEIGHT,
            block_probability: 0.0,
            is_node_ready: true,
            probes,
            generator,
            dials: Vec::new(),
        }
    }

    fn start(seed: u64) -> Self {
        let mut simulation = Self::new(PEER_COUNT, BTreeMap::new(), START_TIME, seed);
        simulation.run(10, 0, &answer_honestly);
        simulation
    }

    fn create_completion(&mut self, request: Request, strategy: Strategy) -> Completion {
        let (key, start_time, answer) = (get_key(request.index), self.now, strategy(request));
        if let Path::Direct(carrier) = request.path {
            let delay = if answer.is_some() { STEP } else { carrier.get_timeout() };
            let answer = answer.map(sign_answer);
            return (
                start_time + delay,
                Box::new(move |judge, now| {
                    judge.record_probe(&key, carrier, start_time, answer.as_ref(), now)
                }),
            );
        }
        let keys = self
            .judge
            .select_relayed_keys(&key, &mut self.generator)
            .into_iter()
            .filter(|_| answer.is_some());
        let path = Path::Relayed(request.index);
        let answers = Vec::from_iter(
            keys.map(|key| (key, strategy(Request { index: get_index(&key), path, ..request }))),
        );
        let record_answers = move |judge: &mut Judge, now| {
            for (peer, answer) in answers {
                judge.record_relayed_claim(
                    key,
                    &peer,
                    start_time,
                    answer.map(|answer| (answer.0, answer.1)),
                    now,
                );
            }
            true
        };
        (start_time + 3 * STEP, Box::new(record_answers))
    }

    /// Runs for `seconds`, in which the first `hostile_count` peers follow `strategy`. Returns the statuses after each step.
    fn run(&mut self, seconds: u32, hostile_count: usize, strategy: Strategy) -> Vec<Vec<Status>> {
        let strategy = |request: Request| {
            if request.index < hostile_count { strategy(request) } else { answer_honestly(request) }
        };
        let run_step = |step| {
            self.now += STEP;
            self.height += usize::from(self.generator.random_bool(self.block_probability));
            self.judge.update_chain(&PROVERS[self.height], self.now);
            let request = Request { index: 0, path: Path::Audit, height: self.height, elapsed: step * STEP };
            let mut probes = std::mem::take(&mut self.probes);
            for (index, path, time, completion) in &mut probes {
                if let Some((_, complete)) = completion.take_if(|(end_time, _)| self.now >= *end_time) {
                    *time += match (complete(&mut self.judge, self.now), *path) {
                        (false, Path::Direct(carrier)) => carrier.get_timeout(),
                        _ => {
                            get_interval(&self.judge, *path).mul_f64(self.generator.random_range(0.75..1.25))
                        }
                    };
                }
                if completion.is_none() && self.now >= *time {
                    (*time, *completion) =
                        (
                            self.now,
                            Some(self.create_completion(
                                Request { index: *index, path: *path, ..request },
                                &strategy,
                            )),
                        );
                }
            }
            self.probes = probes;
            for action in self.judge.poll_actions(self.is_node_ready, self.now) {
                match action {
                    Action::Audit { key, .. } => {
                        self.judge.record_audit(
                            &key,
                            strategy(Request { index: get_index(&key), ..request }).is_some(),
                            self.now,
                        );
                    }
                    Action::Dial(key) => self.dials.push(get_index(&key)),
                    Action::Report(_) => {}
                }
            }
            Vec::from_iter(self.judge.list_reports(self.now).iter().map(|report| report.status))
        };
        (0..10 * seconds).map(run_step).collect()
    }

    fn get_mark(&self) -> Option<Mark> {
        self.judge.list_reports(self.now)[0].mark
    }

    /// Returns the whole seconds for which the first peer's mark still lasts.
    fn get_remaining_seconds(&self) -> u64 {
        self.get_mark().map_or(0, |mark| (mark.until - self.now).as_secs())
    }

    fn complain(&mut self, answer: Option<Answer>, age: Duration) {
        self.judge.record_complaint(&get_key(0), &sign_answer(answer.unwrap()), self.now - age, self.now);
    }

    /// Skips `duration`, as if every peer had passed its probes.
    fn skip_time(&mut self, duration: Duration) {
        self.now += duration;
        self.judge.peers.values_mut().for_each(|peer| _ = peer.history.remove_expired(self.now));
        self.run(15, 0, &answer_honestly);
    }
}

fn get_interval(judge: &Judge, path: Path) -> Duration {
    if let Path::Direct(carrier) = path { carrier.get_interval() } else { judge.get_relay_interval() }
}

/// Returns the seconds after which the first `hostile_count` peers are marked to the end of `steps`. No other one may ever be.
#[track_caller]
fn find_marking_time(steps: &[Vec<Status>], hostile_count: usize) -> f64 {
    assert!(
        steps
            .iter()
            .all(|statuses| statuses[hostile_count..].iter().all(|status| *status == Status::Healthy))
    );
    let step_count = steps.iter().rposition(|statuses| statuses[..hostile_count].contains(&Status::Healthy));
    step_count.map_or(0, |index| index + 1) as f64 / 10.0
}

fn has_status(steps: &[Vec<Status>], status: Status) -> bool {
    steps.iter().any(|statuses| statuses.contains(&status))
}

#[test]
fn seven_hostile_peers_are_marked_in_time_and_stay_marked() {
    let false_tip = KnownTip { work: Work::MAX, ancestor: None };
    let is_hostile_relay = |path| matches!(path, Path::Relayed(relay) if relay < 7);
    let cases: [(&str, Strategy, f64, &[Cause]); _] = [
        ("dead", &|_| None, 5.0, &[Cause::SilentUdp, Cause::SilentTcp]),
        (
            "no TCP",
            &|request| answer_honestly(request).filter(|_| request.path != Path::Direct(Carrier::Tcp)),
            10.0,
            &[Cause::SilentTcp],
        ),
        ("staller", &stall, 5.0, &[Cause::UnservedClaim]),
        (
            "staller without TCP",
            &|request| stall(request).filter(|_| request.path != Path::Direct(Carrier::Tcp)),
            5.0,
            &[Cause::UnservedClaim],
        ),
        (
            "unready staller",
            &|_| claim_unready(&FORKS[1], Vec::new()),
            5.0,
            &[Cause::UnservedClaim, Cause::Unready],
        ),
        ("fork", &|_| claim_tip(&FORKS[0]), 5.0, &[Cause::OtherChain]),
        ("stale chain", &|_| claim_tip(&PROVERS[100]), 5.0, &[Cause::OtherChain]),
        (
            "false known tip",
            &|request| claim_unready(&PROVERS[request.height], vec![false_tip]),
            5.0,
            &[Cause::UnservedKnownTip],
        ),
        ("parent", &|request| claim_tip(&PROVERS[request.height - 1]), 8.0, &[Cause::Behind]),
        (
            "flapping",
            &|request| answer_honestly(request).filter(|_| request.elapsed.as_secs() % 4 >= 2),
            15.0,
            &[Cause::SilentUdp, Cause::SilentTcp, Cause::NotRelayed],
        ),
        (
            "shielded by its relays",
            &|request| {
                answer_honestly(request)
                    .filter(|_| !matches!(request.path, Path::Relayed(_)) || is_hostile_relay(request.path))
            },
            8.0,
            &[Cause::NotRelayed],
        ),
        (
            "stalling only through relays",
            &|request| {
                if matches!(request.path, Path::Direct(_)) {
                    answer_honestly(request)
                } else {
                    stall(request)
                }
            },
            5.0,
            &[Cause::UnservedClaim, Cause::NotRelayed],
        ),
    ];
    for (name, strategy, limit, causes) in cases {
        let measure_time = |seed| {
            let mut simulation = Simulation::start(seed);
            let seconds = find_marking_time(&simulation.run(40, 7, strategy), 7);
            assert!(
                causes.contains(&simulation.get_mark().unwrap().cause),
                "{name}: {:?}",
                simulation.get_mark()
            );
            assert!(simulation.judge.is_ready(simulation.now), "{name}");
            seconds
        };
        let seconds = (0..8).map(measure_time).fold(0.0, f64::max);
        println!("{name}: {seconds} s");
        assert!(seconds <= limit, "{name}: {seconds} s");
    }
}

#[test]
fn fast_chain_hides_no_staller_and_marks_no_honest_miner_or_follower() {
    let mut simulation = Simulation { block_probability: 0.2, ..Simulation::start(0) };
    let steps = simulation.run(60, 3, &|request| match request.index {
        0 => claim_tip(&build_branch(&PROVERS[request.height], request.height as u64, 1, 9)),
        1 => claim_tip(&PROVERS[request.height + 1]),
        _ => claim_tip(&PROVERS[request.height - usize::from(request.elapsed.as_secs() % 10 == 0)]),
    });
    assert!(find_marking_time(&steps, 1) <= 8.0);
}

#[test]
fn minority_of_relays_frames_nobody_even_while_the_honest_ones_are_silent() {
    let mut simulation = Simulation::start(0);
    let steps = simulation.run(30, PEER_COUNT, &|request| match request.path {
        Path::RelayRequest if request.index >= PEER_COUNT / 2 => None,
        Path::Relayed(_) => None,
        _ => answer_honestly(request),
    });
    assert!(!has_status(&steps, Status::Down));
}

#[test]
fn relay_with_another_list_is_not_asked() {
    let mut simulation = Simulation::start(0);
    let mut count_keys = |list_version| {
        simulation.judge.update_list(
            &Vec::from_iter((0..PEER_COUNT).map(get_key)),
            list_version,
            simulation.now,
        );
        simulation.judge.select_relayed_keys(&get_key(0), &mut simulation.generator).len()
    };
    assert_eq!([0, 1].map(&mut count_keys), [PEER_COUNT, 0]);
}

#[test]
fn shielded_key_of_a_long_list_is_found_among_false_omissions() {
    let mut simulation = Simulation::new(300, BTreeMap::new(), START_TIME, 0);
    simulation.run(6, 0, &answer_honestly);
    let steps = simulation.run(40, 300, &|request| match request.path {
        Path::Relayed(relay) if (relay < 90) != (request.index == 0) => None,
        _ => answer_honestly(request),
    });
    println!("{} s", find_marking_time(&steps, 1));
    assert!(find_marking_time(&steps, 1) <= 30.0);
}

fn restart_peer(simulation: &mut Simulation) {
    simulation.run(8, 1, &|request| {
        claim_unready(&PROVERS[request.height], vec![KnownTip::UNHEARD])
            .filter(|_| request.elapsed.as_secs() >= 5)
    });
}

#[test]
fn first_restart_costs_ten_seconds_and_repeats_cost_more_until_they_decay() {
    let mut simulation = Simulation::start(0);
    restart_peer(&mut simulation);
    let steps = simulation.run(15, 0, &answer_honestly);
    assert_eq!([&steps[80], &steps[110]].map(|statuses| statuses[0]), [Status::Down, Status::Healthy]);
    for (pause_minutes, expected_minutes) in [(0, 10), (10, 20), (20, 40), (40, 80), (80 + 5 * 6 * 60, 0)] {
        simulation.skip_time(Duration::from_secs(60 * pause_minutes));
        restart_peer(&mut simulation);
        assert_eq!((simulation.get_remaining_seconds() + 30) / 60, expected_minutes);
    }
}

#[test]
fn staller_becomes_faulty_across_a_restart_and_a_list_and_a_repeat_doubles_that() {
    let mut simulation = Simulation::start(0);
    assert_eq!(simulation.run(20, 1, &stall).pop().unwrap()[0], Status::Faulty);
    assert!(
        simulation.dials.len() <= 5 && simulation.dials.iter().all(|index| *index == 0),
        "{:?}",
        simulation.dials
    );
    simulation.judge.update_list(&[get_key(1)], 1, simulation.now);
    let histories = simulation.judge.list_histories(simulation.now);
    let mut simulation =
        Simulation::new(PEER_COUNT, histories, simulation.now + Duration::from_secs(3000), 0);
    simulation.run(20, 0, &answer_honestly);
    assert_eq!(
        simulation.judge.select_marks(simulation.now),
        Marks { faulty: vec![shorten_key(&get_key(0))], down: Vec::new() }
    );
    simulation.skip_time(Duration::from_secs(600));
    assert_eq!(simulation.get_mark(), None);
    simulation.run(20, 1, &stall);
    assert_eq!(simulation.get_remaining_seconds() / 60, 119);
}

#[test]
fn attestation_names_a_staller_as_faulty_only_after_three_failed_audits() {
    let (mut simulation, keys) = (Simulation::start(0), vec![shorten_key(&get_key(0))]);
    let mut audit_counts = BTreeSet::new();
    for _ in 0..20 {
        simulation.run(1, 1, &stall);
        let audit_count = simulation.judge.peers[&get_key(0)].unserved_tips.len();
        let expected_marks = match audit_count {
            0 => continue,
            1 | 2 => Marks { faulty: Vec::new(), down: keys.clone() },
            _ => Marks { faulty: keys.clone(), down: Vec::new() },
        };
        assert_eq!(simulation.judge.select_marks(simulation.now), expected_marks, "{audit_count} audits");
        audit_counts.insert(audit_count);
    }
    assert_eq!(audit_counts, BTreeSet::from([1, 2, 3]));
}

#[test]
fn one_turn_of_stalling_is_marked_beyond_the_turns_of_all_other_stallers() {
    let mut simulation = Simulation::start(0);
    simulation.run(20, 1, &|request| match request.elapsed.as_secs() < 2 || request.path == Path::Audit {
        true => stall(request),
        false => answer_honestly(request),
    });
    assert_eq!(simulation.get_remaining_seconds() / 60, 9);
}

#[test]
fn no_crash_overload_or_lagging_monitor_makes_a_key_faulty() {
    let cases: [(&str, usize, Strategy); _] = [
        ("a miner that crashes after each block", 1, &|request| {
            stall(request).filter(|_| request.elapsed.as_secs() % 4 < 2)
        }),
        ("a miner without CPU time for TCP", 1, &|request| {
            stall(request).filter(|_| request.path != Path::Direct(Carrier::Tcp))
        }),
        ("a slow download from one peer", 1, &|_| claim_tip(&FORKS[1])),
        ("a minority that refuses audits while the others miss probes in turn", PEER_COUNT, &|request| {
            match request.index < PEER_COUNT / 3 {
                true => stall(request),
                false => answer_honestly(request)
                    .filter(|_| (request.elapsed.as_secs() + request.index as u64) % 6 >= 2),
            }
        }),
    ];
    for (name, peer_count, strategy) in cases {
        let steps = Simulation::start(0).run(120, peer_count, strategy);
        assert!(has_status(&steps, Status::Down) && !has_status(&steps, Status::Faulty), "{name}");
    }
    let steps = Simulation::start(0).run(120, PEER_COUNT, &stall);
    assert!(steps.iter().flatten().all(|status| *status == Status::Healthy), "all peers refuse audits");
}

#[test]
fn faulty_mark_ends_when_the_monitor_obtains_the_tip() {
    let mut simulation = Simulation::start(0);
    simulation
        .run(20, 1, &|request| claim_tip(&PROVERS[FIRST_HEIGHT + 5]).filter(|_| request.path != Path::Audit));
    assert_eq!(simulation.judge.list_reports(simulation.now)[0].status, Status::Faulty);
    simulation.height += 5;
    assert!(!simulation.run(12, 0, &answer_honestly).pop().unwrap().contains(&Status::Down));
    assert_eq!(simulation.get_mark(), None);
}

#[test]
fn claims_from_before_a_deep_reorg_or_a_burst_of_blocks_are_harmless() {
    for new_chain in [&FORKS[1], &PROVERS[FIRST_HEIGHT + 100]] {
        let Simulation { mut judge, now, .. } = Simulation::start(0);
        judge.update_chain(new_chain, now);
        for prover in [&PROVERS[FIRST_HEIGHT], &PROVERS[FIRST_HEIGHT + 40]] {
            let signed = sign_answer(claim_tip(prover).unwrap());
            assert!(!judge.accepts_complaint(&get_key(0), &signed, now - 5 * STEP, now + STEP));
        }
        let signed = sign_answer(claim_tip(&PROVERS[100]).unwrap());
        assert!(judge.accepts_complaint(&get_key(0), &signed, now - 5 * STEP, now + STEP));
    }
}

#[test]
fn lie_to_wallets_alone_is_marked_for_ten_minutes_and_a_replay_adds_nothing() {
    let honest = &PROVERS[FIRST_HEIGHT];
    for answer in [claim_tip(&FORKS[1]), claim_tip(&FORKS[0])] {
        let (mut simulation, earliest_age) = (Simulation::start(0), Duration::from_secs(2));
        // Harmless claims before and after it do not displace it.
        for answer in [
            claim_tip(honest),
            claim_tip(&PROVERS[FIRST_HEIGHT + 1]),
            answer.clone(),
            claim_tip(&PROVERS[FIRST_HEIGHT + 2]),
        ] {
            simulation.complain(answer, earliest_age);
        }
        simulation.height += 2;
        assert!(find_marking_time(&simulation.run(20, 0, &answer_honestly), 1) <= 3.0);
        let mark = simulation.get_mark();
        assert!((580..=583).contains(&simulation.get_remaining_seconds()));
        simulation.complain(answer, earliest_age + Duration::from_secs(20));
        simulation.run(5, 0, &answer_honestly);
        assert_eq!(simulation.get_mark(), mark);
    }
}

#[test]
fn unready_claim_that_no_probe_saw_costs_as_much_as_a_restart_and_a_replay_adds_nothing() {
    // A hostile seed can make a starting node name a false tip.
    for known_tip in [KnownTip::UNHEARD, KnownTip { work: Work::MAX, ancestor: None }] {
        let (mut simulation, answer) =
            (Simulation::start(0), claim_unready(&PROVERS[FIRST_HEIGHT], vec![known_tip]));
        simulation.complain(answer.clone(), Duration::from_secs(2));
        assert_eq!(simulation.get_remaining_seconds(), 10);
        simulation.run(11, 0, &answer_honestly);
        simulation.complain(answer.clone(), Duration::from_secs(13));
        assert_eq!(simulation.get_mark(), None);
        simulation.complain(answer, Duration::from_secs(2));
        assert_eq!(simulation.get_remaining_seconds(), 600);
    }
}

#[test]
fn complaints_about_a_restart_do_not_lengthen_its_mark() {
    let mut simulation = Simulation::start(0);
    let answer = claim_unready(&PROVERS[FIRST_HEIGHT], vec![KnownTip::UNHEARD]);
    simulation.run(1, 1, &|_| answer.clone());
    simulation.complain(answer.clone(), Duration::from_secs(2));
    assert_eq!(simulation.get_remaining_seconds(), 10);
    simulation.run(12, 0, &answer_honestly);
    simulation.complain(answer, Duration::from_secs(14));
    assert_eq!(simulation.get_mark(), None);
}

#[test]
fn monitor_is_ready_after_a_detection_period_and_while_it_hears_any_claim_of_most_peers() {
    let mut simulation = Simulation::new(PEER_COUNT, BTreeMap::new(), START_TIME, 0);
    let mut find_readiness = |seconds, hostile_count, strategy: Strategy| {
        simulation.run(seconds, hostile_count, strategy);
        (simulation.judge.is_ready(simulation.now), simulation.judge.select_marks(simulation.now).down.len())
    };
    assert!(!find_readiness(5, 7, &|_| None).0);
    assert_eq!(find_readiness(2, 7, &|_| None), (true, 7));
    assert!(find_readiness(20, 23, &|_| claim_unready(&FORKS[1], Vec::new())).0);
    assert!(find_readiness(20, 11, &|_| None).0);
    assert!(!find_readiness(4, 12, &|_| None).0);
    simulation.is_node_ready = false;
    simulation.run(2, 0, &answer_honestly);
    assert!(!simulation.judge.is_ready(simulation.now));
}

#[test]
fn outage_or_pause_of_the_monitor_marks_nobody() {
    let mut simulation = Simulation::start(0);
    for _ in 0..2 {
        let mut steps = simulation.run(20, PEER_COUNT, &|_| None);
        steps.extend(simulation.run(10, 0, &answer_honestly));
        steps.extend(simulation.run(1, 7, &|_| None));
        simulation.now += Duration::from_secs(2);
        assert!(!simulation.judge.is_ready(simulation.now));
        steps.extend(simulation.run(10, 0, &answer_honestly));
        assert!(!has_status(&steps, Status::Down));
    }
}

#[test]
fn failures_of_most_peers_count_as_no_repeat() {
    let mut simulation = Simulation::start(0);
    for _ in 0..3 {
        assert!(has_status(
            &simulation.run(6, 20, &|request| claim_unready(&PROVERS[request.height], Vec::new())),
            Status::Down
        ));
        assert!(!simulation.run(15, 0, &answer_honestly).pop().unwrap().contains(&Status::Down));
    }
}

#[test]
fn recovered_keys_do_not_displace_failing_ones_from_what_a_wallet_excludes() {
    let mut simulation = Simulation::start(0);
    simulation.run(6, PEER_COUNT, &|request| claim_unready(&PROVERS[request.height], Vec::new()));
    simulation.run(5, PEER_COUNT, &|request| answer_honestly(request).filter(|_| request.index < 22));
    let keys = simulation.judge.select_marks(simulation.now).down;
    assert_eq!((keys.len(), &keys[..2]), (10, &[22, 23].map(|index| shorten_key(&get_key(index)))[..]));
}

#[test]
fn saved_mark_from_a_wrong_clock_lasts_no_longer_than_its_duration() {
    let mut history = MarkHistory::default();
    history.mark_faulty(2 * START_TIME);
    let simulation = Simulation::new(PEER_COUNT, [(get_key(0), history)].into(), START_TIME, 0);
    assert_eq!(simulation.get_remaining_seconds(), 3600);
}

#[test]
fn stallers_are_named_before_dead_peers_even_if_only_complaints_have_shown_them() {
    let mut simulation = Simulation::start(0);
    simulation.complain(claim_tip(&FORKS[1]), Duration::from_secs(2));
    simulation.run(5, 0, &answer_honestly);
    simulation.run(6, 14, &|request| match request.index {
        0 => answer_honestly(request),
        _ => claim_unready(&PROVERS[request.height], Vec::new()),
    });
    simulation.run(6, PEER_COUNT, &|request| match request.index {
        22 => None,
        23 => stall(request).filter(|_| request.path != Path::Direct(Carrier::Tcp)),
        _ => answer_honestly(request),
    });
    let keys = simulation.judge.select_marks(simulation.now).down;
    assert_eq!(keys[..3], [0, 23, 22].map(|index| shorten_key(&get_key(index))));
}

#[test]
fn last_peers_to_return_from_an_outage_of_most_count_no_repeat() {
    let mut simulation = Simulation::start(0);
    for _ in 0..3 {
        let steps = simulation.run(35, 20, &|request| {
            answer_honestly(request).filter(|_| request.elapsed >= STEP * (70 + 4 * request.index as u32))
        });
        assert!(has_status(&steps, Status::Down) && !steps.last().unwrap().contains(&Status::Down));
    }
}

#[test]
fn claims_that_were_collected_during_one_restart_cause_one_mark() {
    let mut simulation = Simulation::start(0);
    restart_peer(&mut simulation);
    simulation.run(13, 0, &answer_honestly);
    // The peer has signed it after the last failed probe, just before it became ready.
    simulation.complain(claim_unready(&PROVERS[FIRST_HEIGHT], vec![KnownTip::UNHEARD]), 125 * STEP);
    assert_eq!(simulation.get_mark(), None);
}

#[test]
fn claim_from_before_the_monitor_judged_marks_nobody() {
    let mut simulation = Simulation::start(0);
    simulation
        .complain(claim_unready(&PROVERS[FIRST_HEIGHT], vec![KnownTip::UNHEARD]), Duration::from_secs(10));
    assert_eq!(simulation.get_mark(), None);
}

#[test]
fn overload_in_which_the_peers_fail_in_turn_earns_no_long_mark() {
    let mut simulation = Simulation::start(0);
    // Each peer is silent for 5 s of each 30, so a sixth of them fail at any time.
    let steps = simulation.run(150, PEER_COUNT, &|request| {
        answer_honestly(request).filter(|_| request.elapsed.as_secs() / 5 % 6 != request.index as u64 % 6)
    });
    assert!(has_status(&steps, Status::Down));
    assert!(!simulation.run(20, 0, &answer_honestly).pop().unwrap().contains(&Status::Down));
}

#[test]
fn orphaned_tip_of_a_miner_that_failed_its_audits_leaves_it_down_and_not_faulty() {
    let (mut simulation, tip) =
        (Simulation::start(0), build_branch(&PROVERS[FIRST_HEIGHT], FIRST_HEIGHT as u64, 1, 9));
    let steps = simulation.run(20, 1, &|request| claim_tip(&tip).filter(|_| request.path != Path::Audit));
    assert!(has_status(&steps, Status::Faulty));
    simulation.height += 2;
    assert_eq!(simulation.run(3, 1, &|_| claim_tip(&tip)).pop().unwrap()[0], Status::Faulty);
    assert_eq!(simulation.run(3, 0, &answer_honestly).pop().unwrap()[0], Status::Down);
    assert_eq!(simulation.get_remaining_seconds() / 60, 9);
}

#[test]
fn audit_that_fails_after_a_reorg_adds_nothing() {
    let (mut simulation, tip) =
        (Simulation::start(0), build_branch(&PROVERS[FIRST_HEIGHT], FIRST_HEIGHT as u64, 1, 9));
    simulation.run(2, 1, &|_| claim_tip(&tip));
    let peer = simulation.judge.peers.get_mut(&get_key(0)).unwrap();
    peer.audited_claim = Some(peer.heavier_claims[0]);
    simulation.judge.update_chain(&PROVERS[FIRST_HEIGHT + 2], simulation.now);
    simulation.judge.record_audit(&get_key(0), false, simulation.now);
    assert_eq!(simulation.get_mark(), None);
}

/// Returns the claim of an invented tip with the work of the block at `height`. It names only the honest block `depth` deep.
fn claim_invented_tip(height: usize, depth: usize) -> Option<Answer> {
    let Answer(mut claim, mut details, _) = claim_tip(&PROVERS[height])?;
    let parent = PROVERS[height - depth].tip();
    (claim.tip.header.height, claim.tip.header.nonce) = (parent.height + 1, claim.tip.header.nonce + 1);
    (claim.ancestors, details.parents) = Default::default();
    details.parents[0] = superblock_wire::message::shorten_hash(&parent.hash);
    Some(Answer(claim, details, Vec::new()))
}

#[test]
fn invented_tip_is_marked_unless_it_is_near_for_every_wallet() {
    let suffix_length = PROVERS[0].view().consensus().suffix_length() as usize;
    // One more block makes the block k deep too old for a wallet.
    for (depth, expected) in [(suffix_length + 1, true), (suffix_length, true), (suffix_length / 2, false)] {
        for is_probed in [true, false] {
            let mut simulation = Simulation::start(0);
            simulation.height += 1;
            simulation.run(8, 0, &answer_honestly);
            match is_probed {
                true => drop(simulation.run(5, 1, &|request| claim_invented_tip(request.height, depth))),
                false => simulation.complain(claim_invented_tip(simulation.height, depth), 20 * STEP),
            }
            let cause = simulation.get_mark().map(|mark| mark.cause);
            assert_eq!(cause, expected.then_some(Cause::OtherChain), "depth {depth}, is_probed {is_probed}");
        }
    }
}

#[test]
fn abandoned_tip_is_harmless_only_while_an_honest_peer_may_still_have_it() {
    let mut simulation = Simulation::start(0);
    simulation.judge.update_chain(&FORKS[1], simulation.now);
    let (signed, reorg_time) = (sign_answer(claim_tip(&PROVERS[FIRST_HEIGHT]).unwrap()), simulation.now);
    for (seconds, expected) in [(2, false), (10, true)] {
        let now = reorg_time + Duration::from_secs(seconds);
        simulation.judge.poll_time = now;
        assert_eq!(
            simulation.judge.accepts_complaint(&get_key(0), &signed, now, now),
            expected,
            "{seconds} s"
        );
    }
}

#[test]
fn peers_that_make_wallets_refuse_are_named_before_dead_ones() {
    let answers = [
        claim_unready(&PROVERS[FIRST_HEIGHT], vec![KnownTip::UNHEARD]),
        claim_unready(&PROVERS[FIRST_HEIGHT], Vec::new()),
        claim_tip(&FORKS[0]),
    ];
    for answer in answers {
        let mut simulation = Simulation::start(0);
        simulation.run(10, 11, &|request| match request.index {
            0 => claim_drained(request),
            10 => answer.clone(),
            _ => None,
        });
        let keys = simulation.judge.select_marks(simulation.now).down;
        assert_eq!([keys[0], keys[10]], [10, 0].map(|index| shorten_key(&get_key(index))));
    }
}

#[test]
fn monitor_that_cannot_obtain_the_tip_of_most_peers_marks_none_and_stops_attesting() {
    for has_tcp in [true, false] {
        let mut simulation = Simulation::start(0);
        let strategy = |request: Request| {
            claim_tip(&PROVERS[FIRST_HEIGHT + 1 + request.elapsed.as_secs() as usize]).filter(|_| {
                request.path != Path::Audit && (has_tcp || request.path != Path::Direct(Carrier::Tcp))
            })
        };
        let mut steps = simulation.run(120, PEER_COUNT, &strategy);
        assert!(!simulation.judge.is_ready(simulation.now));
        simulation.height += 120;
        steps.extend(simulation.run(10, 0, &answer_honestly));
        assert!(simulation.judge.is_ready(simulation.now));
        assert!(steps.iter().flatten().all(|status| *status == Status::Healthy), "has_tcp {has_tcp}");
    }
}

#[test]
fn short_download_of_the_tip_of_most_peers_interrupts_no_attestation_and_ends_no_mark() {
    let mut simulation = Simulation::start(0);
    simulation.run(5, 1, &|_| None);
    let steps = simulation.run(8, PEER_COUNT, &|request| claim_tip(&FORKS[1]).filter(|_| request.index > 0));
    assert!(simulation.judge.is_ready(simulation.now));
    assert_eq!(find_marking_time(&steps, 1), 0.0);
}

fn claim_drained(request: Request) -> Option<Answer> {
    claim_unready(&PROVERS[request.height], vec![KnownTip::from_process_id([1; 20])])
}

#[test]
fn restarts_after_a_drain_count_as_repeats_only_from_the_fourth_on() {
    let mut simulation = Simulation::start(0);
    for (pause_hours, expected_minutes) in [(0, 0), (0, 0), (0, 0), (7, 0), (0, 0), (0, 0), (0, 0), (0, 10)] {
        simulation.skip_time(Duration::from_secs(3600 * pause_hours));
        assert!(has_status(&simulation.run(5, 1, &claim_drained), Status::Down));
        restart_peer(&mut simulation);
        assert_eq!((simulation.get_remaining_seconds() + 30) / 60, expected_minutes);
    }
}

#[test]
fn staller_that_drops_probes_gets_no_second_turn() {
    let mut simulation = Simulation::start(0);
    simulation.run(20, 1, &|request| match request.elapsed.as_secs() {
        _ if request.path == Path::Audit => None,
        0..2 => stall(request).filter(|_| request.path != Path::Direct(Carrier::Tcp)),
        2..4 => None,
        _ => answer_honestly(request),
    });
    assert_eq!(simulation.get_remaining_seconds() / 60, 9);
}

#[test]
fn slow_downloads_of_the_monitor_count_as_no_repeat() {
    for (passes_audits, block_count) in [(true, 1), (false, 1), (true, 100), (false, 100)] {
        let mut simulation = Simulation::start(0);
        for _ in 0..3 {
            let steps = simulation.run(10, 5, &|request| {
                claim_tip(&PROVERS[request.height + block_count])
                    .filter(|_| passes_audits || request.path != Path::Audit)
            });
            assert!(has_status(&steps, Status::Down));
            // The tip after a jump is not the claimed one.
            simulation.height += 2 * block_count;
            simulation.run(12, 0, &answer_honestly);
            assert_eq!(simulation.get_mark(), None, "passes_audits {passes_audits}, {block_count} blocks");
        }
    }
}

#[test]
fn blocks_that_are_shown_only_to_wallets_mark_their_miner_although_each_is_overtaken() {
    for (is_served, expected_minutes) in [(false, 9), (true, 0)] {
        let mut simulation = Simulation::start(0);
        for _ in 0..8 {
            let height = simulation.height;
            let withheld = build_branch(&PROVERS[height], height as u64, 1, 9);
            simulation.complain(claim_tip(if is_served { &PROVERS[height + 1] } else { &withheld }), STEP);
            simulation.run(2, 0, &answer_honestly);
            simulation.height += 2;
            simulation.run(1, 0, &answer_honestly);
        }
        assert_eq!(simulation.get_remaining_seconds() / 60, expected_minutes, "is_served {is_served}");
    }
}

#[test]
fn peer_that_is_drained_for_probes_and_blocks_wallets_is_named_before_dead_ones() {
    for answer in
        [claim_tip(&FORKS[1]), claim_tip(&FORKS[0]), claim_unready(&PROVERS[FIRST_HEIGHT], Vec::new())]
    {
        let mut simulation = Simulation::start(0);
        let strategy = |request: Request| claim_drained(request).filter(|_| request.index == 0);
        simulation.run(10, 10, &strategy);
        simulation.complain(answer, 20 * STEP);
        simulation.run(30, 10, &strategy);
        assert_eq!(simulation.judge.select_marks(simulation.now).down[0], shorten_key(&get_key(0)));
    }
}
