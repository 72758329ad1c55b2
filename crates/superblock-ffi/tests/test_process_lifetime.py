"""A process forks or exits while another thread is inside a call."""

import subprocess
import sys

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


def run_wallet(source: str, *arguments: str) -> int:
    return subprocess.run([sys.executable, "-c", source, *arguments], timeout=TIMEOUT_SECONDS, check=False).returncode


@pytest.mark.parametrize("call_name", ["sync", "follow"])
def test_child_that_is_forked_during_a_call_can_sync(devnet: Devnet, state_path: str, call_name: str) -> None:
    assert run_wallet(FORKING_WALLET, devnet.network_path, state_path, call_name) == 0


def test_exit_during_a_call_with_a_listener_does_not_abort(devnet: Devnet, state_path: str) -> None:
    assert run_wallet(EXITING_WALLET, devnet.network_path, state_path) == 0
