//! The check of a refusal. Each reason is justified only by its own cause, which comes from the plan of the
//! sync and the network's record.

use std::time::Duration;

use superblock_checker::adoption::{CLAIM_WINDOW, ROUND_TIMEOUT, Support};
use superblock_client_core::sync::{Endpoint, Transport, UndecidedReason};
use superblock_wire::{
    Request,
    datagram::{DatagramRequest, Nonce},
};

use super::{
    Classification, DeliveredAttestation, HonestFaultKind, MachinePlan, PeerRecord, SyncPlan, SyncRecord,
    known_chains::KnownChain, plan::RETRY_INTERVAL,
};

/// The peers that a client must have asked before it refuses for lack of answers or of support.
const WIDENED_PEER_COUNT: usize = 32;
/// The entries that it must have asked before it refuses for lack of attestations.
const FIRST_ENTRY_COUNT: usize = 8;
/// Rounds that take this long can add up to the deadline.
const SLOW_ROUND_DURATION: Duration = Duration::from_secs(2);

/// Behind a proxy, timeouts are this many times as long.
const PROXY_TIMEOUT_FACTOR: u32 = 5;

/// A refused sync in which an honest machine was ready and timely.
struct Refusal<'a> {
    plan: &'a SyncPlan,
    record: &'a SyncRecord,
    honest: &'a KnownChain,
    /// `honest`, the stored chain, and the claimed ones that an honest machine has not left since.
    chains: Vec<&'a KnownChain>,
}

impl SyncPlan {
    /// Returns the heaviest chain of an awaited honest machine that is ready and timely.
    fn find_honest_chain(&self, record: &SyncRecord) -> Option<&KnownChain> {
        let peers = self.list_awaited_peers(record).into_iter().filter(|peer| self.roles[*peer].is_honest());
        let tips = peers.flat_map(|peer| {
            let machines = self.list_timely_machines(record, peer).filter(|(_, machine)| machine.is_ready);
            machines.map(move |(replica, machine)| {
                record.peers[peer].find_heaviest_tip(replica).unwrap_or(machine.initial_tip)
            })
        });
        self.chains.find_chain(&tips.max_by_key(|tip| tip.work)?.hash)
    }

    /// Returns whether no asked honest machine was ready and timely.
    pub fn is_eclipsed(&self, record: &SyncRecord) -> bool {
        self.find_honest_chain(record).is_none()
    }

    fn list_standing_chains(&self, record: &SyncRecord) -> Vec<&KnownChain> {
        let mut hashes = Vec::from_iter(self.setup.stored.iter().map(|stored| stored.proof.tip().hash));
        for (role, traffic) in self.roles.iter().zip(&record.peers) {
            for delivered in &traffic.claims {
                let current_tip = traffic.find_heaviest_tip(delivered.replica).filter(|_| role.is_honest());
                hashes.push(current_tip.unwrap_or(delivered.compute_tip()).hash);
            }
        }
        hashes.extend(self.list_honest_answers(record).iter().map(|answer| answer.chain.facts.tip.hash));
        hashes.sort_unstable();
        hashes.dedup();
        hashes.iter().filter_map(|hash| self.chains.find_chain(hash)).collect()
    }

    /// Returns whether `peer` is honest, has answered without a fault or a loss, and reaches a majority of ready monitors throughout.
    fn can_attest(&self, record: &SyncRecord, peer: usize) -> bool {
        let (setup, role, traffic) = (&self.setup, &self.roles[peer], &record.peers[peer]);
        let is_available = |index: &usize| {
            let (node, endpoint) =
                (&setup.monitors[*index].node, Endpoint { peer: setup.peers.len() + index, replica: 0 });
            let is_ready = |time| {
                let claim = node.request_claim(setup.build_context(endpoint, time, 1, 0), Nonce::default());
                claim.is_some_and(|(delay, signed)| {
                    delay.is_zero() && signed.get_unverified_claim().0.is_ready
                })
            };
            node.side == setup.peers[peer].side
                && !setup.monitors[*index].has_fault
                && [Duration::ZERO, record.elapsed].into_iter().all(is_ready)
        };
        role.is_honest()
            && role.list_machines().iter().all(|machine| machine.fault.is_none())
            && !traffic.answers.is_empty()
            && !traffic.has_loss()
            && 2 * (0..setup.monitors.len()).filter(is_available).count() > setup.monitors.len()
    }

    /// Returns whether a drawn machine was unheard or unready, and the attestations of no majority arrived.
    /// The client must have asked its first entries, and none may have been able to deliver them.
    fn is_unattested(&self, record: &SyncRecord) -> bool {
        let nodes = record.peers.iter().chain(&record.entries);
        let is_entry = |traffic: &&PeerRecord| {
            traffic.datagrams.iter().any(|(_, request)| matches!(request, DatagramRequest::Hello { .. }))
                || traffic.requests.iter().any(|request| matches!(request, Request::Attest(_)))
        };
        let mut claims = record.peers.iter().flat_map(|traffic| &traffic.claims);
        let mut honest_entries = (0..self.roles.len()).filter(|peer| is_entry(&&record.peers[*peer]));
        !record.is_attested()
            && !honest_entries.any(|peer| self.can_attest(record, peer))
            && nodes.filter(is_entry).count() >= self.roles.len().min(FIRST_ENTRY_COUNT)
            && (self.has_unheard_machine(record) || claims.any(|delivered| !delivered.claim.is_ready))
    }

