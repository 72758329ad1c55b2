"""A process forks or exits while another thread is inside a call."""

import subprocess
import sys
from pathlib import Path

import pytest
from support import TIMEOUT_SECONDS, Devnet

FORKING_WALLET = """
import os, signal, sys, threading
from superblock import *

class Listener(ProgressListener):
    def on_progress(self, progress):
        if os.getpid() == parent_id:
            has_started.set()
            threading.Event().wait()

parent_id, has_started = os.getpid(), threading.Event()
client = WalletClient(sys.argv[1], sys.argv[2], WalletOptions(progress_listener=Listener()))
follower = Follower(client, timeout_ms=10_000)
calls = {"sync": lambda: client.sync(10_000), "follow": lambda: follower.wait_for_update().sync}
threading.Thread(target=calls[sys.argv[3]], daemon=True).start()
has_started.wait()
if os.fork() == 0:
    signal.alarm(30)
    os._exit(0 if calls[sys.argv[3]]().verified else 1)
os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""

# The destructor runs during the interpreter's finalization, and gives the daemon thread time to reach a listener.
EXITING_WALLET = """
import sys, threading, time
from superblock import *

class Listener(ProgressListener):
    def on_progress(self, progress):
        if progress.phase == Phase.CONNECTING:
            has_started.set()
            time.sleep(0.2)

class SlowDestructor:
    def __del__(self, sleep=time.sleep):
        sleep(1)

has_started = threading.Event()
sys.modules["slow_destructor"] = SlowDestructor()
client = WalletClient(sys.argv[1], sys.argv[2], WalletOptions(progress_listener=Listener()))
threading.Thread(target=client.sync, daemon=True).start()
has_started.wait()
"""

# The chain does not grow, so the follower's second wait never ends by itself.
FOLLOWING_WALLET = """
import asyncio, sys
from superblock import *

async def follow_chain():
    async for update in Follower(WalletClient(sys.argv[1], sys.argv[2])):
        loop.call_soon(sys.exit)

loop = asyncio.new_event_loop()
task = loop.create_task(follow_chain())
loop.run_forever()
"""

SERVICE_WALLET = """
import asyncio, os, sys, threading
from superblock import *

def run_service():
    threading.main_thread().join()
    try:
        threading.Thread(target=int).start()
    except RuntimeError:
        # Python 3.12.0 to 3.12.2 start no thread from here on.
        os._exit(0)
    try:
        asyncio.run(AsyncWalletClient(WalletClient(sys.argv[1], sys.argv[2])).sync())
    except WalletError:
        os._exit(1)

threading.Thread(target=run_service).start()
"""

SYNCING_WALLET = """
import os, sys
from superblock import *

client = WalletClient(sys.argv[1], sys.argv[2])
exit_status = int(client.sync().state_recovery is not None)
if sys.argv[3] == "exception":
    raise OSError("the app cannot store the result")
if sys.argv[3] == "fork" and os.fork():
    os.wait()
    os._exit(exit_status)
(os._exit if sys.argv[3] == "crash" else sys.exit)(exit_status)
"""

FAILING_WALLET = """
import multiprocessing, os, sys, threading
from superblock import *

def store_result(result):
    print(result.state_recovery is not None, flush=True)
    if sys.argv[4] == "fail":
        raise OSError("the app cannot store the result")

def run_wallet():
    client = WalletClient(sys.argv[1], sys.argv[2])
    store_result(client.sync())

if sys.argv[3] == "follower":
    follower = Follower(WalletClient(sys.argv[1], sys.argv[2]))
    store_result(follower.wait_for_update().sync)
else:
    create_worker = threading.Thread if sys.argv[3] == "thread" else multiprocessing.get_context("fork").Process
    worker = create_worker(target=run_wallet)
    worker.start()
    worker.join()
"""


def run_wallet(source: str, *arguments: str) -> int:
    return subprocess.run([sys.executable, "-c", source, *arguments], timeout=TIMEOUT_SECONDS, check=False).returncode


@pytest.mark.parametrize("call_name", ["sync", "follow"])
def test_child_that_is_forked_during_a_call_can_sync(devnet: Devnet, state_path: str, call_name: str) -> None:
    assert run_wallet(FORKING_WALLET, devnet.network_path, state_path, call_name) == 0


def test_exit_during_a_call_with_a_listener_does_not_abort(devnet: Devnet, state_path: str) -> None:
    assert run_wallet(EXITING_WALLET, devnet.network_path, state_path) == 0


@pytest.mark.parametrize("source", [FOLLOWING_WALLET, SERVICE_WALLET], ids=["follower", "service"])
def test_asynchronous_call_neither_delays_the_exit_nor_needs_the_main_thread(
    devnet: Devnet, state_path: str, source: str
) -> None:
    assert run_wallet(source, devnet.network_path, state_path) == 0, "W79"


@pytest.mark.parametrize("crash", ["crash", "exception", "fork"])
def test_notice_is_repeated_after_a_crash_and_not_after_an_exit(devnet: Devnet, state_path: str, crash: str) -> None:
    Path(state_path).write_text("corrupt")
    endings = [crash, "exit", "exit"]
    assert [run_wallet(SYNCING_WALLET, devnet.network_path, state_path, ending) for ending in endings] == [1, 1, 0]


@pytest.mark.parametrize("owner", ["follower", "thread", "process"])
def test_notice_is_repeated_only_after_an_uncaught_exception(devnet: Devnet, state_path: str, owner: str) -> None:
    Path(state_path).write_text("corrupt")
    command = [sys.executable, "-c", FAILING_WALLET, devnet.network_path, state_path, owner]
    outputs = [
        subprocess.run([*command, ending], capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False).stdout
        for ending in ["fail", "return", "return"]
    ]
    assert outputs == ["True\n", "True\n", "False\n"], "W66"
