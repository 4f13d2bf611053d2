"""The records of a history, and its file format: one JSON object per line.

The workload runs transactions on *registers*. A register is three keys with one hash tag: a version
counter, the ID of its last writer, and a hold that expires. Every write first reads all three and
then increments the version, so the replies reveal the order of the writes to each register.

Times are the recorder's wall clock, in seconds since the epoch.
"""

import json
import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TextIO

# "refused" promises that nothing was applied. "unknown" is an UNKNOWN reply, or no reply.
Outcome = Literal["ok", "refused", "unknown"]


@dataclass
class Access:
    """One register's part in an operation. The fields after `is_write` need the outcome "ok"."""

    register: str
    is_write: bool = False
    # The state before the write, if there is one.
    version: int = 0
    writer_id: str | None = None
    has_hold: bool = False
    # The deadline of the hold after the write. None if the write leaves no hold.
    new_deadline: float | None = None
    # Whether the write creates the hold, as opposed to renewing, keeping or releasing it.
    creates_hold: bool = False
    # The elements of the hash, set, sorted set and list before the write. Empty for an MGET.
    collections: list[list[str]] = field(default_factory=list)
    # The version that the connection read after it had watched the register.
    watched_version: int | None = None


@dataclass
class Operation:
    """One attempt at a command, a transaction or an import."""

    id: str
    start_time: float
    end_time: float
    accesses: list[Access]
    outcome: Outcome = "ok"
    error: str | None = None
    address: str = ""
    shard_id: str = ""
    # Identifies a READONLY connection, whose reads may be stale. None for other connections.
    replica_session: str | None = None
    # The registers whose holds KEYS, SCAN or RANDOMKEY returned before the operation's writes.
    listed_registers: list[str] = field(default_factory=list)
    is_listing_complete: bool = False
    # Whether only the first register is certain to be on the shard that the listing covers.
    may_span_shards: bool = False
    is_script: bool = False
    # A proxy does not name the shard, and orders a connection's reads only within each shard.
    is_proxied: bool = False
    # Whether the registers were on several shards in the recorder's slot map. Only for coverage.
    is_cross_shard: bool = False
    has_dependent_writes: bool = False

    def may_be_stale(self) -> bool:
        """Whether a lagging replica may have answered."""
        is_write = any(access.is_write for access in self.accesses)
        return self.replica_session is not None and not is_write


@dataclass
class SlotMove:
    """An interval during which slots may have moved to `target_shard_id`."""

    start_time: float
    end_time: float
    first_slot: int
    last_slot: int
    target_shard_id: str


@dataclass
class History:
    operations: list[Operation]  # Those of one connection are in the order in which they ran.
    moves: list[SlotMove] = field(default_factory=list)


@dataclass
class Violation:
    kind: str
    message: str
    operations: list[Operation]

    def __str__(self) -> str:
        return "\n  ".join([f"{self.kind}: {self.message}", *map(str, self.operations)])


class HistoryWriter:
    """Appends records to a file. Thread-safe."""

    def __init__(self, file: TextIO) -> None:
        self._file = file
        self._lock = threading.Lock()

    def write_record(self, record: Operation | SlotMove) -> None:
        line = json.dumps({"type": type(record).__name__, **vars(record)}, default=vars)
        with self._lock:
            self._file.write(line + "\n")


def read_history(paths: Iterable[Path]) -> History:
    """Merges the files of all recorders of one run. Raises ValueError for an invalid line."""
    history = History([])
    for path in paths:
        with path.open() as file:
            for line_number, line in enumerate(file, start=1):
                try:
                    if line.strip():
                        _parse_record(line, history)
                except (ValueError, KeyError, TypeError, AttributeError) as error:
                    raise ValueError(f"{path}:{line_number}: invalid record: {error}") from error
    return history


def _parse_record(line: str, history: History) -> None:
    fields = json.loads(line)
    if fields.pop("type") == SlotMove.__name__:
        history.moves.append(SlotMove(**fields))
    else:
        fields["accesses"] = [Access(**access) for access in fields["accesses"]]
        history.operations.append(Operation(**fields))
