"""Measures many lightly loaded shards on three simulated hosts, as a large cluster has them.

The servers are confined to a set of cores, and pinned singly only with --pin. Each generator uses
all shards, directly or through its own proxy.
"""

import argparse
import json
import os
import shlex
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from pathlib import Path

from benchmarks import thread_trace
from benchmarks.clusters import (
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.host_load import read_host_counters
from benchmarks.options import (
    add_system_options,
    assign_cores,
    parse_cores,
    rotate_systems,
    select_systems,
)
from benchmarks.proxies import LocalProxy, read_packet_counters, run_proxies
from benchmarks.systems import System

WARMUP_SECONDS = 2
WINDOW_SECONDS = 10
# The counters are read this far inside the measured period.
MARGIN_SECONDS = 0.1
KERNEL_THREAD_LIST = Path("/proc/2/task/2/children")
# The customer imports 333 MB per shard in 12 minutes.
REQUIRED_IMPORT_BYTES_PER_SECOND = 333e6 / 720
# The parts of the disk bytes, by the name of the thread that writes them.
WRITER_THREADS = {"Log": "slotkv-log", "Zeros": "slotkv-files", "Checkpoints": "slotkv-bulk"}
Figures = dict[str, float]


def parse_options(module: str = "density", description: str | None = __doc__) -> argparse.Namespace:
    parser = argparse.ArgumentParser(f"python3 -m benchmarks.{module}", description=description)
    add_system_options(parser)
    add = parser.add_argument
    add("--shards", type=int, default=12)
    add("--shard-rate", type=int, default=12_500, help="operations/s; 0 runs a closed loop")
    add("--shard-keys", type=int, default=500_000)
    add("--duration", type=int, default=5, help="seconds of each measurement")
    add("--profiles", nargs="+", default=["multiplexed", "pooled"])
    add(
        "--transfers",
        nargs="?",
        const="repeat",
        choices=["repeat", "customer"],
        help="move 2.5 slots per shard and import into them; see docs/reference/benchmark.md",
    )
    add(
        "--import-scale",
        type=float,
        default=1,
        help="multiplies the imported bytes, of which each node keeps a copy in memory and on disk",
    )
    add("--generator-flags", type=shlex.split, default=[], help="as in --generator-flags=--zipf=0")
    add(
        "--links",
        nargs="+",
        choices=["direct", "proxy"],
        default=["direct"],
        help="direct clients, or a proxy for each generator; peers are always direct",
    )
    add("--generators", type=int, default=1, help="application machines, each with one proxy")
    add("--proxy-cores", type=parse_cores, help="default: those of the generators")
    add("--proxy-flags", type=shlex.split, default=[], help="as in --proxy-flags=--maxclients=9")
    add(
        "--pin",
        nargs="+",
        choices=["server", "proxy", "generator"],
        default=[],
        help="pins the busiest thread of each such process to one of its cores",
    )
    add("--trace", action="store_true", help="reports which threads delay the slowest checkouts")
    parser.set_defaults(systems=["slotkv-fsync", "valkey-replicated"])
    options = parser.parse_args()
    options.server_cores = options.server_cores or sorted(os.sched_getaffinity(0))[:-3][:9]
    assign_cores(options, 3)
    return options


def read_thread_counters(threads: Iterable[Path]) -> Counter[str]:
    counters: Counter[str] = Counter()
    for thread in threads:
        with suppress(OSError):  # The thread has exited.
            counters["cpu_ns"] += int((thread / "schedstat").read_text().split()[0])
            counters["wakeups"] += read_field(thread / "status", "voluntary_ctxt_switches:")
            disk_bytes = read_field(thread / "io", "write_bytes:")
            counters["disk_bytes"] += disk_bytes
            counters[(thread / "comm").read_text().strip()] += disk_bytes
    return counters


def read_field(path: Path, name: str) -> int:
    words = path.read_text().split()
    return int(words[words.index(name) + 1])


def read_process_counters(process_ids: Iterable[int]) -> Counter[str]:
    tasks = [Path(f"/proc/{process_id}/task") for process_id in process_ids]
    return read_thread_counters(thread for task in tasks for thread in task.iterdir())


def read_counters(
    cluster: LocalCluster, proxies: Sequence[LocalProxy], cores: Sequence[int]
) -> Counter[str]:
    start_time_ns = time.monotonic_ns()
    counters = read_process_counters(cluster.list_all_process_ids())
    counters["proxy_ns"] = read_process_counters(proxy.process_id for proxy in proxies)["cpu_ns"]
    counters["time_ns"] = (start_time_ns + time.monotonic_ns()) // 2
    with suppress(OSError):  # A container does not show them.
        kernel_threads = [Path("/proc", name) for name in KERNEL_THREAD_LIST.read_text().split()]
        counters["cpu_ns"] += read_thread_counters(kernel_threads)["cpu_ns"]
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in [f"cpu{core}" for core in cores]:
            idle_ns = (int(ticks[3]) + int(ticks[4])) * 10**9 // os.sysconf("SC_CLK_TCK")
            counters["core_ns"] += time.monotonic_ns() - idle_ns
    counters["disk_flushes"] = read_host_counters()["disk_flushes"]
    return counters


def list_transfer_flags(options: argparse.Namespace) -> list[str]:
    flags = [f"--migrate-slots={options.shards * 5 // 2}"]
    if options.transfers == "customer":
        flags += ["--transfer-pattern=sweep", "--import-abort-share=0"]
        shard_bytes = round(options.duration * REQUIRED_IMPORT_BYTES_PER_SECOND)
    else:
        shard_bytes = (WARMUP_SECONDS + options.duration) * 555_000
    return [*flags, f"--import-bytes={round(options.shards * shard_bytes * options.import_scale)}"]


def list_load_flags(
    options: argparse.Namespace,
    system: System,
    profile: str,
    run_index: int,
    start_time: float,
    interval_seconds: float,
) -> list[object]:
    flags = [
        *("--skip-preload", "--rate", options.shards * options.shard_rate),
        *("--start-at", start_time, "--warmup", WARMUP_SECONDS, "--duration", options.duration),
        *("--random-seed", run_index + 1, "--interval-ms", round(1000 * interval_seconds)),
        *("--process-count", options.generators),
        *("--threads", max(1, len(options.generator_cores) // options.generators)),
        *system.list_generator_flags(profile),
    ]
    if options.transfers and not system.peer:
        flags += list_transfer_flags(options)
    return flags


def find_event_loops(cluster: LocalCluster, proxies: Sequence[LocalProxy]) -> dict[str, list[int]]:
    process_ids = {
        "server": thread_trace.filter_processes(cluster.list_all_process_ids(), "slotkv-server"),
        "proxy": [proxy.process_id for proxy in proxies],
        "generator": thread_trace.list_child_processes("slotkv-bench"),
    }
    return {
        role: list(map(thread_trace.find_busiest_thread, items))
        for role, items in process_ids.items()
    }


def pin_event_loops(options: argparse.Namespace, thread_ids: dict[str, list[int]]) -> None:
    for role in options.pin:
        cores = getattr(options, f"{role}_cores") or options.generator_cores
        for index, thread_id in enumerate(thread_ids[role]):
            os.sched_setaffinity(thread_id, [cores[index % len(cores)]])


def measure_profile(
    options: argparse.Namespace,
    system: System,
    cluster: LocalCluster,
    proxies: Sequence[LocalProxy],
    profile: str,
    run_index: int,
) -> Figures:
    start_time = time.time() + 0.5 + options.shards / 50
    seconds = WARMUP_SECONDS + options.duration
    interval_seconds = (
        thread_trace.INTERVAL_SECONDS if options.trace else min(WINDOW_SECONDS, options.duration)
    )
    flags = list_load_flags(options, system, profile, run_index, start_time, interval_seconds)

    def run_machine(index: int) -> str:
        proxy_flags = ["--proxy", proxies[index].address] if proxies else []
        return run_generator(options, cluster, *flags, "--process-index", index, *proxy_flags)

    with ThreadPoolExecutor(options.generators) as executor:
        outputs = executor.map(run_machine, range(options.generators))
        # Listing the sockets delays requests, so it happens during the warm-up.
        time.sleep(max(0, start_time + 0.35 * WARMUP_SECONDS - time.time()))
        loop_ids = find_event_loops(cluster, proxies) if options.pin or options.trace else {}
        pin_event_loops(options, loop_ids)
        old_packets = read_packet_counters(cluster.list_all_process_ids())
        time.sleep(max(0, start_time + 0.85 * WARMUP_SECONDS - time.time()))
        packets = read_packet_counters(cluster.list_all_process_ids()) - old_packets
        time.sleep(max(0, start_time + WARMUP_SECONDS + MARGIN_SECONDS - time.time()))
        old_counters = read_counters(cluster, proxies, options.server_cores)
        with thread_trace.trace_threads(loop_ids) if options.trace else nullcontext() as trace:
            time.sleep(max(0, start_time + seconds - 2 * MARGIN_SECONDS - time.time()))
        counters = read_counters(cluster, proxies, options.server_cores) - old_counters
    reports = list(map(json.loads, outputs))
    rate = sum(report["operations_per_second"] for report in reports)
    operation_count = rate * counters["time_ns"] / 1e9
    shard_seconds = options.shards * options.duration
    imported_bytes, migrated_keys = (
        sum(report["totals"][name] for report in reports) / shard_seconds
        for name in ("imported_bytes", "migrated_keys")
    )
    transfer_figures = {
        "Import MB/s per shard": imported_bytes / 1e6,
        "Import / required": imported_bytes / REQUIRED_IMPORT_BYTES_PER_SECOND,
        "Migrated keys/s per shard": migrated_keys,
    }
    window_latencies = [
        max(window["checkout_latency_ms"]["p99"] for window in windows)
        for windows in zip(*(report["timeline"] for report in reports), strict=False)
    ]
    if trace:
        print(thread_trace.format_trace(trace, reports), file=sys.stderr)
    elif len(window_latencies) > 1:
        latencies = " ".join(f"{latency:.1f}" for latency in window_latencies)
        print(f"p99 ms of each {WINDOW_SECONDS} s: {latencies}", file=sys.stderr)
    return {
        "Thousand operations/s": rate / 1000,
        "CPU µs": counters["cpu_ns"] / 1000 / operation_count,
        "Core µs": counters["core_ns"] / 1000 / operation_count,
        "Proxy µs": counters["proxy_ns"] / 1000 / operation_count,
        "Client packets": packets["client_packets"] * 1e9 / packets["packet_time_ns"] / rate,
        "Peer packets": packets["peer_packets"] * 1e9 / packets["packet_time_ns"] / rate,
        "Wake-ups": counters["wakeups"] / operation_count,
        "Syncs": counters["disk_flushes"] / operation_count,
        "Disk bytes": counters["disk_bytes"] / operation_count,
        **{name: counters[thread] / operation_count for name, thread in WRITER_THREADS.items()},
        "p50 ms": max(report["checkout_latency_ms"]["p50"] for report in reports),
        "p99 ms": max(report["checkout_latency_ms"]["p99"] for report in reports),
        **({} if trace else {f"Worst {WINDOW_SECONDS} s p99 ms": max(window_latencies)}),
        **(transfer_figures if options.transfers else {}),
    }


def measure_footprint(cluster: LocalCluster, directory: Path) -> Figures:
    resident_kibibytes = sum(
        read_field(Path(f"/proc/{process_id}/status"), "VmHWM:")
        for process_id in cluster.list_all_process_ids()
    )
    file_bytes = 0
    for path in directory.rglob("*"):
        with suppress(OSError):  # A server has renamed or removed it.
            file_bytes += path.stat().st_blocks * 512
    return {"Peak memory GB": resident_kibibytes * 1024 / 1e9, "Files GB": file_bytes / 1e9}


def run_generator(options: argparse.Namespace, cluster: LocalCluster, *flags: object) -> str:
    return run_program(
        *("taskset", "--cpu-list", ",".join(map(str, options.generator_cores))),
        *(SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench", "onsale", "--json", "--quiet"),
        *("--seed", cluster.seed, "--keys", options.shards * options.shard_keys),
        *(*flags, *options.generator_flags),
    )


def preload_keys(options: argparse.Namespace, system: System, cluster: LocalCluster) -> None:
    flags = [
        *("--preload-only", "--threads", len(options.generator_cores), *system.generator_flags),
        *("--process-count", options.generators, "--start-at", time.time()),
    ]
    for index in range(options.generators):
        run_generator(options, cluster, *flags, "--process-index", index)


def measure_system(
    options: argparse.Namespace, system: System, run_index: int
) -> Iterator[tuple[str, str, Figures]]:
    """Yields the profile, the name of the configuration and its figures."""
    ports = find_free_ports(options.base_port, options.shards)
    os.sched_setaffinity(0, options.server_cores)  # The servers inherit it.
    with (
        tempfile.TemporaryDirectory(dir=options.output_directory) as directory,
        system.run_cluster(Path(directory).absolute(), ports) as cluster,
    ):
        os.sched_setaffinity(0, options.generator_cores)
        preload_keys(options, system, cluster)
        for link in ["direct"] if system.peer else options.links:
            with run_proxies(
                system.program_directory,
                cluster,
                0 if link == "direct" else options.generators,
                options.proxy_cores or options.generator_cores,
                options.proxy_flags,
            ) as proxies:
                name = f"{system.name}, proxies" if proxies else system.name
                for profile in options.profiles:
                    figures = measure_profile(options, system, cluster, proxies, profile, run_index)
                    figures |= measure_footprint(cluster, Path(directory))
                    yield profile, name, figures
        cluster.kill_processes()


def format_row(profile: str, system_name: str, runs: Sequence[Figures]) -> str:
    cells = [profile, system_name]
    for name in runs[0]:
        values = [figures[name] for figures in runs]
        median, low, high = (
            f"{value:.0f}" if value >= 100 else f"{value:.3g}"
            for value in (statistics.median(values), min(values), max(values))
        )
        cells.append(median if len(runs) == 1 else f"{median} ({low}-{high})")
    return f"| {' | '.join(cells)} |"


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    results: defaultdict[tuple[str, str], list[Figures]] = defaultdict(list)
    for run_index in range(options.runs):
        for system in rotate_systems(select_systems(options), run_index):
            for profile, name, figures in measure_system(options, system, run_index):
                results[profile, name].append(figures)
                print(format_row(profile, name, [figures]), file=sys.stderr)
    print(f"| Profile | System | {' | '.join(figures)} |\n|{'---|' * (len(figures) + 2)}")
    for (profile, system_name), runs in sorted(results.items()):
        print(format_row(profile, system_name, runs))


if __name__ == "__main__":
    run_script(main)
