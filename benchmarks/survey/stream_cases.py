"""Cases for streams and consumer groups, small and large, direct and through a proxy."""

import time
from collections.abc import Iterator
from dataclasses import replace

from benchmarks.clusters import HOST, BenchmarkError
from benchmarks.survey.field_ttl_cases import measure_fill
from benchmarks.survey.shard import (
    RANDOM,
    Load,
    Sample,
    Shard,
    execute_command,
    measure_direct_and_proxied,
)
from checker.resp import Client

ORDER_FIELDS = "order __data__ seat A12 cents 12500"
LARGE_ENTRY_COUNT = 10_000_000
CONSUMED_COUNT = 400_000
SMALL_STREAM_COUNT = 100_000


def measure_consumer(shard: Shard, port: int, case: str, batch_size: int) -> Iterator[Sample]:
    """Yields the time for each entry that one connection reads and acknowledges."""
    execute_command(port, "XGROUP CREATE numbered workers 0")
    # The generator numbers the acknowledged IDs in the order of the stream.
    read = f"XREADGROUP GROUP workers first COUNT {batch_size} STREAMS numbered >"
    acknowledgement = "XACK numbered workers" + f" 1-{RANDOM}" * batch_size
    depth = max(250 // batch_size, 10)
    commands = [read, acknowledgement] * depth + ["WAIT 1 0"] * shard.is_peer
    request_count = len(commands) * CONSUMED_COUNT // (batch_size * depth)
    flags = f"-c 1 --sequential -r {CONSUMED_COUNT} -- {' ; '.join(commands)}"
    for sample in shard.measure_requests(case, flags, request_count, port):
        yield replace(sample, value=sample.value * request_count / CONSUMED_COUNT)
    if (pending_count := execute_command(port, "XPENDING numbered workers")[0]) != 0:
        raise BenchmarkError(f"'{case}' has left {pending_count} pending entries")
    execute_command(port, "XGROUP DESTROY numbered workers")


def measure_requests(shard: Shard, port: int, label: str) -> Iterator[Sample]:
    addition = f"* {ORDER_FIELDS}"
    for load in (
        Load("XADD", f"XADD orders {addition}", True, count=640_000),
        Load("XADD MAXLEN ~ 1000", f"XADD capped MAXLEN ~ 1000 {addition}", True, count=640_000),
        Load("XADD MAXLEN 1000", f"XADD capped MAXLEN 1000 {addition}", True),
        Load("XADD to small streams", f"XADD small:{RANDOM} MAXLEN 5 {addition}", True),
        Load(
            "XADD of 4 KB", "XADD big MAXLEN ~ 1000 * f __data__", True, 32_000, 8, 16, None, 4096
        ),
        Load("XRANGE of 10", f"XRANGE numbered 1-{RANDOM} + COUNT 10"),
        Load("XREAD of 100", f"XREAD COUNT 100 STREAMS numbered 1-{RANDOM}", count=32_000, depth=8),
    ):
        case_load = replace(load, name=f"{label}: {load.name}", random_range=SMALL_STREAM_COUNT)
        yield from shard.measure_load(case_load, port)
    for batch_size in (1, 100):
        yield from measure_consumer(
            shard, port, f"{label}: XREADGROUP, XACK of {batch_size}", batch_size
        )


def measure_stall(shard: Shard, command: str) -> Sample:
    """Measures the longest of `command` and the PINGs of the next two seconds."""
    shard.wait_until_idle()
    longest_seconds = 0.0
    with Client(f"{HOST}:{shard.find_primary()}", timeout=120) as client:
        request, end_time = command.split(), time.monotonic() + 2
        while (start_time := time.monotonic()) < end_time:
            client.execute(*request)
            longest_seconds = max(longest_seconds, time.monotonic() - start_time)
            request = ["PING"]
    return Sample(f"Longest stall of {command}", "ms", 1000 * longest_seconds)


def survey_large_streams(shard: Shard) -> Iterator[Sample]:
    for case, command, count in (
        ("Entry of an order", f"XADD large * {ORDER_FIELDS}", LARGE_ENTRY_COUNT),
        ("Entry of one digit", "XADD digits * n 7", 1_000_000),
    ):
        yield from measure_fill(shard, case, command, count)
    for command in ("BGSAVE", f"XTRIM large MAXLEN {LARGE_ENTRY_COUNT // 2}", "UNLINK large"):
        yield measure_stall(shard, command)


def survey_streams(shard: Shard) -> Iterator[Sample]:
    creation = f"XADD small:{RANDOM} * {ORDER_FIELDS}"
    yield from measure_fill(shard, "New stream", creation, SMALL_STREAM_COUNT)
    port = shard.find_primary()
    count_flags = f"-r {CONSUMED_COUNT} -n {CONSUMED_COUNT}"
    shard.run_generator(
        port,
        f"--sequential {count_flags} -c 1 -P 250 -d 16 XADD numbered 1-{RANDOM} {ORDER_FIELDS}",
    )
    yield from measure_direct_and_proxied(shard, measure_requests)
