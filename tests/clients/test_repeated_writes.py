"""Libraries that apply a write twice, which the fault model in docs/guide/guarantees.md allows."""

import subprocess

import pytest

from harness import Client, ReplyError, find_optional_program
from harness.transfers import migrate_slots

COUNTER_COUNT = 8
COUNTING_PROGRAM = """
import asyncio, contextlib, select, sys
import redis.asyncio
from redis.backoff import ConstantBackoff

async def count_calls(client, key):
    call_count = 0
    while not select.select([sys.stdin], [], [], 0)[0]:
        call_count += 1
        with contextlib.suppress(Exception):
            await client.incr(key)
    return call_count

async def main():
    retry = redis.asyncio.retry.Retry(ConstantBackoff(0.05), 12)
    client = await redis.asyncio.RedisCluster("127.0.0.1", int(sys.argv[1]), retry=retry)
    print("started", flush=True)
    print(sum(await asyncio.gather(*(count_calls(client, key) for key in sys.argv[2:]))))

asyncio.run(main())
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="redis.asyncio closes connections at MOVED"
)
def test_asyncio_client_applies_each_write_once_during_migrations(start_cluster):
    cluster = start_cluster(2)
    source, target = cluster.shards
    keys = [f"counter{index}" for index in range(COUNTER_COUNT)]
    python = find_optional_program("valkey", "python")
    command = [python, "-c", COUNTING_PROGRAM, str(cluster.nodes[0].port), *keys]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as application:
        application.stdout.readline()
        for _ in range(20):
            migrate_slots(source, target, range(4096))
            source, target = target, source
        output, _ = application.communicate(b"\n", timeout=60)
    assert sum(int(cluster.execute("GET", key) or 0) for key in keys) <= int(output)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="go-redis 9 resends the whole pipeline"
)
def test_retry_rule_of_go_redis_applies_each_write_once(start_cluster, start_proxy):
    """Debian lacks go-redis 9, so this client follows its rule for a pipeline's first reply."""
    cluster = start_cluster(2)
    proxy = start_proxy(cluster)
    with Client(proxy.address) as client:
        client.execute("DBSIZE")
        for node in cluster.shards[0].nodes:
            node.kill()
        pipeline = [["GET", "{b}seat"], ["INCR", "{a}counter"]]
        replies = client.execute_pipeline(pipeline)
        if isinstance(replies[0], ReplyError) and replies[0].code in ("TRYAGAIN", "CLUSTERDOWN"):
            replies = client.execute_pipeline(pipeline)
    assert replies[1] != 2
