"""A reorg that overtakes the local repair of an intact segment drops that segment's transactions and deletes the file.

A node has 1,500 accepted transactions in a fork, and starts beside a seed with a heavier chain.
MODE=flush_error: the start's flush of its largest segment fails once with EIO (strace). Controls: MODE=none, and MODE=flip (one bit).
The disk has FREE_MIB free (default 20; control 100), and the segment takes 24 MiB.
"""
import glob

from node_lab import *

MODE, MINING = os.environ.get("MODE", "flush_error"), ("--no-discovery", "--mine", "--mining-interval", "10ms")
os.mkdir("disk")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", "disk"], check=True)
atexit.register(lambda: subprocess.run(["umount", "-l", "disk"]))
generate_history("--block-interval", "600s", "--hash-rate", "4", block_count=2000)
miner = FullNode(2, *MINING)
ids = set(miner.post_transactions(1500, 16_384))
assert miner.wait_for_empty_pool()
miner.restart_process("--no-discovery")
shutil.copytree("history", "disk/data")
os.symlink("disk/data", "data-0")
node = FullNode(0, "--no-discovery", *format_seed_arguments(2))
assert wait_until(lambda: node.get_tip() == miner.get_tip())
height = node.get_tip()["height"]
node.stop_process()
miner.stop_process()
seed = FullNode(1, *MINING)
assert wait_until(lambda: seed.get_tip()["height"] > height + 40)
seed.restart_process("--no-discovery")

path = os.path.realpath(max(glob.glob("data-0/*.segment"), key=os.path.getsize))
if MODE == "flip":
    with open(path, "r+b") as file:
        file.seek(1 << 20)
        file.write(b"x")
elif MODE == "flush_error":
    node.wrapper = ["strace", "-D", "-f", "--seccomp-bpf", "-o", "/dev/null", "-P", path, "-e", "trace=fsync", "-e", "inject=fsync:error=EIO:when=1"]
status = os.statvfs("disk")
subprocess.run(["fallocate", "-l", str(status.f_bavail * status.f_frsize - (int(os.environ.get("FREE_MIB", 20)) << 20)), "disk/filler"], check=True)
node.arguments = ("--no-discovery", *format_seed_arguments(1))
node.start_process()
assert wait_until(lambda: node.get_tip() == seed.get_tip() and node.get_status()["ready"])
os.remove("disk/filler")
seed.restart_process(*MINING)
time.sleep(3)
assert node.wait_for_empty_pool() and seed.wait_for_empty_pool()
lost_ids = ids - set(seed.list_mined_ids(2001))
print(*(line[28:180] for line in node.read_log().splitlines() if "cannot queue" in line or "repaired" in line), sep="\n")
report_result(len(lost_ids) <= 16 * (MODE == "flip"), f"{MODE}: {len(lost_ids)} of 1500 transactions are lost")
