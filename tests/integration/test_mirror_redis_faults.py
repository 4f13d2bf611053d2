"""A mirror and its promotion under the failovers, pauses and client limits of a Redis target."""

import re
import shutil
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from harness import get_error_code, wait_until
from harness.command_relay import run_relay
from harness.imports import (
    KnownIssueError,
    mark_known_issue,
    run_failing_import,
    run_import,
    unfence_source,
)
from harness.ports import HOST
from harness.programs import run_program
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster

LIBRARY = "#!lua name=orders\nredis.register_function('get_one', function() return 1 end)"


@pytest.fixture
def replicated_target(start_cluster, start_reference, start_mirror):
    """The source, the target's primary and replica, and a current mirror."""
    source = start_cluster(1)
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.replicate_from(primary)
    source.execute("SET", "seat", "free")
    mirror = start_mirror(source, primary)
    mirror.wait_until_current()
    return source, primary, replica, mirror


def get_write_error(server):
    with server.connect() as client:
        return get_error_code(client.try_execute("SET", "seat", "foreign"))


def assert_mirror_keeps_order(mirror, server):
    wait_until(
        lambda: mirror.process.poll() or not server.execute("GET", "order"),
        "the mirror exits or deletes the key",
    )
    assert server.execute("GET", "order") == "1"


@pytest.mark.parametrize("is_unfenced_server_running", [False, True])
def test_token_of_a_server_that_missed_unfence_is_not_trusted(
    replicated_target, is_unfenced_server_running
):
    _, primary, replica, mirror = replicated_target
    mirror.kill()
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    unfence_source(replica)
    replica.execute("SET", "order", 1)
    primary.restart()
    primary.replicate_from(replica)
    primary.execute("REPLICAOF", "NO", "ONE")
    if not is_unfenced_server_running:
        replica.kill()
        mirror.flags = ("--timeout", 1)

    mirror.start()

    assert_mirror_keeps_order(mirror, primary)
    assert "newer writes" in mirror.wait_for_failure()


@pytest.mark.parametrize("is_backlog_freed", [False, True])
def test_token_of_a_replica_that_was_disconnected_during_unfence_is_not_trusted(
    replicated_target, is_backlog_freed
):
    _, primary, replica, mirror = replicated_target
    mirror.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the link is closed")
    unfence_source(primary)
    primary.execute("SET", "order", 1)
    replica.replicate_from(primary)
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    if is_backlog_freed:
        replica.execute("CONFIG", "SET", "repl-backlog-ttl", 1)
        wait_until(lambda: "repl_backlog_active:0" in replica.execute("INFO"), "it is freed")
    mirror.set_target_address(replica.address)
    mirror.flags = ("--timeout", 1)

    mirror.start()

    assert_mirror_keeps_order(mirror, replica)
    assert "newer writes" in mirror.wait_for_failure()


@pytest.mark.parametrize("is_unfenced_server_running", [False, True])
def test_reset_statistics_do_not_hide_a_failback(replicated_target, is_unfenced_server_running):
    _, primary, replica, mirror = replicated_target
    mirror.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    unfence_source(replica)
    replica.execute("SET", "order", 1)
    primary.replicate_from(replica)
    wait_until(lambda: primary.execute("GET", "order"), "the key is replicated")
    primary.execute("REPLICAOF", "NO", "ONE")
    replica.replicate_from(primary)
    primary.execute("CONFIG", "RESETSTAT")
    if not is_unfenced_server_running:
        replica.kill()
        mirror.flags = ("--timeout", 1)

    mirror.start()

    assert_mirror_keeps_order(mirror, primary)
    assert "newer writes" in mirror.wait_for_failure()


def check_restarted_mirror_keeps_order(mirror, server):
    mirror.set_target_address(server.address)
    mirror.flags = ("--timeout", 1)
    assert server.execute("GET", "order") == "1"
    mirror.start()
    assert_mirror_keeps_order(mirror, server)
    assert "newer writes" in mirror.wait_for_failure()


