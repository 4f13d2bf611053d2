"""Measures a large local cluster: start time, idle cost, map convergence and CLUSTER SLOTS.

journal/gossip.md has the results.
"""

import argparse
import asyncio
import os
import signal
import statistics
import tempfile
import time
from collections.abc import Sequence
from contextlib import ExitStack, closing
from itertools import pairwise
from multiprocessing import Process
from pathlib import Path

from benchmarks.clusters import (
    DEDICATED_SERVER_COUNT,
    HOST,
    NODES_PER_SHARD,
    SLOT_COUNT,
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    LocalCluster,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
    wait_until,
)
from checker.resp import Client, get_error_code
from checker.slots import make_key

IDLE_SECONDS = 5
CHANGE_COUNT = 10
CONVERGENCE_TIMEOUT_SECONDS = 30
REFRESHING_CLIENT_COUNT = 500
HANDOFFS_PER_SECOND = 100


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_topology",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    parser.add_argument("--shards", type=int, default=120, help="number of shards, at least 2")
    parser.add_argument("--base-port", type=int, default=7000, help="lowest port to use")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY, help="directory")
    return parser.parse_args()


def print_summary(name: str, values: Sequence[float]) -> None:
    print(f"{name}: median {statistics.median(values):.2f}, maximum {max(values):.2f}", flush=True)


