//! The signed list of peers.

use superblock_wire::PeerList;

use super::{ClientError, Platform, Session, Wallet, create_generator, queries::Queries};
use crate::{
    peers::draw_peers,
    query::{ListTrigger, ListUpdate, QUERY_TIMEOUT, Suspended},
    state::State,
    sync::PeerReport,
};

impl<P: Platform> Wallet<P> {
    /// Stores the signed list in `bytes`, which the app has got from its own channel, such as a push message. Returns whether it is
    /// newer than the wallet's list, which otherwise remains. After [`ClientError::UnsavedList`], a repeat saves it. It waits for a running call.
    pub async fn import_peer_list(&self, bytes: &[u8]) -> Result<bool, ClientError> {
        let mut state_cache = self.get_state_cache().lock().await;
        state_cache.load_state(self.store.as_deref())?;
        let result = self.get_list_rules().import_list(&mut state_cache.state, bytes);
        let is_newer = result.ok_or(ClientError::NoPublisher)??;
        let deadline = self.get_time() + QUERY_TIMEOUT;
        self.save_state(&mut state_cache, deadline).await.map_err(ClientError::UnsavedList)?;
        Ok(is_newer)
    }
}

impl<P: Platform> Queries<'_, P> {
    /// Stores the newest list that the peers of `trigger` deliver. A slow source is remembered only as that of a list.
    pub(super) async fn update_list(
        &mut self,
        state: &mut State,
        trigger: ListTrigger<'_>,
    ) -> Result<(), Suspended> {
        let keys = self.session.list_candidates().iter().map(|candidate| candidate.key).collect();
        let (rules, slow_keys) = (self.client.get_list_rules(), self.slow_keys.clone());
        if let Some(mut update) = ListUpdate::new(rules, state, keys, self.client.get_unix_time(), trigger) {
            let outcome = self.run_handler(&mut update).await?;
            self.list_sources.clone_from(&outcome.heard_machines);
            if update.finish(&outcome) {
                self.session.get_budget().record_new_list();
            }
        }
        self.slow_keys = slow_keys;
        Ok(())
    }

    /// Returns the trigger after the failure of a call with `list`, whose sync has had the peers of `reports`.
    pub(super) fn draw_shipped_sources<'a>(
        &mut self,
        list: &PeerList,
        reports: &'a [PeerReport],
    ) -> ListTrigger<'a> {
        let drawn =
            draw_peers(&self.client.get_list_rules().list_shipped_peers(list), &mut create_generator());
        let drawn = drawn.iter().take(self.client.options.sync.peer_count);
        ListTrigger::Failure(reports, drawn.map(|address| self.session.add_address(address)).collect())
    }
}
