"""An import exits with 0 only if the source has shown that the copy is complete and current."""

import os
import signal
import socket
import subprocess
import time

import pytest

from harness import convert_to_dict, get_error_code, make_key, wait_until
from harness.command_relay import run_relay
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import, unfence_source
from harness.ports import HOST
from harness.programs import find_optional_program, run_program
from harness.reference_servers import REFERENCE_NAMES
from harness.transfers import ImportSource

VOLATILE_FLAG = "--allow-volatile-fence"
SCRIPTED_WRITE = ["EVAL", "return redis.call('SET', KEYS[1], 'sold')", 1, "seat"]


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def start_pair(start_reference, name="valkey", *primary_flags):
    primary, replica = start_reference(name, *primary_flags), start_reference(name)
    replica.replicate_from(primary)
    primary.execute("SET", "seat", "free")
    wait_until(lambda: replica.execute("GET", "seat") == "free", "the replica has the key")
    wait_until(lambda: "rdb_bgsave_in_progress:0" in primary.execute("INFO"), "no child remains")
    return primary, replica


def promote_replica(primary, replica):
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: f"port={replica.port}," not in primary.execute("INFO"), "it is not listed")


@pytest.mark.parametrize("name", ["valkey", "redis", "redis6"])
@pytest.mark.parametrize("event", ["resetstat", "snapshot_restart", "log_restart"])
def test_former_primary_without_statistics_needs_a_confirmation(
    cluster, start_reference, name, event
):
    flags = ["--appendonly", "yes", "--appendfsync", "always"] if event == "log_restart" else []
    primary, replica = start_pair(start_reference, name, *flags)
    promote_replica(primary, replica)
    if event == "resetstat":
        primary.execute("CONFIG", "RESETSTAT")
    else:
        if event == "snapshot_restart":
            primary.save_snapshot()
        primary.restart()

    error = run_failing_import(cluster, primary.url, "--follow", VOLATILE_FLAG)

    assert "does not know its earlier replicas" in error and "--confirm-primary" in error
    run_import(cluster, primary.url, "--follow", VOLATILE_FLAG, "--confirm-primary")


@pytest.mark.parametrize("name", ["valkey", "redis", "redis6"])
@pytest.mark.parametrize("is_rewritten", [False, True])
@pytest.mark.parametrize("preamble", ["yes", "no"])
def test_writes_do_not_hide_a_restart_from_an_append_only_file(
    cluster, start_reference, name, preamble, is_rewritten
):
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--aof-use-rdb-preamble", preamble]
    primary, replica = start_pair(start_reference, name, *flags)
    command = (cluster, primary.url, "--follow", VOLATILE_FLAG, "--dry-run")
    run_import(*command)
    promote_replica(primary, replica)
    primary.restart()
    primary.execute("SET", "seat", "held")
    if is_rewritten:
        primary.execute("BGREWRITEAOF")
        wait_until(lambda: "aof_rewrite_in_progress:0" in primary.execute("INFO"), "it has ended")

    assert "does not know its earlier replicas" in run_failing_import(*command)


def test_listed_replicas_confirm_redis_6_with_a_rewritten_append_only_file(
    cluster, start_reference
):
    primary, replica = start_pair(start_reference, "redis6", "--appendonly", "yes")
    primary.execute("BGREWRITEAOF")
    wait_until(lambda: "aof_rewrite_in_progress:0" in primary.execute("INFO"), "it has ended")

    run_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG, "--source-replicas", replica.address
    )


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_function_flush_neither_imitates_nor_hides_a_restart(cluster, start_reference, name):
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--aof-use-rdb-preamble", "no"]
    source = start_reference(name, *flags)
    command = (cluster, source.url, "--follow", VOLATILE_FLAG, "--dry-run")
    source.execute_script("SET seat free; FUNCTION FLUSH; FUNCTION FLUSH ASYNC")
    run_import(*command)
    source.restart()
    with source.connect() as client:
        for _ in range(5):
            client.execute("FUNCTION", "FLUSH")
            client.try_execute("FUNCTION", "FLUSH", "invalid")
    source.execute("SET", "seat", "held")

    assert "does not know its earlier replicas" in run_failing_import(*command)


