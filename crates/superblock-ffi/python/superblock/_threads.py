"""Runs a blocking call of the library on a worker thread, so that its caller can cancel it."""

import asyncio
import atexit
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, Generic, TypeVar

from ._errors import WalletError
from .superblock import Cancellation, disable_progress_listeners

Result = TypeVar("Result")

DEFAULT_TIMEOUT_MS = 45000

running_calls: dict[threading.Thread, Cancellation] = {}


@atexit.register
def end_running_calls() -> None:
    """Cancels the calls that nothing awaits any more, and waits until their sends are stored."""
    disable_progress_listeners()
    # A forked child has none of its parent's threads.
    calls = {thread: cancellation for thread, cancellation in running_calls.copy().items() if thread.is_alive()}
    for cancellation in calls.values():
        cancellation.cancel()
    for thread in calls:
        thread.join()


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


def start_thread(call: Callable[[Cancellation], Result], cancellation: Cancellation) -> Future[Result] | None:
    """Returns `None` if no thread can start, as at a limit on threads."""
    future: Future[Result] = Future()

    def run_call() -> None:
        try:
            future.set_result(call(cancellation))
        except BaseException as error:
            future.set_exception(error)
        finally:
            del running_calls[thread]

    # The interpreter joins an executor's threads before `end_running_calls`, and an executor refuses all work once the
    # main thread has returned.
    thread = threading.Thread(target=run_call, name="superblock", daemon=True)
    running_calls[thread] = cancellation
    future.set_running_or_notify_cancel()
    try:
        thread.start()
    except RuntimeError:
        del running_calls[thread]
        return None
    return future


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
    call: Callable[[Cancellation], Result], parent: Cancellation | None, undo: Callable[[Result], None] | None
) -> Result:
    """Returns the result of `call`. An exception from a signal handler cancels it, but not `parent`.

    `undo` gets a result that the exception discards.
    """
    cancellation = parent.create_child() if parent else Cancellation()
    # Only the main thread runs signal handlers.
    if threading.current_thread() is not threading.main_thread():
        return call(cancellation)
    undoable, future = UndoableCall(call, undo), None
    try:
        try:
            future = start_thread(undoable.run_call, cancellation)
            return future.result() if future else undoable.run_call(cancellation)
        finally:
            cancel_and_wait(cancellation, future)
    except BaseException:
        undoable.discard_result()
        raise


def defer_cancellation() -> None:
    """Cancels the current task again at its next `await`, unless a timeout that it leaves first revokes the request."""
    task: Any = asyncio.current_task()

    def repeat_request() -> None:
        # Python 3.10 does not count the requests.
        if not hasattr(task, "uncancel"):
            task.cancel()
        elif task.cancelling() > 0 and task.cancel():
            task.uncancel()

    asyncio.get_running_loop().call_soon(repeat_request)


async def run_async(
    call: Callable[[Cancellation], Result],
    undo: Callable[[Result], None] | None = None,
    offline_call: Callable[[], Result] | None = None,
    overrides_cancellation: Callable[[Future[Result]], bool] = lambda _: False,
    complete_outcome: Callable[[Future[Result], Cancellation], Result] = lambda outcome, _: outcome.result(),
) -> Result:
    """Returns the result of `call`. Cancelling the task cancels it, and waits until it has ended.

    `undo` gets a result that the cancellation discards. If no thread can start, `offline_call` blocks the event loop.
    If `overrides_cancellation` accepts the outcome of a cancelled call, the task gets what `complete_outcome` makes of
    it, and is cancelled afterwards. `asyncio.wait_for` and `asyncio.gather` can still discard that.
    """
    cancellation, undoable = Cancellation(), UndoableCall(call, undo)
    if not (thread_future := start_thread(undoable.run_call, cancellation)):
        if offline_call:
            return offline_call()
        raise WalletError.System("cannot start a thread for the call")
    future = asyncio.wrap_future(thread_future)
    try:
        try:
            # If `future` were cancelled, a call whose thread has not started would never run, and store no send.
            await asyncio.wait([future])
        except asyncio.CancelledError:
            cancellation.cancel()
            completion = asyncio.gather(future, return_exceptions=True)
            while not completion.done():
                with suppress(asyncio.CancelledError):
                    await asyncio.shield(completion)
            if not overrides_cancellation(thread_future):
                raise
            undoable.undo = None
            defer_cancellation()
            return complete_outcome(thread_future, cancellation)
        return future.result()
    except BaseException:
        cancellation.cancel()
        undoable.discard_result()
        raise


async def run_offline_call(call: Callable[[], Result]) -> Result:
    """Like `run_async`, for a call that uses only the state."""
    return await run_async(lambda _: call(), offline_call=call)