def test_copy_of_a_directory_from_before_its_promotion_deletes_nothing(replicated_target, tmp_path):
    _, primary, replica, mirror = replicated_target
    mirror.kill()
    directory_copy = shutil.copytree(mirror.directory, tmp_path / "copy")
    replica.execute("REPLICAOF", "NO", "ONE")
    replica.set_password("secret")  # The promotion cannot reach it.
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "it is not listed")
    mirror.run_promote("--source-fenced", "--skip-refused")
    primary.execute("SET", "order", 1)
    replica.execute("CONFIG", "SET", "requirepass", "")
    replica.password = None
    replica.replicate_from(primary)
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    mirror.directory = directory_copy

    check_restarted_mirror_keeps_order(mirror, replica)


@pytest.fixture
def one_shard_target(start_cluster, start_reference, start_mirror):
    """The source, the primary and replica of a Redis cluster, and a current mirror."""
    source = start_cluster(1)
    primary, replica = (start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([primary])
    replica.replicate_from(primary)
    mirror = start_mirror(source, primary)
    mirror.wait_until_current()
    return source, primary, replica, mirror


def take_over_shard(replica, key):
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")
    with replica.connect() as client:
        wait_until(lambda: not get_error_code(client.try_execute("GET", key)), "it serves the key")


def test_mirror_follows_the_cluster_replica_of_a_dead_primary(one_shard_target):
    source, primary, replica, _ = one_shard_target
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    primary.kill()
    take_over_shard(replica, "seat")

    source.execute("SET", "seat", "sold")

    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")


def test_token_of_a_cluster_primary_that_missed_unfence_is_not_trusted(one_shard_target):
    _, primary, replica, mirror = one_shard_target
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    mirror.kill()
    primary.kill()
    assert run_program("slotkv", "unfence", "--from", replica.url, check=False).returncode == 1
    take_over_shard(replica, "order")
    replica.execute("SET", "order", 1)
    primary.restart()
    wait_until(lambda: "master_link_status:up" in primary.execute("INFO"), "it has the key")
    replica.kill()
    take_over_shard(primary, "order")

    check_restarted_mirror_keeps_order(mirror, primary)


def test_token_of_a_cluster_replica_that_missed_unfence_is_not_trusted(one_shard_target):
    _, primary, replica, mirror = one_shard_target
    mirror.kill()
    replica.kill()
    assert run_program("slotkv", "unfence", "--from", primary.url, check=False).returncode == 1
    primary.execute("SET", "order", 1)
    replica.restart()
    wait_until(lambda: replica.execute("DBSIZE") == 1, "the replica has the key")
    primary.kill()
    take_over_shard(replica, "order")

    check_restarted_mirror_keeps_order(mirror, replica)


@pytest.fixture
def fenced_chain(start_cluster, start_reference, start_mirror):
    """The source of a killed mirror, and its target's primary, replica and chained replica."""
    source = start_cluster(1)
    primary, replica, chained_replica = (start_reference("redis") for _ in range(3))
    replica.replicate_from(primary)
    chained_replica.replicate_from(replica)
    run_import(source, primary.url, "--follow")
    mirror = start_mirror(source, primary, "--replace")
    mirror.wait_until_current()
    mirror.kill()
    return source, primary, replica, chained_replica


def test_unfence_reaches_a_chained_replica_that_does_not_reconnect(fenced_chain):
    _, primary, replica, chained_replica = fenced_chain
    replica.execute("ACL", "SETUSER", "default", "-psync", "-sync")
    assert chained_replica.execute("CONFIG", "GET", "min-replicas-to-write")[1] != "0"

    unfence_source(primary)

    assert chained_replica.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"


def test_import_after_unfence_counts_each_replica_once(fenced_chain, start_reference):
    source, primary, replica, _ = fenced_chain
    flags = ["--follow", "--restart", "--source-replicas", replica.address]
    unfence_source(primary)

    assert not run_import(source, primary.url, *flags).stderr

    unfence_source(primary)
    promoted_replica = start_reference("redis")
    promoted_replica.replicate_from(primary)
    promoted_replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "it is not listed")
    assert "may have been promoted" in run_failing_import(source, primary.url, *flags)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_replica_continues_after_unfence(start_cluster, start_reference, start_mirror, name):
    primary, replica = start_reference(name), start_reference(name)
    replica.replicate_from(primary)
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()

    unfence_source(primary)

    primary.execute("SET", "order", 1)
    wait_until(lambda: replica.execute("GET", "order") == "1", "the replica has the key")
    assert "sync_full:1\r" in primary.execute("INFO")
    assert replica.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"
    assert "no longer fenced" in mirror.wait_for_failure()