def read_cpu_seconds(process_id: int) -> float:
    paths = Path(f"/proc/{process_id}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def read_resident_megabytes(process_id: int) -> float:
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") / 1e6


def read_disk_megabytes(directory: Path) -> float:
    return sum(path.stat().st_blocks * 512 for path in directory.rglob("*")) / 1e6


def measure_cpu_percentages(process_ids: Sequence[int]) -> list[float]:
    start_seconds = {process_id: read_cpu_seconds(process_id) for process_id in process_ids}
    time.sleep(IDLE_SECONDS)
    return [
        (read_cpu_seconds(process_id) - seconds) / IDLE_SECONDS * 100
        for process_id, seconds in start_seconds.items()
    ]


def measure_idle_cost(cluster: LocalCluster, directory: Path) -> None:
    time.sleep(IDLE_SECONDS)
    percentages = measure_cpu_percentages(cluster.list_server_process_ids())
    shard_count = len(cluster.ports) // NODES_PER_SHARD
    print_summary("Idle CPU of a primary (% of a core)", percentages[:shard_count])
    print_summary("Idle CPU of a replica (% of a core)", percentages[shard_count:])
    if agent_ids := cluster.read_agent_process_ids():
        print_summary("Idle CPU of an agent (% of a core)", measure_cpu_percentages(agent_ids))
    print_summary("RSS (MB)", list(map(read_resident_megabytes, cluster.list_server_process_ids())))
    print_summary(
        "Disk (MB)", [read_disk_megabytes(directory / str(port)) for port in cluster.ports]
    )


def measure_convergence(clients: Sequence[Client], slot: int, old_address: str) -> float:
    """Returns the milliseconds until one new node serves `slot` and all others redirect to it."""
    command = ["GET", make_key(slot)]
    start_time = time.monotonic()
    while time.monotonic() - start_time < CONVERGENCE_TIMEOUT_SECONDS:
        for client in clients:
            client.send_commands([command])
        replies = {client.address: client.read_reply() for client in clients}
        destinations = {
            str(reply).split()[-1] if get_error_code(reply) else address
            for address, reply in replies.items()
        }
        if len(destinations) == 1 and old_address not in destinations:
            return (time.monotonic() - start_time) * 1000
    raise BenchmarkError(f"the nodes do not agree on the owner of slot {slot}")


def migrate_slots(source: Client, target: Client, slots: range) -> None:
    bounds = [bound for slot in slots for bound in (slot, slot)]
    target_id = target.execute("CLUSTER", "MYID")
    source.execute("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", *bounds, "NODE", target_id)


def measure_changes(cluster: LocalCluster, clients: dict[int, Client]) -> None:
    first_primary = clients[cluster.ports[0]]
    handoff_times, failover_times = [], []
    # The first two ranges belong to the last shard and to the first one.
    for first, last, owner, *_ in first_primary.execute("CLUSTER", "SLOTS")[2 : CHANGE_COUNT + 2]:
        source = clients.pop(owner[1])
        make_key(first)  # Fills the table of hash tags outside the measurement.
        migrate_slots(source, first_primary, range(first, first + 1))
        handoff_times.append(
            measure_convergence([source, *clients.values()], first, source.address)
        )
        os.kill(cluster.process_ids[cluster.ports.index(owner[1])], signal.SIGKILL)
        failover_times.append(measure_convergence([*clients.values()], last, source.address))
    print_summary("MIGRATESLOTS until all nodes redirect correctly (ms)", handoff_times)
    print_summary("SIGKILL until all nodes redirect correctly (ms)", failover_times)


def measure_handoff_cost(cluster: LocalCluster, clients: dict[int, Client]) -> None:
    """Moves empty slots to the previous shard, at the rate of a much larger cluster."""
    ranges = clients[cluster.ports[0]].execute("CLUSTER", "SLOTS")
    start_time, start_seconds = (
        time.monotonic(),
        sum(map(read_cpu_seconds, cluster.list_all_process_ids())),
    )
    for index in range(HANDOFFS_PER_SECOND * IDLE_SECONDS):
        time.sleep(max(start_time + index / HANDOFFS_PER_SECOND - time.monotonic(), 0))
        offset, range_index = divmod(index, len(ranges))
        source, target = (clients[ranges[range_index - step][2][1]] for step in (0, 1))
        slot = ranges[range_index][0] + offset
        migrate_slots(source, target, range(slot, slot + 1))
    seconds = time.monotonic() - start_time
    cpu_seconds = sum(map(read_cpu_seconds, cluster.list_all_process_ids())) - start_seconds
    print(
        f"CPU of a node at {HANDOFFS_PER_SECOND * IDLE_SECONDS / seconds:.0f} handoffs/s"
        f" (% of a core): {cpu_seconds / seconds / len(cluster.ports) * 100:.2f}"
    )


def fragment_slots(observer: Client, clients: dict[int, Client]) -> None:
    """Moves every second slot of each range to the owner of the previous range."""
    # The first range has the same owner as the last one.
    ranges = [row for row in observer.execute("CLUSTER", "SLOTS")[1:] if row[1] - row[0] >= 2]
    moved_count = 0
    for index, (first, last, owner, *_) in enumerate(ranges):
        slots = range(first + 1, last, 2)
        migrate_slots(clients[owner[1]], clients[ranges[index - 1][2][1]], slots)
        moved_count += len(slots)
    wait_until(
        lambda: len(observer.execute("CLUSTER", "SLOTS")) >= len(ranges) + 2 * moved_count,
        "the slots have moved",
    )


async def refresh_concurrently(port: int) -> None:
    """Many clients send CLUSTER SLOTS to one node at once."""

    async def read_map(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer):
            writer.write(b"CLUSTER SLOTS\r\nQUIT\r\n")
            tail = b""
            while chunk := await reader.read(1 << 16):
                tail = (tail + chunk)[-5:]
            if tail != b"+OK\r\n":
                raise BenchmarkError("the node closed a connection during CLUSTER SLOTS")

    streams = [await asyncio.open_connection(HOST, port) for _ in range(REFRESHING_CLIENT_COUNT)]
    await asyncio.gather(*(read_map(*stream) for stream in streams))


def measure_concurrent_refresh(observer: Client) -> None:
    port = int(observer.address.rpartition(":")[2])
    process = Process(target=lambda: asyncio.run(refresh_concurrently(port)))
    process.start()
    reply_times = [time.monotonic()]
    while process.is_alive():
        observer.execute("PING")
        reply_times.append(time.monotonic())
    if process.exitcode != 0:
        raise BenchmarkError("a client did not receive the whole CLUSTER SLOTS reply")
    longest_seconds = max(end - start for start, end in pairwise(reply_times))
    print(
        f"  {REFRESHING_CLIENT_COUNT} clients at once: {reply_times[-1] - reply_times[0]:.2f} s;"
        f" another client waits at most {longest_seconds * 1000:.0f} ms"
    )


def measure_slots_reply(observer: Client, process_id: int) -> None:
    def read_output_bytes() -> int:
        return int(observer.get_info("stats")["total_net_output_bytes"])

    range_count = len(observer.execute("CLUSTER", "SLOTS"))
    call_count = 10 * SLOT_COUNT // range_count
    start_bytes, start_seconds = read_output_bytes(), read_cpu_seconds(process_id)
    for _ in range(call_count):
        observer.execute("CLUSTER", "SLOTS")
    reply_bytes = (read_output_bytes() - start_bytes) // call_count
    print(
        f"CLUSTER SLOTS with {range_count} ranges:"
        f" {reply_bytes / 1000:.0f} KB and"
        f" {(read_cpu_seconds(process_id) - start_seconds) / call_count * 1000:.3f} ms of CPU"
    )
    measure_concurrent_refresh(observer)


def run_measurements(options: argparse.Namespace) -> None:
    ports = find_free_ports(options.base_port, options.shards)
    with ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="slotkv-topology-"))
        )
        start_time = time.monotonic()
        cluster = stack.enter_context(
            run_slotkv_cluster(
                options.programs, directory, ports, server_count=DEDICATED_SERVER_COUNT
            )
        )
        print(f"Started {len(ports)} nodes in {time.monotonic() - start_time:.1f} s")
        measure_idle_cost(cluster, directory)
        clients = {port: stack.enter_context(Client(f"{HOST}:{port}")) for port in ports}
        observer = clients[ports[0]]
        measure_slots_reply(observer, cluster.process_ids[0])
        measure_handoff_cost(cluster, clients)
        time.sleep(IDLE_SECONDS)
        measure_changes(cluster, clients)
        fragment_slots(observer, clients)
        measure_slots_reply(observer, cluster.process_ids[0])


if __name__ == "__main__":
    run_script(lambda: run_measurements(parse_options()))
