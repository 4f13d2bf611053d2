"""Changes a cluster while `slotkv-bench onsale` checks every answer."""

import re
import signal
from contextlib import contextmanager

import pytest

from harness import (
    Shard,
    assert_shard_contents,
    get_error_code,
    make_key,
    make_redirect,
    make_strings,
    run_program,
    wait_until,
    write_strings,
)
from harness.operations import (
    assert_healthy,
    get_node_state,
    get_shard_values,
    get_status,
    interrupt_operation,
    run_operation,
    run_restart,
)
from harness.transfers import set_slot_migrating, wait_until_transfers_released

ONSALE_FLAGS = ["--rate", 3000, "--keys", 20000, "--threads", 1, "--warmup", 0, "--duration", 240]


def wait_for_transactions(cluster):
    def count_transactions():
        infos = (node.get_info("commandstats") for node in cluster.nodes if node.is_running())
        return sum(int(re.search(r"\d+", info.get("cmdstat_exec", "0"))[0]) for info in infos)

    initial_count = count_transactions()
    wait_until(lambda: count_transactions() > initial_count + 50, "the on-sale runs transactions")


@pytest.fixture
def run_onsale(start_onsale):
    """A context manager that runs the checked load before, during and after its block."""

    @contextmanager
    def run(cluster, *flags):
        onsale = start_onsale(cluster, *ONSALE_FLAGS, *flags)
        onsale.wait_until_started()
        yield
        wait_for_transactions(cluster)
        onsale.process.send_signal(signal.SIGINT)
        report = onsale.wait_for_report()
        assert (report["audit_complete"], report["violation_count"]) == (True, 0)
        assert_healthy(cluster)

    return run


def wait_for_redirects(nodes, key, owner):
    def is_redirected(node):
        with node.connect() as client:
            return client.try_execute("GET", key) == make_redirect(key, owner.wait_for_primary())

    wait_until(lambda: all(map(is_redirected, nodes)), f"{nodes} redirect to {owner}")


def has_slots(node):
    return get_node_state(node)["owned_slots"] != ""


def is_configured(node):
    return get_node_state(node)["role"] != "unconfigured"


@pytest.mark.sanitize
def test_interrupted_add_shard_and_rebalance_finish_when_run_again(cluster, run_onsale):
    new_nodes = cluster.start_spare_nodes(3)
    addresses = [node.address for node in new_nodes]
    with run_onsale(cluster):
        interrupt_operation(
            cluster, "add-shard", *addresses, condition=lambda: is_configured(new_nodes[0])
        )
        run_operation(cluster, "add-shard", *addresses)
        assert "Plan: move 5461 slots" in run_operation(cluster, "rebalance", "--dry-run").stdout
        assert get_shard_values(cluster, "slot_count") == [8192, 8192, 0]

        interrupt_operation(cluster, "rebalance", condition=lambda: has_slots(new_nodes[0]))
        assert_healthy(cluster)
        run_operation(cluster, "rebalance")
        assert sorted(get_shard_values(cluster, "slot_count")) == [5461, 5461, 5462]


def test_interrupted_remove_shard_finishes_when_run_again(start_cluster, run_onsale):
    cluster = start_cluster(3)
    removed_nodes = cluster.shards[0].nodes
    address = removed_nodes[0].address
    with run_onsale(cluster):
        interrupt_operation(
            cluster,
            "remove-shard",
            address,
            condition=lambda: get_node_state(removed_nodes[0])["owned_slots"] != "0-5460",
        )
        assert_healthy(cluster)
        for _ in range(2):
            assert "is removed" in run_operation(cluster, "remove-shard", address).stdout
        for node in removed_nodes:
            node.terminate()
        assert get_shard_values(cluster, "slot_count") == [8192, 8192]

    for node in removed_nodes:
        node.start()
    cluster.shards[0].wait_for_primary()
    assert address not in cluster.shards[1].nodes[0].execute("CLUSTER", "NODES")


def test_last_shard_cannot_be_removed(start_cluster):
    cluster = start_cluster(1)
    result = run_operation(cluster, "remove-shard", cluster.nodes[0].address, check=False)
    assert "is the only shard" in result.stderr


@pytest.mark.parametrize("killed_shard_index", [0, 1], ids=["source", "target"])
def test_drain_continues_after_a_primary_is_killed(cluster, run_onsale, killed_shard_index):
    source_node = cluster.shards[0].get_replicas()[0]
    killed_node = cluster.shards[killed_shard_index].wait_for_primary()

    def kill_primary_after_first_job():
        if killed_node.is_running() and get_node_state(source_node)["owned_slots"] != "0-8191":
            killed_node.kill()

    with run_onsale(cluster):
        interrupt_operation(
            cluster, "remove-shard", source_node.address, condition=kill_primary_after_first_job
        )
        killed_node.start()
        wait_for_redirects(cluster.shards[0].nodes, make_key(0), cluster.shards[1])
        cluster.shards[1].wait_until_replicated()
        assert get_shard_values(cluster, "slots") == ["0-16383"]


