"""Measures import and migration rates beside the sequential write limit of the disk.

Run it as `python3 -m benchmarks.measure_transfers`. The three nodes of a shard
share one disk, so an import can reach at most a third of that limit.
"""

import argparse
import mmap
import os
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from benchmarks import stalls
from benchmarks.clusters import (
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
)
from checker.resp import Client

DISK_WRITE_BYTES = 8 * 2**20
DISK_FILE_BYTES = 512 * 2**20


def write_synced_file(path: Path) -> None:
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT | os.O_DSYNC)
    with open(descriptor, "wb", buffering=0) as file, mmap.mmap(-1, DISK_WRITE_BYTES) as block:
        block.write(b"v" * DISK_WRITE_BYTES)
        while file.tell() < DISK_FILE_BYTES:
            file.write(block)


def measure_disk_rate(directory: Path) -> float:
    """Returns the bytes/s of one synced writer for each node, in the faster of two passes."""
    paths = [directory / f"disk-{index}" for index in range(NODES_PER_SHARD)]
    rates = []
    for name in ("appending", "overwriting"):
        start_time = time.monotonic()
        with ThreadPoolExecutor(len(paths)) as executor:
            list(executor.map(write_synced_file, paths))
        rates.append(len(paths) * DISK_FILE_BYTES / (time.monotonic() - start_time))
        print(f"disk, {name}: {rates[-1] / 1e6:,.0f} MB/s")
    return max(rates)


@dataclass(frozen=True)
class RateMeter:
    cluster: LocalCluster
    disk_rate: float

    def count_written_bytes(self) -> int:
        return sum(
            int(Path(f"/proc/{process_id}/io").read_text().split("wchar:")[1].split()[0])
            for process_id in self.cluster.list_all_process_ids()
        )

    @contextmanager
    def measure_rate(self, name: str, key_count: int, value_bytes: int) -> Iterator[None]:
        start_bytes, start_time = self.count_written_bytes(), time.monotonic()
        yield
        key_rate = key_count / (time.monotonic() - start_time)
        byte_rate = key_rate * value_bytes
        node_bytes = (self.count_written_bytes() - start_bytes) / NODES_PER_SHARD
        print(
            f"{name}, {value_bytes} B: {key_rate:,.0f} keys/s, {byte_rate / 1e6:.0f} MB/s, "
            f"{NODES_PER_SHARD * byte_rate / self.disk_rate:.0%} of the disk limit, "
            f"{node_bytes / key_count:,.0f} B written per key and node",
            flush=True,
        )

    def import_keys(self, primary: Client, job_id: str, key_count: int, value_bytes: int) -> None:
        commands = stalls.generate_set_commands(job_id, key_count, value_bytes)
        requests = stalls.encode_import(job_id, commands)
        with self.measure_rate(f"import, {job_id}", key_count, value_bytes):
            stalls.run_pipeline(primary, requests, key_count + 1)
            primary.execute("WAIT", NODES_PER_SHARD - 1, 0)
        primary.execute("IMPORT", "COMMIT", job_id, key_count)


def measure_large_values(meter: RateMeter, primaries: list[Client], key_count: int) -> None:
    meter.import_keys(primaries[0], "large", key_count, 1000)


def measure_small_values(meter: RateMeter, primaries: list[Client], key_count: int) -> None:
    first, second = primaries
    for job_id in ("empty", "populated"):
        meter.import_keys(first, job_id, key_count, 100)
    for source, target in ((first, second), (second, first)):
        with meter.measure_rate("migration", 2 * key_count, 100):
            stalls.migrate_slots(source, target)
    if (stored_count := first.execute("DBSIZE")) != 2 * key_count:
        raise BenchmarkError(f"the shard has {stored_count} keys, expected {2 * key_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000, help="keys of each import")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    parser.add_argument("server_flags", nargs="*", help="passed to each server, after --")
    options = parser.parse_args()
    flags = ["--maxmemory", "8gb", "--import-budget", "2gb", *options.server_flags]
    with tempfile.TemporaryDirectory() as directory:
        disk_rate = measure_disk_rate(Path(directory))
        for measure_values in (measure_large_values, measure_small_values):
            data_directory = Path(directory, measure_values.__name__)
            ports = find_free_ports(options.base_port, shard_count=2)
            with (
                run_slotkv_cluster(options.programs, data_directory, ports, flags) as cluster,
                Client(cluster.seed) as seed,
            ):
                ranges = sorted(seed.execute("CLUSTER", "SLOTS"))
                primaries = [Client("{}:{}".format(*row[2]), timeout=120) for row in ranges]
                measure_values(RateMeter(cluster, disk_rate), primaries, options.keys)


if __name__ == "__main__":
    run_script(main)
