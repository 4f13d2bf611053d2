"""A client library must not resend a watched transaction without its WATCH.

Alice's program watches a seat, reads it, and buys it if it is free. It starts again after null or
EXECABORT. It prints `watched` and `read` after those steps and waits for a line of input, and
finally prints `bought` or `taken`.
"""

import subprocess
from pathlib import Path

import pytest

from clients.interpreters import find_interpreter
from harness import compute_slot, wait_until
from harness.cluster import is_advertised
from harness.transfers import migrate_slots

CLIENT_NAMES = ["redis-py", "redis-py-replicas", "ioredis", "node-redis"]
SEAT_SLOT = compute_slot("seat")


def run_buyer(client_name, cluster, actions):
    """Runs each function of `actions` at the first step of that name, and returns the result."""
    name = "redis_py_watcher.py" if client_name.startswith("redis-py") else "node_watcher.mjs"
    program = Path(__file__).with_name(name)
    command = [find_interpreter(program), program, client_name, str(cluster.get_seed().port)]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as buyer:
        while (step := buyer.stdout.readline().strip()) in ("watched", "read"):
            for action in actions.pop(step, []):
                action()
            print(file=buyer.stdin, flush=True)
    if buyer.returncode != 0:
        raise subprocess.CalledProcessError(buyer.returncode, command)
    return step


def migrate_seat(cluster):
    source, target = sorted(cluster.shards, key=lambda shard: SEAT_SLOT not in shard.get_slots())
    migrate_slots(source, target, [SEAT_SLOT])


def transfer_leadership(cluster):
    shard = next(shard for shard in cluster.shards if SEAT_SLOT in shard.get_slots())
    primary = shard.wait_for_primary()
    shard.wait_until_replicated()
    shard.get_replicas()[0].execute("CLUSTER", "FAILOVER")
    successor = shard.wait_for_primary(excluded=primary)
    wait_until(lambda: is_advertised(successor), "the new primary is in the slot map")


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
@pytest.mark.parametrize("move_seat", [migrate_seat, transfer_leadership])
@pytest.mark.parametrize("move_step", ["watched", "read"])
def test_watched_transaction_fails_after_a_redirect(cluster, client_name, move_seat, move_step):
    actions = {"watched": [], "read": [lambda: cluster.execute("SET", "seat", "bob", "NX")]}
    actions[move_step].insert(0, lambda: move_seat(cluster))

    assert run_buyer(client_name, cluster, actions) == "taken"
    assert cluster.execute("GET", "seat") == "bob"


@pytest.mark.parametrize("client_name", CLIENT_NAMES)
@pytest.mark.parametrize("move_seat", [migrate_seat, transfer_leadership])
def test_repeated_watched_transaction_reaches_the_new_primary(cluster, client_name, move_seat):
    assert run_buyer(client_name, cluster, {"read": [lambda: move_seat(cluster)]}) == "bought"
    assert cluster.execute("GET", "seat") == "alice"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="redis-py resends only MULTI to EXEC")
def test_watched_transaction_fails_after_a_lost_connection(start_cluster):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    actions = [
        lambda: cluster.execute("SET", "seat", "bob", "NX"),
        lambda: primary.execute("CLIENT", "KILL", "TYPE", "normal"),
    ]
    run_buyer("redis-py", cluster, {"read": actions})
    assert cluster.execute("GET", "seat") == "bob"
