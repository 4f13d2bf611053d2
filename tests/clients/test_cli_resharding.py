"""The `--cluster` subcommands of the unmodified Valkey 9.1, Redis 8.8 and Redis 6.2 CLIs."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    ReplyError,
    assert_shard_contents,
    find_optional_program,
    make_key,
    make_strings,
    run_program,
    wait_until,
    write_strings,
)
from harness.transfers import (
    get_migration_states,
    resume_handoffs,
    set_slot_migrating,
    wait_until_transfers_released,
)


@pytest.fixture(params=["valkey", "redis", "redis6"])
def cli(request):
    name = "valkey-cli" if request.param == "valkey" else "redis-cli"
    return find_optional_program(request.param, name)


def run_subcommand(cli, cluster, name, *flags):
    address = cluster.get_seed().address
    return run_program(cli, "--cluster", name, address, "--cluster-yes", *flags, check=False)


def run_reshard(cli, cluster, slot_count, *flags):
    """Asks to move the first `slot_count` slots of the first shard to the second."""
    source_id, target_id = (shard.wait_for_primary().get_id() for shard in cluster.shards[:2])
    flags += ("--cluster-from", source_id, "--cluster-to", target_id, "--cluster-slots", slot_count)
    return run_subcommand(cli, cluster, "reshard", *flags)


def assert_success(result):
    output = result.stdout + result.stderr
    assert result.returncode == 0, output
    assert "ERR" not in output
    assert "failed" not in output


def write_values(shard, slots):
    values = make_strings(1000, slots)
    with shard.wait_for_primary().connect() as client:
        write_strings(client, values)
    return values


def test_reshard_moves_keys_and_loses_no_concurrent_write(cli, start_cluster):
    cluster = start_cluster(3)
    source, target, _ = cluster.shards
    values = write_values(source, range(10))
    is_finished = threading.Event()

    def increment_counter(key):
        count = 0
        while count == 0 or not is_finished.is_set():
            count += 1
            assert cluster.execute("INCR", key) == count
        return key, str(count)

    with ThreadPoolExecutor(4) as executor:
        writers = [executor.submit(increment_counter, make_key(s, "sold")) for s in (0, 3, 6, 9)]
        try:
            result = run_reshard(cli, cluster, 10)
        finally:
            is_finished.set()

    assert_success(result)
    assert_shard_contents(source, {})
    assert_shard_contents(target, values | dict(writer.result() for writer in writers))
    wait_until(lambda: run_subcommand(cli, cluster, "check").returncode == 0, "the check passes")


def test_rebalance_moves_keys(cli, cluster):
    source, target = cluster.shards
    values = write_values(source, range(8))
    weight = f"{target.wait_for_primary().get_id()}=1.003"

    result = run_subcommand(
        cli, cluster, "rebalance", "--cluster-threshold", 0.01, "--cluster-weight", weight
    )

    assert_success(result)
    assert_shard_contents(source, {})
    assert_shard_contents(target, values)


def test_reshard_stops_at_a_slot_group_and_names_it(cli, cluster):
    source, target = cluster.shards
    moved_values, grouped_values = write_values(source, [0, 1]), write_values(source, [2, 3])
    source.wait_for_primary().execute("CLUSTER", "ADDGROUP", "tour", "SLOTSRANGE", 2, 3)

    result = run_reshard(cli, cluster, 5)

    error = "slot group 'tour' moves only as a whole"
    assert error in source.wait_for_primary().read_log()
    if "redis6" in cli.parts:  # This version prints no error.
        assert result.returncode == 1
    else:
        assert error in result.stdout + result.stderr
    wait_until_transfers_released(cluster)
    assert_shard_contents(source, grouped_values)
    assert_shard_contents(target, moved_values)
    assert_success(run_subcommand(cli, cluster, "fix"))


def test_fix_waits_for_a_running_handoff(cli, cluster):
    source, target = cluster.shards
    values = write_values(source, [0])
    set_slot_migrating(source, target, 0)
    assert "slots are open: 0" in run_subcommand(cli, cluster, "check").stdout
    primary = source.wait_for_primary()

    with ThreadPoolExecutor(1) as executor:
        fix = executor.submit(run_subcommand, cli, cluster, "fix")
        wait_until(lambda: primary.get_info("clients")["blocked_clients"], "SETSLOT waits")
        resume_handoffs(source)

    assert_success(fix.result())
    assert_shard_contents(target, values)
    wait_until(lambda: run_subcommand(cli, cluster, "check").returncode == 0, "the check passes")


def test_atomic_reshard_moves_keys(cluster):
    source, target = cluster.shards
    values = write_values(source, range(5))
    cli = find_optional_program("valkey", "valkey-cli")

    assert_success(run_reshard(cli, cluster, 5, "--cluster-use-atomic-slot-migration"))

    assert_shard_contents(source, {})
    assert_shard_contents(target, values)


def test_migrate_is_refused_and_cancels_no_migration(cluster):
    source, target = cluster.shards
    set_slot_migrating(source, target, 2)

    with pytest.raises(ReplyError, match="CLUSTER MIGRATESLOTS"):
        source.wait_for_primary().execute(
            "MIGRATE", "127.0.0.1", target.nodes[0].port, make_key(2, "k"), 0, 1
        )

    resume_handoffs(source)
    wait_until_transfers_released(cluster)
    wait_until(lambda: get_migration_states(source) == ["success"], "the migration succeeds")
