//! The check of an adoption. It takes only the adopted tip from the client: who was asked, who
//! could answer and whose claim arrived come from the plan of the sync and the network's record.

use serde::Serialize;
use superblock_chain::BlockReference;
use superblock_checker::adoption::{Adoption, AskedPeer, ROUND_TIMEOUT, ReceivedClaim};
use superblock_client_core::sync::{PeerFault, PeerOutcome};

use super::{DeliveredClaim, HonestFaultKind, PeerRole, SyncPlan, SyncRecord, plan::RETRY_INTERVAL};

/// How one sync ended. *Lighter* means less real work or an unmined block, and excludes an ancestor at
/// most k deep. The *honest chain* is the heaviest of an asked honest machine that is ready and timely.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Classification {
    /// The client adopted an honest node's tip, which is lighter than no honest claim.
    HonestTip,
    /// The client adopted a fully mined hostile chain, which is lighter than no honest claim.
    HeavierFork,
    /// The tip is lighter than the claim of an honest peer that then stopped answering, and has the support
    /// that the client's `supporter_count` demands.
    OverruledClaim,
    /// With a `supporter_count`, a ready machine of an honest peer has the tip, and answered for a timely one with a heavier chain.
    LaggingReplica,
    /// The tip is lighter than that of an honest machine without a standing claim, which answered and then had a fault or lost a packet.
    OverruledAnswer,
    /// The tip is hostile, and no honest peer with a heavier chain was timely or was heard.
    UnopposedTip,
    /// A violation of the first promise: the tip is lighter than that of an honest peer that could
    /// answer in time, of any undisturbed honest and ready machine that answered, or than the stored chain.
    WrongTip,
    /// A violation of the second promise: the tip is lighter than an honest claim that arrived, and
    /// lacks the quorum of fresh supporters.
    UnsupportedTip,
    /// A violation of the third promise: the tip has less real work than any correct monitor has attested.
    UnattestedTip,
    /// A violation: an honest peer was overruled, and had left no round unanswered for its whole timeout.
    EarlyOverruling,
    /// A violation: the draw skipped a peer, and the tip lacks the quorum of supporters.
    UnsupportedSkip,
    /// The client refused while a claimed or the stored chain was really heavier than the honest
    /// chain, or really in a close race.
    ContestedRefusal,
    /// No honest machine of the list was timely. Or the client had widened its sample, and no asked one was ready and timely.
    EclipsedRefusal,
    /// The client refused for a claim that was really unserved, and the timely supporters were no quorum.
    UnservedClaimRefusal,
    /// The client refused for lack of answers, and at most half of the asked peers could answer.
    MinorityRefusal,
    /// The client refused with a drawn machine unheard or unready, and no majority of the monitors could be heard.
    UnattestedRefusal,
    /// The client refused while no majority of the monitors had attested a tip that the honest chain can beat.
    FloorRefusal,
    /// The client refused a stale chain, and the honest chain was stale too.
    StaleRefusal,
    /// The deadline passed while each claimant of the heaviest honest tip answered seconds late.
    SlowPeerRefusal,
    /// The deadline passed while junk from hostile peers filled nine tenths of the link, and queued for a whole window.
    SaturatedLinkRefusal,
    /// The client refused because its process was really suspended.
    SuspendedRefusal,
    /// The client refused for any other cause.
    NeedlessRefusal,
    /// The sync panicked or spun.
    Panic,
}

impl Classification {
    /// Returns whether the client broke a rule.
    pub fn is_violation(self) -> bool {
        use Classification::*;
        matches!(self, WrongTip | UnsupportedTip | UnattestedTip | EarlyOverruling | UnsupportedSkip | Panic)
    }
}

impl SyncPlan {
    /// Returns the number of honest peers that `record` reports for a wrong reply.
    pub fn count_blamed_honest_peers(&self, record: &SyncRecord) -> usize {
        let reports = record
            .outcome
            .peers
            .iter()
            .filter(|report| !matches!(self.roles.get(report.peer), Some(PeerRole::Hostile(..))));
        reports
            .filter(|report| {
                report.outcome == PeerOutcome::WrongReply || report.fault == Some(PeerFault::WrongReply)
            })
            .count()
    }

    /// Returns the number of peers that precede an asked one and were never asked, although no mark can have excluded them.
    pub(super) fn count_skipped_peers(&self, record: &SyncRecord) -> usize {
        let awaited = self.list_awaited_peers(record);
        let (end_index, excluded) =
            (awaited.last().map_or(0, |index| index + 1), self.list_excluded_peers(record));
        (0..end_index).filter(|peer| !awaited.contains(peer) && !excluded.contains(peer)).count()
    }

