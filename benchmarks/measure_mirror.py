"""Measures the lag of `slotkv mirror` under the on-sale load, and the time of its promotion.

It takes the options of benchmarks.density. Each run has a new standby of three shards, which shares
the cores of the generators with its mirror, and ends with an unplanned promotion under load.
"""

import subprocess
import time
from pathlib import Path

from benchmarks import density
from benchmarks.clusters import find_free_ports, run_program, run_script
from benchmarks.measure_continuous_backup import CLI, run_loaded_cluster

STANDBY_SHARD_COUNT = 3
SAMPLE_INTERVAL_SECONDS = 0.01


def sample_lags_ms(mirror_directory: Path, duration_seconds: float) -> list[float]:
    lags_ms = []
    end_time = time.monotonic() + duration_seconds
    while time.monotonic() < end_time:
        position_time = float((mirror_directory / "mirror.prom").read_text().split()[-1])
        lags_ms.append(1000 * (time.time() - position_time))
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return sorted(lags_ms)


def main() -> None:
    options = density.parse_options()
    print("| Copy s | Lag p50 ms | Lag p99 ms | Promotion s | Thousand operations/s |")
    with run_loaded_cluster(options) as (directory, cluster, start_load):
        for run_index in range(options.runs):
            standby = directory / f"standby-{run_index}"
            mirror_directory = directory / f"mirror-{run_index}"
            port = find_free_ports(options.base_port + 2000, STANDBY_SHARD_COUNT)[0]
            standby_flags = ["--shards", STANDBY_SHARD_COUNT, "--base-port", port]
            run_program(CLI, "local", "start", "--dir", standby, *standby_flags)
            flags = ["--to", f"127.0.0.1:{port}", "--dir", str(mirror_directory)]
            start_time = time.monotonic()
            command = [str(CLI), "mirror", "--seed", cluster.seed, *flags]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as mirror:
                try:
                    assert mirror.stdout is not None
                    next(line for line in mirror.stdout if line.startswith(b"Mirroring"))
                    copy_seconds = time.monotonic() - start_time
                    while sample_lags_ms(mirror_directory, 0.1)[-1] > 1000:
                        pass
                    load = start_load(run_index)
                    time.sleep(density.WARMUP_SECONDS)
                    lags_ms = sample_lags_ms(mirror_directory, options.duration)
                    start_time = time.monotonic()
                    run_program(CLI, "promote", "--source-fenced", *flags)
                    promotion_seconds = time.monotonic() - start_time
                finally:
                    mirror.kill()
                    run_program(CLI, "local", "stop", "--dir", standby)
            print(
                f"| {copy_seconds:.1f} | {lags_ms[len(lags_ms) // 2]:.0f} "
                f"| {lags_ms[len(lags_ms) * 99 // 100]:.0f} | {promotion_seconds:.2f} "
                f"| {load.result()['Thousand operations/s']:.0f} |",
                flush=True,
            )


if __name__ == "__main__":
    run_script(main)
