"""Times the restart of a node on one core while clients reconnect as soon as they are refused.

journal/loading-responder.md has the results.
"""

import argparse
import asyncio
import os
import signal
import subprocess
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    find_free_ports,
    run_program,
    run_script,
    run_slotkv_cluster,
)

EXIT_SECONDS = 1
LOAD_TIMEOUT_SECONDS = 120


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_restart",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--keys", type=int, default=4_000_000, help="number of keys to load")
    parser.add_argument("--clients", type=int, nargs="+", default=[1, 200], help="client counts")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY, help="directory")
    return parser.parse_args()


async def reconnect_until_served(port: int) -> int:
    """Returns the number of connections on which the loading node refused the request."""
    refusal_count = 0
    while True:
        with suppress(ConnectionError):
            reader, writer = await asyncio.open_connection(HOST, port)
            with closing(writer):
                writer.write(b"PING\r\n")
                if await reader.readline() == b"+PONG\r\n":
                    return refusal_count
                refusal_count += 1


async def run_clients(port: int, client_count: int) -> int:
    clients = (reconnect_until_served(port) for _ in range(client_count))
    return sum(await asyncio.wait_for(asyncio.gather(*clients), LOAD_TIMEOUT_SECONDS))


def run_measurements(options: argparse.Namespace) -> None:
    ports = find_free_ports(options.base_port, 1)
    with (
        tempfile.TemporaryDirectory(prefix="slotkv-restart-") as directory,
        run_slotkv_cluster(options.programs, Path(directory), ports) as cluster,
    ):
        flags = ["--seed", cluster.seed, "--keys", options.keys, "--warmup=0", "--duration=0"]
        run_program(options.programs / "slotkv-bench", "onsale", *flags)
        process_id = cluster.process_ids[-1]
        command = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[:-1]
        core = str(min(os.sched_getaffinity(0)))
        for client_count in options.clients:
            os.kill(process_id, signal.SIGKILL)
            time.sleep(EXIT_SECONDS)
            start_time = time.monotonic()
            with Path(directory, str(ports[-1]), "slotkv.log").open("ab") as log:
                process = subprocess.Popen(["taskset", "-c", core, *command], stderr=log)
            process_id = process.pid
            refusal_count = asyncio.run(run_clients(ports[-1], client_count))
            seconds = time.monotonic() - start_time
            print(f"{client_count} clients: ready after {seconds:.2f} s, {refusal_count} refusals")


if __name__ == "__main__":
    run_script(lambda: run_measurements(parse_options()))
