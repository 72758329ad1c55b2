"""A wallet without UDP takes its claims through one stream. The record shows them; its report adds none."""

import asyncio
import json
import os

from superblock_verifier.consensus import Network

from superblock_audit.loopback import LoopbackRun
from superblock_audit.record import read_private_key, run_with_relays
from superblock_audit.records import Json
from superblock_audit.relay import LinkFault, Relay
from superblock_audit.relayed_claims import add_relayed_traffic, list_delivered_tips


def test_claims_on_a_stream_come_from_the_traffic(recorded_run: tuple[LoopbackRun, list[Json]]) -> None:
    run = recorded_run[0]
    genesis_hash, fault = Network.read_file(run.network_path).genesis_hash, LinkFault(blocks_udp=True)
    nodes = [node.description for node in run.nodes]
    relays = [Relay(node["peer"], fault, genesis_hash, read_private_key(node)) for node in nodes]
    command = [os.environ["SUPERBLOCK_EXECUTABLE"], "sync", "--json", f"--network={run.network_path}"]
    sync = json.loads(asyncio.run(run_with_relays([*command, "--direct-peers=1"], relays, 60))["stdout"])
    call = {"links": [relay.create_record() for relay in relays], "sync": sync}
    assert any(link["relay_datagrams"] for link in call["links"])
    for link in add_relayed_traffic(genesis_hash, call)["links"]:
        assert sync["tip"]["work"] in [str(tip["work"]) for _, tip in list_delivered_tips(link)]


def test_reported_claim_without_traffic_asks_no_peer() -> None:
    links = [{"node": "a", "packets": [[1, "reply", 255, 1]]}, *({"node": node, "packets": []} for node in "bc")]
    sync = {"carrier": "tcp", "peers": [{"peer": node, "tip": {"height": 1}} for node in "abc"]}
    call = add_relayed_traffic(b"", {"links": links, "sync": sync})
    assert sum(bool(link["packets"]) for link in call["links"]) == 1
