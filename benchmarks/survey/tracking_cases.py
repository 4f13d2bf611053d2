"""Cases with CLIENT TRACKING. A peer has no proxy, so it runs the proxied cases directly."""

import statistics
import time
from collections.abc import Iterator
from contextlib import ExitStack

from benchmarks.clusters import HOST
from benchmarks.survey.shard import Sample, Shard, measure_direct_and_proxied
from checker.resp import Client

WRITE_COUNT = 2000
READER_COUNT = 1000
KEY_COUNT = 100_000
KEYS_PER_READ = 100


def connect_reader(address: str, *options: str) -> Client:
    reader = Client(address)
    reader.execute("HELLO", 3)
    reader.execute("CLIENT", "TRACKING", "ON", *options)
    return reader


def measure_invalidation_latency(
    address: str, label: str, *options: str, replica_address: str | None = None
) -> Iterator[Sample]:
    delays = []
    with Client(address) as writer, connect_reader(replica_address or address, *options) as reader:
        if replica_address:
            reader.execute("READONLY")
        for index in range(WRITE_COUNT):
            reader.execute("GET", "map")
            writer.execute("SET", "map", index)
            commit_time = time.monotonic()
            reader.read_reply()
            delays.append(time.monotonic() - commit_time)
    name = " ".join([f"{label}: from the reply to SET to its", *options, "invalidation, p99"])
    yield Sample(name, "ms", 1000 * statistics.quantiles(delays, n=100)[-1])


def measure_many_readers(address: str, label: str) -> Iterator[Sample]:
    with ExitStack() as stack:
        writer = stack.enter_context(Client(address))
        readers = [stack.enter_context(connect_reader(address)) for _ in range(READER_COUNT)]
        for reader in readers:
            reader.execute("GET", "map")
        start_time = time.monotonic()
        writer.execute("SET", "map", "sold")
        for reader in readers:
            reader.read_reply()
        elapsed_ms = 1000 * (time.monotonic() - start_time)
    yield Sample(f"{label}: one SET invalidates {READER_COUNT:,} caches", "ms", elapsed_ms)


def measure_tracked_reads(shard: Shard, address: str, label: str) -> Iterator[Sample]:
    with connect_reader(address) as reader:
        start_cpu_seconds = shard.read_cpu_seconds()
        for first in range(0, KEY_COUNT, KEYS_PER_READ):
            reader.execute("MGET", *(f"{{map}}{first + index}" for index in range(KEYS_PER_READ)))
        cpu_ms = 1000 * (shard.read_cpu_seconds() - start_cpu_seconds)
    yield Sample(f"{label}: tracking {KEY_COUNT:,} keys", "CPU ms", cpu_ms)


def measure_cases(shard: Shard, port: int, label: str) -> Iterator[Sample]:
    address = f"{HOST}:{port}"
    yield from measure_invalidation_latency(address, label)
    yield from measure_invalidation_latency(address, label, "BCAST")
    yield from measure_many_readers(address, label)
    yield from measure_tracked_reads(shard, address, label)


def survey_tracking(shard: Shard) -> Iterator[Sample]:
    yield from measure_direct_and_proxied(shard, measure_cases)
    yield from measure_invalidation_latency(
        f"{HOST}:{shard.find_primary()}",
        "Replica",
        replica_address=f"{HOST}:{shard.find_replica()}",
    )
