"""Cases with blocking commands. A peer has no proxy, so it runs the proxied cases directly."""

import statistics
import time
from collections.abc import Iterator
from contextlib import ExitStack

from benchmarks.clusters import HOST, wait_until
from benchmarks.survey.shard import RANDOM, Load, Sample, Shard, measure_direct_and_proxied
from checker.resp import Client

WAKE_COUNT = 2000
WAITER_COUNT = 10_000
JOB_COUNT = 40_000


def wait_for_waiters(client: Client, count: int) -> None:
    wait_until(
        lambda: client.get_info("clients")["blocked_clients"] == count,
        f"{count} clients are blocked",
        interval=0,
    )


def measure_wake_latency(address: str, label: str) -> Iterator[Sample]:
    delays, latencies = [], []
    with Client(address) as producer, Client(address) as worker:
        for _ in range(WAKE_COUNT):
            worker.send_commands([["BLPOP", "jobs", 0]])
            wait_for_waiters(producer, 1)
            start_time = time.monotonic()
            producer.execute("RPUSH", "jobs", "job")
            commit_time = time.monotonic()
            worker.read_reply()
            delays.append(time.monotonic() - commit_time)
            latencies.append(time.monotonic() - start_time)
    for start, samples in ("the reply to RPUSH", delays), ("sending RPUSH", latencies):
        p99 = statistics.quantiles(samples, n=100)[-1]
        yield Sample(f"{label}: from {start} to BLPOP's reply, p99", "ms", 1000 * p99)


def measure_many_waiters(shard: Shard, address: str, label: str) -> Iterator[Sample]:
    with ExitStack() as stack:
        producer, *workers = (stack.enter_context(Client(address)) for _ in range(WAITER_COUNT + 1))
        for worker in workers:
            worker.send_commands([["BLPOP", "jobs", 0]])
        wait_for_waiters(producer, WAITER_COUNT)
        time.sleep(0.5)
        start_cpu_seconds = shard.read_cpu_seconds()
        time.sleep(1)
        cpu_seconds = shard.read_cpu_seconds() - start_cpu_seconds
        yield Sample(f"{label}: {WAITER_COUNT:,} blocked clients", "CPU ms/s", 1000 * cpu_seconds)
        start_time = time.monotonic()
        producer.execute("RPUSH", "jobs", *["job"] * WAITER_COUNT)
        workers[-1].read_reply()
        elapsed_ms = 1000 * (time.monotonic() - start_time)
        yield Sample(f"{label}: one RPUSH wakes {WAITER_COUNT:,} clients", "ms", elapsed_ms)


def measure_cases(shard: Shard, port: int, label: str) -> Iterator[Sample]:
    commands = f"RPUSH queue:{RANDOM} __data__ ; BLPOP queue:{RANDOM} 0"
    pipelined = Load(f"{label}: RPUSH and BLPOP", commands, True, 16_000, 32, random_range=1)
    yield from shard.measure_load(pipelined, port)
    # With more workers than producers, most BLPOPs block.
    with shard.start_background_load(f"-c 50 -n {JOB_COUNT} BLPOP work 0", port) as workers:
        flags = "-c 10 RPUSH work __data__"
        yield from shard.measure_requests(f"{label}: a job for 50 workers", flags, JOB_COUNT, port)
        workers.kill()
    yield from measure_wake_latency(f"{HOST}:{port}", label)
    yield from measure_many_waiters(shard, f"{HOST}:{port}", label)


def survey_blocking(shard: Shard) -> Iterator[Sample]:
    return measure_direct_and_proxied(shard, measure_cases)
