"""Measures how long writes stop when a primary is killed while one replica needs a snapshot."""

import argparse
import os
import signal
import tempfile
import time
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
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
from checker.resp import Client, ReplyError

VALKEY_BENCHMARK = BUILD_DIRECTORY / "environments/valkey/bin/valkey-benchmark"


def try_write(client: Client) -> bool:
    try:
        client.execute("SET", "probe", "1")
    except ReplyError:
        return False
    return True


def measure_outage_seconds(cluster: LocalCluster, key_count: int, value_bytes: int) -> float:
    """Pauses one replica during `key_count` writes, and resumes it as the primary is killed."""
    primary_port = cluster.wait_for_primaries()[0]
    current_port, lagging_port = (port for port in cluster.ports if port != primary_port)
    os.kill(cluster.get_process_id(lagging_port), signal.SIGSTOP)
    try:
        run_program(
            *(VALKEY_BENCHMARK, "-h", HOST, "-p", primary_port, "-t", "set", "-c", 16, "-P", 200),
            *("-d", value_bytes, "-n", key_count, "-r", 2_000_000_000, "-q"),
        )
        with Client(f"{HOST}:{primary_port}") as client:
            expected_key_count = client.execute("DBSIZE") + 1
        start_time = time.monotonic()
        os.kill(cluster.get_process_id(primary_port), signal.SIGKILL)
    finally:
        os.kill(cluster.get_process_id(lagging_port), signal.SIGCONT)
    with Client(f"{HOST}:{current_port}") as client:
        wait_until(lambda: try_write(client), "a write succeeds", interval=0.005)
        outage_seconds = time.monotonic() - start_time
        if (actual_key_count := client.execute("DBSIZE")) != expected_key_count:
            raise BenchmarkError(f"DBSIZE is {actual_key_count}, expected {expected_key_count}")
    return outage_seconds


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--keys", type=int, default=1_100_000, help="writes of random keys")
    parser.add_argument("--value-bytes", type=int, default=1000, help="size of each value")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each build")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument(
        "--programs",
        type=Path,
        nargs="+",
        default=[SLOTKV_PROGRAM_DIRECTORY],
        help="directories of the builds, which alternate",
    )
    options = parser.parse_args()
    for program_directory in options.programs * options.repeats:
        ports = find_free_ports(options.base_port, shard_count=1)
        with (
            tempfile.TemporaryDirectory() as directory,
            run_slotkv_cluster(
                program_directory, Path(directory), ports, ["--maxmemory", "4gb"]
            ) as cluster,
        ):
            outage_seconds = measure_outage_seconds(cluster, options.keys, options.value_bytes)
        print(f"{program_directory}: {outage_seconds:.2f} s", flush=True)


if __name__ == "__main__":
    run_script(main)
