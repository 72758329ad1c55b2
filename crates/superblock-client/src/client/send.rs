//! Sending a transaction. It needs no sync.

use std::{collections::BTreeMap, pin::pin, time::Duration};

use superblock_chain::{Hash, Transaction};
use superblock_wire::{Claim, Request, Response, SendRefusal};

use super::{
    Client, MAXIMUM_SUSPENSION_RESTARTS,
    queries::{MAXIMUM_RESPONSE_BYTES, Queries},
};
use crate::{
    ClientError, Refusal, SendReport,
    environment::create_generator,
    io::Session,
    peers::draw_peers,
    query::{QueryHandler, Step, Suspended},
    state::{FileContents, State},
    sync::Endpoint,
};

/// Allows three round trips of 2 s. A silent peer is awaited so long, or fast hostile ones could end the call.
const SEND_TIMEOUT: Duration = Duration::from_secs(6);
/// The time to upload one byte at 16 kbit/s, with its packet's overhead.
const BYTE_DURATION: Duration = Duration::from_micros(600);
/// The groups of peers that one call tries.
const MAXIMUM_GROUP_COUNT: usize = 4;

/// Returns the id of the transaction with `bytes`, without the network.
pub fn compute_transaction_id(bytes: &[u8]) -> Hash {
    Transaction(bytes.to_vec()).compute_id()
}

struct Offer {
    transaction: Transaction,
    /// By peer.
    receipts: BTreeMap<usize, Result<(), SendRefusal>>,
}

impl Offer {
    fn count_acceptances(&self) -> usize {
        self.receipts.values().filter(|receipt| receipt.is_ok()).count()
    }
}

impl QueryHandler for Offer {
    fn handle_response(&mut self, peer: usize, _: &Claim, _: Request, response: Response) -> Step {
        if let Response::Receipt(receipt) = response
            && receipt.ok().is_none_or(|id| id == self.transaction.compute_id())
        {
            self.receipts.insert(peer, receipt.map(drop));
        }
        Step::FinishPeer
    }

    fn get_transaction(&self) -> Vec<u8> {
        self.transaction.0.clone()
    }
}

impl Client {
    /// Offers the transaction with `bytes` to 8 random peers, and to further ones until more than half of
    /// that number accept it. Only a confirmation shows that it arrived, and sending it again is safe.
    ///
    /// Fails if the transaction is empty or has more than 16 KiB.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        let mut offer = Offer { transaction: Transaction(bytes.to_vec()), receipts: BTreeMap::new() };
        offer.transaction.check_size().map_err(ClientError::Transaction)?;
        let start = self.get_time();
        let state = self.read_state(timeout).await?;
        let drawn = draw_peers(&self.select_list(&state).peers, &mut create_generator());
        let (mut deadline, mut restart_count) = (start.saturating_add(timeout), 0);
        let (mut asked_peer_count, mut byte_count) = (0, 0);
        let session = loop {
            let mut session = Session::new(&self.network.consensus, &drawn, self.options.environment.clone());
            let (mut queries, network_change) =
                (Queries::new(self, &mut session, &[], deadline), pin!(self.network_change.notified()));
            let result = tokio::select! {
                biased;
                () = network_change => None,
                result = queries.offer_transaction(&mut offer, &mut asked_peer_count) => Some(result),
            };
            byte_count += session.count_bytes();
            match result {
                None => {}
                Some(Err(Suspended)) if restart_count < MAXIMUM_SUSPENSION_RESTARTS => {
                    restart_count += 1;
                    deadline = self.renew_deadline(deadline, timeout);
                }
                Some(_) => break session,
            }
        };
        let refusals = offer.receipts.iter().filter_map(|(&peer, receipt)| {
            Some(Refusal {
                reason: receipt.err()?,
                peer: session.get_address(Endpoint { peer, replica: 0 }).clone(),
            })
        });
        let elapsed = self.get_time().saturating_sub(start);
        Ok(SendReport {
            id: offer.transaction.compute_id(),
            asked_peer_count,
            accepted_peer_count: offer.count_acceptances(),
            refusals: refusals.collect(),
            network_failure: session
                .diagnose_network(elapsed)
                .filter(|_| offer.receipts.is_empty() && restart_count == 0),
            byte_count,
            elapsed,
        })
    }

    /// Waits for a running call only if there is no state file.
    async fn read_state(&self, timeout: Duration) -> Result<State, ClientError> {
        if let Some(state_file) = &self.state_file
            && let FileContents::Valid(state) = state_file.read_contents()?
        {
            return Ok(*state);
        }
        let timeout = if self.state_file.is_some() { Duration::ZERO } else { timeout / 2 };
        Ok(self.lock_memory(timeout).await.map(|memory| memory.state.clone()).unwrap_or_default())
    }
}

impl Queries<'_> {
    async fn offer_transaction(
        &mut self,
        offer: &mut Offer,
        asked_peer_count: &mut usize,
    ) -> Result<(), Suspended> {
        let peers: Vec<_> = (0..self.session.list_candidates().len()).collect();
        let group_size = self.client.options.sync.peer_count.max(1);
        let timeout =
            SEND_TIMEOUT + BYTE_DURATION * (offer.transaction.0.len() * group_size.min(peers.len())) as u32;
        for group in peers.chunks(group_size).take(MAXIMUM_GROUP_COUNT) {
            if self.client.get_time() >= self.deadline {
                break;
            }
            *asked_peer_count = (*asked_peer_count).max(group[0] + group.len());
            let unanswered = group.iter().filter(|peer| !offer.receipts.contains_key(peer));
            let queries = unanswered
                .map(|&peer| {
                    self.create_query(Endpoint { peer, replica: 0 }, None, Request::OfferTransaction)
                })
                .collect();
            self.run_handler(queries, timeout, MAXIMUM_RESPONSE_BYTES, usize::MAX, offer).await?;
            if 2 * offer.count_acceptances() > group_size {
                break;
            }
        }
        Ok(())
    }
}
