"""Drains and restarts hosts with `slotkv cluster drain`, `undrain` and `restart`."""

import contextlib
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from checker.resp import convert_to_dict
from harness import ReplyError, wait_until
from harness.clocks import ClockFault, NodeClocks
from harness.operations import (
    assert_healthy,
    get_status,
    interrupt_operation,
    run_operation,
    run_restart,
)

SETTINGS = {"primary-balance-delay-ms": 100}


def get_process_state(node):
    return convert_to_dict(node.execute("CLUSTER", "PROCESSSTATE"))


def is_drained(node):
    with contextlib.suppress(OSError, ReplyError):
        return get_process_state(node)["drain_reason"] != "none"
    return False


def list_run_ids(nodes):
    return [get_process_state(node)["run_id"] for node in nodes]


def list_host_nodes(cluster, host):
    return [node for node in cluster.nodes if f"host-id = {host}" in node.config_path.read_text()]


def get_host_values(cluster, field):
    return [host[field] for host in get_status(cluster)["hosts"]]


def test_drain_outlasts_a_restart_and_excludes_a_second_host(start_cluster):
    cluster = start_cluster(3, SETTINGS)
    drained_nodes = list_host_nodes(cluster, "host-0")
    run_operation(cluster, "drain", "--host", drained_nodes[0].address)
    ranges = cluster.get_seed().execute("CLUSTER", "SLOTS")
    advertised_ports = {node[1] for row in ranges for node in row[2:]}
    assert advertised_ports == {node.port for node in cluster.nodes if node not in drained_nodes}

    def is_only_draining():
        states = get_host_values(cluster, "state")
        if states[0] == "ok":
            pytest.fail("a restart has ended the drain")
        return states == ["draining", "ok", "ok"]

    for node in drained_nodes:
        node.restart()
    assert_healthy(cluster)
    wait_until(is_only_draining, "the map has caught up with the restart", 5)
    for arguments in (["drain", "--host", "host-1"], ["restart"]):
        result = run_operation(cluster, *arguments, "--timeout", 0, check=False)
        assert (result.returncode, "is draining" in result.stderr) == (1, True)

    run_restart(cluster, "--host", "host-0")
    wait_until(is_only_draining, "the map has caught up with the restart", 5)
    run_operation(cluster, "undrain", "--host", "host-0")
    assert get_host_values(cluster, "primary_count") == [1, 1, 1]


