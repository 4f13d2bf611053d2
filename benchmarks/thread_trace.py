"""Relates the slow moments of a run to the event loops that were saturated or lacked a core."""

import os
import statistics
import threading
import time
from bisect import bisect
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

INTERVAL_SECONDS = 0.01
# A request is delayed by what happened in this time before its reply.
CAUSE_SECONDS = 0.03
SATURATED_SHARE = 0.9
WAITING_SHARE = 0.25
SLOW_INTERVAL_SHARE = 0.1
PHASE_COUNT = 10


@dataclass
class ThreadTrace:
    """For each role, such as "server", the nanoseconds that its threads have run and waited."""

    times: list[float] = field(default_factory=list)
    samples: list[dict[str, list[tuple[int, int]]]] = field(default_factory=list)

    def compute_shares(self, role: str, start: float, end: float) -> list[tuple[float, float]]:
        """Returns the share of the period that each thread ran, and that it waited for a core."""
        last = max(min(bisect(self.times, end), len(self.times) - 1), 1)
        first = min(bisect(self.times, start), last - 1)
        duration_ns = (self.times[last] - self.times[first]) * 1e9
        return [
            ((new[0] - old[0]) / duration_ns, (new[1] - old[1]) / duration_ns)
            for old, new in zip(self.samples[first][role], self.samples[last][role], strict=True)
        ]


def list_child_processes(name: str) -> list[int]:
    children = (path.read_text().split() for path in Path("/proc/self/task").glob("*/children"))
    return filter_processes([int(child) for group in children for child in group], name)


def filter_processes(process_ids: Sequence[int], name: str) -> list[int]:
    return [item for item in process_ids if Path(f"/proc/{item}/comm").read_text().strip() == name]


def find_busiest_thread(process_id: int) -> int:
    threads = Path(f"/proc/{process_id}/task").iterdir()
    return int(max(threads, key=lambda path: int((path / "schedstat").read_text().split()[0])).name)


@contextmanager
def trace_threads(thread_ids: Mapping[str, Sequence[int]]) -> Iterator[ThreadTrace]:
    trace = ThreadTrace()
    stop_event = threading.Event()
    descriptors = {
        role: [os.open(f"/proc/{item}/task/{item}/schedstat", os.O_RDONLY) for item in items]
        for role, items in thread_ids.items()
    }

    def read_times(descriptor: int) -> tuple[int, int]:
        run_ns, wait_ns, _ = map(int, os.pread(descriptor, 100, 0).split())
        return run_ns, wait_ns

    def take_samples() -> None:
        with suppress(ProcessLookupError):
            while not stop_event.wait(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS):
                trace.samples.append(
                    {role: list(map(read_times, items)) for role, items in descriptors.items()}
                )
                trace.times.append(time.time())

    sampler = threading.Thread(target=take_samples)
    sampler.start()
    try:
        yield trace
    finally:
        stop_event.set()
        sampler.join()
        for items in descriptors.values():
            for descriptor in items:
                os.close(descriptor)


def format_trace(trace: ThreadTrace, reports: Sequence[Mapping[str, Any]]) -> str:
    """`reports` are those of the generators, with intervals of INTERVAL_SECONDS."""
    start = reports[0]["run"]["measurement_start_unix_ms"] / 1000
    latencies = [
        max(interval["checkout_latency_ms"]["p99"] for interval in intervals)
        for intervals in zip(*(report["timeline"] for report in reports), strict=False)
    ]
    end_times = [start + (index + 1) * INTERVAL_SECONDS for index in range(len(latencies))]
    by_phase: list[list[float]] = [[] for _ in range(PHASE_COUNT)]
    for index, latency in enumerate(latencies):
        by_phase[int((index + 0.5) * INTERVAL_SECONDS % 1 * PHASE_COUNT)].append(latency)
    medians = " ".join(f"{statistics.median(values):.0f}" for values in by_phase)
    lines = [f"Median p99 ms of each tenth of a second (the last is the burst): {medians}"]
    ranked_times = [end for _, end in sorted(zip(latencies, end_times, strict=True), reverse=True)]
    slow_times = ranked_times[: round(SLOW_INTERVAL_SHARE * len(ranked_times))]
    for role in (role for role, threads in trace.samples[0].items() if threads):
        run_shares, wait_shares = zip(
            *trace.compute_shares(role, start, end_times[-1]), strict=True
        )
        lines.append(
            f"{role}: runs {statistics.mean(run_shares):.0%} (at most {max(run_shares):.0%}), "
            f"waits {statistics.mean(wait_shares):.0%}; "
            f"all intervals: {describe_causes(trace, role, end_times)}; "
            f"slowest {SLOW_INTERVAL_SHARE:.0%}: {describe_causes(trace, role, slow_times)}"
        )
    return "\n".join(lines)


def describe_causes(trace: ThreadTrace, role: str, end_times: Sequence[float]) -> str:
    periods = [trace.compute_shares(role, end - CAUSE_SECONDS, end) for end in end_times]
    saturated = statistics.fmean(any(run >= SATURATED_SHARE for run, _ in row) for row in periods)
    waiting = statistics.fmean(any(wait >= WAITING_SHARE for _, wait in row) for row in periods)
    return f"{saturated:.0%} saturated, {waiting:.0%} waiting"
