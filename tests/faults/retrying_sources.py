"""Import sources of one job that reconnect often, and resend whatever was not acknowledged."""

import contextlib
import itertools
import socket
import time
from dataclasses import dataclass

from harness import Node, encode_command, make_key
from harness.ports import HOST

JOB_ID = "retried"
COMMANDS_PER_CONNECTION = 3
LIST_ELEMENTS = ["v" * 1000] * 20
# Every LARGE_SOURCE_INTERVAL-th source sends requests that take several reads.
LARGE_VALUE = "v" * 200_000
LARGE_SOURCE_INTERVAL = 20


@dataclass
class Source:
    index: int
    acknowledged_count: int = 0
    connection: socket.socket | None = None
    begin_reply_count: int = 0


class RetryingSources:
    def __init__(self, node: Node, slots: range, source_count: int) -> None:
        self.refusal_count = 0
        self._node = node
        self._slots = slots
        self._begin_command: list[str | int] = [
            "IMPORT",
            "BEGIN",
            JOB_ID,
            "SLOTSRANGE",
            slots[0],
            slots[-1],
        ]
        self._sources = [Source(index) for index in range(source_count)]
        node.execute(*self._begin_command)

    def reconnect_sources(self, connection_count: int, rate: float) -> None:
        """Replaces the connection of each source in turn, up to `rate` times per second."""
        start_time = time.monotonic()
        for index, source in zip(range(connection_count), itertools.cycle(self._sources)):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            self._close_connection(source)
            self._open_connection(source)

    def close(self) -> None:
        for source in self._sources:
            self._close_connection(source)

    def _open_connection(self, source: Source) -> None:
        source.begin_reply_count = source.index // LARGE_SOURCE_INTERVAL % 2
        commands = [self._begin_command] * source.begin_reply_count
        for offset in range(1, COMMANDS_PER_CONNECTION + 1):
            sequence = source.acknowledged_count + offset
            slot = self._slots[source.index % len(self._slots)]
            key = make_key(slot, f"staged:{source.index}:{sequence}")
            is_large = source.index % LARGE_SOURCE_INTERVAL == 0
            write = ["SET", key, LARGE_VALUE] if is_large else ["RPUSH", key, *LIST_ELEMENTS]
            commands.append(["IMPORT", "APPLY", JOB_ID, source.index, sequence, *write])
        source.connection = socket.create_connection((HOST, self._node.port), timeout=30)
        source.connection.setblocking(False)
        with contextlib.suppress(OSError):
            source.connection.send(b"".join(map(encode_command, commands)))

    def _close_connection(self, source: Source) -> None:
        if source.connection is None:
            return
        # Without unread replies, closing sends FIN, which a paused reader does not see.
        with source.connection, contextlib.suppress(OSError):
            replies = source.connection.recv(65536).split(b"\r\n")
            self.refusal_count += sum(reply.startswith(b"-IMPORTFULL") for reply in replies)
            accepted = itertools.takewhile(b"+OK".__eq__, replies[source.begin_reply_count :])
            source.acknowledged_count += len(list(accepted))
        source.connection = None