@pytest.mark.parametrize("subcommand", ["list", "delete"])
def test_unfence_that_cannot_delete_the_marker_leaves_the_fence(replicated_target, subcommand):
    _, primary, _, _ = replicated_target
    primary.execute("ACL", "SETUSER", "default", f"-function|{subcommand}")

    result = run_program("slotkv", "unfence", "--from", primary.url, check=False)

    assert result.returncode == 1 and "slotkv_mirror_marker" in result.stderr
    assert get_write_error(primary) == "NOREPLICAS"


def test_unfence_closes_a_mirror_that_has_reconnected_meanwhile(replicated_target):
    _, primary, _, _ = replicated_target
    with primary.connect() as client:

        def reconnect_mirror():
            client.execute("CLIENT", "SETNAME", "slotkv-mirror-reconnected")

        # The deletion of the marker follows the first disconnection, and precedes the token's end.
        with run_relay(primary.port, "UNBLOCK", reconnect_mirror) as url:
            run_program("slotkv", "unfence", "--from", url)

        assert "slotkv-mirror-reconnected" not in primary.execute("CLIENT", "LIST")


def test_concurrent_unfence_commands_succeed(replicated_target):
    _, primary, replica, _ = replicated_target
    primary.execute("CLIENT", "PAUSE", 600_000, "WRITE")

    with ThreadPoolExecutor() as executor:
        list(executor.map(unfence_source, [primary, replica] * 3))

    assert get_write_error(primary) is None
    assert primary.execute("FUNCTION", "LIST") == []
    for server in (primary, replica):
        assert server.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"
        assert server.execute("CONFIG", "GET", "min-replicas-max-lag")[1] == "10"


def test_import_omits_the_marker(replicated_target, start_cluster):
    _, primary, _, _ = replicated_target
    cluster = start_cluster(1)
    assert primary.execute("FUNCTION", "LIST")

    run_import(cluster, primary.url)

    assert cluster.execute("FUNCTION", "LIST") == []


def test_mirror_continues_after_the_backlog_of_a_dead_replica_is_freed(replicated_target):
    source, primary, replica, mirror = replicated_target
    replica.kill()
    primary.execute("CONFIG", "SET", "repl-backlog-ttl", 1)
    wait_until(lambda: "all keys are sent again" in mirror.read_output(), "the ID has changed")

    source.execute("SET", "seat", "sold")

    wait_until(lambda: primary.execute("GET", "seat") == "sold", "the mirror continues")


def test_mirror_follows_the_replica_of_a_dead_primary(replicated_target):
    source, primary, replica, mirror = replicated_target
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    source.execute("SET", "seat", "sold")
    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")
    mirror.set_target_address(replica.address)

    result = mirror.run_promote()

    assert "No write is missing" in result.stdout
    assert f"{primary.address} stays fenced" in result.stderr


def test_deposed_primary_is_not_promoted(replicated_target):
    source, primary, replica, mirror = replicated_target
    replica.execute("REPLICAOF", "NO", "ONE")
    source.execute("SET", "order", 1)

    result = mirror.run_promote(check=False)

    assert result.returncode == 1 and f"{replica.address} has been promoted" in result.stderr
    assert get_write_error(primary) == get_write_error(replica) == "NOREPLICAS"
    wait_until(lambda: "has been promoted" in mirror.read_output(), "the mirror reports it")
    primary.replicate_from(replica)
    mirror.set_target_address(replica.address)
    mirror.wait_until_current()
    mirror.promote_planned()
    assert replica.execute("GET", "order") == "1"


