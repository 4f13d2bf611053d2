"""Checks that a restored state is a prefix of a history of transactions.

Each transaction appends its name to a few streams. The final streams then give the order on each
key, and their entry IDs give the shard time of each write.
"""

import itertools
import random
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from harness.cluster import Cluster
from harness.proxy import Proxy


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


class AppendWorkload:
    def __init__(self, proxy: Proxy, keys: list[str]) -> None:
        self._proxy = proxy
        self._keys = keys
        self._numbers = itertools.count()
        self._acknowledged_names: set[str] = set()

    def run_transactions(self) -> None:
        with self._proxy.connect() as client:
            for name in map(str, itertools.islice(self._numbers, 20)):
                keys = random.sample(self._keys, random.randint(1, 3))
                commands = [["XADD", key, "*", "name", name] for key in keys]
                if isinstance(client.execute_pipeline([["MULTI"], *commands, ["EXEC"]])[-1], list):
                    self._acknowledged_names.add(name)

    def read_history(self, cluster: Cluster) -> State:
        """Fails if `cluster` lacks an acknowledged transaction."""
        history = read_state(cluster, self._keys)
        names = {write.transaction for writes in history.values() for write in writes}
        assert self._acknowledged_names <= names
        return history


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
