"""The CLUSTER subcommands that describe the topology, and CLUSTERSCAN."""

import pytest

from harness import (
    ReplyError,
    convert_to_dict,
    make_key,
    make_strings,
    wait_until,
    write_strings,
)
from harness.operations import get_node_state, run_operation
from harness.transfers import migrate_slots, set_slot_migrating

pytestmark = pytest.mark.sanitize


def get_own_line(node):
    return next(line for line in node.execute("CLUSTER", "NODES").splitlines() if "myself" in line)


def list_members(shard):
    return [shard.wait_for_primary(), *shard.get_replicas()]


def scan_cluster(cluster, *options, cursor="0"):
    keys = []
    while True:
        cursor, page = cluster.execute("CLUSTERSCAN", cursor, *options)
        keys += page
        if cursor == "0":
            return keys


def test_every_node_reports_the_same_topology(cluster):
    expected_slots = [
        [first, first + 8191, *(["127.0.0.1", node.port, node.get_id(), []] for node in members)]
        for first, members in zip((0, 8192), map(list_members, cluster.shards), strict=True)
    ]
    for node in cluster.nodes:
        assert node.execute("CLUSTER", "SLOTS") == expected_slots
        info = set(node.execute("CLUSTER", "INFO").split())
        assert {"cluster_state:ok", "cluster_known_nodes:6", "cluster_size:2"} <= info

    primary, replica, _ = list_members(cluster.shards[0])
    term = get_node_state(primary)["term"]
    assert get_own_line(primary) == (
        f"{primary.get_id()} {primary.address}@{primary.peer_port} myself,master - "
        f"0 0 {term} connected 0-8191"
    )
    assert replica.execute("CLUSTER", "REPLICAS", primary.get_id())[0] == (
        f"{replica.get_id()} {replica.address}@{replica.peer_port} myself,slave "
        f"{primary.get_id()} 0 0 {term} connected"
    )
    shards = {row["id"]: row for row in map(convert_to_dict, primary.execute("CLUSTER", "SHARDS"))}
    own_shard = shards[primary.execute("CLUSTER", "MYSHARDID")]
    assert own_shard["slots"] == [0, 8191]
    assert convert_to_dict(own_shard["nodes"][1]) == {
        "id": replica.get_id(),
        "port": replica.port,
        "ip": "127.0.0.1",
        "endpoint": "127.0.0.1",
        "role": "replica",
        "replication-offset": 0,
        "health": "online",
    }


def test_unconfigured_node_reports_only_itself(start_cluster):
    [node] = start_cluster(0).start_spare_nodes(1)
    assert node.execute("CLUSTER", "NODES") == (
        f"{node.get_id()} {node.address}@{node.peer_port} myself,master - 0 0 0 connected\n"
    )
    assert node.execute("CLUSTER", "SLOTS") == []
    assert node.execute("CLUSTER", "INFO").startswith("cluster_state:fail\r\n")
    assert node.execute("CLUSTER", "KEYSLOT", "{foo}bar") == 12182


def test_slots_reply_omits_a_replica_while_it_is_down(cluster):
    observer = cluster.shards[1].nodes[0]
    primary, stopped, running = list_members(cluster.shards[0])

    def list_ports():
        return [node[1] for node in observer.execute("CLUSTER", "SLOTS")[0][2:]]

    stopped.kill()
    wait_until(lambda: list_ports() == [primary.port, running.port], "the replica is omitted")
    assert f"@{stopped.peer_port} slave,fail " in observer.execute("CLUSTER", "NODES")
    stopped.start()
    wait_until(lambda: stopped.port in list_ports(), "the replica is listed")


def test_nodes_reply_shows_moving_slots(cluster):
    set_slot_migrating(*cluster.shards, 7)
    source, target = (shard.wait_for_primary() for shard in cluster.shards)
    assert get_own_line(source).endswith(f" 0-8191 [7->-{target.get_id()}]")
    assert get_own_line(target).endswith(f" 8192-16383 [7-<-{source.get_id()}]")


