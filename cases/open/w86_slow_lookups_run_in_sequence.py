"""With a silent first name server, a returning wallet takes over twice as long as in release 0.4.0, and refuses within 10 s.

Steps: 8 peers are listed by name. The first name server is silent, so each lookup takes 5 s. A wallet with a stored chain syncs three times
with a timeout of 10 s.

Controls: release 0.4.0 (RELEASE_0_4) with the same resolver, and this release without the silent server.

Expected: all syncs verify.
"""
import core_lab
from lab import *

generate_history(block_count=5000)
peers = core_lab.create_members(1, 8)
core_lab.write_network(peers)
for peer in peers:
    peer.start_node(*["--mine", "--mining-interval", "3s"] * (peer.index == 1))
core_lab.wait_for_network(peers)
start_name_server({f"n{peer.index}.example": [peer.host] for peer in peers})
silent_server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
silent_server.bind(("127.0.0.54", 53))
core_lab.write_network([f"{peer.key}@n{peer.index}.example:7400" for peer in peers], path="names.toml")


def run_syncs(executable: str, state_file: str) -> list[tuple[str, int]]:
    command = [executable, "sync", "--json", "--network", "names.toml", "--state", state_file, "--timeout", "10s"]
    results = [json.loads(subprocess.run(command, capture_output=True).stdout) for _ in range(3)]
    return [(result["reason"] or result["status"], round(result["elapsed_ms"])) for result in results]


run_syncs(os.environ["RELEASE_0_4"], "old.state")
results = {"without the silent server": run_syncs(EXECUTABLE, "new.state")}
Path("resolv.conf").write_text("nameserver 127.0.0.54\nnameserver 127.0.0.53\n")
results["0.4.0"] = run_syncs(os.environ["RELEASE_0_4"], "old.state")
results["this release"] = run_syncs(EXECUTABLE, "new.state")
report_result(all(status == "verified" for outcomes in results.values() for status, _ in outcomes), str(results))
