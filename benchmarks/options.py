"""The command-line options that select the compared systems and their resources."""

import argparse
import os
import shlex
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
)
from benchmarks.systems import PEERS, System, list_peer_systems, list_slotkv_systems


def parse_cores(text: str) -> list[int]:
    """Parses a list such as "0-2,8"."""
    bounds = [item.split("-") for item in text.split(",")]
    return [core for item in bounds for core in range(int(item[0]), int(item[-1]) + 1)]


def add_system_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add(
        "--systems",
        nargs="+",
        default=["*"],
        metavar="PATTERN",
        help="{slotkv,valkey,redis,LABEL}-{fsync,replicated}, with wildcards",
    )
    add(
        "--variant",
        action="append",
        default=[],
        metavar="'LABEL=DIRECTORY [SERVER_FLAG...]'",
        help="adds the slotkv programs in DIRECTORY as systems; may be repeated",
    )
    add("--runs", type=int, default=3, help="repetitions of each configuration")
    add(
        "--servers",
        type=int,
        help="servers on each host of slotkv and its variants (default: the agent's choice)",
    )
    add("--server-cores", type=parse_cores, help="such as 0-2; each server is pinned to one")
    add("--generator-cores", type=parse_cores, help="such as 3-5; one thread runs on each")
    add("--base-port", type=int, default=7000, help="lowest port to use")
    add(
        "--peer-directory",
        type=Path,
        default=BUILD_DIRECTORY / "environments",
        help="contains valkey/bin and redis/bin",
    )
    add(
        "--output-directory",
        type=Path,
        default=BUILD_DIRECTORY / "benchmark",
        help="receives the results, and holds the servers' data during a run",
    )


def assign_cores(options: argparse.Namespace, node_count: int) -> None:
    """Fills in the defaults of --server-cores and --generator-cores."""
    cores = sorted(os.sched_getaffinity(0))
    options.server_cores = options.server_cores or cores[:-1][:node_count] or cores
    spare_cores = [core for core in cores if core not in options.server_cores]
    options.generator_cores = options.generator_cores or spare_cores[:node_count] or cores


def select_systems(options: argparse.Namespace) -> list[System]:
    systems = list_slotkv_systems("slotkv", SLOTKV_PROGRAM_DIRECTORY, [])
    for variant in options.variant:
        label, _, value = variant.partition("=")
        if not value.strip():
            raise BenchmarkError(f"--variant '{variant}' is not LABEL=DIRECTORY")
        directory, *flags = shlex.split(value)
        systems += list_slotkv_systems(label, Path(directory), flags)
    systems = [replace(system, server_count=options.servers) for system in systems]
    for peer in PEERS:
        systems += list_peer_systems(peer, options.peer_directory / peer / "bin")
    names = [system.name for system in systems]
    for pattern in options.systems:
        if not any(fnmatch(name, pattern) for name in names):
            raise BenchmarkError(f"--systems '{pattern}' matches none of {', '.join(names)}")
    return [item for item in systems if any(fnmatch(item.name, glob) for glob in options.systems)]


def select_slotkv_systems(options: argparse.Namespace) -> list[System]:
    """Like select_systems, for a benchmark that cannot measure Valkey or Redis."""
    systems = select_systems(options)
    if any(system.peer for system in systems):
        raise BenchmarkError("--systems must select only builds of slotkv")
    return systems


def rotate_systems(systems: list[System], run_index: int) -> list[System]:
    """Starts each run with another system, because the first one takes the cold page faults."""
    offset = run_index % len(systems)
    return systems[offset:] + systems[:offset]


@contextmanager
def run_pinned_cluster(
    options: argparse.Namespace, system: System, shard_count: int = 1
) -> Iterator[LocalCluster]:
    """Runs a new cluster on --server-cores, with its data in --output-directory."""
    if system.program_directory == SLOTKV_PROGRAM_DIRECTORY and system.server_count is None:
        # Like a peer, slotkv gets a process for each core.
        system = replace(system, server_count=max(1, len(options.server_cores) // NODES_PER_SHARD))
    ports = find_free_ports(options.base_port, shard_count)
    options.output_directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=options.output_directory) as directory,
        system.run_cluster(Path(directory).absolute(), ports) as cluster,
    ):
        cluster.pin_nodes(options.server_cores)
        yield cluster
