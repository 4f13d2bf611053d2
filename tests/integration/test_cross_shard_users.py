"""A user's role applies to every shard of a request that a proxy splits."""

import pytest

from harness import Client, get_error_code, make_key

PROXY_USERS = """
shop = application+require-transaction-guard one
reports = read-only two
demoted = application three
"""
NODE_USERS = PROXY_USERS.replace("demoted = application", "demoted = read-only")


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "node-users").write_text(NODE_USERS)
    return start_cluster(2, {"users-file": tmp_path / "node-users"}, password="secret")


@pytest.fixture
def keys(cluster):
    return [make_key(shard.get_slots()[0], "seat") for shard in cluster.shards]


@pytest.fixture
def connect_user(cluster, start_proxy, tmp_path, cleanup):
    (tmp_path / "proxy-users").write_text(PROXY_USERS)
    proxy = start_proxy(cluster, "--users-file", tmp_path / "proxy-users")

    def connect(user_name, password):
        client = cleanup.enter_context(Client(proxy.address))
        client.execute("AUTH", user_name, password)
        return client

    return connect


def test_guard_on_one_shard_covers_the_whole_transaction(connect_user, keys):
    shop = connect_user("shop", "one")
    for guarded_key, written_key in keys, keys[::-1]:
        assert shop.execute("MSET", guarded_key, 0, written_key, 0) == "OK"
        assert shop.execute_transaction(["GET", guarded_key], ["INCR", written_key]) is None
        assertion = ["ASSERT", guarded_key, "EXISTS"]
        assert shop.execute_transaction(assertion, ["INCR", written_key]) == ["OK", 1]
        shop.execute("WATCH", guarded_key)
        assert shop.execute_transaction(["INCR", written_key]) == [2]


def test_guard_permits_blocking_pops(connect_user, keys):
    shop = connect_user("shop", "one")
    for key in keys:
        shop.execute("RPUSH", key, "job")
        assert shop.execute("BLPOP", *keys, 0) == [key, "job"]
    assert shop.execute("BLPOP", *keys, 0.01) is None
    assert shop.execute("BLMOVE", *keys, "LEFT", "LEFT", 0.01) is None
    assert str(shop.try_execute("BLPOP", *keys, -1)) == "ERR timeout is negative"
    shop.execute("RPUSH", keys[0], "job")
    assert shop.execute("BLMOVE", *keys, "LEFT", "LEFT", 0) == "job"
    assert shop.execute_transaction(["BLPOP", *keys, 0]) is None
    assert shop.execute("LRANGE", keys[1], 0, -1) == ["job"]


def test_nodes_let_a_reader_read_but_not_write(connect_user, keys):
    connect_user("shop", "one").execute("MSET", keys[0], "a", keys[1], "ab")
    for reader in connect_user("reports", "two"), connect_user("demoted", "three"):
        assert get_error_code(reader.try_execute("DEL", *keys)) == "NOPERM"
        assert get_error_code(reader.try_execute("RENAME", *keys)) == "NOPERM"
        assert reader.execute("MGET", *keys) == ["a", "ab"]
        assert reader.execute("LCS", *keys) == "a"
        script = "return redis.call('MGET', unpack(KEYS))"
        assert reader.execute("EVAL_RO", script, 2, *keys) == ["a", "ab"]