def test_rebalance_by_load_spreads_a_hot_event(cluster, run_onsale):
    with run_onsale(cluster, "--slots", "0-99"):
        run_operation(cluster, "rebalance", "--by", "load", "--sample-seconds", 1)
        moved_slots = set(range(8192)) - set(cluster.shards[0].get_slots())
        assert set() < moved_slots < set(range(100))


def test_rebalance_by_memory_keeps_groups_together(cluster):
    values = make_strings(400, [10, 11, 20, 21], value_size=1000)
    with cluster.shards[0].wait_for_primary().connect() as client:
        write_strings(client, values)

    groups = ["--keep-together", "10,20", "--keep-together", "11,21"]
    run_operation(cluster, "rebalance", "--by", "memory", *groups)
    assert get_shard_values(cluster, "key_count") == [200, 200]
    assert get_shard_values(cluster, "slots")[1] in ("10,20,8192-16383", "11,21,8192-16383")
    assert "move 0 slots" in run_operation(cluster, "rebalance", "--by", "memory", *groups).stdout


@pytest.mark.parametrize("is_old_node_dead", [False, True], ids=["running", "dead"])
def test_interrupted_replace_node_finishes_when_run_again(cluster, run_onsale, is_old_node_dead):
    old_node = cluster.shards[0].wait_for_primary()
    other_nodes = cluster.shards[0].get_replicas()
    [new_node] = cluster.start_spare_nodes(1)
    arguments = ["--old", old_node.address, "--new", new_node.address]
    with run_onsale(cluster):
        if is_old_node_dead:
            old_node.kill()
        interrupt_operation(
            cluster, "replace-node", *arguments, condition=lambda: is_configured(new_node)
        )
        for _ in range(2):
            run_operation(cluster, "replace-node", *arguments)
        if not is_old_node_dead:
            old_node.terminate()
        addresses = {node["address"] for node in get_shard_values(cluster, "nodes")[0]}
        assert addresses == {node.address for node in [*other_nodes, new_node]}
        # The final audit then reads from the new node.
        run_operation(cluster, "failover", "--to", new_node.address)


def test_failover_moves_leadership_to_each_node(cluster, run_onsale):
    shard = cluster.shards[0]
    with run_onsale(cluster):
        for node in shard.nodes:
            run_operation(cluster, "failover", "--to", node.get_id()[:8])
            assert get_node_state(node)["role"] == "primary"
            wait_for_transactions(cluster)
        run_operation(cluster, "failover", "--from", shard.nodes[-1].address)
        assert shard.wait_for_primary() is not shard.nodes[-1]


def test_rolling_restart_loses_nothing(cluster, run_onsale):
    with run_onsale(cluster):
        for node in cluster.nodes:
            node.terminate()
            node.start()
            cluster.wait_until_replicated()
            assert_healthy(cluster)


def test_restart_command_loses_nothing_and_leaves_primaries_even(start_cluster, run_onsale):
    cluster = start_cluster(3, {"primary-balance-delay-ms": 100})
    with run_onsale(cluster):
        assert "Restarted 9 nodes" in run_restart(cluster).stdout
    assert [host["primary_count"] for host in get_status(cluster)["hosts"]] == [1, 1, 1]


def test_recover_restores_a_shard_that_lost_two_disks(cluster, run_onsale):
    shard = cluster.shards[1]
    survivor = shard.wait_for_primary()  # It holds every acknowledged write.
    replicas = shard.get_replicas()
    with run_onsale(cluster):
        for node in replicas:
            node.kill()
            node.wipe_disk()
        wait_until(lambda: not get_node_state(survivor)["has_primary"], "the quorum is lost")
        for node in replicas:
            node.start()
        run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address)


