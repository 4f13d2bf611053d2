"""Users, their permissions, the limits before authentication, and the secrecy of passwords."""

import contextlib
import json
import re
import socket
from pathlib import Path

import pytest

from harness import Client, ReplyError, encode_command, get_error_code, run_program, wait_until
from harness.metrics import fetch_path

pytestmark = pytest.mark.sanitize

DEFAULT_PASSWORD = "s3cr3t-default"
ROLES = {"ops": "admin", "shop": "application", "reports": "read-only", "exporter": "monitor"}
START_FEED = ["PUBSUB", "FEED", "\1\1" + "\0" * 17]  # The first request of consumer 1.
INSPECTING_COMMANDS = {
    *("acl|list", "acl|users", "client|list", "cluster|getslotmigrations", "config|get"),
    *("cluster|getgroups", "import|list", "import|status", "latency|histogram", "latency|latest"),
    *("slowlog|get", "slowlog|len", "cluster|processstate", "hotkeys|get", "hotkeys|recent"),
    *("cluster|getconfig", "cluster|getmirrorposition"),
}


def get_password(user):
    return f"s3cr3t-{user}"


def make_denial(user, command_name):
    return f"User {user} has no permissions to run the '{command_name}' command"


@pytest.fixture
def users_path(tmp_path):
    path = tmp_path / "users"
    lines = [f"{user} = {role} {get_password(user)}" for user, role in ROLES.items()]
    path.write_text("\r\n".join(["# Users", *lines, "Shop = Application s3cr3t next", ""]))
    return path


@pytest.fixture
def primary(start_cluster, users_path):
    cluster = start_cluster(1, {"users-file": users_path}, password=DEFAULT_PASSWORD)
    return cluster.shards[0].wait_for_primary()


@pytest.fixture
def connect_as(primary, cleanup):
    def connect(user=None):
        client = cleanup.enter_context(Client(primary.address))
        if user is not None:
            client.execute("AUTH", user, get_password(user))
        return client

    return connect


@pytest.fixture
def make_user_flags(tmp_path):
    def make_flags(user):
        (tmp_path / user).write_text(get_password(user))
        return ["--user", user, "--password-file", tmp_path / user]

    return make_flags


def list_commands(node):
    """Returns the arity and the flags of each command and subcommand."""
    rows = [row for top in node.execute("COMMAND") for row in top[9] or [top]]
    return {name: (arity, set(flags)) for name, arity, flags, *_ in rows}


def list_denied_commands(client, commands, error_code="NOPERM"):
    """Tries each of `commands` inside MULTI, so that none of them runs."""
    denied_names = set()
    for name, (arity, _) in commands.items():
        if name not in ("quit", "reset"):
            words = name.split("|")
            command = words + ["1"] * (abs(arity) - len(words))
            reply = client.execute_pipeline([["MULTI"], command, ["DISCARD"]])[1]
            if error_code in str(reply) and isinstance(reply, ReplyError):
                denied_names.add(name)
    return denied_names


def test_each_role_is_denied_exactly_its_commands(primary, connect_as):
    commands = list_commands(primary)

    def select_by_flag(flag):
        return {name for name, (_, flags) in commands.items() if flag in flags}

    denied = {user: list_denied_commands(connect_as(user), commands) for user in ROLES}
    scripting = {
        name for name in commands if name.startswith(("eval", "script|", "fcall", "function|"))
    }
    keyed = select_by_flag("write") | select_by_flag("readonly") | scripting | {"watch"}
    keyed |= select_by_flag("pubsub") | {"client|tracking", "client|relay", "txn"}

    assert denied["ops"] == list_denied_commands(connect_as("default"), commands) == set()
    assert denied["shop"] == select_by_flag("admin") | {"flushall", "flushdb", "cluster|emptyslots"}
    changing = {"publish", "spublish", "pubsub|follow", "function|load", "function|delete"}
    assert denied["reports"] == denied["shop"] | select_by_flag("write") | changing
    assert denied["exporter"] == (denied["shop"] | keyed) - INSPECTING_COMMANDS
    unauthenticated = list_denied_commands(connect_as(), commands, "NOAUTH")
    assert set(commands) - unauthenticated == {"auth", "quit", "reset"}


