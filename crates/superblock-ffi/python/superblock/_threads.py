"""Runs a blocking call of the library on a worker thread, so that its caller can cancel it."""

import asyncio
import atexit
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from .superblock import Cancellation, disable_progress_listeners

Result = TypeVar("Result")

DEFAULT_TIMEOUT_MS = 45000

atexit.register(disable_progress_listeners)


def run_interruptibly(call: Callable[[Cancellation], Result], parent: Cancellation | None) -> Result:
    """Returns the result of `call`. An exception from a signal handler cancels it, but not `parent`."""
    cancellation = parent.create_child() if parent else Cancellation()
    # Only the main thread runs signal handlers. In an `atexit` handler, it cannot start a thread.
    if threading.current_thread() is not threading.main_thread() or not threading.main_thread().is_alive():
        return call(cancellation)
    with ThreadPoolExecutor(thread_name_prefix="superblock") as executor:
        try:
            return executor.submit(call, cancellation).result()
        finally:
            cancellation.cancel()


async def run_async(call: Callable[[Cancellation], Result], undo: Callable[[Result], None] | None = None) -> Result:
    """Returns the result of `call`. Cancelling the task cancels it, and waits until it has ended.

    `undo` gets a result that the cancellation discards.
    """
    cancellation = Cancellation()
    # Waiting followers would exhaust the loop's default executor.
    executor = ThreadPoolExecutor(thread_name_prefix="superblock")
    future = asyncio.get_running_loop().run_in_executor(executor, call, cancellation)
    try:
        # Without the shield, a call whose thread has not started would never run, and a send would not be stored.
        return await asyncio.shield(future)
    except asyncio.CancelledError:
        cancellation.cancel()
        await asyncio.shield(asyncio.gather(future, return_exceptions=True))
        if undo and not future.exception():
            undo(future.result())
        raise
    finally:
        cancellation.cancel()
        executor.shutdown(wait=False)
