"""slotkv-proxy in front of real nodes."""

import signal
import socket
import time
from collections import Counter

import pytest
import redis

from harness import (
    SLOT_COUNT,
    Client,
    convert_to_dict,
    get_error_code,
    make_key,
    make_strings,
    read_strings,
    run_program,
    scan_keys,
    wait_until,
    write_strings,
)
from harness.background import repeat_in_background
from harness.certificates import create_certificate
from harness.transfers import migrate_slots

FIRST_KEY = make_key(0, "key")
LAST_KEY = make_key(SLOT_COUNT - 1, "key")


@pytest.mark.sanitize
@pytest.mark.parametrize("protocol", [2, 3])
def test_plain_and_cluster_clients_use_all_shards(cluster, start_proxy, tmp_path, protocol):
    proxy = start_proxy(cluster, "--unix-socket", tmp_path / "socket")
    proxy.restart()  # It replaces the socket file.
    with proxy.connect() as client:
        assert convert_to_dict(client.execute("HELLO", protocol))["proto"] == protocol
        client.execute("HSET", "cart", "seat", "A1")
        expected = {"seat": "A1"} if protocol == 3 else ["seat", "A1"]
        assert client.execute_transaction(["HGETALL", "cart"]) == [expected]
        [[first, last, [host, port, node_id, _]]] = client.execute("CLUSTER", "SLOTS")
        assert (first, last, f"{host}:{port}") == (0, SLOT_COUNT - 1, proxy.address)
        assert client.execute("CLUSTER", "NODES").startswith(f"{node_id} {proxy.address}@")
        assert len(client.execute("CLUSTER", "SHARDS")) == 1
        assert "not available through a proxy" in str(client.try_execute("CLUSTER", "FAILOVER"))
    for client in (
        redis.Redis(unix_socket_path=str(tmp_path / "socket")),
        redis.RedisCluster(host="127.0.0.1", port=proxy.port),
    ):
        assert [client.set(key, key) for key in (FIRST_KEY, LAST_KEY)] == [True, True]
    assert cluster.execute("GET", LAST_KEY) == LAST_KEY


@pytest.mark.sanitize
def test_keyspace_commands_cover_the_cluster_during_migrations(cluster, start_proxy):
    proxy = start_proxy(cluster)
    values = make_strings(2000, range(0, SLOT_COUNT, 16))
    with proxy.connect() as client, proxy.connect(readonly=True) as reader:
        assert client.execute("RANDOMKEY") is None
        write_strings(client, values)

        def check_keyspace(connection):
            assert connection.execute("DBSIZE") == len(values)
            assert sorted(connection.execute("KEYS", "*")) == sorted(values)
            assert scan_keys(connection, "COUNT", 100) == set(values)
            assert read_strings(connection, values) == values

        with repeat_in_background(lambda: check_keyspace(client), lambda: check_keyspace(reader)):
            for first_slot in range(100, 7000, 1000):
                migrate_slots(*cluster.shards, range(first_slot, first_slot + 500))
        assert client.try_execute("SCAN", "x") == cluster.nodes[0].connect().try_execute(
            "SCAN", "x"
        )
        assert client.execute("FLUSHALL") == "OK"
        assert reader.execute("DBSIZE") == 0


def test_randomkey_weights_shards_by_their_keys(cluster, start_proxy):
    with start_proxy(cluster).connect() as client:
        write_strings(client, make_strings(9, [0]) | {LAST_KEY: "1"})
        counts = Counter(client.execute_pipeline([["RANDOMKEY"]] * 1000))
        assert len(counts) == 10 and 40 < counts[LAST_KEY] < 180
        assert client.execute_pipeline([["RANDOMKEY", "MATCH", "key:{*"]] * 20) == [LAST_KEY] * 20


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_connection_outlasts_a_failover(start_cluster, start_proxy, fault):
    cluster = start_cluster(1, default_timeouts=True)
    with start_proxy(cluster, "--retry-timeout-ms=20000").connect() as client:
        client.execute("SET", "counter", 1)
        getattr(cluster.shards[0].wait_for_primary(), fault)()
        assert client.execute("GET", "counter") == "1"
        assert client.execute("INCR", "counter") == 2


