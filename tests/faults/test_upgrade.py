"""A cluster of the previous release is upgraded node by node while it serves."""

import os
import shutil
import socket
import time

import pytest

from faults.conftest import LOG_SETTINGS
from harness import Node, ReplyError, Shard, convert_to_dict, make_key, run_program, wait_until
from harness.imports import KnownIssueError, mark_known_issue, run_import
from harness.operations import assert_healthy, get_node_state, run_restart
from harness.programs import get_program
from harness.transfers import (
    ImportSource,
    get_migration_states,
    migrate_slots,
    start_migration,
    wait_for_migrations,
    wait_until_transfers_released,
)
from harness.upgrades import (
    LATEST_VERSION,
    MIN_PEER_VERSION,
    UPGRADABLE_VERSIONS,
    find_previous_release,
    get_shard_version,
    upgrade_node,
    wait_for_latest_version,
)

REFUSAL = "finish the upgrade first"


# The tests without this mark are about what format version 3 lacks.
from_each_release = pytest.mark.parametrize("old_version", UPGRADABLE_VERSIONS, ids="from{}".format)


@pytest.fixture
def old_version():
    return MIN_PEER_VERSION


@pytest.fixture
def old_programs(old_version):
    return find_previous_release(old_version)


@pytest.fixture
def old_cluster(start_cluster, old_programs):
    """Two shards of an earlier release, without agents."""
    return start_cluster(2, LOG_SETTINGS, program_directory=old_programs, host_count=0)


def make_primary(shard: Shard, node: Node) -> None:
    def request_failover() -> bool:
        if shard.wait_for_primary() is not node:
            node.execute("CLUSTER", "FAILOVER")
        return shard.wait_for_primary() is node

    wait_until(request_failover, f"{node} is the primary")


def upgrade_primary(shard: Shard) -> Node:
    node = shard.nodes[0]
    upgrade_node(shard, node)
    make_primary(shard, node)
    return node


def finish_upgrade(shard: Shard) -> None:
    for node in shard.nodes:
        if get_node_state(node)["format_version"] < LATEST_VERSION:
            upgrade_node(shard, node)
    wait_for_latest_version(shard)


