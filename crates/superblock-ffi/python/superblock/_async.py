"""The client's calls for asyncio."""

from concurrent.futures import Future
from copy import copy
from functools import partial

from ._errors import WalletError
from ._threads import DEFAULT_TIMEOUT_MS, run_async, run_offline_call
from .superblock import (
    BlockId,
    BlocksResult,
    Cancellation,
    PaymentResult,
    PaymentsResult,
    SendResult,
    SendStatus,
    SentPayment,
    StoredTip,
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

    async def get_stored_tip(self) -> StoredTip | None:
        """Returns the last verified tip with its age, without using the network."""
        return await run_offline_call(self.client.get_stored_tip)

    async def import_peer_list(self, peer_list: bytes) -> bool:
        """Stores a signed list from the app's own channel, if it is newer than the wallet's."""
        return await run_async(partial(self.client.import_peer_list, peer_list))

    async def send(
        self, transaction: bytes, timeout_ms: int = DEFAULT_TIMEOUT_MS, is_first_attempt: bool = False
    ) -> SendResult:
        """Stores `transaction` and sends it to several peers. Only with `is_first_attempt` can it be `NOT_SENT`.

        A cancelled first attempt returns its result, and so does a cancelled send with `save_error`. The task is then
        cancelled at its next `await`.
        """

        def complete_send(outcome: Future[SendResult], cancellation: Cancellation) -> SendResult:
            if not isinstance(outcome.exception(), WalletError.StateFile):
                result = copy(outcome.result())
                is_unsent = result.status == SendStatus.NOT_SENT
                result.status = SendStatus.UNKNOWN
                self.client.restore_send(transaction, result)
                if not is_unsent:
                    return outcome.result()
            # The first attempt can have ended before its cancellation, which must store it or leave a notice.
            return self.client.send(transaction, 0, cancellation, True)

        return await run_async(
            lambda cancellation: self.client.send(transaction, timeout_ms, cancellation, is_first_attempt),
            partial(self.client.restore_send, transaction),
            # An error would permit another payment.
            lambda: self.client.send(transaction, 0, None, is_first_attempt),
            lambda outcome: is_first_attempt or not (outcome.exception() or outcome.result().save_error is None),
            complete_send,
        )

    async def list_sends(self) -> list[SentPayment]:
        """Returns the stored sends, without using the network."""
        return await run_offline_call(self.client.list_sends)

    async def withdraw_send(self, transaction_id: str) -> SentPayment | None:
        """Stops resending and checking the transaction. A peer that has it can still mine it."""
        return await run_offline_call(partial(self.client.withdraw_send, transaction_id))

    async def resume_send(self, transaction: bytes) -> SentPayment:
        """Stores `transaction` although it is withdrawn. The next `send` or sync transmits it."""
        return await run_offline_call(partial(self.client.resume_send, transaction))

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
