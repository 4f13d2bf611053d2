"""Import sources that connect, send and disconnect at random, and never commit."""

import contextlib
import itertools
import random
import socket
import time

from harness import Node, encode_command, make_key
from harness.ports import HOST

VALUE = "x" * 4096
COMMANDS_PER_CONNECTION = 16
CONNECTIONS_PER_JOB = 250
# This share of the connections stops in the middle of a request and stays open and silent, as does
# the half-open connection of a source machine that has lost power.
HALF_OPEN_SHARE = 0.1


class FlappingSources:
    def __init__(self, node: Node, slots: range, connection_count: int, random_seed: int) -> None:
        self.offered_bytes = 0
        self.refusal_count = 0
        self._node = node
        self._slots = slots
        self._generator = random.Random(random_seed)
        self._source_numbers = itertools.count()
        half_open_count = int(connection_count * HALF_OPEN_SHARE)
        self._half_open_sockets = [
            self._open_source(is_truncated=True) for _ in range(half_open_count)
        ]
        self._flapping_sockets = [
            self._open_source(is_truncated=False) for _ in range(connection_count - half_open_count)
        ]

    def flap_connections(self, duration_seconds: float, rate: float) -> None:
        """Replaces `rate` random connections per second."""
        start_time = time.monotonic()
        for index in range(int(duration_seconds * rate)):
            time.sleep(max(0, start_time + index / rate - time.monotonic()))
            is_half_open = self._generator.random() < 0.01
            sockets = self._half_open_sockets if is_half_open else self._flapping_sockets
            self._close_source(sockets.pop(self._generator.randrange(len(sockets))))
            sockets.append(self._open_source(is_half_open or self._generator.random() < 0.3))

    def close_flapping_connections(self) -> None:
        while self._flapping_sockets:
            self._close_source(self._flapping_sockets.pop())

    def close(self) -> None:
        for connection in self._flapping_sockets + self._half_open_sockets:
            connection.close()

    def _open_source(self, is_truncated: bool) -> socket.socket:
        requests = self._encode_requests(next(self._source_numbers))
        if is_truncated:
            requests = requests[: self._generator.randrange(1, len(requests))]
        connection = socket.create_connection((HOST, self._node.port), timeout=30)
        connection.setblocking(False)
        self.offered_bytes += connection.send(requests)
        return connection

    def _encode_requests(self, source_number: int) -> bytes:
        job_id = f"flapping-{source_number // CONNECTIONS_PER_JOB}"
        requests = encode_command(
            ["IMPORT", "BEGIN", job_id, "SLOTSRANGE", self._slots[0], self._slots[-1]]
        )
        for sequence in range(1, COMMANDS_PER_CONNECTION + 1):
            key = make_key(
                self._generator.choice(self._slots), f"staged:{source_number}:{sequence}"
            )
            requests += encode_command(
                ["IMPORT", "APPLY", job_id, source_number, sequence, "SET", key, VALUE]
            )
        return requests

    def _close_source(self, connection: socket.socket) -> None:
        # Closing with unread replies sends RST instead of FIN.
        with connection, contextlib.suppress(OSError):
            if self._generator.random() < 0.5:
                self.refusal_count += connection.recv(65536).count(b"-IMPORTFULL")
