//! The calls about payments and stored blocks.

use std::time::Duration;

use superblock_chain::Hash;

use super::{Call, Client, search::SearchScope};
use crate::{BlockCheck, BlockId, BlocksReport, ClientError, Payment, PaymentReport, PaymentsReport};

impl Client {
    /// Syncs, then asks every peer that answered for a proof of the transaction with
    /// `transaction_id`. Those peers learn the id.
    pub async fn confirm(
        &self,
        transaction_id: Hash,
        timeout: Duration,
    ) -> Result<PaymentReport, ClientError> {
        let call =
            Call { payments: &[(transaction_id, None)], scope: SearchScope::AllPeers, ..Call::default() };
        let (sync, search_results) = self.run_call(call, timeout).await?;
        let Payment { status, confirmation, asked_peer_count, answered_peer_count, .. } =
            search_results.get_payment(transaction_id);
        Ok(PaymentReport {
            id: transaction_id,
            status,
            confirmation,
            asked_peer_count,
            answered_peer_count,
            sync,
        })
    }

    /// Syncs once, then asks one peer for the proof of each transaction in `transaction_ids`, and further
    /// peers only for those that remain unproven. A peer learns the ids that it is asked for.
    pub async fn confirm_many(
        &self,
        transaction_ids: &[Hash],
        timeout: Duration,
    ) -> Result<PaymentsReport, ClientError> {
        let payments: Vec<_> = transaction_ids.iter().map(|id| (*id, None)).collect();
        let (sync, search_results) = self
            .run_call(Call { payments: &payments, scope: SearchScope::Waves, ..Call::default() }, timeout)
            .await?;
        Ok(PaymentsReport {
            payments: transaction_ids.iter().map(|id| search_results.get_payment(*id)).collect(),
            sync,
        })
    }

    /// Syncs, then proves for each of `blocks` whether the verified chain contains it. Peers learn only the
    /// heights of those that are not among the proof's headers. It neither looks for the stored sends nor resends
    /// them.
    pub async fn check_blocks(
        &self,
        blocks: &[BlockId],
        timeout: Duration,
    ) -> Result<BlocksReport, ClientError> {
        let (sync, search_results) =
            self.run_call(Call { blocks, hides_sends: true, ..Call::default() }, timeout).await?;
        let check_block = |&block| BlockCheck {
            block,
            status: search_results.get_block_status(block),
            confirmation_count: search_results
                .find_block(block)
                .map(|proven| proven.confirmation.confirmation_count),
        };
        Ok(BlocksReport { blocks: blocks.iter().map(check_block).collect(), sync })
    }
}
