"""A cut-over verifies every node of the source, and ends no pause or fence of another run."""

import itertools
import os
import signal
from collections.abc import Callable

import pytest

from harness import get_error_code, has_reply, make_key, wait_until
from harness.cluster import Cluster
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import, unfence_source
from harness.ports import HOST
from harness.reference_servers import REFERENCE_NAMES, ReferenceServer, form_reference_cluster

CLUSTER_FLAGS = ["--cluster-enabled", "yes"]
KEY = make_key(0, "sold")
VOLATILE_FLAG = "--allow-volatile-fence"  # Redis 6.2 needs it.


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def start_replicated_source(start_reference, is_cluster):
    flags = CLUSTER_FLAGS if is_cluster else []
    primary, replica = (start_reference("valkey", *flags) for _ in range(2))
    if is_cluster:
        form_reference_cluster([primary])
    replica.replicate_from(primary)
    primary.execute("SET", KEY, 10)
    return primary, replica


def promote_replica(primary, replica):
    replica.execute("REPLICAOF", "NO", "ONE")
    replica.execute("INCR", KEY)
    wait_until(
        lambda: f"port={replica.port}," not in primary.execute("INFO", "replication"),
        "the former primary no longer lists the replica",
    )


def start_cluster_with_empty_primary(start_reference, name):
    owner, empty = (start_reference(name, *CLUSTER_FLAGS) for _ in range(2))
    form_reference_cluster([owner])
    owner.execute("CLUSTER", "MEET", HOST, empty.port)
    empty_id = empty.execute("CLUSTER", "MYID")
    wait_until(lambda: empty_id in owner.execute("CLUSTER", "NODES"), "the nodes meet")
    wait_until(lambda: "cluster_state:ok" in empty.execute("CLUSTER", "INFO"), "it has the map")
    owner.execute("SET", KEY, 10)
    return owner, empty


@pytest.mark.parametrize("is_cluster", [False, True], ids=["standalone", "cluster"])
def test_failover_that_the_primary_has_missed_fails_the_cutover(
    cluster, start_reference, start_following, cutover_path, is_cluster
):
    primary, replica = start_replicated_source(start_reference, is_cluster)
    run = start_following(cluster, primary)
    if is_cluster:
        primary.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
        replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")
    else:
        replica.execute("REPLICAOF", "NO", "ONE")
    wait_until(lambda: replica.execute("INCR", KEY), "the new primary acknowledges a write")

    cutover_path.touch()

    assert "the source has failed over" in run.wait_for_exit(1)
    assert read_cluster_contents(cluster) == {}


def test_chained_replica_that_connects_during_the_run_is_verified(
    cluster, start_reference, start_following, cutover_path
):
    primary, upstream = start_replicated_source(start_reference, is_cluster=False)
    run = start_following(cluster, primary)
    replica = start_reference("valkey")
    replica.replicate_from(upstream)
    own_connection_counts = itertools.count(1)
    replica.execute("CONFIG", "RESETSTAT")
    wait_until(
        lambda: (
            int(replica.execute("INFO", "stats").split("total_connections_received:")[1].split()[0])
            > next(own_connection_counts)
        ),
        "the run has connected to the replica",
    )
    promote_replica(upstream, replica)

    cutover_path.touch()

    assert "the source has failed over" in run.wait_for_exit(1)


@pytest.mark.parametrize("is_cluster", [False, True], ids=["standalone", "cluster"])
def test_unreachable_replica_fails_the_cutover_unless_that_is_allowed(
    cluster, start_reference, start_following, cutover_path, is_cluster
):
    primary, replica = start_replicated_source(start_reference, is_cluster)
    run = start_following(cluster, primary)

    replica.kill()
    cutover_path.touch()

    assert f"cannot verify the source's node {replica.address}" in run.wait_for_exit(1)
    assert read_cluster_contents(cluster) == {}
    run_import(cluster, primary.url, "--follow", "--allow-incomplete")
    assert cluster.execute("GET", KEY) == "10"