def test_rejected_connections_do_not_hide_a_restart(cluster, start_reference):
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--aof-use-rdb-preamble", "no"]
    primary, replica = start_pair(start_reference, "valkey", *flags)
    promote_replica(primary, replica)
    primary.restart()
    with primary.connect() as client:
        client.execute("CONFIG", "SET", "maxclients", 1)
        for _ in range(5):
            with socket.create_connection((HOST, primary.port)) as connection:
                assert b"max number of clients" in connection.recv(100)
        client.execute("CONFIG", "SET", "maxclients", 100)
    primary.execute_script("SET seat held; BGREWRITEAOF")
    wait_until(lambda: "aof_rewrite_in_progress:0" in primary.execute("INFO"), "it has ended")

    error = run_failing_import(cluster, primary.url, "--follow", VOLATILE_FLAG, "--dry-run")

    assert "does not know its earlier replicas" in error


def test_resumed_run_detects_a_deletion_by_increx(cluster, start_reference):
    source = start_reference("redis")
    source.execute("SET", "sold", 1)
    run_import(cluster, source.url, "--follow")
    source.execute_script(
        "CONFIG SET min-replicas-to-write 0; INCREX sold PXAT 1; "
        "CONFIG SET min-replicas-to-write 1000000000"
    )

    assert "which was no expiry" in run_failing_import(cluster, source.url, "--follow", "--resume")


def test_rehearsal_does_not_hide_a_reset_of_redis_6(cluster, start_reference):
    primary, replica = start_pair(start_reference, "redis6")
    promote_replica(primary, replica)
    primary.execute("CONFIG", "RESETSTAT")
    run_import(cluster, primary.url, "--dry-run")
    primary.execute("SET", "seat", "held")

    error = run_failing_import(cluster, primary.url, "--follow", VOLATILE_FLAG)

    assert "does not know its earlier replicas" in error


@pytest.mark.parametrize(
    ("name", "event"),
    [("valkey", "empty_restart"), ("redis", "log_restart"), ("redis6", "resetstat")],
)
def test_former_primary_is_refused_if_its_promoted_replica_is_listed(
    cluster, start_reference, name, event
):
    flags = ["--appendonly", "yes", "--appendfsync", "always"] if event == "log_restart" else []
    primary, replica = start_pair(start_reference, name, *flags)
    promote_replica(primary, replica)
    replica.execute("SET", "seat", "sold")
    command = ["slotkv", "import", "--to", cluster.get_seed().address, "--from", primary.url]
    if event == "resetstat":
        primary.execute("CONFIG", "RESETSTAT")
        run_program(*command, "--dry-run")
    else:
        primary.restart()
    primary.execute("SET", "seat", "free")

    error = run_failing_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG, "--source-replicas", replica.address
    )
    assert replica.address in error
    assert cluster.execute("GET", "seat") is None
    assert primary.execute("SET", "seat", "held") == "OK"


def test_listed_replicas_may_be_chained_and_include_the_primary(cluster, start_reference):
    primary, replica = start_pair(start_reference)
    chained_replica = start_reference("valkey")
    chained_replica.replicate_from(replica)
    addresses = f"{chained_replica.address},{replica.address},localhost:{primary.port}"

    result = run_import(cluster, primary.url, "--follow", "--source-replicas", addresses)

    assert chained_replica.address in result.stdout and not result.stderr


@pytest.mark.parametrize("aliased_index", [0, 1, 2], ids=["primary", "replica", "chained_replica"])
def test_listed_alias_does_not_hide_a_promoted_replica(cluster, start_reference, aliased_index):
    primary, replica = start_pair(start_reference)
    servers = [primary, replica]
    if aliased_index == len(servers):
        servers.append(start_reference("valkey"))
        servers[-1].replicate_from(replica)
    promoted_replica = start_reference("valkey")
    promoted_replica.replicate_from(primary)
    promote_replica(primary, promoted_replica)
    alias = f"localhost:{servers[aliased_index].port}"

    error = run_failing_import(cluster, primary.url, "--follow", "--source-replicas", alias)

    assert "may have been promoted" in error


