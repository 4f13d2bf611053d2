"""Measures how soon the on-sale recovers when one host is slow, silent or killed.

`local` runs everything on one machine. On separate machines, run `serve` on each host, `create`,
`peak` and `record` on a client, `inject` on a host during the recording, and then `report`.
journal/slow-hosts.md has the procedure and the results.
"""

import argparse
import json
import math
import os
import secrets
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from benchmarks import host_faults
from benchmarks.clusters import SLOTKV_PROGRAM_DIRECTORY, run_program, run_script, wait_until
from benchmarks.host_faults import NETWORK_FAULTS, PROCESS_FAULTS
from benchmarks.search import Measurement, search_rates, select_best
from checker.resp import Client

WARMUP_SECONDS = 2
HEALTHY_SECONDS = 4  # Before each fault.
FAULT_SECONDS = 8
REACTION_SECONDS = 2
POLL_INTERVAL_SECONDS = 0.02
Recording = dict[str, Any]


def serve_host(options: argparse.Namespace) -> None:
    """Run this host's agent in the foreground."""
    environment = {
        "LD_PRELOAD": str(options.tools / "libslow_sync.so"),
        "SLOW_SYNC_FILE": str(options.directory / host_faults.SLOW_SYNC_FILE_NAME),
    }
    command = [
        *(options.programs / "slotkv-agent", "--dir", options.directory, "--bind", "0.0.0.0"),
        *("--nodes", options.nodes_per_host, "--base-port", options.base_port),
        *("--announce-host", options.hosts[options.index]),
        *("--password-file", options.password_file, "--cluster-secret-file", options.secret_file),
    ]
    os.execve(command[0], list(map(str, command)), os.environ | environment)


def list_addresses(options: argparse.Namespace) -> list[str]:
    ports = range(options.base_port, options.base_port + options.nodes_per_host)
    return [f"{host}:{port}" for host in options.hosts for port in ports]


def connect_to_node(options: argparse.Namespace, address: str) -> Client:
    return Client(address, password=options.password_file.read_text().strip())


def create_cluster(options: argparse.Namespace) -> None:
    """Create the cluster once all nodes listen, and load its keys."""

    def are_nodes_listening() -> bool:
        try:
            for address in list_addresses(options):
                connect_to_node(options, address).close()
        except OSError:
            return False
        return True

    wait_until(are_nodes_listening, "all nodes listen")
    flags = ["--password-file", options.password_file]
    run_program(options.programs / "slotkv", "cluster", "create", *list_addresses(options), *flags)
    run_onsale(options, "--rate", 1000, "--duration", 0.1)


def run_onsale(options: argparse.Namespace, *flags: object) -> Recording:
    command = [
        *(options.tools / "slotkv-bench", "onsale", "--json", "--skip-server-cpu"),
        *("--seed", list_addresses(options)[-1], "--password-file", options.password_file),
        *("--keys", options.keys, "--threads", options.threads, "--warmup", WARMUP_SECONDS),
    ]
    return dict(json.loads(run_program(*command, *flags)))


def find_peak_rate(options: argparse.Namespace) -> None:
    """Find the highest rate at which the checkout p99 meets the limit."""

    def measure_rate(rate: float) -> Measurement:
        report = run_onsale(options, "--skip-preload", "--rate", round(rate), "--duration", 4)
        latency = report["checkout_latency_ms"]
        print(f"{rate:.0f} operations/s: checkout p99 {latency['p99']:.1f} ms", flush=True)
        completed_rate = report["operations_per_second"]
        return Measurement(rate, completed_rate, 0, latency["p50"], latency["p99"], 0, 0)

    measurements = search_rates(measure_rate, options.rate, options.p99_limit_ms, max_step_count=8)
    best = select_best(measurements, options.p99_limit_ms)
    print(f"Peak: {best.offered_rate if best else 0:.0f} operations/s")


