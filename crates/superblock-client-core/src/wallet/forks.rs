//! Adds the rivals' scores to a report.

use std::time::Duration;

use super::{Carrier, Flag, PeerSummary, Platform, SyncReport, Wallet, queries::Queries};
use crate::{
    query::{Rival, ScoreFetch},
    sync::PeerOutcome,
};

/// Returns the tip and the fork point of a peer whose score is missing.
fn find_rival(peer: &PeerSummary) -> Option<Rival> {
    let fork = peer.fork.filter(|fork| fork.peer_score.is_none() && peer.outcome == PeerOutcome::Lighter)?;
    Some((peer.tip?, fork.fork_point))
}

impl<P: Platform> Wallet<P> {
    /// Asks the peers on lighter forks for their best arguments, and fills in each `fork.peer_score` of
    /// `report` that one of them proves. The report's costs do not include this.
    pub async fn explain_forks(&self, report: &mut SyncReport) {
        if report.carrier == Some(Carrier::WebSocket) {
            return;
        }
        let (addresses, rivals): (Vec<_>, Vec<_>) =
            report.peers.iter().filter_map(|peer| Some((peer.peer.clone(), find_rival(peer)?))).unzip();
        let (mut session, mut fetch) =
            (self.create_session(&addresses, Vec::new()), ScoreFetch::new(&self.network.consensus, rivals));
        // The scores that arrived before a suspension remain true.
        let _ =
            Queries::new(self, &mut session, Duration::MAX, &Flag::default()).run_handler(&mut fetch).await;
        for peer in &mut report.peers {
            if let Some((rival, fork)) = find_rival(peer).zip(peer.fork.as_mut()) {
                fork.peer_score = fetch.find_score(rival);
            }
        }
    }
}
