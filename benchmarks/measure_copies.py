"""Times checkpoints, backups, snapshots and migrations beside heavy writers.

Run it as `python3 -m benchmarks.measure_copies`. One slot holds a million strings and a sorted set
of a million members. A probe writes small values to the same shard, one at a time.
"""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from benchmarks import stalls
from benchmarks.clusters import (
    DEDICATED_SERVER_COUNT,
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
    wait_until,
)
from checker.resp import Client, Command, encode_command
from checker.slots import make_key

KEY_COUNT = 1_000_000
MEMBER_COUNTS = {"small": 20_000, "medium": 300_000, "large": 1_000_000}
SMALL, MEDIUM, LARGE, RESULT = (make_key(0, name) for name in (*MEMBER_COUNTS, "result"))
UNMOVED_SLOT = 8000
FOREIGN = make_key(UNMOVED_SLOT, "foreign")
# For each client, the transaction that it repeats.
LOADS: dict[str, list[list[Command]]] = {
    "idle": [],
    "zunionstore-20000": [[["ZUNIONSTORE", RESULT, 1, SMALL]]] * 4,
    "zunionstore-300000": [[["ZUNIONSTORE", RESULT, 1, MEDIUM]]] * 2,
    "copy": [[["COPY", LARGE, RESULT, "REPLACE"]]],
    "set-1mb": [[["SET", RESULT, "v" * 2**20]]] * 8,
    "rename": [[["RENAME", LARGE, RESULT], ["RENAME", RESULT, LARGE]]],
    "rename-across-slots": [[["RENAME", LARGE, FOREIGN], ["RENAME", FOREIGN, LARGE]]],
}


@contextmanager
def repeat_transactions(port: int, load: Sequence[list[Command]]) -> Iterator[list[float]]:
    """Yields the growing list of their latencies."""
    is_finished = threading.Event()
    latencies: list[float] = []

    def repeat_transaction(commands: list[Command]) -> None:
        with Client(f"{HOST}:{port}", timeout=120) as client:
            while not is_finished.wait(0.002):
                start_time = time.monotonic()
                client.execute_transaction(*commands)
                latencies.append(time.monotonic() - start_time)

    with ThreadPoolExecutor(len(load) + 1) as executor:
        futures = [executor.submit(repeat_transaction, commands) for commands in load]
        try:
            yield latencies
        finally:
            is_finished.set()
        for future in futures:
            future.result()


@dataclass(frozen=True)
class CopyBenchmark:
    programs: Path
    directory: Path
    cluster: LocalCluster
    source_ports: list[int]  # The primary comes first.
    source: Client
    target: Client

    def write_data(self) -> None:
        commands = (["SET", make_key(0, index), "v" * 20] for index in range(KEY_COUNT))
        stalls.run_pipeline(self.source, b"".join(map(encode_command, commands)), KEY_COUNT)
        for name, count in MEMBER_COUNTS.items():
            for start in range(0, count, 10_000):
                indexes = range(start, start + 10_000)
                members = (text for index in indexes for text in (str(index), f"member:{index}"))
                self.source.execute("ZADD", make_key(0, name), *members)

    def write_checkpoint(self) -> None:
        stalls.write_checkpoint(self.source)

    def write_replica_checkpoint(self) -> None:
        with Client(f"{HOST}:{self.source_ports[1]}", timeout=120) as replica:
            stalls.write_checkpoint(replica)

    def write_backup(self) -> None:
        with tempfile.TemporaryDirectory(dir=self.directory) as directory:
            flags = ["--seed", self.cluster.seed, "--dir", directory]
            run_program(self.programs / "slotkv", "backup", *flags)

    def replace_replica_disk(self) -> None:
        directory = self.directory / str(self.source_ports[2])

        def count_snapshots() -> int:
            return (directory / "slotkv.log").read_text().count("installed a snapshot")

        old_count = count_snapshots()
        os.kill(int((directory / "slotkv.pid").read_text()), signal.SIGKILL)
        time.sleep(0.2)
        shutil.rmtree(directory / "data")
        with (directory / "slotkv.log").open("a") as log:
            flags = ["--config", str(directory / "slotkv.conf")]
            subprocess.Popen([self.programs / "slotkv-server", *flags], cwd=directory, stderr=log)
        wait_until(lambda: count_snapshots() > old_count, "the snapshot is installed")

    def migrate_slots(self) -> None:
        stalls.migrate_slots(self.source, self.target)

    def time_copy(self, run_copy: Callable[[], None]) -> str:
        probe: list[Command] = [["SET", make_key(UNMOVED_SLOT, "probe"), "value"]]
        with repeat_transactions(self.source_ports[0], [probe]) as latencies:
            start_time = time.monotonic()
            try:
                run_copy()
            except BenchmarkError as error:
                return str(error)
            duration = time.monotonic() - start_time
        return f"{duration:.2f} s ({sorted(latencies)[len(latencies) // 2] * 1000:.1f} ms)"

    def measure_load(self, name: str) -> None:
        copies = [
            self.write_checkpoint,
            self.write_replica_checkpoint,
            self.write_backup,
            self.replace_replica_disk,
            self.migrate_slots,
        ]
        with repeat_transactions(self.source_ports[0], LOADS[name]):
            time.sleep(1)
            print(f"| {name} |", " | ".join(map(self.time_copy, copies)), "|", flush=True)
        self.target.execute("DEL", RESULT)
        stalls.migrate_slots(self.target, self.source)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=list(LOADS))
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    options = parser.parse_args()
    with ExitStack() as resources:
        directory = Path(resources.enter_context(tempfile.TemporaryDirectory()))
        ports = find_free_ports(options.base_port, shard_count=2)
        cluster = resources.enter_context(
            run_slotkv_cluster(
                options.programs, directory, ports, server_count=DEDICATED_SERVER_COUNT
            )
        )
        ranges = sorted(resources.enter_context(Client(cluster.seed)).execute("CLUSTER", "SLOTS"))
        source, target = (Client("{}:{}".format(*row[2]), timeout=120) for row in ranges)
        source_ports = [node[1] for node in ranges[0][2:]]
        benchmark = CopyBenchmark(
            options.programs.absolute(), directory, cluster, source_ports, source, target
        )
        benchmark.write_data()
        print("Duration (median latency of the probe)")
        print("| Load | Checkpoint | On a replica | Backup | Snapshot | Migration |")
        for name in options.loads:
            benchmark.measure_load(name)


if __name__ == "__main__":
    run_script(main)
