//! Sending a transaction. It needs no sync.

use std::{pin::pin, time::Duration};

use superblock_chain::{Hash, Transaction};

use super::{Client, MAXIMUM_SUSPENSION_RESTARTS, offer::Offer, queries::Queries};
use crate::{
    ClientError, Refusal, SendReport, SendStatus,
    environment::create_generator,
    io::Session,
    peers::draw_peers,
    query::Suspended,
    report::draw_retry_delay,
    state::{FileContents, State},
    sync::Endpoint,
};

/// Returns the id of the transaction with `bytes`, without the network.
pub fn compute_transaction_id(bytes: &[u8]) -> Hash {
    Transaction(bytes.to_vec()).compute_id()
}

impl Client {
    /// Stores the transaction with `bytes`, and offers it to 8 random peers, and to further ones until more
    /// than half of that number accept it. Sending the same bytes again is safe.
    ///
    /// Unless the status is [`SendStatus::NotSent`], the transaction can be mined, and later calls resend it
    /// until it is confirmed or withdrawn. That also holds after a cancellation.
    ///
    /// Fails, before anything is sent, if the transaction is empty, has more than 16 KiB, or cannot be stored.
    pub async fn send(&self, bytes: &[u8], timeout: Duration) -> Result<SendReport, ClientError> {
        let transaction = Transaction(bytes.to_vec());
        transaction.check_size().map_err(ClientError::Transaction)?;
        let (start, unix_time) = (self.get_time(), self.get_unix_time());
        let (state, state_recovery) = self.read_state(timeout).await?;
        let (id, bytes) = (transaction.compute_id(), bytes.to_vec());
        self.update_sends(move |sends| sends.begin_attempt(id, bytes, unix_time)).await??;
        let mut offer = Offer::new(vec![transaction], false);
        let drawn = draw_peers(&self.select_list(&state).peers, &mut create_generator());
        let (mut deadline, mut restart_count) = (start.saturating_add(timeout), 0);
        let mut byte_count = 0;
        let session = loop {
            let mut session = Session::new(&self.network.consensus, &drawn, self.options.environment.clone());
            let (monitor, portal_probe) = (session.create_monitor(), session.probe_portal());
            let mut queries = Queries::new(self, &mut session, &[], deadline).with_memory(&state.peer_memory);
            let network_change = pin!(self.network_change.notified());
            let result = tokio::select! {
                biased;
                () = network_change => None,
                result = queries.run_offer(&mut offer) => Some(result),
                never = portal_probe => match never {},
                () = monitor.wait_for_failure() => Some(Ok(())),
            };
            self.save_slow_peers(&mut queries).await;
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
        let refusals = offer.receipts.iter().filter_map(|(&peer, receipts)| {
            Some(Refusal {
                reason: receipts[0].err()?,
                peer: session.get_address(Endpoint { peer, replica: 0 }).clone(),
            })
        });
        let refusals = refusals.collect();
        let attempt_status = match offer.count_acceptances() {
            0 if offer.is_transmitted => SendStatus::Unknown,
            0 => SendStatus::NotSent,
            _ => SendStatus::Pending,
        };
        let status = match self.update_sends(move |sends| sends.finish_attempt(id, attempt_status)).await {
            Ok(status) => status,
            // The transaction remains stored, so a later call sends it.
            Err(_) if attempt_status == SendStatus::NotSent => SendStatus::Unknown,
            Err(_) => attempt_status,
        };
        let elapsed = self.get_time().saturating_sub(start);
        Ok(SendReport {
            id,
            status,
            retry_after: (offer.count_acceptances() == 0).then(draw_retry_delay),
            state_recovery,
            asked_peer_count: offer.asked_peers.len(),
            accepted_peer_count: offer.count_acceptances(),
            refusals,
            network_failure: session
                .create_monitor()
                .diagnose_network(elapsed)
                .filter(|_| offer.receipts.is_empty() && restart_count == 0),
            byte_count,
            elapsed,
        })
    }

    /// Returns the state, and the cause if its file is corrupt. Waits for a running call only if there is no
    /// state file.
    async fn read_state(&self, timeout: Duration) -> Result<(State, Option<String>), ClientError> {
        let (timeout, cause) = match self.state_file.as_ref().map(|file| file.read_contents()).transpose()? {
            Some(FileContents::Valid(state)) => return Ok((*state, None)),
            Some(FileContents::Corrupt(cause)) => (Duration::ZERO, Some(cause)),
            Some(FileContents::Missing) => (Duration::ZERO, None),
            None => (timeout / 2, None),
        };
        Ok((
            self.lock_state_cache(timeout)
                .await
                .map(|state_cache| state_cache.state.clone())
                .unwrap_or_default(),
            cause,
        ))
    }

    /// Does nothing during another call, and ignores errors: the next send then waits for these peers again.
    async fn save_slow_peers(&self, queries: &mut Queries<'_>) {
        if !queries.slow_peers.is_empty()
            && let Ok(mut state_cache) = self.state_cache.try_lock()
            && state_cache.load_state(self.state_file.as_deref()).is_ok()
        {
            queries.record_slow_peers(&mut state_cache.state.peer_memory);
            let _ = self.save_state(&mut state_cache).await;
        }
    }
}
