//! Starts an audit for each listed peer whose claim of more work the download cannot check at once.

use std::{collections::HashMap, net::IpAddr, sync::Arc, time::Duration};

use superblock_wire::{PeerAddress, PublicKey};
use tokio::{task::JoinSet, time::Instant};

use super::{ChainEvent, timer::Timer};
use crate::{
    Snapshot,
    chain_service::contains_block,
    claim_audit::{AuditError, AuditedChain, audit_claim},
    peer::Peer,
    sync::SyncContext,
};

/// The time between the starts of two audits. On a slow link, one for each seed would delay all of them.
const STAGGER_DELAY: Duration = Duration::from_millis(400);
/// The pause after a peer's audit doubles between these, for as long as it claims more work. A refuted peer gets the longest.
const INITIAL_BACKOFF: Duration = Duration::from_secs(2);
const MAXIMUM_BACKOFF: Duration = Duration::from_secs(64);

struct AuditSchedule {
    /// `None` while an audit runs.
    due_time: Option<Instant>,
    backoff: Duration,
}

pub(super) struct ClaimAudits {
    context: Arc<SyncContext>,
    source_ip: Option<IpAddr>,
    /// Each returns its peer's key, its end time and the least backoff.
    tasks: JoinSet<(PublicKey, Instant, Duration)>,
    schedules: HashMap<PublicKey, AuditSchedule>,
    next_start_time: Instant,
}

impl ClaimAudits {
    pub fn new(context: Arc<SyncContext>, source_ip: Option<IpAddr>) -> Self {
        Self {
            context,
            source_ip,
            tasks: JoinSet::new(),
            schedules: HashMap::new(),
            next_start_time: Instant::now(),
        }
    }

    /// Cancels the audits and forgets their backoff, because a distant chain is proved already.
    pub fn cancel_audits(&mut self) {
        self.tasks = JoinSet::new();
        self.schedules.clear();
    }

    /// Starts the audit that is due among `claimants`, the listed peers that claim more work than `snapshot` has.
    pub fn update_audits(
        &mut self,
        claimants: &[(PublicKey, &Peer)],
        snapshot: &Snapshot,
        timer: &mut Timer,
    ) {
        let now = timer.now;
        while let Some(result) = self.tasks.try_join_next() {
            let (key, end_time, least_backoff) =
                result.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()));
            self.schedules.entry(key).and_modify(|schedule| {
                schedule.backoff = (schedule.backoff * 2).clamp(least_backoff, MAXIMUM_BACKOFF);
                schedule.due_time = Some(end_time + schedule.backoff);
            });
        }
        self.schedules.retain(|key, schedule| {
            schedule.due_time.is_none_or(|time| !timer.has_passed(time))
                || claimants.iter().any(|(other, _)| other == key)
        });
        let is_due = |(key, peer): &&(PublicKey, &Peer)| {
            let recent = &peer.announcement.borrow().recent;
            self.schedules.get(key).is_none_or(|schedule| schedule.due_time.is_some_and(|time| now >= time))
                && !contains_block(snapshot.view(), recent.parent_height, recent.parent_hash)
        };
        timer.schedule_update(self.next_start_time);
        let due_claimants = claimants.iter().filter(|_| now >= self.next_start_time).filter(is_due);
        let Some(&(key, peer)) =
            due_claimants.min_by_key(|(key, _)| self.schedules.get(key).map(|schedule| schedule.due_time))
        else {
            return;
        };
        self.next_start_time = now + STAGGER_DELAY;
        timer.schedule_update(self.next_start_time);
        self.schedules
            .entry(key)
            .or_insert(AuditSchedule { due_time: None, backoff: Duration::ZERO })
            .due_time = None;
        // The socket, and not the peer's name, leads to the machine that has made the claim.
        let (address, claimed_work) =
            (PeerAddress::new(key, peer.socket_address), peer.announcement.borrow().tip.work);
        let (context, prover, source_ip) =
            (self.context.clone(), snapshot.shared_prover().clone(), self.source_ip);
        self.tasks.spawn(async move {
            let report_progress = |chain: AuditedChain| {
                if chain.timestamp <= context.get_latest_timestamp() {
                    context.report_event(ChainEvent::Audited(chain));
                }
            };
            match audit_claim(&address, claimed_work, &prover, source_ip, report_progress).await {
                Ok(_) => {}
                Err(error @ AuditError::Refuted(_)) => {
                    tracing::warn!(peer = %address, %error, "a peer failed an audit");
                    return (key, Instant::now(), MAXIMUM_BACKOFF);
                }
                Err(error) => tracing::debug!(peer = %address, %error, "a peer failed an audit"),
            }
            (key, Instant::now(), INITIAL_BACKOFF)
        });
    }
}