def test_application_cannot_administer(connect_as):
    client = connect_as("shop")
    client.execute("SET", "a", 1)
    for line in (
        *("flushall", "flushdb", "script|flush", "bgsave", "backup|begin", "slowlog|reset"),
        *("import|begin job SLOTSRANGE 0 1", "import|apply job source 1 DEL a"),
        *("config|set maxmemory 1gb", "client|kill USER ops", "cluster|failover"),
        *("cluster|migrateslots SLOTSRANGE 0 1 NODE x", "cluster|setslot 0 STABLE"),
        *("cluster|recover", "cluster|removemember x", "cluster|retireshard"),
    ):
        expected = ReplyError(f"NOPERM {make_denial('shop', line.split()[0])}")
        assert client.try_execute(*re.split("[ |]", line)) == expected
    assert client.execute("GET", "a") == "1"


def test_denied_command_discards_its_transaction_or_script(connect_as):
    client = connect_as("shop")
    reply = client.execute_transaction(["SET", "a", 1], ["FLUSHALL"])
    assert reply == ReplyError("EXECABORT Transaction discarded because of previous errors.")
    reply = client.try_execute("EVAL", "redis.call('SET', 'a', 1) redis.call('FLUSHALL')", 0)
    assert str(reply).startswith(f"ERR ACL failure in script: {make_denial('shop', 'flushall')}")

    reader = connect_as("reports")
    reply = reader.try_execute("EVAL", "return redis.pcall('SET', 'a', 1)", 0)
    assert reply == ReplyError(f"ERR ACL failure in script: {make_denial('reports', 'set')}")
    reply = reader.execute_transaction(["EVAL", "redis.call('SET', 'a', 1)", 0])
    assert make_denial("reports", "set") in str(reply)
    assert reader.execute("EVAL", "return redis.call('EXISTS', 'a')", 0) == 0


def test_authentication_selects_the_user(primary, connect_as):
    client = connect_as("ops")
    client.execute("HELLO", 3, "AUTH", "SHOP", "s3cr3t next")
    assert get_error_code(client.try_execute("AUTH", "ops", get_password("shop"))) == "WRONGPASS"
    assert get_error_code(client.try_execute("AUTH", get_password("ops"))) == "WRONGPASS"
    assert client.execute("ACL", "WHOAMI") == "shop"
    assert get_error_code(client.try_execute("FLUSHALL")) == "NOPERM"
    assert " user=shop " in primary.execute("CLIENT", "LIST", "USER", "shop")
    assert primary.execute("ACL", "USERS") == sorted(["default", *ROLES])
    assert "user reports on role=read-only" in primary.execute("ACL", "LIST")

    client.execute("RESET")
    assert get_error_code(client.try_execute("GET", "a")) == "NOAUTH"
    connect_as("shop")
    assert primary.execute("CLIENT", "KILL", "USER", "shop") == 1


def test_tools_work_with_only_a_users_file(
    tmp_path, users_path, make_user_flags, reserve_ports, cleanup
):
    port = reserve_ports(3)[0]
    directory_flag, seed_flag = f"--dir={tmp_path}/cluster", f"--seed=127.0.0.1:{port}"
    start_flags = [directory_flag, "--shards=1", f"--base-port={port}", *make_user_flags("ops")]
    server_flags = [f"--users-file={users_path}", f"--marker-dir={tmp_path}"]
    run_program("slotkv", "local", "start", *start_flags, "--", *server_flags)
    cleanup.callback(run_program, "slotkv", "local", "stop", directory_flag)

    with Client(f"127.0.0.1:{port}") as client:
        assert get_error_code(client.try_execute("PING")) == "NOAUTH"
        assert get_error_code(client.try_execute("AUTH", get_password("ops"))) == "WRONGPASS"
    run_program("slotkv", "cluster", "status", seed_flag, *make_user_flags("exporter"))
    load_flags = ["--keys=2000", "--rate=500", "--threads=1", "--duration=1", "--json"]
    result = run_program("slotkv-bench", "onsale", seed_flag, *load_flags, *make_user_flags("shop"))
    assert json.loads(result.stdout)["passed"]
    backup_flags = [f"--dir={tmp_path}/backup", "--timeout=1", *make_user_flags("shop")]
    result = run_program("slotkv", "backup", seed_flag, *backup_flags, check=False)
    assert result.returncode == 1
    assert make_denial("shop", "backup|begin") in result.stderr


