"""A mirror continues on a new Redis primary only if that has no other client's write."""

import itertools
import signal

import pytest

from harness import make_key, wait_until
from harness.background import repeat_in_background
from harness.imports import KnownIssueError, mark_known_issue
from harness.keys import execute_in_batches
from harness.reference_servers import form_reference_cluster

DATASET = [
    *("SET seat free", "SET number 12", "SET hold fan EX 600", "HSET cart a 1 b 2"),
    *("HSET seats a held b sold", "HEXPIRE seats 600 FIELDS 1 a", "EXPIRE seats 900"),
    *("SADD numbers 3 1 2", "SADD names x y", "RPUSH queue a b 3", "PFADD visitors a b c"),
    *("ZADD ranks -0 a 0.1 b inf c 1e300 d", "XADD events 1-1 seat 1", "XADD events 2-1 seat 2"),
    *("XGROUP CREATE events workers 0", "XREADGROUP GROUP workers first STREAMS events >"),
    *("XDEL events 1-1", "XGROUP CREATE events late $ ENTRIESREAD 1000"),
    "XGROUP CREATE empty workers $ MKSTREAM",
    "SADD large " + " ".join(f"member:{index}" for index in range(1000)),
]


@pytest.fixture
def start_target(start_cluster, start_reference, start_mirror, tmp_path):
    """Returns the source, the target's primary and replica, and a mirror that has sent DATASET."""

    def start_servers(name="valkey"):
        source = start_cluster(1)
        for command in DATASET:
            source.execute(*command.split())
        config_path = tmp_path / "primary.conf"
        config_path.touch()
        primary, replica = start_reference(name, config_path), start_reference(name)
        replica.replicate_from(primary)
        mirror = start_mirror(source, primary)
        mirror.wait_until_current()
        mirror.wait_until_current()  # The last position changes no key.
        return source, primary, replica, mirror

    return start_servers


def replace_primary(primary, replica):
    """Kills `primary` once `replica` has more of its stream than any mirror has seen."""
    with primary.connect() as client:
        client.execute("PUBLISH", "news", 1)
        [offset] = (line for line in client.execute("INFO").split() if "master_repl_offset" in line)
    min_offset = int(offset.split(":")[1])
    wait_until(lambda: replica.execute("ROLE")[4] >= min_offset, "the replica is current")
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")


def wait_for_refusal(source, mirror, server, key="probe"):
    source.execute("SET", key, 1)
    wait_until(
        lambda: mirror.process.poll() or server.execute("GET", key), "the mirror exits or continues"
    )
    assert not server.execute("GET", key)
    assert "newer writes" in mirror.wait_for_failure()


@pytest.mark.parametrize(
    "command",
    [
        *("SET order 1", "SET seat sold", "DEL seat", "DEL hold", "PERSIST hold", "HSET seats a x"),
        *("LMOVE queue queue LEFT RIGHT", "ZINCRBY ranks 1 a", "XACK events workers 2-1"),
    ],
)
def test_mirror_keeps_the_writes_after_a_manually_lifted_fence(start_target, command):
    source, primary, replica, mirror = start_target()
    mirror.terminate()
    primary.execute_script(f"CONFIG SET min-replicas-to-write 0; {command}")
    replace_primary(primary, replica)
    mirror.set_target_address(replica.address)

    mirror.start()

    wait_for_refusal(source, mirror, replica)


def test_restarted_primary_does_not_confirm_a_manually_lifted_fence(start_target):
    source, primary, replica, mirror = start_target()
    mirror.terminate()
    primary.execute_script("CONFIG SET min-replicas-to-write 0; SET order 1")
    replace_primary(primary, replica)
    primary.restart()  # Its configuration file still has the fence.
    primary.replicate_from(replica)

    mirror.start()

    wait_for_refusal(source, mirror, replica)


def test_token_without_the_other_setting_does_not_confirm_the_fence(start_target):
    source, primary, replica, mirror = start_target()
    mirror.terminate()
    primary.execute_script("CONFIG SET min-replicas-max-lag 0; SET order 1")
    wait_until(lambda: replica.execute("GET", "order"), "the replica has the key")
    replica.execute("REPLICAOF", "NO", "ONE")
    primary.replicate_from(replica)

    mirror.start()

    wait_for_refusal(source, mirror, replica)


