"""Prints this machine's load as one JSON line per second.

The fields separate slotkv's cost from that of other programs, and show stalls that come from the
hypervisor, the network or the disk. benchmarks/multi_host/README.md describes them.
"""

import argparse
import json
import os
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

SLEEP_SECONDS = 0.01
PROGRAM_COUNT = 4
TICK_MILLISECONDS = 1000 // os.sysconf("SC_CLK_TCK")
TCP_COUNTERS = {
    "InSegs": "received_packets",
    "OutSegs": "sent_packets",
    "RetransSegs": "retransmissions",
    "TCPTimeouts": "retransmission_timeouts",
    "PassiveOpens": "accepted_connections",
}


def read_process_cpu_times() -> Counter[tuple[str, str]]:
    """Returns the milliseconds of CPU time for each process ID and program name."""
    times: Counter[tuple[str, str]] = Counter()
    for path in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):  # The process has exited.
            head, _, tail = path.read_text().rpartition(")")
            process_id, _, name = head.partition(" (")
            name = name.partition("/")[0]  # Kernel workers change the rest of their names.
            times[process_id, name] = sum(map(int, tail.split()[11:13])) * TICK_MILLISECONDS
    return times


def list_kernel_threads() -> set[str]:
    """Returns their process IDs. A container shows none."""
    with suppress(OSError):
        if Path("/proc/2/comm").read_text() == "kthreadd\n":
            return set(Path("/proc/2/task/2/children").read_text().split())
    return set()


def read_host_counters() -> Counter[str]:
    counters: Counter[str] = Counter()
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    user, nice, system, _, _, interrupt, soft_interrupt, steal = ticks
    counters["cpu_ms"] = (user + nice + system + interrupt + soft_interrupt) * TICK_MILLISECONDS
    counters["steal_ms"] = steal * TICK_MILLISECONDS
    for file_name in ("snmp", "netstat"):
        rows = [line.split() for line in Path("/proc/net", file_name).read_text().splitlines()]
        for names, values in zip(rows[::2], rows[1::2], strict=True):
            for name in TCP_COUNTERS.keys() & names:
                counters[TCP_COUNTERS[name]] = int(values[names.index(name)])
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        counters["disk_writes"] += int(fields[4])
        counters["disk_written_kib"] += int(fields[6]) // 2
        counters["disk_flushes"] += int(fields[15])
        counters["disk_write_ms"] += int(fields[7])
    return counters


def measure_wakeup_delay(end_time: int) -> int:
    """Sleeps in short steps until `end_time`. Returns the longest overrun in milliseconds."""
    longest_seconds = SLEEP_SECONDS
    while (start_time := time.time()) < end_time:
        time.sleep(SLEEP_SECONDS)
        longest_seconds = max(longest_seconds, time.time() - start_time)
    return round((longest_seconds - SLEEP_SECONDS) * 1000)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m benchmarks.host_load", description=__doc__)
    parser.add_argument("--duration", type=int, default=10, help="seconds (default: %(default)s)")
    end_time = int(time.time()) + parser.parse_args().duration
    old_counters, old_times = read_host_counters(), read_process_cpu_times()
    while (second := int(time.time())) < end_time:
        row = {"time": second, "wakeup_delay_ms": measure_wakeup_delay(second + 1)}
        counters, times = read_host_counters(), read_process_cpu_times()
        row |= {name: value - old_counters[name] for name, value in counters.items()}
        program_times: Counter[str] = Counter()
        for (_, name), milliseconds in (times - old_times).items():
            program_times[name] += milliseconds
        busiest_programs = dict(program_times.most_common(PROGRAM_COUNT))
        print(json.dumps({**row, "program_cpu_ms": busiest_programs}), flush=True)
        old_counters, old_times = counters, times


if __name__ == "__main__":
    main()