    /// Returns the cause that justifies a refusal for `reason` at the end of `record`.
    pub fn classify_refusal(&self, record: &SyncRecord, reason: &UndecidedReason) -> Classification {
        use UndecidedReason::*;
        let was_suspended = self.setup.suspensions.iter().any(|range| range.start <= record.elapsed);
        if was_suspended && matches!(reason, Suspended | Deadline) {
            return Classification::SuspendedRefusal;
        }
        let junk_duration =
            self.setup.compute_transfer_time(record.peers.iter().map(|peer| peer.junk_byte_count).sum());
        let deadline = self.setup.options.deadline;
        let is_saturated = junk_duration >= deadline * 9 / 10 && record.longest_queue_delay >= CLAIM_WINDOW;
        if is_saturated && record.elapsed >= deadline {
            return Classification::SaturatedLinkRefusal;
        }
        if *reason == Unattested {
            return match self.is_unattested(record) {
                true => Classification::UnattestedRefusal,
                false => Classification::NeedlessRefusal,
            };
        }
        let excluded = self.list_excluded_peers(record);
        let has_widened =
            record.count_asked_peers() >= (self.roles.len() - excluded.len()).min(WIDENED_PEER_COUNT);
        let needs_widening = matches!(
            reason,
            NoVerifiableProof { .. }
                | TooFewPeers { .. }
                | SilentHigherClaim { .. }
                | BelowAttestedWork { .. }
        );
        if *reason == Suspended || (needs_widening && !has_widened) {
            return Classification::NeedlessRefusal;
        }
        let Some(honest) = self.find_honest_chain(record) else {
            let chains = self.list_standing_chains(record);
            let has_close_race =
                || chains.iter().any(|leader| chains.iter().any(|rival| leader.is_in_close_race(rival)));
            return match reason {
                CloseRace { .. } | HeaderBudget if has_close_race() => Classification::ContestedRefusal,
                // Until the client has widened, an honest peer may be among those that it has not asked.
                _ if has_widened => Classification::EclipsedRefusal,
                _ => Classification::NeedlessRefusal,
            };
        };
        let refusal = Refusal {
            plan: self,
            record,
            honest,
            chains: [vec![honest], self.list_standing_chains(record)].concat(),
        };
        let stored_work = self.setup.stored.as_ref().map_or(0, |stored| stored.shown_work);
        let mut claims = record.peers.iter().flat_map(|traffic| &traffic.claims);
        let has_eligible_claim = claims.any(|delivered| delivered.claim.tip.header.work >= stored_work);
        // At the deadline, the client names any other claim that it was waiting for.
        let is_disputed = matches!(reason, SilentHigherClaim { .. })
            && refusal.chains.iter().any(|chain| !honest.contains_block(&chain.facts.tip));
        let is_overdue = *reason == Deadline || (is_disputed && record.elapsed >= deadline);
        match reason {
            BelowStoredWork { .. } if stored_work > honest.facts.real_work => {
                Classification::ContestedRefusal
            }
            SilentHigherClaim { .. } if stored_work > honest.facts.real_work && has_eligible_claim => {
                Classification::ContestedRefusal
            }
            CloseRace { .. } | HeaderBudget | SilentHigherClaim { .. } if refusal.has_close_race() => {
                Classification::ContestedRefusal
            }
            SilentHigherClaim { .. } | NoReadyPeer | FutureChain { .. } | StaleChain { .. }
                if refusal.has_heavier_chain() =>
            {
                Classification::ContestedRefusal
            }
            BelowAttestedWork { .. } if refusal.is_below_floor() => Classification::FloorRefusal,
            StaleChain { .. } if refusal.is_stale() => Classification::StaleRefusal,
            TooFewPeers { .. } if refusal.is_minority() => Classification::MinorityRefusal,
            _ if is_overdue && refusal.is_minority() => Classification::MinorityRefusal,
            SilentHigherClaim { .. } if refusal.is_blocked(ROUND_TIMEOUT - RETRY_INTERVAL) => {
                Classification::UnservedClaimRefusal
            }
            _ if is_overdue && has_widened && refusal.is_blocked(SLOW_ROUND_DURATION) => {
                Classification::UnservedClaimRefusal
            }
            _ if is_overdue && refusal.has_only_slow_claimants() => Classification::SlowPeerRefusal,
            _ => Classification::NeedlessRefusal,
        }
    }
}