def test_drain_whose_text_a_power_loss_has_dropped_is_ended(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    node = cluster.nodes[1]
    (node.data_directory / "drain-reason").write_text("")
    node.restart()
    assert_healthy(cluster)
    assert get_host_values(cluster, "state") == ["ok", "ok", "ok"]
    run_restart(cluster)


@pytest.mark.parametrize("reason", ["restart", "operator"])
def test_drain_file_of_the_previous_release_is_read_and_deleted(start_cluster, reason):
    node = start_cluster(1, SETTINGS).nodes[1]
    (node.data_directory / "drain-reason").write_text(reason)
    node.restart()
    assert get_process_state(node)["drain_reason"] == reason
    node.execute("CLUSTER", "UNDRAIN")
    node.restart()
    assert get_process_state(node)["drain_reason"] == "none"


def test_drain_is_stored_on_a_full_disk(start_cluster):
    node = start_cluster(1, SETTINGS, fault_injection=True).nodes[1]
    for command, expected_reason in (
        (["DRAIN", "RESTART"], "restart"),
        (["DRAIN"], "operator"),
        (["UNDRAIN"], "none"),
    ):
        node.set_disk_fault("disk_full")
        node.execute("CLUSTER", *command)
        node.kill()
        node.clear_disk_fault("disk_full")
        node.start()
        assert get_process_state(node)["drain_reason"] == expected_reason


def test_drain_succeeds_only_once_it_is_synced(start_cluster):
    cluster = start_cluster(1, SETTINGS, fault_injection=True)
    replica = cluster.nodes[1]
    replica.set_disk_fault("sync_stalled")
    replica.execute("CLUSTER", "DRAIN")
    try:
        result = run_operation(
            cluster, "drain", "--host", replica.address, "--timeout", 2, check=False
        )
        assert get_process_state(replica)["is_drain_unsynced"]
    finally:
        replica.clear_disk_fault("sync_stalled")

    assert result.returncode == 1
    run_operation(cluster, "drain", "--host", replica.address)
    assert not get_process_state(replica)["is_drain_unsynced"]


def test_only_the_member_with_a_full_disk_can_be_drained(start_cluster):
    cluster = start_cluster(1, SETTINGS, fault_injection=True)
    _, full_replica, other_replica = cluster.nodes
    full_replica.set_disk_fault("disk_low")
    wait_until(
        lambda: "DISK FULL" in run_operation(cluster, "check", check=False).stdout,
        "cluster check reports the disk",
    )

    result = run_operation(cluster, "drain", "--host", other_replica.address, check=False)

    assert (result.returncode, full_replica.address in result.stderr) == (1, True)
    run_operation(cluster, "drain", "--host", full_replica.address)


def test_nothing_stops_beside_a_dead_member(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    primary, replica, dead_replica = cluster.nodes
    run_ids = list_run_ids([primary, replica])
    assert (
        "several members"
        in run_operation(cluster, "drain", "--host", "127.0.0.1", check=False).stderr
    )
    assert "has no host" in run_operation(cluster, "drain", "--host", "host-9", check=False).stderr
    with pytest.raises(ReplyError, match="not a drained replica"):
        replica.execute("CLUSTER", "RESTART", run_ids[1])
    with pytest.raises(ReplyError, match="has replaced"):
        replica.execute("CLUSTER", "RESTART", run_ids[1], "ERASE")

    run_operation(cluster, "drain", "--host", replica.address)
    dead_replica.kill()
    wait_until(
        lambda: "cluster_nodes_fail:2" in replica.execute("CLUSTER", "INFO"), "the failure is known"
    )
    with pytest.raises(ReplyError, match=f"{dead_replica.address} is down"):
        replica.execute("CLUSTER", "RESTART", run_ids[1])
    replica.execute("CLUSTER", "UNDRAIN")
    for arguments in (["drain", "--host", primary.address], ["restart"]):
        assert run_operation(cluster, *arguments, "--timeout", 0, check=False).returncode == 1
    assert list_run_ids([primary, replica]) == run_ids
    assert get_process_state(primary)["drain_reason"] == "none"


@pytest.mark.parametrize("host_count", [0, 3])
def test_interrupted_restart_restarts_each_node_once(start_cluster, host_count):
    cluster = start_cluster(1, SETTINGS, host_count=host_count)
    cluster.execute("SET", "key", "value")

    def count_starts():
        return [node.read_log().count("is starting") for node in cluster.nodes]

    interrupt_operation(cluster, "restart", condition=lambda: sum(count_starts()) > 4)
    assert "Resuming an interrupted restart" in run_restart(cluster).stdout
    assert count_starts() == [2, 2, 2]
    assert set(get_host_values(cluster, "state")) == {"ok"}
    assert cluster.execute("GET", "key") == "value"


def test_restart_repeats_a_step_whose_connection_was_closed(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    node = cluster.nodes[0]
    [old_run_id] = list_run_ids([node])

    with ThreadPoolExecutor() as executor:
        restart = executor.submit(run_restart, cluster, "--host", node.address)
        wait_until(lambda: node.read_log().count("is starting") > 1 or is_drained(node), "a drain")
        # The command waits for the node's clients for at least 300 ms, with idle connections.
        for _ in range(3):
            with contextlib.suppress(OSError, ReplyError):
                node.execute("CLIENT", "KILL", "TYPE", "normal")
            wait([restart], timeout=0.1)
        restart.result()

    assert list_run_ids([node]) != [old_run_id]


def test_restart_after_an_interrupted_restart_of_one_host_covers_the_others(start_cluster):
    cluster = start_cluster(1, SETTINGS, host_count=3)
    restarted_node, *other_nodes = cluster.nodes
    old_run_ids = list_run_ids(other_nodes)
    # This is the state of a node that has restarted after the command was killed.
    restarted_node.execute("CLUSTER", "DRAIN", "RESTART")

    run_restart(cluster)

    assert set(list_run_ids(other_nodes)).isdisjoint(old_run_ids)


@pytest.mark.parametrize("is_last_host", [False, True])
def test_repeated_restart_covers_a_host_whose_server_has_crashed(start_cluster, is_last_host):
    cluster = start_cluster(1, SETTINGS, host_count=3)
    crashed_node = cluster.nodes[2]
    old_run_id = get_process_state(crashed_node)["agent_run_id"]
    # These are the states after the command was killed before its first or its last host.
    for node in [crashed_node] if is_last_host else cluster.nodes:
        node.execute("CLUSTER", "MARKRESTART")
    if is_last_host:
        crashed_node.execute("CLUSTER", "DRAIN", "RESTART")
    crashed_node.restart()
    assert_healthy(cluster)

    run_restart(cluster)

    # Only a new agent reads its configuration file again.
    assert get_process_state(crashed_node)["agent_run_id"] != old_run_id


def test_restart_stops_no_node_whose_settings_are_invalid(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    node = cluster.nodes[1]
    run_ids = list_run_ids(cluster.nodes)
    node.update_config({"maxmemory": "plenty"})
    result = run_operation(cluster, "restart", "--host", node.address, check=False)
    assert (result.returncode, "maxmemory" in result.stderr) == (1, True)
    assert list_run_ids(cluster.nodes) == run_ids
    assert get_process_state(node)["drain_reason"] == "none"

    node.update_config({"maxmemory": "300mb"})
    run_restart(cluster, "--host", node.address)
    assert node.get_info("memory")["maxmemory"] == 300 << 20


def test_undrain_does_not_wait_for_primaries_with_open_imports(start_cluster, cleanup):
    cluster = start_cluster(3, SETTINGS | {"evict-slow-hosts": "no"})
    run_operation(cluster, "drain", "--host", "host-0")
    clients = [cleanup.enter_context(s.wait_for_primary().connect()) for s in cluster.shards]
    slots = [shard.get_slots()[0] for shard in cluster.shards]
    for client, slot in zip(clients, slots, strict=True):
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", slot, slot)

    result = run_operation(cluster, "undrain", "--host", "host-0", "--timeout", 20)

    assert "even out once" in result.stdout or get_host_values(cluster, "primary_count") == [1] * 3


def test_restart_does_not_resume_a_run_that_began_hours_ago(start_cluster):
    cluster = start_cluster(1, SETTINGS, host_count=0)
    [spare] = cluster.start_spare_nodes(1)
    clocks = NodeClocks(spare)
    spare.execute("CLUSTER", "MARKRESTART")
    clocks.inject_faults(monotonic=ClockFault(step_seconds=7200))
    run_operation(cluster, "add-spare", spare.address)
    old_run_ids = list_run_ids(cluster.shards[0].nodes)

    run_restart(cluster)

    assert set(list_run_ids(cluster.shards[0].nodes)).isdisjoint(old_run_ids)


def test_drain_accepts_a_node_address_in_brackets(start_cluster):
    cluster = start_cluster(1, SETTINGS)
    node = cluster.nodes[1]
    run_operation(cluster, "drain", "--host", f"[127.0.0.1]:{node.port}")
    assert is_drained(node)
