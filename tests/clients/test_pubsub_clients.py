"""Unmodified client libraries receive messages, also after their shard channel's slot has moved.

For each token on its standard input, an application takes a lock, releases it with UNLOCK_SCRIPT
and publishes the token on two more channels. It prints the channel and payload of each message.
"""

import itertools
import subprocess
import time
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import compute_slot, wait_until
from harness.transfers import migrate_slots

UNLOCK_SCRIPT = """
    if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end
    redis.call('DEL', KEYS[1])
    return redis.call('PUBLISH', 'unlocked', ARGV[1])
"""
CHANNELS = ["unlocked", "seat:1", "{event}:map"]


@pytest.mark.parametrize("mode", ["cluster", "standalone"])
@pytest.mark.parametrize("client_name", ["redis-py", "redis-py-resp3", "ioredis", "node-redis"])
def test_client_receives_messages_and_follows_a_slot(
    cluster, start_proxy, client_name, mode, tmp_path, cleanup
):
    is_python = client_name.startswith("redis-py")
    program = Path(__file__).with_name("redis_py_pubsub.py" if is_python else "node_pubsub.mjs")
    port = (cluster.get_seed() if mode == "cluster" else start_proxy(cluster)).port
    command = [find_interpreter(program), program, client_name, mode, str(port), UNLOCK_SCRIPT]
    with (tmp_path / "output").open("w") as output:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, bufsize=0)
    cleanup.enter_context(process)
    cleanup.callback(process.kill)
    numbers = itertools.count()

    def has_received_all_channels(phase):
        assert process.poll() is None, "the application has exited"
        process.stdin.write(f"{phase}{next(numbers)}\n".encode())
        time.sleep(0.1)
        return all(
            f"{channel} {phase}" in (tmp_path / "output").read_text() for channel in CHANNELS
        )

    wait_until(lambda: has_received_all_channels("before"), "the subscriptions work")
    slot = compute_slot("{event}")
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())
    migrate_slots(source, target, range(slot, slot + 1))
    wait_until(lambda: has_received_all_channels("after"), "the subscriber follows the slot")
    lines = (tmp_path / "output").read_text().splitlines()
    assert len(set(lines)) == len(lines)
