"""Shows where the time of one on-sale through proxies goes. Needs root and perf.

It takes the options of benchmarks.density, and makes one run of the first system and profile.
Triples are the median, the 90th percentile and the maximum over the servers.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any
from urllib.request import urlopen

from benchmarks import density, phase_times, thread_states, thread_trace
from benchmarks.clusters import (
    HOST,
    SLOTKV_PROGRAM_DIRECTORY,
    LocalCluster,
    find_free_ports,
    run_program,
    run_script,
)
from benchmarks.host_load import read_host_counters
from benchmarks.options import select_systems
from benchmarks.proxies import LocalProxy, run_proxies
from benchmarks.systems import System

METRICS_BASE_PORT = 21000
HISTOGRAM_NAMES = ("commit", "read_confirmation", "log_sync")
SLOW_INTERVAL_SHARE = 0.05
Report = Mapping[str, Any]


def read_duration_totals(cluster: LocalCluster) -> Counter[str]:
    """Sums the microseconds and the counts of the nodes' histograms in HISTOGRAM_NAMES."""
    totals: Counter[str] = Counter()
    for index in range(len(cluster.ports)):
        with urlopen(f"http://{HOST}:{METRICS_BASE_PORT + index}/metrics") as response:
            values = dict(line.rsplit(" ", 1) for line in response.read().decode().splitlines())
        for name in HISTOGRAM_NAMES:
            totals[f"{name}_us"] += round(
                1e6 * float(values[f"slotkv_{name}_duration_seconds_sum"])
            )
            totals[name] += int(values[f"slotkv_{name}_duration_seconds_count"])
    return totals


def format_percentages(shares: Mapping[str, float]) -> str:
    return " ".join(f"{name}={100 * share:.0f}" for name, share in shares.items() if share >= 0.005)


def format_thread_shares(
    trace: thread_trace.ThreadTrace,
    samples: thread_states.StateSamples,
    thread_ids: Mapping[str, Sequence[int]],
    profile_path: Path,
) -> str:
    """Divides each role's wall time. The samples divide its measured running and sleeping time."""
    roles = {thread_id: role for role, items in thread_ids.items() for thread_id in items}
    log_ids = dict(zip(thread_ids["server"], thread_ids["log"], strict=True))
    lines = []
    for role, activities in thread_states.count_activities(profile_path, roles).items():
        times = trace.compute_shares(role, trace.times[0], trace.times[-1])
        run_share, queue_share = map(statistics.fmean, zip(*times, strict=True))
        locations: Counter[str] = Counter()
        for _, states in samples:
            for thread_id in thread_ids[role]:
                location = states[thread_id].location
                if location == "poll" and role == "server":
                    location += "" if states[log_ids[thread_id]].location == "futex" else "+log"
                locations[location] += location != "runnable"
        running, sleeping = (
            format_percentages({name: share * n / counts.total() for name, n in (+counts).items()})
            for share, counts in ((run_share, activities), (1 - run_share - queue_share, locations))
        )
        lines.append(
            f"{role} %: runs {100 * run_share:.0f} (max {100 * max(times)[0]:.0f}) [{running}] "
            f"run queue {100 * queue_share:.0f} sleeps [{sleeping}]"
        )
    return "\n".join(lines)


def format_slow_intervals(
    trace: thread_trace.ThreadTrace,
    samples: thread_states.StateSamples,
    log_ids: Sequence[int],
    report: Report,
) -> str:
    """Compares the frequency of each condition before the slowest intervals and before all."""
    start = report["run"]["measurement_start_unix_ms"] / 1000
    latencies = {
        end: interval["checkout_latency_ms"]["p99"]
        for index, interval in enumerate(report["timeline"])
        if trace.times[5] < (end := start + (index + 1) * thread_trace.INTERVAL_SECONDS)
        and end < trace.times[-1]
    }
    stall_times = [when for when, states in samples if any(states[i].is_stalled for i in log_ids)]

    def is_above(role: str, column: int, limit: float, end: float) -> bool:
        shares = trace.compute_shares(role, end - thread_trace.CAUSE_SECONDS, end)
        return any(row[column] >= limit for row in shares)

    conditions: dict[str, Callable[[float], bool]] = {
        "burst": lambda end: (end - start - 0.9) % 1 < 0.1 + thread_trace.CAUSE_SECONDS,
        "disk stall": lambda end: any(
            0 <= end - when <= thread_trace.CAUSE_SECONDS for when in stall_times
        ),
    }
    for role in ("server", "proxy", "generator"):
        conditions[f"{role} full"] = partial(is_above, role, 0, thread_trace.SATURATED_SHARE)
        conditions[f"{role} queued"] = partial(is_above, role, 1, thread_trace.WAITING_SHARE)
    ranked = sorted(latencies, key=latencies.__getitem__, reverse=True)
    groups = (ranked[: round(SLOW_INTERVAL_SHARE * len(ranked))], ranked)
    return "% of slowest/all intervals: " + ", ".join(
        f"{name} " + "/".join(f"{100 * statistics.fmean(map(test, ends)):.0f}" for ends in groups)
        for name, test in conditions.items()
    )


def merge_reports(outputs: Sequence[str], directory: Path) -> Report:
    paths = [directory / f"report-{index}.json" for index in range(len(outputs))]
    for path, output in zip(paths, outputs, strict=True):
        path.write_text(output)
    program = SLOTKV_PROGRAM_DIRECTORY / "slotkv-bench"
    report: Report = json.loads(run_program(program, "merge", "--json", *paths))
    return report


