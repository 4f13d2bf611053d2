"""A cluster of an earlier format version is upgraded node by node while it serves."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from faults.conftest import LOG_SETTINGS
from harness import (
    Cluster,
    Node,
    Shard,
    convert_to_dict,
    get_error_code,
    make_key,
    run_program,
    wait_until,
)
from harness.operations import assert_healthy, get_node_state, run_restart, start_command
from harness.programs import find_release_directory, get_program
from harness.transfers import (
    get_migration_states,
    migrate_slots,
    set_slot_migrating,
    start_migration,
    wait_for_migrations,
)

LATEST_VERSION = 3


@pytest.fixture(params=[1, 2], ids="version{}".format)
def old_version(request):
    return request.param


@pytest.fixture
def old_cluster(start_cluster, old_version):
    """Two shards of `old_version`, without agents."""
    return start_cluster(
        2,
        LOG_SETTINGS,
        program_directory=find_release_directory(old_version),
        host_count=None if old_version == 1 else 0,
    )


def get_shard_version(node):
    return convert_to_dict(node.execute("CLUSTER", "NODESTATE")).get("shard_format_version", 1)


def upgrade_node(shard: Shard, node: Node) -> None:
    node.terminate()
    node.program = get_program("slotkv-server")
    node.start()
    shard.wait_until_replicated()


def make_primary(shard: Shard, node: Node) -> None:
    def request_failover() -> bool:
        if shard.wait_for_primary() is not node:
            node.execute("CLUSTER", "FAILOVER")
        return shard.wait_for_primary() is node

    wait_until(request_failover, f"{node} is the primary")


def wait_for_shard_version(shard: Shard) -> None:
    wait_until(
        lambda: set(map(get_shard_version, shard.nodes)) == {LATEST_VERSION},
        f"version {LATEST_VERSION} is enabled",
    )


@pytest.mark.parametrize("order", ["by_host", "by_shard"])
def test_rolling_upgrade_under_load_and_transfers(
    old_cluster, old_version, start_load, choose_size, order
):
    load = start_load(old_cluster)
    steps = [(index, shard) for shard in old_cluster.shards for index in range(3)]
    if order == "by_host":
        steps.sort(key=lambda step: step[0])

    for index, shard in steps:
        assert get_shard_version(shard.nodes[0]) == old_version
        upgrade_node(shard, shard.nodes[index])
        # A mixed shard serves under a primary of either version.
        for primary in (shard.nodes[2], shard.nodes[0]):
            make_primary(shard, primary)
            time.sleep(choose_size(short=0.5, full=3))
    for shard in old_cluster.shards:
        wait_for_shard_version(shard)

    totals = load.finish().onsale_totals
    assert totals["failed_operations"] == 0
    run_program("slotkv", "cluster", "check", "--seed", old_cluster.get_seed().address)


def install_program(program, directory):
    """Replaces the file as a package manager does, while the old one runs."""
    shutil.copy(program, directory / "new")
    (directory / "new").rename(directory / program.name)


def test_cluster_restart_upgrades_agents_and_nodes_behind_proxies(
    start_cluster, start_proxy, start_load, tmp_path
):
    directory = shutil.copytree(find_release_directory(2), tmp_path / "bin")
    cluster = start_cluster(2, LOG_SETTINGS, program_directory=directory, host_count=3)
    proxies = [start_proxy(cluster, program=directory / "slotkv-proxy") for _ in range(2)]
    load = start_load(cluster, proxies=proxies)
    seed = cluster.get_seed().address

    for name in ("slotkv-server", "slotkv-agent", "slotkv-proxy", "slotkv"):
        install_program(get_program(name), directory)
    run_restart(cluster)
    for shard in cluster.shards:
        wait_for_shard_version(shard)
    proxies[0].terminate()
    proxies[0].start()
    for proxy in proxies:
        with proxy.connect() as client:
            assert client.execute("SET", f"seat:{proxy.port}", "sold") == "OK"

    assert load.finish().onsale_totals["failed_operations"] == 0
    run_program("slotkv", "cluster", "check", "--seed", seed, "--timeout", 60)


@pytest.mark.parametrize("old_version", [2])
def test_new_proxy_serves_old_and_mixed_shards(old_cluster, start_proxy):
    keys = [make_key(shard.get_slots()[0], "seat") for shard in old_cluster.shards]
    shard = old_cluster.shards[0]
    with start_proxy(old_cluster, "--retry-timeout-ms=20000").connect() as client:
        digest = client.execute("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")
        for node in shard.nodes[:2]:
            assert [client.execute("EVALSHA", digest, 1, key) for key in keys] == [1, 1]
            assert client.execute_pipeline([["DBSIZE"], ["FLUSHALL"]]) == [2, "OK"]
            upgrade_node(shard, node)
            make_primary(shard, node)
            assert client.execute("DBSIZE") == 0


def test_old_replica_applies_bitmap_and_hyperloglog_writes(start_cluster):
    [shard] = start_cluster(1, LOG_SETTINGS, program_directory=find_release_directory(1)).shards
    new_node, old_node = shard.nodes[:2]
    upgrade_node(shard, new_node)
    make_primary(shard, new_node)
    with new_node.connect() as client:
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 16383)
        for sequence in range(1, 20):
            client.execute("IMPORT", "APPLY", "job", "source", sequence, "PFADD", "a", sequence)
            client.execute("PFADD", "b", sequence)
            client.execute("SETBIT", "c", 1000 * sequence, 1)
            client.execute("BITOP", "XOR", "c", "c", "b")
        client.execute("IMPORT", "COMMIT", "job", 19)
        expected = client.execute("MGET", "a", "b", "c")
    shard.wait_until_replicated()

    assert expected[0] == expected[1]
    assert old_node.execute("MGET", "a", "b", "c") == expected


@pytest.mark.parametrize("old_version", [1])
def test_field_ttls_never_reach_an_old_node(old_cluster):
    shard, old_shard = old_cluster.shards
    key = make_key(0, "cart")
    command = ["HSETEX", key, "EX", 1000, "FIELDS", 1, "seat", "A12"]
    upgrade_node(shard, shard.nodes[0])
    make_primary(shard, shard.nodes[0])
    with shard.nodes[0].connect() as client:
        assert "finish the upgrade first" in str(client.try_execute(*command))
    for node in shard.nodes[1:]:
        upgrade_node(shard, node)
    wait_for_shard_version(shard)
    assert old_cluster.execute(*command) == 1

    start_migration(shard, old_shard, range(1))

    wait_until(lambda: get_migration_states(shard) == ["failed"], "the migration fails")
    primary = shard.wait_for_primary()
    assert "finish the upgrade first" in str(primary.execute("CLUSTER", "GETSLOTMIGRATIONS"))
    assert primary.execute("HTTL", key, "FIELDS", 1, "seat")[0] > 0


def test_mixed_shard_survives_crashes_and_an_empty_disk(old_cluster, start_load):
    load = start_load(old_cluster)
    for upgraded_count, shard in enumerate(old_cluster.shards, start=1):
        for node in shard.nodes[:upgraded_count]:
            upgrade_node(shard, node)
        new_node, old_node = shard.nodes[0], shard.nodes[2]
        for primary, replica in ((new_node, old_node), (old_node, new_node)):
            make_primary(shard, primary)
            replica.kill()
            replica.wipe_disk()
            replica.start()
            shard.wait_until_replicated()
            primary.kill()
            shard.wait_for_primary()
            primary.start()
            shard.wait_until_replicated()
    load.finish()


def test_released_program_refuses_an_upgraded_directory(old_cluster, old_version):
    shard = old_cluster.shards[0]
    old_cluster.execute("SET", "{b}seat", "sold")
    node = shard.nodes[1]
    upgrade_node(shard, node)
    node.terminate()

    result = run_program(
        find_release_directory(old_version) / "slotkv-server",
        "--config",
        node.config_path,
        check=False,
    )

    assert result.returncode == 1
    assert (
        f"has format version {LATEST_VERSION}, but this server reads only "
        f"up to version {old_version}"
    ) in result.stderr
    node.start()
    shard.wait_until_replicated()
    assert node.execute("GET", "{b}seat") == "sold"


def test_backup_of_the_release_restores(old_cluster, old_version, cluster, tmp_path):
    old_cluster.execute("HSET", "cart", "seat", "A12")
    old_cluster.execute("SET", "hold", "cart", "PXAT", 4102444800000)
    seed = old_cluster.get_seed().address
    run_program(
        find_release_directory(old_version) / "slotkv", "backup", "--seed", seed, "--dir", tmp_path
    )

    run_program("slotkv", "import", "--from", tmp_path, "--to", cluster.get_seed().address)

    assert cluster.execute("HGETALL", "cart") == ["seat", "A12"]
    assert cluster.execute("PEXPIRETIME", "hold") == 4102444800000


def test_backup_succeeds_through_an_upgraded_seed(old_cluster, old_version, cluster, tmp_path):
    keys = [make_key(0), make_key(16383)]
    for key in keys:
        old_cluster.execute("SET", key, "sold")
    shard = old_cluster.shards[0]
    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_shard_version(shard)
    # Version 1 cannot encode the record of a draining node.
    shard.get_replicas()[0].execute("CLUSTER", "DRAIN")
    seed = shard.wait_for_primary()
    wait_until(lambda: len(min(seed.execute("CLUSTER", "SLOTS"))) == 4, "the map has the drain")
    program = find_release_directory(old_version) / "slotkv"

    run_program(program, "backup", "--seed", seed.address, "--dir", tmp_path, "--timeout", 30)

    run_program("slotkv", "import", "--from", tmp_path, "--to", cluster.get_seed().address)
    assert [cluster.execute("GET", key) for key in keys] == ["sold", "sold"]


@pytest.mark.parametrize("is_rolling", [True, False])
@pytest.mark.parametrize("is_other_shard_down", [True, False])
def test_upgrade_surveys_a_shard_that_was_recovered_earlier(
    start_cluster, is_rolling, is_other_shard_down
):
    cluster = start_cluster(2, program_directory=find_release_directory(2), host_count=0)
    shard, other_shard = cluster.shards
    survivor, replicas = shard.wait_for_primary(), shard.get_replicas()
    for node in replicas:
        node.kill()
        node.wipe_disk()
    wait_until(lambda: not get_node_state(survivor)["has_primary"], "the shard has no primary")
    for node in replicas:
        node.start()
    old_program = find_release_directory(2) / "slotkv"
    run_program(old_program, "shard", "recover", "--node", survivor.address, "--fenced")
    shard.wait_until_replicated()
    if is_other_shard_down:
        for node in other_shard.nodes:
            node.kill()

    if is_rolling:
        *first_nodes, last_node = shard.nodes
        for node in first_nodes:
            upgrade_node(shard, node)
        last_node.terminate()
        last_node.program = get_program("slotkv-server")
        last_node.start()
        wait_for_shard_version(shard)
    else:
        for node in shard.nodes:
            node.kill()
        for node in shard.nodes:
            node.program = get_program("slotkv-server")
            node.start()
        wait_for_shard_version(shard)
        if is_other_shard_down:
            survivor.execute("CLUSTER", "RECOVER")  # Replaces the other shard as a witness.

    if is_other_shard_down:
        flag = "--skip-other-shards"
        wait_until(lambda: flag in get_node_state(survivor)["reason"], "the shard reports its wait")
        run_program("slotkv", "shard", "recover", "--node", survivor.address, flag)
    assert cluster.execute("SET", make_key(0), "sold") == "OK"
    shard.wait_until_replicated()


def test_replica_awaits_no_survey_under_a_primary_of_version_2(start_cluster):
    cluster = start_cluster(2, program_directory=find_release_directory(2), host_count=0)
    source, target = cluster.shards
    new_node, _, old_node = source.nodes
    for node in target.nodes:
        upgrade_node(target, node)
    upgrade_node(source, new_node)
    set_slot_migrating(source, target, 0)
    source.wait_until_replicated()
    for node in source.nodes[1:]:
        node.kill()
        node.wipe_disk()
    wait_until(lambda: not get_node_state(new_node)["has_primary"], "the shard has no primary")
    for node in source.nodes[1:]:
        node.start()
    new_node.execute("CLUSTER", "RECOVER")
    wait_until(lambda: get_node_state(new_node)["has_primary"], "the shard has a primary")
    make_primary(source, new_node)
    wait_until(lambda: "only migrating" in get_node_state(new_node)["reason"], "slot 0 waits")

    make_primary(source, old_node)
    old_node.execute("CLUSTER", "SETSLOT", 0, "STABLE")

    wait_until(lambda: not get_node_state(new_node)["reason"], "the replica serves slot 0")


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no reachable node has a record of the target"
)
def test_survivor_serves_no_slot_of_a_shard_that_was_added_during_the_upgrade(start_cluster):
    cluster = start_cluster(1, program_directory=find_release_directory(2), host_count=0)
    [shard], target = cluster.shards, Shard(cluster.start_spare_nodes(3))
    primary, (replica, survivor) = shard.wait_for_primary(), shard.get_replicas()
    upgrade_node(shard, survivor)
    cluster.execute("SET", make_key(0), "on-hold")
    shard.wait_until_replicated()
    survivor.kill()
    addresses = [node.address for node in target.nodes]
    old_program = find_release_directory(2) / "slotkv"  # The present one refuses.
    run_program(old_program, "cluster", "add-shard", "--seed", primary.address, *addresses)
    source, target_id = Shard([primary, replica]), target.nodes[0].execute("CLUSTER", "MYID")
    wait_until(
        lambda: all(target_id in str(node.execute("CLUSTER", "SHARDS")) for node in source.nodes),
        "the source knows the target",
    )
    start_migration(source, target, [0])
    wait_for_migrations(source)
    assert target.wait_for_primary().execute("SET", make_key(0), "sold") == "OK"
    for node in [*source.nodes, *target.nodes]:
        node.kill()
    survivor.start()

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")

    with survivor.connect() as client:
        assert client.try_execute("GET", make_key(0)) != "on-hold"


def test_add_shard_refuses_while_a_member_of_an_older_shard_is_down(old_cluster: Cluster) -> None:
    shard = old_cluster.shards[0]
    primary, replica = shard.wait_for_primary(), shard.get_replicas()[0]
    new_nodes = old_cluster.start_spare_nodes(3)
    command = ["slotkv", "cluster", "add-shard", "--seed", primary.address]
    command += [node.address for node in new_nodes]
    assert_healthy(old_cluster)
    replica.kill()

    result = run_program(*command, check=False)

    assert result.returncode == 1 and f"{replica.address} would miss" in result.stderr
    assert [get_node_state(node)["role"] for node in new_nodes] == ["unconfigured"] * 3
    replica.start()
    assert_healthy(old_cluster)
    run_program(*command)


SILENT_SHARD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no member reports the shard's format version"
)


@pytest.mark.parametrize("stopped_count", [2, pytest.param(3, marks=SILENT_SHARD)])
def test_add_shard_refuses_while_an_older_shard_has_no_quorum(
    old_cluster: Cluster, stopped_count: int
) -> None:
    nodes, seed = old_cluster.shards[0].nodes, old_cluster.shards[1].nodes[0]
    new_nodes = old_cluster.start_spare_nodes(3)
    assert_healthy(old_cluster)
    for node in nodes[:stopped_count]:
        node.kill()
    wait_until(
        lambda: all(get_node_state(node)["reason"] for node in nodes[stopped_count:]),
        "no member serves",
    )
    command = ["slotkv", "cluster", "add-shard", "--seed", seed.address, "--timeout", "5"]

    result = run_program(*command, *(node.address for node in new_nodes), check=False)

    assert result.returncode == 1 and "would miss the new shard" in result.stderr
    assert [get_node_state(node)["role"] for node in new_nodes] == ["unconfigured"] * 3


def is_listed_as_replica(member: Node, observer: Node) -> bool:
    with observer.connect() as client:
        lines = str(client.try_execute("CLUSTER", "NODES")).splitlines()
    return any(f"{member.address}@" in line and "slave" in line for line in lines)


def start_shard_with_abandoned_handoff(
    start_cluster: Callable[..., Cluster],
    *,
    upgrades_survivor: bool = True,
    reaches_target: bool = True,
) -> Shard:
    """The nodes are a survivor with a rolled-back handoff, one with an old disk, and a dead one."""
    cluster = start_cluster(
        2, program_directory=find_release_directory(2), host_count=0, fault_injection=True
    )
    shard, target = cluster.shards
    survivor, outdated_node, lost_node = shard.nodes
    if upgrades_survivor:
        upgrade_node(shard, survivor)
    upgrade_node(shard, outdated_node)
    outdated_node.kill()
    outdated_node.save_disk()
    outdated_node.start()
    shard.wait_until_replicated()
    make_primary(shard, survivor)
    cluster.execute("SET", make_key(0), "sold")
    target_id = target.wait_for_primary().get_id()
    set_slot_migrating(shard, target, 0)
    cluster.execute("SET", make_key(1), "sold")
    cluster.network.isolate_nodes(survivor)
    with survivor.connect() as client:
        assert client.try_execute("CLUSTER", "SETSLOT", 0, "NODE", target_id) != "OK"
    Shard([outdated_node, lost_node]).wait_for_primary().execute("CLUSTER", "SETSLOT", 0, "STABLE")
    wait_until(
        lambda: all(is_listed_as_replica(survivor, node) for node in target.nodes),
        "the target's maps have the new primary",
    )
    for node in shard.nodes:
        node.kill()
    outdated_node.restore_disk()
    cluster.network.heal_links()
    if not reaches_target:
        cluster.network.cut_links(shard.nodes, target.nodes)
        cluster.network.cut_links(target.nodes, shard.nodes)
    for node in (survivor, outdated_node):
        node.discard_marker()
        node.start()
    return shard


def test_recover_refuses_an_old_disk_beside_a_survivor_with_a_handoff(
    start_cluster: Callable[..., Cluster],
) -> None:
    survivor, outdated_node, _ = start_shard_with_abandoned_handoff(start_cluster).nodes
    wait_until(lambda: is_listed_as_replica(survivor, survivor), "the survivor's map is current")
    command = ["slotkv", "shard", "recover", "--fenced", "--node"]

    result = run_program(*command, outdated_node.address, check=False)
    run_program(*command, survivor.address)

    assert Shard([survivor, outdated_node]).wait_for_primary().execute("GET", make_key(0)) == "sold"
    assert result.returncode == 1 and f"--node {survivor.address}" in result.stderr


def test_recover_refuses_a_migrating_survivor_until_it_is_upgraded(
    start_cluster: Callable[..., Cluster],
) -> None:
    shard = start_shard_with_abandoned_handoff(start_cluster, upgrades_survivor=False)
    survivor, outdated_node, _ = shard.nodes
    wait_until(lambda: get_node_state(survivor)["migrating_slot_count"], "the log is loaded")
    command = ["slotkv", "shard", "recover", "--fenced", "--node", survivor.address]

    result = run_program(*command, check=False)

    assert result.returncode == 1 and "runs an earlier release" in result.stderr
    outdated_node.kill()
    outdated_node.wipe_disk()
    outdated_node.start()
    survivor.terminate()
    survivor.program = get_program("slotkv-server")
    survivor.start()
    run_program(*command)
    recovered_shard = Shard([survivor, outdated_node])
    recovered_shard.wait_until_readable()
    assert recovered_shard.wait_for_primary().execute("GET", make_key(0)) == "sold"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a later term proves a disk old")
def test_survivor_with_an_outdated_map_commits_no_abandoned_handoff(
    start_cluster: Callable[..., Cluster],
) -> None:
    nodes = start_shard_with_abandoned_handoff(start_cluster, reaches_target=False).nodes[:2]
    command = ["slotkv", "shard", "recover", "--fenced", "--skip-other-shards"]

    run_program(*command, "--node", nodes[0].address)

    with Shard(nodes).wait_for_primary().connect() as client:
        assert client.try_execute("GET", make_key(0)) == "sold"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old disk counts as a second log")
def test_old_disk_and_empty_disk_commit_no_abandoned_handoff(
    start_cluster: Callable[..., Cluster],
) -> None:
    shard = start_shard_with_abandoned_handoff(start_cluster)
    lost_node = shard.nodes[2]

    lost_node.wipe_disk()
    lost_node.start()

    shard.wait_until_replicated()
    with shard.wait_for_primary().connect() as client:
        assert client.try_execute("GET", make_key(0)) == "sold"


def test_replacements_with_the_same_new_node_keep_three_voters_in_version_1(start_cluster):
    cluster = start_cluster(
        1, program_directory=find_release_directory(1), host_count=None, fault_injection=True
    )
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    primary, replicas = shard.wait_for_primary(), shard.get_replicas()
    cluster.network.isolate_nodes(new_node)
    command = ["slotkv", "cluster", "replace-node", "--seed", primary.address, "--timeout", 10]

    with ThreadPoolExecutor() as executor:
        for node in replicas:
            options = ["--old", node.address, "--new", new_node.address]
            executor.submit(run_program, *command, *options, check=False)
        wait_until(lambda: len(get_node_state(primary)["members"]) == 4, "the learner is added")
        time.sleep(1)  # Lets the second command plan before the promotion.
        cluster.network.heal_links()

    assert len(get_node_state(shard.wait_for_primary())["members"]) >= 3


def test_replace_node_finishes_in_a_version_1_shard_of_two_voters(start_cluster):
    cluster = start_cluster(1, program_directory=find_release_directory(1), host_count=None)
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    primary, (old_node, removed_node) = shard.wait_for_primary(), shard.get_replicas()
    primary.execute("CLUSTER", "REMOVEMEMBER", removed_node.get_id())
    wait_until(lambda: removed_node.address not in primary.execute("CLUSTER", "NODES"), "removal")

    options = ["--seed", primary.address, "--old", old_node.address, "--new", new_node.address]
    run_program("slotkv", "cluster", "replace-node", *options, "--timeout", 20)

    assert len(get_node_state(primary)["members"]) == 2
    assert get_node_state(new_node)["has_primary"]


def add_fourth_voter(primary, new_node):
    """Leaves the state of a version 1 replacement that was killed after its promotion."""
    new_id, peer_port = new_node.get_id(), get_node_state(new_node)["peer_port"]
    primary.execute("CLUSTER", "ADDLEARNER", new_id, new_node.address, peer_port)
    with primary.connect() as client:
        command = ["CLUSTER", "PROMOTELEARNER", new_id]
        wait_until(lambda: client.try_execute(*command) == "OK", "the learner is promoted")
    check = ["slotkv", "cluster", "check", "--seed", primary.address]
    wait_until(
        lambda: "voter_count=4" in str(run_program(*check, check=False)), "the map has four voters"
    )


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_replace_node_resumes_after_the_promotion_in_version_1(start_cluster, is_upgraded):
    cluster = start_cluster(1, program_directory=find_release_directory(1), host_count=None)
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    primary, old_node = shard.wait_for_primary(), shard.get_replicas()[0]
    add_fourth_voter(primary, new_node)
    if is_upgraded:
        for node in [*shard.nodes, new_node]:
            node.terminate()
            node.program = get_program("slotkv-server")
            node.start()
        wait_until(lambda: get_node_state(primary)["shard_format_version"] == 3, "the upgrade ends")

    options = ["--seed", primary.address, "--old", old_node.address, "--new", new_node.address]
    run_program("slotkv", "cluster", "replace-node", *options, "--timeout", 20)

    shard.nodes.append(new_node)
    primary = shard.wait_for_primary(excluded=old_node)
    assert len(get_node_state(primary)["members"]) == 3
    assert old_node.address not in primary.execute("CLUSTER", "NODES")


def test_concurrently_resumed_replacements_keep_three_voters_in_version_1(start_cluster):
    cluster = start_cluster(2, program_directory=find_release_directory(1), host_count=None)
    (seed_shard, shard), [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    seed, (first_node, second_node) = seed_shard.wait_for_primary(), shard.get_replicas()
    add_fourth_voter(shard.wait_for_primary(), new_node)
    command = ["cluster", "replace-node", "--seed", seed.address, "--new", new_node.address]

    for node in shard.nodes:
        node.pause()
    with start_command(*command, "--old", first_node.address) as stalled_run:
        time.sleep(0.5)  # Its request for the primary's state waits in the socket.
        stalled_run.send_signal(signal.SIGSTOP)
        for node in shard.nodes:
            node.resume()
        run_program("slotkv", *command, "--old", second_node.address)
        stalled_run.send_signal(signal.SIGCONT)

        assert stalled_run.wait(timeout=60) == 1
    shard.nodes.append(new_node)
    assert len(get_node_state(shard.wait_for_primary(excluded=second_node))["members"]) == 3


@pytest.mark.parametrize("is_primary_locked", [True, False], ids=["primary", "former_primary"])
def test_removal_in_version_1_waits_for_the_lock_of_another_command(
    start_cluster, is_primary_locked
):
    cluster = start_cluster(1, program_directory=find_release_directory(1), host_count=None)
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    primary, old_node = shard.wait_for_primary(), shard.get_replicas()[0]
    add_fourth_voter(primary, new_node)
    command = ["slotkv", "cluster", "replace-node", "--seed", primary.address]
    command += ["--old", old_node.address, "--new", new_node.address]

    with ExitStack() as clients:
        for node in {*shard.nodes, new_node} - (set() if is_primary_locked else {primary}):
            clients.enter_context(node.connect()).execute("CLIENT", "SETNAME", "slotkv-lock-1")
        assert run_program(*command, "--timeout", 1, check=False).returncode == 1
        assert old_node.address in primary.execute("CLUSTER", "NODES")

    run_program(*command)


# Not strict: the test passes if the target stores its map before it is killed.
UNVERIFIED_MAP = pytest.mark.xfail(raises=AssertionError, reason="version 1 reports no role")


@pytest.mark.parametrize("version", [pytest.param(1, marks=UNVERIFIED_MAP), 2])
def test_outdated_maps_of_a_rebooted_shard_end_no_survey(
    start_cluster: Callable[..., Cluster], version: int
) -> None:
    cluster = start_cluster(
        2, program_directory=find_release_directory(version), host_count=None if version == 1 else 0
    )
    (source, target), key = cluster.shards, make_key(0)
    # Version 2 stores a changed map after 1 ms per byte, and on a new primary at once.
    migrate_slots(source, target, range(2, 8000, 2))
    for node in target.nodes:
        node.restart()
    target.wait_until_replicated()
    for node in source.nodes:
        upgrade_node(source, node)
    wait_for_shard_version(source)
    cluster.execute("SET", key, "on-hold")
    source.wait_until_replicated()
    survivor = source.get_replicas()[0]
    survivor.kill()
    migrate_slots(source, target, [0])
    cluster.execute("SET", key, "sold")
    rebooted_nodes = [target.wait_for_primary(), target.get_replicas()[0], survivor]
    for node in set(cluster.nodes) - {survivor}:
        node.kill()
    for node in rebooted_nodes:
        node.discard_marker()
        node.start()

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")

    with survivor.connect() as client:
        assert get_error_code(client.try_execute("GET", key)) in (
            "CLUSTERDOWN",
            "MOVED",
            "TRYAGAIN",
        )
    for node in set(target.nodes) - set(rebooted_nodes):
        node.start()
    target.wait_until_replicated()
    for node in target.nodes:
        upgrade_node(target, node)  # Version 2 does not confirm a lost handoff.
    wait_until(lambda: survivor.execute("EXISTS", make_key(1)) == 0, "the survivor serves", 60)
    with survivor.connect() as client:
        assert client.try_execute("GET", key) != "on-hold"
    assert (
        wait_until(lambda: target.wait_for_primary().execute("GET", key), "the target serves")
        == "sold"
    )


def test_survey_ends_beside_two_serving_members_of_an_earlier_version(old_cluster: Cluster) -> None:
    shard, old_shard = old_cluster.shards
    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_shard_version(shard)
    old_cluster.execute("SET", make_key(0), "sold")
    survivor = shard.wait_for_primary()
    for node in [*shard.get_replicas(), old_shard.get_replicas()[0]]:
        node.kill()

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")

    assert wait_until(lambda: survivor.execute("GET", make_key(0)), "the survey ends") == "sold"


@pytest.fixture
def new_survivor(start_cluster: Callable[..., Cluster]) -> Node:
    """The only running member of a shard, which a primary of version 2 has just added."""
    cluster = start_cluster(1, program_directory=find_release_directory(2), host_count=0)
    [shard], [new_node] = cluster.shards, cluster.start_spare_nodes(1)
    cluster.execute("SET", "seat", "sold")
    new_node.program = get_program("slotkv-server")
    new_node.restart()
    # A new primary stores the map at once, and further changes only after 2 s.
    make_primary(shard, shard.get_replicas()[0])
    command = ["slotkv", "cluster", "replace-node", "--seed", shard.wait_for_primary().address]
    run_program(*command, "--old", shard.get_replicas()[0].address, "--new", new_node.address)
    wait_until(lambda: new_node.execute("DBSIZE"), "the node has the committed membership")
    shard.wait_for_primary().execute("SET", "cart", "stores-the-commit-index")
    new_node.wait_until_stored(b"stores-the-commit-index")
    for node in shard.nodes:
        node.kill()
    new_node.restart()
    time.sleep(1)  # A node checks its membership every 200 ms.
    return new_node


def test_member_that_a_version_2_primary_has_just_added_can_recover(new_survivor: Node) -> None:
    assert "was replaced" not in get_node_state(new_survivor)["reason"]

    wait_until(lambda: new_survivor.execute("CLUSTER", "RECOVER"), "the node accepts the request")

    assert wait_until(lambda: new_survivor.execute("GET", "seat"), "the node serves") == "sold"


# Not strict: the test passes if the primary stores its map before it is killed.
@pytest.mark.xfail(raises=AssertionError, reason="the stored map lacks the new member")
def test_recover_accepts_a_member_that_a_version_2_primary_has_just_added(
    new_survivor: Node,
) -> None:
    run_program("slotkv", "shard", "recover", "--node", new_survivor.address, "--fenced")