def count_roles(observer: Client) -> dict[str, Any]:
    """Returns how many primaries and how many advertised nodes each host has."""
    shards = {
        tuple(node[:2]): (node, *others)
        for _, _, node, *others in observer.execute("CLUSTER", "SLOTS")
    }
    return {
        "time": time.time(),
        "primaries": Counter(nodes[0][0] for nodes in shards.values()),
        "nodes": Counter(node[0] for nodes in shards.values() for node in nodes),
    }


def record_onsale(options: argparse.Namespace) -> None:
    """Record the checked on-sale and the map of the last host, which must stay healthy."""
    flags = [
        *("--skip-preload", "--rate", options.rate, "--duration", options.duration),
        *("--interval-ms", 100, "--start-at", options.start_at - WARMUP_SECONDS),
    ]
    with (
        ThreadPoolExecutor() as executor,
        connect_to_node(options, list_addresses(options)[-1]) as observer,
    ):
        onsale = executor.submit(run_onsale, options, *flags)
        roles = []
        while not onsale.done():
            roles.append(count_roles(observer))
            time.sleep(POLL_INTERVAL_SECONDS)
    recording = onsale.result() | {"start_time": options.start_at, "roles": roles}
    options.recording.write_text(json.dumps(recording))


def inject_fault(options: argparse.Namespace) -> None:
    """Inject a fault into this host for 8 s."""
    time.sleep(max(0, options.start_at - time.time()))
    PROCESS_FAULTS[options.fault](options.directory, FAULT_SECONDS)


def compute_checkout_ms(recording: Recording, start: float, end: float, quantile: float) -> float:
    """Returns a quantile of the checkout latency between two Unix times."""
    counts: Counter[int] = Counter()
    for interval in recording["timeline"]:
        if start < recording["start_time"] + interval["end_seconds"] <= end:
            counts.update(dict(interval["checkout_histogram_us"]))
    latencies = sorted(counts.elements())
    return latencies[math.ceil(quantile * len(latencies)) - 1] / 1000 if latencies else math.inf


def describe_reaction(recording: Recording, host: str, start: float) -> str:
    end = start + FAULT_SECONDS - 0.5
    samples = [sample for sample in recording["roles"] if start <= sample["time"] < end]

    def format_exit_time(role: str) -> str:
        times = [sample["time"] for sample in samples if host in sample[role]]
        return (
            "never" if host in samples[-1][role] else f"{max(times, default=start) - start:.2f} s"
        )

    healthy_p99 = compute_checkout_ms(recording, start - HEALTHY_SECONDS, start - 0.5, 0.99)
    final_p99 = compute_checkout_ms(recording, start + REACTION_SECONDS, end, 0.99)
    return (
        f"primaries left: {format_exit_time('primaries')}, "
        f"replicas withdrawn: {format_exit_time('nodes')}, "
        f"longest checkout: {compute_checkout_ms(recording, start - 0.5, end, 1):.0f} ms, "
        f"p99 before: {healthy_p99:.1f} ms, from {REACTION_SECONDS} s on: {final_p99:.1f} ms"
    )


def report_faults(options: argparse.Namespace) -> None:
    """Print the reaction to each fault of a recording."""
    recording = json.loads(options.recording.read_text())
    for name, index, start in (fault.split(",") for fault in options.faults):
        print(f"{name}: {describe_reaction(recording, options.hosts[int(index)], float(start))}")
    print(f"Failed operations: {recording['totals']['failed_operations']}")


@contextmanager
def run_simulated_hosts(options: argparse.Namespace, directory: Path) -> Iterator[None]:
    options.hosts = [host_faults.get_host_address(index) for index in range(len(options.cores))]
    options.password_file = directory / "password"
    for name in ("password", "secret"):
        (directory / name).write_text(secrets.token_hex())
    with ExitStack() as stack:
        for index, cores in enumerate(options.cores):
            command = [
                *stack.enter_context(host_faults.create_host_network(index)),
                *("taskset", "-c", cores, sys.executable, "-m", "benchmarks.slow_hosts", "serve"),
                *(
                    "--hosts",
                    *options.hosts,
                    "--index",
                    index,
                    "--directory",
                    directory / str(index),
                ),
                *("--programs", options.programs, "--tools", options.tools),
                *("--nodes-per-host", options.nodes_per_host, "--base-port", options.base_port),
                *("--password-file", options.password_file, "--secret-file", directory / "secret"),
            ]
            stack.enter_context(host_faults.run_in_background(*command))
        create_cluster(options)
        yield


