"""Runs the on-sale on instrumented programs, which write their execution profiles when they exit.

`make build` optimizes the server and the proxy with those profiles.
"""

import argparse
import os
import signal
import tempfile
from pathlib import Path

from benchmarks.clusters import find_free_ports, run_program, run_script, run_slotkv_cluster
from benchmarks.proxies import run_proxies

SHARD_COUNT = 3
BASE_PORT = 7600
# Two cores sustain this rate. A fixed rate gives every machine nearly the same profile.
ONSALE_FLAGS = ["--rate=12000", "--duration=3", "--threads=1", "--keys=30000", "--quiet"]
TRANSFER_FLAGS = ["--migrate-slots=8", "--import-bytes=4mb"]


def train_programs() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program_directory", type=Path)
    programs = parser.parse_args().program_directory.absolute()
    ports = find_free_ports(BASE_PORT, SHARD_COUNT)
    with (
        tempfile.TemporaryDirectory(prefix="training-", dir=programs.parent) as directory,
        run_slotkv_cluster(programs, Path(directory), ports, server_count=1) as cluster,
        run_proxies(programs, cluster, 1, os.sched_getaffinity(0)) as (proxy,),
    ):
        command = [programs / "slotkv-bench", "onsale", "--seed", cluster.seed, *ONSALE_FLAGS]
        run_program(*command, *TRANSFER_FLAGS)
        run_program(*command, *TRANSFER_FLAGS, "--proxy", proxy.address)
        run_program(*command, "--cross-shard", "--hot-keys=1", "--proxy", proxy.address)
        run_program(*command, "--profile=pooled", "--connections=16", "--proxy", proxy.address)
        os.kill(proxy.process_id, signal.SIGTERM)  # After SIGKILL it would write no profile.
        os.waitid(os.P_PID, proxy.process_id, os.WEXITED | os.WNOWAIT)


if __name__ == "__main__":
    run_script(train_programs)