def test_restarted_former_primary_is_not_promoted(replicated_target):
    source, primary, replica, mirror = replicated_target
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    source.execute("SET", "seat", "sold")
    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")
    mirror.terminate()
    primary.restart()
    mirror.start()
    wait_until(lambda: primary.execute("GET", "seat") == "sold", "the mirror has moved back")

    result = mirror.run_promote(check=False)

    assert result.returncode == 1 and f"{replica.address} has been promoted" in result.stderr


def start_sentinel(start_reference, directory, primary, replica):
    """Returns once it knows `replica`. It lacks the quorum for a failover of its own."""
    config_path = directory / "sentinel.conf"
    config_path.write_text(f"sentinel monitor shop {HOST} {primary.port} 2\n")
    sentinel = start_reference("valkey", config_path, "--sentinel")
    wait_until(
        lambda: replica.address in str(sentinel.execute("SENTINEL", "REPLICAS", "shop")),
        "Sentinel knows the replica",
    )
    return sentinel


def test_dead_former_primary_that_sentinel_lists_only_causes_a_warning(
    replicated_target, start_reference, tmp_path
):
    source, primary, replica, mirror = replicated_target
    sentinel = start_sentinel(start_reference, tmp_path, primary, replica)
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    wait_until(lambda: sentinel.execute("SENTINEL", "FAILOVER", "shop"), "the failover starts")
    wait_until(
        lambda: primary.address in str(sentinel.execute("SENTINEL", "REPLICAS", "shop")),
        "the failover has ended",
    )
    primary.kill()
    source.execute("SET", "seat", "sold")
    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")
    mirror.set_target_address(replica.address)
    mirror.wait_until_current()

    assert f"{primary.address} stays fenced" in mirror.run_promote().stderr


@pytest.mark.parametrize("has_mirror_fenced_it", [False, True])
def test_dead_former_primary_without_a_record_only_causes_a_warning(
    start_cluster, start_reference, start_mirror, tmp_path, has_mirror_fenced_it
):
    source, primary, replica = start_cluster(1), *(start_reference("valkey") for _ in range(2))
    replica.replicate_from(primary)
    sentinel = start_sentinel(start_reference, tmp_path, primary, replica)
    if has_mirror_fenced_it:  # Sentinel has another address of it.
        mirror = start_mirror(source, SimpleNamespace(address=f"localhost:{primary.port}"))
        mirror.wait_until_current()
        wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    primary.execute("ACL", "SETUSER", "default", "-slaveof", "-replicaof")  # It keeps its role.
    wait_until(lambda: sentinel.execute("SENTINEL", "FAILOVER", "shop"), "the failover starts")
    wait_until(
        lambda: primary.address in str(sentinel.execute("SENTINEL", "REPLICAS", "shop")),
        "the failover has ended",
    )
    primary.kill()
    if not has_mirror_fenced_it:
        mirror = start_mirror(source, replica)
    source.execute("SET", "seat", "sold")
    wait_until(lambda: replica.execute("GET", "seat") == "sold", "the mirror follows")
    mirror.set_target_address(replica.address)
    mirror.wait_until_current()

    result = mirror.run_promote()

    assert "No write is missing" in result.stdout
    assert f"{primary.address} stays fenced" in result.stderr


def test_unreachable_primary_of_sentinel_stops_no_write(
    start_cluster, start_reference, start_mirror, tmp_path
):
    source, primary, replica = start_cluster(1), *(start_reference("valkey") for _ in range(2))
    replica.replicate_from(primary)
    start_sentinel(start_reference, tmp_path, primary, replica)
    primary.kill()
    replica.execute_script("REPLICAOF NO ONE; ACL SETUSER default -slaveof -replicaof")
    mirror = start_mirror(source, replica)
    mirror.wait_until_current()

    result = mirror.run_promote(check=False)

    assert result.returncode == 1 and f"Sentinel's primary {primary.address}" in result.stderr
    assert source.execute("SET", "order", 1) == "OK"
    assert get_write_error(replica) == "NOREPLICAS"