@pytest.mark.parametrize("name", ["valkey", "redis"])
def test_atomic_migration_fails_the_cutover(
    cluster, start_reference, start_following, cutover_path, name
):
    owner, empty = start_cluster_with_empty_primary(start_reference, name)
    run = start_following(cluster, owner)
    owner.execute("CONFIG", "SET", "rdb-key-save-delay", 30_000_000)
    if name == "valkey":
        empty_id = empty.execute("CLUSTER", "MYID")
        owner.execute("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, 99, "NODE", empty_id)
    else:
        empty.execute("CLUSTER", "MIGRATION", "IMPORT", 0, 99)

    cutover_path.touch()

    # Redis also announces a migration in its replication stream, which may arrive first.
    output = run.wait_for_exit(1)
    is_announced = name == "redis" and "the source has moved or flushed slots" in output
    assert is_announced or "the source is moving slots" in output
    assert "the source is moving slots" in run_failing_import(cluster, owner.url, "--follow")
    assert read_cluster_contents(cluster) == {}


def test_primary_without_slots_is_fenced_and_unfenced(cluster, start_reference):
    owner, empty = start_cluster_with_empty_primary(start_reference, "valkey")

    run_import(cluster, owner.url, "--follow")

    assert empty.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "1000000000"
    unfence_source(owner)
    assert empty.execute("CONFIG", "GET", "min-replicas-to-write")[1] == "0"


def test_cluster_that_has_failed_over_is_refused_before_the_copy(cluster, start_reference):
    primary, replica = start_replicated_source(start_reference, is_cluster=True)
    primary.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")

    assert "has failed over" in run_failing_import(cluster, primary.url, "--follow", "--dry-run")


@pytest.mark.parametrize("has_config", [True, False], ids=["configuration", "held_pause"])
def test_failing_run_leaves_the_fence_of_another(
    cluster, start_cluster, start_reference, start_following, cutover_path, has_config
):
    source = start_reference("valkey", *([] if has_config else ["--rename-command", "CONFIG", ""]))
    small_cluster = start_cluster(1, {"maxmemory": "32mb", "import-budget": "24mb"})
    failing_run = start_following(small_cluster, source, "--allow-volatile-fence")
    # This key is fetched during the pause, and its job then waits for serving memory.
    source.execute_script("RPUSH a 1; RENAME a b")
    source.execute_all([["RPUSH", "b", "x" * 100_000]] * 100)
    cutover_path.touch()
    failing_run.wait_for_output("of serving memory")
    run_import(cluster, source.url, "--follow", "--allow-volatile-fence")

    failing_run.process.send_signal(signal.SIGINT)
    failing_run.wait_for_exit(1)

    with source.connect() as client:
        if has_config:
            assert get_error_code(client.try_execute("INCR", KEY)) == "NOREPLICAS"
        else:
            client.send_commands([["INCR", KEY]])
            assert not has_reply(client, timeout=1)


def test_replaced_primary_is_not_imported_without_follow(cluster, start_reference):
    primary, replica = start_replicated_source(start_reference, is_cluster=True)
    wait_until(lambda: "slave" in primary.execute("CLUSTER", "NODES"), "the replica is listed")
    primary.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")

    assert "has failed over" in run_failing_import(cluster, primary.url)

    assert read_cluster_contents(cluster) == {}


@pytest.mark.parametrize("state", ["ok", "fail"])
def test_unreachable_replica_fails_a_snapshot_unless_that_is_allowed(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], state: str
) -> None:
    primary, replica = start_replicated_source(start_reference, is_cluster=True)
    wait_until(lambda: "slave" in str(primary.execute("CLUSTER", "NODES")), "the replica is listed")
    if state == "ok":
        primary.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
        replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")
        wait_until(lambda: replica.execute("INCR", KEY), "the new primary acknowledges a write")
    else:
        primary.execute("CLUSTER", "DELSLOTS", 16383)
    replica.kill()
    expected_field = f"cluster_state:{state}"
    wait_until(lambda: expected_field in str(primary.execute("CLUSTER", "INFO")), expected_field)

    assert "may have failed over" in run_failing_import(cluster, primary.url, "--slots", 0)

    run_import(cluster, primary.url, "--slots", 0, "--allow-incomplete")
    assert cluster.execute("GET", KEY) == "10"


def test_promoted_replica_that_is_listed_without_its_primary_is_verified(cluster, start_reference):
    primary, replica = start_replicated_source(start_reference, is_cluster=True)
    role = f"slave {primary.execute('CLUSTER', 'MYID')}"
    wait_until(lambda: role in primary.execute("CLUSTER", "NODES"), "the replica is listed")
    replica_pid = int(replica.execute("INFO").split("process_id:")[1].split()[0])
    os.kill(replica_pid, signal.SIGSTOP)
    primary.execute("CLUSTER", "SAVECONFIG")
    primary.kill()
    path = primary.directory / "nodes.conf"
    path.write_text(path.read_text().replace(role, "slave -"))
    primary.restart()
    primary.execute("DEBUG", "DROP-CLUSTER-PACKET-FILTER", -2)
    os.kill(replica_pid, signal.SIGCONT)
    replica.execute("CLUSTER", "FAILOVER", "TAKEOVER")

    assert "has failed over" in run_failing_import(cluster, primary.url)


