"""`slotkv config`, the primary zone, and a proxy as the seed of `slotkv`."""

import subprocess

import pytest

from harness import Cluster, run_program, wait_until
from harness.node import Node
from harness.operations import assert_healthy, get_status, run_operation


def run_config(
    cluster: Cluster, verb: str, *arguments: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    seed = cluster.get_seed().address
    return run_program("slotkv", "config", verb, "--seed", seed, *arguments, check=check)


def get_values(nodes: list[Node], name: str) -> set[str]:
    return {node.execute("CONFIG", "GET", name)[1] for node in nodes}


def wait_for_value(nodes: list[Node], name: str, value: str) -> None:
    wait_until(lambda: get_values(nodes, name) == {value}, f"all nodes have {name}={value}")


@pytest.mark.sanitize
def test_settings_reach_all_nodes_and_survive_restarts(start_cluster):
    cluster = start_cluster(2, {"maxclients": 500})
    spare, *new_nodes = cluster.start_spare_nodes(4)
    members = [node for shard in cluster.shards for node in shard.nodes]
    run_operation(cluster, "add-spare", spare.address)
    stopped_node = cluster.shards[1].get_replicas()[0]
    stopped_node.kill()

    run_config(cluster, "set", "MAXCLIENTS", 700, "slowlog-log-slower-than", -1)

    stopped_node.start()
    run_operation(cluster, "add-shard", *(node.address for node in new_nodes))
    nodes = [*members, spare, *new_nodes]
    wait_for_value(nodes, "maxclients", "700")
    for node in nodes:
        node.terminate()
    for node in nodes:
        node.start()
    assert_healthy(cluster)
    wait_for_value(nodes, "maxclients", "700")
    rows = [line.split() for line in run_config(cluster, "get").stdout.splitlines()]
    assert ["maxclients", "700", "cluster"] in rows
    assert ["slowlog-log-slower-than", "-1", "cluster"] in rows

    run_config(cluster, "unset", "maxclients")
    wait_for_value(nodes, "maxclients", "500")


def test_check_reports_differences(start_cluster):
    cluster = start_cluster(1)
    node = cluster.nodes[1]
    node.execute("CONFIG", "SET", "notify-keyspace-events", "Ex")
    assert_healthy(cluster)
    output = run_operation(cluster, "check", "--timeout", 60).stdout
    assert "notify-keyspace-events differs" in output
    assert f"xE on {node.address}" in output

    run_config(cluster, "set", "notify-keyspace-events", "")
    wait_for_value(cluster.nodes, "notify-keyspace-events", "")
    node.execute("CONFIG", "SET", "notify-keyspace-events", "Ex")
    result = run_operation(cluster, "check", "--timeout", 0, check=False)
    assert result.returncode == 1
    assert 'the cluster setting notify-keyspace-events is ""' in result.stdout

    run_config(cluster, "set", "notify-keyspace-events", "")
    assert_healthy(cluster)


def test_invalid_change_is_refused_entirely(start_cluster):
    cluster = start_cluster(1, {"slowlog-log-slower-than": 0})
    cluster.nodes[2].execute("CONFIG", "SET", "import-budget", "10mb")
    assert_healthy(cluster)
    for arguments, expected_error in (
        (["timeout", "soon"], "is not an integer"),
        (["timeout"], "argument count is odd"),
        (["maxclients", 8], "given twice"),
        (["host-id", "a"], "specific to each node"),
        (["durability", "replicated"], "only at startup"),
        (["maxmemory", "8mb"], "must be less than maxmemory"),
        (["primary-zone", "absent"], "no member has availability-zone"),
        (["requirepass", "s3cr3t"], "unknown setting"),
        (["password-file", "s3cr3t"], "only at startup"),
    ):
        result = run_config(cluster, "set", "maxclients", 7, *arguments, check=False)
        assert result.returncode == 1
        assert expected_error in result.stderr
        assert "s3cr3t" not in result.stderr
    for node in cluster.nodes:
        assert node.execute("CLUSTER", "GETCONFIG") == []
        assert "s3cr3t" not in str(node.execute("SLOWLOG", "GET", -1))
    with cluster.nodes[0].connect() as client:
        assert "slotkv config set" in str(client.try_execute("CONFIG", "SET", "primary-zone", "a"))


def test_change_is_refused_while_a_shard_is_down(cluster):
    for node in cluster.shards[1].nodes:
        node.kill()
    result = run_config(cluster, "set", "--timeout", 0, "maxclients", 7, check=False)
    assert "no setting was changed" in result.stderr
    assert cluster.get_seed().execute("CLUSTER", "GETCONFIG") == []


def test_nodes_that_ignore_the_settings_can_unset_one_that_blocks_clients(start_cluster):
    cluster = start_cluster(1)
    cluster.shards[0].wait_for_primary().execute("CLUSTER", "SETCONFIG", "max-output-memory", "1kb")
    wait_for_value(cluster.nodes, "max-output-memory", "1024")
    for node in cluster.nodes:
        node.terminate()
        node.update_config({"ignore-cluster-settings": "yes"})
    for node in cluster.nodes:
        node.start()
    run_config(cluster, "unset", "max-output-memory")
    assert_healthy(cluster)


def test_primaries_return_to_their_zone_after_a_drain(start_cluster):
    cluster = start_cluster(3, {"balance-primaries": "yes", "primary-balance-delay-ms": 200})
    for index, agent in enumerate(cluster.agents):
        for node in agent.nodes:
            node.execute("CONFIG", "SET", "availability-zone", f"zone-{index}")

    def list_zones(role: str) -> set[str]:
        shards = get_status(cluster)["shards"]
        return {node["zone"] for shard in shards for node in shard["nodes"] if node["role"] == role}

    wait_until(
        lambda: run_config(cluster, "set", "primary-zone", "zone-1", check=False).returncode == 0,
        "the map has the zone",
    )
    wait_until(lambda: list_zones("primary") == {"zone-1"}, "all primaries are in the zone")
    host = cluster.agents[1].nodes[0].address
    run_operation(cluster, "drain", "--host", host)
    assert "zone-1" not in list_zones("primary")
    run_operation(cluster, "undrain", "--host", host)
    wait_until(lambda: list_zones("primary") == {"zone-1"}, "all primaries have returned")


def test_proxy_is_a_seed(start_cluster, start_proxy, start_reference, tmp_path):
    cluster = start_cluster(2)
    proxy = start_proxy(cluster)
    source = start_reference("valkey")
    source.execute_script("SET seat sold")
    run_program("slotkv", "import", "--from", f"127.0.0.1:{source.port}", "--to", proxy.address)
    assert cluster.execute("GET", "seat") == "sold"
    run_program("slotkv", "config", "set", "--seed", proxy.address, "maxclients", 700)
    wait_for_value(cluster.nodes, "maxclients", "700")
    run_program("slotkv", "backup", "--seed", proxy.address, "--dir", tmp_path / "backup")

    # The proxy names the nodes even if none of them serves.
    for node in cluster.nodes[:-1]:
        node.kill()
    status = run_program("slotkv", "cluster", "status", "--seed", proxy.address, check=False)
    assert cluster.nodes[-1].address in status.stdout
    cluster.nodes[-1].kill()
    status = run_program("slotkv", "cluster", "status", "--seed", proxy.address, check=False)
    assert "is a proxy, and none of its 6 nodes answers" in status.stderr