def test_each_client_has_its_own_permissions(start_cluster, start_proxy, tmp_path):
    shared_lines = "shop = application one\nreports = read-only two\n"
    (tmp_path / "node-users").write_text(shared_lines)
    (tmp_path / "proxy-users").write_text(f"{shared_lines}unknown = admin three\n")
    cluster = start_cluster(1, {"users-file": tmp_path / "node-users"}, password="secret")
    proxy = start_proxy(cluster, "--password-file", "", "--users-file", tmp_path / "proxy-users")
    script = ["EVAL", "return redis.call('INCR', KEYS[1])", 1, "counter"]
    with Client(proxy.address) as client:
        assert get_error_code(client.try_execute("GET", "counter")) == "NOAUTH"
        assert get_error_code(client.try_execute("AUTH", "shop", "two")) == "WRONGPASS"
        replies = client.execute_pipeline(
            [
                *(["AUTH", "shop", "one"], script, ["FLUSHALL"]),
                *(["AUTH", "reports", "two"], script, ["DEL", "counter"], ["GET", "counter"]),
                *(["AUTH", "unknown", "three"], ["DEL", "counter"]),
            ]
        )
    assert [get_error_code(reply) or reply for reply in replies] == [
        *("OK", 1, "NOPERM"),
        *("OK", "ERR", "NOPERM", "1"),
        *("OK", "NOAUTH"),
    ]
    assert "User reports has no permissions" in str(replies[4])

    proxy = start_proxy(cluster, "--password-file", "", "--retry-timeout-ms=100")
    wait_until(lambda: "accepts no password" in proxy.read_log(), "the proxy logs the cause")
    with Client(proxy.address) as client:
        assert get_error_code(client.try_execute("GET", "counter")) == "CLUSTERDOWN"


def test_sighup_reloads_the_users(start_cluster, start_proxy, tmp_path):
    old_lines = "reports = read-only one\nshop = application two\n"
    kept_line, added_line = "shop = application kept\n", "shop = application three\n"
    new_lines = kept_line + added_line
    (tmp_path / "node-users").write_text(old_lines + new_lines)
    users_path = tmp_path / "proxy-users"
    users_path.write_text(old_lines + kept_line)
    cluster = start_cluster(1, {"users-file": tmp_path / "node-users"}, password="secret")
    proxy = start_proxy(cluster, "--users-file", users_path)

    def reload_users(text, expected_message):
        users_path.write_text(text)
        proxy.send_signal(signal.SIGHUP)
        wait_until(lambda: expected_message in proxy.read_log(), "the reload is logged")

    with Client(proxy.address) as shop, Client(proxy.address) as reports:
        shop.execute("AUTH", "shop", "kept")
        assert shop.execute("INCR", "counter") == 1
        reload_users("shop = no-role two", "keeping the previous users")
        reports.execute("AUTH", "reports", "one")
        reload_users(new_lines, "reloaded the users")
        assert shop.execute("INCR", "counter") == 2
        with pytest.raises(OSError):
            reports.execute("GET", "counter")
        for node in cluster.nodes:  # New links have the same user indexes.
            node.restart()
            cluster.wait_until_replicated()
        assert shop.execute("INCR", "counter") == 3
        assert get_error_code(shop.try_execute("AUTH", "shop", "two")) == "WRONGPASS"
        assert shop.execute_pipeline([["AUTH", "shop", "three"], ["INCR", "counter"]]) == ["OK", 4]


@pytest.mark.sanitize
def test_large_value_round_trips_with_tls_on_both_sides(start_cluster, start_proxy, tmp_path):
    settings = create_certificate(tmp_path, "node") | {"tls-auth-clients": "yes"}
    cluster = start_cluster(1, settings, password="secret")
    proxy = start_proxy(cluster, *(f"--{name}={value}" for name, value in settings.items()))
    with pytest.raises(OSError):
        proxy.connect()
    proxy.tls_context = cluster.nodes[0].tls_context
    value = "0123456789" * 1_000_000
    with proxy.connect(readonly=True) as client:
        client.execute("SET", "key", value)
        assert client.execute("GET", "key") == value


