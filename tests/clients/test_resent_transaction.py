"""A client library must not resend a watched transaction without its WATCH."""

import subprocess
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import find_optional_program
from harness.transfers import migrate_slots

BUYER_PROGRAM = """
import sys, redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry
client = redis.RedisCluster("127.0.0.1", int(sys.argv[1]), retry=Retry(ConstantBackoff(0.05), 12))
with client.pipeline(transaction=True) as pipeline:
    pipeline.watch("seat")
    print(pipeline.get("seat"), flush=True)
    input()
    pipeline.multi()
    try:
        pipeline.set("seat", "alice").execute()
    except redis.WatchError:
        pass
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="redis-py resends only MULTI to EXEC")
def test_watched_transaction_fails_after_a_lost_connection(start_cluster):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    command = [find_optional_program("valkey", "python"), "-c", BUYER_PROGRAM, str(primary.port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as buyer:
        buyer.stdout.readline()
        cluster.execute("SET", "seat", "bob", "NX")
        primary.execute("CLIENT", "KILL", "TYPE", "normal")
        buyer.communicate(b"\n", timeout=60)
    if buyer.returncode != 0:
        raise subprocess.CalledProcessError(buyer.returncode, command)
    assert cluster.execute("GET", "seat") == "bob"


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="valkey-glide resends only MULTI to EXEC"
)
def test_watched_transaction_fails_after_a_migration(start_cluster):
    cluster = start_cluster(2)
    slot = cluster.get_seed().execute("CLUSTER", "KEYSLOT", "seat")
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())
    program = Path(__file__).with_name("glide_buyer.mjs")
    command = [find_interpreter(program), program, str(cluster.get_seed().port)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as buyer:
        buyer.stdout.readline()
        migrate_slots(source, target, [slot])
        cluster.execute("SET", "seat", "bob", "NX")
        buyer.communicate(b"\n", timeout=60)
    if buyer.returncode != 0:
        raise subprocess.CalledProcessError(buyer.returncode, command)
    assert cluster.execute("GET", "seat") == "bob"
