"""Runs a blocking call of the library on a worker thread, so that its caller can cancel it."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from .superblock import Cancellation

Result = TypeVar("Result")

DEFAULT_TIMEOUT_MS = 45000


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


async def run_async(call: Callable[[Cancellation], Result]) -> Result:
    """Returns the result of `call`. Cancelling the task cancels it."""
    cancellation = Cancellation()
    # Waiting followers would exhaust the loop's default executor.
    executor = ThreadPoolExecutor(thread_name_prefix="superblock")
    try:
        return await asyncio.get_running_loop().run_in_executor(executor, call, cancellation)
    finally:
        cancellation.cancel()
        executor.shutdown(wait=False)
