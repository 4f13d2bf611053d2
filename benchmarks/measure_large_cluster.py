"""Runs the on-sale on many shards of one machine, and counts the elections under that contention.

journal/scale.md has the results.
"""

import argparse
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)
from checker.resp import Client

GENERATOR = SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench"
IMPORT_BYTES_PER_SHARD_SECOND = 600_000
IMPORT_CONNECTIONS_PER_SHARD = 17
IMPORT_JOBS_PER_SHARD = 4
MOVING_SLOTS_PER_SHARD = 2.5
ELECTION_CAUSE_PATTERN = re.compile("is silent|was reset|no quorum .*|the log writes fail, or lag")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_large_cluster",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--shards", type=int, default=120, help="number of shards")
    parser.add_argument("--shard-rate", type=int, default=12_500, help="operations/s per shard")
    parser.add_argument("--generators", type=int, default=6, help="processes and partitions")
    parser.add_argument("--preload-seconds", type=int, default=60, help="time for the preload")
    parser.add_argument("--duration", type=int, default=30, help="seconds to measure")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    parser.add_argument("flags", nargs="*", help="more flags for slotkv-bench onsale, after --")
    return parser.parse_args()


def sum_terms(cluster: LocalCluster) -> int:
    """Returns the sum of all shards' Raft terms, which each election raises."""
    with Client(f"{HOST}:{cluster.ports[0]}") as client:
        rows = [line.split() for line in client.execute("CLUSTER", "NODES").splitlines()]
    return sum(int(row[6]) for row in rows if "master" in row[2])


def print_log_summary(directory: Path) -> None:
    """Prints the event loop delays and the causes of elections that the nodes have logged."""
    text = "".join(path.read_text() for path in directory.glob("*/slotkv.log"))
    delays_ms = [int(delay) for delay in re.findall(r"event loop was delayed by (\d+) ms", text)]
    print(f"  Event loop delays  {len(delays_ms)}, the longest {max(delays_ms, default=0)} ms")
    for cause, count in Counter(ELECTION_CAUSE_PATTERN.findall(text)).most_common():
        print(f"  Warnings           {count} with '{cause}'")


def list_generator_flags(options: argparse.Namespace, cluster: LocalCluster) -> list[str]:
    shard_import_bytes = IMPORT_BYTES_PER_SHARD_SECOND * options.duration
    settings = {
        "seed": cluster.seed,
        "rate": options.shard_rate * options.shards,
        "duration": options.duration,
        "migrate-slots": round(MOVING_SLOTS_PER_SHARD * options.shards),
        "migration-pause-ms": options.duration * 1000,
        "import-bytes": shard_import_bytes * options.shards,
        "import-job-bytes": shard_import_bytes // IMPORT_JOBS_PER_SHARD,
        "import-connections": IMPORT_CONNECTIONS_PER_SHARD * options.shards,
        "threads": 1,
        "process-count": options.generators,
        "partitions": options.generators,
        "start-at": int(time.time()) + options.preload_seconds,
    }
    return [*(f"--{name}={value}" for name, value in settings.items()), *options.flags]


def run_onsale(options: argparse.Namespace) -> None:
    ports = find_free_ports(options.base_port, options.shards)
    with (
        tempfile.TemporaryDirectory(prefix="slotkv-large-") as directory,
        run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports) as cluster,
        ThreadPoolExecutor(options.generators) as executor,
    ):
        initial_term_sum = sum_terms(cluster)
        flags = list_generator_flags(options, cluster)

        def run_generator(index: int) -> Path:
            report = run_program(GENERATOR, "onsale", "--json", "--process-index", index, *flags)
            path = Path(directory, f"report-{index}.json")
            path.write_text(report)
            return path

        paths = executor.map(run_generator, range(options.generators))
        print(run_program(GENERATOR, "merge", *paths), end="")
        print(f"  Elections          {sum_terms(cluster) - initial_term_sum}")
        print_log_summary(Path(directory))


if __name__ == "__main__":
    run_script(lambda: run_onsale(parse_options()))