@pytest.mark.parametrize("is_killed", [False, True], ids=["failed_run", "killed_run"])
def test_repeated_run_refuses_the_former_primary(
    cluster, start_reference, start_following, cutover_path, is_killed
):
    primary, replica = start_replicated_source(start_reference, is_cluster=False)
    run = start_following(cluster, primary)
    wait_until(lambda: replica.execute("GET", KEY) == "10", "the replica has the key")
    promote_replica(primary, replica)
    if is_killed:
        run.kill()
    else:
        cutover_path.touch()
        run.wait_for_exit(1)

    flags = ["--follow", *(["--restart"] if is_killed else [])]
    assert "--confirm-primary" in run_failing_import(cluster, primary.url, *flags)

    assert read_cluster_contents(cluster) == {}
    run_import(cluster, replica.url, *flags)
    assert cluster.execute("GET", KEY) == "11"


def test_failover_before_the_first_run_fails_it(cluster, start_reference):
    primary, replica = start_replicated_source(start_reference, is_cluster=False)
    wait_until(lambda: replica.execute("GET", KEY) == "10", "the replica has the key")
    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(cluster, primary.url, "--follow")
    assert read_cluster_contents(cluster) == {}


@pytest.mark.parametrize("name", [*REFERENCE_NAMES, "redis6"])
def test_only_a_former_replica_requires_confirming_the_primary(cluster, start_reference, name):
    primary, replica = (start_reference(name) for _ in range(2))
    replica.replicate_from(primary)
    primary.execute("ACL", "SETUSER", "default", "-psync")
    assert "SCAN" in run_import(cluster, primary.url, "--dry-run").stderr
    primary.execute("ACL", "SETUSER", "default", "+psync")
    with primary.connect() as backup_client:
        backup_client.send_commands([["SYNC"]])
        assert has_reply(backup_client, timeout=60)
    for flags in ([], ["--follow", VOLATILE_FLAG], ["--follow", VOLATILE_FLAG]):
        run_import(cluster, primary.url, "--dry-run", *flags)

    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG
    )
    run_import(cluster, primary.url, "--follow", VOLATILE_FLAG, "--confirm-primary")


def test_former_dual_channel_replica_requires_confirming_the_primary(cluster, start_reference):
    flags = ["--dual-channel-replication-enabled", "yes"]
    primary, replica = (start_reference("valkey", *flags) for _ in range(2))
    replica.replicate_from(primary)
    wait_until(lambda: "connected_slaves:1" in primary.execute("INFO"), "the RDB channel is closed")
    run_import(cluster, primary.url, "--dry-run", "--follow")

    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(cluster, primary.url, "--follow")


def test_promotion_of_a_chained_replica_before_the_first_run_fails_it(cluster, start_reference):
    primary, upstream = start_replicated_source(start_reference, is_cluster=False)
    replica = start_reference("valkey")
    replica.replicate_from(upstream)
    run_import(cluster, primary.url, "--follow", "--dry-run")
    promote_replica(upstream, replica)

    error = run_failing_import(cluster, primary.url, "--follow")

    assert f"{upstream.address} has served" in error and "--confirm-primary" in error
    run_import(cluster, primary.url, "--follow", "--confirm-primary")


@pytest.mark.parametrize("name", [*REFERENCE_NAMES, "redis6"])
def test_promotion_of_a_partially_synchronized_replica_fails_the_first_run(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], name: str
) -> None:
    primary, replica = (
        start_reference(name, "--repl-ping-replica-period", 3600, "--repl-timeout", 7200)
        for _ in range(2)
    )
    primary.replicate_from(replica)
    replica.execute("SET", KEY, 10)
    wait_until(lambda: primary.execute("GET", KEY) == "10", "the replication offsets are equal")
    primary.execute("REPLICAOF", "NO", "ONE")
    replica.replicate_from(primary)
    assert "sync_full:0" in str(primary.execute("INFO"))
    replica.execute("CONFIG", "RESETSTAT")  # It has counted the present primary as its replica.
    run_import(cluster, primary.url, "--follow", VOLATILE_FLAG, "--dry-run")

    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG
    )


@pytest.mark.parametrize("name", [*REFERENCE_NAMES, "redis6"])
def test_partial_synchronization_of_another_replica_hides_no_promotion(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], name: str
) -> None:
    primary, replica, chained_replica = (start_reference(name) for _ in range(3))
    replica.replicate_from(primary)
    chained_replica.replicate_from(replica)
    chained_replica.replicate_from(primary)
    assert "sync_partial_ok:1" in str(primary.execute("INFO"))

    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG
    )


@pytest.mark.parametrize("name", [*REFERENCE_NAMES, "redis6"])
def test_rejected_sync_of_another_client_hides_no_promotion(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], name: str
) -> None:
    primary, replica = (start_reference(name) for _ in range(2))
    replica.replicate_from(primary)
    primary.execute("ACL", "SETUSER", "default", "-sync")
    with primary.connect() as backup_client:
        assert get_error_code(backup_client.try_execute("SYNC")) == "NOPERM"

    promote_replica(primary, replica)

    assert "--confirm-primary" in run_failing_import(
        cluster, primary.url, "--follow", VOLATILE_FLAG
    )
