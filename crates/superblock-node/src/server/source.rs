//! The node as the responders see it: one snapshot and the caches.

use std::{sync::Arc, time::Instant};

use superblock_chain::{ChainView, Hash, ReadError};
use superblock_proof::{BlockChecksum, Prover, Update};
use superblock_responder::{RespondError, TipSource, encode_query_body};
use superblock_wire::{
    Attestation, KnownTip, ProcessId, Request, encode,
    message::{ShortHash, shorten_hash},
};

use super::{Server, cache::Cache, metrics::Event};
use crate::Snapshot;

/// Returning phones keep the history of this many recent blocks in the page cache.
pub(super) const RECENT_BLOCK_COUNT: u64 = 1 << 16;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct UpdateKey {
    tip: ShortHash,
    rounded_height: u64,
    /// Set for an incremental update.
    checksum: Option<BlockChecksum>,
}

pub(super) struct Caches {
    /// The budget holds the updates of one tip for a month of stored heights.
    recent_updates: Cache<UpdateKey, [u8]>,
    /// A client can name any height and many tips, and those must not evict the recent updates.
    other_updates: Cache<UpdateKey, [u8]>,
}

impl Default for Caches {
    fn default() -> Self {
        Self { recent_updates: Cache::new(24 << 20), other_updates: Cache::new(8 << 20) }
    }
}

/// The [`TipSource`] methods read only memory, except for a query's body. The `load` methods fill the caches from the disk.
pub(super) struct NodeSource {
    server: Arc<Server>,
    snapshot: Arc<Snapshot>,
    prover: Arc<Prover>,
}

impl NodeSource {
    /// Takes the current snapshot, and retains its tip for the clients that hear of it.
    pub(super) fn load(server: &Arc<Server>) -> Self {
        let snapshot = server.node.load_snapshot();
        let prover = match server.stalls.is_stalled() {
            // Adding the caches to a prover reads its tip from the disk.
            true => {
                server.tips.retain_prover(snapshot.shared_prover(), Instant::now());
                snapshot.shared_prover().clone()
            }
            false => server.tips.retain_tip(&snapshot, Instant::now()),
        };
        Self { server: server.clone(), snapshot, prover }
    }

    pub(super) fn get_current_tip(&self) -> ShortHash {
        shorten_hash(&self.snapshot.tip().hash)
    }

    /// Like [`TipSource::find_prover`], but also builds the proof of one of the last 2k blocks.
    pub(super) fn load_prover(&self, tip: &ShortHash) -> Result<Option<Arc<Prover>>, ReadError> {
        match self.find_prover(tip) {
            Some(prover) => Ok(Some(prover)),
            None => self.server.tips.load_ancestor(&self.snapshot, tip, || {
                self.server.metrics.record_events(Event::AncestorProofBuild, 1)
            }),
        }
    }

