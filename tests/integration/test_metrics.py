"""The HTTP port: metrics, health and readiness, and the alert rules that use them."""

import re
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import REPOSITORY_ROOT, make_key, run_program, wait_until
from harness.metrics import fetch_metrics, fetch_path, get_metrics_port
from harness.operations import assert_healthy, get_status, run_operation
from harness.transfers import run_setslot, set_slot_migrating

RULES_DIRECTORY = REPOSITORY_ROOT / "packaging/prometheus"


@pytest.fixture
def start_monitored(start_cluster, reserve_ports):
    def start(shard_count=1, **options):
        first_port = reserve_ports(3 * shard_count)[0]
        return start_cluster(shard_count, {"metrics-port": first_port}, **options)

    return start


def test_alert_rules_pass_their_unit_tests(promtool):
    rules_path, tests_path = RULES_DIRECTORY / "alerts.yml", RULES_DIRECTORY / "alerts_test.yml"
    run_program(promtool, "check", "rules", "--lint-fatal", rules_path)
    run_program(promtool, "test", "rules", tests_path)
    tested_names = re.findall(r"alertname: (\w+)", tests_path.read_text())
    assert tested_names == re.findall(r"alert: (\w+)", rules_path.read_text())


def test_metrics_are_well_formed_documented_and_cover_the_alert_rules(start_monitored, promtool):
    primary = start_monitored().shards[0].wait_for_primary()
    text = fetch_path(primary, "/metrics")[1]
    run_program(promtool, "check", "metrics", input_text=text)

    selectors = re.findall(
        r'(slotkv_\w+)(?:\{(\w+)=~?"(.*?)"\})?', (RULES_DIRECTORY / "alerts.yml").read_text()
    )
    assert ("slotkv_slots", "state", "migrating") in selectors
    for name, label, values in selectors:
        for value in values.split("|"):
            pattern = f'^{name}{{{label}="{value}"' if label else f"^{name}[ {{]"
            assert re.search(pattern, text, re.MULTILINE), f"no series matches {pattern}"
    manual = (REPOSITORY_ROOT / "docs/reference/metrics.md").read_text()
    assert set(re.findall(r"`(slotkv_\w+)", manual)) == set(re.findall(r"# TYPE (\w+)", text))


def test_metrics_count_requests_and_slot_states(start_monitored):
    cluster = start_monitored(2)
    source, target = (shard.wait_for_primary() for shard in cluster.shards)
    with source.connect() as client:
        client.execute("CONFIG", "RESETSTAT")
        for _ in range(3):
            client.execute("INCR", make_key(0))
        client.execute_pipeline([["GET", make_key(slot)] for slot in (0, 1, 2, 16383)])
    expected = {
        'slotkv_commands_total{command="incr"}': 3,
        'slotkv_command_duration_seconds_bucket{command="incr",le="+Inf"}': 3,
        'slotkv_keyspace_lookups_total{result="hit"}': 1,
        'slotkv_keyspace_lookups_total{result="miss"}': 2,
        'slotkv_errors_total{code="MOVED"}': 1,
        "slotkv_redirects_total": 1,
        "slotkv_keys": 1,
        'slotkv_slots{state="stable"}': 8192,
    }
    metrics = fetch_metrics(source)
    assert {series: metrics[series] for series in expected} == expected
    for name in ("slotkv_commit_duration_seconds", "slotkv_log_sync_duration_seconds"):
        assert metrics[f"{name}_count"] >= 3
        assert 0 < metrics[f"{name}_sum"] < metrics["slotkv_uptime_seconds"]

    set_slot_migrating(*cluster.shards, 0)
    assert fetch_metrics(source)['slotkv_slots{state="migrating"}'] == 1
    assert fetch_metrics(target)['slotkv_slots{state="importing"}'] == 1
    assert fetch_metrics(target)["slotkv_import_memory_bytes"] > 0


def test_endpoints_follow_a_failover_and_the_loss_of_quorum(start_monitored):
    shard = start_monitored().shards[0]
    old_primary, replicas = shard.wait_for_primary(), shard.get_replicas()
    assert [fetch_path(node, "/readyz") for node in shard.nodes] == [(200, "ok\n")] * 3
    old_counts = {node: fetch_metrics(node)["slotkv_elections_won_total"] for node in replicas}

    old_primary.terminate()
    primary = shard.wait_for_primary()
    primary.execute("SET", "a", 1)
    metrics = fetch_metrics(primary)
    assert "stopped" in old_primary.read_log()
    assert metrics["slotkv_elections_won_total"] == old_counts[primary] + 1
    assert metrics[f'slotkv_replica_lag_entries{{replica="{old_primary.address}"}}'] >= 1
    wait_until(lambda: fetch_metrics(primary)["slotkv_serving_replicas"] == 1, "one replica serves")

    next(node for node in replicas if node is not primary).kill()
    wait_until(lambda: fetch_path(primary, "/readyz")[0] == 503, "the last node is not ready")
    assert fetch_path(primary, "/healthz") == (200, "ok\n")
    assert fetch_metrics(primary)["slotkv_ready"] == 0


