"""A node returns from a disk fault on a network with full blocks: it must repair four segments and catch up at once.

1. A miner fills 1,100 blocks. The node copies them, which gives four segments of 64 MiB, and stops with a saved pool of 32 MiB.
2. The miner fills 1,500 further blocks. Eight bytes of each of the four segments are overwritten.
3. The node starts with three seeds. The script samples its `RssAnon` every 20 ms until it is ready and has repaired them, in eight trials.

Expected: at most 300 MB, as docs/architecture.md promises for up to 4 cores. The control has no damaged segment.
"""
import glob

from node_lab import *

LIMIT_BYTES, TRIAL_COUNT, SEED_INDEXES = 300e6, 8, (0, 2, 3)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])


def mine_full_blocks(miner: FullNode, block_count: int) -> None:
    miner.restart_process("--no-discovery", "--mine", "--mining-interval", "3ms")
    for _ in range(block_count // 20):
        miner.post_pipelined([os.urandom(16_384) for _ in range(16 * 20)], pooled_limit=200)
    assert miner.wait_for_empty_pool(), "the pool was not mined"
    miner.restart_process("--no-discovery")


def copy_directory(source: str, destination: str) -> None:
    def copy_file(source_path: str, destination_path: str) -> None:
        (os.link if source_path.endswith(".segment") else shutil.copy)(source_path, destination_path)

    shutil.copytree(source, destination, copy_function=copy_file, ignore=shutil.ignore_patterns("node.*"))


def run_trial(index: int, damaged_count: int) -> int:
    """Returns the peak of the node's private memory, in bytes."""
    copy_directory("data-1", f"data-{index}")
    paths = [path for path in sorted(glob.glob(f"data-{index}/*.segment")) if os.path.getsize(path) > 50 << 20][:damaged_count]
    for path in paths:
        shutil.copy(path, "copy")
        os.rename("copy", path)
        with open(path, "r+b") as file:
            file.seek(1 << 20)
            file.write(b"damaged!")
    node = FullNode(index, "--no-discovery", *format_seed_arguments(*SEED_INDEXES), waits_for_start=False)
    sampler = MemorySampler(node)
    is_finished = lambda: node.get_tip() == tip and node.get_status()["ready"] and not any(map(os.path.exists, paths))
    assert wait_until(is_finished, 30), f"node {index} did not recover"
    node.stop_process(signal.SIGKILL)
    shutil.rmtree(node.data_directory)
    return sampler.peak_byte_count


generate_history("--block-interval", "1s", block_count=2000)
miner = FullNode(0, "--no-discovery")
mine_full_blocks(miner, 1100)
node = FullNode(1, "--no-discovery", *format_seed_arguments(0))
assert wait_until(lambda: node.get_tip() == miner.get_tip()), "the node did not copy the chain"
for _ in range(4):
    node.restart_process("--no-discovery")
    node.post_transactions(30_000, 100, retries_when_full=False)
node.stop_process()
mine_full_blocks(miner, 1500)
tip = miner.get_tip()
for index in SEED_INDEXES[1:]:
    copy_directory("data-0", f"data-{index}")
    FullNode(index, "--no-discovery")
control_bytes, peaks = run_trial(9, 0), [run_trial(10 + trial, 4) for trial in range(TRIAL_COUNT)]
report_result(max(control_bytes, *peaks) <= LIMIT_BYTES,
              f"peak private memory: {', '.join(f'{peak / 1e6:.0f}' for peak in peaks)} MB; control without damage: {control_bytes / 1e6:.0f} MB")
