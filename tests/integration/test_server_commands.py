"""The connection and server commands whose replies cannot be compared with Valkey's."""

import re

import pytest

from harness import ReplyError, convert_to_dict, has_reply, wait_until

pytestmark = pytest.mark.sanitize


@pytest.fixture
def primary(shard):
    return shard.wait_for_primary()


@pytest.fixture
def client(primary):
    with primary.connect() as connection:
        yield connection


def parse_client_line(line):
    return dict(field.split("=", 1) for field in line.split())


def test_wait_counts_only_replicas_that_hold_the_write(shard, client):
    assert client.execute_pipeline([["SET", "a", 1], ["WAIT", 2, 0]]) == ["OK", 2]
    replica = shard.get_replicas()[0]
    replica.pause()

    replies = client.execute_pipeline(
        [["SET", "a", 2], ["WAIT", 1, 0], ["WAIT", 2, 50], ["WAITAOF", 1, 2, 50]]
    )
    assert replies == ["OK", 1, 1, [1, 1]]
    assert client.execute_transaction(["SET", "a", 3], ["WAIT", 2, 0]) == ["OK", 1]

    client.send_commands([["WAIT", 2, 0]])
    assert not has_reply(client, timeout=0.2)
    replica.resume()
    assert client.read_reply() == 2
    with pytest.raises(ReplyError, match="WAIT cannot be used with replica instances"):
        replica.execute("WAIT", 1, 0)


def test_waitaof_is_refused_when_nothing_is_synced(start_cluster):
    primary = start_cluster(1, {"durability": "replicated"}).shards[0].wait_for_primary()

    assert primary.execute("WAITAOF", 0, 0, 0) == [0, 0]
    with pytest.raises(ReplyError, match="unless durability is fsync"):
        primary.execute("WAITAOF", 1, 1, 0)


def test_role_and_info_describe_the_shard(shard, primary):
    shard.wait_until_replicated()
    replicas = shard.get_replicas()

    role, _, listed_replicas = primary.execute("ROLE")
    assert role == "master"
    assert {f"{host}:{port}" for host, port, _ in listed_replicas} == {
        replica.address for replica in replicas
    }
    assert replicas[0].execute("ROLE")[:4] == ["slave", "127.0.0.1", primary.port, "connected"]
    assert primary.get_info("replication")["connected_slaves"] == 2
    assert replicas[0].get_info("replication")["master_link_status"] == "up"


def test_info_of_node_without_shard_gives_the_reason(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)

    info = node.get_info()

    assert info["serving_role"] == "unconfigured"
    assert "shard" in info["unavailable_reason"]


def test_info_selects_sections_and_counts_live_keys(client):
    client.execute_pipeline([["SET", "a", 1], ["SET", "b", 1, "EX", 600]])

    replies = client.execute_transaction(
        ["SET", "c", 1, "PXAT", 1], ["INFO", "KEYSPACE", "cluster"]
    )

    assert (
        replies[1]
        == "# Cluster\r\ncluster_enabled:1\r\n\r\n# Keyspace\r\ndb0:keys=2,expires=1,avg_ttl=0\r\n"
    )
    assert client.execute("INFO", "unknown") == ""
    assert "# Commandstats" not in client.execute("INFO")


def test_commandstats_count_since_resetstat(client):
    client.execute("INCR", "a")
    client.execute("CONFIG", "RESETSTAT")

    client.execute_pipeline([["INCR", "a"], ["SET", "a", "x"], ["INCR", "a"]])

    expected = r"cmdstat_incr:calls=2,usec=\d+,usec_per_call=[\d.]+,rejected_calls=0,failed_calls=1"
    assert re.search(expected + "\r", client.execute("INFO", "commandstats"))


def test_config_set_changes_all_settings_or_none(client):
    client.execute("CONFIG", "SET", "MaxMemory", "2gb", "import-budget", "1gb")

    for name, value in [
        ("import-budget", "x"),
        ("import-budget", "9gb"),
        ("port", 1),
        ("proto-max-bulk-len", "65mb"),
    ]:
        with pytest.raises(ReplyError, match="CONFIG SET failed"):
            client.execute("CONFIG", "SET", "maxmemory", "3gb", name, value)

    assert convert_to_dict(client.execute("CONFIG", "GET", "maxmemor?", "IMPORT-BUDGET")) == {
        "maxmemory": str(2 * 2**30),
        "import-budget": str(2**30),
    }


def test_client_list_describes_and_client_kill_closes_a_connection(primary, client):
    with primary.connect() as other:
        other_id = other.execute("CLIENT", "ID")
        other.execute_pipeline(
            [["CLIENT", "SETNAME", "worker"], ["WATCH", "a"], ["MULTI"], ["GET", "a"]]
        )

        [line] = client.execute("CLIENT", "LIST", "ID", other_id).splitlines()
        fields = parse_client_line(line)
        assert [fields[name] for name in ("name", "flags", "multi", "watch")] == [
            "worker",
            "x",
            "1",
            "1",
        ]
        assert fields["addr"] == "{}:{}".format(*other.socket.getsockname())

        assert client.execute("CLIENT", "KILL", "NAME", "worker") == 1
        with pytest.raises(ConnectionError):
            other.read_reply()


def test_client_that_kills_itself_receives_the_reply(client):
    fields = parse_client_line(client.execute("CLIENT", "INFO"))

    assert client.execute("CLIENT", "KILL", "ID", fields["id"]) == 0
    assert client.execute("CLIENT", "KILL", fields["addr"]) == "OK"
    with pytest.raises(ConnectionError):
        client.read_reply()


def test_reset_requires_the_exact_password_again(start_cluster):
    password = "correct-password"
    with start_cluster(1, password=password).get_seed().connect() as client:
        assert client.execute("RESET") == "RESET"

        for candidate in ("", password[:-1], password + "c", password + "\0", password.upper()):
            assert client.try_execute("AUTH", candidate).code == "WRONGPASS"
        assert client.try_execute("PING").code == "NOAUTH"
        assert client.try_execute("HELLO", 3).code == "NOAUTH"
        assert client.execute("HELLO", 3, "AUTH", "default", password)["proto"] == 3


def test_bgsave_writes_a_checkpoint(primary):
    primary.execute("SET", "a", 1)
    commit_index = primary.get_info()["commit_index"]

    assert primary.execute("BGSAVE") == "Background saving started"

    wait_until(lambda: primary.get_info()["checkpoint_index"] >= commit_index, "it completes")


def test_help_lists_subcommands_of_all_families(client):
    assert {"COUNTKEYSINSLOT", "SLOTS", "MIGRATESLOTS", "HELP"} <= set(
        client.execute("cluster", "help")
    )
