"""Runs `slotkv backup --follow`, and reads the status of its directory."""

import json
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.datasets import Contents, read_cluster_contents
from harness.imports import run_import
from harness.programs import get_program, run_program
from harness.waiting import wait_until

# Exceeds the error of a shard clock, so that a write and a restore time have a known order.
CLOCK_TOLERANCE = Decimal("0.5")


def read_wall_time() -> Decimal:
    return Decimal(time.time_ns() // 1_000_000) / 1000


class FeedConsumer:
    """A subcommand that follows `cluster` in the background, and keeps its state in `directory`."""

    def __init__(
        self,
        subcommand: list[str],
        cluster: Cluster,
        directory: Path,
        *flags: object,
        program: Path | None = None,
    ) -> None:
        self._program = program or get_program("slotkv")
        self._subcommand = subcommand
        self.directory = directory
        self._cluster = cluster
        self.flags = flags
        self._output_path = directory.with_suffix(".log")
        self.start()

    def start(self) -> None:
        command = [self._program, *self._subcommand, "--dir", self.directory]
        command += ["--seed", self._cluster.get_seed().address, *self.flags]
        with self._output_path.open("ab") as output:
            self.process = subprocess.Popen(list(map(str, command)), stdout=output, stderr=output)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    @contextmanager
    def pause_process(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)

    def terminate(self) -> None:
        self.process.send_signal(signal.SIGTERM)
        assert self.process.wait() == 0, self.read_output()

    def close(self) -> None:
        self.kill()
        print(self.read_output())

    def read_output(self) -> str:
        return self._output_path.read_text()


class Follower(FeedConsumer):
    """Times are Unix seconds."""

    def __init__(
        self, cluster: Cluster, directory: Path, *flags: object, program: Path | None = None
    ) -> None:
        super().__init__(["backup", "--follow"], cluster, directory, *flags, program=program)

    def run_status(self, *flags: object) -> subprocess.CompletedProcess[str]:
        return run_program("slotkv", "backup-status", "--dir", self.directory, *flags, check=False)

    def get_status(self) -> dict[str, Any]:
        return dict(json.loads(self.run_status("--json").stdout or '{"ranges": []}'))

    def list_ranges(self) -> list[tuple[Decimal, Decimal]]:
        ranges = self.get_status()["ranges"]
        return [(Decimal(times["start"]), Decimal(times["end"])) for times in ranges]

    def wait_until_current(self) -> Decimal:
        """Returns a restorable time after all earlier writes."""

        def find_range_after(min_time: Decimal) -> Decimal | None:
            assert self.process.poll() is None, self.read_output()
            return next((end for _, end in self.list_ranges()[-1:] if end >= min_time), None)

        min_time = read_wall_time() + CLOCK_TOLERANCE
        return wait_until(lambda: find_range_after(min_time), "the backup is current")


def flush_cluster(cluster: Cluster) -> None:
    for shard in cluster.shards:
        shard.wait_for_primary().execute("FLUSHALL")


def restore_contents(target: Cluster, follower: Follower, *flags: object) -> Contents:
    flush_cluster(target)
    run_import(target, follower.directory, *flags)
    return read_cluster_contents(target)


def restore_values(target: Cluster, follower: Follower, *flags: object) -> dict[str, object]:
    return {key: value for key, (_, value, _) in restore_contents(target, follower, *flags).items()}


def record_restore_time(follower: Follower) -> Decimal:
    """Returns a restorable time after all earlier writes and before all later ones."""
    restore_time = follower.wait_until_current()
    wait_until(lambda: read_wall_time() > restore_time + CLOCK_TOLERANCE, "the time has passed")
    return restore_time
