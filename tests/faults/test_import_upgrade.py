"""An import that began before or during an upgrade resumes, and is never applied twice."""

import signal

import pytest

from faults.test_upgrade import upgrade_node, wait_for_shard_version
from harness import make_key, run_program
from harness.datasets import read_cluster_contents
from harness.imports import mark_known_issue, run_failing_import, run_import
from harness.operations import run_operation
from harness.programs import find_release_directory, get_program
from harness.transfers import (
    get_migration_states,
    migrate_slots,
    start_migration,
    wait_for_migrations,
)


@pytest.mark.parametrize("follow_flags", [[], ["--follow"]], ids=["snapshot", "follow"])
@pytest.mark.parametrize("uses_old_cli", [True, False], ids=["old_cli", "new_cli"])
def test_import_of_format_version_2_resumes_after_the_upgrade(
    start_cluster, start_reference, uses_old_cli, follow_flags
):
    directory = find_release_directory(2)
    cluster = start_cluster(1, program_directory=directory, host_count=0)
    [shard] = cluster.shards
    source = start_reference("valkey")
    hold_key, counter_key, late_key = make_key(0, "hold"), make_key(0, "sold"), make_key(9000)
    source.execute("MSET", hold_key, "cart", counter_key, 10, late_key, 1)
    flags = ["--replace", *follow_flags]
    program = directory / "slotkv" if uses_old_cli else get_program("slotkv")
    arguments = ["import", "--to", cluster.get_seed().address, "--from", source.url]
    run_program(program, *arguments, *flags, "--slots", "0-8191")
    cluster.execute("DEL", hold_key)
    cluster.execute("INCR", counter_key)
    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_shard_version(shard)

    assert "skipping 8192 slots" in run_import(cluster, source.url, *flags).stderr

    expected = {counter_key: ("string", "11", -1), late_key: ("string", "1", -1)}
    assert read_cluster_contents(cluster) == expected
    shard.wait_for_primary().execute("FLUSHALL")
    assert "uncertain whether slots 0-8191 " in run_failing_import(cluster, source.url, *flags)


def test_overlapping_runs_publish_once_in_format_version_2(
    start_cluster, start_reference, start_stopped_import
):
    cluster = start_cluster(1, program_directory=find_release_directory(2), host_count=0)
    source = start_reference("valkey")
    source.execute("SET", "sold", 10)
    run = start_stopped_import(cluster, source, "--replace")
    run_import(cluster, source.url, "--replace", "--scan")
    cluster.execute("INCR", "sold")

    run.process.send_signal(signal.SIGCONT)

    assert "another run of this import" in run.wait_for_exit(1)
    assert cluster.execute("GET", "sold") == "11"


@pytest.mark.parametrize("uses_file", [False, True], ids=["server", "file"])
def test_import_of_format_version_2_is_not_repeated_after_its_shard_is_removed(
    start_cluster, start_reference, uses_file
):
    directory = find_release_directory(2)
    cluster = start_cluster(2, program_directory=directory, host_count=0)
    source = start_reference("valkey")
    hold_key, counter_key = make_key(16383, "hold"), make_key(16383, "sold")
    source.execute("MSET", hold_key, "cart", counter_key, 10)
    location = source.save_snapshot() if uses_file else source.url
    arguments = ["import", "--to", cluster.get_seed().address, "--from", location]
    run_program(directory / "slotkv", *arguments, "--slots", 16383)
    cluster.execute("DEL", hold_key)
    for shard in cluster.shards:
        for node in shard.nodes:
            upgrade_node(shard, node)
        wait_for_shard_version(shard)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)

    error = run_failing_import(cluster, location, "--slots", 16383)
    assert "uncertain whether slots 16383 " in error
    assert cluster.execute("MGET", hold_key, counter_key) == [None, "10"]


HOLD_KEY, COUNTER_KEY = make_key(16383, "hold"), make_key(16383, "sold")


@pytest.fixture
def source(start_reference):
    server = start_reference("valkey")
    server.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10, make_key(0), 1)
    return server


def start_old_cluster(start_cluster, shard_count):
    return start_cluster(shard_count, program_directory=find_release_directory(2), host_count=0)


