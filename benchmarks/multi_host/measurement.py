"""Runs one on-sale from all clients, and samples every machine meanwhile."""

import argparse
import json
import subprocess
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import Any

from benchmarks.clusters import BenchmarkError, run_program, wait_until
from benchmarks.host_load import list_kernel_threads, read_host_counters, read_process_cpu_times
from benchmarks.multi_host.coordination import join_machines
from benchmarks.multi_host.layout import Layout
from benchmarks.multi_host.probes import list_echo_addresses, probe_disk, probe_network
from benchmarks.multi_host.servers import format_flags, list_server_process_ids
from benchmarks.multi_host.summary import write_summary
from checker.resp import Client, ReplyError

# The customer's ratios, for each shard.
MOVING_SLOT_COUNT = 2.5
IMPORT_BYTES_PER_SECOND = 600_000
NODE_COUNTERS = (
    "term",
    "total_commands_processed",
    "total_barrier_waits",
    "total_redirects",
    "total_commits",
    "total_commit_usec",
    "eventloop_cycles",
)


def sleep_until(wall_time: float) -> None:
    time.sleep(max(0, wall_time - time.time()))


@contextmanager
def run_in_background(*command: object) -> Iterator[int]:
    """Yields the process ID."""
    with subprocess.Popen(list(map(str, command))) as process:
        try:
            yield process.pid
        finally:
            process.kill()


def start_proxy(layout: Layout, options: argparse.Namespace, stack: ExitStack) -> int:
    settings = {
        "seed": layout.seed,
        "bind": layout.bind_address,
        "port": layout.proxy_port,
        "password-file": layout.password_file,
        "availability-zone": layout.zone,
    }
    flags = format_flags(settings) + options.proxy_flags
    process_id = stack.enter_context(run_in_background(options.tools / "slotkv-proxy", *flags))

    def is_proxy_ready() -> bool:
        address = f"{layout.host}:{layout.proxy_port}"
        with suppress(OSError, ReplyError), Client(address, password=layout.read_password()):
            return True
        return False

    wait_until(is_proxy_ready, "the proxy accepts connections")
    return process_id


def list_generator_arguments(layout: Layout, options: argparse.Namespace) -> list[str]:
    shard_count = len(layout.list_shards())
    settings = {
        "seed": layout.seed,
        "password-file": layout.password_file,
        "process-count": len(layout.clients),
        "process-index": layout.index,
        "threads": 1,
        "batch-interval-us": 100,
        "keys": shard_count * options.shard_keys,
        "rate": shard_count * options.shard_rate,
        "warmup": options.warmup,
        "duration": options.duration,
    }
    if options.transfers:
        seconds = options.warmup + options.duration
        settings["migrate-slots"] = round(shard_count * MOVING_SLOT_COUNT)
        settings["import-bytes"] = shard_count * seconds * IMPORT_BYTES_PER_SECOND
    if options.proxy:
        settings["proxy"] = f"{layout.host}:{layout.proxy_port}"
    arguments = [
        *(str(options.tools / "slotkv-bench"), "onsale", "--json", "--quiet", "--skip-server-cpu"),
        *format_flags(settings),
        *options.generator_flags,
    ]
    # The last `--name=value` of each name counts.
    return list({argument.partition("=")[0]: argument for argument in arguments}.values())


def run_generator(arguments: Sequence[str], start_time: float) -> Any:
    """Returns the report, also of a run with violations."""
    command = [*arguments, "--skip-preload", f"--start-at={start_time:.3f}"]
    result = subprocess.run(command, stdout=subprocess.PIPE, check=False)
    if not result.stdout:
        raise BenchmarkError(f"slotkv-bench exited with {result.returncode} and no report")
    return json.loads(result.stdout)


def run_probe(layout: Layout, options: argparse.Namespace, start_time: float) -> object:
    sleep_until(start_time)
    if layout.is_server:
        return probe_disk(layout, options.duration)
    return probe_network(layout, options.tools, options.duration)


def read_node_counters(layout: Layout) -> Counter[tuple[str, str]]:
    counters: Counter[tuple[str, str]] = Counter()
    for address in layout.list_local_addresses():
        with (
            suppress(OSError, ReplyError),  # A fault has stopped the node.
            Client(address, password=layout.read_password()) as client,
        ):
            info = client.get_info()
            counters.update({(address, name): info.get(name, 0) for name in NODE_COUNTERS})
    return counters


