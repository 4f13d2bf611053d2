"""Times `slotkv cluster recover` after every shard of a local cluster has lost two members.

With --loss hosts, the lost members stay down, and the sole survivors serve reads. With --loss
disks, they restart empty, and the shards serve writes too. journal/recovery-plan.md has results.
"""

import argparse
import os
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.clusters import (
    DEDICATED_SERVER_COUNT,
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
    wait_until,
)
from checker.resp import Client, ReplyError

SETTLE_SECONDS = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_recovery",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--shards", type=int, default=120, help="number of shards")
    parser.add_argument("--keys", type=int, default=120_000, help="number of keys to load")
    parser.add_argument("--loss", choices=["hosts", "disks"], default="disks", help="what is lost")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY, help="directory")
    return parser.parse_args()


def count_keys(ports: list[int]) -> int | None:
    """Returns the sum of DBSIZE over `ports`, or None unless all of those nodes serve."""
    key_count = 0
    for port in ports:
        try:
            with Client(f"{HOST}:{port}") as client:
                key_count += int(client.execute("DBSIZE"))
        except (ConnectionError, ReplyError):
            return None
    return key_count


def kill_members(cluster: LocalCluster, ports: list[int]) -> list[list[str]]:
    """Kills the nodes at `ports`, and returns their command lines."""
    process_ids = [cluster.get_process_id(port) for port in ports]
    commands = [Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1] for pid in process_ids]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(SETTLE_SECONDS)
    return commands


def run_measurement(options: argparse.Namespace) -> None:
    ports = find_free_ports(options.base_port, options.shards)
    with ExitStack() as cleanup:
        directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="slotkv-")))
        cluster = cleanup.enter_context(
            run_slotkv_cluster(
                options.programs, directory, ports, server_count=DEDICATED_SERVER_COUNT
            )
        )
        flags = ["--seed", cluster.seed, "--keys", options.keys, "--warmup=0", "--duration=0"]
        run_program(options.programs / "slotkv-bench", "onsale", *flags)
        survivors = cluster.wait_for_primaries()
        expected_count = count_keys(survivors)
        lost_ports = [port for port in ports if port not in survivors]
        commands = kill_members(cluster, lost_ports)
        if options.loss == "disks":
            for port, command in zip(lost_ports, commands, strict=True):
                shutil.rmtree(directory / str(port) / "data")
                process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
                cleanup.callback(process.wait)
                cleanup.callback(process.kill)
            time.sleep(SETTLE_SECONDS)

        start_time = time.monotonic()
        seed = f"{HOST}:{survivors[0]}"
        run_program(options.programs / "slotkv", "cluster", "recover", "--seed", seed, "--fenced")
        command_seconds = time.monotonic() - start_time
        wait_until(lambda: count_keys(survivors) is not None, "all shards serve")
        serving_seconds = time.monotonic() - start_time
        if (key_count := count_keys(survivors)) != expected_count:
            raise BenchmarkError(f"key_count={key_count}, expected {expected_count}")
        print(
            f"{len(ports) // NODES_PER_SHARD} shards, lost {options.loss}: the command took "
            f"{command_seconds:.2f} s, and all had served a read after {serving_seconds:.2f} s"
        )


if __name__ == "__main__":
    run_script(lambda: run_measurement(parse_options()))
