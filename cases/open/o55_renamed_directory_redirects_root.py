"""The owner of a parent directory selects which of root's directories in it root's `backup` copies.

Steps: root keeps two nodes' directories in home/, which belongs to a user. That user exchanges their names, and root backs up the first.

Expected: the backup fails, or has the first node's key. Control: with WITHOUT_TRIGGER=1 nothing is renamed.
"""
from operator_lab import *

generate_history(block_count=300)
for name in ("first", "second"):
    shutil.copytree("history", f"home/{name}")
    run_command("key", "generate", f"home/{name}/node.key")
    os.chmod(f"home/{name}", 0o700)
os.chown("home", SERVICE_UID, SERVICE_UID)
expected_key = Path("home/first/node.key").read_bytes()
if HAS_TRIGGER:
    subprocess.run([*SERVICE_WRAPPER, "sh", "-c", "cd home && mv first away && mv second first"], check=True)
result = try_command("backup", "--data-directory", "home/first", "--output-directory", "backup")
is_redirected = result.returncode == 0 and Path("backup/node.key").read_bytes() != expected_key
report_result(not is_redirected, f"exit {result.returncode}; the backup has the other node's key: {is_redirected}")