def run_old_import(cluster, source, *flags):
    arguments = ["import", "--to", cluster.get_seed().address, "--from", source.url]
    run_program(find_release_directory(2) / "slotkv", *arguments, *flags)


def upgrade_shards(*shards):
    for shard in shards:
        for node in shard.nodes:
            upgrade_node(shard, node)
        wait_for_shard_version(shard)


def sell_seat(cluster):
    assert cluster.execute("DEL", HOLD_KEY) == 1
    assert cluster.execute("INCR", COUNTER_KEY) == 11


def assert_seat_is_sold(cluster):
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def remove_last_shard(cluster):
    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)


def test_import_of_format_version_2_is_not_repeated_with_a_destination(start_cluster, source):
    cluster = start_old_cluster(start_cluster, 1)
    run_old_import(cluster, source)
    sell_seat(cluster)
    upgrade_shards(*cluster.shards)

    error = run_failing_import(cluster, source.url, "--to-shard", cluster.nodes[0].address)

    assert "nothing was copied" in error
    assert_seat_is_sold(cluster)


def test_slots_imported_in_format_version_2_do_not_return_to_it(start_cluster, source):
    cluster = start_old_cluster(start_cluster, 2)
    old_shard, upgraded_shard = cluster.shards
    run_old_import(cluster, source)
    upgrade_shards(upgraded_shard)

    start_migration(upgraded_shard, old_shard, range(16383, 16384))
    wait_for_migrations(upgraded_shard, old_shard)

    assert get_migration_states(upgraded_shard) == ["failed"]


def test_refilled_slots_do_not_hide_a_flushed_import_of_format_version_2(start_cluster, source):
    cluster = start_old_cluster(start_cluster, 1)
    run_old_import(cluster, source, "--slots", "0,16383")
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    upgrade_shards(*cluster.shards)
    run_import(cluster, source.url, "--restart", "--slots", 16383)

    assert "uncertain whether slots 0 " in run_failing_import(cluster, source.url)


def test_client_keys_do_not_hide_a_flushed_import_of_format_version_2(start_cluster, source):
    cluster = start_old_cluster(start_cluster, 1)
    run_old_import(cluster, source, "--slots", 0)
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    cluster.execute("SET", make_key(0, "health"), 1)
    upgrade_shards(*cluster.shards)

    result = run_import(cluster, source.url, check=False)

    assert result.returncode == 1 or cluster.execute("GET", make_key(0)) == "1"


def test_no_slot_is_unfinished_if_some_jobs_of_format_version_2_are_lost(start_cluster, source):
    cluster = start_old_cluster(start_cluster, 2)
    kept, removed = cluster.shards
    run_old_import(cluster, source, "--slots", "16382-16383")
    sell_seat(cluster)
    migrate_slots(removed, kept, range(16383, 16384))
    upgrade_shards(kept, removed)
    remove_last_shard(cluster)

    assert "nothing was copied" in run_failing_import(cluster, source.url, "--slots", 16383)

    assert_seat_is_sold(cluster)


def evict_jobs(shard, first_index=0):
    with shard.wait_for_primary().connect() as client:
        for index in range(first_index, first_index + 1000):
            begin_command = ["IMPORT", "BEGIN", index, "SLOTSRANGE", 0, 0]
            client.execute_pipeline([begin_command, ["IMPORT", "COMMIT", index, 0]])


@pytest.mark.parametrize("loss", ["evicted_jobs", "removed_shard"])
@pytest.mark.parametrize("flags", [[], ["--replace"]], ids=["keep", "replace"])
def test_import_is_not_repeated_if_all_jobs_of_format_version_2_are_lost(
    start_cluster, source, flags, loss
):
    cluster = start_old_cluster(start_cluster, 1 if loss == "evicted_jobs" else 2)
    run_old_import(cluster, source, *flags, "--slots", 16383)
    sell_seat(cluster)
    if loss == "evicted_jobs":
        evict_jobs(cluster.shards[0])
    else:
        migrate_slots(cluster.shards[1], cluster.shards[0], range(16383, 16384))
    upgrade_shards(*cluster.shards)
    if loss == "removed_shard":
        remove_last_shard(cluster)

    run_import(cluster, source.url, *flags, "--slots", 16383, check=False)

    assert_seat_is_sold(cluster)


