"""A transaction that a library resends without its WATCH must fail for the examples' user."""

import subprocess
from collections.abc import Callable
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import REPOSITORY_ROOT, compute_slot, find_optional_program
from harness.cluster import Cluster
from harness.proxy import Proxy
from harness.transfers import migrate_slots

USERS_PATH = REPOSITORY_ROOT / "examples/users"
CREDENTIALS = ["shop", "replace-this-2"]
BUYER_PROGRAM = """
import sys, redis
from redis.backoff import ConstantBackoff
from redis.retry import Retry
port, user_name, password = sys.argv[1:]
retry = Retry(ConstantBackoff(0.05), 12)
client = redis.RedisCluster(
    "127.0.0.1", int(port), username=user_name, password=password, retry=retry
)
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


@pytest.fixture
def start_cluster(start_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    return lambda count: start_cluster(count, {"users-file": USERS_PATH}, password="secret")


@pytest.fixture
def start_proxy(start_proxy: Callable[..., Proxy]) -> Callable[..., Proxy]:
    return lambda cluster: start_proxy(cluster, "--users-file", USERS_PATH)


def test_watched_transaction_fails_after_a_lost_connection(start_cluster):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    command = [find_optional_program("valkey", "python"), "-c", BUYER_PROGRAM, str(primary.port)]
    with subprocess.Popen(
        [*command, *CREDENTIALS], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as buyer:
        buyer.stdout.readline()
        cluster.execute("SET", "seat", "bob", "NX")
        primary.execute("CLIENT", "KILL", "TYPE", "normal")
        buyer.communicate(b"\n", timeout=60)
    if buyer.returncode != 0:
        raise subprocess.CalledProcessError(buyer.returncode, command)
    assert cluster.execute("GET", "seat") == "bob"


def test_watched_transaction_fails_after_a_migration(start_cluster):
    cluster = start_cluster(2)
    slot = cluster.get_seed().execute("CLUSTER", "KEYSLOT", "seat")
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())
    program = Path(__file__).with_name("glide_buyer.mjs")
    command = [find_interpreter(program), program, str(cluster.get_seed().port)]
    with subprocess.Popen(
        [*command, *CREDENTIALS], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as buyer:
        buyer.stdout.readline()
        migrate_slots(source, target, [slot])
        cluster.execute("SET", "seat", "bob", "NX")
        buyer.communicate(b"\n", timeout=60)
    if buyer.returncode != 0:
        raise subprocess.CalledProcessError(buyer.returncode, command)
    assert cluster.execute("GET", "seat") == "bob"


def check_node_buyer(
    cluster: Cluster,
    client_name: str,
    port: int,
    inject_fault: Callable[[], object],
    input_line: bytes = b"\n",
) -> None:
    """Calls `inject_fault` and sells the seat between the WATCH and MULTI of node_buyer.mjs."""
    program = Path(__file__).with_name("node_buyer.mjs")
    command = [str(find_interpreter(program)), str(program), client_name, str(port)]
    with subprocess.Popen(
        [*command, *CREDENTIALS], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as buyer:
        try:
            assert buyer.stdout is not None
            assert buyer.stdout.readline() == b"null\n"
            inject_fault()
            assert cluster.execute("SET", "seat", "bob", "NX") == "OK"
            buyer.communicate(input_line, timeout=60)
        finally:
            buyer.kill()
    assert buyer.returncode == 0
    assert cluster.execute("GET", "seat") == "bob"


@pytest.mark.parametrize("client_name", ["ioredis", "node-redis", "ioredis-plain"])
def test_node_client_keeps_its_watch_without_a_fault(
    start_cluster: Callable[..., Cluster], start_proxy: Callable[..., Proxy], client_name: str
) -> None:
    cluster = start_cluster(2)
    server = start_proxy(cluster) if client_name == "ioredis-plain" else cluster.get_seed()
    check_node_buyer(cluster, client_name, server.port, lambda: None)


@pytest.mark.parametrize("client_name", ["ioredis", "node-redis"])
@pytest.mark.parametrize("input_line", [b"\n", b"reload\n"], ids=["redirect", "new-slot-map"])
def test_node_client_keeps_its_watch_after_a_migration(
    start_cluster: Callable[..., Cluster], client_name: str, input_line: bytes
) -> None:
    cluster = start_cluster(2)
    slot = compute_slot("seat")
    target, source = sorted(cluster.shards, key=lambda shard: slot in shard.get_slots())
    port = cluster.get_seed().port
    check_node_buyer(
        cluster, client_name, port, lambda: migrate_slots(source, target, [slot]), input_line
    )


def test_ioredis_keeps_its_watch_after_a_lost_connection(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    kill_command = ["CLIENT", "KILL", "TYPE", "normal"]
    check_node_buyer(cluster, "ioredis", primary.port, lambda: primary.execute(*kill_command))


def test_ioredis_keeps_its_watch_after_a_proxy_restart(
    start_cluster: Callable[..., Cluster], start_proxy: Callable[..., Proxy]
) -> None:
    cluster = start_cluster(1)
    proxy = start_proxy(cluster)
    check_node_buyer(cluster, "ioredis-plain", proxy.port, proxy.restart)
