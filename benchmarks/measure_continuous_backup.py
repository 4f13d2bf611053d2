"""Measures what `slotkv backup --follow` costs a cluster under the on-sale load, and its lag.

It takes the options of benchmarks.density, and alternates runs with and without a follower.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from benchmarks import density
from benchmarks.clusters import (
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.options import select_systems
from benchmarks.proxies import run_proxies

CLI = SLOTKV_PROGRAM_DIRECTORY / "slotkv"
REPORTED_FIGURES = ["Thousand operations/s", "CPU µs", "p50 ms", "p99 ms"]
SAMPLE_INTERVAL_SECONDS = 0.13


def read_age_ms(archive: Path) -> int:
    status = json.loads(run_program(CLI, "backup-status", "--dir", archive, "--json"))
    return int(status["age_ms"])


def start_follower(cluster: LocalCluster, archive: Path) -> subprocess.Popen[bytes]:
    """Returns once the first copy is whole."""
    command = [str(CLI), "backup", "--follow", "--seed", cluster.seed, "--dir", str(archive)]
    follower = subprocess.Popen(command, stdout=subprocess.PIPE)
    assert follower.stdout is not None
    follower.stdout.readline()
    return follower


@contextmanager
def run_loaded_cluster(
    options: argparse.Namespace,
) -> Iterator[tuple[Path, LocalCluster, Callable[[int], Future[density.Figures]]]]:
    """Yields a temporary directory, the preloaded cluster, and a function that starts a run."""
    options.output_directory.mkdir(parents=True, exist_ok=True)
    system, profile = select_systems(options)[0], options.profiles[0]
    os.sched_setaffinity(0, options.server_cores)
    with (
        tempfile.TemporaryDirectory(dir=options.output_directory) as directory,
        system.run_cluster(
            Path(directory).absolute(), find_free_ports(options.base_port, options.shards)
        ) as cluster,
        run_proxies(
            system.program_directory,
            cluster,
            options.links.count("proxy"),
            options.proxy_cores or options.generator_cores,
            options.proxy_flags,
        ) as proxies,
        ThreadPoolExecutor(1) as executor,
    ):
        os.sched_setaffinity(0, options.generator_cores)
        density.run_generator(options, cluster, "--preload-only")
        measure_run = partial(density.measure_profile, options, system, cluster, proxies, profile)
        yield Path(directory), cluster, lambda run_index: executor.submit(measure_run, run_index)


def main() -> None:
    options = density.parse_options()
    results: defaultdict[str, list[density.Figures]] = defaultdict(list)
    with run_loaded_cluster(options) as (directory, cluster, start_load):
        for run_index in range(2 * options.runs):
            archive = directory / f"archive-{run_index}"
            follower = start_follower(cluster, archive) if run_index % 2 else None
            try:
                load = start_load(run_index)
                ages_ms = [0]
                while follower and not load.done():
                    ages_ms.append(read_age_ms(archive))
                    time.sleep(SAMPLE_INTERVAL_SECONDS)
                figures = {name: load.result()[name] for name in REPORTED_FIGURES}
            finally:
                if follower:
                    follower.terminate()
                    follower.communicate()
            figures["Highest age ms"] = max(ages_ms)
            results["follower" if follower else "no follower"].append(figures)
    print(f"| Profile | Backup | {' | '.join(figures)} |\n|{'---|' * (len(figures) + 2)}")
    for name, runs in results.items():
        print(density.format_row(options.profiles[0], name, runs))


if __name__ == "__main__":
    run_script(main)