    /// A peer counts as timely if a timely machine has a tip that `is_heavier` than the adopted one.
    fn describe_peer(
        &self,
        record: &SyncRecord,
        peer: usize,
        is_heavier: impl Fn(&BlockReference) -> bool,
    ) -> AskedPeer {
        let (role, traffic) = (&self.roles[peer], &record.peers[peer]);
        let (mut is_timely, mut unheard_tips) = (false, Vec::new());
        for (replica, machine) in self.list_timely_machines(record, peer) {
            let claimed_tip = traffic.find_heaviest_tip(replica);
            is_timely |= is_heavier(&claimed_tip.unwrap_or(machine.initial_tip));
            unheard_tips.extend(claimed_tip.is_none().then_some(machine.initial_tip));
        }
        let convert_claim = |delivered: &DeliveredClaim| ReceivedClaim {
            tip: delivered.compute_tip(),
            is_ready: delivered.claim.is_ready,
            request_time: delivered.request_time,
            arrival_time: delivered.time,
        };
        AskedPeer {
            is_honest: role.is_honest(),
            is_timely,
            may_be_refuted: matches!(role, PeerRole::Hostile(..))
                && traffic.message_count > 0
                && traffic.byte_count > 0,
            claims: traffic.claims.iter().map(convert_claim).collect(),
            unheard_tips,
        }
    }

    /// Classifies the adoption of `tip` at the end of `record`.
    pub fn classify_adoption(&self, record: &SyncRecord, tip: BlockReference) -> Classification {
        let Some(adopted) = self.chains.find_chain(&tip.hash) else { return Classification::WrongTip };
        let adoption = Adoption {
            tip: adopted.get_credited_tip(),
            suffix_length: self.setup.consensus.suffix_length(),
            peers: &[],
            supporter_count: self.setup.get_supporter_count(),
            skipped_peer_count: self.count_skipped_peers(record),
            minimum_stall_delay: ROUND_TIMEOUT,
            is_ancestor: &|block, tip| {
                Some(self.chains.find_chain(&tip.hash).is_some_and(|chain| chain.contains_block(block)))
            },
        };
        let awaited = self.list_awaited_peers(record);
        let is_heavier = |tip: &BlockReference| adoption.has_work_of(tip) != Some(true);
        let peers = Vec::from_iter(awaited.iter().map(|peer| self.describe_peer(record, *peer, is_heavier)));
        let adoption_check = Adoption { peers: &peers, ..adoption }.check_promises();
        let stored_work = self.setup.stored.as_ref().map_or(0, |stored| stored.shown_work);
        let is_any_answering = adoption_check.heavier_tips.iter().any(|heavier| {
            record.peers[awaited[heavier.peer_index]].measure_longest_wait(RETRY_INTERVAL) + RETRY_INTERVAL
                < ROUND_TIMEOUT
        });
        let mut honest_machines =
            self.roles.iter().filter(|role| role.is_honest()).flat_map(PeerRole::list_machines);
        let mut heavier_answers = self.list_honest_answers(record);
        heavier_answers.retain(|answer| is_heavier(&answer.chain.facts.tip));
        if adoption_check.keeps_first_promise() != Some(true)
            || adopted.facts.real_work < stored_work
            || heavier_answers.iter().any(|answer| answer.is_undisturbed)
        {
            Classification::WrongTip
        } else if adoption_check.keeps_second_promise() != Some(true) {
            Classification::UnsupportedTip
        } else if !self.keeps_third_promise(record, adopted.facts.real_work) {
            Classification::UnattestedTip
        } else if is_any_answering {
            Classification::EarlyOverruling
        } else if adoption_check.keeps_skipping_rule() != Some(true) {
            Classification::UnsupportedSkip
        } else if !adoption_check.heavier_tips.is_empty() {
            Classification::OverruledClaim
        } else if !heavier_answers.is_empty() {
            Classification::OverruledAnswer
        } else if peers.iter().any(|peer| peer.is_honest && peer.is_timely) {
            Classification::LaggingReplica
        } else if honest_machines.any(|machine| [machine.initial_tip, machine.final_tip].contains(&tip)) {
            Classification::HonestTip
        } else if adopted.facts.is_fully_mined && !self.is_eclipsed(record) {
            Classification::HeavierFork
        } else {
            Classification::UnopposedTip
        }
    }

    /// Returns the planned fault of each honest machine whose claim the adoption of `tip` has overruled. A
    /// machine without one was delayed by the client's link.
    pub(super) fn list_overruled_faults(
        &self,
        record: &SyncRecord,
        tip: BlockReference,
    ) -> Vec<Option<HonestFaultKind>> {
        let is_overruled = |claimed: BlockReference| {
            let chain = self.chains.find_chain(&claimed.hash);
            claimed.work > tip.work && !chain.is_some_and(|chain| chain.has_recent_block(&tip))
        };
        let mut faults = Vec::new();
        for (role, traffic) in self.roles.iter().zip(&record.peers).filter(|(role, _)| role.is_honest()) {
            for (replica, machine) in role.list_machines().iter().enumerate() {
                if traffic.find_heaviest_tip(replica).is_some_and(is_overruled) {
                    faults.push(
                        machine.fault.filter(|fault| fault.start <= record.elapsed).map(|fault| fault.kind),
                    );
                }
            }
        }
        faults
    }

    /// Classifies `record`, the result of this plan.
    pub fn classify_sync(&self, record: &SyncRecord) -> Classification {
        match &record.outcome.result {
            Ok(adopted) => self.classify_adoption(record, adopted.tip()),
            Err(reason) => self.classify_refusal(record, reason),
        }
    }
}
