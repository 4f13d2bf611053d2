"""Availability zones: what clients see, and how the `slotkv` commands place nodes."""

from checker.resp import convert_to_dict
from harness import run_program, wait_until
from harness.operations import assert_healthy, get_status, run_operation


def start_nodes(cluster, zones):
    nodes = cluster.start_spare_nodes(len(zones))
    for node, zone in zip(nodes, zones, strict=True):
        node.update_config({"availability-zone": zone})
        node.execute("CONFIG", "SET", "availability-zone", zone)
    return nodes


def list_shard_zones(cluster):
    shards = get_status(cluster)["shards"]
    return ["".join(sorted(node["zone"] for node in shard["nodes"])) for shard in shards]


def test_clients_see_the_zones_of_a_local_cluster(start_cluster):
    cluster = start_cluster(1)
    node = cluster.nodes[0]
    assert "availability_zone:\r\n" in node.execute("INFO", "server")
    assert "availability_zone" not in node.execute("HELLO")
    assert [member[3] for member in node.execute("CLUSTER", "SLOTS")[0][2:]] == [[], [], []]

    for member in cluster.nodes:
        member.terminate()
    cluster.run_local_start("--zones", 3)
    assert node.get_info("server")["availability_zone"] == "zone-0"
    assert node.execute("HELLO")[-2:] == ["availability_zone", "zone-0"]
    expected = [["availability-zone", f"zone-{index}"] for index in range(3)]

    def list_member_zones() -> list[list[str]]:
        return sorted(member[3] for member in node.execute("CLUSTER", "SLOTS")[0][2:])

    # The primary publishes a member's stored zone until that member has reported its new one.
    wait_until(lambda: list_member_zones() == expected, "CLUSTER SLOTS has the new zones")
    members = convert_to_dict(node.execute("CLUSTER", "SHARDS")[0])["nodes"]
    assert sorted(member[-2:] for member in members) == expected


def test_uneven_zones_give_only_shards_that_survive_the_loss_of_one(start_cluster):
    cluster = start_cluster(0)
    nodes = start_nodes(cluster, "bbccaaaaa")
    addresses = [node.address for node in nodes]
    assert "3 nodes become spares" in run_program("slotkv", "cluster", "create", *addresses).stderr
    run_program("slotkv", "cluster", "create", *addresses)
    assert list_shard_zones(cluster) == ["abc", "abc"]
    assert get_status(cluster)["spare_count"] == 3
    assert "Restarted 9 nodes" in run_operation(cluster, "restart", "--client-timeout", 0).stdout
    assert get_status(cluster)["spare_count"] == 3
    new_addresses = [node.address for node in start_nodes(cluster, "aab")]
    for arguments in (
        ["add-shard", *new_addresses],
        ["replace-node", "--old", addresses[0], "--new", new_addresses[0]],
    ):
        result = run_operation(cluster, *arguments, check=False)
        assert (result.returncode, "--allow-unsafe-placement" in result.stderr) == (1, True)

    for node in nodes[4:]:
        node.kill()
    for key in ("a", "b"):  # One key of each shard.
        assert cluster.execute("SET", key, "value") == "OK"
    status = get_status(cluster)
    assert (status["stopped_shard_count"], status["degraded_shard_count"]) == (0, 2)


def test_fix_placement_repairs_two_shards_with_one_free_node(cluster):
    for key in ("a", "b"):
        cluster.execute("SET", key, "value")
    for shard, zones in zip(cluster.shards, ("baa", "bcc"), strict=True):
        for node, zone in zip(shard.nodes, zones, strict=True):
            node.update_config({"availability-zone": zone, "host-id": node.port})
            node.execute("CONFIG", "SET", "availability-zone", zone, "host-id", node.port)
    wait_until(lambda: list_shard_zones(cluster) == ["aab", "bcc"], "the map has the zones")
    result = run_operation(cluster, "check", check=False)
    assert (result.returncode, "it stops if zone a fails" in result.stdout) == (1, True)
    run_operation(cluster, "check", "--allow-unsafe-placement", "--timeout", 30)
    assert "free_node_count=0" in run_operation(cluster, "fix-placement", check=False).stderr

    [free_node] = start_nodes(cluster, "a")
    run_operation(cluster, "fix-placement", "--dry-run", free_node.address)
    assert list_shard_zones(cluster) == ["aab", "bcc"]
    run_operation(cluster, "add-spare", free_node.address)
    run_operation(cluster, "fix-placement")
    assert get_status(cluster)["spare_count"] == 1
    assert_healthy(cluster)
    assert list_shard_zones(cluster) == ["abc", "abc"]
    assert [cluster.execute("GET", key) for key in ("a", "b")] == ["value", "value"]
