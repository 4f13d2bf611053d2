"""Compares checkout p99 at 70% of peak with and without 300 moving slots and an import."""

import argparse
import json
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from benchmarks.clusters import (
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)


def run_onsale(options: argparse.Namespace, flags: Sequence[object]) -> dict[str, Any]:
    """Returns the report of a checked on-sale on a new cluster of two shards."""
    ports = find_free_ports(options.base_port, shard_count=2)
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(
            options.programs, Path(directory), ports, options.server_flags
        ) as cluster,
    ):
        generator = (SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--threads", 4)
        schedule = ("--warmup", 0.5, "--duration", options.duration)
        return dict(json.loads(run_program(*generator, "--seed", cluster.seed, *schedule, *flags)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, help="operations/s, instead of 70%% of the closed loop")
    parser.add_argument("--duration", type=int, default=4, help="seconds of each run")
    parser.add_argument("--import-mb-per-second", type=int, default=10)
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("server_flags", nargs="*", help="passed to each server, after --")
    options = parser.parse_args()
    rate = options.rate or int(0.7 * run_onsale(options, [])["operations_per_second"])
    import_size = f"{options.import_mb_per_second * options.duration}mb"
    transfer_flags = ["--migrate-slots", "300", "--import-bytes", import_size]
    for name, flags in (("without", []), ("with", transfer_flags)):
        report = run_onsale(options, ["--rate", rate, *flags])
        totals = {
            key: count
            for key, count in report["totals"].items()
            if count and ("import" in key or "migrat" in key)
        }
        print(f"{rate}/s {name} transfers: checkout ms {report['checkout_latency_ms']} {totals}")


if __name__ == "__main__":
    run_script(main)