def measure_locally(options: argparse.Namespace) -> None:
    """Measure each fault on a new cluster whose hosts are network namespaces. Needs root."""
    host_faults.enter_private_network()
    options.duration = HEALTHY_SECONDS + FAULT_SECONDS
    for fault in options.faults:
        with (
            tempfile.TemporaryDirectory() as directory,
            run_simulated_hosts(options, Path(directory)),
            ThreadPoolExecutor() as executor,
        ):
            options.recording = Path(directory) / "recording.json"
            options.start_at = math.ceil(time.time()) + WARMUP_SECONDS + 1
            recorder = executor.submit(record_onsale, options)
            start = options.start_at + HEALTHY_SECONDS
            time.sleep(start - time.time())
            if fault in NETWORK_FAULTS:
                host_faults.impair_network(0, fault, FAULT_SECONDS)
            else:
                PROCESS_FAULTS[fault](Path(directory) / "0", FAULT_SECONDS)
            recorder.result()
            recording = json.loads(options.recording.read_text())
            print(f"{fault}: {describe_reaction(recording, options.hosts[0], start)}", flush=True)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.slow_hosts", description=__doc__)
    subparsers = parser.add_subparsers(required=True)
    for name, function in {
        "local": measure_locally,
        "serve": serve_host,
        "create": create_cluster,
        "peak": find_peak_rate,
        "record": record_onsale,
        "inject": inject_fault,
        "report": report_faults,
    }.items():
        subparsers.add_parser(name, help=function.__doc__).set_defaults(run_command=function)

    def add_option(commands: str, name: str, **settings: Any) -> None:
        for command in commands.split():
            subparsers.choices[command].add_argument(
                name, required="default" not in settings, **settings
            )

    remote = "serve create peak record"
    faults = [*NETWORK_FAULTS, *PROCESS_FAULTS]
    add_option(remote, "--hosts", nargs="+", help="addresses of all hosts")
    add_option(remote, "--password-file", type=Path)
    add_option(f"local {remote}", "--nodes-per-host", type=int, default=6)
    add_option(f"local {remote}", "--base-port", type=int, default=6000)
    add_option(
        f"local {remote}",
        "--programs",
        type=Path,
        default=SLOTKV_PROGRAM_DIRECTORY,
        help="directory of the measured servers",
    )
    add_option(
        f"local {remote}",
        "--tools",
        type=Path,
        default=SLOTKV_PROGRAM_DIRECTORY,
        help="directory of slotkv-bench and libslow_sync.so",
    )
    add_option("local create peak record", "--keys", type=int, default=600_000)
    add_option("local create peak record", "--threads", type=int, default=2)
    add_option("local peak record", "--rate", type=int, help="operations/s; use 70%% of the peak")
    add_option("local", "--cores", nargs="+", help="a core list for each host, such as 0-1 2-3 4-5")
    add_option("local", "--faults", nargs="+", choices=faults, default=faults)
    add_option("serve", "--index", type=int, help="of this host in --hosts")
    add_option("serve", "--secret-file", type=Path)
    add_option("serve inject", "--directory", type=Path, help="the agent's directory")
    add_option("peak", "--p99-limit-ms", type=float, help="5 plus three round trips")
    add_option("record inject", "--start-at", type=int, help="Unix time")
    add_option("record", "--duration", type=int, help="seconds")
    add_option("record report", "--recording", type=Path)
    add_option("inject", "--fault", choices=PROCESS_FAULTS)
    add_option("report", "--faults", nargs="+", metavar="NAME,HOST_INDEX,UNIX_TIME")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.run_command(options)


if __name__ == "__main__":
    run_script(main)