@pytest.mark.parametrize("is_mirror_restarted", [False, True])
def test_promotion_detects_a_promoted_server_that_no_mirror_has_seen(
    replicated_target, start_reference, is_mirror_restarted
):
    source, primary, replica, mirror = replicated_target
    mirror.terminate()
    new_replica = start_reference("valkey")
    new_replica.replicate_from(primary)
    new_replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "it is not listed")
    reconnect_replica(primary, replica)
    flags = () if is_mirror_restarted else ("--source-fenced",)
    if is_mirror_restarted:
        mirror.start()
        mirror.wait_until_current()

    result = mirror.run_promote(*flags, check=False)

    assert result.returncode == 1 and "--confirm-primary" in result.stderr
    assert source.execute("SET", "order", 1) == "OK"
    mirror.run_promote(*flags, "--confirm-primary")


def reconnect_replica(primary, replica):
    def count_synchronizations():
        return sum(map(int, re.findall(r"sync_(?:full|partial_ok):(\d+)", primary.execute("INFO"))))

    old_count = count_synchronizations()
    primary.execute("CLIENT", "KILL", "TYPE", "replica")
    wait_until(lambda: count_synchronizations() > old_count, "the replica reconnects")
    wait_until(lambda: "master_link_status:up" in replica.execute("INFO"), "the link is up")


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_promotion_accepts_the_synchronizations_of_connected_replicas(
    start_cluster, start_reference, start_mirror, name
):
    primary, replica, new_replica = (start_reference(name) for _ in range(3))
    replica.replicate_from(primary)
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()
    mirror.terminate()
    reconnect_replica(primary, replica)
    new_replica.replicate_from(primary)
    run_import(start_cluster(1), primary.url)

    mirror.promote_unplanned()


def assert_promotion_needs_confirmation(mirror):
    result = mirror.run_promote(check=False)
    assert result.returncode == 1 and "--confirm-primary" in result.stderr, result.stdout
    mirror.run_promote("--confirm-primary")


def detach_replica(primary, replica):
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "it is not listed")


@pytest.mark.parametrize("is_attached_first", [False, True])
def test_promotion_detects_a_promoted_replica_that_the_mirror_could_not_fence(
    start_cluster, start_reference, start_mirror, is_attached_first
):
    primary, replica = start_reference("valkey"), start_reference("valkey")
    replica.execute("ACL", "SETUSER", "default", "-config")
    if is_attached_first:
        replica.replicate_from(primary)
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()
    if not is_attached_first:
        replica.replicate_from(primary)
    wait_until(lambda: "cannot fence" in mirror.read_output(), "the mirror sees the link")
    mirror.wait_until_current()

    detach_replica(primary, replica)

    assert_promotion_needs_confirmation(mirror)


def test_link_without_a_port_explains_no_synchronization(
    start_cluster, start_reference, start_mirror
):
    primary, replica = start_reference("valkey"), start_reference("valkey")
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()
    mirror.terminate()
    replica.replicate_from(primary)
    detach_replica(primary, replica)

    with socket.create_connection((HOST, primary.port)) as link:
        link.sendall(b"PFSELFTEST slotkv-import\r\n")  # Like an import.
        link.recv(1024)
        link.sendall(b"PSYNC ? -1\r\n")
        wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "it is listed")
        mirror.start()
        mirror.wait_until_current()

    assert_promotion_needs_confirmation(mirror)


@pytest.mark.parametrize("is_promoted", [False, True])
def test_promotion_counts_the_full_synchronizations_of_a_new_primary(
    replicated_target, start_reference, is_promoted
):
    _, primary, replica, mirror = replicated_target
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    mirror.terminate()
    new_replica = start_reference("valkey")
    new_replica.replicate_from(replica)
    primary.kill()
    replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: "sync_partial_ok:1" in replica.execute("INFO"), "its replica reconnects")
    if is_promoted:
        detach_replica(replica, new_replica)
    mirror.set_target_address(replica.address)

    mirror.start()

    mirror.wait_until_current()
    if is_promoted:
        assert_promotion_needs_confirmation(mirror)
    else:
        mirror.promote_planned()


