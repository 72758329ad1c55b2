"""Runs a blocking call of the library on a worker thread, so that its caller can cancel it."""

import asyncio
import atexit
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from typing import Generic, TypeVar

from .superblock import Cancellation, disable_progress_listeners

Result = TypeVar("Result")

DEFAULT_TIMEOUT_MS = 45000

atexit.register(disable_progress_listeners)


class UndoableCall(Generic[Result]):
    """Gives a discarded result of `call` to `undo` once, whether the call ends before or after the discard."""

    def __init__(self, call: Callable[[Cancellation], Result], undo: Callable[[Result], None] | None) -> None:
        self.call, self.undo, self.is_discarded = call, undo, False
        self.results: list[Result] = []

    def run_call(self, cancellation: Cancellation) -> Result:
        result = self.call(cancellation)
        self.results.append(result)
        if self.is_discarded:
            self.discard_result()
        return result

    def discard_result(self) -> None:
        self.is_discarded = True
        try:
            result = self.results.pop()
        except IndexError:
            return
        if self.undo:
            self.undo(result)


class CancellingFuture(asyncio.Future[None]):
    """Ends with `future`. `Task.cancel` requests `cancellation` through it at once, and does not cancel `future`."""

    def __init__(self, future: asyncio.Future[Result], cancellation: Cancellation) -> None:
        super().__init__()
        self.cancellation = cancellation
        future.add_done_callback(lambda _: None if self.done() else self.set_result(None))

    def cancel(self, msg: object = None) -> bool:
        self.cancellation.cancel()
        return super().cancel(msg)


def cancel_and_wait(cancellation: Cancellation, future: Future[Result] | None) -> None:
    """Waits until the call of `future` has ended, and only then raises any further exception of a signal handler."""
    try:
        cancellation.cancel()
        if future:
            future.exception()
    except BaseException:
        cancel_and_wait(cancellation, future)
        raise


def run_interruptibly(
    call: Callable[[Cancellation], Result], parent: Cancellation | None, undo: Callable[[Result], None]
) -> Result:
    """Returns the result of `call`. An exception from a signal handler cancels it, but not `parent`.

    `undo` gets a result that the exception discards.
    """
    cancellation = parent.create_child() if parent else Cancellation()
    # Only the main thread runs signal handlers. In an `atexit` handler, it cannot start a thread.
    if threading.current_thread() is not threading.main_thread() or not threading.main_thread().is_alive():
        return call(cancellation)
    undoable, future = UndoableCall(call, undo), None
    try:
        with ThreadPoolExecutor(thread_name_prefix="superblock") as executor:
            try:
                future = executor.submit(undoable.run_call, cancellation)
                return future.result()
            finally:
                cancel_and_wait(cancellation, future)
    except BaseException:
        undoable.discard_result()
        raise


async def run_async(
    call: Callable[[Cancellation], Result],
    undo: Callable[[Result], None] | None = None,
    cancellation: Cancellation | None = None,
) -> Result:
    """Returns the result of `call`. Cancelling the task cancels it, and waits until it has ended.

    `undo` gets a result that the cancellation discards. No other call may use `cancellation`.
    """
    cancellation, undoable = cancellation or Cancellation(), UndoableCall(call, undo)
    # Waiting followers would exhaust the loop's default executor.
    executor = ThreadPoolExecutor(thread_name_prefix="superblock")
    future = asyncio.get_running_loop().run_in_executor(executor, undoable.run_call, cancellation)
    try:
        executor.shutdown(wait=False)
        # If `future` were cancelled, a call whose thread has not started would never run, and store no send.
        await CancellingFuture(future, cancellation)
        return future.result()
    except BaseException as error:
        cancellation.cancel()
        undoable.discard_result()
        if isinstance(error, asyncio.CancelledError):
            completion = asyncio.gather(future, return_exceptions=True)
            while not completion.done():
                with suppress(asyncio.CancelledError):
                    await asyncio.shield(completion)
        raise