@pytest.mark.parametrize("uses_tls", [False, True])
def test_agent_faults_fail_no_request(start_cluster, start_proxy, tmp_path, uses_tls):
    settings = create_certificate(tmp_path, "node") if uses_tls else {}
    # Long ticks need little load. Each host has two primaries.
    cluster = start_cluster(6, settings | {"batch-interval-us": 4000})
    flags = [f"--tls-ca-cert-file={settings['tls-ca-cert-file']}"] if uses_tls else []
    proxy = start_proxy(cluster, *flags)
    commands = [["INCR", make_key(shard.get_slots()[0], "counter")] for shard in cluster.shards]
    round_count = 0

    def send_round():
        nonlocal round_count
        client.send_commands(commands * 4)
        round_count += 4
        time.sleep(0.003)

    def wait_for_sends():
        count = proxy.get_info()["proxy_link_sends"]
        wait_until(lambda: proxy.get_info()["proxy_link_sends"] > count + 50, "the proxy sends", 90)

    with proxy.connect() as client:
        with repeat_in_background(send_round):
            wait_for_sends()
            cluster.agents[0].kill()
            cluster.agents[1].pause()
            time.sleep(0.3)
            cluster.agents[1].resume()
            wait_for_sends()
        for index in range(round_count * len(commands)):
            assert client.read_reply() == index // len(commands) + 1


@pytest.mark.parametrize("uses_tls", [False, True])
def test_writes_on_shared_connections_run_once_when_a_server_dies(
    start_cluster, start_proxy, tmp_path, uses_tls
):
    settings = create_certificate(tmp_path, "node") if uses_tls else {}
    cluster = start_cluster(3, settings, host_count=3, server_count=1)
    flags = [f"--tls-ca-cert-file={settings['tls-ca-cert-file']}"] if uses_tls else []
    proxy = start_proxy(cluster, "--retry-timeout-ms=30000", *flags)
    wait_until(lambda: proxy.get_info()["proxy_usable_links"] == 9, "all links are usable")
    assert proxy.get_info()["proxy_server_connections"] == 3

    keys = [make_key(shard.get_slots()[0], "counter") for shard in cluster.shards]
    commands = [["INCR", key] for key in keys] * 100
    round_count = 0

    def run_round():
        nonlocal round_count
        client.send_commands(commands)
        for index in range(len(commands)):
            assert client.read_reply() == 100 * round_count + index // len(keys) + 1
        round_count += 1

    def wait_for_rounds():
        min_count = round_count + 5
        wait_until(lambda: round_count >= min_count, "the proxy answers")

    with proxy.connect() as client, repeat_in_background(run_round):
        wait_for_rounds()
        server = cluster.shards[0].wait_for_primary().server
        server.pause()  # The next round's writes are then in flight.
        time.sleep(0.02)
        server.kill()
        wait_for_rounds()


def test_protocol_error_follows_earlier_replies_and_closes(start_cluster, start_proxy):
    proxy = start_proxy(start_cluster(1))
    with socket.create_connection(("127.0.0.1", proxy.port), timeout=30) as connection:
        connection.sendall(b'SET a "b c"\r\nMULTI\r\n\r\nGET a\r\nEXEC\r\n*1\r\nx')
        assert connection.makefile("rb").read() == (
            b"+OK\r\n+OK\r\n+QUEUED\r\n*1\r\n$3\r\nb c\r\n"
            b"-ERR Protocol error: expected '$', got 'x'\r\n"
        )


def test_node_closes_a_link_with_an_invalid_frame(shard):
    node = shard.wait_for_primary()
    with node.connect() as client:
        for version in (1, 99):
            assert "only link version" in str(client.try_execute("CLIENT", "LINK", version))
        client.execute("CLIENT", "LINK", 2)
        client.socket.sendall(b"\xff" + bytes(63))
        wait_until(lambda: "invalid frame" in node.read_log(), "the node closes the link")
    assert node.execute("PING") == "PONG"


@pytest.mark.parametrize(
    ("flag", "expected_message"),
    [
        ("--bind=0.0.0.0", "requires --password-file or --users-file"),
        ("--seed=127.0.0.1", "--seed: "),
        ("--maxclients=x", "--maxclients: 'x' is not an integer"),
        ("--tls-clients=yes", "require tls-cert-file"),
    ],
)
def test_invalid_flag_is_named(reserve_ports, flag, expected_message):
    seed_port, port = reserve_ports(2)
    flags = [f"--seed=127.0.0.1:{seed_port}", f"--port={port}", flag]
    result = run_program("slotkv-proxy", *flags, check=False, timeout=10)
    assert result.returncode == 1 and expected_message in result.stderr
