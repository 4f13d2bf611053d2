"""Collective operations over one connection from each machine to the first client.

The connections carry only times and results, as JSON lines.
"""

import hmac
import json
import socket
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from benchmarks.clusters import BenchmarkError, wait_until
from benchmarks.multi_host.layout import Layout

JOIN_TIMEOUT_SECONDS = 120
RESULT_TIMEOUT_SECONDS = 900  # Covers the preload or the audit of the slowest client.
CLOCK_SAMPLE_COUNT = 20
RECEIVE_THREAD_COUNT = 16


class Channel:
    def __init__(self, connection: socket.socket) -> None:
        connection.settimeout(RESULT_TIMEOUT_SECONDS)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        # Keepalives detect a machine that lost power or was destroyed, within 100 s.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL):
            connection.setsockopt(socket.IPPROTO_TCP, option, 10)
        self._connection = connection
        self._reader = connection.makefile("rb")

    def send_value(self, value: object) -> None:
        self._connection.sendall(json.dumps(value).encode() + b"\n")

    def receive_value(self) -> Any:
        line = self._reader.readline()
        if not line.endswith(b"\n"):
            raise ConnectionError("another machine ended the command; see its output")
        return json.loads(line)


class MachineGroup:
    """All machines must call the same methods in the same order."""

    def __init__(self, layout: Layout, channels: dict[str, Channel]) -> None:
        self._layout = layout
        self._channels = channels

    def gather_values(self, value: object) -> dict[str, Any]:
        """Returns each reachable machine's value on the coordinator, and nothing elsewhere."""
        if not self._layout.is_coordinator:
            self._get_coordinator().send_value(value)
            return {}
        values = {self._layout.host: value}

        def receive_value(host: str) -> None:
            with suppress(OSError):
                values[host] = self._channels[host].receive_value()

        with ThreadPoolExecutor(RECEIVE_THREAD_COUNT) as executor:
            list(executor.map(receive_value, self._channels))
        return values

    def wait_for_all(self) -> float:
        """A barrier. Returns the coordinator's wall clock at its end."""
        hosts = self.gather_values(None)
        if self._layout.is_coordinator and (failed_hosts := self._channels.keys() - hosts):
            raise BenchmarkError(f"the command failed on {', '.join(sorted(failed_hosts))}")
        return self.wait_for_coordinator()

    def wait_for_coordinator(self) -> float:
        """Returns the coordinator's wall clock when it makes this call."""
        if not self._layout.is_coordinator:
            return float(self._get_coordinator().receive_value())
        call_time = time.time()
        for channel in self._channels.values():
            with suppress(OSError):  # gather_values omits that machine.
                channel.send_value(call_time)
        return call_time

    def measure_clock_offset(self) -> float:
        """Returns by how many seconds the coordinator's wall clock is ahead."""
        if self._layout.is_coordinator:
            for channel in self._channels.values():
                for _ in range(CLOCK_SAMPLE_COUNT):
                    channel.send_value(time.time())
                    channel.receive_value()
                channel.send_value(time.time())
            return 0
        channel = self._get_coordinator()
        channel.receive_value()
        samples = []
        for _ in range(CLOCK_SAMPLE_COUNT):
            send_time = time.time()
            channel.send_value(None)
            remote_time = float(channel.receive_value())
            round_trip = time.time() - send_time
            samples.append((round_trip, remote_time - send_time - round_trip / 2))
        return min(samples)[1]

    def _get_coordinator(self) -> Channel:
        return self._channels[self._layout.clients[0]]


def _accept_machines(layout: Layout, stack: ExitStack) -> dict[str, Channel]:
    channels: dict[str, Channel] = {}
    address = (layout.bind_address, layout.coordinator_port)
    with socket.create_server(address, backlog=len(layout.hosts)) as listener:
        listener.settimeout(JOIN_TIMEOUT_SECONDS)
        while missing_hosts := set(layout.hosts) - {layout.host, *channels}:
            try:
                channel = Channel(stack.enter_context(listener.accept()[0]))
            except TimeoutError:
                names = ", ".join(sorted(missing_hosts))
                raise BenchmarkError(f"the command did not start on {names}") from None
            host, password = channel.receive_value()
            if not hmac.compare_digest(password.encode(), layout.read_password().encode()):
                raise BenchmarkError(f"the --password-file of {host!r} differs")
            channels[host] = channel
    return channels


def _connect_to_coordinator(layout: Layout, stack: ExitStack) -> dict[str, Channel]:
    channels = {}
    coordinator = layout.clients[0]

    def try_connect() -> bool:
        with suppress(OSError):
            connection = socket.create_connection((coordinator, layout.coordinator_port), 10)
            channels[coordinator] = Channel(stack.enter_context(connection))
        return bool(channels)

    wait_until(try_connect, f"{coordinator} runs the command", JOIN_TIMEOUT_SECONDS, interval=0.5)
    channels[coordinator].send_value([layout.host, layout.read_password()])
    return channels


@contextmanager
def join_machines(layout: Layout) -> Iterator[MachineGroup]:
    with ExitStack() as stack:
        connect = _accept_machines if layout.is_coordinator else _connect_to_coordinator
        yield MachineGroup(layout, connect(layout, stack))