def test_server_with_an_alias_is_fenced_once(cluster, start_reference):
    primary, replica = start_pair(start_reference)
    chained_replica = start_reference("valkey")
    chained_replica.replicate_from(replica)
    addresses = f"localhost:{replica.port},localhost:{chained_replica.port}"

    result = run_import(cluster, primary.url, "--follow", "--source-replicas", addresses)

    assert result.stdout.count(f":{replica.port}") == 1 and not result.stderr
    for server in (replica, chained_replica):
        assert server.execute("CONFIG", "GET", "min-replicas-to-write")[1] != "0"


@pytest.mark.parametrize("addresses", ["", "none,host:1", "host:1,", "host"])
def test_malformed_replica_list_is_refused(addresses):
    arguments = ["--to", f"{HOST}:1", "--from", f"{HOST}:1", "--follow"]

    result = run_program(
        "slotkv", "import", *arguments, "--source-replicas", addresses, check=False
    )

    assert result.returncode != 0 and "--source-replicas" in result.stderr


def test_resumed_run_detects_a_promotion(cluster, start_reference):
    primary, replica = start_pair(start_reference)
    run_import(cluster, primary.url, "--follow")
    run_import(cluster, primary.url, "--follow", "--resume")
    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(cluster, primary.url, "--follow", "--resume")


def test_replica_that_joins_and_leaves_unobserved_fails_the_cutover(
    cluster, start_reference, start_following, cutover_path
):
    primary, replica = (start_reference("valkey") for _ in range(2))
    run = start_following(cluster, primary)
    run.process.send_signal(signal.SIGSTOP)
    replica.replicate_from(primary)
    promote_replica(primary, replica)
    run.resume()
    cutover_path.touch()

    assert "may have been promoted" in run.wait_for_exit(1)
    assert primary.execute("SET", "seat", "sold") == "OK"


def test_unannounced_replica_of_a_sentinel_must_be_connected(cluster, start_reference, tmp_path):
    primary, replica = start_pair(start_reference)
    replica.execute("CONFIG", "SET", "replica-announced", "no")
    config_path = tmp_path / "sentinel.conf"
    config_path.write_text(f"sentinel monitor shop {HOST} {primary.port} 2\n")
    sentinel = start_reference("valkey", config_path, "--sentinel")
    wait_until(
        lambda: (
            convert_to_dict(sentinel.execute("SENTINEL", "MASTER", "shop"))["num-slaves"] == "1"
            and sentinel.execute("SENTINEL", "REPLICAS", "shop") == []
        ),
        "Sentinel hides the replica",
    )
    run_import(cluster, primary.url, "--follow", "--dry-run")
    replica.kill()
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the replica has left")

    error = run_failing_import(cluster, primary.url, "--follow")

    assert "only 0 are announced or connected" in error and "--confirm-primary" in error


def test_alias_does_not_hide_an_unannounced_replica_of_a_sentinel(
    cluster, start_reference, tmp_path
):
    primary, hidden_replica = start_pair(start_reference)
    hidden_replica.execute("CONFIG", "SET", "replica-announced", "no")
    start_reference("valkey", "--replica-announce-ip", "localhost").replicate_from(primary)
    config_path = tmp_path / "sentinel.conf"
    config_path.write_text(
        f"sentinel resolve-hostnames yes\nsentinel monitor shop {HOST} {primary.port} 2\n"
    )
    sentinel = start_reference("valkey", config_path, "--sentinel")

    def has_hidden_replica():
        state = convert_to_dict(sentinel.execute("SENTINEL", "MASTER", "shop"))
        replicas = sentinel.execute("SENTINEL", "REPLICAS", "shop")
        run_ids = [convert_to_dict(replica)["runid"] for replica in replicas]
        return state["num-slaves"] == "2" and len(run_ids) == 1 and run_ids[0]

    wait_until(has_hidden_replica, "Sentinel lists only the replica with the alias")
    run_import(cluster, primary.url, "--follow", "--dry-run")
    hidden_replica.kill()
    wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "the replica has left")

    assert "only 1 are announced or connected" in run_failing_import(
        cluster, primary.url, "--follow"
    )


