"""An iteration can continue on any member of a shard, and after any change of its processes."""

import itertools

from harness import make_key, wait_until
from harness.transfers import migrate_slots

MAX_JAVASCRIPT_INTEGER = 2**53 - 1
ELEMENTS = [f"element:{index}" for index in range(2000)]
STRING_KEYS = [make_key(index % 3, str(index)) for index in range(2000)]
HASH_KEY, SET_KEY, SORTED_SET_KEY = (make_key(5, name) for name in ("hash", "set", "sorted"))


class Iteration:
    def __init__(self, prefix, options, expected):
        self._prefix, self._options, self._expected = prefix, options, expected
        self._cursor = None
        self._names = []

    def advance(self, client):
        """Makes one call, and returns whether another is needed."""
        command = [*self._prefix, self._cursor or "0", "COUNT", 100, *self._options]
        self._cursor, names = client.execute(*command)
        assert not self._cursor.isdigit() or int(self._cursor) <= MAX_JAVASCRIPT_INTEGER
        self._names += names
        return self._cursor != "0"

    def finish(self, clients, max_repeated_count=0, max_call_count=50):
        assert not all(
            map(self.advance, itertools.islice(itertools.cycle(clients), max_call_count))
        )
        assert set(self._names) == set(self._expected), self._prefix
        assert len(self._names) <= len(self._expected) + max_repeated_count, self._prefix


def start_iterations(primary):
    """Returns iterations over collections, and then over keys, that have made four calls."""
    iterations = [
        Iteration(["HSCAN", HASH_KEY], ["NOVALUES"], ELEMENTS),
        Iteration(["SSCAN", SET_KEY], [], ELEMENTS),
        Iteration(["ZSCAN", SORTED_SET_KEY], ["NOSCORES"], ELEMENTS),
        Iteration(["SCAN"], ["TYPE", "string"], STRING_KEYS),
        Iteration(["CLUSTERSCAN"], ["SLOT", 0], STRING_KEYS[::3]),
    ]
    with primary.connect() as client:
        client.execute_pipeline([["SET", key, 1] for key in STRING_KEYS])
        client.execute_pipeline([["HSET", HASH_KEY, name, 1] for name in ELEMENTS])
        client.execute("SADD", SET_KEY, *ELEMENTS)
        client.execute("ZUNIONSTORE", SORTED_SET_KEY, 1, SET_KEY)
        for iteration in iterations * 4:
            assert iteration.advance(client)
    return iterations


def test_iterations_alternate_between_restarted_and_refilled_members(shard):
    iterations = start_iterations(shard.wait_for_primary())
    shard.wait_for_primary().restart()
    shard.wait_until_replicated()
    restarted_replica, refilled_replica = shard.get_replicas()
    restarted_replica.execute("BGSAVE")
    wait_until(lambda: restarted_replica.get_info()["checkpoint_index"], "a checkpoint exists")
    restarted_replica.restart()
    refilled_replica.kill()
    refilled_replica.wipe_disk()
    refilled_replica.start()
    shard.wait_until_replicated()

    clients = [node.connect(readonly=True) for node in shard.nodes]
    for iteration in iterations:
        iteration.finish(clients)


def test_collection_iterations_follow_a_migration(cluster):
    source, target = cluster.shards
    iterations = start_iterations(source.wait_for_primary())
    migrate_slots(source, target, range(5, 6))

    for iteration in iterations[:3]:
        iteration.finish([target.wait_for_primary().connect()], max_repeated_count=600)


def test_pattern_with_a_hash_tag_visits_only_its_slot(shard):
    seats = [f"{{f}}:seat:{index}" for index in range(100)]
    with shard.wait_for_primary().connect() as client:
        client.execute_pipeline([["SET", key, 1] for key in [*seats, *STRING_KEYS, "{a}"]])
        cursor, names = client.execute("SCAN", 0, "MATCH", "{f}:seat:*", "COUNT", 100)
        assert (cursor, sorted(names)) == ("0", sorted(seats))
        Iteration(["SCAN"], ["MATCH", make_key(1, "*")], STRING_KEYS[1::3]).finish([client])


def test_iteration_repeats_nothing_after_a_restart_has_packed_a_shrunken_collection(shard):
    kept, removed = ELEMENTS[:60], ELEMENTS[60:]
    iterations = [
        Iteration(["HSCAN", HASH_KEY], ["NOVALUES", "COUNT", 20], kept),
        Iteration(["SSCAN", SET_KEY], ["COUNT", 20], kept),
    ]
    with shard.wait_for_primary().connect() as client:
        client.execute_pipeline([["HSET", HASH_KEY, name, 1] for name in ELEMENTS])
        client.execute("SADD", SET_KEY, *ELEMENTS)
        client.execute("HDEL", HASH_KEY, *removed)
        client.execute("SREM", SET_KEY, *removed)
        assert all(iteration.advance(client) for iteration in iterations)
    shard.wait_until_replicated()
    replica = shard.get_replicas()[0]
    replica.execute("BGSAVE")
    wait_until(lambda: replica.get_info()["checkpoint_index"], "a checkpoint exists")
    replica.restart()
    shard.wait_until_replicated()

    for iteration in iterations:
        iteration.finish([replica.connect(readonly=True)])


def rotate_cluster_secret(cluster):
    secret_path = cluster.password_path.with_name("cluster-secret")
    old_secret = secret_path.read_text()
    for secret, accepted_secret in ((old_secret, "new"), ("new", old_secret), ("new", "new")):
        secret_path.write_text(secret)
        secret_path.with_suffix(".accepted").write_text(accepted_secret)
        for node in cluster.nodes:
            node.execute("ACL", "LOAD")


def test_iterations_repeat_nothing_after_a_migration_with_a_cluster_secret(
    start_cluster, start_proxy
):
    cluster = start_cluster(2, password="password", host_count=0)
    source, target = cluster.shards
    *collections, scan, cluster_scan = start_iterations(source.wait_for_primary())
    migrate_slots(source, target, range(6))

    for iteration in (*collections, cluster_scan):
        iteration.finish([target.wait_for_primary().connect()])
    scan.finish([start_proxy(cluster).connect()])


def test_iterations_alternate_between_members_after_a_secret_rotation(start_cluster):
    cluster = start_cluster(1, password="password", host_count=0)
    [shard] = cluster.shards
    iterations = start_iterations(shard.wait_for_primary())
    rotate_cluster_secret(cluster)
    shard.get_replicas()[0].restart()
    shard.wait_until_replicated()
    shard.wait_until_readable()

    clients = [node.connect(readonly=True) for node in shard.nodes]
    for iteration in iterations:
        iteration.finish(clients, max_call_count=100)


def test_iterations_start_again_on_a_member_with_the_new_secret(start_cluster):
    cluster = start_cluster(1, password="password", host_count=0)
    [shard] = cluster.shards
    iterations = start_iterations(shard.wait_for_primary())
    rotate_cluster_secret(cluster)
    replica = shard.get_replicas()[0]
    replica.restart()
    shard.wait_until_replicated()
    shard.wait_until_readable()

    for iteration in iterations:
        iteration.finish(
            [replica.connect(readonly=True)], max_repeated_count=600, max_call_count=100
        )
