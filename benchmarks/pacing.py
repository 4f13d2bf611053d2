"""Measures what batch pacing costs clients that send only after a reply.

Each load of valkey-benchmark runs against one primary, alternately without and with pacing.
"""

import argparse
import statistics
import tempfile
from pathlib import Path

from benchmarks.clusters import (
    BUILD_DIRECTORY,
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)

# Connection count and pipeline depth.
LOADS = ((1, 1), (1, 16), (4, 1), (16, 1), (50, 1), (50, 16))
INTERVALS_US = (0, 1000)


def measure_rate(tool_directory: Path, port: int, interval_us: int, load: list[object]) -> float:
    setting = ("CONFIG", "SET", "batch-interval-us", interval_us)
    run_program(tool_directory / "valkey-cli", "-e", "-p", port, *setting)
    flags = ("-p", port, "-r", 100_000, "--duration", 1, "--csv", *load)
    output = run_program(tool_directory / "valkey-benchmark", *flags)
    return float(output.splitlines()[-1].split(",")[1].strip('"'))


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.pacing", description=__doc__)
    add = parser.add_argument
    add("--durability", default="fsync", choices=("fsync", "replicated"))
    add("--commands", nargs="+", default=["GET", "SET"])
    add("--pairs", type=int, default=5, help="each is two runs of 1 s")
    add("--base-port", type=int, default=7000, help="lowest port to use")
    add("--program-directory", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    add("--tool-directory", type=Path, default=BUILD_DIRECTORY / "environments/valkey/bin")
    options = parser.parse_args()
    ports = find_free_ports(options.base_port, 1)
    flags = ["--durability", options.durability]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(options.program_directory, Path(directory), ports, flags),
    ):
        print(f"{'requests/s':20}{'unpaced':>10}{'paced':>10}  ratio: median (range)")
        for command in options.commands:
            for connection_count, depth in LOADS:
                load = ["-t", command, "-c", connection_count, "-P", depth]
                pairs = [
                    [
                        measure_rate(options.tool_directory, ports[0], interval_us, load)
                        for interval_us in INTERVALS_US
                    ]
                    for _ in range(options.pairs)
                ]
                unpaced, paced = map(statistics.median, zip(*pairs, strict=True))
                ratios = [second / first for first, second in pairs]
                print(
                    f"{' '.join(map(str, load)):20}{unpaced:10,.0f}{paced:10,.0f}"
                    f"  {statistics.median(ratios):.2f} ({min(ratios):.2f}-{max(ratios):.2f})",
                    flush=True,
                )


if __name__ == "__main__":
    run_script(main)
