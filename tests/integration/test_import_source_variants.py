"""Imports from sources whose version, configuration or data needs special handling."""

import pytest

from harness import wait_until
from harness.certificates import create_certificate
from harness.imports import run_import
from harness.ports import HOST, reserve_port_range
from harness.reference_servers import form_reference_cluster

CLAIM_SCRIPT = """XADD orders 1 f v; XADD orders 2 f v; XADD orders 3 f v; XADD orders 4 f v;
    XGROUP CREATE orders group 0; XREADGROUP GROUP group first STREAMS orders >; XDEL orders 1 2 3;
    XCLAIM orders group second 0 1 4; XCLAIM orders group first 0 2;
    XAUTOCLAIM orders group third 0 3 COUNT 1"""


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def assert_same_pending_entries(cluster, source, name):
    expected_rows, actual_rows = (
        [
            (entry_id, consumer, delivery_count)
            for entry_id, consumer, _, delivery_count in server.execute(
                "XPENDING", "orders", "group", "-", "+", 10
            )
        ]
        for server in (source, cluster)
    )
    assert len(expected_rows) == (4 if name == "redis6" else 1)
    assert actual_rows == expected_rows


@pytest.mark.parametrize("name", ["redis6", "debian-redis", "valkey"])
def test_claim_of_a_deleted_entry_is_followed(
    cluster, start_reference, start_following, cutover_path, name
):
    source = start_reference(name)
    run = start_following(cluster, source, "--allow-volatile-fence")
    source.execute_script(CLAIM_SCRIPT)

    cutover_path.touch()
    run.wait_for_exit()

    assert_same_pending_entries(cluster, source, name)


@pytest.mark.parametrize("name", ["redis6", "debian-redis", "valkey"])
@pytest.mark.parametrize("preamble", ["yes", "no"])
def test_claim_of_a_deleted_entry_is_replayed(cluster, start_reference, name, preamble):
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--aof-use-rdb-preamble", preamble]
    source = start_reference(name, *flags)
    source.execute("BGREWRITEAOF")
    wait_until(lambda: "aof_rewrite_in_progress:0" in source.execute("INFO"), "the rewrite ends")
    source.execute_script(CLAIM_SCRIPT)

    run_import(cluster, source.directory)

    assert_same_pending_entries(cluster, source, name)


@pytest.mark.parametrize(
    "command",
    [
        ["XGROUP", "CREATE", "s", "g" * 70_000, 0],
        ["XGROUP", "CREATECONSUMER", "s", "group", "c" * 70_000],
        ["XREADGROUP", "GROUP", "group", "c" * 70_000, "STREAMS", "s", ">"],
    ],
    ids=["group", "consumer", "reader"],
)
def test_stream_with_an_oversized_name_is_skipped(
    cluster, start_reference, start_following, cutover_path, command
):
    source = start_reference("valkey")
    source.execute_script("SET seat sold; XADD s 1 f v; XGROUP CREATE s group 0")
    run = start_following(cluster, source, "--skip-unsupported")
    source.execute(*command)

    cutover_path.touch()
    run.wait_for_exit()

    assert cluster.execute("EXISTS", "s") == 0
    assert cluster.execute("GET", "seat") == "sold"


@pytest.mark.parametrize("name", ["redis6", "debian-redis"])
def test_source_above_maxmemory_is_scanned(cluster, start_reference, name):
    deadline_ms = 4_000_000_000_123
    source = start_reference(name)
    source.execute_all([["SET", f"seat:{index}", "sold"] for index in range(300)])
    source.execute_script(f"SET hold alice PXAT {deadline_ms}; CONFIG SET maxmemory 1")

    run_import(cluster, source.url, "--scan")

    assert cluster.execute("DBSIZE") == 301
    assert cluster.execute("PTTL", "seat:0") == -1
    assert cluster.execute("GET", "hold") == "alice"
    assert cluster.execute("PEXPIRETIME", "hold") == deadline_ms


@pytest.mark.parametrize("replicates_by_tls", [True, False])
def test_cluster_is_followed_by_the_ports_that_replication_does_not_use(
    cluster, start_reference, cleanup, tmp_path, replicates_by_tls
):
    files = create_certificate(tmp_path, "source")
    flags = [text for name, path in files.items() for text in (f"--{name}", path)]
    setting = "yes" if replicates_by_tls else "no"
    flags += ["--cluster-enabled", "yes", "--tls-cluster", setting, "--tls-replication", setting]
    tls_ports = cleanup.enter_context(reserve_port_range(2))
    primary, replica = (start_reference("valkey", *flags, "--tls-port", port) for port in tls_ports)
    form_reference_cluster([primary])
    replica.execute("CLUSTER", "MEET", HOST, tls_ports[0] if replicates_by_tls else primary.port)
    primary_id = primary.execute("CLUSTER", "MYID")
    wait_until(lambda: replica.execute("CLUSTER", "REPLICATE", primary_id), "the nodes meet")
    wait_until(lambda: "state=online" in primary.execute("INFO"), "the replica is connected")

    if replicates_by_tls:
        run_import(cluster, primary.url, "--follow")
    else:
        tls_flags = [text for name, path in files.items() for text in (f"--from-{name}", path)]
        run_import(cluster, f"rediss://{HOST}:{tls_ports[0]}", "--follow", *tls_flags)

    for server in (primary, replica):
        assert "1000000000" in str(server.execute("CONFIG", "GET", "min-replicas-to-write"))
