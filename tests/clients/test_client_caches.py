"""The client-side cache of an unmodified node-redis.

For each key on its standard input, an application prints the value that its cache returns.
"""

import subprocess
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import compute_slot, wait_until
from harness.transfers import migrate_slots

KEY = "{event}:map"


@pytest.mark.parametrize("mode", ["cluster", "standalone"])
def test_cache_follows_writes_expiry_migration_and_failover(cluster, start_proxy, mode, cleanup):
    program = Path(__file__).with_name("node_cache.mjs")
    port = (cluster.get_seed() if mode == "cluster" else start_proxy(cluster)).port
    command = [find_interpreter(program), program, mode, str(port)]
    process = cleanup.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    )
    cleanup.callback(process.kill)
    slot = compute_slot(KEY)
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())

    def read_value():
        process.stdin.write(f"{KEY}\n".encode())
        line = process.stdout.readline()
        assert line, "the application has exited"
        return line.decode().strip()

    def is_served_from_cache(shard, value):
        primary = shard.wait_for_primary()
        old_hit_count = primary.get_info("stats")["keyspace_hits"]
        values = {read_value() for _ in range(20)}
        return values == {value} and primary.get_info("stats")["keyspace_hits"] == old_hit_count

    def replace_value(shard, value):
        cluster.execute("SET", KEY, value)
        wait_until(lambda: is_served_from_cache(shard, value), f"the cache has {value}")

    replace_value(source, "first")
    replace_value(source, "second")
    migrate_slots(source, target, [slot])
    replace_value(target, "migrated")
    old_primary = target.wait_for_primary()
    old_primary.kill()
    target.wait_for_primary(excluded=old_primary)
    replace_value(target, "after the failover")
    cluster.execute("PEXPIRE", KEY, 500)
    wait_until(lambda: read_value() == "null", "the cached value has expired")
