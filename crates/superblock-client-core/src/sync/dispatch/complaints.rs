//! Which claims are forwarded to the monitors, and when. All times are run times.

use std::time::Duration;

use superblock_verifier::{ClaimRecord, Endpoint};

use superblock_wire::Request;

use super::{machines::Service, state::SyncState};
use crate::{
    requests::{Part, PlainRequest},
    scheduler::{Need, Priority, Scheduler},
    sync::{CandidateList, plan::Plan},
};

/// The most claims that one sync forwards. Other wallets forward the rest.
const COMPLAINT_LIMIT: usize = 4;

#[derive(Debug)]
pub(super) struct Complaints {
    monitors: Vec<Endpoint>,
    /// For each claim, the time from which it is forwarded if it holds up the sync.
    due_times: Vec<Duration>,
    draw_time: Option<Duration>,
    sent_count: usize,
}

/// Returns whether `claim` is no honest peer's, as far as the client can tell. A tip that most monitors or most peers have is slow
/// because of an overload, to which complaints would add.
fn is_disputed(state: &SyncState, claim: &ClaimRecord) -> bool {
    let evidence = state.evidence();
    !evidence.is_attested_block(claim.tip)
        && 2 * evidence.list_claims(claim.tip).count() <= evidence.list_drawn_peers().count()
}

/// Returns whether `claim` holds up the sync.
fn is_blocking(state: &SyncState, plan: &Plan, claim: &ClaimRecord) -> bool {
    ((claim.lacks_known_tips || !claim.known_tips.is_empty()) && plan.known_tip_peers.contains(&claim.peer))
        || (is_disputed(state, claim)
            && (plan.queries.contains_key(&claim.tip) || state.get_service(claim.tip) > Service::Prompt))
}

/// Returns whether the peer of `claim` is an entry that has ignored the requests for claims on an idle network. It has then
/// held up the sync since the draw, although its claim arrives only through the next entry.
fn is_withheld(state: &SyncState, claim: &ClaimRecord) -> bool {
    !state.may_be_loaded()
        && state.list_machines(claim.peer).any(|endpoint| state.entries.is_rejected(endpoint))
}

impl Complaints {
    pub(super) fn new(list: &CandidateList) -> Self {
        let monitors = (list.peers.len()..).zip(&list.monitors).flat_map(|(peer, monitor)| {
            (0..monitor.replica_count).map(move |replica| Endpoint { peer, replica })
        });
        Self { monitors: monitors.collect(), due_times: Vec::new(), draw_time: None, sent_count: 0 }
    }

    /// Forwards each claim that has held up the sync for a quarter of a window. A close race ends it sooner, so its
    /// claims are forwarded at once.
    pub(super) fn send_complaints(&mut self, state: &mut SyncState, scheduler: &mut Scheduler, plan: &Plan) {
        let now = state.clock().run_time();
        let (draw_time, delay) =
            (*self.draw_time.get_or_insert(now), state.evidence().policy().claim_timeout / 4);
        let new_claims = state.evidence().claims().iter().skip(self.due_times.len());
        self.due_times
            .extend(new_claims.map(|claim| delay + if is_withheld(state, claim) { draw_time } else { now }));
        for (index, due_time) in self.due_times.iter_mut().enumerate() {
            let claim = &state.evidence().claims()[index];
            let is_racing =
                !state.race_checks.is_empty() && *due_time < Duration::MAX && is_disputed(state, claim);
            if (is_racing || (*due_time <= now && is_blocking(state, plan, claim)))
                && self.sent_count < COMPLAINT_LIMIT
                && let Some(complaint) = claim.complaint.clone()
            {
                (*due_time, self.sent_count) = (Duration::MAX, self.sent_count + 1);
                for &monitor in &self.monitors {
                    let (message, part) =
                        (Some(Request::Complaint(complaint.clone())), Part::Complaint(complaint.clone()));
                    let request = PlainRequest::Data { message, part: Some((Default::default(), part)) };
                    let uses_datagrams = state.has_datagram_answer();
                    let id = state.table.insert_plain(
                        state.verifier.timeouts_mut(),
                        monitor,
                        request,
                        uses_datagrams,
                    );
                    scheduler.serve_requests(state, Need::new(&[id], Priority::Once));
                }
            }
        }
        let due_time = self.due_times.iter().copied().filter(|time| *time > now).min();
        scheduler.wake_at(due_time.map_or(Duration::MAX, |time| state.now().saturating_add(time - now)));
    }
}
