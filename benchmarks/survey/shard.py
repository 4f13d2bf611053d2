"""One running shard of any system, and the measurements that the survey takes on it."""

import csv
import math
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from pathlib import Path

from benchmarks.clusters import HOST, BenchmarkError, LocalCluster, run_program, wait_until
from benchmarks.proxies import run_proxies
from checker.resp import Client, Reply, ReplyError

RANDOM = "__rand_int__"  # valkey-benchmark replaces it with 12 digits.
KEY = f"key:{RANDOM}"


@dataclass(frozen=True)
class Sample:
    """A lower `value` is better. It is infinite if the request failed."""

    case: str
    unit: str
    value: float


@dataclass(frozen=True)
class Load:
    """Each connection repeatedly sends `depth` copies of `commands`, and reads their replies."""

    name: str
    commands: str  # In the syntax of valkey-benchmark.
    is_write: bool = False
    count: int = 160_000  # Copies of `commands` in all.
    depth: int = 64
    connection_count: int = 16
    random_range: int | None = None  # Default: the shard's key count.
    value_bytes: int = 16


def count_commands(sequence: str) -> int:
    """Counts the commands of a sequence such as "MULTI ; 3 GET key ; EXEC"."""
    first_words = [command.split()[0] for command in sequence.split(";")]
    return sum(int(word) if word.isdigit() else 1 for word in first_words)


def execute_command(port: int, command: str) -> Reply:
    """Returns the reply, which is a ReplyError also if the node does not accept the connection."""
    try:
        with Client(f"{HOST}:{port}", timeout=120) as client:
            return client.try_execute(*command.split())
    except ConnectionError as error:
        return ReplyError(f"CONNECTION {error}")


@dataclass
class Shard:
    cluster: LocalCluster
    directory: Path
    is_peer: bool
    key_count: int
    generator: list[str]  # The command line that starts valkey-benchmark.
    cleanup: ExitStack  # Ends restarted nodes before the cluster stops.
    program_directory: Path
    proxy_process_ids: list[int] = field(default_factory=list)

    def find_primary(self) -> int:
        return self.cluster.wait_for_primaries()[0]

    def find_replica(self) -> int:
        return max(set(self.cluster.ports) - {self.find_primary()})

    def read_cpu_seconds(self) -> float:
        """Returns the user and kernel time of all threads of all nodes, agents and proxies."""
        return 1e-9 * sum(
            int(path.read_text().split()[0])
            for process_id in self.cluster.list_all_process_ids() + self.proxy_process_ids
            for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")
        )

    def wait_for_replicas(self) -> None:
        """Returns once both replicas have applied all earlier writes."""
        with Client(f"{HOST}:{self.find_primary()}", timeout=120) as client:
            client.execute_pipeline([["SET", "marker", 1], ["WAIT", 2, 0]])
        for port in self.cluster.ports:
            execute_command(port, "DBSIZE")

    def wait_until_idle(self) -> None:
        """Lets a checkpoint end, so that it counts toward the case that caused it."""

        def is_idle() -> bool:
            start_cpu_seconds = self.read_cpu_seconds()
            time.sleep(0.05)
            return self.read_cpu_seconds() - start_cpu_seconds < 0.002

        wait_until(is_idle, "the nodes are idle")

    def run_generator(self, port: int, flags: str) -> dict[str, str]:
        """Returns the CSV row of valkey-benchmark, which fails at the first error reply."""
        output = run_program(*self.generator, "-p", port, "--csv", *flags.split())
        return next(csv.DictReader(output.splitlines()))

    def run_sequentially(self, command: str, count: int) -> float:
        """Runs `command` with each number below `count`. Returns the elapsed seconds."""
        start_time = time.monotonic()
        flags = f"--sequential -r {count} -n {count} -c 4 -P 250 -d 16 {command}"
        self.run_generator(self.find_primary(), flags)
        self.wait_for_replicas()
        return time.monotonic() - start_time

    def measure_load(self, load: Load, port: int | None = None) -> Iterator[Sample]:
        """Yields the elapsed time and the CPU time of all nodes for each copy of the commands."""
        sequence = " ; ".join([load.commands] * load.depth)
        if load.is_write and self.is_peer:
            sequence += " ; WAIT 1 0"
        request_count = count_commands(sequence) * load.count // load.depth
        flags = f"-c {load.connection_count} -r {load.random_range or self.key_count}"
        flags += f" -d {load.value_bytes} -- {sequence}"
        is_bulk = load.is_write and load.value_bytes >= 1024
        for sample in self.measure_requests(load.name, flags, request_count, port, is_bulk):
            yield Sample(sample.case, sample.unit, sample.value * request_count / load.count)

    def measure_requests(
        self,
        case: str,
        flags: str,
        request_count: int,
        port: int | None = None,
        is_bulk: bool = False,
    ) -> Iterator[Sample]:
        """Yields the elapsed time and the CPU time of all nodes for each request."""
        port = port or self.find_primary()
        start_cpu_seconds = self.read_cpu_seconds()
        row = self.run_generator(port, f"-n {request_count} {flags}")
        self.wait_for_replicas()
        if is_bulk:
            self.wait_until_idle()
        cpu_seconds = self.read_cpu_seconds() - start_cpu_seconds
        yield Sample(case, "µs", 1e6 / float(row["rps"]))
        yield Sample(case, "CPU µs", 1e6 * cpu_seconds / request_count)

    def start_background_load(self, flags: str, port: int | None = None) -> subprocess.Popen[bytes]:
        command = [*self.generator, "-p", str(port or self.find_primary()), *flags.split()]
        return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def measure_command(case: str, port: int, command: str) -> Sample:
    """Measures the time to the first byte of the reply, which excludes the client's parsing."""
    with Client(f"{HOST}:{port}", timeout=120) as client:
        start_time = time.monotonic()
        client.send_commands([command.split()])
        reply_prefix = client.socket.recv(256)
        elapsed_ms = 1000 * (time.monotonic() - start_time)
    if not reply_prefix:
        raise BenchmarkError(f"port {port} closed the connection after '{command}'")
    if reply_prefix.startswith(b"-"):
        print(f"'{command}' failed after {elapsed_ms:.0f} ms: {reply_prefix!r}", file=sys.stderr)
        return Sample(case, "ms", math.inf)
    return Sample(case, "ms", elapsed_ms)


def measure_direct_and_proxied(
    shard: Shard, measure_cases: Callable[[Shard, int, str], Iterator[Sample]]
) -> Iterator[Sample]:
    """Calls `measure_cases` with a port and its label. A peer has no proxy, so it runs twice."""
    yield from measure_cases(shard, shard.find_primary(), "Direct")
    if shard.is_peer:
        yield from measure_cases(shard, shard.find_primary(), "Proxied")
        return
    # The proxy shares the core of a replica, and its CPU time counts.
    cores = os.sched_getaffinity(shard.cluster.get_process_id(shard.find_replica()))
    with run_proxies(shard.program_directory, shard.cluster, 1, cores) as [proxy]:
        port = int(proxy.address.rpartition(":")[2])
        yield from measure_cases(
            replace(shard, proxy_process_ids=[proxy.process_id]), port, "Proxied"
        )