@mark_known_issue("a replica that reconnects after the promotion leaves the same counts")
def test_promotion_detects_a_promoted_server_beside_a_link_of_a_new_primary(
    replicated_target, start_reference
):
    _, primary, replica, mirror = replicated_target
    wait_until(lambda: replica.execute("FUNCTION", "LIST"), "the replica has the marker")
    mirror.terminate()
    primary.execute("CONFIG", "SET", "repl-ping-replica-period", 3600)  # It rejoins partially.
    wait_until(lambda: replica.execute("ROLE")[4] == primary.execute("ROLE")[1], "it is current")
    replica.execute("REPLICAOF", "NO", "ONE")
    successor = start_reference("valkey")
    successor.replicate_from(replica)
    detach_replica(replica, successor)
    primary.replicate_from(replica)
    mirror.set_target_address(replica.address)
    mirror.start()
    mirror.wait_until_current()

    result = mirror.run_promote(check=False)

    if result.returncode == 0:
        raise KnownIssueError(result.stdout)
    assert "--confirm-primary" in result.stderr


def wait_for_target_check(primary):
    def count_checks():
        return int(re.search(r"client\|list:calls=(\d+)", primary.execute("INFO", "all"))[1])

    min_count = count_checks() + 2
    wait_until(lambda: count_checks() >= min_count, "the mirror has finished a check")


@pytest.mark.parametrize("name", ["redis", "valkey"])
def test_promotion_accepts_reconnections_beside_an_older_import_link(
    start_cluster, start_reference, start_mirror, start_following, name
):
    primary, replica = start_reference(name), start_reference(name)
    replica.replicate_from(primary)
    mirror = start_mirror(start_cluster(1), primary)
    mirror.wait_until_current()
    start_following(start_cluster(1), primary)

    def count_partial_synchronizations():
        return int(re.search(r"sync_partial_ok:(\d+)", primary.execute("INFO"))[1])

    def reconnect_only_replica():
        old_count = count_partial_synchronizations()
        replica.execute("CLIENT", "KILL", "TYPE", "master")
        wait_until(lambda: count_partial_synchronizations() > old_count, "the replica reconnects")
        wait_for_target_check(primary)

    wait_for_target_check(primary)
    for _ in range(2):
        reconnect_only_replica()

    mirror.promote_unplanned()


def test_mirror_stores_the_reconnections_while_its_source_is_lost(replicated_target):
    source, primary, replica, mirror = replicated_target
    for node in source.nodes:
        node.pause()

    for _ in range(2):
        reconnect_replica(primary, replica)
        wait_for_target_check(primary)

    mirror.promote_unplanned()


@pytest.mark.parametrize("has_successor", [False, True])
def test_running_mirror_accepts_reconnections_between_two_checks(
    replicated_target, start_reference, has_successor
):
    _, primary, replica, mirror = replicated_target
    mirror.process.send_signal(signal.SIGSTOP)
    for _ in range(2):
        reconnect_replica(primary, replica)
    if has_successor:
        successor = start_reference("valkey")
        successor.replicate_from(primary)
        successor.execute("REPLICAOF", "NO", "ONE")
        wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "it is not listed")

    mirror.process.send_signal(signal.SIGCONT)

    wait_for_target_check(primary)
    if has_successor:
        assert_promotion_needs_confirmation(mirror)
    else:
        mirror.promote_planned()


def test_promoted_server_that_only_sentinel_knows_is_asked(
    replicated_target, start_reference, tmp_path
):
    _, primary, _, mirror = replicated_target
    mirror.terminate()
    new_replica = start_reference("valkey")
    new_replica.replicate_from(primary)
    start_sentinel(start_reference, tmp_path, primary, new_replica)
    new_replica.execute_script("ACL SETUSER default -slaveof -failover; REPLICAOF NO ONE")
    new_replica.execute("ACL", "SETUSER", "default", "-replicaof")  # Sentinel cannot undo that.
    wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "it is not listed")

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and f"{new_replica.address} has been promoted" in result.stderr


