"""The command line."""

import argparse
from dataclasses import dataclass
from pathlib import Path

DESCRIPTION = """\
The nodes and a user-space tunnel, which delays each packet, share the first core of this process.
Real wallets arrive in an open loop on the other cores, with a round trip of 100 ms and 1% payments.

cases:
  capacity  finds the highest load with a p99 under 1 s and no refusal, in steps of 10%
  overload  FACTOR (5) times the capacity for DURATION, from a cold start
  recovery  FACTOR (0.5) times the capacity throughout, and 3 times that load in addition for DURATION
  faults    FACTOR (0.5) times the capacity throughout. For DURATION, a fifth of the peers lose power,
            one is paused, and one repairs a segment. One disk is emptied, and 6 blocks are reorged.
  events    each of --events in turn, at the documented sizing. Each node has its own link, whose packet rate stands
            for its cores. A crash or a tie lasts for DURATION. Exits with 1 if an event misses a target.
  entries   finds the capacity with each of --entry-counts machines of one entry. Each machine has its own
            core and tunnel, so this needs as many further cores.
  entry-faults
            FACTOR (1) times the capacity for each entry machine. One is killed, one paused, and both return.
  firewall  times a wallet's calls behind firewalls that pass only TLS on port 443. Needs nginx and nftables.
"""
VARIANTS = {
    "retry": "apps retry 3 times after retry_after_ms, which shows whether it is true",
    "no-udp": "a tenth of the phones have no UDP, and half of those know it",
    "old-wallets": "a fifth of the phones run --old-wallet",
    "fork": "7 of 20 peers serve a 50,000-block superblock-fork",
    "hostile-entries": "7 of 20 peers run `hostile-node` with --hostile-arguments",
    "monitors": "3 monitors are listed",
    "entries": "in the case events, 4 machines of one entry are listed, which stand for 16 cores each",
    "payments": "2% of the calls are sends and 10% are confirmations",
    "no-payments": "every call is a sync",
    "loss": "each phone's link loses 10% of its packets",
    "link": "the bottleneck is a link of --link-packets, and the nodes have their core to themselves",
    "no-relay": "datagrams between nodes are lost",
    "zipf": "peers are drawn with a Zipf exponent of 1",
    "nat": "all phones have one address",
}
# By option: the type, the default, the default with --quick, and the help text.
SCALED_OPTIONS: dict[str, tuple[type, float, float, str]] = {
    "capacity": (float, 800, 240, "syncs per second; the capacity case starts at 80%% of it"),
    "duration": (int, 20, 10, "seconds of overload or faults; twice the length of a step of the capacity case"),
    "timeout": (int, 120, 30, "seconds for each call; at most 30 in the cases with a steady load"),
    "recovery": (int, 60, 30, "seconds of steady load after DURATION"),
    "peer_count": (int, 20, 10, "the peers, hostile ones included"),
    "block_count": (int, 4_000_000, 300_000, "the length of the history"),
    "packet_cost": (float, 0, 120, "additional microseconds of the nodes' core for each packet of a phone"),
    "link_packets": (float, 15_000, 4_500, "packets per second of the link variant, both directions together"),
}


@dataclass
class Options:
    node: Path
    case: str
    variants: list[str]
    wallet: Path
    old_wallet: Path | None
    factor: float | None
    capacity: float
    duration: int
    timeout: int
    recovery: int
    peer_count: int
    block_count: int
    packet_cost: float
    link_packets: float
    entry_counts: list[int]
    events: list[str]
    history_directory: Path | None
    output_directory: Path | None
    node_arguments: str
    load_arguments: str
    hostile_arguments: str


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options(cases: list[str], events: list[str]) -> Options:
    variant_lines = "".join(f"  {name:16} {text}\n" for name, text in VARIANTS.items())
    parser = argparse.ArgumentParser(
        "scripts/measure-overload",
        description=f"{DESCRIPTION}\nvariants, which can be combined:\n{variant_lines}",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("node", type=resolve_path, metavar="EXECUTABLE", help="runs the nodes")
    parser.add_argument("case", choices=cases, metavar="CASE")
    parser.add_argument("variants", nargs="*", metavar="VARIANT")
    parser.add_argument("--quick", action="store_true", help="scale down to 3 cores and about a minute")
    parser.add_argument("--wallet", type=resolve_path, help="runs the phones (default: EXECUTABLE)")
    parser.add_argument("--old-wallet", type=resolve_path, help="the executable of the previous release")
    parser.add_argument("--factor", type=float, help="the load as a multiple of --capacity")
    for name, (value_type, default, quick_default, text) in SCALED_OPTIONS.items():
        flag = "--" + name.replace("_", "-")
        parser.add_argument(flag, type=value_type, help=f"{text} (default: {default}; quick: {quick_default})")
    parser.add_argument(
        "--entry-counts",
        type=lambda text: [int(word) for word in text.split(",")],
        default="1,2,4,8",
        help="(default: %(default)s)",
    )
    parser.add_argument(
        "--events",
        type=lambda text: text.split(","),
        default=",".join(events),
        help="those of a role without a node are skipped (default: %(default)s)",
    )
    parser.add_argument("--history-directory", type=resolve_path, help="the output of `generate`, to use again")
    parser.add_argument("--output-directory", type=resolve_path, help="a new directory that keeps logs and histories")
    parser.add_argument("--node-arguments", default="", help="for each `node`")
    parser.add_argument("--load-arguments", default="", help="for each `load` of --wallet")
    parser.add_argument(
        "--hostile-arguments",
        default="--strategy impostor --fault silence --datagram-fault withhold-data",
        help="(default: %(default)s)",
    )
    values = vars(parser.parse_intermixed_args())
    is_quick = values.pop("quick")
    for name, (_, default, quick_default, _) in SCALED_OPTIONS.items():
        if values[name] is None:
            values[name] = quick_default if is_quick else default
    options = Options(**{**values, "wallet": values["wallet"] or values["node"]})
    if unknown_variants := set(options.variants) - set(VARIANTS):
        parser.error(f"unknown variants {sorted(unknown_variants)}, expected some of {list(VARIANTS)}")
    if unknown_events := set(options.events) - set(events):
        parser.error(f"unknown events {sorted(unknown_events)}, expected some of {events}")
    if "old-wallets" in options.variants and not options.old_wallet:
        parser.error("the variant old-wallets needs --old-wallet")
    if options.peer_count < 10:
        parser.error(f"--peer-count is {options.peer_count}, expected at least 10")
    return options
