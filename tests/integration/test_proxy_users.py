"""The nodes decide what a proxy's users may do, also after either side has reloaded its files."""

import os
import signal

import pytest

from harness import Client, get_error_code, wait_until
from harness.subscribers import read_payloads

USERS = "shop = application one\nreports = read-only two\n"


@pytest.fixture
def cluster(start_cluster, tmp_path):
    (tmp_path / "node-users").write_text(USERS)
    return start_cluster(1, {"users-file": tmp_path / "node-users"}, password="secret")


@pytest.fixture
def proxy(cluster, start_proxy, tmp_path):
    (tmp_path / "proxy-users").write_text(USERS + "former = read-only three\n")
    return start_proxy(cluster, "--users-file", tmp_path / "proxy-users")


@pytest.fixture
def connect_user(proxy, cleanup):
    def connect(user_name, password):
        client = cleanup.enter_context(Client(proxy.address))
        client.execute("AUTH", user_name, password)
        return client

    return connect


@pytest.fixture
def reload_nodes(cluster, tmp_path):
    def reload_users(text):
        (tmp_path / "node-users").write_text(text)
        for node in cluster.nodes:
            node.execute("ACL", "LOAD")

    return reload_users


@pytest.fixture
def reload_proxy(proxy, tmp_path):
    def reload_users(text):
        (tmp_path / "proxy-users").write_text(text)
        count = proxy.read_log().count("reloaded the users")
        proxy.send_signal(signal.SIGHUP)
        wait_until(lambda: proxy.read_log().count("reloaded the users") > count, "the reload ends")

    return reload_users


def test_password_that_the_nodes_have_removed_gets_nothing(connect_user, reload_nodes):
    shop, subscriber = connect_user("shop", "one"), connect_user("shop", "one")
    shop.execute("SET", "seat", "sold")
    subscriber.execute("SUBSCRIBE", "orders")

    reload_nodes(USERS.replace("one", "replacement"))

    with pytest.raises(ConnectionError):
        subscriber.read_reply()
    for client in shop, connect_user("shop", "one"):
        assert get_error_code(client.try_execute("SET", "seat", "free")) == "NOAUTH"
        assert get_error_code(client.try_execute("PSUBSCRIBE", "*")) == "NOPERM"
    assert connect_user("reports", "two").execute("GET", "seat") == "sold"


def test_user_whom_the_nodes_lack_cannot_subscribe(connect_user):
    client = connect_user("former", "three")
    for command in "SUBSCRIBE", "PSUBSCRIBE", "SSUBSCRIBE":
        assert get_error_code(client.try_execute(command, "orders")) == "NOPERM"


def test_replacing_a_password_closes_only_its_own_connections(
    connect_user, reload_nodes, reload_proxy
):
    former = connect_user("shop", "one")
    former.execute("SUBSCRIBE", "orders")  # The proxy's feeds start with this password.
    reload_nodes(USERS + "shop = application replacement\n")
    reload_proxy(USERS + "shop = application replacement\n")
    subscriber = connect_user("shop", "replacement")
    subscriber.execute("SUBSCRIBE", "orders")

    reload_proxy(USERS.replace("one", "replacement"))
    with pytest.raises(ConnectionError):
        former.execute("PING")
    reload_nodes(USERS.replace("one", "replacement"))

    connect_user("shop", "replacement").execute("PUBLISH", "orders", "paid")
    assert subscriber.read_reply() == ["message", "orders", "paid"]


@pytest.mark.parametrize("reloads_proxy_first", [False, True])
def test_removal_of_a_user_costs_other_subscribers_no_message(
    connect_user, reload_nodes, reload_proxy, reloads_proxy_first
):
    users = USERS + "extra = application four\n"
    reload_nodes(users)
    reload_proxy(users)
    subscriber, publisher = connect_user("reports", "two"), connect_user("extra", "four")
    subscriber.execute("SUBSCRIBE", "orders")

    users = users.replace("shop = application one\n", "")
    if reloads_proxy_first:
        reload_proxy("unknown = read-only five\n" + users)
    reload_nodes(users)

    for index in range(20):
        publisher.execute("PUBLISH", "orders", "unlogged")
        publisher.execute("EVAL", "redis.call('PUBLISH', 'orders', 'logged')", 0)
        assert read_payloads(subscriber, 2) == ["unlogged", "logged"]
        subscriber.execute("SUBSCRIBE", f"channel:{index}")


def test_reloads_are_not_limited(connect_user, reload_proxy):
    shop, reports = connect_user("shop", "one"), connect_user("reports", "two")
    for reload_index in range(45):
        lines = [f"user{index} = read-only {reload_index}-{index}\n" for index in range(200)]
        reload_proxy(USERS + "".join(lines))

    reload_proxy("shop = application one\n")

    with pytest.raises(ConnectionError):
        reports.execute("GET", "seat")
    assert shop.execute("SET", "seat", "sold") == "OK"


def test_reload_refuses_a_fifo(cluster, proxy, connect_user, tmp_path):
    for name in "node-users", "proxy-users":
        (tmp_path / name).unlink()
        os.mkfifo(tmp_path / name)

    for process in proxy, cluster.nodes[0].agent:
        process.send_signal(signal.SIGHUP)

    processes = [proxy, cluster.nodes[0]]
    wait_until(
        lambda: all("users is not a regular file" in process.read_log() for process in processes),
        "both refuse to reload",
    )
    assert connect_user("shop", "one").execute("SET", "seat", "sold") == "OK"
