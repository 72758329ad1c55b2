"""The generated classes, with blocking calls that Ctrl-C interrupts."""

# The generated methods accept any `object` as `cancellation`.
# mypy: disable-error-code="override"

import atexit
import sys
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import suppress
from functools import partial
from multiprocessing.process import BaseProcess
from types import FrameType
from weakref import WeakValueDictionary

from . import superblock as generated
from ._errors import WalletError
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
    SyncResult,
)


class Follower(generated.Follower):
    """Reports new tips and the changes of watched payments. Iterate over it with `for` or `async for`."""

    def __init__(
        self, client: generated.WalletClient, interval_ms: int = 5000, timeout_ms: int = DEFAULT_TIMEOUT_MS
    ) -> None:
        super().__init__(client, interval_ms, timeout_ms)
        # The library's client closes with its last owner, and only `WalletClient.__del__` knows whether it may.
        self._client = client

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

    _may_have_unused_result = False

    def _uniffi_clone_handle(self) -> int:
        # Every call passes here, whichever constructor has opened the client.
        used_clients[id(self)] = self
        return super()._uniffi_clone_handle()  # type: ignore[no-untyped-call, no-any-return]

    def __del__(self) -> None:
        # Freeing the client erases the notices of its last result, which a crashed app may not have used.
        if not (self._may_have_unused_result or self._is_freed_by_failed_worker()):
            super().__del__()  # type: ignore[no-untyped-call]

    @staticmethod
    def _is_freed_by_failed_worker(
        get_frame: Callable[[int], FrameType] = sys._getframe,
        handler: object = vars(BaseProcess)["_bootstrap"].__code__,
    ) -> bool:
        """`multiprocessing` calls no hook. Its exception handler frees the variables of the failed function."""
        caller = get_frame(1).f_back
        return caller is not None and caller.f_code is handler

    def sync(self, timeout_ms: int = DEFAULT_TIMEOUT_MS, cancellation: Cancellation | None = None) -> SyncResult:
        return run_interruptibly(partial(super().sync, timeout_ms), cancellation, self.restore_result)

    def import_peer_list(self, peer_list: bytes, cancellation: Cancellation | None = None) -> bool:
        return run_interruptibly(partial(super().import_peer_list, peer_list), cancellation, None)

    def send(
        self,
        transaction: bytes,
        timeout_ms: int = DEFAULT_TIMEOUT_MS,
        cancellation: Cancellation | None = None,
        is_first_attempt: bool = False,
    ) -> SendResult:
        send_transaction: Callable[..., SendResult] = partial(super().send, transaction)
        may_be_stored = False

        def run_send(child: Cancellation) -> SendResult:
            nonlocal may_be_stored
            may_be_stored = True
            try:
                return send_transaction(timeout_ms, child, is_first_attempt)
            except WalletError.StateFile:
                may_be_stored = False
                raise

        try:
            return run_interruptibly(run_send, cancellation, lambda result: self.restore_send(transaction, result))
        except BaseException as error:
            # An interrupted send must be stored, also if the call had not started or its error is discarded.
            # An `Exception` is then a failure, which must store nothing.
            if not (may_be_stored or isinstance(error, Exception)):
                with suppress(WalletError):
                    self.restore_send(transaction, send_transaction(0))
            raise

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


used_clients: WeakValueDictionary[int, WalletClient] = WeakValueDictionary()
report_thread_exception = threading.excepthook


def record_crash() -> None:
    """Keeps the stored notices of the open clients."""
    for reference in used_clients.valuerefs():
        if client := reference():
            client._may_have_unused_result = True


def handle_thread_exception(arguments: threading.ExceptHookArgs) -> None:
    if arguments.exc_type is not SystemExit:
        record_crash()
    report_thread_exception(arguments)


threading.excepthook = handle_thread_exception


@atexit.register
def handle_exit() -> None:
    """Looks for an uncaught exception before the interpreter's teardown clears it."""
    if hasattr(sys, "last_value"):
        record_crash()