impl Refusal<'_> {
    fn list_asked_peers(&self) -> impl Iterator<Item = (usize, &PeerRecord)> {
        self.record.peers.iter().enumerate().filter(|(_, traffic)| traffic.asked_time.is_some())
    }

    /// A race between two chains that are both lighter than the honest one does not count.
    fn has_close_race(&self) -> bool {
        let mut leaders =
            self.chains.iter().filter(|chain| chain.facts.real_work >= self.honest.facts.real_work);
        leaders.any(|leader| self.chains.iter().any(|rival| leader.is_in_close_race(rival)))
    }

    /// A short extension of the honest chain does not count, because the same peers support both.
    fn has_heavier_chain(&self) -> bool {
        let honest = &self.honest.facts;
        self.chains
            .iter()
            .any(|chain| chain.facts.real_work > honest.real_work && !chain.has_recent_block(&honest.tip))
    }

    /// Returns whether at most half of the monitors have attested a tip that has no more work than the honest chain, and forks
    /// from it at most k deep or is the tip of an honest machine that has answered. An attestation names no deeper fork point,
    /// at which an affordable audit could start, but such a machine can show it.
    fn is_below_floor(&self) -> bool {
        let answers = self.plan.list_honest_answers(self.record);
        let is_served = |chain: &KnownChain| {
            answers.iter().any(|answer| answer.is_undisturbed && answer.chain.facts.tip == chain.facts.tip)
                && !self.honest.is_in_close_race(chain)
        };
        let is_beaten = |delivered: &DeliveredAttestation| {
            let chain = self.plan.chains.find_chain(&delivered.attestation.claim.tip.compute_hash());
            chain.is_some_and(|chain| {
                chain.facts.tip.work <= self.honest.facts.real_work
                    && (self.honest.contains_block(&chain.read_stable_block()) || is_served(chain))
            })
        };
        let monitors = 0..self.record.monitors.len();
        let beaten = monitors.filter(|monitor| self.record.list_ready_attestations(*monitor).any(is_beaten));
        2 * beaten.count() <= self.record.monitors.len()
    }

    fn is_stale(&self) -> bool {
        let setup = &self.plan.setup;
        let client_time = setup.unix_time.saturating_add_signed(setup.clock_offset_seconds);
        self.honest.read_stable_timestamp() + setup.options.clock_tolerance.as_secs() < client_time
    }

    /// Returns whether at most half of the asked peers follow the protocol, and were heard or timely.
    fn is_minority(&self) -> bool {
        let can_answer = |(peer, traffic): &(usize, &PeerRecord)| {
            let is_heard = !traffic.claims.is_empty() && !self.plan.roles[*peer].list_machines().is_empty();
            is_heard || self.plan.list_timely_machines(self.record, *peer).next().is_some()
        };
        2 * self.list_asked_peers().filter(can_answer).count() <= self.record.count_asked_peers()
    }

    /// Returns whether a peer that is hostile or not timely has left a round unanswered for `wait`, and the
    /// peers that must support the honest chain are no quorum.
    fn is_blocked(&self, wait: Duration) -> bool {
        // A client waits longer after a broken frame, but must ask again within each timeout.
        let is_proxied = self.plan.setup.options.transport == Transport::Proxy;
        let retry_interval = ROUND_TIMEOUT * if is_proxied { PROXY_TIMEOUT_FACTOR } else { 1 };
        let (mut support, mut is_unserved) = (Support::default(), false);
        let count_supporting_tips = |machine: &MachinePlan| {
            let tips = [machine.initial_tip, machine.final_tip].into_iter().filter(|_| machine.is_ready);
            let is_extension = |chain: &KnownChain| chain.has_recent_block(&self.honest.facts.tip);
            tips.filter(|tip| {
                self.honest.has_recent_block(tip)
                    || self.plan.chains.find_chain(&tip.hash).is_some_and(is_extension)
            })
            .count()
        };
        for (peer, traffic) in self.list_asked_peers() {
            let machines = Vec::from_iter(self.plan.list_timely_machines(self.record, peer));
            let is_timely = |replica| machines.iter().any(|(index, _)| *index == replica);
            let is_reliable =
                !machines.is_empty() && traffic.claims.iter().all(|delivered| is_timely(delivered.replica));
            let tip_count = machines.iter().map(|(_, machine)| count_supporting_tips(machine)).max();
            support.supporter_count += usize::from(is_reliable && tip_count == Some(2));
            // A peer that is unready or on a third chain leaves the sample.
            support.sample_size += usize::from(!is_reliable || tip_count != Some(0));
            is_unserved |= !is_reliable && traffic.measure_longest_wait(retry_interval) >= wait;
        }
        is_unserved && support.has_quorum(self.plan.setup.get_supporter_count()) != Some(true)
    }

    fn has_only_slow_claimants(&self) -> bool {
        let is_slow = |machine: &MachinePlan| {
            machine.fault.is_some_and(|fault| {
                fault.kind == HonestFaultKind::Latency && fault.duration >= SLOW_ROUND_DURATION
            })
        };
        self.list_asked_peers().all(|(peer, traffic)| {
            let mut machines = self.plan.list_timely_machines(self.record, peer);
            machines.all(|(replica, machine)| {
                is_slow(machine)
                    || traffic.find_heaviest_tip(replica).unwrap_or(machine.initial_tip)
                        != self.honest.facts.tip
            })
        })
    }
}
