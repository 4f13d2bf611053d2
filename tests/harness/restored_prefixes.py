"""Checks that a restored state is a prefix of a history of transactions.

Each transaction appends its name to a few streams. The final streams then give the order on each
key, and their entry IDs give the shard time of each write.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from harness.cluster import Cluster


class Write(NamedTuple):
    time_ms: int
    transaction: str


State = Mapping[str, list[Write]]


def read_state(cluster: Cluster, keys: Iterable[str]) -> State:
    return {
        key: [
            Write(int(entry_id.split("-")[0]), fields[1])
            for entry_id, fields in cluster.execute("XRANGE", key, "-", "+")
        ]
        for key in keys
    }


def find_violations(history: State, restored: State, time_ms: int, max_skew_ms: int) -> list[str]:
    """Compares `restored`, the state for `time_ms`, with the final state `history`.

    A transaction that is at most `max_skew_ms` older may be missing, if it depends on a later one.
    The first two rules make the restored transactions closed under all conflicts.
    """
    violations = []
    included: dict[str, list[int]] = defaultdict(list)
    omitted: dict[str, list[int]] = defaultdict(list)
    for key, writes in history.items():
        count = len(restored[key])
        if restored[key] != writes[:count]:
            violations.append(f"key={key} is not a prefix")
        for index, write in enumerate(writes):
            (included if index < count else omitted)[write.transaction].append(write.time_ms)
    violations += [f"transaction={name} is partial" for name in included.keys() & omitted.keys()]
    violations += [
        f"transaction={name} is too late" for name in included if max(included[name]) > time_ms
    ]
    violations += [
        f"transaction={name} is missing"
        for name in omitted
        if max(omitted[name]) < time_ms - max_skew_ms
    ]
    return violations
