//! The tips that an unready peer names, against a winner at [`TIP_HEIGHT`].

use superblock_chain::Work;
use superblock_verifier::{ClaimKind, KnownTipGap, Missing, PeerIndex, Requirement, UnbeatenTip};
use superblock_wire::{KnownTip, Response};

use crate::{chains::*, harness::*};

const OLD_HEIGHT: u64 = 1000;

struct KnownTipSync {
    driver: Driver,
    winner: Chain,
}

impl KnownTipSync {
    /// The second peer claims the honest block at `claimed_height`, and names `known` in two answers.
    fn new(claimed_height: u64, known: KnownTip) -> Self {
        let winner = build_honest(TIP_HEIGHT);
        let peer =
            Peer { state: PeerState::Awaited, ..Peer::new(&build_honest(claimed_height)).mark_unready() };
        let mut driver = Driver::new([Peer::new(&winner), peer.clone()]);
        let (details, signing_key) = (peer.details, KEY_PAIRS[1].signing_key());
        for kind in [ClaimKind::First, ClaimKind::Refresh] {
            let id = driver.verifier.open_claim_request(to_endpoint(1), kind);
            let known_tips = Response::KnownTips { details, signing_key, known_tips: vec![known] };
            driver.send_responses(id, &[known_tips, Response::Claim(peer.claim)]);
        }
        driver.fetch_data(&winner, &[WHOLE_PROOF]);
        driver.fetch_data(&winner, &[Request::Ancestry]);
        Self { driver, winner }
    }

    fn list_gaps(&self) -> Vec<KnownTipGap> {
        let tip = self.driver.find_tip(&self.winner);
        self.driver
            .evidence()
            .list_unbeaten_tips(tip, self.winner.proof())
            .iter()
            .map(|tip| tip.gap)
            .collect()
    }

    /// Opens the blocks that the known tip requires. Returns their heights, and the audit that follows.
    fn open_required_blocks(&mut self) -> (Vec<u64>, Requirement) {
        let mut heights = Vec::new();
        loop {
            match self.list_gaps()[..] {
                [KnownTipGap::Block(height)] if !heights.contains(&height) => {
                    heights.push(height);
                    self.driver.fetch_data(&self.winner, &[Request::Block(height)]);
                }
                [KnownTipGap::Audit(requirement)] => return (heights, requirement),
                ref gaps => panic!("unexpected gaps after opening {heights:?}: {gaps:?}"),
            }
        }
    }
}

fn get_honest_work(height: u64) -> Work {
    build_honest(height).tip().work
}

fn name_honest_block(height: u64) -> Option<(u64, [u8; 20])> {
    Some((height, read_short_hash(&build_honest(height), height)))
}

#[test]
fn no_ancestor_beats_a_heavier_known_tip_and_only_one_among_the_last_k_blocks_replaces_the_audit() {
    let work = get_honest_work(TIP_HEIGHT) + 1;
    for (ancestor, replaces_audit) in [
        (name_honest_block(TIP_HEIGHT - K), true),
        (name_honest_block(TIP_HEIGHT - K - 1), false),
        (Some((TIP_HEIGHT - 1, [0; 20])), false),
        (None, false),
    ] {
        let KnownTipSync { mut driver, winner } =
            KnownTipSync::new(TIP_HEIGHT - 1, KnownTip { work, ancestor });
        let unbeaten = vec![UnbeatenTip { peer: PeerIndex(1), work, gap: KnownTipGap::Work }];
        assert_eq!(driver.run_sync(&winner).err(), Some(Missing::KnownTips(unbeaten)));
        let gaps = KnownTipSync::new(OLD_HEIGHT, KnownTip { work: work - 1, ancestor }).list_gaps();
        assert_eq!(gaps.is_empty(), replaces_audit, "{ancestor:?}");
    }
}

#[test]
fn a_known_tip_expires_only_by_a_ready_answer_to_a_request_after_its_arrival() {
    let (chain, endpoint) = (build_honest(OLD_HEIGHT), to_endpoint(1));
    let known = KnownTip { work: get_honest_work(TIP_HEIGHT) + 1, ancestor: None };
    let (mut sync, ready) = (KnownTipSync::new(OLD_HEIGHT, known), Peer::new(&chain));
    let [earlier_id, unready_id, concurrent_id] =
        [(); 3].map(|()| sync.driver.verifier.open_claim_request(endpoint, ClaimKind::Refresh));
    let (details, signing_key) = (ready.details, KEY_PAIRS[1].signing_key());
    let known_tips = Response::KnownTips { details, signing_key, known_tips: vec![known] };
    sync.driver
        .send_responses(unready_id, &[known_tips, Response::Claim(ready.clone().mark_unready().claim)]);
    // Behind a load balancer, this answer may be another machine's.
    sync.driver.send_claim(endpoint, ClaimKind::Refresh, &ready);
    let [lighter_id, later_id] =
        [(); 2].map(|()| sync.driver.verifier.open_claim_request(endpoint, ClaimKind::Refresh));
    for (id, work) in [
        (earlier_id, known.work),
        (concurrent_id, known.work),
        (lighter_id, known.work - 1),
        (later_id, known.work),
    ] {
        assert_eq!(sync.list_gaps(), [KnownTipGap::Work]);
        let withdrawal =
            Response::KnownTips { details, signing_key, known_tips: vec![KnownTip { work, ancestor: None }] };
        sync.driver.send_responses(id, &[withdrawal, Response::Claim(ready.claim)]);
    }
    assert_eq!(sync.list_gaps(), []);
}

#[test]
fn a_known_tip_of_no_more_work_needs_no_audit_if_the_claimed_tip_is_recent() {
    let known = KnownTip { work: get_honest_work(TIP_HEIGHT), ancestor: None };
    assert_eq!(KnownTipSync::new(TIP_HEIGHT - K, known).list_gaps(), []);
    assert_eq!(KnownTipSync::new(OLD_HEIGHT, known).list_gaps(), [KnownTipGap::Block(OLD_HEIGHT)]);
}

#[test]
fn a_peers_own_claim_replaces_its_known_tips_of_no_more_work() {
    for (excess_work, expected_count) in [(0, 0), (1, 1)] {
        let known = KnownTip { work: get_honest_work(OLD_HEIGHT) + excess_work, ancestor: None };
        assert_eq!(KnownTipSync::new(OLD_HEIGHT, known).list_gaps().len(), expected_count);
    }
}

#[test]
fn the_audit_for_a_known_tip_starts_after_the_first_named_block_that_the_winner_has() {
    let work = get_honest_work(1600);
    for (ancestor, named_heights) in [
        (name_honest_block(1500), vec![1500]),
        (Some((1500, [0; 20])), vec![1500, OLD_HEIGHT]),
        (Some((TIP_HEIGHT + 1, [0; 20])), vec![OLD_HEIGHT]),
    ] {
        let mut sync = KnownTipSync::new(OLD_HEIGHT, KnownTip { work, ancestor });
        let start = read_block(&sync.winner, *named_heights.last().unwrap());
        let mut expected_heights =
            [named_heights, vec![find_proof_height(&sync.winner, start.height)]].concat();
        expected_heights.dedup();
        expected_heights.retain(|height| *height > 0);
        let requirement = Requirement { start, work, rival: None };
        assert_eq!(sync.open_required_blocks(), (expected_heights, requirement));
        sync.driver.run_audit(&sync.winner, &requirement);
        assert_eq!(sync.list_gaps(), []);
    }
}