    /// Heights far above the tip all give the same empty update, and share one key.
    fn create_update_key(
        &self,
        tip: ShortHash,
        stored_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> UpdateKey {
        let consensus = self.snapshot.view().consensus();
        let tip_height = self.find_prover(&tip).map_or(self.snapshot.tip(), |prover| prover.tip()).height;
        let height = stored_height.min(tip_height + 2 * consensus.suffix_length());
        UpdateKey { tip, rounded_height: Update::round_height(consensus, height), checksum }
    }

    /// Height 0 stands for a new client, which needs no history.
    pub(super) fn is_recent(&self, stored_height: u64) -> bool {
        stored_height == 0 || self.snapshot.tip().height.saturating_sub(stored_height) <= RECENT_BLOCK_COUNT
    }

    fn find_cached_update(&self, key: &UpdateKey) -> Option<Arc<[u8]>> {
        let caches = &self.server.caches;
        caches.recent_updates.find_value(key).or_else(|| caches.other_updates.find_value(key))
    }

    /// Like [`TipSource::find_update`], after [`Self::load_update`].
    pub(super) fn fetch_update(
        &self,
        tip: ShortHash,
        stored_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Option<Arc<[u8]>> {
        let result = self.load_update(tip, stored_height, checksum);
        result.unwrap_or_else(|error| self.server.node.report_read_error(&error));
        self.find_update(&tip, stored_height, checksum)
    }

    /// Puts the update in its cache, if the node serves `tip`.
    pub(super) fn load_update(
        &self,
        tip: ShortHash,
        stored_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Result<(), ReadError> {
        let Some(prover) = self.load_prover(&tip)? else { return Ok(()) };
        let (mut key, caches) = (self.create_update_key(tip, stored_height, checksum), &self.server.caches);
        if self.find_cached_update(&key).is_some() {
            return Ok(());
        }
        // All checksums that do not match share one key.
        key.checksum = Update::match_checksum(&prover, key.rounded_height, checksum)?;
        if self.find_cached_update(&key).is_none() {
            let update = Arc::<[u8]>::from(encode(&Update::build_for_checksum(
                &prover,
                key.rounded_height,
                key.checksum,
            )?));
            let is_recent = tip == self.get_current_tip() && self.is_recent(key.rounded_height);
            let cache = if is_recent { &caches.recent_updates } else { &caches.other_updates };
            cache.insert_value(key, update.clone(), update.len());
            self.server.metrics.record_events(Event::UpdateBuild, 1);
        }
        Ok(())
    }
}

impl TipSource for NodeSource {
    fn get_current_prover(&self) -> Arc<Prover> {
        self.prover.clone()
    }

    fn find_prover(&self, tip: &ShortHash) -> Option<Arc<Prover>> {
        match *tip == self.get_current_tip() {
            true => Some(self.get_current_prover()),
            false => self.server.tips.find_prover(tip),
        }
    }

    fn is_ready(&self) -> bool {
        self.server.node.is_ready(&self.snapshot)
    }

    fn is_busy(&self) -> bool {
        self.server.metrics.admission().is_busy()
    }

    fn list_known_tips(&self) -> Vec<KnownTip> {
        let (mut known_tips, now) = (self.server.node.lock_known_tips(), tokio::time::Instant::now());
        let mut tips = known_tips.list_tips(self.snapshot.tip().work, now);
        tips.extend(known_tips.find_unheard_tip(now));
        known_tips.record_named_tips(&tips, now);
        tips
    }

    fn get_named_work(&self) -> superblock_chain::Work {
        self.server.node.lock_known_tips().get_named_work(tokio::time::Instant::now())
    }

    fn get_process_id(&self) -> ProcessId {
        self.server.node.lock_known_tips().process_id
    }

    fn get_list_version(&self) -> u64 {
        self.server.node.peer_list().get_version()
    }

    fn get_peer_list_with_roles(&self) -> Option<Vec<u8>> {
        self.server.node.peer_list().get_whole_bytes()
    }

    fn get_named_peer_list(&self) -> Option<Vec<u8>> {
        self.server.node.peer_list().get_named_bytes()
    }

    fn build_attestation(&self) -> Option<Attestation> {
        let (claim, details) = self.get_claim();
        self.server.node.monitor().build_attestation(claim, details)
    }

    fn is_pending(&self, id: &Hash) -> bool {
        self.server.node.pool().is_pending(id)
    }

    fn find_query_body(&self, tip: &ShortHash, request: &Request) -> Option<Vec<u8>> {
        let encode_body =
            || self.load_prover(tip)?.map_or(Ok(None), |prover| encode_query_body(&prover, request));
        let body = encode_body();
        if let Err(RespondError::Read(error)) = &body {
            self.server.node.report_read_error(error);
        }
        body.ok()?
    }

    fn find_update(
        &self,
        tip: &ShortHash,
        rounded_height: u64,
        checksum: Option<BlockChecksum>,
    ) -> Option<Arc<[u8]>> {
        let key = self.create_update_key(*tip, rounded_height, checksum);
        self.find_cached_update(&key)
            .or_else(|| self.find_cached_update(&UpdateKey { checksum: None, ..key }))
    }
}