def test_recover_and_replace_restore_a_shard_that_lost_two_machines(start_cluster):
    cluster = start_cluster(1)
    survivor = cluster.shards[0].wait_for_primary()
    lost_nodes = cluster.shards[0].get_replicas()
    cluster.execute("SET", "seat", "sold")
    for node in lost_nodes:
        node.kill()
    wait_until(lambda: not get_node_state(survivor)["has_primary"], "the quorum is lost")

    run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address)
    client = survivor.connect()
    assert client.execute("GET", "seat") == "sold"
    for command in ("DEL seat", "FLUSHALL", "IMPORT BEGIN job SLOTSRANGE 0 0"):
        assert get_error_code(client.try_execute(*command.split())) == "NOREPLICAS"

    for old_node, new_node in zip(lost_nodes, cluster.start_spare_nodes(2), strict=True):
        run_operation(
            cluster, "replace-node", "--shard", survivor.address, "--new", new_node.address
        )
        assert old_node.address not in survivor.execute("CLUSTER", "NODES")
        assert client.execute("SET", "seat", "sold", "GET") == "sold"
    assert_healthy(cluster)
    assert_shard_contents(Shard(cluster.nodes), {"seat": "sold"})


def test_repairs_do_not_discard_a_running_member_that_does_not_answer(cluster):
    key = make_key(16383)
    cluster.execute("SET", key, "sold")
    shard = cluster.shards[1]
    survivor, replicas = shard.wait_for_primary(), shard.get_replicas()
    spare_addresses = [node.address for node in cluster.start_spare_nodes(3)]
    for node in replicas:
        node.pause()
    wait_until(lambda: not get_node_state(survivor)["has_primary"], "the quorum is lost")

    recover = run_program("slotkv", "shard", "recover", "--node", survivor.address, check=False)
    survivor.pause()
    recreate = run_program(
        *("slotkv", "shard", "recreate", "--seed", cluster.nodes[0].address, "--accept-data-loss"),
        *("--shard", survivor.address, *spare_addresses),
        check=False,
    )

    assert "may hold acknowledged writes" in recover.stderr
    assert "may hold acknowledged writes" in recreate.stderr
    for node in shard.nodes:
        node.resume()
    assert_healthy(cluster)
    assert_shard_contents(shard, {key: "sold"})


def test_recover_is_refused_while_the_shard_has_a_primary(shard):
    primary = shard.wait_for_primary()
    term = get_node_state(primary)["term"]
    for node in shard.nodes:
        output = run_program("slotkv", "shard", "recover", "--node", node.address).stdout
        assert "needs no recovery" in output
    assert get_node_state(primary)["term"] == term


def test_recreate_gives_the_slots_of_a_lost_shard_to_an_empty_one(cluster):
    kept_key, lost_key = make_key(0), make_key(16383)
    for key in (kept_key, lost_key):
        cluster.execute("SET", key, "value")
    nodes = cluster.shards[1].nodes
    arguments = ["shard", "recreate", "--seed", cluster.nodes[0].address, "--accept-data-loss"]
    arguments += ["--fenced", "--shard", nodes[0].execute("CLUSTER", "MYSHARDID")]
    arguments += [node.address for node in nodes]
    assert "is still a member" in run_program("slotkv", *arguments, check=False).stderr

    for node in nodes:
        node.kill()
    for node in nodes:
        node.wipe_disk()
        node.start()
    for _ in range(2):
        run_program("slotkv", *arguments)
    assert get_shard_values(cluster, "slots") == ["0-8191", "8192-16383"]
    assert [cluster.execute("SET", key, "new", "GET") for key in (kept_key, lost_key)] == [
        "value",
        None,
    ]


@pytest.mark.parametrize("lost_shard_index", [0, 1], ids=["source", "target"])
def test_recreate_ends_an_undecided_migration(cluster, lost_shard_index):
    key = make_key(0)
    cluster.execute("SET", key, "sold")
    set_slot_migrating(*cluster.shards, 0)
    lost_nodes = cluster.shards[lost_shard_index].nodes
    spare_addresses = [node.address for node in cluster.start_spare_nodes(3)]
    for node in lost_nodes:
        node.kill()

    run_program(
        *("slotkv", "shard", "recreate", "--seed", cluster.get_seed().address),
        *("--accept-data-loss", "--fenced", "--shard", lost_nodes[0].address, *spare_addresses),
    )

    wait_until_transfers_released(cluster)
    assert_healthy(cluster)
    assert cluster.execute("SET", key, "new", "GET") == "sold"


def test_recreated_shard_that_returns_redirects_to_its_substitute(cluster):
    lost_nodes = cluster.shards[1].nodes
    substitute = Shard(cluster.start_spare_nodes(3))
    for node in lost_nodes:
        node.kill()
    run_program(
        *("slotkv", "shard", "recreate", "--seed", cluster.nodes[0].address, "--accept-data-loss"),
        *(
            "--fenced",
            "--shard",
            lost_nodes[0].address,
            *(node.address for node in substitute.nodes),
        ),
    )

    for node in lost_nodes:
        node.start()
    wait_for_redirects(lost_nodes, make_key(16383), substitute)
    assert_healthy(cluster)
