"""Measures the RSS of a full node whose value size changes.

Each phase writes values of one size until the node is full, and then deletes 90% of them.
"""

import argparse
import tempfile
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
)
from checker.resp import Client, get_error_code


def fill_memory(primary: Client, prefix: str, value_bytes: int) -> list[str]:
    """Returns the written keys."""
    keys: list[str] = []
    value = "v" * value_bytes
    while True:
        batch = [f"{prefix}{len(keys) + index}" for index in range(1_000_000 // value_bytes)]
        arguments = [argument for key in batch for argument in (key, value)]
        if get_error_code(primary.try_execute("MSET", *arguments)):
            return keys
        keys += batch


def read_resident_bytes(address: str) -> int:
    with Client(address) as client:
        return int(client.get_info("memory")["used_memory_rss"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("--maxmemory", default="256mb", help="of each node")
    options = parser.parse_args()
    ports = find_free_ports(options.base_port, shard_count=1)
    flags = ["--maxmemory", options.maxmemory, "--import-budget", "16mb"]
    flags += ["--durability", "replicated"]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports, flags) as cluster,
        Client(f"{HOST}:{cluster.wait_for_primaries()[0]}") as primary,
    ):
        addresses = ["{}:{}".format(*node) for node in primary.execute("CLUSTER", "SLOTS")[0][2:]]
        for value_bytes in (500, 1500, 20_000, 3000):
            keys = fill_memory(primary, f"{{{value_bytes}}}", value_bytes)
            used_mib = int(primary.get_info("memory")["used_memory"]) >> 20
            resident_mib = [read_resident_bytes(address) >> 20 for address in addresses]
            print(f"{value_bytes} B: used {used_mib} MiB, RSS of the nodes {resident_mib} MiB")
            del keys[::10]
            for index in range(0, len(keys), 5000):
                primary.execute("DEL", *keys[index : index + 5000])


if __name__ == "__main__":
    run_script(main)
