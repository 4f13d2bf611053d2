"""Commands that would exceed a memory limit, measured by the peak RSS of real processes."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.memory_monitor import read_peak_rss_bytes
from harness import get_error_code

MIB = 2**20
# The idle process, the allocator's free blocks and the log.
OVERHEAD_BYTES = 160 * MIB


@pytest.fixture
def start_shard(start_cluster):
    """Returns a function that starts one shard, and returns it with a client of its primary."""

    def start(max_memory_mib):
        settings = {"maxmemory": f"{max_memory_mib}mb", "repl-backlog-size": "32mb"}
        [shard] = start_cluster(1, settings).shards
        return shard, shard.wait_for_primary().connect()

    return start


def measure_peak_rss_bytes(shard):
    shard.wait_until_replicated()
    peaks = [read_peak_rss_bytes(node) for node in shard.nodes]
    print("peak RSS in MiB:", [peak // MIB for peak in peaks])
    return max(peaks)


def execute_in_pipelines(client, commands):
    commands = iter(commands)
    replies = []
    while pipeline := list(itertools.islice(commands, 2000)):
        replies += client.execute_pipeline(pipeline)
    return replies


def test_import_that_fragments_memory_never_refuses_served_writes(start_shard, choose_size):
    max_memory_mib = choose_size(short=128, full=512)
    shard, client = start_shard(max_memory_mib)
    for index in range(max_memory_mib // 2):
        client.execute("SETRANGE", f"served:{index}", MIB - 1, "v")
    source = shard.wait_for_primary().connect()
    source.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 3300, 3300)
    sequence = 1

    def try_apply(*command):
        nonlocal sequence
        reply = source.try_execute("IMPORT", "APPLY", "job", "source", sequence, *command)
        assert get_error_code(reply) in (None, "IMPORTFULL")
        sequence += get_error_code(reply) is None
        assert client.execute("SET", "hold", "cart") == "OK"

    for value_bytes in (500, 600, 700, 850, 1000, 1200, 1500, 1800, 2200, 2700):
        names = [f"{{b}}{value_bytes}:{i}" for i in range(max_memory_mib * MIB // 9 // value_bytes)]
        groups = [names[start : start + 200] for start in range(0, len(names), 200)]
        for group in groups:
            try_apply("MSET", *(part for name in group for part in (name, "v" * value_bytes)))
        for group in groups:
            try_apply("DEL", "{b}", *(name for index, name in enumerate(group) if index % 10))
    source.execute("IMPORT", "COMMIT", "job", sequence - 1)

    assert client.execute("SET", "hold", "cart") == "OK"
    assert measure_peak_rss_bytes(shard) < max_memory_mib * MIB + OVERHEAD_BYTES


def test_transaction_is_refused_at_the_undo_limit(start_shard, choose_size):
    shard, client = start_shard(64)
    client.execute("SET", "key", "v" * 8000)
    client.execute("MULTI")
    execute_in_pipelines(client, [("EXPIRE", "key", 600)] * choose_size(short=50_000, full=400_000))

    reply = client.try_execute("EXEC")

    assert measure_peak_rss_bytes(shard) < 2 * 64 * MIB + OVERHEAD_BYTES
    assert get_error_code(reply) == "OOM"
    assert client.execute("TTL", "key") == -1


def test_renaming_to_long_names_is_refused_on_a_full_shard(start_shard):
    shard, client = start_shard(16)
    replies = execute_in_pipelines(client, (("SET", index, "v" * 2000) for index in range(7000)))
    assert get_error_code(replies[-1]) == "OOM"

    replies = [client.try_execute("RENAME", index, f"{index:60000}") for index in range(1000)]

    assert {get_error_code(reply) for reply in replies[50:]} == {"OOM"}
    shard.wait_until_replicated()
    assert all(node.get_info("memory")["used_memory_dataset"] <= 14 * MIB for node in shard.nodes)


def test_repeated_store_command_leaves_bounded_garbage(start_shard, choose_size):
    shard, client = start_shard(4096)
    client.execute("ZADD", "source", *(part for index in range(100_000) for part in (index, index)))

    def repeat_store(writer):
        for _ in range(choose_size(short=10, full=40)):
            assert writer.execute("ZUNIONSTORE", "destination", 1, "source") == 100_000

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(repeat_store, [shard.wait_for_primary().connect() for _ in range(8)]))

    assert measure_peak_rss_bytes(shard) < OVERHEAD_BYTES


def test_oversized_replies_are_refused_without_allocating(start_cluster):
    [shard] = start_cluster(1, {"max-output-memory": "64mb"}).shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    for _ in range(64):
        client.execute("RPUSH", "list", "v" * MIB)
    initial_peak_bytes = read_peak_rss_bytes(primary)

    for command in (("DUMP", "list"), ("LRANGE", "list", 0, -1), ("LPOP", "list", 60)):
        assert "the reply exceeds the limit" in str(client.try_execute(*command))

    assert read_peak_rss_bytes(primary) < initial_peak_bytes + 24 * MIB
    assert client.execute("LLEN", "list") == 64


def test_memory_of_deleted_hash_fields_serves_other_sizes(start_shard, choose_size):
    max_memory_mib = choose_size(short=96, full=256)
    shard, client = start_shard(max_memory_mib)

    def fill_shard(command, value):
        for start in range(0, 10**7, 500):
            pairs = (part for index in range(start, start + 500) for part in (index, value))
            if get_error_code(client.try_execute(*command, *pairs)) == "OOM":
                return start
        raise AssertionError("no write was refused")

    for start in range(0, fill_shard(["HSET", "hash"], "v" * 200), 500):
        client.execute(
            "HDEL", "hash", *(index for index in range(start, start + 500) if index % 20)
        )
    fill_shard(["MSET"], "v" * 1000)

    memory = client.get_info("memory")
    assert memory["used_memory_dataset"] >= memory["maxmemory_dataset"]
    assert measure_peak_rss_bytes(shard) < max_memory_mib * MIB + OVERHEAD_BYTES


def test_pattern_subscriptions_stay_within_their_limit(start_shard):
    shard, client = start_shard(64)
    primary = shard.wait_for_primary()
    initial_bytes = read_peak_rss_bytes(primary)
    for first_index in itertools.count(step=2000):
        commands = [["PSUBSCRIBE", f"seat-map:{first_index + index:012}*"] for index in range(2000)]
        if not isinstance(client.execute_pipeline(commands)[-1], list):
            break
    assert first_index > 100_000
    assert read_peak_rss_bytes(primary) - initial_bytes < (128 + 24) * MIB


@pytest.mark.parametrize("message_bytes", [45_000, 60_000])
def test_message_to_many_subscribers_stays_within_the_output_limit(
    start_cluster, cleanup, message_bytes
):
    primary = start_cluster(1, {"max-output-memory": "4mb"}).shards[0].wait_for_primary()
    subscribers = [cleanup.enter_context(primary.connect()) for _ in range(900)]
    for subscriber in subscribers:
        subscriber.execute("SUBSCRIBE", "seat-map")
    initial_bytes = read_peak_rss_bytes(primary)
    primary.execute("PUBLISH", "seat-map", "x" * message_bytes)
    assert all(len(subscriber.read_reply()[2]) == message_bytes for subscriber in subscribers)
    assert read_peak_rss_bytes(primary) - initial_bytes < 20 * MIB


def test_restart_does_not_keep_the_buffers_of_the_log(start_shard):
    shard, client = start_shard(512)
    data_bytes = 160 * MIB  # Less than checkpoint-log-size, so all of it is in the log.
    for index in range(data_bytes // 2**16):
        client.execute("SET", f"key:{index}", "x" * 2**16)
    shard.wait_until_replicated()
    [replica, _] = shard.get_replicas()
    replica.restart()
    shard.wait_until_replicated()
    # The log's buffers take over 96 MiB, but only before the data is loaded.
    assert read_peak_rss_bytes(replica) < data_bytes + 128 * MIB
