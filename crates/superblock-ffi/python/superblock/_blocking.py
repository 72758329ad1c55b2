"""The generated classes, with blocking calls that Ctrl-C interrupts."""

# The generated methods accept any `object` as `cancellation`.
# mypy: disable-error-code="override"

from collections.abc import AsyncIterator, Iterator
from functools import partial

from . import superblock as generated
from ._errors import WalletError
from ._restoration import restore_send, store_send
from ._running_sends import preserve_withdrawal
from ._threads import DEFAULT_TIMEOUT_MS, run_async, run_interruptibly
from .superblock import (
    BlockId,
    BlocksResult,
    Cancellation,
    FollowListener,
    FollowUpdate,
    PaymentResult,
    PaymentsResult,
    SendResult,
    SentPayment,
    SyncResult,
)


class Follower(generated.Follower):
    """Reports new tips and the changes of watched payments. Iterate over it with `for` or `async for`."""

    def wait_for_update(self, cancellation: Cancellation | None = None) -> FollowUpdate:
        return run_interruptibly(super().wait_for_update, cancellation, self.restore_update)

    def __iter__(self) -> Iterator[FollowUpdate]:
        while True:
            yield self.wait_for_update()

    async def __aiter__(self) -> AsyncIterator[FollowUpdate]:
        while True:
            yield await run_async(self.wait_for_update, self.restore_update)


class WalletClient(generated.WalletClient):
    """A light client for one network. Its calls block; those of `AsyncWalletClient` do not."""

    def sync(self, timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None) -> SyncResult:
        return run_interruptibly(partial(super().sync, timeout_ms), cancellation, self.restore_result)

    def send(
        self, transaction: bytes, timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None
    ) -> SendResult:
        send_transaction = partial(super().send, transaction, timeout_ms)
        has_started = False

        def run_send(child: Cancellation) -> SendResult:
            nonlocal has_started
            has_started = True
            return send_transaction(child)

        try:
            return run_interruptibly(
                run_send, cancellation, lambda result: restore_send(self, transaction, timeout_ms, result)
            )
        except BaseException as error:
            # No thread could start. An error permits another payment.
            is_start_failure = isinstance(error, RuntimeError) and not has_started
            if is_start_failure and (result := self.describe_unstarted_send(transaction, repr(error))):
                return result
            # An interrupted send must be stored, also if the call had not started.
            # An `Exception` before the start is a failure, which must store nothing.
            if not (has_started or isinstance(error, Exception)):
                store_send(self, transaction, timeout_ms)
            raise

    def withdraw_send(self, transaction_id: str) -> SentPayment | None:
        """Stops resending and checking the transaction. A peer that has it can still mine it."""
        preserve_withdrawal(self, transaction_id)
        return super().withdraw_send(transaction_id)

    def confirm(
        self, transaction_id: str, timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None
    ) -> PaymentResult:
        return run_interruptibly(
            partial(super().confirm, transaction_id, timeout_ms),
            cancellation,
            lambda result: self.restore_result(result.sync),
        )

    def confirm_many(
        self, transaction_ids: list[str], timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None
    ) -> PaymentsResult:
        return run_interruptibly(
            partial(super().confirm_many, transaction_ids, timeout_ms),
            cancellation,
            lambda result: self.restore_result(result.sync),
        )

    def check_blocks(
        self, blocks: list[BlockId], timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None
    ) -> BlocksResult:
        return run_interruptibly(
            partial(super().check_blocks, blocks, timeout_ms),
            cancellation,
            lambda result: self.restore_result(result.sync),
        )

    def follow(
        self,
        listener: FollowListener,
        cancellation: Cancellation,
        interval_ms: int = 5000,
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
    ) -> None:
        # The generated method would call `listener` on the worker thread.
        follower = Follower(self, interval_ms, timeout_ms)
        while True:
            try:
                update = follower.wait_for_update(cancellation)
            except WalletError.Cancelled:
                return
            try:
                listener.on_update(update.sync)
            except Exception as error:
                raise WalletError.Listener(f"the listener threw an exception: {error!r}") from error
