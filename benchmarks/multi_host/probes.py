"""Times echo messages and disk syncs beside the load, which together limit its latency."""

import math
import os
import random
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

from benchmarks.clusters import run_program
from benchmarks.multi_host.layout import Layout

WINDOW_SECONDS = 10
SYNC_INTERVAL_SECONDS = 0.02
SYNC_BYTES = 16384
LIMIT_SAMPLE_COUNT = 100_000

Buckets = list[tuple[int, int]]  # Microseconds, and the number of samples.


def count_by_window(samples: Iterable[tuple[int, int]], duration: int) -> list[Buckets]:
    """Rounds the latency of each (start time, latency) in microseconds to two digits."""
    windows: list[Counter[int]] = [Counter() for _ in range(math.ceil(duration / WINDOW_SECONDS))]
    for start_time, latency in samples:
        index = min(start_time // (WINDOW_SECONDS * 1_000_000), len(windows) - 1)
        windows[index][round(latency, 2 - len(str(latency)))] += 1
    return [list(window.items()) for window in windows]


def order_replies(samples: Iterable[tuple[int, int]]) -> Iterable[tuple[int, int]]:
    """Delays each reply until all earlier ones have arrived, as one connection to a proxy does."""
    end_time = 0
    for start_time, latency in sorted(samples):
        end_time = max(end_time, start_time + latency)
        yield start_time, end_time - start_time


def list_echo_addresses(layout: Layout) -> list[str]:
    return [f"{host}:{layout.echo_port}" for host in layout.servers]


def probe_network(layout: Layout, tool_directory: Path, duration: int) -> dict[str, list[Buckets]]:
    program = tool_directory / "slotkv-echo-bench"
    fields = run_program(program, "probe", duration, *list_echo_addresses(layout)).split()
    samples = list(zip(map(int, fields[::2]), map(int, fields[1::2]), strict=True))
    return {
        "echo": count_by_window(samples, duration),
        "ordered_echo": count_by_window(order_replies(samples), duration),
    }


def probe_disk(layout: Layout, duration: int) -> dict[str, list[Buckets]]:
    samples = []
    with tempfile.TemporaryFile(dir=layout.data_directory) as file:
        first_time = time.monotonic()
        while (start_time := time.monotonic()) < first_time + duration:
            os.pwrite(file.fileno(), bytes(SYNC_BYTES), 0)
            os.fdatasync(file.fileno())
            latency = time.monotonic() - start_time
            samples.append((round((start_time - first_time) * 1e6), round(latency * 1e6)))
            time.sleep(SYNC_INTERVAL_SECONDS)
    return {"sync": count_by_window(samples, duration)}


def merge_buckets(histograms: Iterable[Buckets]) -> Counter[int]:
    counts: Counter[int] = Counter()
    for buckets in histograms:
        counts.update(dict(buckets))
    return counts


def compute_percentiles(counts: Mapping[int, int]) -> dict[str, float]:
    """Returns milliseconds, or nothing without a sample."""
    percentiles: dict[str, float] = {}
    sample_count, total_count = 0, sum(counts.values())
    for latency, count in sorted(counts.items()):
        sample_count += count
        for percent in (50, 99):
            if sample_count * 100 >= percent * total_count:
                percentiles.setdefault(f"p{percent}", round(latency / 1000, 2))
    return percentiles


def add_distributions(distributions: Sequence[Mapping[int, int]]) -> Counter[int]:
    """Returns the distribution of the sum of one independent sample from each."""
    generator = random.Random(0)
    samples = (
        generator.choices(list(counts), list(counts.values()), k=LIMIT_SAMPLE_COUNT)
        for counts in distributions
    )
    return Counter(map(sum, zip(*samples, strict=True)))


def summarize_latencies(histograms: Mapping[str, Iterable[Buckets]]) -> dict[str, Any]:
    counts = {name: merge_buckets(values) for name, values in histograms.items()}
    # A checkout needs a round trip to its primary, another to a replica, and one sync there.
    if all(steps := [counts.get(name, Counter()) for name in ("echo", "echo", "sync")]):
        counts["limit"] = add_distributions(steps)
    return {f"{name}_latency_ms": compute_percentiles(value) for name, value in counts.items()}


def summarize_probes(
    machines: Iterable[Mapping[str, list[Buckets]]], timeline: Iterable[Mapping[str, Any]]
) -> tuple[dict[str, Any], list[dict[str, Any]]]:
    """Returns the latencies of the whole run, and those of each window with its checkouts."""
    totals: defaultdict[str, list[Buckets]] = defaultdict(list)
    windows: defaultdict[int, defaultdict[str, list[Buckets]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for probes in machines:
        for name, histograms in probes.items():
            totals[name] += histograms
            for index, buckets in enumerate(histograms):
                windows[index][name].append(buckets)
    for interval in timeline:
        if (index := math.ceil(interval["end_seconds"] / WINDOW_SECONDS) - 1) in windows:
            windows[index]["checkout"].append(interval["checkout_histogram_us"])
    return summarize_latencies(totals), list(map(summarize_latencies, windows.values()))