@pytest.mark.parametrize(
    ("content", "expected"),
    [
        ("ops admin s3cr3t", "users:1: expected 'name = value'"),
        ("ops admin s3cr3t==", "users:1: a user name must have"),
        ("ops = s3cr3t", "users:1: expected 'name = role password'"),
        ("ops = s3cr3t admin", "must be one of: admin application application+require-"),
        ("ops = admin s3cr3t\nops = monitor other", "users:2: an earlier line"),
        ("ops = admin s3cr3t\nshop = application s3cr3t", "users:2: a user with the role admin"),
        ("shop = application s3cr3t", "has no user with the role admin"),
        ('ops = admin "s3cr3t"', "users:1: quotes must enclose both"),
        ("", "has no user with the role admin"),
    ],
)
def test_invalid_users_file_is_reported_without_its_contents(
    tmp_path_factory, reserve_ports, content, expected
):
    directory = tmp_path_factory.mktemp("node")
    (directory / "users").write_text(content)
    flags = [f"--port={reserve_ports(1)[0]}", f"--data-dir={directory}/data"]
    result = run_program("slotkv-server", *flags, f"--users-file={directory}/users", check=False)
    assert result.returncode == 1
    assert expected in result.stderr
    assert "s3cr3t" not in result.stderr


def test_unauthenticated_connection_times_out(connect_as):
    admin, silent_client, reset_client = connect_as("ops"), connect_as(), connect_as("shop")
    reset_client.execute("RESET")
    admin.execute("CONFIG", "SET", "auth-timeout-ms", 100)

    assert silent_client.socket.recv(1) == b""
    assert reset_client.socket.recv(1) == b""
    assert "evicted_clients:2" in admin.execute("INFO", "stats").split()


def test_unauthenticated_connections_are_limited(connect_as):
    admin = connect_as("ops")
    admin.execute("CONFIG", "SET", "max-unauthenticated-clients", 2, "auth-timeout-ms", 600_000)
    first, second = connect_as(), connect_as()
    expected = ReplyError("ERR max number of unauthenticated clients reached")
    assert connect_as().read_reply() == expected

    first.execute("AUTH", DEFAULT_PASSWORD)
    assert get_error_code(connect_as().try_execute("PING")) == "NOAUTH"
    second.close()
    wait_until(lambda: connect_as("shop"), "a closed connection no longer counts")


def test_unauthenticated_connections_of_one_host_do_not_block_another(connect_as):
    admin = connect_as("ops")
    admin.execute("CONFIG", "SET", "max-unauthenticated-clients", 3, "auth-timeout-ms", 600_000)
    oldest, *others = (connect_as() for _ in range(3))
    for client in (oldest, *others):
        assert get_error_code(client.try_execute("PING")) == "NOAUTH"

    with socket.create_connection(
        admin.socket.getpeername(), source_address=("127.0.0.2", 0)
    ) as new:
        assert oldest.socket.recv(1) == b""
        expected = ReplyError("ERR max number of unauthenticated clients reached")
        assert connect_as().read_reply() == expected  # It does not replace the other host's.
        new.sendall(encode_command(["AUTH", DEFAULT_PASSWORD]))
        assert new.recv(5) == b"+OK\r\n"
    for client in others:
        assert client.execute("AUTH", DEFAULT_PASSWORD) == "OK"


def test_unauthenticated_client_cannot_fill_buffers(connect_as):
    admin = connect_as("ops")
    admin.execute("CONFIG", "SET", "auth-timeout-ms", 600_000)
    for header in (b"*11\r\n", b"*2\r\n$4\r\nAUTH\r\n$16385\r\n"):
        client = connect_as()
        client.socket.sendall(header)
        assert str(client.read_reply()).startswith("ERR Protocol error")

    with contextlib.suppress(ConnectionError):
        connect_as().socket.sendall(b"PING\r\n" * 2_000_000)  # It reads none of the replies.
    wait_until(lambda: "evicted_clients:1" in admin.execute("INFO").split(), "it is disconnected")


def test_unauthenticated_clients_cause_no_input_pressure(connect_as):
    admin = connect_as("ops")
    admin.execute("CONFIG", "SET", "auth-timeout-ms", 600_000, "max-input-memory", "4mb")
    for _ in range(200):
        connect_as().socket.sendall(b"*2\r\n$4\r\nAUTH\r\n$16000\r\n" + b"x" * 15_000)

    def count_clients() -> int:
        return len(admin.execute("CLIENT", "LIST").splitlines())

    # An eighth of the limit holds 34 of these requests.
    assert connect_as("shop").execute("PING") == "PONG"
    wait_until(lambda: count_clients() < 40, "the unauthenticated clients are closed")
    assert len(admin.execute("ECHO", "x" * 1_500_000)) == 1_500_000


