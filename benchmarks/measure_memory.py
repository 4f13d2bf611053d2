"""Measures the growth of each node's RSS per hold and per cart, beside Valkey and Redis.

A hold has an 18-byte key, a 24-byte value and a deadline. A cart has a 14-byte key, four 5-byte
fields with 16-byte values, and a deadline. The keys are spread over --slot-count slots. Tables and
heaps grow in steps, so the RSS is sampled at many key counts while one shard fills.
"""

import argparse
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from itertools import count, islice

from benchmarks.clusters import HOST, NODES_PER_SHARD, BenchmarkError, run_script
from benchmarks.options import add_system_options, assign_cores, run_pinned_cluster, select_systems
from benchmarks.systems import System
from checker.resp import Argument, Client
from checker.slots import SLOT_COUNT, compute_slot

BATCH_KEY_COUNT = 1000
TTL_SECONDS = 3600
SAMPLED_KEY_COUNTS = (*range(500_000, 700_000, 5000), *range(700_000, 2_000_001, 50_000))
REPORTED_KEY_COUNTS = (500_000, 1_000_000, 2_000_000)

CommandFactory = Callable[[int], list[list[Argument]]]


def make_hold_commands(index: int) -> list[list[Argument]]:
    return [["SET", f"hold:{index:013}", f"cart-{index:019}", "EX", TTL_SECONDS]]


def make_cart_commands(index: int) -> list[list[Argument]]:
    key = f"cart:{index:09}"
    fields = [text for field in range(4) for text in (f"seat{field}", f"row-{index:012}")]
    return [["HSET", key, *fields], ["EXPIRE", key, TTL_SECONDS]]


DATASETS = {"holds": make_hold_commands, "carts": make_cart_commands}


def generate_key_commands(
    make_commands: CommandFactory, slot_count: int
) -> Iterator[list[list[Argument]]]:
    """Yields the commands of each key that belongs to one of the first `slot_count` slots."""
    for commands in map(make_commands, count()):
        if compute_slot(str(commands[0][1])) < slot_count:
            yield commands


def read_resident_bytes(nodes: list[Client]) -> list[int]:
    time.sleep(0.5)  # The peers sample their RSS on a timer, and slotkv trims its heap on one.
    return [int(node.get_info("memory")["used_memory_rss"]) for node in nodes]


def measure_bytes_per_key(
    options: argparse.Namespace, system: System, make_commands: CommandFactory
) -> dict[int, list[float]]:
    """Returns a figure for each node of a new shard, at each of SAMPLED_KEY_COUNTS."""
    with ExitStack() as stack:
        cluster = stack.enter_context(run_pinned_cluster(options, system))
        nodes = [stack.enter_context(Client(f"{HOST}:{port}")) for port in cluster.ports]
        primary = nodes[cluster.ports.index(cluster.wait_for_primaries()[0])]
        initial_bytes = read_resident_bytes(nodes)
        key_commands = generate_key_commands(make_commands, options.slot_count)
        sizes_by_count = {}
        for key_count in range(BATCH_KEY_COUNT, SAMPLED_KEY_COUNTS[-1] + 1, BATCH_KEY_COUNT):
            batch = islice(key_commands, BATCH_KEY_COUNT)
            primary.execute_pipeline([command for commands in batch for command in commands])
            if key_count not in SAMPLED_KEY_COUNTS:
                continue
            primary.execute("WAIT", NODES_PER_SHARD - 1, 0)
            if (stored_count := primary.execute("DBSIZE")) != key_count:
                raise BenchmarkError(f"{system.name} has {stored_count} keys, expected {key_count}")
            samples = zip(initial_bytes, read_resident_bytes(nodes), strict=True)
            sizes_by_count[key_count] = [(after - before) / key_count for before, after in samples]
        return sizes_by_count


def print_sizes(label: str, sizes_by_count: dict[int, list[float]]) -> None:
    worst_count = max(sizes_by_count, key=lambda key_count: max(sizes_by_count[key_count]))
    rows = [*(("at", key_count) for key_count in REPORTED_KEY_COUNTS), ("worst, at", worst_count)]
    for prefix, key_count in rows:
        columns = " ".join(f"{size:.1f}" for size in sizes_by_count[key_count])
        print(f"{label}, {prefix} {key_count:,} keys: {columns} bytes per key", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add_system_options(parser)
    parser.add_argument("--slot-count", type=int, default=SLOT_COUNT, help="slots that hold keys")
    parser.set_defaults(systems=["slotkv-fsync", "valkey-replicated", "redis-replicated"])
    options = parser.parse_args()
    if not 1 <= options.slot_count <= SLOT_COUNT:
        parser.error(f"--slot-count {options.slot_count} is not between 1 and {SLOT_COUNT}")
    assign_cores(options, NODES_PER_SHARD)
    for system in select_systems(options) * options.runs:
        for name, make_commands in DATASETS.items():
            sizes_by_count = measure_bytes_per_key(options, system, make_commands)
            print_sizes(f"{system.name}, {name}", sizes_by_count)


if __name__ == "__main__":
    run_script(main)