def test_invalid_and_unsupported_requests_name_their_cause(shard):
    primary, replica, _ = list_members(shard)
    replica_id = replica.get_id()
    with primary.connect() as client:
        for command, expected_text in [
            (f"CLUSTER MEET 127.0.0.1 {replica.port}", "slotkv cluster create"),
            (f"CLUSTER REPLICATE {replica_id}", "slotkv cluster replace-node"),
            (f"MIGRATE 127.0.0.1 {replica.port} key 0 1000", "CLUSTER MIGRATESLOTS"),
            ("CLUSTER FAILOVER", "You should send CLUSTER FAILOVER to a replica"),
            ("CLUSTER FAILOVER TAKEOVER", "slotkv shard recover"),
            ("CLUSTER REPLICAS abc", "Unknown node abc"),
            (f"CLUSTER REPLICAS {replica_id}", "The specified node is not a master"),
            ("CLUSTER BOOTSTRAP text", "the cluster map is malformed"),
            (f"CLUSTER ADDLEARNER {replica_id} {replica.address} 70000", "invalid peer port"),
            ("CLUSTER RETIRESHARD", "still owns 16384 slots"),
            ("CLUSTER SLOT-STATS SLOTSRANGE 5 1", "Start slot number 5 is greater"),
            ("CLUSTER SLOT-STATS ORDERBY size", "Unrecognized sort metric"),
            ("CLUSTER SLOT-STATS ORDERBY key-count LIMIT 0", "Limit has to lie in between"),
            ("CLUSTERSCAN 5", "Invalid cursor"),
            ("CLUSTERSCAN 0-{06S}-x", "Invalid cursor"),
            ("CLUSTERSCAN 0-{06S}-0 SLOT 7", "Cursor slot mismatch"),
        ]:
            with pytest.raises(ReplyError, match=f"^ERR .*{expected_text}"):
                client.execute(*command.split())


def test_slot_stats_count_keys_and_accesses(cluster):
    with cluster.shards[0].wait_for_primary().connect() as client:

        def query_stats(*arguments):
            rows = client.execute("CLUSTER", "SLOT-STATS", *arguments)
            return {slot: convert_to_dict(metrics) for slot, metrics in rows}

        write_strings(client, make_strings(3, [8191]) | make_strings(1, [5], value_size=100_000))
        client.execute("MGET", make_key(8191, "a"), make_key(8191, "b"))

        stats = query_stats("SLOTSRANGE", 8191, 9000)
        assert stats[8191].pop("memory-bytes") > 0
        for sampled_metric in ("cpu-usec", "network-bytes-in", "network-bytes-out"):
            assert stats[8191].pop(sampled_metric) >= 0
        assert stats == {8191: {"key-count": 3, "read-count": 2, "write-count": 3}}
        assert list(query_stats("ORDERBY", "key-count", "LIMIT", 3)) == [8191, 5, 0]
        assert list(query_stats("ORDERBY", "memory-bytes", "ASC"))[-2:] == [8191, 5]


def test_clusterscan_returns_each_matching_key_once(cluster):
    values = make_strings(200, [0, 1, 8191, 8192, 16383]) | {"{event}:1": "a", "{event}:2": "b"}
    for item in values.items():
        cluster.execute("SET", *item)
    cluster.execute("HSET", "cart", "seat", "1")

    assert all(node.execute("CLUSTERSCAN", 0) == ["0-{06S}-0", []] for node in cluster.nodes)
    assert sorted(scan_cluster(cluster)) == sorted([*values, "cart"])
    assert scan_cluster(cluster, "TYPE", "hash") == ["cart"]
    assert scan_cluster(cluster, "MATCH", "slot", "COUNT", 1000) == []
    assert sorted(scan_cluster(cluster, "MATCH", "{event}*")) == ["{event}:1", "{event}:2"]
    assert len(scan_cluster(cluster, "SLOT", 8191)) == 40


@pytest.mark.parametrize("change", ["migration", "failover"])
def test_clusterscan_misses_no_key_when_its_slot_changes_node(cluster, change):
    values = make_strings(2000, [3, 4])
    primary = cluster.shards[0].wait_for_primary()
    with primary.connect() as client:
        write_strings(client, values)
    cursor, keys = cluster.execute("CLUSTERSCAN", "0-{06S}-0", "COUNT", 500)
    assert 0 < len(keys) < 1000

    if change == "migration":
        migrate_slots(*cluster.shards, range(3, 4))
    else:
        run_operation(cluster, "failover", "--from", primary.address)
    assert set(keys + scan_cluster(cluster, "COUNT", 100, cursor=cursor)) == set(values)
