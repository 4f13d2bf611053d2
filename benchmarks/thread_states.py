"""Measures what threads execute, using perf, and where they sleep, using /proc."""

import os
import random
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from benchmarks.clusters import run_program

# Random intervals avoid aliasing with the servers' tick.
MIN_SAMPLE_SECONDS = 0.01
MAX_SAMPLE_SECONDS = 0.02
PERF_FREQUENCY_HZ = 97
# The first activity with a substring in a sample's kernel stack classifies the sample.
KERNEL_ACTIVITIES = {
    "send": ("sys_send", "sock_write_iter"),
    "receive": ("sys_recv", "sock_read_iter"),
    "disk": ("sys_pwrite", "sys_fdatasync", "sys_fsync", "sys_fallocate", "ext4_"),
    "poll": ("sys_epoll", "sys_futex", "sys_ppoll", "eventfd_"),
    "fault": ("page_fault",),
}


@dataclass(frozen=True)
class ThreadState:
    location: str  # "runnable", "poll", "futex" or "kernel", which for a log thread is the disk.
    is_stalled: bool  # Has been blocked in "kernel" without running since the previous sample.


StateSamples = list[tuple[float, dict[int, ThreadState]]]


def find_named_thread(process_id: int, name: str) -> int:
    threads = Path(f"/proc/{process_id}/task").iterdir()
    return next(int(path.name) for path in threads if (path / "comm").read_text().strip() == name)


def classify_wait_channel(channel: bytes) -> str:
    if channel == b"0":
        return "runnable"
    return next((name for name in ("poll", "futex") if name.encode() in channel), "kernel")


def sample_thread_states(thread_ids: Sequence[int], end_time: float) -> StateSamples:
    samples: StateSamples = []
    old_statistics: dict[int, bytes] = {}
    with ExitStack() as stack:
        descriptors = {}
        for thread_id in thread_ids:
            for name in ("wchan", "schedstat"):
                path = Path(f"/proc/{thread_id}/task/{thread_id}/{name}")
                descriptors[thread_id, name] = stack.enter_context(path.open("rb")).fileno()
        while time.time() < end_time:
            time.sleep(random.uniform(MIN_SAMPLE_SECONDS, MAX_SAMPLE_SECONDS))
            states = {}
            for thread_id in thread_ids:
                location = classify_wait_channel(os.pread(descriptors[thread_id, "wchan"], 100, 0))
                statistics = b""
                if location == "kernel":
                    statistics = os.pread(descriptors[thread_id, "schedstat"], 100, 0)
                is_stalled = location == "kernel" and statistics == old_statistics.get(thread_id)
                old_statistics[thread_id] = statistics
                states[thread_id] = ThreadState(location, is_stalled)
            samples.append((time.time(), states))
    return samples


def record_profile(path: Path, seconds: float) -> None:
    run_program(
        *("perf", "record", "--all-cpus", "--event=cpu-clock", f"--freq={PERF_FREQUENCY_HZ}"),
        *("-g", "--kernel-callchains", "--no-buildid", f"--output={path}", "sleep", seconds),
    )


def count_activities(path: Path, thread_roles: Mapping[int, str]) -> dict[str, Counter[str]]:
    """Returns the number of samples in the profile at `path` for each role and activity."""
    counts: dict[str, Counter[str]] = {role: Counter() for role in thread_roles.values()}
    text = run_program("perf", "script", f"--input={path}", "--fields=tid,ip,sym")
    for sample in filter(str.strip, text.split("\n\n")):
        thread_id, *frames = sample.split()
        if role := thread_roles.get(int(thread_id)):
            stack = " ".join(frames)
            matches = (
                activity
                for activity, symbols in KERNEL_ACTIVITIES.items()
                if any(symbol in stack for symbol in symbols)
            )
            counts[role][next(matches, "kernel" if stack.startswith("ffff") else "user")] += 1
    return counts
