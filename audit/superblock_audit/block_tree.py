"""Every block that an honest node can have: the generated history, and the blocks mined during the run."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache, partial

from superblock_verifier.consensus import ZERO, Header, Network, compute_hash

from .records import Json, fetch_json


@dataclass(frozen=True)
class Block:
    hash: str
    height: int
    work: int
    timestamp: int = field(compare=False)
    parent_hash: str = field(compare=False)
    payload_root: str | None = field(default=None, compare=False)


def compute_payload_root(transaction_ids: list[str]) -> str:
    row = [compute_hash(8, bytes.fromhex(transaction_id)) for transaction_id in transaction_ids] or [ZERO]
    while len(row) > 1:
        pairs = [row[index : index + 2] for index in range(0, len(row), 2)]
        row = [compute_hash(6, *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return row[0].hex()


def fetch_history_block(url: str, height: int) -> Block:
    block = fetch_json(f"{url}/v1/blocks/{height}")
    return Block(block["hash"], height, int(block["work"]), block["timestamp"], block["parent_hash"])


class BlockTree:
    """A mined block's work is recomputed from its parent, and a block that fails its puzzle is left out."""

    def __init__(self, network: Network, history_url: str, mined_blocks: Iterable[Json]) -> None:
        self._fetch_block = cache(partial(fetch_history_block, history_url))
        self.history_tip = self._fetch_block(fetch_json(history_url + "/v1/status")["tip"]["height"])
        self._blocks = {self.history_tip.hash: self.history_tip}
        self._paths: dict[str, list[Block]] = {self.history_tip.hash: []}
        for event in sorted(mined_blocks, key=lambda event: event["height"]):
            if parent := self._blocks.get(event["parent_hash"]):
                height = parent.height + 1
                work = parent.work + network.compute_difficulty(height, parent.timestamp)
                header = Header(height, event["timestamp"], parent.timestamp, work, event["nonce"])
                if network.is_puzzle_solved(header, bytes.fromhex(event["hash"])):
                    block = Block(event["hash"], height, work, header.timestamp, parent.hash, event["payload_root"])
                    self._blocks[block.hash] = block
                    self._paths[block.hash] = [*self._paths[parent.hash], block]

    def find_block(self, reference: Json) -> Block | None:
        """Returns the block with this hash, height and work, if it is an honest one."""
        height = reference["height"]
        block = self._fetch_block(height) if height <= self.history_tip.height else self._blocks.get(reference["hash"])
        is_equal = block and (block.hash, block.height, block.work) == (
            reference["hash"],
            height,
            int(reference["work"]),
        )
        return block if is_equal else None

    def has_mined_block(self, reference: Json) -> bool:
        return reference["hash"] in self._blocks and self._blocks[reference["hash"]].height == reference["height"]

    def get_ancestor(self, tip: Block, height: int) -> Block:
        if height <= self.history_tip.height:
            return self._fetch_block(height)
        return self._paths[tip.hash][height - self.history_tip.height - 1]

    def contains_block(self, tip: Block, block: Block | None) -> bool:
        return block is not None and block.height <= tip.height and self.get_ancestor(tip, block.height) == block

    def find_fork_point(self, first: Block, second: Block) -> Block:
        height = min(first.height, second.height)
        while self.get_ancestor(first, height) != self.get_ancestor(second, height):
            height -= 1
        return self.get_ancestor(first, height)
