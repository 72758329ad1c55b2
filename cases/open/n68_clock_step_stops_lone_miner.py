"""A running miner without peers stops for good when its clock steps ahead by 15 minutes.

Steps: one miner runs without seeds, as in the example of `node --help`. Its clock steps ahead by STEP_SECONDS (default 900), and stays there.

Expected (docs/architecture.md): it keeps mining, and a wallet verifies its tip.
Control: with WITHOUT_TRIGGER=1 the step is 300 s. Release 0.5.0 passes with the trigger.
"""
from node_lab import *

STEP_SECONDS = 300 if os.environ.get("WITHOUT_TRIGGER") else int(os.environ.get("STEP_SECONDS", 900))


def set_clock_offset(seconds: int) -> None:
    Path("offset.new").write_text(f"{seconds:+}")
    os.rename("offset.new", "offset")


generate_history()
set_clock_offset(0)
wrapper = [*build_clock_wrapper("")[:-1], f"FAKETIME_TIMESTAMP_FILE={os.path.abspath('offset')}", "FAKETIME_NO_CACHE=1"]
network_file = write_network_file([format_peer(0)])
miner = FullNode(0, "--mine", "--mining-interval", "2s", wrapper=wrapper)
assert wait_until(lambda: miner.get_status()["ready"] and miner.get_tip()["height"] > 20_001), "the miner does not mine"
set_clock_offset(STEP_SECONDS)
time.sleep(5)
height = miner.get_tip()["height"]
is_mining = wait_until(lambda: miner.get_tip()["height"] > height + 1, 70)
print([line[28:190] for line in miner.read_log().splitlines() if "problem_reported" in line])
report_result(is_mining, f"after a step of {STEP_SECONDS} s the miner added {miner.get_tip()['height'] - height} blocks, and reports {miner.get_status()['reason']}; "
                         f"a wallet gets {describe_sync(run_client(network_file))}")
