"""Runs the on-sale and the history recorder together, and checks everything afterward."""

import os
import signal
import subprocess
import sys
from collections import Counter
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from checker.history import read_history
from checker.report import CheckOptions, Report, check_history
from checker.resp import Reply
from checker.scripts import ROLLBACK_ERROR_CODE, SCRIPT_TIMEOUT_ERROR
from harness import (
    REPOSITORY_ROOT,
    SLOT_COUNT,
    Cluster,
    Node,
    OnsaleRun,
    Shard,
    compute_slot,
    convert_to_dict,
    get_error_code,
    scan_keys,
    wait_until,
)
from harness.histories import wait_for_history_coverage
from harness.keys import execute_in_batches
from harness.transfers import wait_until_transfers_released

MAX_DURATION_SECONDS = 1200
RECORDER_EXIT_TIMEOUT_SECONDS = 200
NO_DEADLINE = -1  # As PEXPIRETIME reports it.
# For a node whose key names exceed the limit of one reply.
DISJOINT_KEY_PATTERNS = ["*[0-1]", "*[2-3]", "*[4-5]", "*[6-7]", "*[8-9]", "*[^0-9]"]
READ_COMMANDS = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "list": ["LRANGE", "0", "-1"],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", "0", "-1", "WITHSCORES"],
}
DOCUMENTED_ERRORS = {"ASK", "CLUSTERDOWN", "CROSSSLOT", "EXECABORT", "MOVED", "READONLY", "UNKNOWN"}
# With proxies, and so with cross-shard transactions. None of these requests was applied.
PROXY_ERRORS = frozenset({"LOCKED", "TRYAGAIN", "TXCONFLICT", "TXSTALE"})
CONNECTION_ERRORS = {
    "BrokenPipeError",
    "ConnectionError",
    "ConnectionRefusedError",
    "ConnectionResetError",
}


@dataclass
class LoadResult:
    onsale_totals: dict[str, int]
    history: Report


class CheckedLoad:
    def __init__(
        self, cluster: Cluster, onsale: OnsaleRun, output_directory: Path, *recorder_flags: object
    ) -> None:
        self._cluster = cluster
        self._onsale = onsale
        self._history_path = output_directory / "history.jsonl"
        flags = [
            "--seed",
            cluster.get_seed().address,
            "--output",
            self._history_path,
            "--duration",
            MAX_DURATION_SECONDS,
            *recorder_flags,
        ]
        self._recorder = subprocess.Popen(
            [sys.executable, "-m", "checker", "record", *map(str, flags)],
            env=os.environ | {"PYTHONPATH": str(REPOSITORY_ROOT / "tools")},
        )

    def wait_until_started(self) -> None:
        wait_until(lambda: self._history_path.stat().st_size > 100_000, "the recorder is running")

    def wait_for_coverage(self, *names: str, min_count: int = 1) -> None:
        """Waits until the history has `min_count` operations of each coverage category."""
        wait_for_history_coverage(self._history_path, dict.fromkeys(names, min_count))

    def finish(self, additional_errors: frozenset[str] = frozenset()) -> LoadResult:
        """Stops the load and checks its replies and the final state. All faults must have ended."""
        result = self.check_replies(additional_errors)
        audit_cluster(self._cluster)
        return result

    def check_replies(self, additional_errors: frozenset[str] = frozenset()) -> LoadResult:
        """Like finish, but without audit_cluster."""
        self._cluster.wait_until_replicated()
        self._recorder.send_signal(signal.SIGINT)
        self._onsale.process.send_signal(signal.SIGINT)
        exit_status = self._recorder.wait(RECORDER_EXIT_TIMEOUT_SECONDS)
        history = check_history(read_history([self._history_path]), CheckOptions())
        print(history)
        assert not history.violations, f"violations in {self._history_path}"
        assert exit_status == 0, f"the recorder exited with status {exit_status}"
        expected_errors = {
            "TimeoutError",
            ROLLBACK_ERROR_CODE,
            SCRIPT_TIMEOUT_ERROR,
            *DOCUMENTED_ERRORS,
            *CONNECTION_ERRORS,
            *additional_errors,
        }
        assert history.error_counts.keys() <= expected_errors, history.error_counts
        onsale_report = self._onsale.wait_for_report()
        print(_summarize_onsale(onsale_report))
        wait_until_transfers_released(self._cluster)
        self._history_path.unlink()
        return LoadResult(onsale_report["totals"], history)

    def close(self) -> None:
        self._recorder.kill()
        self._recorder.wait()