def sample_machine(layout: Layout, start_time: float, duration: int) -> dict[str, Any]:
    """Returns this machine's counters and each program's CPU time, as rates per second."""
    sleep_until(start_time)
    old_time, old_times, old_counters = time.time(), read_process_cpu_times(), read_host_counters()
    sleep_until(start_time + duration)
    new_time, times, counters = time.time(), read_process_cpu_times(), read_host_counters()
    # The load ends on time, so a late second sample must not lengthen the period.
    seconds = min(new_time, start_time + duration) - old_time
    kernel_threads = list_kernel_threads()
    store_processes = set(map(str, list_server_process_ids(layout)))
    program_times: Counter[str] = Counter()
    counters -= old_counters
    for (process_id, name), milliseconds in (times - old_times).items():
        program_times[f"kernel_{name}" if process_id in kernel_threads else name] += milliseconds
        counters["kernel_cpu_ms"] += milliseconds if process_id in kernel_threads else 0
        counters["store_cpu_ms"] += milliseconds if process_id in store_processes else 0
    return {
        "rates": {name: value / seconds for name, value in counters.items()},
        "program_cores": {name: value / seconds / 1000 for name, value in program_times.items()},
    }


def measure_machine(
    layout: Layout, options: argparse.Namespace, start_time: float
) -> dict[str, Any]:
    measurement_start = start_time + options.warmup
    with ThreadPoolExecutor() as executor:
        probes = executor.submit(run_probe, layout, options, measurement_start)
        if layout.is_server:
            old_counters = read_node_counters(layout)
            sample = sample_machine(layout, measurement_start, options.duration)
            totals: Counter[str] = Counter()
            for (_, name), value in (read_node_counters(layout) - old_counters).items():
                totals[name] += value
            return sample | {"node_totals": totals, "probes": probes.result()}
        arguments = list_generator_arguments(layout, options)
        report = executor.submit(run_generator, arguments, start_time)
        sample = sample_machine(layout, measurement_start, options.duration)
    audit_seconds = time.time() - measurement_start - options.duration
    return sample | {
        "report": report.result(),
        "probes": probes.result(),
        "audit_seconds": audit_seconds,
    }


def start_echo_server(layout: Layout, options: argparse.Namespace, stack: ExitStack) -> None:
    address = f"{layout.bind_address}:{layout.echo_port}"
    program = options.tools / "slotkv-echo-bench"
    stack.enter_context(run_in_background(program, "serve", 86400, address))


def measure_echo_rate(layout: Layout, options: argparse.Namespace) -> None:
    """On all machines: run a closed loop of ordered echo messages, with the traffic of proxies."""
    with ExitStack() as stack:
        machines = stack.enter_context(join_machines(layout))
        if layout.is_server:
            start_echo_server(layout, options, stack)
        sleep_until(machines.wait_for_all() + 2)
        lines = []
        if not layout.is_server:
            command = [options.tools / "slotkv-echo-bench", "pipeline", options.duration]
            lines = run_program(*command, *list_echo_addresses(layout)).splitlines()
        outputs = machines.gather_values(lines)
        machines.wait_for_coordinator()
    rates: Counter[str] = Counter()
    for interval, rate in (line.split() for lines in outputs.values() for line in lines):
        rates[interval] += int(rate)
    if layout.is_coordinator:
        print(json.dumps({"requests_per_second_by_send_interval_ms": rates}))


def measure_onsale(layout: Layout, options: argparse.Namespace) -> None:
    """On all machines: run one on-sale. The first client merges and prints the results."""
    with ExitStack() as stack:
        machines = stack.enter_context(join_machines(layout))
        phases = {}
        if layout.is_server:
            start_echo_server(layout, options, stack)
        else:
            if options.proxy:
                start_proxy(layout, options, stack)
            if options.preload:
                preload_time = time.monotonic()
                run_program(*list_generator_arguments(layout, options), "--preload-only")
                phases["preload_seconds"] = time.monotonic() - preload_time
        start_time = machines.wait_for_all() + 1 + len(layout.hosts) / 100
        results = machines.gather_values(measure_machine(layout, options, start_time) | phases)
        machines.wait_for_coordinator()  # A server must not end before the clients' audits.
    if layout.is_coordinator:
        write_summary(layout, options.tools, options.name, results)


def set_clock(layout: Layout, _: argparse.Namespace) -> None:
    """On all machines, if they have no time daemon: step the wall clock to the first client's."""
    with join_machines(layout) as machines:
        offset = machines.measure_clock_offset()
        time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
        if offsets := machines.gather_values(offset * 1000).values():
            print(f"Stepped the clocks by {min(offsets):.2f} to {max(offsets):.2f} ms")
