//! The task that owns the [`Table`]: it sends its requests and runs its jobs.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use futures_util::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use superblock_chain::{ChainView, Hash};
use superblock_store::{SegmentRepair, StoreError};
use tokio::{
    sync::{Semaphore, mpsc, oneshot},
    time::{Instant, sleep_until},
};

use super::{
    SyncContext,
    table::{Action, Commit, DownloadId, PeerId, RepairPlan, RequestTag, Table, WriteJob},
    validate::ValidationResult,
};
use crate::{
    blocking::run_blocking,
    chain_service::{ChainService, StagedBranch},
    peer::{Peer, protocol::PeerResponse, request_block_data},
};

pub(super) enum Event {
    Connected(Arc<Peer>),
    Announced(PeerId),
    Disconnected(PeerId),
    /// The sender gets a message if the attempt succeeds, and is dropped otherwise.
    RepairRequested(Box<RepairPlan>, oneshot::Sender<()>),
    Answered(RequestTag, PeerResponse),
    Validated(DownloadId, Vec<ValidationResult>),
    /// Has the blocks that remain staged, and the free disk space.
    Written(DownloadId, Result<Option<Box<StagedBlocks>>, StoreError>, u64),
}

pub(super) enum StagedBlocks {
    Branch(StagedBranch),
    Segment(SegmentRepair),
}

struct Driver {
    context: Arc<SyncContext>,
    table: Table,
    peers: HashMap<PeerId, Arc<Peer>>,
    staged_blocks: HashMap<DownloadId, Box<StagedBlocks>>,
    repairs: HashMap<DownloadId, oneshot::Sender<()>>,
    operations: FuturesUnordered<BoxFuture<'static, Event>>,
    /// The chains of inbound peers cost nothing, so they are validated on one thread, in turn.
    inbound_thread: Arc<Semaphore>,
}

/// Runs all downloads. It must be called once.
pub(crate) async fn run_downloads(context: Arc<SyncContext>) {
    let mut events: mpsc::Receiver<Event> =
        context.download_events.lock().take().expect("only one task downloads");
    let mut snapshots = context.chain.handle.subscribe_snapshots();
    let mut driver = Driver {
        table: Table::new(context.disk_limits, context.chain.store.view(), Instant::now()),
        context,
        peers: HashMap::new(),
        staged_blocks: HashMap::new(),
        repairs: HashMap::new(),
        operations: FuturesUnordered::new(),
        inbound_thread: Arc::new(Semaphore::new(1)),
    };
    let mut poll_time = None;
    loop {
        let mut ready_events = Vec::from_iter(tokio::select! {
            Some(event) = driver.operations.next() => Some(event),
            event = events.recv() => event,
            Ok(()) = snapshots.changed() => None,
            () = sleep_until(poll_time.unwrap_or_else(Instant::now)), if poll_time.is_some() => None,
        });
        ready_events.extend(std::iter::from_fn(|| driver.operations.next().now_or_never().flatten()));
        ready_events.extend((0..events.len()).map_while(|_| events.try_recv().ok()));
        poll_time = driver.process_events(ready_events);
    }
}

impl Driver {
    /// Returns the time of the next poll.
    fn process_events(&mut self, events: Vec<Event>) -> Option<Instant> {
        self.table.set_environment(
            self.context.chain.store.view(),
            Instant::now(),
            self.context.get_latest_timestamp(),
        );
        events.into_iter().for_each(|event| self.record_event(event));
        for peer in self.peers.values() {
            self.table.record_bytes(peer.id, peer.count_received_bytes());
            if peer.has_marker() {
                self.table.record_marker(peer.id);
            }
        }
        let (actions, poll_time) = self.table.poll_actions();
        for peer in self.peers.values() {
            let status = self.table.get_peer_status(peer.id);
            peer.is_leader.store(status.is_leader, Relaxed);
            peer.deferred_timestamp.store(status.deferred_timestamp, Relaxed);
            *peer.proven_tip.lock() = status.proven_tip;
        }
        self.context
            .chain
            .pending_headers
            .lock()
            .record_view(&self.context.chain.store.view(), |id| self.table.has_download(id));
        actions.into_iter().for_each(|action| self.start_action(action));
        poll_time
    }