def test_paused_mirror_keeps_the_writes_after_a_manually_lifted_fence(start_target):
    source, primary, replica, mirror = start_target()
    mirror.process.send_signal(signal.SIGSTOP)
    primary.execute_script("CONFIG SET min-replicas-to-write 0; SET order 1")
    replace_primary(primary, replica)

    mirror.process.send_signal(signal.SIGCONT)

    wait_for_refusal(source, mirror, replica)


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_restarted_mirror_continues_on_an_unchanged_replica(start_target, name):
    source, primary, replica, mirror = start_target(name)
    mirror.terminate()
    replace_primary(primary, replica)
    replica.execute("PFCOUNT", "visitors")
    source.execute("SET", "seat", "sold")
    mirror.set_target_address(replica.address)

    mirror.start()

    mirror.wait_until_current()
    assert replica.execute("GET", "seat") == "sold"
    assert "cmdstat_dump" in replica.execute("INFO", "commandstats")


def test_mirror_continues_on_a_replica_that_lacks_writes(start_target):
    source, primary, replica, mirror = start_target()
    primary.execute_script("ACL SETUSER default -psync -sync; CLIENT KILL TYPE replica")
    source.execute("SET", "seat", "sold")
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.kill()
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    mirror.set_target_address(replica.address)

    mirror.start()

    mirror.wait_until_current()
    assert replica.execute("GET", "seat") == "sold"


@pytest.mark.parametrize(
    "has_other_write",
    [False, pytest.param(True, marks=mark_known_issue("a copy does not know the earlier values"))],
)
def test_failover_during_a_repeated_copy(start_target, has_other_write):
    source, primary, replica, mirror = start_target()
    mirror.terminate()
    source.execute("SET", "seat", "held")
    primary.execute("ACL", "SETUSER", "default", "-set", "-restore")  # The copy stays incomplete.
    mirror.start()
    wait_until(lambda: "refuses keys" in mirror.read_output(), "the copy has begun")
    mirror.terminate()
    primary.execute("ACL", "SETUSER", "default", "+set", "+restore")
    if has_other_write:
        primary.execute_script("CONFIG SET min-replicas-to-write 0; SET seat sold")
    replace_primary(primary, replica)
    mirror.set_target_address(replica.address)

    mirror.start()

    wait_until(
        lambda: mirror.process.poll() or replica.execute("GET", "seat") == "held",
        "the mirror exits or continues",
    )
    if has_other_write and replica.execute("GET", "seat") == "held":
        raise KnownIssueError(mirror.read_output())
    assert replica.execute("GET", "seat") == ("sold" if has_other_write else "held")


@pytest.mark.parametrize("has_other_write", [False, True])
def test_mirror_that_is_killed_under_load_compares_the_changed_keys(start_target, has_other_write):
    source, primary, replica, mirror = start_target()
    counter = itertools.count()

    def write_keys():
        index = next(counter)
        commands = [["INCR", "number"], ["SET", f"hold:{index % 50}", index, "PX", 10 + index * 99]]
        with source.shards[0].wait_for_primary().connect() as client:
            execute_in_batches(client, [*commands, ["DEL", f"hold:{index * 7 % 50}"]])

    with repeat_in_background(write_keys):
        wait_until(lambda: int(primary.execute("GET", "number")) > 100, "the load runs")
        mirror.kill()
    if has_other_write:
        primary.execute("CLIENT", "KILL", "TYPE", "normal")  # The mirror's requests may be unread.
        primary.execute_script("CONFIG SET min-replicas-to-write 0; SET number -1")
    replace_primary(primary, replica)
    mirror.set_target_address(replica.address)

    mirror.start()

    if has_other_write:
        wait_for_refusal(source, mirror, replica)
    else:
        mirror.wait_until_current()


@pytest.mark.parametrize("has_other_write", [False, True])
def test_census_of_a_cluster_covers_each_primary(
    start_cluster, start_reference, start_mirror, has_other_write
):
    source = start_cluster(1)
    first, second, replica = (
        start_reference("valkey", "--cluster-enabled", "yes") for _ in range(3)
    )
    form_reference_cluster([first, second])
    replica.replicate_from(second)
    replica_id, second_id = (server.execute("CLUSTER", "MYID") for server in (replica, second))
    wait_until(
        lambda: replica_id in str(first.execute("CLUSTER", "REPLICAS", second_id)),
        "the first shard knows the replica",
    )
    for slot in (0, 16383):
        source.execute("SET", make_key(slot), "held", "EX", 600)
    mirror = start_mirror(source, first)
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.terminate()
    if has_other_write:
        second.execute_script(f"CONFIG SET min-replicas-to-write 0; SET {make_key(16383)} sold")
    second.execute("CONFIG", "SET", "repl-ping-replica-period", 1)
    min_offset = second.execute("ROLE")[1]
    wait_until(lambda: replica.execute("ROLE")[4] > min_offset, "the replica has a later ping")
    second.kill()
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")
    wait_until(lambda: replica.execute("EXISTS", make_key(16383)), "it serves the key")

    mirror.start()

    if has_other_write:
        wait_for_refusal(source, mirror, replica, make_key(16382))
    else:
        mirror.wait_until_current()
