"""Two of root's uses of the tools that release 0.5.0 permits now fail.

1. `backup` by root with only CAP_DAC_READ_SEARCH, as in a hardened timer unit or container.
2. `verify-store` and `restore` of root's backup in an administrator's directory, after `cp -al` or `rsync --link-dest` has linked its files.

Expected: each command exits with 0. Control: with WITHOUT_TRIGGER=1, root has all capabilities and no file is linked.
"""
from operator_lab import *

generate_history(block_count=2000)
node = ConfiguredNode(0)
node.copy_history()
node.install_file("history/network.toml")
subprocess.run(["chown", "-R", str(SERVICE_UID), node.data_directory, node.key_file], check=True)
assert node.start_process(wrapper=SERVICE_WRAPPER), node.read_last_log_line()
wrapper = ["setpriv", "--bounding-set=-all,+dac_read_search"] * HAS_TRIGGER
results = [try_command("backup", "--data-directory", node.data_directory, "--output-directory", "backup", wrapper=wrapper)]
os.mkdir("latest")
os.chown("latest", 1000, 1000)
run_command("backup", "--data-directory", node.data_directory, "--output-directory", "latest")
if HAS_TRIGGER:
    subprocess.run(["cp", "-al", "latest", "monday"], check=True)
results.append(try_command("verify-store", "--data-directory", "latest"))
results.append(try_command("restore", "--backup-directory", "latest", "--data-directory", "restored"))
report_result(all(result.returncode == 0 for result in results),
              "; ".join(f"exit {result.returncode}: {(result.stdout + result.stderr).strip().splitlines()[-1][-170:] if result.returncode else ''}" for result in results))
