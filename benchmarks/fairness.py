"""Measures what heavy clients cost the other clients of one shard."""

import argparse
import json
import multiprocessing
import resource
import select
import socket
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

from benchmarks.clusters import (
    HOST,
    NODES_PER_SHARD,
    SLOTKV_PROGRAM_DIRECTORY,
    run_program,
    run_script,
)
from benchmarks.options import (
    add_system_options,
    assign_cores,
    rotate_systems,
    run_pinned_cluster,
    select_systems,
)
from benchmarks.systems import System
from checker.resp import Argument, Client

SWEEP_SCRIPT_PATH = Path(__file__).resolve().parents[1] / "examples/delete_stale_cart.lua"
DURATION_SECONDS = 4
Figures = dict[str, float]


def connect_to(port: int) -> Client:
    return Client(f"{HOST}:{port}", timeout=120)


@contextmanager
def run_in_background(run_load: Callable[[], None]) -> Iterator[None]:
    process = multiprocessing.get_context("fork").Process(target=run_load)
    process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()


def measure_probe(client: Client, *command: Argument) -> Figures:
    """Times `command` every 10 ms."""
    latencies_ms = []
    end_time = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < end_time:
        client.execute(*command)
        latencies_ms.append(1000 * (time.monotonic() - start_time))
        time.sleep(0.01)
    return {"median_ms": statistics.median(latencies_ms), "max_ms": max(latencies_ms)}


def measure_slow_pipeline(options: argparse.Namespace, system: System, port: int) -> Figures:
    """PING beside one connection that keeps 32 SINTERCARD in flight."""
    client = connect_to(port)
    for key in ("{s}a", "{s}b"):
        client.execute("SADD", key, *(f"member{index}" for index in range(8000)))

    def run_load() -> None:
        connection = socket.create_connection((HOST, port))
        request = b"SINTERCARD 2 {s}a {s}b\r\n"
        connection.sendall(32 * request)
        end_time = time.monotonic() + 2 * DURATION_SECONDS
        while time.monotonic() < end_time:
            connection.sendall(connection.recv(4096).count(b"\n") * request)

    with run_in_background(run_load):
        time.sleep(0.5)
        return measure_probe(client, "PING")


def measure_slow_readers(options: argparse.Namespace, system: System, port: int) -> Figures:
    """A GET of 100 KB beside 50 clients that pipeline GETs of 4 MB and read 1 MB/s."""
    client = connect_to(port)
    client.execute("MSET", "{s}large", b"v" * 4_000_000, "{s}small", b"v" * 100_000)

    def run_load() -> None:
        connections = [socket.create_connection((HOST, port)) for _ in range(50)]
        for connection in connections:
            connection.sendall(10 * b"GET {s}large\r\n")
        for _ in range(40 * DURATION_SECONDS):
            time.sleep(0.05)
            for connection in select.select(connections, [], [], 0)[0]:
                connection.recv(50_000)

    with run_in_background(run_load):
        time.sleep(1)
        return measure_probe(client, "GET", "{s}small")


def measure_waiters(options: argparse.Namespace, system: System, port: int) -> Figures:
    """The primary's CPU time while 5,000 clients are in WAIT 3 0."""
    client = connect_to(port)

    def read_cpu_seconds() -> float:
        fields = client.get_info("cpu")
        return float(fields["used_cpu_sys"]) + float(fields["used_cpu_user"])

    with ExitStack() as connections:
        for _ in range(5000):
            connections.enter_context(connect_to(port)).send_commands([["WAIT", 3, 0]])
        time.sleep(1)
        start_seconds = read_cpu_seconds()
        time.sleep(DURATION_SECONDS)
        return {"cpu_percent": 100 * (read_cpu_seconds() - start_seconds) / DURATION_SECONDS}


def create_carts(client: Client, cart_count: int) -> None:
    """Every second cart is stale."""
    script = """for index = 1, 1000 do
      redis.call('HSET', KEYS[1] .. index, 'seat', 'A12', 'updated_at', index % 2)
    end"""
    for group in range(cart_count // 1000):
        client.execute("EVAL", script, 1, f"cart:{{{group}}}:")


def sweep_carts(port: int, swept_count: "Synchronized[int]") -> None:
    client = connect_to(port)
    digest = client.execute("SCRIPT", "LOAD", SWEEP_SCRIPT_PATH.read_text())
    cursor = "0"
    while True:
        cursor, carts = client.execute("SCAN", cursor, "MATCH", "cart:*", "COUNT", 1000)
        client.execute_pipeline([["EVALSHA", digest, 1, cart, 1] for cart in carts])
        swept_count.value += len(carts)


def measure_sweep(options: argparse.Namespace, system: System, port: int) -> Figures:
    """Checkout p99 without and beside a pipelined sweep of stale carts."""

    def run_onsale(*flags: object) -> float:
        output = run_program(
            *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
            *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
            *("--seed", f"{HOST}:{port}", "--threads", len(options.generator_cores)),
            *("--rate", options.rate, "--duration", DURATION_SECONDS),
            *system.list_generator_flags("multiplexed"),
            *flags,
        )
        return float(json.loads(output)["checkout_latency_ms"]["p99"])

    create_carts(connect_to(port), options.carts)
    figures = {"p99_alone_ms": run_onsale()}
    swept_count = multiprocessing.Value("q", 0)
    start_time = time.monotonic()
    with run_in_background(lambda: sweep_carts(port, swept_count)):
        figures["p99_beside_sweep_ms"] = run_onsale("--skip-preload")
        figures["swept_per_second"] = swept_count.value / (time.monotonic() - start_time)
    return figures


CASES = {
    "slow-pipeline": measure_slow_pipeline,
    "slow-readers": measure_slow_readers,
    "waiters": measure_waiters,
    "sweep": measure_sweep,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.fairness", description=__doc__)
    add_system_options(parser)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--rate", type=int, default=430_000, help="operations/s beside the sweep")
    parser.add_argument("--carts", type=int, default=5_000_000)
    parser.set_defaults(systems=["slotkv-fsync"])
    options = parser.parse_args()
    assign_cores(options, NODES_PER_SHARD)
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    for case in options.cases:
        for run_index in range(options.runs):
            for system in rotate_systems(select_systems(options), run_index):
                with run_pinned_cluster(options, system) as cluster:
                    figures = CASES[case](options, system, cluster.wait_for_primaries()[0])
                text = " ".join(f"{name}={value:.1f}" for name, value in figures.items())
                print(f"{case} {system.name}: {text}", flush=True)


if __name__ == "__main__":
    run_script(main)