def test_no_output_contains_a_secret(start_cluster, users_path, reserve_ports):
    settings = {"users-file": users_path, "metrics-port": reserve_ports(3)[0]}
    cluster = start_cluster(1, settings | {"slowlog-log-slower-than": 0}, password=DEFAULT_PASSWORD)
    node = cluster.shards[0].wait_for_primary()
    cluster_secret = Path(node.execute("CONFIG", "GET", "cluster-secret-file")[1]).read_text()
    password = get_password("ops")
    commands = [
        *(["AUTH", password], ["AUTH", password, "ops"], ["AUTH", "ops", password, "extra"]),
        *(["AUTH", "ops", password], ["HELLO", 2, "AUTH", "ops", password]),
        *(["HELLO", 2, "AUTH", password], ["HELLO", 9, "AUTH", "ops", password]),
        *(["CONFIG", "SET", "requirepass", password], ["ACL", "SETUSER", "x", f">{password}"]),
        ["MIGRATE", "127.0.0.1", node.port, "a", 0, 1, "AUTH", password],
    ]
    reports = [
        *(["SLOWLOG", "GET", -1], ["INFO", "everything"], ["CONFIG", "GET", "*"]),
        *(["CLIENT", "LIST"], ["ACL", "LIST"], ["CLUSTER", "GETMAP"], ["CLUSTER", "NODESTATE"]),
    ]
    with node.connect() as client:
        outputs = client.execute_pipeline([*commands, ["MULTI"], *commands, ["EXEC"]])
        outputs += [client.execute(*command) for command in reports]
    outputs.append(fetch_path(node, "/metrics"))
    outputs += [member.read_log() + member.config_path.read_text() for member in cluster.nodes]

    assert "['AUTH', '(redacted)', '(redacted)']" in str(outputs)
    assert "s3cr3t" not in str(outputs)
    assert cluster_secret.strip() not in str(outputs)


def test_monitor_sees_no_values(connect_as):
    admin, monitor = connect_as("ops"), connect_as("exporter")
    admin.execute("CONFIG", "SET", "slowlog-log-slower-than", 0)
    commands = [
        ["MSET", "a", "v4lue", "b", "v4lue"],
        ["HSET", "hash", "v4lue", "v4lue" * 100],
        ["SADD", "set", *(f"v4lue{index}" for index in range(50))],
        ["EVAL", "return 'v4lue'", 1, "a", "v4lue"],
        ["ECHO", "v4lue"],
    ]
    admin.execute_pipeline([*commands, ["MULTI"], *commands, ["EXEC"]])
    admin.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 16383)
    admin.execute("IMPORT", "APPLY", "job", "source", 1, "SET", "c", "v4lue")

    reports = [name.split("|") for name in sorted(INSPECTING_COMMANDS)]
    reports += [["SLOWLOG", "GET", -1], ["INFO", "everything"], ["IMPORT", "STATUS", "job"]]
    output = str(monitor.execute_pipeline(reports))
    assert "v4lue" not in output
    assert "['MSET', 'a', '(redacted)', 'b', '(redacted)']" in output
    assert str(commands[0]) in str(admin.execute("SLOWLOG", "GET", -1))


def test_monitor_sees_no_value_that_a_script_returns_as_its_error(connect_as):
    shop, monitor = connect_as("shop"), connect_as("exporter")
    shop.execute("SET", "voucher", "HIDDEN")
    for script in (
        "return redis.error_reply(redis.call('GET', KEYS[1]) .. ' is invalid')",
        "error({err = redis.call('GET', KEYS[1])})",
        "return redis.error_reply('SOLDOUT no seat is free')",
        "return redis.call('LLEN', KEYS[1])",
    ):
        shop.try_execute("EVAL", script, 1, "voucher")

    counts = monitor.get_info("errorstats")
    assert "errorstat_HIDDEN" not in counts
    assert [counts[f"errorstat_{code}"] for code in ("OTHER", "SOLDOUT", "WRONGTYPE")] == [
        "count=2",
        "count=1",
        "count=1",
    ]


@pytest.mark.parametrize("command", [["SSUBSCRIBE", "orders"], START_FEED])
def test_subscriber_cannot_become_a_monitor(connect_as, command):
    client = connect_as("reports")
    commands = [["HELLO", "3"], command, ["AUTH", "exporter", get_password("exporter")], ["QUIT"]]

    client.socket.sendall(b"".join(map(encode_command, commands)))

    with client.socket.makefile("rb") as replies:
        assert b"-NOPERM This connection has subscriptions" in replies.read()


def test_reset_ends_a_feed(connect_as):
    client, monitor = connect_as("reports"), connect_as("exporter")
    client.execute(*START_FEED)
    assert monitor.get_info("stats")["pubsub_feeds"] == 1

    assert client.execute("RESET") == "RESET"

    assert monitor.get_info("stats")["pubsub_feeds"] == 0
    assert client.execute("AUTH", "exporter", get_password("exporter")) == "OK"