def format_results(report: Report, counters: Counter[str], durations: Counter[str]) -> str:
    seconds = counters["time_ns"] / 1e9
    rate = report["operations_per_second"]
    totals = report["totals"]
    latencies = (
        f"{kind} p50/p99 {values['p50']:.1f}/{values['p99']:.1f} ms"
        for kind in ("checkout", "operation")
        for values in [report[f"{kind}_latency_ms"]]
    )
    means = (
        f"{name} {durations[f'{name}_us'] / max(durations[name], 1) / 1000:.2f}"
        for name in HISTOGRAM_NAMES
    )
    return (
        f"{rate / 1000:.0f}k/s, server {counters['cpu_ns'] / 1000 / rate / seconds:.2f} us, "
        f"proxy {counters['proxy_ns'] / 1000 / rate / seconds:.2f} us, {', '.join(latencies)}, "
        f"failed {totals['failed_operations'] + totals['unknown_operations']}, "
        f"imported {totals['imported_bytes'] / 1e6:.0f} MB, moved {totals['migrated_keys']} keys\n"
        f"mean ms: {', '.join(means)}; disk {counters['disk_bytes'] / 1e6 / seconds:.0f} MB/s, "
        f"{counters['disk_flushes'] / seconds:.0f} flushes/s"
    )


def measure_load(
    options: argparse.Namespace,
    system: System,
    cluster: LocalCluster,
    proxies: Sequence[LocalProxy],
    directory: Path,
) -> None:
    old_durations = read_duration_totals(cluster)
    start_time = time.time() + 0.5 + options.shards / 50
    measurement_start = start_time + density.WARMUP_SECONDS
    end_time = measurement_start + options.duration - 2 * density.MARGIN_SECONDS
    flags = density.list_load_flags(
        options, system, options.profiles[0], 0, start_time, thread_trace.INTERVAL_SECONDS
    )
    run_generator = partial(density.run_generator, options, cluster, *flags)
    profile_path = directory / "perf.data"
    with ThreadPoolExecutor(len(proxies) + 1) as executor:
        futures = [
            executor.submit(run_generator, "--process-index", index, "--proxy", proxy.address)
            for index, proxy in enumerate(proxies)
        ]
        time.sleep(max(0, start_time + 0.35 * density.WARMUP_SECONDS - time.time()))
        thread_ids = density.find_event_loops(cluster, proxies)
        thread_ids["log"] = [
            thread_states.find_named_thread(item, "slotkv-log") for item in thread_ids["server"]
        ]
        profile = executor.submit(
            thread_states.record_profile, profile_path, end_time - time.time()
        )
        time.sleep(max(0, measurement_start + density.MARGIN_SECONDS - time.time()))
        old_counters = density.read_counters(cluster, proxies, options.server_cores)
        old_steal_ms = read_host_counters()["steal_ms"]
        with thread_trace.trace_threads(thread_ids) as trace:
            all_ids = [item for items in thread_ids.values() for item in items]
            samples = thread_states.sample_thread_states(all_ids, end_time)
        counters = density.read_counters(cluster, proxies, options.server_cores) - old_counters
        steal_ms = read_host_counters()["steal_ms"] - old_steal_ms
        time.sleep(2 * density.MARGIN_SECONDS + 0.5)
        durations = read_duration_totals(cluster) - old_durations
    profile.result()
    outputs = [future.result() for future in futures]
    report = merge_reports(outputs, directory)
    latencies = [json.loads(output)["checkout_latency_ms"]["p99"] for output in outputs]
    print(phase_times.format_logged_phases(cluster, directory, measurement_start))
    print(format_thread_shares(trace, samples, thread_ids, profile_path))
    print(format_slow_intervals(trace, samples, thread_ids["log"], report))
    print(f"generators' p99 {min(latencies):.0f}-{max(latencies):.0f} ms, steal {steal_ms} ms")
    print(format_results(report, counters, durations))


def main() -> None:
    options = density.parse_options("measure_time_shares", __doc__)
    system = select_systems(options)[0]
    system = replace(
        system, server_flags=[*system.server_flags, "--metrics-port", str(METRICS_BASE_PORT)]
    )
    options.output_directory.mkdir(parents=True, exist_ok=True)
    ports = find_free_ports(options.base_port, options.shards)
    os.sched_setaffinity(0, options.server_cores)  # The servers inherit it.
    with (
        tempfile.TemporaryDirectory(dir=options.output_directory) as directory,
        system.run_cluster(Path(directory).absolute(), ports) as cluster,
    ):
        os.sched_setaffinity(0, options.generator_cores)
        old_counters = density.read_counters(cluster, [], options.server_cores)
        finish_times = phase_times.measure_preload(
            cluster, partial(density.preload_keys, options, system, cluster)
        )
        counters = density.read_counters(cluster, [], options.server_cores) - old_counters
        print(
            f"preload: {phase_times.format_quantiles(finish_times)} s, "
            f"{counters['disk_bytes'] / 1e9:.1f} GB written, {counters['cpu_ns'] / 1e9:.0f} CPU s"
        )
        proxy_cores = options.proxy_cores or options.generator_cores
        with run_proxies(
            system.program_directory, cluster, options.generators, proxy_cores, options.proxy_flags
        ) as proxies:
            measure_load(options, system, cluster, proxies, Path(directory))
        footprint = density.measure_footprint(cluster, Path(directory))
        print(", ".join(f"{name} {value:.0f}" for name, value in footprint.items()))
        cluster.kill_processes()


if __name__ == "__main__":
    run_script(main)
