"""Reproduces the known issues of import sources."""

import pytest

from harness import wait_until
from harness.certificates import create_certificate
from harness.imports import KnownIssueError, mark_known_issue, run_import
from harness.ports import HOST, reserve_port_range
from harness.reference_servers import form_reference_cluster


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def assert_success(exit_status, output, known_error):
    if exit_status == 1 and known_error in output:
        raise KnownIssueError(output)
    assert exit_status == 0, output


@mark_known_issue("the replay of XCLAIM deletes the pending entry, as in Redis 7")
def test_claim_of_a_deleted_entry_by_redis_6_is_followed(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("redis6")
    run = start_following(cluster, source, "--allow-volatile-fence")
    source.execute_script(
        """XADD orders 1 f v; XGROUP CREATE orders group 0;
        XREADGROUP GROUP group first STREAMS orders >; XDEL orders 1;
        XCLAIM orders group second 0 1"""
    )

    cutover_path.touch()
    run.wait_for_exit()

    assert source.execute("XPENDING", "orders", "group")[0] == 1
    if cluster.execute("XPENDING", "orders", "group")[0] == 0:
        raise KnownIssueError


@mark_known_issue("the target refuses the replayed command")
def test_stream_with_an_oversized_group_name_is_skipped(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey")
    run = start_following(cluster, source, "--skip-unsupported")
    source.execute_all([["XADD", "s", "*", "f", "v"], ["XGROUP", "CREATE", "s", "g" * 70_000, 0]])

    cutover_path.touch()

    assert_success(run.process.wait(120), run.read_output(), "exceeds the maximum size")


@mark_known_issue("the source queues no command after MULTI")
def test_source_above_maxmemory_is_scanned(cluster, start_reference):
    source = start_reference("debian-redis")
    source.execute_script("SET seat sold; CONFIG SET maxmemory 1")

    result = run_import(cluster, source.url, "--scan", check=False)

    assert_success(result.returncode, result.stderr, "OOM command not allowed")


@mark_known_issue("INFO and CLUSTER NODES list the replica with different ports")
def test_cluster_that_replicates_by_tls_is_followed_by_its_plain_ports(
    cluster, start_reference, cleanup, tmp_path
):
    files = create_certificate(tmp_path, "source")
    flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    flags += ["--cluster-enabled", "yes", "--tls-cluster", "yes", "--tls-replication", "yes"]
    tls_ports = cleanup.enter_context(reserve_port_range(2))
    primary, replica = (start_reference("valkey", *flags, "--tls-port", port) for port in tls_ports)
    form_reference_cluster([primary])
    replica.execute("CLUSTER", "MEET", HOST, tls_ports[0])
    primary_id = primary.execute("CLUSTER", "MYID")
    wait_until(lambda: replica.execute("CLUSTER", "REPLICATE", primary_id), "the nodes meet")
    wait_until(lambda: "state=online" in primary.execute("INFO"), "the replica is connected")

    result = run_import(cluster, primary.url, "--follow", check=False)

    assert_success(result.returncode, result.stderr, f"source's node {HOST}:{tls_ports[1]}")
