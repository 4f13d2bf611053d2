"""A host or a zone is down, and something else fails. Each node is one host of three zones."""

import re
import time
from collections.abc import Callable, Iterable
from functools import partial

import pytest

from faults.node_faults import wait_for_write
from harness import Cluster, Node, Shard, make_key, run_program, wait_until
from harness.operations import assert_healthy, get_node_state, get_status, run_operation

ZONES = "abc"
SUSPENSION_MESSAGE = "has_suspension=true"


def start_hosts(cluster: Cluster, zones: str) -> list[Node]:
    """Starts one server without a shard for each letter of `zones`."""
    nodes = cluster.start_spare_nodes(len(zones))
    for node, zone in zip(nodes, zones, strict=True):
        node.update_config({"availability-zone": zone, "host-id": node.port})
        node.execute("CONFIG", "SET", "availability-zone", zone, "host-id", node.port)
    return nodes


@pytest.fixture
def cluster(start_fault_cluster: Callable[..., Cluster]) -> Cluster:
    """Three shards. Node i of `cluster.nodes` is in zone ZONES[i % 3]."""
    cluster = start_fault_cluster(shard_count=0)
    run_program(
        "slotkv", "cluster", "create", *(n.address for n in start_hosts(cluster, ZONES * 3))
    )
    cluster.discover_shards()
    return cluster


def list_zone_nodes(cluster: Cluster, zone: str) -> list[Node]:
    return cluster.nodes[ZONES.index(zone) : 3 * len(ZONES) : len(ZONES)]


