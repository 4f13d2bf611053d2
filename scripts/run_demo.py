"""Serves a short checked on-sale on a local cluster with one shard for each core, from 3 to 12.

Meanwhile 300 slots migrate back and forth, an import streams into them, and one primary is killed
and restarted. Unknown options go to `slotkv-bench onsale`.
"""

import argparse
import os
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)

SHARD_COUNT = min(max(len(os.sched_getaffinity(0)), 3), 12)
KILL_SECOND = 4
RESTART_SECOND = 7
# 12,500 operations/s for each shard is the average of 1.5 million over 120 shards.
ONSALE_FLAGS = [
    f"--rate={12_500 * SHARD_COUNT}",
    "--duration=12",
    f"--threads={SHARD_COUNT // 3}",
    f"--keys={100_000 * SHARD_COUNT}",
    "--migrate-slots=300",
    "--import-bytes=48mb",
]


def print_step(text: str) -> None:
    print(f"==> {text}", flush=True)


def kill_server(cluster: LocalCluster) -> None:
    port = cluster.wait_for_primaries()[0]
    os.kill(cluster.get_process_id(port), signal.SIGKILL)
    print_step(
        f"Killed the server of the primary on port {port}, and its other nodes, with SIGKILL"
    )


def restart_server(programs: Path, directory: Path) -> subprocess.Popen[bytes]:
    print_step("Restarting that server")
    command = [str(programs / "slotkv"), "local", "start", "--dir", str(directory)]
    return subprocess.Popen(command, stdout=subprocess.DEVNULL)


def check_cluster(programs: Path, cluster: LocalCluster) -> None:
    run_program(programs / "slotkv", "cluster", "check", "--seed", cluster.seed, "--timeout", 60)
    print_step("The restarted nodes have rejoined, and 'slotkv cluster check' passes")


def run_onsale(programs: Path, directory: Path, cluster: LocalCluster, flags: list[str]) -> None:
    command = [str(programs / "slotkv-bench"), "onsale", "--seed", cluster.seed, *flags]
    with ExitStack() as processes:
        generator = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        processes.callback(processes.enter_context(generator).kill)
        assert generator.stdout
        for line in generator.stdout:
            print(line, end="", flush=True)
            if line.lstrip().startswith(f"{KILL_SECOND}.0 s"):
                kill_server(cluster)
            elif line.lstrip().startswith(f"{RESTART_SECOND}.0 s"):
                processes.enter_context(restart_server(programs, directory))
        if generator.wait() != 0:
            raise BenchmarkError(f"slotkv-bench exited with {generator.returncode}")
        check_cluster(programs, cluster)


def run_demo() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    parser.add_argument("--program-directory", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    options, extra_flags = parser.parse_known_args()
    programs = options.program_directory

    ports = find_free_ports(options.base_port, SHARD_COUNT)
    print_step(f"Starting {SHARD_COUNT} shards of 3 nodes on ports {ports[0]}-{ports[-1]}")
    with (
        tempfile.TemporaryDirectory(prefix="demo-", dir=BUILD_DIRECTORY) as directory,
        run_slotkv_cluster(programs, Path(directory), ports) as cluster,
    ):
        run_onsale(programs, Path(directory), cluster, ONSALE_FLAGS + extra_flags)
    print_step("Stopped the cluster and deleted its data")


if __name__ == "__main__":
    run_script(run_demo)
