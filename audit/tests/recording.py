"""The records of a real run, for tests that alter them."""

import copy

from superblock_audit.check import check_run
from superblock_audit.evidence import Report
from superblock_audit.loopback import LoopbackRun
from superblock_audit.records import Json, fetch_json

UNKNOWN_HASH = "ab" * 32
HISTORY_HEIGHT = 200


class Recording:
    """A private copy of the run's records."""

    def __init__(self, run: LoopbackRun, records: list[Json]) -> None:
        self._run = run
        self.records = copy.deepcopy(records)

    def check_promises(self) -> Report:
        return check_run(self.records, self._run.network_path, self._run.history_url, clock_tolerance=0)

    def list_records(self, **fields: object) -> list[Json]:
        return [record for record in self.records if fields.items() <= record.items()]

    def list_verified_calls(self) -> list[Json]:
        return [call for call in self.list_records(type="call") if call["sync"].get("tip")]

    def find_returning_sync(self) -> Json:
        return next(call["sync"] for call in self.list_verified_calls() if call["sync"]["previous_tip"])

    def list_confirmed_calls(self) -> list[Json]:
        return [call for call in self.list_verified_calls() if (call["confirmation"] or {}).get("block")]

    def fetch_old_tip(self, height: int = 150) -> Json:
        block = fetch_json(f"{self._run.history_url}/v1/blocks/{height}")
        return {name: block[name] for name in ("hash", "height", "work")}
