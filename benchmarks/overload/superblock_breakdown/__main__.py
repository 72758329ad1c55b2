"""Shows where the time of a load across machines goes."""

import argparse
import json
from pathlib import Path

from .machine import print_samples
from .syncs import summarize_syncs
from .table import format_run

parser = argparse.ArgumentParser(prog="measure-breakdown", description=__doc__)
commands = parser.add_subparsers(dest="command", required=True)
command = commands.add_parser("sample", help="print a machine's counters until a process ends; save as ROLE.samples")
command.add_argument("process_id", type=int)
command.add_argument("interface", help="the network interface of the load")
command.add_argument("url", nargs="?", help="the base URL of the node's HTTP API")
commands.add_parser("summarize", help="print the histograms of a load's history").add_argument("history", type=Path)
commands.add_parser("table", help="merge samples and summaries").add_argument("files", type=Path, nargs="+")
options = parser.parse_args()
if options.command == "sample":
    print_samples(options.process_id, options.interface, options.url)
elif options.command == "summarize":
    with options.history.open() as file:
        print(json.dumps(summarize_syncs(file)))
else:
    print(format_run(options.files))
