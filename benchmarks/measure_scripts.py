"""Measures the server CPU time of a checkout script on one shard of slotkv, Valkey and Redis."""

import argparse
import os
import tempfile
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.systems import PEERS, list_peer_systems, list_slotkv_systems

ENVIRONMENT_DIRECTORY = BUILD_DIRECTORY / "environments"
TOOL_DIRECTORY = ENVIRONMENT_DIRECTORY / "valkey" / "bin"
# The script first creates its two holds, so that the checkout succeeds. It makes 14 calls.
SCRIPT = (
    "redis.call('SET', KEYS[4], ARGV[1], 'EX', 600)\n"
    "redis.call('SET', KEYS[6], ARGV[1], 'EX', 600)\n"
    + (BUILD_DIRECTORY.parent / "examples" / "checkout.lua").read_text()
)
KEYS = [
    "order:{e}:__rand_int__",
    "cart:{e}:__rand_int__",
    "sold-count:{e}",
    *["hold:{e}:__rand_int__", "sold:{e}:__rand_int__"] * 2,
]


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure_checkouts(cluster: LocalCluster, checkout_count: int) -> str:
    cli = [TOOL_DIRECTORY / "valkey-cli", "-p", cluster.ports[0]]
    digest = run_program(*cli, "SCRIPT", "LOAD", SCRIPT).strip()
    flags = ["-p", cluster.ports[0], "-n", checkout_count, "-r", 2 * 10**9, "-c", 32, "-P", 16]
    start_seconds = [read_cpu_seconds(process_id) for process_id in cluster.list_all_process_ids()]
    run_program(TOOL_DIRECTORY / "valkey-benchmark", *flags, "EVALSHA", digest, 7, *KEYS, "cart")
    costs_us = [
        (read_cpu_seconds(process_id) - start) * 1e6 / checkout_count
        for process_id, start in zip(cluster.list_all_process_ids(), start_seconds, strict=True)
    ]
    sold_share = int(run_program(*cli, "GET", "sold-count:{e}")) / (2 * checkout_count)
    return f"primary {costs_us[0]:5.1f} us, shard {sum(costs_us):5.1f} us, sold {sold_share:.1%}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkouts", type=int, default=200_000, help="for each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7000)
    parser.add_argument("--cores", type=int, nargs="+", help="cores to pin the nodes to")
    options = parser.parse_args()
    systems = list_slotkv_systems("slotkv", SLOTKV_PROGRAM_DIRECTORY, [])
    for peer in PEERS:
        systems += list_peer_systems(peer, ENVIRONMENT_DIRECTORY / peer / "bin")

    for system in systems * options.repeats:
        with (
            tempfile.TemporaryDirectory() as directory,
            system.run_cluster(Path(directory), find_free_ports(options.base_port, 1)) as cluster,
        ):
            if options.cores:
                cluster.pin_nodes(options.cores)
            print(f"{system.name:18} {measure_checkouts(cluster, options.checkouts)}", flush=True)


if __name__ == "__main__":
    run_script(main)