    fn record_event(&mut self, event: Event) {
        match event {
            Event::Connected(peer) => {
                self.table.record_connection(
                    peer.id,
                    peer.is_outbound(),
                    peer.estimate_delay(),
                    peer.announcement.borrow().clone(),
                );
                self.peers.insert(peer.id, peer);
            }
            Event::Announced(peer_id) => {
                self.peers.get(&peer_id).inspect(|peer| {
                    self.table.record_announcement(peer_id, peer.announcement.borrow().clone())
                });
            }
            Event::Disconnected(peer_id) => {
                if let Some(peer) = self.peers.remove(&peer_id) {
                    self.table.record_disconnection(peer_id, peer.has_withheld_response.load(Relaxed));
                }
            }
            Event::RepairRequested(plan, sender) => {
                drop(self.repairs.insert(self.table.begin_repair(*plan), sender))
            }
            Event::Answered(tag, response) => {
                if let Some(peer) = self.peers.get(&tag.peer_id) {
                    self.table.record_bytes(peer.id, peer.count_received_bytes());
                    // That is no refusal, which would end the download before `Event::Disconnected` arrives.
                    if matches!(response, PeerResponse::Unavailable) && peer.is_closed() {
                        self.table.record_disconnection(peer.id, peer.has_withheld_response.load(Relaxed));
                    }
                }
                self.table.record_response(tag, response);
            }
            Event::Validated(download_id, results) => self.table.record_validation(download_id, results),
            Event::Written(download_id, result, free_byte_count) => {
                let is_committed = matches!(result, Ok(None));
                if is_committed && let Some(sender) = self.repairs.remove(&download_id) {
                    sender.send(()).ok();
                }
                let result = result
                    .map(|staged| self.staged_blocks.extend(staged.map(|staged| (download_id, staged))));
                self.table.record_write(download_id, result.map(|()| is_committed), free_byte_count);
            }
        }
    }

    fn start_action(&mut self, action: Action) {
        match action {
            Action::Send { tag, request } => {
                let (handle, peer) = (self.context.chain.handle.clone(), self.peers[&tag.peer_id].clone());
                self.operations.push(
                    async move { Event::Answered(tag, request_block_data(&handle, &peer, request).await) }
                        .boxed(),
                );
            }
            Action::Validate { download_id, job, is_outbound } => {
                let thread = self.inbound_thread.clone();
                let validate = async move {
                    if is_outbound {
                        return Event::Validated(download_id, job.validate_lanes().await);
                    }
                    let _permit = thread.acquire().await;
                    Event::Validated(download_id, run_blocking(|| job.validate_batches()).await)
                };
                self.operations.push(validate.boxed());
            }
            Action::Write { download_id, job } => {
                let (chain, staged) = (self.context.chain.clone(), self.staged_blocks.remove(&download_id));
                let write = move || {
                    let result = write_blocks(&chain, staged, job);
                    Event::Written(download_id, result, chain.store.count_free_bytes().unwrap_or(u64::MAX))
                };
                self.operations.push(run_blocking(write).boxed());
            }
            Action::End(download_id) => {
                drop((self.staged_blocks.remove(&download_id), self.repairs.remove(&download_id)))
            }
            Action::Close(peer_id, error) => self.peers[&peer_id].close(error),
            Action::ShareHeaders(released) => {
                let chain = &self.context.chain;
                chain.pending_headers.lock().record_headers(released, &chain.store.view());
            }
            Action::Report(event) => self.context.report_event(event),
            Action::ReportError(error) => self.context.chain.report_error(&error),
        }
    }
}

/// Returns the staged blocks, or `None` once they are committed.
fn write_blocks(
    chain: &Arc<ChainService>,
    staged: Option<Box<StagedBlocks>>,
    job: WriteJob,
) -> Result<Option<Box<StagedBlocks>>, StoreError> {
    let WriteJob { base, chunks, commit, is_repair } = job;
    let mut staged = match staged {
        Some(staged) => staged,
        None if is_repair => Box::new(StagedBlocks::Segment(chain.store.begin_repair(base.height + 1)?)),
        None => Box::new(StagedBlocks::Branch(chain.begin_branch(base.height, base.hash)?)),
    };
    let view = chain.store.view();
    for mut block in chunks.into_iter().flatten() {
        match &mut *staged {
            StagedBlocks::Branch(branch) => branch.append_block(block)?,
            StagedBlocks::Segment(repair) => {
                let record = block.connected.record;
                if record.payload_root != Hash::ZERO && block.transactions.is_empty() {
                    block.transactions = view.read_transactions(record.header.height)?;
                    superblock_chain::payload::check_payload(&block.transactions, record.payload_root)?;
                }
                repair.append_block(&block)?;
            }
        }
    }
    let Some(commit) = commit else { return Ok(Some(staged)) };
    match *staged {
        StagedBlocks::Segment(repair) => drop(chain.store.finish_repair(repair)?),
        StagedBlocks::Branch(branch) => {
            // A partial commit suspends readiness, which must cost more than k blocks of new work. The branch's length
            // does not show that: a peer chooses the fork point, so the branch may repeat stored blocks.
            let (tip, published_tip) =
                (branch.tip().header, chain.handle.load_snapshot().prover().sealed_tip().header);
            let [work, published_work] =
                [tip, published_tip].map(|header| view.consensus().compute_block_work(&header));
            let suffix_work =
                work.min(published_work).saturating_mul(view.consensus().suffix_length().into());
            if !branch.commit(
                commit == Commit::Intermediate && tip.work.saturating_sub(view.get_tip().work) > suffix_work,
            )? {
                return Err(StoreError::StaleBranch { height: base.height, hash: base.hash });
            }
        }
    }
    Ok(None)
}
