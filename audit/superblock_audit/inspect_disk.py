"""Prints a record of a node's recovered data directory. Run it when mining has stopped."""

import argparse
import json
import subprocess
from pathlib import Path

from .records import Json, fetch_json


def inspect_disk(executable: Path, data_directory: Path, url: str, key: str, first_height: int) -> Json:
    command = [str(executable), "verify-store", "--json", "--data-directory", str(data_directory)]
    verification = json.loads(subprocess.run(command, capture_output=True, check=False).stdout)
    heights = range(first_height, fetch_json(url + "/v1/status")["tip"]["height"] + 1)
    blocks = [fetch_json(f"{url}/v1/blocks/{height}") for height in heights]
    return {"type": "disk", "node": key, "verification": verification, "blocks": blocks}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--executable", type=Path, required=True, help="the superblock command")
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--url", required=True, help="the HTTP API of the node that runs on the directory")
    parser.add_argument("--key", required=True, help="that node's public key")
    parser.add_argument("--first-height", type=int, required=True, help="the height of the generated history")
    print(json.dumps(inspect_disk(**vars(parser.parse_args()))))


if __name__ == "__main__":
    main()