def test_fence_of_redis_6_refuses_scripts_without_its_pause(cluster, start_reference):
    source = start_reference("redis6")
    source.execute("ACL", "SETUSER", "reader", "on", "nopass", "+@read")
    users = source.execute("ACL", "LIST")
    run_import(cluster, source.url, "--follow", VOLATILE_FLAG)
    source.execute("CLIENT", "UNPAUSE")  # As the end of a failover does.

    with source.connect() as client:
        assert get_error_code(client.try_execute(*SCRIPTED_WRITE)) == "NOPERM"

    unfence_source(source)
    assert source.execute("ACL", "LIST") == users
    assert source.execute(*SCRIPTED_WRITE) == "OK"


@pytest.mark.parametrize(
    "deletion", ["DEL sold", "UNLINK hold", "HDEL cart seat", "SREM fans ann"], ids=str
)
def test_resumed_run_detects_a_deletion_between_two_fences(
    start_cluster, start_reference, deletion
):
    first, second = start_cluster(1), start_cluster(1)
    source = start_reference("valkey")
    source.execute_script(
        "SET sold 1; SET hold 1 EX 3600; HSET cart seat 1 fan 2; SADD fans ann bo"
    )
    run_import(first, source.url, "--follow")
    unfence_source(source)
    source.execute_script(deletion)
    run_import(second, source.url, "--follow")

    assert "which was no expiry" in run_failing_import(first, source.url, "--follow", "--resume")


def test_resumed_run_detects_a_deletion_before_a_reset_of_the_statistics(cluster, start_reference):
    source = start_reference("valkey")
    source.execute_script("SET sold 1; CONFIG RESETSTAT")
    flags = ("--follow", "--confirm-primary")
    run_import(cluster, source.url, *flags)
    source.execute_script(
        "CONFIG SET min-replicas-to-write 0; DEL sold; CONFIG RESETSTAT; "
        "CONFIG SET min-replicas-to-write 1000000000"
    )

    assert "which was no expiry" in run_failing_import(cluster, source.url, *flags, "--resume")


@pytest.mark.parametrize("cause", ["eviction", "expiry"])
def test_resumed_run_accepts_the_own_deletions_of_a_fenced_source(cluster, start_reference, cause):
    source = start_reference("valkey", "--enable-debug-command", "yes")
    source.execute("CONFIG", "SET", "maxmemory-policy", "allkeys-lru")
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    source.execute("SET", "hold", "ann", *(("PX", 1) if cause == "expiry" else ()))
    run_import(cluster, source.url, "--follow")
    cluster.execute("SET", "hold", "bo")
    if cause == "eviction":
        source.execute("CONFIG", "SET", "maxmemory", 1)
    assert source.execute("DBSIZE") == (cause == "expiry")
    wait_until(lambda: not source.execute("GET", "hold"), "the source deletes the key")
    source.execute("CONFIG", "SET", "maxmemory", 0)

    run_import(cluster, source.url, "--follow", "--resume")

    assert cluster.execute("GET", "hold") == "bo"


def test_older_file_of_a_replica_is_refused_after_a_restart(cluster, start_reference):
    primary, replica = start_pair(start_reference)
    stale_path = replica.save_snapshot()
    replica.kill()
    primary.save_snapshot()
    primary.restart()
    primary.execute("SET", "seat", "sold")

    error = run_failing_import(cluster, primary.save_snapshot(), stale_path)

    assert "nothing shows which file is newer" in error
    assert read_cluster_contents(cluster) == {}


@pytest.mark.parametrize("file_name", ["dump-6000.rdb", "snapshot"])
def test_log_is_refused_beside_a_newer_snapshot_of_any_name(cluster, start_reference, file_name):
    source = start_reference("valkey", "--appendonly", "yes", "--dbfilename", file_name)
    source.execute_script("SET seat free; CONFIG SET appendonly no; SET seat sold; SAVE")
    later_time = time.time() + 10
    os.utime(source.directory / file_name, (later_time, later_time))

    assert f"{file_name} is newer than" in run_failing_import(cluster, source.directory)


