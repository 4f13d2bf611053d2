"""Measures the longest checkout stall when the primary of a loaded shard is killed or paused."""

import argparse
import json
import os
import shlex
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)
from benchmarks.opening_minute import sum_terms


def measure_stall_ms(cluster: LocalCluster, fault: signal.Signals, rate: int) -> float:
    """Sends `fault` to the primary during a checked on-sale of `rate` operations/s."""
    command = [
        *(str(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench"), "onsale", "--json"),
        *("--seed", ",".join(f"{HOST}:{port}" for port in cluster.ports)),
        *("--rate", str(rate), "--warmup", "0.5", "--duration", "3"),
    ]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as generator:
        assert generator.stderr is not None
        startup_log = ""
        while "Starting the on-sale" not in startup_log:
            if not (line := generator.stderr.readline()):
                raise BenchmarkError(f"slotkv-bench exited before the on-sale\n{startup_log}")
            startup_log += line
        time.sleep(1.5)
        process_id = cluster.get_process_id(cluster.wait_for_primaries()[0])
        os.kill(process_id, fault)
        try:
            report, progress = generator.communicate()
        finally:
            if fault == signal.SIGSTOP:
                os.kill(process_id, signal.SIGCONT)
    if generator.returncode != 0:
        raise BenchmarkError(f"the on-sale exited with {generator.returncode}\n{progress}{report}")
    return float(json.loads(report)["longest_stall_ms"])


def count_false_elections(cluster: LocalCluster, rate: int, seconds: int) -> int:
    """Returns the terms that a checked on-sale without a fault adds to each member."""
    initial_term_sum = sum_terms(cluster)
    run_program(
        *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--quiet", "--seed", cluster.seed),
        *("--rate", rate, "--duration", seconds, "--keys", 1000),
    )
    return (sum_terms(cluster) - initial_term_sum) // NODES_PER_SHARD


@contextmanager
def run_cluster(options: argparse.Namespace) -> Iterator[LocalCluster]:
    ports = find_free_ports(options.base_port, shard_count=1)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(
            SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports, options.server_flags
        ) as cluster,
    ):
        yield cluster


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--rate", type=int, default=100_000, help="operations/s")
    parser.add_argument("--repeats", type=int, default=10, help="runs of each fault")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument(
        "--server-flags", type=shlex.split, default=[], help="such as ='--election-timeout-ms 150'"
    )
    parser.add_argument(
        "--false-election-seconds", type=int, help="instead, count elections without a fault"
    )
    options = parser.parse_args()
    if options.false_election_seconds:
        with run_cluster(options) as cluster:
            count = count_false_elections(cluster, options.rate, options.false_election_seconds)
        print(f"{count} elections in {options.false_election_seconds} s")
        return
    for fault in (signal.SIGKILL, signal.SIGSTOP):
        stalls_ms = []
        for _ in range(options.repeats):
            with run_cluster(options) as cluster:
                stalls_ms.append(measure_stall_ms(cluster, fault, options.rate))
        runs = " ".join(f"{stall_ms:.0f}" for stall_ms in sorted(stalls_ms))
        print(f"{fault.name}: median {statistics.median(stalls_ms):.0f} ms, runs: {runs}")


if __name__ == "__main__":
    run_script(main)
