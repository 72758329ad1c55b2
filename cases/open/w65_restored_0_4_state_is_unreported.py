"""A state of 0.4.0 is restored, and the next program to open it is the new one. Its `.lock` file still has the evidence, which is ignored.

Control: release 0.4.0 (RELEASE_0_4) opens it instead. Expected: `state_recovery`, and the withdrawn send is not mined.
"""
from lab import *

OLD_EXECUTABLE = os.environ["RELEASE_0_4"]
generate_history(block_count=2000)
node, isolated_node = Node(0, "--mine", "--mining-interval", "200ms"), Node(1)
assert wait_until(lambda: node.get_status()["ready"]), "the node is not ready"
network_file = write_network_file([node.format_peer()])


def is_loss_handled(executable: str) -> bool:
    state_file = f"{next(COUNTER)}.state"
    def run_wallet(*command: str) -> dict:
        return json.loads(subprocess.run([*command, "--json", "--network", network_file, "--state", state_file], capture_output=True).stdout)
    Path("payment").write_text(f"pay 5 from {state_file}")
    transaction_id = run_wallet(OLD_EXECUTABLE, "send", "--file", "payment", "--peer", isolated_node.format_peer())["id"]
    shutil.copy(state_file, "backup")
    assert "error" not in run_wallet(OLD_EXECUTABLE, "send", "--withdraw", transaction_id), "the withdrawal failed"
    shutil.copy("backup", state_file)
    is_reported = any([time.sleep(1) or run_wallet(executable, "sync").get("state_recovery") for _ in range(4)])
    is_mined = wait_until(lambda: node.request_json(f"/v1/transactions/{transaction_id}"), 2)
    print(f"{executable}: state_recovery {is_reported}, mined {is_mined}")
    return is_reported and not is_mined


assert is_loss_handled(OLD_EXECUTABLE), "control: release 0.4.0 missed the restore"
missed_count = sum(not is_loss_handled(EXECUTABLE) for _ in range(2))
report_result(missed_count == 0, f"{missed_count} of 2 restores were missed")
