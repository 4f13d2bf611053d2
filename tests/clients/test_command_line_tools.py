"""The unmodified command-line tools of Valkey 9.1 and of Debian's Redis 7.0."""

from pathlib import Path

import pytest

from harness import (
    SLOT_COUNT,
    ReplyError,
    assert_shard_contents,
    find_optional_program,
    make_key,
    make_strings,
    run_program,
    write_strings,
)
from harness.transfers import (
    get_migration_states,
    start_migration,
    wait_for_migrations,
    wait_until_transfers_released,
)


@pytest.fixture(params=["valkey", "redis"])
def find_tool(request):
    if request.param == "redis":
        return lambda name: Path(f"/usr/bin/redis-{name}")
    return lambda name: find_optional_program("valkey", f"valkey-{name}")


@pytest.mark.parametrize("protocol_flag", ["-2", "-3"])
def test_cli_follows_redirects_from_a_replica(find_tool, cluster, protocol_flag):
    hold, counter = make_key(0, "hold"), make_key(SLOT_COUNT - 1, "sold")
    port = cluster.shards[0].get_replicas()[0].port
    script = f"SET {hold} cart NX EX 600\nINCR {counter}\nMULTI\nINCR {counter}\nEXEC\nGET {hold}\n"

    result = run_program(find_tool("cli"), "-c", protocol_flag, "-p", port, input_text=script)

    replies = [line for line in result.stdout.splitlines() if not line.startswith("-> Redirected")]
    assert replies == ["OK", "1", "OK", "QUEUED", "2", "cart"]


def test_cli_cluster_check_finds_full_coverage(find_tool, cluster):
    result = run_program(find_tool("cli"), "--cluster", "check", cluster.get_seed().address)

    assert "All nodes agree about slots configuration" in result.stdout
    assert "All 16384 slots covered" in result.stdout


def test_benchmark_runs_in_cluster_mode(find_tool, cluster):
    flags = ["--cluster", "-p", cluster.get_seed().port, "-n", 2000, "-r", 100, "-c", 20, "--csv"]

    result = run_program(find_tool("benchmark"), *flags, "-t", "ping,set,get,incr,hset,mset")

    assert "Error" not in result.stdout + result.stderr
    for name in ("PING_INLINE", "SET", "GET", "INCR", "HSET", "MSET (10 keys)"):
        assert f'"{name}",' in result.stdout
    assert all(shard.wait_for_primary().execute("DBSIZE") > 0 for shard in cluster.shards)


def run_reshard(cli, cluster, *flags):
    """Asks to move slots 0 through 4 to the second shard."""
    source_id, target_id = (shard.wait_for_primary().get_id() for shard in cluster.shards)
    command = ["--cluster", "reshard", cluster.get_seed().address, "--cluster-yes", *flags]
    command += ["--cluster-from", source_id, "--cluster-to", target_id, "--cluster-slots", 5]
    return run_program(cli, *command, check=False)


def test_atomic_reshard_moves_slots_with_their_keys(cluster):
    source, target = cluster.shards
    values = make_strings(100, range(5))
    with source.wait_for_primary().connect() as client:
        write_strings(client, values)
    cli = find_optional_program("valkey", "valkey-cli")

    result = run_reshard(cli, cluster, "--cluster-use-atomic-slot-migration")

    assert "failed" not in result.stdout + result.stderr
    assert_shard_contents(source, {})
    assert_shard_contents(target, values)


def test_key_by_key_reshard_names_the_alternative_and_leaves_the_slot_writable(find_tool, cluster):
    source, target = cluster.shards
    key = make_key(2, "counter")
    cluster.execute("INCR", key)

    result = run_reshard(find_tool("cli"), cluster)

    assert "--cluster-use-atomic-slot-migration" in result.stdout + result.stderr
    assert source.wait_for_primary().execute("INCR", key) == 2
    assert target.get_slots()[:3] == [0, 1, SLOT_COUNT // 2]  # Empty slots need no MIGRATE.
    wait_until_transfers_released(cluster)


def test_migrate_does_not_cancel_an_atomic_migration(cluster):
    source, target = cluster.shards
    replicas = target.get_replicas()
    for replica in replicas:
        replica.pause()
    start_migration(source, target, range(5))

    with pytest.raises(ReplyError, match="CLUSTER MIGRATESLOTS"):
        source.wait_for_primary().execute(
            "MIGRATE", "127.0.0.1", replicas[0].port, make_key(2, "k"), 0, 1
        )

    for replica in replicas:
        replica.resume()
    wait_for_migrations(source, target)
    assert get_migration_states(source) == ["success"]
