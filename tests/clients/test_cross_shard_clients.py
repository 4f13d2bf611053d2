"""Unmodified client libraries use keys of several shards through a proxy."""

import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

from clients.interpreters import find_interpreter
from harness import make_key, run_program

PROGRAM = Path(__file__).with_name("cross_shard_application.mjs")


def test_node_libraries_find_every_key(cluster, start_proxy):
    result = run_program(find_interpreter(PROGRAM), PROGRAM, start_proxy(cluster).port)

    assert json.loads(result.stdout) == {
        "transaction": [[None, 1], [None, 1], [None, "OK"]],
        "values": [f"keyv:user:{index}" for index in range(50)],
        "deletedCount": 50,
    }


def test_watched_transfers_keep_the_total(cluster, start_proxy, cleanup):
    port = start_proxy(cluster).port
    client = cleanup.enter_context(redis.Redis("127.0.0.1", port))
    keys = [make_key(shard.get_slots()[0], "balance") for shard in cluster.shards]
    client.mset(dict.fromkeys(keys, 100))

    def transfer_unit(index):
        source, target = keys[index % len(keys)], keys[(index + 1) % len(keys)]

        def queue_commands(pipeline):
            balances = [int(value) for value in pipeline.mget(source, target)]
            pipeline.multi()
            pipeline.mset({source: balances[0] - 1, target: balances[1] + 1})

        client.transaction(queue_commands, source, target)
        return sum(map(int, client.mget(keys)))

    with ThreadPoolExecutor(4) as pool:
        totals = set(pool.map(transfer_unit, range(20 * len(keys))))

    assert totals == {100 * len(keys)}
    assert set(client.mget(keys)) == {b"100"}