def _summarize_onsale(report: dict[str, Any]) -> str:
    names = ("operations", "operations_per_second", "longest_stall_ms", "violation_count")
    figures = {name: report[name] for name in names}
    figures |= {name: value for name, value in report["totals"].items() if value != 0}
    return "on-sale: " + ", ".join(f"{name}={value:.0f}" for name, value in figures.items())


def audit_cluster(cluster: Cluster) -> None:
    """Checks slot owners and counters, and that each shard's copies are equal."""
    owned_slots = sorted(slot for shard in cluster.shards for slot in shard.get_slots())
    assert owned_slots == list(range(SLOT_COUNT)), "a slot does not have exactly one owner"
    for shard in cluster.shards:
        _audit_shard(shard)


def _audit_shard(shard: Shard) -> None:
    shard.wait_until_replicated()
    slots = set(shard.get_slots())
    for node in shard.nodes:
        _audit_slot_counts(node, slots)
    first_copy, *other_copies = map(_read_contents, shard.nodes)
    # A hold whose deadline has passed by now may have expired between the reads of two nodes.
    end_time_ms = shard.wait_for_primary().get_info("replication")["shard_time_ms"]
    differences = [
        key
        for copy in other_copies
        for key, _, deadline_ms in copy ^ first_copy
        if deadline_ms == NO_DEADLINE or deadline_ms > end_time_ms
    ]
    assert not differences, f"{shard.nodes} differ in keys such as {differences[:5]}"


def _audit_slot_counts(node: Node, owned_slots: set[int]) -> None:
    """Compares the counters of every slot with a recount of the same state."""
    commands = [["CLUSTER", "COUNTKEYSINSLOT", str(slot)] for slot in range(SLOT_COUNT)]

    # A proxy that was killed late in the load may have left a prepare that has yet to time out.
    def try_recount() -> tuple[list[str], int, list[int]] | None:
        with node.connect(readonly=True) as client:

            def list_keys(pattern: str) -> Reply:
                return client.execute_transaction(["KEYS", pattern], ["DBSIZE"], *commands)

            replies = [list_keys("*")]
            if get_error_code(replies[0]) == "ERR" and "reply exceeds the limit" in str(replies[0]):
                replies = list(map(list_keys, DISJOINT_KEY_PATTERNS))
        for reply in replies:
            if get_error_code(reply) == "LOCKED":
                return None
            assert get_error_code(reply) is None, f"{node} refused the recount: {reply}"
        # Without writers, keys can only expire, so equal counters imply equal sets of keys.
        if any(reply[1:] != replies[0][1:] for reply in replies):
            return None
        return [key for reply in replies for key in reply[0]], replies[0][1], replies[0][2:]

    keys, key_count, slot_counts = wait_until(try_recount, f"{node} has no locked or expiring key")
    recount = Counter(map(compute_slot, keys))
    assert key_count == len(set(keys)) == len(keys), f"{node}: DBSIZE differs from KEYS"
    assert recount.keys() <= owned_slots, f"{node} lists keys of slots that it does not own"
    assert recount == Counter(dict(enumerate(slot_counts))), f"{node} has a wrong slot counter"


def _normalize_value(type_name: str, reply: Reply) -> object:
    if type_name == "hash":
        return frozenset(convert_to_dict(reply).items())
    if type_name == "set":
        return frozenset(reply)
    return reply if type_name == "string" else tuple(reply)


def _read_contents(node: Node) -> set[tuple[str, object, int]]:
    """Returns the name, value and deadline of each key."""
    contents: set[tuple[str, object, int]] = set()
    with node.connect(readonly=True) as client:
        for type_name, (name, *options) in READ_COMMANDS.items():
            keys = sorted(scan_keys(client, "TYPE", type_name))
            replies = execute_in_batches(client, [[name, key, *options] for key in keys])
            values = [_normalize_value(type_name, reply) for reply in replies]
            deadlines = execute_in_batches(client, [["PEXPIRETIME", key] for key in keys])
            contents.update(zip(keys, values, deadlines, strict=True))
    return contents
