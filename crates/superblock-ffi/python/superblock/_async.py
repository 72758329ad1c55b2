"""The client's calls for asyncio."""

from functools import partial

from ._restoration import restore_send
from ._running_sends import register_send
from ._threads import DEFAULT_TIMEOUT_MS, run_async
from .superblock import (
    BlockId,
    BlocksResult,
    PaymentResult,
    PaymentsResult,
    SendResult,
    SentPayment,
    SyncResult,
    WalletClient,
)


class AsyncWalletClient:
    """The calls of `client` as coroutines. Cancelling the task cancels the call."""

    def __init__(self, client: WalletClient) -> None:
        self.client = client

    async def sync(self, timeout_ms: int = DEFAULT_TIMEOUT_MS) -> SyncResult:
        """Verifies the tip with the most work."""
        return await run_async(partial(self.client.sync, timeout_ms), self.client.restore_result)

    async def send(self, transaction: bytes, timeout_ms: int = DEFAULT_TIMEOUT_MS) -> SendResult:
        """Stores `transaction` and sends it to several peers. Sending it again is safe."""
        undo = partial(restore_send, self.client, transaction, timeout_ms)
        try:
            with register_send(self.client, transaction) as cancellation:
                return await run_async(partial(self.client.send, transaction, timeout_ms), undo, cancellation)
        except RuntimeError as error:
            # No thread could start. An error permits another payment.
            if result := self.client.describe_unstarted_send(transaction, repr(error)):
                return result
            raise

    async def list_sends(self) -> list[SentPayment]:
        """Returns the stored sends, without using the network."""
        return await run_async(lambda _: self.client.list_sends())

    async def withdraw_send(self, transaction_id: str) -> SentPayment | None:
        """Stops resending and checking the transaction. A peer that has it can still mine it."""
        return await run_async(lambda _: self.client.withdraw_send(transaction_id))

    async def confirm(self, transaction_id: str, timeout_ms: int = DEFAULT_TIMEOUT_MS) -> PaymentResult:
        """Syncs, then asks the peers for a proof of the transaction."""
        return await run_async(
            partial(self.client.confirm, transaction_id, timeout_ms),
            lambda result: self.client.restore_result(result.sync),
        )

    async def confirm_many(self, transaction_ids: list[str], timeout_ms: int = DEFAULT_TIMEOUT_MS) -> PaymentsResult:
        """Confirms all of `transaction_ids` with one sync."""
        return await run_async(
            partial(self.client.confirm_many, transaction_ids, timeout_ms),
            lambda result: self.client.restore_result(result.sync),
        )

    async def check_blocks(self, blocks: list[BlockId], timeout_ms: int = DEFAULT_TIMEOUT_MS) -> BlocksResult:
        """Syncs, then checks which of `blocks` are still on the chain."""
        return await run_async(
            partial(self.client.check_blocks, blocks, timeout_ms),
            lambda result: self.client.restore_result(result.sync),
        )
