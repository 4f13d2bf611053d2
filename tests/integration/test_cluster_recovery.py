"""`slotkv cluster recover` restores all shards at once, and gives each slot one owner."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Shard, convert_to_dict, get_error_code, make_key, run_program, wait_until
from harness.operations import assert_healthy, get_node_state, interrupt_operation, run_operation
from harness.programs import get_program
from harness.transfers import (
    ImportSource,
    get_migration_states,
    migrate_slots,
    resume_handoffs,
    set_paused_slots,
    set_slot_migrating,
    start_migration,
    wait_for_migrations,
)
from harness.upgrades import find_previous_release


def run_recover(seed, *arguments, check=True):
    command = ["slotkv", "cluster", "recover", "--seed", seed.address]
    return run_program(*command, *arguments, check=check)


def write_keys(cluster):
    """Returns one key of each shard, which all of its members have stored."""
    keys = [make_key(shard.get_slots()[0]) for shard in cluster.shards]
    for key, shard in zip(keys, cluster.shards, strict=True):
        cluster.execute("SET", key, "sold")
        for node in shard.nodes:
            node.wait_until_stored(b"sold")
    return keys


def kill_all_but_survivors(shards):
    survivors = [shard.nodes[0] for shard in shards]
    for shard in shards:
        for node in shard.nodes[1:]:
            node.kill()
    for node in survivors:
        wait_until(lambda node=node: not get_node_state(node)["has_primary"], "the quorum is lost")
    return survivors


def lose_two_disks(shard, survivor):
    """Restarts the stopped `survivor` with its disk, and the other members with empty ones."""
    for node in shard.nodes:
        if node.is_running():
            node.kill()
        if node is not survivor:
            node.wipe_disk()
    for node in shard.nodes:
        node.start()


def stop_survivor(shard):
    """Kills a replica of `shard`, and returns it and a Shard of the other members."""
    survivor = shard.get_replicas()[0]
    survivor.kill()
    return survivor, Shard([node for node in shard.nodes if node is not survivor])


def hand_off_to_dead_target(source, target):
    for node in target.nodes:
        node.kill()
    resume_handoffs(source)
    wait_until(lambda: "failover-granted" in get_migration_states(source), "the handoff is decided")


def get_retained_bytes(shard):
    return int(shard.wait_for_primary().get_info("memory")["mem_retained_slots"])


def test_spares_restore_all_shards_from_sole_survivors(start_cluster):
    cluster = start_cluster(3, host_count=0)
    keys = write_keys(cluster)
    run_operation(cluster, "add-spare", *(node.address for node in cluster.start_spare_nodes(6)))
    survivors = kill_all_but_survivors(cluster.shards)
    terms = [get_node_state(node)["term"] for node in survivors]

    assert "add --fenced" in run_operation(cluster, "recover", check=False).stderr
    plan = run_operation(cluster, "recover", "--fenced", "--dry-run").stdout
    assert plan.count("discards the others") == 3
    assert [get_node_state(node)["term"] for node in survivors] == terms
    run_operation(cluster, "recover", "--fenced")

    assert [cluster.execute("SET", key, "paid", "GET") for key in keys] == ["sold"] * 3
    assert_healthy(cluster)


@pytest.mark.parametrize("stage", ["forced", "planned"])
def test_interrupted_command_can_be_repeated(start_cluster, stage):
    cluster = start_cluster(3, host_count=0)
    keys = write_keys(cluster)
    run_operation(cluster, "add-spare", *(node.address for node in cluster.start_spare_nodes(6)))
    survivors = kill_all_but_survivors(cluster.shards)
    log_text = {"forced": "recovery was forced", "planned": "committed a recovery plan"}[stage]

    interrupt_operation(
        cluster, "recover", "--fenced", condition=lambda: log_text in survivors[0].read_log()
    )
    run_operation(cluster, "recover", "--fenced")

    assert [cluster.execute("SET", key, "paid", "GET") for key in keys] == ["sold"] * 3
    assert_healthy(cluster)


def test_command_repeats_its_request_to_a_restarted_survivor(start_cluster):
    cluster = start_cluster(1, host_count=0)
    [key] = write_keys(cluster)
    survivor, _ = stop_survivor(cluster.shards[0])
    lose_two_disks(cluster.shards[0], survivor)

    with ThreadPoolExecutor() as executor:
        command = executor.submit(run_recover, survivor, "--fenced", "--timeout", 30)
        wait_until(lambda: "recovery was forced" in survivor.read_log(), "the survivor is forced")
        survivor.restart()
        command.result()

    assert cluster.execute("GET", key) == "sold"


def test_restart_of_everything_without_one_host_loses_nothing(start_cluster):
    cluster = start_cluster(4, host_count=4)
    keys = write_keys(cluster)
    missing_nodes = cluster.agents[-1].nodes
    for node in cluster.nodes:
        node.kill()
    for marker_path in cluster.marker_directory.glob("*"):  # A reboot deletes them.
        if marker_path.is_file():
            marker_path.unlink()
    for node in cluster.nodes:
        if node not in missing_nodes:
            node.start()

    run_operation(cluster, "recover")

    assert [cluster.execute("SET", key, "paid", "GET") for key in keys] == ["sold"] * 4
    for node in missing_nodes:
        node.start()
    assert_healthy(cluster)


def test_losing_copy_stays_until_it_is_dropped(cluster):
    source, target = cluster.shards
    key = write_keys(cluster)[0]
    survivor = source.get_replicas()[0]
    survivor.kill()
    migrate_slots(Shard([node for node in source.nodes if node is not survivor]), target, [0])
    cluster.execute("SET", key, "refunded")
    lose_two_disks(source, survivor)

    output = run_recover(survivor, "--fenced").stdout

    assert "has taken over slots 0" in output
    assert "retains an unserved copy of slots 0" in output
    assert cluster.execute("GET", key) == "refunded"
    assert get_retained_bytes(source) > 0
    run_operation(cluster, "recover", "--drop-retained")
    assert get_retained_bytes(source) == 0
    assert cluster.execute("GET", key) == "refunded"


def test_slot_without_a_copy_needs_the_operators_consent(cluster):
    source, target = cluster.shards
    lost_key, kept_key = write_keys(cluster)
    survivor = target.get_replicas()[0]
    survivor.kill()
    migrate_slots(source, Shard([node for node in target.nodes if node is not survivor]), [0])
    lose_two_disks(target, survivor)

    result = run_recover(survivor, "--fenced", check=False)

    assert "no shard has a copy of slots 0" in result.stderr
    assert cluster.execute("GET", kept_key) == "sold"
    run_operation(cluster, "recover", "--accept-data-loss")
    assert cluster.execute("GET", lost_key) is None
    assert_healthy(cluster)


@pytest.mark.parametrize("lost_side", ["source", "target"])
def test_recreate_serves_the_copy_of_an_unfinished_migration(cluster, lost_side):
    source, target = cluster.shards
    key = write_keys(cluster)[0]
    lost_shard, seed = (source, target) if lost_side == "source" else (target, source)
    lost_id = get_node_state(lost_shard.nodes[0])["shard_id"]
    new_addresses = [node.address for node in cluster.start_spare_nodes(3)]
    set_slot_migrating(source, target, 0)
    for node in lost_shard.nodes:
        node.kill()
    if lost_side == "target":
        resume_handoffs(source)
        wait_until(lambda: get_retained_bytes(source) > 0, "the source has handed the slot off")

    run_program(
        *("slotkv", "shard", "recreate", "--seed", seed.nodes[0].address, "--shard", lost_id),
        *("--accept-data-loss", "--fenced", *new_addresses),
    )

    assert cluster.execute("GET", key) == "sold"
    assert_healthy(cluster)


def test_handed_off_copy_wins_over_an_older_activated_one(cluster):
    first, second = cluster.shards
    key = write_keys(cluster)[0]
    survivor, first_quorum = stop_survivor(first)
    migrate_slots(first_quorum, second, [0])
    cluster.execute("SET", key, "refunded")
    set_slot_migrating(second, first_quorum, 0)
    hand_off_to_dead_target(second, first_quorum)
    lose_two_disks(first, survivor)

    run_recover(survivor, "--fenced", "--drop-retained")

    assert cluster.execute("GET", key) == "refunded"
    assert_healthy(cluster)


def test_plan_reports_a_copy_that_predates_a_migration_and_its_return(cluster):
    first, second = cluster.shards
    write_keys(cluster)
    survivor, first_quorum = stop_survivor(first)
    migrate_slots(first_quorum, second, [0])
    migrate_slots(second, first_quorum, [0])
    wait_until(lambda: 0 not in second.get_slots(), "the map has the second handoff")
    lose_two_disks(first, survivor)

    assert "keeps slots 0, and may lack writes" in run_recover(survivor, "--fenced").stdout


def test_prepared_copy_wins_over_a_log_that_predates_its_migration(cluster):
    source, target = cluster.shards
    key = write_keys(cluster)[0]
    survivor, source_quorum = stop_survivor(source)
    cluster.execute("SET", key, "refunded")
    primary = source_quorum.wait_for_primary()
    primary.execute("CLUSTER", "ADDGROUP", "tour", "SLOTSRANGE", 0, 0)
    digest = convert_to_dict(primary.execute("IMPORT", "RECORDS", "0"))["digest"]
    primary.execute("IMPORT", "SETRECORDS", "0", digest, 7, "claimed", "0", "loader")
    expected_records = primary.execute("IMPORT", "RECORDS", "0")
    set_slot_migrating(source_quorum, target, 0)
    lose_two_disks(source, survivor)

    run_recover(survivor, "--fenced")

    assert cluster.execute("GET", key) == "refunded"
    owner = target.wait_for_primary()
    assert "tour" in str(owner.execute("CLUSTER", "GETGROUPS"))
    assert owner.execute("IMPORT", "RECORDS", "0") == expected_records
    assert_healthy(cluster)


def test_prepared_copy_wins_over_the_copy_of_an_earlier_owner(start_cluster):
    cluster = start_cluster(3, host_count=0)
    first, second, third = cluster.shards
    key = write_keys(cluster)[0]
    first_survivor, first_quorum = stop_survivor(first)
    second_survivor, second_quorum = stop_survivor(second)
    migrate_slots(first_quorum, second_quorum, [0])
    cluster.execute("SET", key, "refunded")
    set_slot_migrating(second_quorum, third, 0)
    for node in first_quorum.nodes:
        node.kill()
    lose_two_disks(second, second_survivor)
    lose_two_disks(first, first_survivor)

    run_recover(first_survivor, "--fenced")

    assert cluster.execute("GET", key) == "refunded"
    assert_healthy(cluster)


def test_handed_off_copy_wins_over_a_cancelled_migration_of_more_slots(start_cluster):
    cluster = start_cluster(3, host_count=0)
    source, first_target, second_target = cluster.shards
    key = write_keys(cluster)[0]
    # The round trip raises the epoch of slot 1, and thus that of the cancelled job.
    migrate_slots(source, first_target, [1])
    migrate_slots(first_target, source, [1])
    set_paused_slots(source, "0")
    start_migration(source, first_target, [0, 1])
    jobs_command = ("CLUSTER", "GETSLOTMIGRATIONS")
    primary = source.wait_for_primary()
    wait_until(lambda: "paused" in str(primary.execute(*jobs_command)), "the handoff is paused")
    first_target.wait_until_readable()
    first_survivor, first_quorum = stop_survivor(first_target)
    primary.execute("CLUSTER", "CANCELSLOTMIGRATIONS")
    wait_for_migrations(source, first_quorum)
    cluster.execute("SET", key, "refunded")
    second_survivor, second_quorum = stop_survivor(second_target)
    set_slot_migrating(source, second_quorum, 0)
    hand_off_to_dead_target(source, second_quorum)
    lose_two_disks(first_target, first_survivor)
    lose_two_disks(second_target, second_survivor)

    run_recover(primary, "--fenced")

    assert cluster.execute("GET", key) == "refunded"
    assert_healthy(cluster)


@pytest.mark.parametrize("decision", ["handoff", "cancellation"])
def test_later_attempt_wins_over_an_uncommitted_decision(start_cluster, decision):
    cluster = start_cluster(2, fault_injection=True, host_count=0)
    source, target = cluster.shards
    key = write_keys(cluster)[0]
    set_slot_migrating(source, target, 0)
    survivor, source_quorum = source.wait_for_primary(), Shard(source.get_replicas())
    source.wait_until_readable()
    # The target accepts no further attempt until the write has been committed.
    for node in target.nodes:
        node.pause()
    cluster.network.isolate_nodes(survivor)
    if decision == "handoff":
        resume_handoffs(Shard([survivor]))
    else:
        with suppress(OSError), survivor.connect(timeout=1) as client:
            client.try_execute("CLUSTER", "CANCELSLOTMIGRATIONS")
    primary = source_quorum.wait_for_primary()
    survivor.kill()
    cluster.network.heal_links()
    wait_until(lambda: primary.execute("SET", key, "refunded"), "the source accepts writes")
    for node in target.nodes:
        node.resume()
    wait_until(
        lambda: "paused" in str(primary.execute("CLUSTER", "GETSLOTMIGRATIONS")),
        "the target has prepared the second attempt",
    )
    lose_two_disks(source, survivor)

    run_recover(survivor, "--fenced")

    assert cluster.execute("GET", key) == "refunded"
    assert_healthy(cluster)


@pytest.mark.parametrize("rollback", ["cancellation", "partial_plan"])
def test_prepared_copy_loses_to_writes_after_a_rollback(cluster, rollback):
    source, target = cluster.shards
    key = write_keys(cluster)[0]
    survivor, source_quorum = stop_survivor(source)
    set_slot_migrating(source_quorum, target, 0)
    for node in target.nodes:
        node.kill()
    if rollback == "cancellation":
        survivor.start()
        source_quorum.wait_for_primary().execute("CLUSTER", "CANCELSLOTMIGRATIONS")
    else:
        lose_two_disks(source, survivor)
        run_recover(survivor, "--fenced", "--skip-other-shards", check=False)
    source.wait_for_primary().execute("SET", key, "refunded")
    survivor.wait_until_stored(b"refunded")
    survivor.kill()
    lose_two_disks(source, survivor)
    for node in target.nodes:
        node.start()

    run_recover(survivor, "--fenced")

    assert cluster.execute("GET", key) == "refunded"
    assert get_retained_bytes(target) > 0
    assert_healthy(cluster)


@pytest.mark.parametrize("surviving_copy", ["retained", "prepared"])
def test_slot_stays_reserved_if_the_commit_of_its_import_is_lost(start_cluster, surviving_copy):
    cluster = start_cluster(0)
    addresses = [node.address for node in cluster.start_spare_nodes(6)]
    run_program("slotkv", "cluster", "create", *addresses, "--reserve", 0)
    cluster.discover_shards()
    source, target = cluster.shards
    key = make_key(0)
    set_paused_slots(source, "0")
    loader = ImportSource(target.wait_for_primary().connect(), range(2))
    loader.apply_strings({key: "sold"})
    with ThreadPoolExecutor() as executor:
        commit = executor.submit(loader.try_commit)
        wait_until(lambda: "failover-requested" in get_migration_states(target), "it is prepared")
        target.wait_until_readable()
        survivor, target_quorum = stop_survivor(target)
        if surviving_copy == "retained":
            hand_off_to_dead_target(source, target_quorum)
        else:
            resume_handoffs(source)
            assert commit.result() == "OK"
            wait_until(lambda: get_migration_states(source) == ["success"], "the source is done")
    lose_two_disks(target, survivor)

    run_recover(survivor, "--fenced")

    assert cluster.execute("GET", make_key(1)) is None
    owner = source if surviving_copy == "retained" else target
    with owner.wait_for_primary().connect() as client:
        assert get_error_code(client.try_execute("GET", key)) == "CLUSTERDOWN"
    assert_healthy(cluster)
    loader = ImportSource(target.wait_for_primary().connect(), range(2), job_id="retry")
    loader.apply_strings({key: "sold"})
    assert loader.try_commit() == "OK"
    assert cluster.execute("GET", key) == "sold"


def test_uncommitted_handoff_of_a_survivor_does_not_override_the_owner(start_cluster):
    cluster = start_cluster(3, fault_injection=True, host_count=0)
    key = write_keys(cluster)[0]
    source, *others = cluster.shards
    # Of two assignments with one epoch, the map prefers the higher shard ID.
    owner, target = sorted(others, key=lambda shard: get_node_state(shard.nodes[0])["shard_id"])
    set_slot_migrating(source, target, 0)
    survivor, source_quorum = source.wait_for_primary(), Shard(source.get_replicas())
    source.wait_until_readable()
    cluster.network.isolate_nodes(survivor)
    resume_handoffs(Shard([survivor]))
    source_quorum.wait_for_primary()
    survivor.kill()
    cluster.network.heal_links()
    source_quorum.wait_for_primary().execute("CLUSTER", "CANCELSLOTMIGRATIONS")
    resume_handoffs(source_quorum)
    wait_for_migrations(source_quorum, target)
    migrate_slots(source_quorum, owner, [0])
    cluster.execute("SET", key, "refunded")
    lose_two_disks(source, survivor)

    run_recover(survivor, "--fenced")

    assert_healthy(cluster)
    assert cluster.execute("GET", key) == "refunded"


def test_concurrent_commands_agree(start_cluster):
    cluster = start_cluster(3, host_count=0)
    keys = write_keys(cluster)
    survivors = kill_all_but_survivors(cluster.shards)

    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda seed: run_recover(seed, "--fenced"), survivors))

    assert [cluster.execute("GET", key) for key in keys] == ["sold"] * 3


def test_malformed_plan_is_refused(shard):
    with shard.wait_for_primary().connect() as client:
        for arguments in (["PREPAREPLAN", "plan", "digest"], ["COMMITPLAN", "plan"]):
            assert "not an encoded recovery plan" in str(client.try_execute("CLUSTER", *arguments))
        assert "positive integer" in str(client.try_execute("CLUSTER", "DROPRETAINED", "all"))


def test_paused_member_of_a_serving_shard_blocks_no_recovery(cluster):
    key = write_keys(cluster)[1]
    cluster.shards[0].get_replicas()[0].pause()
    [survivor] = kill_all_but_survivors(cluster.shards[1:])

    run_program("slotkv", "shard", "recover", "--node", survivor.address, "--fenced")

    assert survivor.execute("GET", key) == "sold"


def test_healthy_cluster_is_left_alone(cluster):
    terms = [get_node_state(node)["term"] for node in cluster.nodes]

    assert run_operation(cluster, "recover").stdout == "2 of 2 shards are serving.\n"

    assert [get_node_state(node)["term"] for node in cluster.nodes] == terms


def test_recover_skips_outdated_spares(start_cluster):
    cluster = start_cluster(1, host_count=0)
    spares = cluster.start_spare_nodes(8)
    for spare in spares[2:]:
        spare.program = find_previous_release() / "slotkv-server"
        spare.terminate()
        spare.wipe_disk()
        spare.start()
    run_operation(cluster, "add-spare", *(spare.address for spare in spares[2:]))
    [survivor] = kill_all_but_survivors(cluster.shards)
    wait_until(lambda: get_node_state(survivor)["role"] != "replica", "no node serves")
    addresses = [spare.address for spare in spares[:2]]
    run_program("slotkv", "cluster", "add-spare", "--seed", survivor.address, *addresses)

    run_recover(survivor, "--fenced", "--timeout", 20)

    assert all(get_node_state(spare)["has_primary"] for spare in spares[:2])


def test_check_asks_silent_nodes_together(start_cluster):
    cluster = start_cluster(4, host_count=0)
    seed, *silent_nodes = cluster.nodes
    for node in silent_nodes:
        node.pause()
    wait_until(lambda: not get_node_state(seed)["has_primary"], "the quorum is lost")
    command = [get_program("slotkv"), "cluster", "check", "--seed", seed.address]

    def count_waiting_nodes() -> int:
        descriptors = Path(f"/proc/{process.pid}/fd").iterdir()
        return sum(path.readlink().name.startswith("socket") for path in descriptors)

    # In turn, the first round alone would take 22 s, and have one open connection at a time.
    with subprocess.Popen(command) as process:
        wait_until(lambda: count_waiting_nodes() >= len(silent_nodes) - 1, "all are asked", 15)
        process.kill()
    for node in silent_nodes:
        node.resume()