@pytest.mark.parametrize("order", ["by_host", "by_shard"])
@from_each_release
def test_rolling_upgrade_under_load_and_transfers(
    old_cluster, start_load, choose_size, order, old_version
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
        wait_for_latest_version(shard)

    totals = load.finish().onsale_totals
    assert totals["failed_operations"] == 0
    run_program("slotkv", "cluster", "check", "--seed", old_cluster.get_seed().address)


def install_program(program, directory):
    """Replaces the file as a package manager does, while the old one runs."""
    shutil.copy(program, directory / "new")
    (directory / "new").rename(directory / program.name)


@pytest.mark.parametrize("core_count", [6, 12])
@from_each_release
def test_cluster_restart_upgrades_agents_and_nodes_behind_proxies(
    start_cluster, start_proxy, start_load, tmp_path, old_programs, core_count
):
    if core_count > max(6, len(os.sched_getaffinity(0))):
        pytest.skip(f"needs {core_count} cores")
    directory = shutil.copytree(old_programs, tmp_path / "bin")
    settings = {**LOG_SETTINGS, "maxclients": 1000}  # Two nodes then fit one descriptor limit.
    cluster = start_cluster(2, settings, program_directory=directory, host_count=3)
    proxies = [start_proxy(cluster, program=directory / "slotkv-proxy") for _ in range(2)]
    load = start_load(cluster, proxies=proxies)
    seed = cluster.get_seed().address
    for agent in cluster.agents:
        agent.limit_cores(core_count)
    # Each of the three hosts gets one server for two cores, unless it has a stored assignment.
    expected_server_count = 1 if cluster.servers else core_count // 6

    for name in ("slotkv-server", "slotkv-agent", "slotkv-proxy", "slotkv"):
        install_program(get_program(name), directory)
    run_restart(cluster)
    for shard in cluster.shards:
        wait_for_latest_version(shard)
    proxies[0].terminate()
    proxies[0].start()
    for agent in cluster.agents:
        process_ids = {node.get_info("server")["process_id"] for node in agent.nodes}
        assert len(process_ids) == expected_server_count
    for proxy in proxies:
        with proxy.connect() as client:
            assert client.execute("SET", f"seat:{proxy.port}", "sold") == "OK"

    assert load.finish().onsale_totals["failed_operations"] == 0
    run_program("slotkv", "cluster", "check", "--seed", seed, "--timeout", 60)


@pytest.mark.parametrize("first_name", ["source", "standby"])
def test_mirror_runs_throughout_the_upgrade(start_cluster, start_mirror, tmp_path, first_name):
    directory = shutil.copytree(find_previous_release(4), tmp_path / "bin")
    source, standby = (
        start_cluster(2, LOG_SETTINGS, program_directory=directory, host_count=3) for _ in range(2)
    )
    keys = [make_key(0), make_key(16383)]
    mirror = start_mirror(source, standby, program=directory / "slotkv")

    def check_mirrored_write():
        expected_values = [str(source.execute("INCR", key)) for key in keys]
        mirror.wait_until_current()
        assert [standby.execute("GET", key) for key in keys] == expected_values

    check_mirrored_write()
    for name in ("slotkv-server", "slotkv-agent", "slotkv"):
        install_program(get_program(name), directory)
    for cluster in (source, standby) if first_name == "source" else (standby, source):
        run_restart(cluster)
        for shard in cluster.shards:
            wait_for_latest_version(shard)
        check_mirrored_write()
    mirror.terminate()
    mirror.start()
    check_mirrored_write()
    mirror.promote_planned()

    assert [standby.execute("INCR", key) for key in keys] == [5, 5]


@pytest.mark.parametrize("is_proxy_old", [True, False], ids=["old_proxy", "new_proxy"])
@from_each_release
def test_proxy_of_either_release_serves_throughout_the_upgrade(
    old_cluster, start_proxy, is_proxy_old, old_version, old_programs
):
    program = old_programs / "slotkv-proxy" if is_proxy_old else get_program("slotkv-proxy")
    proxy = start_proxy(old_cluster, "--retry-timeout-ms=20000", program=program)
    keys = [make_key(shard.get_slots()[0], "seat") for shard in old_cluster.shards]
    with proxy.connect() as client:
        digest = client.execute("SCRIPT", "LOAD", "return redis.call('INCR', KEYS[1])")

        def check_requests():
            assert client.execute("DBSIZE") == 0
            assert [client.execute("EVALSHA", digest, 1, key) for key in keys] == [1, 1]
            assert client.execute_pipeline([["DBSIZE"], ["FLUSHALL"]]) == [2, "OK"]
            assert client.execute("PUBLISH", "news", "plain") == 0
            for key in keys:
                assert client.execute_transaction(["DEL", key], ["PUBLISH", "news", key]) == [0, 0]

        for shard in old_cluster.shards:
            check_requests()
            upgrade_primary(shard)
            check_requests()
            finish_upgrade(shard)
        check_requests()
        migrate_slots(*old_cluster.shards, [0])
        check_requests()
    if is_proxy_old and old_version == MIN_PEER_VERSION:
        with pytest.raises(ConnectionError), proxy.connect() as subscriber:
            subscriber.execute("SUBSCRIBE", "news")
            subscriber.read_reply()
    else:
        check_delivery(proxy, keys)


def test_cross_shard_pops_are_refused_until_the_upgrade_has_ended(old_cluster, start_proxy):
    keys = [make_key(shard.get_slots()[0], "jobs") for shard in old_cluster.shards]
    old_cluster.execute("RPUSH", keys[1], "job")
    commands = [["BLPOP", *keys, 0], ["BLMPOP", 0, 2, *keys, "LEFT"], ["BZPOPMIN", *keys, 0]]
    with start_proxy(old_cluster, "--retry-timeout-ms=20000").connect() as client:
        for shard in old_cluster.shards:
            for command in commands:
                assert REFUSAL in str(client.try_execute(*command))
            finish_upgrade(shard)
        assert client.execute(*commands[0]) == [keys[1], "job"]


def test_hangup_frame_does_not_harm_an_old_node(start_cluster, start_proxy):
    cluster = start_cluster(1, program_directory=find_previous_release(), host_count=0)
    primary = cluster.shards[0].wait_for_primary()
    proxy = start_proxy(cluster)
    with proxy.connect() as client:
        client.execute("WATCH", "seat")
        for _ in range(3):
            with proxy.connect() as waiter:
                waiter.execute("PING")
                # The proxy reads the FIN before GET's reply, so the frame follows the XREAD.
                proxy.pause()
                waiter.send_commands([["GET", "seat"], ["XREAD", "BLOCK", 0, "STREAMS", "log", 0]])
                waiter.socket.shutdown(socket.SHUT_WR)
                proxy.resume()
                assert waiter.read_reply() is None
                assert "unknown command" in str(waiter.read_reply())
        # The loss of the link would have ended the watch, and aborted this transaction.
        assert client.execute_transaction(["SET", "seat", "sold"]) == ["OK"]
    assert primary.execute("GET", "seat") == "sold"


def check_delivery(proxy, keys):
    """Checks that a new subscriber gets one plain message, and one of each shard's log."""
    with proxy.connect() as subscriber, proxy.connect() as publisher:
        subscriber.execute("SUBSCRIBE", "news")
        publisher.execute("PUBLISH", "news", "plain")
        for key in keys:
            publisher.execute_transaction(["SET", key, 1], ["DEL", key], ["PUBLISH", "news", key])
        assert {subscriber.read_reply()[-1] for _ in range(3)} == {"plain", *keys}


def test_upgraded_programs_refuse_or_close_subscribers_beside_an_old_shard(
    old_cluster, start_proxy
):
    upgraded_shard, mixed_shard = old_cluster.shards
    finish_upgrade(upgraded_shard)
    for server in (upgraded_shard.nodes[0], start_proxy(old_cluster)):
        with pytest.raises(ConnectionError), server.connect() as subscriber:
            subscriber.execute("SUBSCRIBE", "news")
            subscriber.read_reply()

    node = mixed_shard.nodes[0]
    upgrade_node(mixed_shard, node)
    old_node = mixed_shard.nodes[1]
    make_primary(mixed_shard, old_node)
    with pytest.raises(ReplyError, match=f"MOVED .* {old_node.address}"):
        node.execute("PUBLISH", "news", "held")
    make_primary(mixed_shard, node)
    with pytest.raises(ReplyError, match=REFUSAL):
        node.execute("SUBSCRIBE", "news")
    with old_node.connect() as subscriber:
        subscriber.execute("SUBSCRIBE", "news")
        node.execute("PUBLISH", "news", "sold")
        assert subscriber.read_reply() == ["message", "news", "sold"]


def test_transfers_and_topology_changes_wait_for_the_upgrade(old_cluster):
    shard, other_shard = old_cluster.shards
    old_cluster.execute("SET", make_key(0), "sold")
    primary = upgrade_primary(shard)
    new_nodes = old_cluster.start_spare_nodes(3)
    for node in new_nodes:
        node.program = get_program("slotkv-server")
        node.restart()
    add_shard = ["add-shard", "--seed", primary.address, *(node.address for node in new_nodes)]

    with pytest.raises(ReplyError, match=REFUSAL):
        start_migration(shard, other_shard, [0])
    with pytest.raises(ReplyError, match=REFUSAL):
        primary.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 0)
    finish_upgrade(shard)
    # The old primary accepts the commands, and the upgraded one refuses the jobs.
    for source, target, slot in ((shard, other_shard, 0), (other_shard, shard, 16383)):
        start_migration(source, target, [slot])
        wait_for_migrations(source)
        assert get_migration_states(source)[0] == "failed"
        assert REFUSAL in str(source.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS"))
    for command in (add_shard, ["remove-shard", "--seed", primary.address, primary.address]):
        result = run_program("slotkv", "cluster", *command, check=False)
        assert result.returncode == 1 and REFUSAL in result.stderr
    assert [get_node_state(node)["role"] for node in new_nodes] == ["unconfigured"] * 3

    finish_upgrade(other_shard)
    migrate_slots(shard, other_shard, [0])
    run_program("slotkv", "cluster", *add_shard)
    assert old_cluster.execute("GET", make_key(0)) == "sold"


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["source", "target"])
def test_open_migration_rolls_back_under_an_upgraded_primary(old_cluster, upgraded_index):
    source, target = old_cluster.shards
    old_cluster.execute("SET", make_key(0), "held")
    # The previous release stops a migration of SETSLOT once the target has prepared.
    target_id = target.wait_for_primary().get_id()
    source.wait_for_primary().execute("CLUSTER", "SETSLOT", 0, "MIGRATING", target_id)

    upgrade_primary(old_cluster.shards[upgraded_index])

    wait_until_transfers_released(old_cluster)
    assert REFUSAL in str(source.wait_for_primary().execute("CLUSTER", "GETSLOTMIGRATIONS"))
    assert source.wait_for_primary().execute("SET", make_key(0), "sold", "GET") == "held"


