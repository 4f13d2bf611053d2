"""Steps, slews and freezes the clocks of a node, through clock_faults.cpp."""

import struct
import time
from dataclasses import dataclass

from harness.node import Node
from harness.programs import BUILD_DIRECTORY

# Leaves room for backward steps.
MONOTONIC_ORIGIN_NS = 24 * 3600 * 10**9


@dataclass(frozen=True)
class ClockFault:
    """A step of a clock, and its rate from then on."""

    step_seconds: float = 0
    rate: float = 1


NO_FAULT = ClockFault()


class NodeClocks:
    """Restarts `node` with controllable clocks. Their errors persist across further restarts."""

    def __init__(self, node: Node) -> None:
        self._path = node.directory / "clocks"
        self._start_time_ns = time.monotonic_ns()
        self._mappings = [(time.time_ns(), 1.0), (self._start_time_ns + MONOTONIC_ORIGIN_NS, 1.0)]
        self.inject_faults()
        libraries = node.environment.get("LD_PRELOAD", "").split()
        libraries.append(str(BUILD_DIRECTORY / "tests/harness/libclock_faults.so"))
        node.environment = node.environment | {
            "LD_PRELOAD": " ".join(libraries),
            "SLOTKV_CLOCK_FILE": str(self._path),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }
        node.restart()

    def inject_faults(self, wall: ClockFault = NO_FAULT, monotonic: ClockFault = NO_FAULT) -> None:
        elapsed_ns = time.monotonic_ns() - self._start_time_ns
        self._start_time_ns += elapsed_ns
        self._mappings = [
            (value_ns + int(elapsed_ns * rate + fault.step_seconds * 1e9), fault.rate)
            for (value_ns, rate), fault in zip(self._mappings, (wall, monotonic), strict=True)
        ]
        temporary_path = self._path.with_suffix(".tmp")
        temporary_path.write_bytes(
            b"".join(struct.pack("qqd", self._start_time_ns, *entry) for entry in self._mappings)
        )
        temporary_path.rename(self._path)