def test_dead_replica_of_another_shard_does_not_stop_the_mirror(
    start_cluster, start_reference, start_mirror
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
    start_mirror(source, first).wait_until_current()
    replica.kill()
    first.restart()

    source.execute("SET", "b", 1)  # Slot 3300 is in the first shard.

    wait_until(lambda: first.execute("DBSIZE") == 1, "the mirror continues")


def test_deposed_cluster_primary_is_not_promoted(one_shard_target):
    _, primary, replica, mirror = one_shard_target
    for server in (primary, replica):
        server.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)  # All packets of the bus.
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")

    result = mirror.run_promote(check=False)

    assert result.returncode == 1 and f"{replica.address} has been promoted" in result.stderr


@pytest.mark.parametrize("is_connected", [True, False])
def test_promotion_waits_for_a_stalled_replica(replicated_target, is_connected):
    source, primary, replica, mirror = replicated_target
    if is_connected:
        replica.execute("CLIENT", "PAUSE", 600_000, "WRITE")
    else:
        primary.execute_script("ACL SETUSER default -psync -sync; CLIENT KILL TYPE replica")
    source.execute("SET", "order", 1)
    mirror.wait_until_current()

    result = mirror.run_promote("--timeout", 1, check=False)

    assert result.returncode == 1 and f"{replica.address} lacks writes" in result.stderr
    assert source.execute("SET", "order", 2) == "OK"


def test_unrelated_server_at_the_address_of_a_replica_is_ignored(replicated_target):
    _, _, replica, mirror = replicated_target
    replica.execute("REPLICAOF", "NO", "ONE")
    unfence_source(replica)
    (replica.directory / "dump.rdb").unlink(missing_ok=True)
    replica.restart()

    mirror.promote_planned()


def test_used_directory_keeps_newer_writes_at_another_address(
    start_cluster, start_reference, start_mirror
):
    source, server = start_cluster(1), start_reference("valkey")
    mirror = start_mirror(source, server, "--replace")
    mirror.wait_until_current()
    mirror.terminate()
    unfence_source(server)
    server.execute("SET", "order", 1)
    run_import(start_cluster(1), server.url, "--follow")
    mirror.set_target_address(f"localhost:{server.port}")

    mirror.start()

    assert_mirror_keeps_order(mirror, server)
    assert "newer writes" in mirror.wait_for_failure()


@pytest.mark.parametrize("is_replica_removed", [False, True])
def test_promotion_fails_while_a_replica_keeps_the_fence(replicated_target, is_replica_removed):
    _, primary, replica, mirror = replicated_target
    replica.kill()
    wait_until(lambda: "connected_slaves:0" in primary.execute("INFO"), "the link is closed")

    result = mirror.run_promote(check=False)

    assert result.returncode == 1
    assert f"{replica.address} stays fenced" in result.stderr
    if is_replica_removed:
        mirror.run_promote("--source-fenced", "--skip-refused")
    else:
        replica.restart()
        mirror.promote_planned()
        replica.execute("REPLICAOF", "NO", "ONE")
        assert get_write_error(replica) is None


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_fence_stays_when_a_pause_postpones_a_library(
    start_cluster, start_reference, start_mirror, name
):
    source, server = start_cluster(1), start_reference(name)
    source.execute("FUNCTION", "LOAD", LIBRARY)
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    mirror.terminate()
    server.execute("CLIENT", "PAUSE", 600_000, "WRITE")

    assert mirror.run_promote("--source-fenced", "--timeout", 1, check=False).returncode == 1

    server.execute("CLIENT", "UNPAUSE")
    assert get_write_error(server) == "NOREPLICAS"
    mirror.promote_unplanned()
    assert server.execute("FCALL", "get_one", 0) == 1


def test_slot_above_a_client_limit_is_copied(start_cluster, start_reference, start_mirror):
    source, server = start_cluster(1), start_reference("valkey", "--maxmemory-clients", "4mb")
    key_count = 1000
    for index in range(key_count):
        source.execute("SET", f"{{event}}:{index}", "x" * 10_000)

    start_mirror(source, server).wait_until_current()

    assert server.execute("DBSIZE") == key_count
    assert "evicted_clients:0" in server.execute("INFO")
