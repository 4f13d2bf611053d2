"""Kills a tenth of the servers, and measures the recovery after their restart."""

import argparse
import random
import subprocess
import time

from benchmarks.clusters import wait_until
from benchmarks.multi_host.coordination import join_machines
from benchmarks.multi_host.layout import Layout
from benchmarks.multi_host.servers import kill_nodes, start_nodes

CRASHED_SHARE = 0.1
OUTAGE_SECONDS = 5
RECOVERY_TIMEOUT_SECONDS = 120


def is_cluster_healthy(layout: Layout, options: argparse.Namespace) -> bool:
    command = [options.programs / "slotkv", "cluster", "check", "--seed", layout.seed]
    command += ["--password-file", layout.password_file]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def measure_recovery(layout: Layout, options: argparse.Namespace) -> None:
    """On all machines: kill a tenth of the servers for 5 s, and time the recovery."""
    crashed_count = max(1, round(len(layout.servers) * CRASHED_SHARE))
    crashed_hosts = random.Random(0).sample(layout.servers, crashed_count)
    with join_machines(layout) as machines:
        restart_time = machines.wait_for_all() + OUTAGE_SECONDS
    if layout.host in crashed_hosts:
        kill_nodes(layout)
    time.sleep(max(0, restart_time - time.time()))
    if layout.host in crashed_hosts:
        start_nodes(layout, options)
    if layout.is_coordinator:
        wait_until(
            lambda: is_cluster_healthy(layout, options),
            "`slotkv cluster check` passes",
            RECOVERY_TIMEOUT_SECONDS,
        )
        recovery_seconds = time.time() - restart_time
        is_cluster_healthy(layout, options)
        check_seconds = time.time() - restart_time - recovery_seconds
        print(
            f"Healthy {recovery_seconds:.1f} s after the restart of {crashed_count} servers;"
            f" one check takes {check_seconds:.1f} s"
        )