def cut_power(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.kill()
        node.discard_marker()


def start_nodes(nodes: Iterable[Node]) -> None:
    for node in nodes:
        node.start()


def cut_power_until_suspended(shard: Shard, node: Node) -> None:
    def count_suspensions() -> int:
        return sum(member.read_log().count(SUSPENSION_MESSAGE) for member in shard.nodes)

    suspension_count = count_suspensions()
    cut_power([node])
    wait_until(lambda: count_suspensions() > suspension_count, f"{node} is suspended")
    wait_for_write(shard)
    shard.wait_until_readable()


@pytest.mark.parametrize("second_role", ["primary", "replica"])
@pytest.mark.parametrize("returning_host", ["first", "second"])
def test_shard_resumes_when_one_of_two_lost_hosts_returns_with_an_old_disk(
    cluster, start_load, returning_host, second_role
):
    load = start_load(cluster)
    shard = cluster.shards[0]
    for node in shard.nodes:
        node.pause()
        node.save_disk()
        node.resume()
    first = shard.wait_for_primary()
    cut_power_until_suspended(shard, first)
    second = shard.wait_for_primary()
    if second_role == "replica":
        [second] = [node for node in shard.get_replicas() if node is not first]
    cut_power([second])
    time.sleep(1.5)
    returning, absent = (first, second) if returning_host == "first" else (second, first)

    returning.restore_disk()
    returning.discard_marker()
    returning.start()

    wait_for_write(shard)
    shard.wait_until_readable()
    absent.start()
    load.finish()


def test_shards_serve_when_a_zone_returns_after_the_next_has_stopped(cluster, start_load):
    load = start_load(cluster, transfers=False)
    first_nodes = list_zone_nodes(cluster, "c")
    for node in first_nodes:
        node.kill()

    def has_two_witnesses(shard: Shard) -> bool:
        log = shard.wait_for_primary().read_log()
        witness_lists = re.findall(r"witnesses=(\S+)", log)
        return bool(witness_lists) and "," in witness_lists[-1]

    for shard in cluster.shards:
        wait_until(partial(has_two_witnesses, shard), f"{shard} has two witnesses")
        wait_for_write(shard)
    second_nodes = list_zone_nodes(cluster, "a")
    for node in second_nodes:
        node.kill()

    start_nodes(first_nodes)

    for shard in cluster.shards:
        wait_for_write(shard)
    start_nodes(second_nodes)
    load.finish()


def test_one_recovery_ends_the_wait_after_two_crashes_beside_a_lost_zone(cluster, start_load):
    load = start_load(cluster, transfers=False)
    lost_nodes = list_zone_nodes(cluster, "c")
    cut_power(lost_nodes)
    shard = cluster.shards[0]
    crashed_nodes = [node for node in shard.nodes if node not in lost_nodes]
    for node in crashed_nodes:
        node.kill()
    start_nodes(crashed_nodes)
    wait_until(
        lambda: "no repair has discarded" in get_node_state(crashed_nodes[0])["reason"],
        "the node names the missing confirmation",
    )

    run_operation(cluster, "recover")

    wait_for_write(shard)
    start_nodes(lost_nodes)
    load.finish()


@pytest.mark.parametrize("missing", ["host", "zone"])
def test_one_recovery_completes_a_restart_of_everything(cluster, start_load, missing):
    load = start_load(cluster, transfers=False)
    missing_nodes = list_zone_nodes(cluster, "c")[: 1 if missing == "host" else None]
    cut_power(cluster.nodes)
    start_nodes(node for node in cluster.nodes if node not in missing_nodes)

    run_operation(cluster, "recover")

    for shard in cluster.shards:
        wait_for_write(shard)
    start_nodes(missing_nodes)
    load.finish()


def test_shards_leave_a_lost_zone_and_return_to_it(cluster, start_load):
    def has_zones(predicate: Callable[[str], bool]) -> bool:
        shards = get_status(cluster)["shards"]
        return all(predicate("".join(sorted(n["zone"] for n in row["nodes"]))) for row in shards)

    lost_nodes = list_zone_nodes(cluster, "c")
    run_operation(cluster, "add-spare", *(node.address for node in start_hosts(cluster, "aab")))
    for node in cluster.nodes:
        node.execute("CONFIG", "SET", "repair-delay-ms", 1000)
    load = start_load(cluster)

    cut_power(lost_nodes)
    wait_until(lambda: has_zones(lambda zones: zones in ("aab", "abb")), "no shard uses zone c", 60)
    for node in lost_nodes:
        node.wipe_disk()
        node.start()
    run_operation(cluster, "add-spare", *(node.address for node in lost_nodes))
    wait_until(lambda: has_zones(lambda zones: zones == ZONES), "each shard uses every zone", 60)

    assert_healthy(cluster)
    cluster.discover_shards()
    for node in set(cluster.nodes).difference(*(shard.nodes for shard in cluster.shards)):
        node.kill()  # A replaced node keeps the gauges of its last state.
    load.finish()


def repair_into_zone_a(cluster: Cluster) -> None:
    """Cuts the power of zone c, and waits until spares of zone a have replaced its nodes."""
    run_operation(cluster, "add-spare", *(node.address for node in start_hosts(cluster, "aaa")))
    for node in cluster.nodes:
        node.execute("CONFIG", "SET", "repair-delay-ms", 1000)
    cut_power(list_zone_nodes(cluster, "c"))
    wait_until(
        lambda: (
            all(len(row["nodes"]) == 3 for row in get_status(cluster)["shards"])
            and "c"
            not in {n["zone"] for row in get_status(cluster)["shards"] for n in row["nodes"]}
        ),
        "no shard uses zone c",
        60,
    )


def test_maintenance_refuses_to_stop_the_only_member_of_a_second_zone(cluster):
    other_node = list_zone_nodes(cluster, "b")[0]
    repair_into_zone_a(cluster)

    for subcommand in ("drain", "restart"):
        result = run_operation(cluster, subcommand, "--host", other_node.address, check=False)
        assert result.returncode != 0
        assert "is the only one outside zone 'a'" in result.stderr

    run_operation(cluster, "drain", "--host", list_zone_nodes(cluster, "a")[0].address)


def test_recovery_restarts_a_repaired_shard_that_has_lost_its_other_zone(cluster, start_proxy):
    proxy = start_proxy(cluster, "--retry-timeout-ms=20000")
    keys = [make_key(shard.get_slots()[0], "seat") for shard in cluster.shards]
    seed = list_zone_nodes(cluster, "a")[0]
    other_nodes = list_zone_nodes(cluster, "b")
    repair_into_zone_a(cluster)
    with proxy.connect() as client:
        for key in keys:
            client.execute("SET", key, "sold")

    cut_power(other_nodes)
    running_nodes = [node for node in cluster.nodes if node.is_running()]
    wait_until(
        lambda: (
            sum("in another zone" in get_node_state(node)["reason"] for node in running_nodes)
            == len(keys)
        ),
        "each shard waits for its other zone",
    )
    run_program("slotkv", "cluster", "recover", "--seed", seed.address, "--fenced")

    with proxy.connect() as client:
        assert {client.execute("SET", key, "refunded", "GET") for key in keys} == {"sold"}


def test_replace_node_restarts_a_repaired_shard_that_has_lost_its_other_zone(cluster, start_proxy):
    proxy = start_proxy(cluster, "--retry-timeout-ms=20000")
    keys = [make_key(shard.get_slots()[0], "seat") for shard in cluster.shards]
    seed = list_zone_nodes(cluster, "a")[0]
    old_nodes = list_zone_nodes(cluster, "b")
    repair_into_zone_a(cluster)
    with proxy.connect() as client:
        for key in keys:
            client.execute("SET", key, "sold")

    cut_power(old_nodes)
    new_nodes = start_hosts(cluster, "b" * len(old_nodes))
    for old_node, new_node in zip(old_nodes, new_nodes, strict=True):
        addresses = ("--old", old_node.address, "--new", new_node.address)
        run_program("slotkv", "cluster", "replace-node", "--seed", seed.address, *addresses)

    with proxy.connect() as client:
        assert {client.execute("SET", key, "refunded", "GET") for key in keys} == {"sold"}


def test_low_disks_under_the_servers_logs_refuse_only_writes_that_add_data(start_fault_cluster):
    cluster = start_fault_cluster(host_count=3, server_count=1, fault_injection=True)
    shard = cluster.shards[0]
    key = make_key(shard.get_slots()[0], "seat")
    assert cluster.execute("SET", key, "held") == "OK"

    for server in cluster.servers:
        server.set_disk_fault("disk_low")

    def is_write_refused() -> bool:
        with shard.wait_for_primary().connect() as client:
            return "min-free-disk-space" in str(client.try_execute("SET", key, "held"))

    wait_until(is_write_refused, "a write that adds data is refused")
    assert cluster.execute("GET", key) == "held"
    assert cluster.execute("DEL", key) == 1
    for server in cluster.servers:
        server.clear_disk_fault("disk_low")
    wait_for_write(shard)


def test_reads_and_deletions_continue_while_all_disks_of_a_shard_are_low(cluster, start_load):
    def set_low(node: Node, is_low: bool) -> None:
        node.execute("CONFIG", "SET", "min-free-disk-space", "1000000gb" if is_low else "64mb")
        wait_until(
            lambda: ("less free space" in str(get_node_state(node))) == is_low,
            f"{node} reports {is_low=}",
        )

    load = start_load(cluster, transfers=False)
    shard = cluster.shards[0]
    key = make_key(shard.get_slots()[0], "seat")
    first, *others = shard.nodes
    set_low(first, True)
    time.sleep(0.3)
    assert cluster.execute("SET", key, "held") == "OK"

    for node in others:
        set_low(node, True)
    with shard.wait_for_primary().connect() as client:
        wait_until(
            lambda: "min-free-disk-space" in str(client.try_execute("SET", key, "held")),
            "a write that adds data is refused",
        )
    assert cluster.execute("GET", key) == "held"
    assert cluster.execute("DEL", key) == 1

    for node in shard.nodes:
        set_low(node, False)
    wait_for_write(shard)
    load.finish(additional_errors=frozenset({"OOM"}))
