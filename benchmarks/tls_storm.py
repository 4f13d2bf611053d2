"""Measures a storm of new TLS clients at one primary, and its effect on a checked on-sale.

Each client has a connect timeout, retries after a short delay and resumes no session.
"""

import argparse
import asyncio
import json
import os
import random
import resource
import ssl
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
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

CONNECT_TIMEOUT_SECONDS = 2
STORM_SECONDS = 6
WARMUP_SECONDS = 2


async def connect_client(port: int, context: ssl.SSLContext) -> asyncio.StreamWriter:
    while True:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                reader, writer = await asyncio.open_connection(HOST, port, ssl=context)
                writer.write(b"PING\r\n")
                if await reader.readline() == b"+PONG\r\n":
                    return writer
        except OSError:
            pass
        await asyncio.sleep(random.uniform(0.05, 0.25))


def run_clients(
    port: int, certificate: Path, client_count: int, start_time: float, core: int
) -> list[float]:
    """Returns the seconds after `start_time` at which clients had their first reply."""
    os.sched_setaffinity(0, [core])
    context = ssl.create_default_context(cafile=certificate)
    delays: list[float] = []

    async def connect_all() -> None:
        tasks = [asyncio.create_task(connect_client(port, context)) for _ in range(client_count)]
        for task in tasks:
            task.add_done_callback(lambda _: delays.append(time.time() - start_time))
        await asyncio.sleep(STORM_SECONDS)

    time.sleep(max(0, start_time - time.time()))
    asyncio.run(connect_all())
    return [delay for delay in delays if delay < STORM_SECONDS]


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
        ports = find_free_ports(7000, 1)
        with (
            run_slotkv_cluster(
                options.programs, Path(directory, "data"), ports, tls_flags
            ) as shard,
            ProcessPoolExecutor(len(options.client_cores)) as processes,
        ):
            os.sched_setaffinity(0, options.generator_cores)
            start_time = time.time() + 2 + WARMUP_SECONDS
            client_count = -(-options.clients // len(options.client_cores))
            storm = processes.map(
                partial(run_clients, ports[0], certificate, client_count, start_time),
                options.client_cores,
            )
            output = run_program(
                *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
                *("--seed", shard.seed, "--keys", 30_000, "--rate", 12_500, "--threads", 1),
                *("--start-at", start_time - WARMUP_SECONDS, "--warmup", WARMUP_SECONDS),
                *("--duration", STORM_SECONDS - 1, *tls_flags),
            )
            delays = [delay for process_delays in storm for delay in process_delays]
            latency = json.loads(output)["checkout_latency_ms"]
    print(
        f"{len(delays)} of {client_count * len(options.client_cores)} clients connected within "
        f"{max(delays, default=0):.1f} s; checkout p99 {latency['p99']:.1f} ms"
    )


if __name__ == "__main__":
    run_script(main)