def test_full_disk_is_reported(start_monitored):
    shard = start_monitored(fault_injection=True).shards[0]
    replica = shard.get_replicas()[0]
    replica.set_disk_fault("disk_full")
    shard.wait_for_primary().execute("SET", "a", 1)
    wait_until(lambda: fetch_metrics(replica)["slotkv_disk_healthy"] == 0, "the disk is unhealthy")
    replica.clear_disk_fault("disk_full")
    wait_until(lambda: fetch_metrics(replica)["slotkv_disk_healthy"] == 1, "the disk is healthy")


def test_blocked_event_loop_is_unhealthy_until_it_continues(start_monitored):
    replica = start_monitored(fault_injection=True).shards[0].get_replicas()[0]
    replica.set_disk_fault("accept_stalled")
    with replica.connect():
        try:
            wait_until(lambda: fetch_path(replica, "/healthz")[0] == 503, "the node is unhealthy")
            with ThreadPoolExecutor() as executor:
                paths = ["/healthz", "/readyz", "/metrics"]
                responses = list(executor.map(lambda path: fetch_path(replica, path), paths))
        finally:
            replica.clear_disk_fault("accept_stalled")

    assert responses == [(503, "the event loop has not answered for 5 s\n")] * 3
    assert fetch_path(replica, "/healthz") == (200, "ok\n")


def test_loading_node_is_healthy_but_not_ready(start_monitored):
    replica = start_monitored(fault_injection=True).shards[0].get_replicas()[0]
    replica.kill()
    replica.set_disk_fault("disk_stalled")
    with ThreadPoolExecutor() as executor:
        start = executor.submit(replica.start)
        try:
            health = wait_until(lambda: fetch_path(replica, "/healthz"), "the HTTP port answers")
            readiness = fetch_path(replica, "/readyz")
        finally:
            replica.clear_disk_fault("disk_stalled")
        start.result()
    assert health == (200, "loading the data directory\n")
    assert readiness == (503, "loading the data directory\n")
    wait_until(lambda: fetch_path(replica, "/readyz")[0] == 200, "the replica is ready")


@pytest.mark.sanitize
def test_invalid_and_idle_connections_do_not_block_the_port(start_monitored, cleanup):
    node = start_monitored().nodes[0]

    def connect():
        address = ("127.0.0.1", get_metrics_port(node))
        return cleanup.enter_context(socket.create_connection(address, timeout=30))

    def exchange_bytes(*parts):
        connection = connect()
        for part in parts:
            connection.sendall(part)
        connection.shutdown(socket.SHUT_WR)
        return b"".join(iter(lambda: connection.recv(4096), b""))

    idle_connections = [connect() for _ in range(50)]
    assert idle_connections[0].recv(1) == b""
    assert fetch_path(node, "/healthz?verbose") == (200, "ok\n")
    assert fetch_path(node, "/")[0] == 404
    assert fetch_path(node, "/metrics", "POST")[0] == 405
    assert exchange_bytes(b"HEAD /metrics HTTP/1.0\r\n\r\n").endswith(b"close\r\n\r\n")
    assert exchange_bytes(b"GET /hea", b"lthz HTTP/1.1\r\n", b"\r\n").endswith(b"\r\n\r\nok\n")
    assert exchange_bytes(b"\x16\x03\xff\x00\r\n\r\n").startswith(b"HTTP/1.1 400 Bad Request")
    assert exchange_bytes(b"GET /" + b"x" * 100_000).endswith(b"header limit exceeded\n")


def test_check_and_metrics_report_problems_of_serving_nodes(start_monitored):
    cluster = start_monitored(2, fault_injection=True)
    source, target = cluster.shards
    primary, replica = source.wait_for_primary(), source.get_replicas()[0]
    replica.set_disk_fault("disk_full")
    set_slot_migrating(source, target, 1)

    wait_until(lambda: fetch_metrics(replica)["slotkv_disk_errors_total"], "a write has failed")
    assert fetch_metrics(replica)['slotkv_health_problems{kind="log_writes"}'] == 1
    series = 'slotkv_health_problems{kind="transfer"}'
    wait_until(lambda: fetch_metrics(primary)[series] == 1, "the handoff is late")
    result = run_operation(cluster, "check", "--timeout", 0, check=False)
    assert result.returncode == 1
    assert re.search(f"{replica.address}: log writes fail: .*No space left", result.stdout)
    assert re.search(f"{primary.address}: the migration of slots 1 .* handoff", result.stdout)
    assert not get_status(cluster)["is_healthy"]

    replica.clear_disk_fault("disk_full")
    run_setslot(source, 1, "STABLE")
    assert_healthy(cluster)


def test_only_a_node_that_lost_its_agent_reports_being_detached(start_monitored):
    name = "slotkv_agent_attached"
    cluster = start_monitored(host_count=0)
    assert name not in fetch_metrics(cluster.nodes[0])
    assert "agent" not in run_operation(cluster, "check", "--timeout", 30).stdout

    cluster = start_monitored()
    node = cluster.nodes[0]
    warning = f"Warning: {node.address} is not attached"
    wait_until(lambda: fetch_metrics(node)[name] == 1, "the node is attached")
    assert warning not in run_operation(cluster, "check", "--timeout", 30).stdout
    node.agent.kill()
    wait_until(lambda: fetch_metrics(node)[name] == 0, "the node is detached")
    assert warning in run_operation(cluster, "check", "--timeout", 30).stdout