def test_open_import_continues_after_the_upgrade(start_cluster):
    settings = {"import-grace-ms": 600_000}
    [shard] = start_cluster(1, settings, program_directory=find_previous_release()).shards
    with shard.wait_for_primary().connect() as client:
        ImportSource(client, range(1)).apply_strings({make_key(0): "sold"})

    with upgrade_primary(shard).connect() as client:
        assert REFUSAL in str(client.try_execute("IMPORT", "COMMIT", "job", 1))
    finish_upgrade(shard)

    primary = shard.wait_for_primary()
    primary.execute("IMPORT", "COMMIT", "job", 1)
    assert primary.execute("GET", make_key(0)) == "sold"


@from_each_release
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


@from_each_release
def test_released_program_refuses_an_upgraded_directory(old_cluster, old_programs, old_version):
    shard = old_cluster.shards[0]
    old_cluster.execute("SET", "{b}seat", "sold")
    node = shard.nodes[1]
    upgrade_node(shard, node)
    node.terminate()

    result = run_program(
        old_programs / "slotkv-server",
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


@pytest.mark.parametrize("is_program_old", [True, False], ids=["old_program", "new_program"])
@from_each_release
def test_backup_of_a_half_upgraded_cluster_restores(
    old_cluster, cluster, tmp_path, is_program_old, old_programs
):
    values = {make_key(0): "a" * 2**21, make_key(16383): "b" * 2**21}
    for key, value in values.items():
        old_cluster.execute("SET", key, value)
    finish_upgrade(old_cluster.shards[0])
    seed = old_cluster.shards[0].wait_for_primary().address
    program = old_programs / "slotkv" if is_program_old else "slotkv"

    run_program(program, "backup", "--seed", seed, "--dir", tmp_path)

    run_program("slotkv", "import", "--from", tmp_path, "--to", cluster.get_seed().address)
    assert {key: cluster.execute("GET", key) for key in values} == values


@pytest.mark.parametrize("survivor_index", [0, 1], ids=["new_survivor", "old_survivor"])
@pytest.mark.parametrize("is_other_shard_upgraded", [True, False], ids=["beside_new", "beside_old"])
@from_each_release
def test_recover_works_during_the_upgrade(old_cluster, survivor_index, is_other_shard_upgraded):
    shard, other_shard = old_cluster.shards
    old_cluster.execute("SET", make_key(0), "sold")
    old_cluster.execute("SET", make_key(1), "migrated")
    migrate_slots(shard, other_shard, [1])
    if is_other_shard_upgraded:
        finish_upgrade(other_shard)
    upgrade_node(shard, shard.nodes[0])
    survivor = shard.nodes[survivor_index]
    lost_nodes = [node for node in shard.nodes if node is not survivor]
    for node in lost_nodes:
        node.kill()
        node.wipe_disk()
    wait_until(lambda: not get_node_state(survivor)["has_primary"], "the shard has no primary")
    for node in lost_nodes:
        node.start()

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")

    assert [old_cluster.execute("GET", make_key(slot)) for slot in (0, 1)] == ["sold", "migrated"]
    shard.wait_until_replicated()
    for upgraded_shard in old_cluster.shards:
        finish_upgrade(upgraded_shard)
    assert old_cluster.execute("SET", make_key(0), "refunded", "GET") == "sold"
    assert_healthy(old_cluster)


@from_each_release
def test_spare_of_the_previous_release_is_reported_as_outdated(
    start_cluster, old_programs, old_version
):
    cluster = start_cluster(1, host_count=0)
    [spare] = cluster.start_spare_nodes(1)
    spare.program = old_programs / "slotkv-server"
    spare.terminate()
    spare.wipe_disk()
    spare.start()
    seed = ["--seed", cluster.get_seed().address]

    result = run_program("slotkv", "cluster", "add-spare", *seed, spare.address)

    assert f"format_version={old_version}" in result.stderr
    assert "outdated" in run_program("slotkv", "cluster", "list-spares", *seed).stdout


@from_each_release
def test_upgrade_ends_once_a_dead_member_is_replaced(old_cluster):
    shard = old_cluster.shards[0]
    *nodes, dead_node = shard.nodes
    for node in nodes:
        upgrade_node(shard, node)
    dead_node.kill()
    [new_node] = old_cluster.start_spare_nodes(1)
    new_node.program = get_program("slotkv-server")
    new_node.restart()
    options = ["--seed", nodes[0].address, "--old", dead_node.address, "--new", new_node.address]

    run_program("slotkv", "cluster", "replace-node", *options)

    wait_for_latest_version(Shard([*nodes, new_node]))


def test_new_types_wait_for_their_shard_and_harm_no_old_program(start_cluster, start_proxy):
    settings = {"notify-keyspace-events": "KEA"}
    cluster = start_cluster(2, settings, program_directory=find_previous_release(), host_count=0)
    shard = cluster.shards[0]
    proxy = start_proxy(cluster, program=find_previous_release() / "slotkv-proxy")
    source = make_key(0, "list")
    commands = [
        ["XADD", make_key(0, "stream"), "*", "seat", "A12"],
        ["XGROUP", "CREATE", make_key(0, "jobs"), "workers", "$", "MKSTREAM"],
        ["SORT", source, "STORE", make_key(0, "sorted")],
    ]
    cluster.execute("RPUSH", source, 2, 1)
    with upgrade_primary(shard).connect() as client:
        assert all(REFUSAL in str(reply) for reply in client.execute_pipeline(commands))
    finish_upgrade(shard)

    for command in commands:
        shard.wait_for_primary().execute(*command)
    with proxy.connect() as client:
        assert client.execute("TYPE", make_key(0, "stream")) == "stream"
        assert client.execute("DBSIZE") == 4


@pytest.mark.parametrize("other_shard_state", ["answered", "skipped", "awaited"])
def test_shard_that_the_previous_release_has_recovered_opens(old_cluster, other_shard_state):
    shard, other_shard = old_cluster.shards
    old_cluster.execute("SET", make_key(0), "sold")
    survivor = shard.wait_for_primary()
    stopped_nodes = [] if other_shard_state == "answered" else other_shard.nodes
    for node in [*shard.get_replicas(), *stopped_nodes]:
        node.kill()
    flags = ["--skip-other-shards"] if other_shard_state == "skipped" else []
    old_program = find_previous_release() / "slotkv"
    run_program(old_program, "shard", "recover", "--node", survivor.address, "--fenced", *flags)

    survivor.terminate()
    survivor.program = get_program("slotkv-server")
    survivor.start()
    for node in stopped_nodes:
        node.start()
    if other_shard_state == "answered":
        assert old_cluster.execute("GET", make_key(0)) == "sold"
    run_program("slotkv", "cluster", "recover", "--seed", survivor.address)

    assert survivor.execute("GET", make_key(0)) == "sold"
    assert not get_node_state(survivor)["problems"]


@mark_known_issue("the records of 0.3.0 cannot rule out an earlier import")
def test_first_import_needs_no_flag_after_a_migration_of_the_previous_release(
    old_cluster, start_reference
):
    source, target = old_cluster.shards
    migrate_slots(source, target, [0])
    wait_until_transfers_released(old_cluster)
    for shard in old_cluster.shards:
        for node in shard.nodes:
            upgrade_node(shard, node)
        wait_for_latest_version(shard)
    reference = start_reference("valkey")
    reference.execute("SET", make_key(0), "value")

    result = run_import(old_cluster, f"127.0.0.1:{reference.port}", check=False)

    if "an import by an earlier release" in result.stderr:
        raise KnownIssueError(result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("old_version", [4])
def test_consumer_groups_of_redis_8_are_followed_into_an_old_cluster(
    old_cluster, start_reference, start_following, cutover_path
):
    source = start_reference("redis")
    source.execute_script("XADD events 1-0 seat A1; XGROUP CREATE events workers 0")
    run = start_following(old_cluster, source)
    source.execute("XGROUP", "SETID", "events", "workers", "1-0", "ENTRIESREAD", 50)
    cutover_path.touch()

    run.wait_for_exit()

    group = convert_to_dict(old_cluster.execute("XINFO", "GROUPS", "events")[0])
    assert (group["last-delivered-id"], group["entries-read"]) == ("1-0", 1)


def test_cluster_settings_are_refused_until_the_upgrade_has_ended(old_cluster):
    def set_client_limit() -> str:
        seed = old_cluster.get_seed().address
        arguments = ("config", "set", "--seed", seed, "maxclients", 700)
        return run_program("slotkv", *arguments, check=False).stderr

    for shard in old_cluster.shards:
        assert REFUSAL in set_client_limit()
        for node in shard.nodes:
            upgrade_node(shard, node)
        wait_for_latest_version(shard)
    assert set_client_limit() == ""


def test_functions_are_refused_beside_a_member_of_the_previous_release(old_cluster):
    shard = old_cluster.shards[0]
    upgrade_primary(shard)
    library = "#!lua name=seats\nredis.register_function('f', function() return 1 end)"
    with shard.wait_for_primary().connect() as client:
        assert "finish the upgrade" in str(client.try_execute("FUNCTION", "LOAD", library))
        assert client.execute("EVALSHA", client.execute("SCRIPT", "LOAD", "return 1"), 0) == 1
        assert client.execute("SCRIPT", "FLUSH") == "OK"
