"""Measures a storm of new TLS clients at one primary, and its effect on a checked on-sale.

Each client has a connect timeout, retries after a short delay and resumes no session. The
clients need the Go compiler.
"""

import argparse
import json
import os
import resource
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)
from benchmarks.options import parse_cores
from benchmarks.tls import create_certificate

STORM_SECONDS = 6
WARMUP_SECONDS = 2


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.tls_storm", description=__doc__)
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    parser.add_argument("--clients", type=int, default=12_000)
    parser.add_argument("--server-cores", type=parse_cores, default="0-7")
    parser.add_argument("--generator-cores", type=parse_cores, default="8-9")
    parser.add_argument("--client-cores", type=parse_cores, default="10-31")
    options = parser.parse_args()
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    os.sched_setaffinity(0, options.server_cores)
    with tempfile.TemporaryDirectory() as directory:
        certificate = create_certificate(Path(directory), "rsa")
        tls_flags = [f"--tls-{name}-file={certificate}" for name in ("cert", "key", "ca-cert")]
        client_program = Path(directory, "tls_storm_clients")
        client_source = Path(__file__).with_name("tls_storm_clients.go")
        run_program("go", "build", "-o", client_program, client_source)
        ports = find_free_ports(7000, 1)
        with (
            run_slotkv_cluster(
                options.programs, Path(directory, "data"), ports, tls_flags
            ) as shard,
            ThreadPoolExecutor() as threads,
        ):
            os.sched_setaffinity(0, options.generator_cores)
            start_time = time.time() + 2 + WARMUP_SECONDS
            storm = threads.submit(
                run_program,
                *("taskset", "--cpu-list", ",".join(map(str, options.client_cores))),
                *(client_program, "-address", f"{HOST}:{ports[0]}", "-certificate", certificate),
                *("-clients", options.clients, "-start-at", start_time),
                *("-duration", f"{STORM_SECONDS}s"),
            )
            output = run_program(
                *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
                *("--seed", shard.seed, "--keys", 30_000, "--rate", 12_500, "--threads", 1),
                *("--start-at", start_time - WARMUP_SECONDS, "--warmup", WARMUP_SECONDS),
                *("--duration", STORM_SECONDS - 1, *tls_flags),
            )
            delays = [float(line) for line in storm.result().splitlines()]
            latency = json.loads(output)["checkout_latency_ms"]
    print(
        f"{len(delays)} of {options.clients} clients connected within "
        f"{max(delays, default=0):.1f} s; checkout p99 {latency['p99']:.1f} ms"
    )


if __name__ == "__main__":
    run_script(main)