@pytest.mark.parametrize("moves_slot", [False, True])
def test_runs_before_and_after_the_upgrade_publish_once(
    start_cluster, source, start_stopped_import, moves_slot
):
    cluster = start_old_cluster(start_cluster, 2)
    earlier_run = start_stopped_import(cluster, source, "--slots", 16383)
    upgrade_shards(*cluster.shards)
    later_run = start_stopped_import(cluster, source, "--slots", 16383)
    earlier_run.process.send_signal(signal.SIGCONT)
    earlier_run.wait_for_exit()
    sell_seat(cluster)
    if moves_slot:
        migrate_slots(cluster.shards[1], cluster.shards[0], range(16383, 16384))

    later_run.process.send_signal(signal.SIGCONT)

    assert "another run" in later_run.wait_for_exit(1)
    assert_seat_is_sold(cluster)


def test_later_import_does_not_hide_the_lost_jobs_of_format_version_2(
    start_cluster, source, start_reference
):
    cluster = start_old_cluster(start_cluster, 1)
    run_old_import(cluster, source)
    sell_seat(cluster)
    upgrade_shards(*cluster.shards)
    run_import(cluster, start_reference("valkey").url, "--restart")
    evict_jobs(cluster.shards[0])

    assert "nothing was copied" in run_failing_import(cluster, source.url, "--slots", 16383)

    assert_seat_is_sold(cluster)


NO_RECORD = mark_known_issue("no record of format version 1 remains")


@pytest.mark.parametrize(
    "loss", ["evicted_jobs", "removed_shard", pytest.param("all_jobs", marks=NO_RECORD)]
)
def test_import_is_not_repeated_if_format_version_1_has_lost_its_jobs(
    start_cluster, source, start_reference, loss
):
    directory = find_release_directory(1)
    shard_count = 2 if loss == "removed_shard" else 1
    cluster = start_cluster(shard_count, program_directory=directory)
    command = [directory / "slotkv", "import", "--to", cluster.get_seed().address]
    run_program(*command, "--from", source.url, "--slots", 16383)
    sell_seat(cluster)
    if loss == "removed_shard":
        run_program(*command, "--from", start_reference("valkey").url, "--slots", 0)
        migrate_slots(cluster.shards[1], cluster.shards[0], range(16383, 16384))
    else:
        evict_jobs(cluster.shards[0])
    upgrade_shards(*cluster.shards)
    if loss == "removed_shard":
        remove_last_shard(cluster)
    elif loss == "all_jobs":
        evict_jobs(cluster.shards[0], first_index=1000)

    error = run_failing_import(
        cluster,
        source.url,
        "--slots",
        16383,
        has_known_effect=lambda: cluster.execute("GET", HOLD_KEY) == "cart",
    )

    assert "Add --restart" in error
    assert_seat_is_sold(cluster)
    run_import(cluster, source.url, "--slots", 16383, "--restart")
    assert cluster.execute("GET", HOLD_KEY) == "cart"


@pytest.mark.parametrize("removes_shard", [False, True])
def test_stalled_run_does_not_publish_after_another_in_format_version_2(
    start_cluster, source, start_stopped_import, removes_shard
):
    cluster = start_old_cluster(start_cluster, 2)
    run = start_stopped_import(cluster, source, "--slots", 16383)
    run_import(cluster, source.url, "--replace", "--scan", "--slots", 16383)
    sell_seat(cluster)
    if removes_shard:
        remove_last_shard(cluster)

    run.process.send_signal(signal.SIGCONT)

    assert "another run" in run.wait_for_exit(1)
    assert_seat_is_sold(cluster)


def test_old_program_does_not_publish_slots_that_have_an_origin(cluster, source):
    run_import(cluster, source.url, "--replace")
    sell_seat(cluster)
    arguments = ["import", "--to", cluster.get_seed().address, "--from", source.url]

    program = find_release_directory(2) / "slotkv"
    result = run_program(program, *arguments, "--timeout", 5, check=False)

    assert result.returncode == 1
    assert_seat_is_sold(cluster)
