"""Checks the records and node logs of one run against the promises. The exit status is 1 after a violation."""

import argparse
import json
import sys
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from superblock_verifier.consensus import Network

from .client_checks import check_clients
from .evidence import Evidence, Report
from .monitor_checks import check_floor
from .node_checks import check_nodes
from .payment_checks import check_payments
from .records import Json, read_records


def check_run(records: Iterable[Json], network_path: Path, history_url: str, clock_tolerance: float) -> Report:
    evidence, report = Evidence(records, Network.read_file(network_path), history_url, clock_tolerance), Report()
    check_nodes(evidence, report)
    check_clients(evidence, report, tomllib.loads(network_path.read_text(encoding="utf-8-sig")))
    check_floor(evidence, report)
    check_payments(evidence, report)
    return report


def read_corrected_records(path: Path, clock_offset: float) -> Iterator[Json]:
    """Subtracts `clock_offset`, the seconds by which the writing machine's clock was ahead, from every time."""
    for record in read_records(path):
        for link in record.get("links", []):
            for name in ("packets", "entry_packets", "relay_datagrams", "claim_datagrams", "statuses"):
                for entry in link.get(name, []):
                    entry[0] -= clock_offset
        yield record | {name: record[name] - clock_offset for name in ("time", "start", "end") if name in record}


def print_report(report: Report, violations_path: Path) -> int:
    """Prints the counts, writes each violation with its record to `violations_path`, and returns the exit status."""
    for promise, check_count in sorted(report.check_counts.items()):
        print(f"{promise:30} {check_count:9,} checks {len(report.violations.get(promise, [])):7,} violations")
    for name, count in sorted(report.counts.items()):
        print(f"{name}: {count:,}")
    for name, value in sorted(report.maxima.items()):
        print(f"maximum {name}: {value:,}")
    violations_path.write_text(json.dumps(report.violations))
    return 1 if report.violations else 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+", help="records, disk records and each honest node's JSON log")
    parser.add_argument("--network", type=Path, required=True, help="the network file")
    parser.add_argument("--history-url", required=True, help="the HTTP API of a node with only the generated history")
    parser.add_argument("--clock-tolerance", type=float, default=0, help="seconds between the machines' clocks")
    parser.add_argument(
        "--clock-offsets",
        type=Path,
        help="a JSON object: for each directory of FILES, by name, the seconds by which its machine's clock was ahead",
    )
    parser.add_argument("--violations", type=Path, default=Path("violations.json"), help="the output file")
    arguments = parser.parse_args()
    offsets = json.loads(arguments.clock_offsets.read_text()) if arguments.clock_offsets else defaultdict(float)
    records = (record for path in arguments.files for record in read_corrected_records(path, offsets[path.parent.name]))
    report = check_run(records, arguments.network, arguments.history_url, arguments.clock_tolerance)
    sys.exit(print_report(report, arguments.violations))


if __name__ == "__main__":
    main()
