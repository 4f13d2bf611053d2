"""The user options require-transaction-guard and deny-watch, on a node and through a proxy."""

import pytest

from harness import Client, get_error_code

USERS = """
shop = application+require-transaction-guard one
shared = application+require-transaction-guard+deny-watch two
"""
SALE = ["SET", "seat", "sold"]


@pytest.fixture(params=["direct", "proxied", "only-in-proxy"])
def connect_user(request, start_cluster, start_proxy, tmp_path, cleanup):
    node_users = USERS
    if request.param == "only-in-proxy":
        node_users = "shop = application one\nshared = application two\n"
    (tmp_path / "node-users").write_text(node_users)
    (tmp_path / "proxy-users").write_text(USERS)
    cluster = start_cluster(1, {"users-file": tmp_path / "node-users"}, password="secret")
    server = cluster.shards[0].wait_for_primary()
    if request.param != "direct":
        server = start_proxy(cluster, "--users-file", tmp_path / "proxy-users")

    def connect(user_name, password):
        client = cleanup.enter_context(Client(server.address))
        client.execute("AUTH", user_name, password)
        return client

    return connect


def test_writing_transaction_needs_a_watch_or_an_assertion(connect_user):
    shop = connect_user("shop", "one")
    for command in SALE, ["EVAL", "redis.call('SET', KEYS[1], 1)", 1, "seat"], ["PUBLISH", "a", 1]:
        assert shop.execute_transaction(["GET", "seat"], command) is None
    shop.execute_pipeline([["WATCH", "seat"], ["UNWATCH"]])
    assert shop.execute_transaction(SALE) is None
    assert shop.execute_transaction(["GET", "seat"], ["EVAL_RO", "return 1", 0]) == [None, 1]

    assert shop.execute_transaction(["ASSERT", "seat", "ABSENT"], SALE) == ["OK", "OK"]
    shop.execute("WATCH", "seat")
    assert shop.execute_transaction(SALE) == ["OK"]
    assert shop.execute_transaction(SALE) is None
    assert shop.execute(*SALE) == "OK"


def test_user_of_shared_connections_cannot_watch(connect_user):
    shared = connect_user("shared", "two")

    assert get_error_code(shared.try_execute("WATCH", "seat")) == "NOPERM"
    assert shared.execute_transaction(SALE) is None
    assert shared.execute_transaction(["ASSERT", "seat", "ABSENT"], SALE) == ["OK", "OK"]