def test_file_of_functions_supersedes_no_snapshot(cluster, start_reference, tmp_path):
    primary, _ = start_pair(start_reference)
    paths = [tmp_path / "keys.rdb", tmp_path / "functions.rdb"]
    for flag, path in zip(("--rdb", "--functions-rdb"), paths, strict=True):
        program = find_optional_program("valkey", "valkey-cli")
        subprocess.run([program, "-p", str(primary.port), flag, path], check=True)
        primary.execute("PUBLISH", "news", 1)  # Advances the replication offset.

    assert "has no keys" in run_failing_import(cluster, *paths)

    run_import(cluster, *paths, "--allow-incomplete")
    assert cluster.execute("GET", "seat") == "free"


def test_dry_run_tries_the_commands_of_the_cutover(cluster, start_reference):
    source = start_reference("valkey")
    for command_name in ("multi", "dump", "client|pause", "config|set"):
        source.execute("ACL", "SETUSER", "default", "+@all", f"-{command_name}")
        assert command_name in run_failing_import(cluster, source.url, "--follow", "--dry-run")


def test_staged_group_read_delivers_its_entries(cluster):
    key = make_key(0, "orders")
    with cluster.shards[0].wait_for_primary().connect() as client:
        job = ImportSource(client, range(1))
        for command in (
            ["XADD", key, "1-1", "seat", "A1"],
            ["XADD", key, "2-1", "seat", "A2"],
            ["XGROUP", "CREATE", key, "workers", 0],
            ["XREADGROUP", "GROUP", "workers", "ann", "STREAMS", key, ">"],
            ["XACK", key, "workers", "1-1"],
        ):
            assert job.try_apply(*command) == "OK"
        job.try_commit()

    group = convert_to_dict(cluster.execute("XINFO", "GROUPS", key)[0])
    assert (group["last-delivered-id"], group["pending"]) == ("2-1", 1)


@pytest.mark.parametrize("name", ["valkey", "redis"])
def test_read_count_of_a_group_follows_the_rule_of_its_source(
    start_cluster, start_reference, start_following, cutover_path, name
):
    followed_cluster, replayed_cluster = start_cluster(1), start_cluster(1)
    source = start_reference(name, "--appendonly", "yes", "--appendfsync", "always")
    source.execute_script("XADD events 1-0 seat A1; XGROUP CREATE events first 0")
    run = start_following(followed_cluster, source)
    source.execute_script(
        "XGROUP SETID events first 1-0 ENTRIESREAD 50; XGROUP CREATE events second $ ENTRIESREAD 9"
    )
    cutover_path.touch()
    run.wait_for_exit()
    run_import(replayed_cluster, source.directory)

    def list_read_counts(server):
        groups = server.execute("XINFO", "GROUPS", "events")
        return [convert_to_dict(group)["entries-read"] for group in groups]

    assert list_read_counts(followed_cluster) == list_read_counts(source)
    assert list_read_counts(replayed_cluster) == list_read_counts(source)


def test_rewritten_log_with_producer_records_is_imported(cluster, start_reference):
    source = start_reference("redis", "--appendonly", "yes", "--aof-use-rdb-preamble", "no")
    source.execute_script("XADD events IDMP checkout order-1 * seat A1; BGREWRITEAOF")
    wait_until(lambda: list(source.directory.glob("*/*.2.base.aof")), "the log is rewritten")
    wait_until(lambda: "aof_rewrite_in_progress:0" in source.execute("INFO"), "the rewrite ends")

    run_import(cluster, source.directory)

    assert cluster.execute("XLEN", "events") == 1


def test_unselected_common_key_shows_a_stale_file(cluster, start_reference):
    old_source, new_source = start_reference("valkey"), start_reference("valkey")
    old_source.execute_script("SET user:1 ann; SET hold:1 ann")
    new_source.execute_script("SET user:1 ann; SET hold:2 bo")
    paths = old_source.save_snapshot(), new_source.save_snapshot()

    assert "which file is newer" in run_failing_import(cluster, *paths, "--match", "hold:*")


def test_eviction_behind_the_fence_does_not_fail_the_cutover(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("SET", "cached", "value")
    source.execute("CONFIG", "SET", "maxmemory-policy", "allkeys-lru")

    with run_relay(
        source.port, "UNPAUSE", lambda: source.execute("CONFIG", "SET", "maxmemory", 1)
    ) as url:
        run_import(cluster, url, "--follow")

    assert source.execute("DBSIZE") == 0
    assert cluster.execute("GET", "cached") == "value"
