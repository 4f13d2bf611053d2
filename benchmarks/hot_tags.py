"""Puts 80% of a checked, closed-loop on-sale on three hash tags, and times their separation.

All shards start on one server of each of three hosts, and no operator acts. The agents start a
server only for an idle core, so the nine members of the tags need at least nine server cores.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
)
from benchmarks.options import parse_cores
from checker.resp import Client, ReplyError

PRELOAD_SECONDS = 3
POLL_SECONDS = 0.1


def fetch_member_ports(cluster: LocalCluster, slots: list[int]) -> list[list[int]] | None:
    """Returns the serving members of each of `slots`, with the primary first."""
    for port in reversed(cluster.ports):
        try:
            with Client(f"{HOST}:{port}") as client:
                ranges = client.execute("CLUSTER", "SLOTS")
        except (OSError, ReplyError):  # The node is moving.
            continue
        return [
            [int(node[1]) for node in nodes]
            for slot in slots
            for first, last, *nodes in ranges
            if first <= slot <= last
        ]
    return None


def describe_placement(directory: Path, member_ports: list[list[int]]) -> str | None:
    try:
        servers = {
            int(path.parent.name): path.read_text() for path in directory.glob("*/slotkv.pid")
        }
    except FileNotFoundError:
        return None
    member_counts = Counter(servers.get(port) for port in set().union(*member_ports))
    primary_ports = {ports[0] for ports in member_ports}
    isolated_count = sum(member_counts[servers.get(port)] == 1 for port in primary_ports)
    return (
        f"the tags are on {len(primary_ports)} shards, whose members are on"
        f" {len(member_counts.keys() - {None})} servers; {isolated_count} primaries share theirs"
        " with no other member"
    )


def measure_separation(options: argparse.Namespace) -> None:
    ports = find_free_ports(options.base_port, options.shards)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports) as cluster,
    ):
        start_time = time.time() + PRELOAD_SECONDS
        command = [
            *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
            *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
            *("--seed", cluster.seed, "--threads", len(options.generator_cores)),
            *("--hot-slots", ",".join(map(str, options.hot_slots)), "--keys", options.keys),
            *("--concurrency", options.concurrency, "--warmup", 0),
            *("--start-at", start_time, "--duration", options.duration),
        ]
        with (
            tempfile.TemporaryFile("w+") as output,
            subprocess.Popen(list(map(str, command)), stdout=output) as generator,
        ):
            last_placement = None
            while generator.poll() is None:
                time.sleep(POLL_SECONDS)
                member_ports = fetch_member_ports(cluster, options.hot_slots)
                placement = member_ports and describe_placement(Path(directory), member_ports)
                if placement and placement != last_placement:
                    print(f"{max(time.time() - start_time, 0):5.1f} s: {placement}", flush=True)
                    last_placement = placement
            output.seek(0)
            text = output.read()
        if generator.returncode != 0:
            raise BenchmarkError(f"the on-sale exited with {generator.returncode}\n{text}")
        logs = "".join(path.read_text() for path in Path(directory).glob("*/slotkv.log"))
    report = json.loads(text)
    rates = " ".join(f"{interval['operations'] / 1000:.0f}" for interval in report["timeline"])
    totals = report["totals"]
    print(f"thousand operations in each second: {rates}")
    print(
        f"{logs.count('migrating hot slots')} migrations, longest stall"
        f" {report['longest_stall_ms']:.0f} ms, {totals['failed_operations']} failed and"
        f" {totals['unknown_operations']} unknown operations"
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--server-cores", type=parse_cores, required=True, help="such as 0-11, for all servers")
    add("--generator-cores", type=parse_cores, required=True, help="one thread runs on each")
    add("--hot-slots", type=parse_cores, default=[0, 1, 2], help="0,3000,6000 are on three shards")
    add("--shards", type=int, default=6)
    add("--keys", type=int, default=100_000, help="preloaded keys of the cluster")
    add("--concurrency", type=int, default=16_000, help="operations in progress")
    add("--duration", type=int, default=20, help="seconds of load")
    add("--runs", type=int, default=3)
    add("--base-port", type=int, default=7000, help="lowest client port")
    options = parser.parse_args()
    os.sched_setaffinity(0, options.server_cores)  # The agents inherit it.
    for _ in range(options.runs):
        measure_separation(options)


if __name__ == "__main__":
    run_script(main)
