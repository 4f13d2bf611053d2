"""`slotkv import` reads Redis and Valkey exactly, and refuses what it cannot copy."""

from urllib.parse import quote

import pytest

from checker.resp import encode_argument
from harness import SLOT_COUNT, compute_slot, wait_until
from harness.certificates import create_certificate
from harness.datasets import (
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
    read_contents,
)
from harness.imports import run_failing_import, run_import
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster
from harness.transfers import wait_until_transfers_released

PASSWORD = "s3cr@t:/%word"
ENCODINGS = {"int", "embstr", "raw", "listpack", "hashtable", "intset", "skiplist", "quicklist"}


@pytest.fixture
def start_source_cluster(start_reference):
    def start(name, shard_count):
        servers = [start_reference(name, "--cluster-enabled", "yes") for _ in range(shard_count)]
        form_reference_cluster(servers)
        return servers

    return start


def prepare_source(source, method):
    """Returns the value of --from that reads `source` by `method`."""
    if method == "file":
        return source.save_snapshot()
    if method == "disk-psync":
        source.execute("CONFIG", "SET", "repl-diskless-sync", "no")
    if method == "scan":
        source.execute("ACL", "SETUSER", "default", "-psync", "-sync", "-replconf")
    return source.url


@pytest.mark.sanitize
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_every_encoding_arrives_exactly_by_every_method(cluster, start_reference, name):
    source = start_reference(name, "--maxmemory-policy", "volatile-lfu")
    source.execute("DEBUG", "QUICKLIST-PACKED-THRESHOLD", "20000")
    source.execute_all(make_encoding_commands())
    expected = read_contents(source)
    assert {source.execute("OBJECT", "ENCODING", key) for key in expected} == ENCODINGS

    for method in ("psync", "disk-psync", "file", "scan"):
        result = run_import(cluster, prepare_source(source, method), "--restart")

        assert_equal_contents(read_cluster_contents(cluster), expected)
        assert f"Imported {len(expected)} keys into 16384 slots" in result.stdout
        assert ("This is not a snapshot" in result.stderr) == (method == "scan")
        for shard in cluster.shards:
            shard.wait_for_primary().execute("FLUSHALL")
        source.execute("CONFIG", "SET", "maxmemory-policy", "volatile-lru")
    wait_until_transfers_released(cluster)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_cluster_is_discovered_with_a_password(cluster, start_source_cluster, name):
    servers = start_source_cluster(name, 4)
    commands_by_server = [[] for _ in servers]
    for command in make_encoding_commands():
        slot = compute_slot(encode_argument(command[1]).decode(errors="surrogateescape"))
        commands_by_server[slot * len(servers) // SLOT_COUNT].append(command)
    for server, commands in zip(servers, commands_by_server, strict=True):
        server.execute_all(commands)
        server.set_password(PASSWORD)

    result = run_import(cluster, f"redis://:{quote(PASSWORD)}@{servers[1].address}")

    assert "from 4 shards" in result.stdout
    assert "s3cr" not in result.stdout + result.stderr
    assert_equal_contents(read_cluster_contents(cluster), read_contents(*servers))


def test_tls_source_with_user_and_target_with_password(
    start_cluster, start_reference, reserve_ports, tmp_path
):
    cluster = start_cluster(1, password="target")
    files = create_certificate(tmp_path, "source")
    [port] = reserve_ports(1)
    tls_flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    source = start_reference("debian-redis", "--tls-port", port, *tls_flags)
    source.execute_all(make_encoding_commands())
    source.execute("ACL", "SETUSER", "mover", "on", f">{PASSWORD}", "~*", "+@all")
    source.set_password("other")
    (tmp_path / "password").write_text(PASSWORD + "\r\n")
    flags = [f"--from-{name}={path}" for name, path in files.items()]
    flags += ["--from-password-file", tmp_path / "password"]
    flags += ["--password-file", cluster.password_path]

    for mode_flags in ([], ["--follow"]):
        cluster.shards[0].wait_for_primary().execute("FLUSHALL")
        run_import(cluster, f"rediss://mover:@127.0.0.1:{port}", *flags, *mode_flags)
        assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_errors_never_show_the_password(start_cluster, start_reference):
    cluster = start_cluster(1)
    source = start_reference("debian-redis")
    source.set_password("other")
    without_auth = start_reference("debian-redis", "--rename-command", "AUTH", "")
    expected_errors = {
        f"redis://:s3cret@{source.address}": "WRONGPASS",
        f"redis://:s3cret@{without_auth.address}": "unknown command",
        f"redis://:s3cret@{source.address}/x": "not a valid URL",
        f"http://:s3cret@{source.address}": "not a valid URL",
        f"redis:/:s3cret@{source.address}": "No such file",
        source.url: "NOAUTH",
    }
    for url, expected_error in expected_errors.items():
        error = run_failing_import(cluster, url)
        assert expected_error in error
        assert "s3cret" not in error


def write_unsupported_keys(source, name):
    """Returns the reason for each key."""
    source.execute("SETRANGE", "long", 64 * 2**20, "x")
    reasons = {"long": "a string or element of over 67108864 bytes"}
    if name == "redis":
        source.execute_script("ARSET array 5 1 1.5 abc long-element-of-an-array; ARINSERT array x")
        reasons["array"] = "an array"
    return reasons


@pytest.mark.sanitize
@pytest.mark.parametrize("method", ["psync", "scan"])
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_unsupported_data_stops_the_import_unless_skipped(
    start_cluster, start_reference, name, method
):
    cluster = start_cluster(1)
    source = start_reference(name)
    source.execute("DEBUG", "POPULATE", 1000)
    expected = read_contents(source)
    reasons = write_unsupported_keys(source, name)
    location = prepare_source(source, method)

    error = run_failing_import(cluster, location)

    assert any(f"key '{key}' has {reason}" in error for key, reason in reasons.items()), error
    assert read_cluster_contents(cluster) == {}

    library = "#!lua name=library\nredis.register_function('f', function() return 1 end)"
    library += " " * 2**20
    source.execute_all(
        [["FUNCTION", "LOAD", library], ["SET", "k" * 65536, 1], ["SELECT", 3], ["SET", "key:1", 1]]
    )
    result = run_import(cluster, location, "--skip-unsupported")

    for key, reason in reasons.items():
        assert f"Skipped: key '{key}' has {reason}" in result.stdout
    for text in ("a function library", "a name of over 65535 bytes", "in database 3"):
        assert text in result.stdout
    assert f"skipped {len(reasons) + 3} unsupported items" in result.stderr
    assert_equal_contents(read_cluster_contents(cluster), expected)


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_hash_whose_field_ttls_were_removed_arrives(cluster, start_reference, name):
    source = start_reference(name)
    script = "HSET hash f v g 1; HEXPIRE hash 1000 FIELDS 1 f; HPERSIST hash FIELDS 1 f"
    source.execute_all([command.split() for command in script.split(";")])

    run_import(cluster, source.url)

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_collection_with_an_oversized_element_is_skipped_whole(start_cluster, start_reference):
    cluster = start_cluster(1)
    source = start_reference("debian-redis")
    source.execute_all([["RPUSH", "list", *range(20_000), "x" * (2**26 + 1)], ["SET", "key", 1]])

    assert "key 'list' has a string or element of over" in run_failing_import(cluster, source.url)
    run_import(cluster, source.url, "--skip-unsupported")

    assert list(read_cluster_contents(cluster)) == ["key"]


@pytest.mark.sanitize
def test_damaged_file_publishes_nothing(start_cluster, start_reference, tmp_path):
    cluster = start_cluster(1, {"import-budget": "1mb"})
    source = start_reference("debian-redis", "--rdbcompression", "no")
    source.execute("DEBUG", "POPULATE", 10_000, "key", 300)
    intact_path = source.save_snapshot()
    snapshot = intact_path.read_bytes()
    damaged_snapshots = [
        (snapshot[: len(snapshot) // 2], "truncated at offset"),
        (snapshot[:-1], "truncated at offset"),
        (b"", "truncated at offset 0"),
        (snapshot.replace(b"value:777", b"value:778"), "checksum mismatch"),
        (snapshot + b"*1\r\n", "bytes follow the checksum"),
        (b"REDIS0099" + snapshot[9:], "RDB version 99 is not supported"),
        (b"key,value\n", "does not start with an RDB header"),
    ]
    damaged_path = tmp_path / "damaged.rdb"
    for data, expected_error in damaged_snapshots:
        damaged_path.write_bytes(data)
        error = run_failing_import(cluster, intact_path, damaged_path)
        assert f"{damaged_path}: " in error and expected_error in error
    assert cluster.shards[0].wait_for_primary().execute("IMPORT", "LIST") == []


def test_snapshot_is_read_again_after_a_lost_connection(cluster, start_reference, start_import):
    source = start_reference("debian-redis", "--rdb-key-save-delay", 20_000)
    source.execute("CONFIG", "SET", "rdbcompression", "no")
    source.execute_all([["RPUSH", f"list:{index}", "x" * 2000] for index in range(3000)])
    run = start_import(cluster, source.url)
    run.wait_for_output("s left")

    source.execute("CONFIG", "SET", "rdb-key-save-delay", 0)
    source.execute("CLIENT", "KILL", "TYPE", "replica")

    assert "Reading the shard again" in run.wait_for_exit()
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_source_crash_during_the_snapshot_publishes_nothing(cluster, start_reference, start_import):
    source = start_reference("debian-redis", "--rdb-key-save-delay", 1000)
    source.execute("DEBUG", "POPULATE", 100_000)
    run = start_import(cluster, source.url, "--timeout", 2)
    run.wait_for_output("s left")

    source.kill()

    assert "Stopped with 0 of 16384 slots published" in run.wait_for_exit(1)
    assert read_cluster_contents(cluster) == {}


def test_resharding_source_is_refused(start_cluster, start_source_cluster):
    servers = start_source_cluster("debian-redis", 2)
    servers[0].execute("CLUSTER", "SETSLOT", 42, "MIGRATING", servers[1].execute("CLUSTER", "MYID"))

    assert "the source is moving slot 42" in run_failing_import(start_cluster(1), servers[1].url)


def test_disconnected_replica_is_refused(start_cluster, start_reference):
    cluster = start_cluster(1)
    primary, replica = (start_reference("valkey") for _ in range(2))
    replica.replicate_from(primary)
    primary.kill()
    wait_until(lambda: "master_link_status:down" in replica.execute("INFO"), "the link is down")

    assert "NOMASTERLINK" in run_failing_import(cluster, replica.url)
    assert "may be stale" in run_failing_import(cluster, prepare_source(replica, "scan"))


def test_implicit_scan_fails_if_the_source_accepts_writes(cluster, start_reference, start_import):
    source = start_reference("debian-redis")
    source.execute("DEBUG", "POPULATE", 100_000)
    url = prepare_source(source, "scan")

    for flags, expected_status in (([], 1), (["--scan"], 0)):
        assert read_cluster_contents(cluster) == {}
        run = start_import(cluster, url, *flags)
        with source.connect() as client:
            while run.process.poll() is None:
                client.execute("INCR", "counter")

        output = run.wait_for_exit(expected_status)
        assert ("writes while it was scanned" in output) == (expected_status == 1)


@pytest.mark.parametrize("name", ["redis6", "valkey"])
def test_snapshot_that_began_before_the_import_is_not_used(
    cluster, start_reference, start_import, name
):
    source = start_reference(name)
    source.execute_script(
        "CONFIG SET repl-diskless-sync no; CONFIG SET rdb-key-save-delay 3000000; SET hold cart"
    )
    start_import(cluster, source.url, "--dry-run")
    wait_until(lambda: "total_forks:1" in source.execute("INFO"), "the source forks")
    source.execute_script("CONFIG SET rdb-key-save-delay 0; DEL hold; SET sold 1")

    run_import(cluster, source.url)

    assert read_cluster_contents(cluster) == {"sold": ("string", "1", -1)}


def start_stalled_save(source):
    source.execute_script("CONFIG SET rdb-key-save-delay 600000000; SET hold cart; BGSAVE")


def test_wait_for_a_stalled_save_times_out(cluster, start_reference, cleanup):
    source = start_reference("valkey")
    cleanup.callback(source.execute, "FLUSHALL")  # Ends the save.
    start_stalled_save(source)

    assert "has made no progress" in run_failing_import(cluster, source.url, "--timeout", 5)


def test_fork_of_the_script_debugger_does_not_end_the_wait_for_a_save(
    cluster, start_reference, start_import, cleanup
):
    source = start_reference("valkey")
    cleanup.callback(source.execute, "FLUSHALL")  # Ends the save.
    start_stalled_save(source)
    start_import(cluster, source.url).wait_for_output("Waiting for the background save")

    with source.connect() as client:
        client.execute("SCRIPT", "DEBUG", "YES")
        client.send_commands([["EVAL", "return 1", 0]])
        wait_until(lambda: "total_forks:2" in source.execute("INFO"), "the debugger forks")

    with source.connect() as monitor:
        monitor.execute("MONITOR")
        for _ in range(5):
            assert '"INFO"' in monitor.read_reply()
    assert "sync_full:0" in source.execute("INFO")
