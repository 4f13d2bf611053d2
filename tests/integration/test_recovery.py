"""Catch-up, checkpoints, and restarts with old, empty and corrupt disks."""

import shutil

import pytest

from harness import (
    assert_shard_contents,
    get_error_code,
    make_strings,
    run_program,
    wait_until,
    write_strings,
)

pytestmark = pytest.mark.sanitize

MIB = 2**20
SMALL_LOG = {"checkpoint-log-size": "1mb", "repl-backlog-size": "256kb"}


def get_directory_size(directory):
    return sum(path.stat().st_size for path in directory.rglob("*"))


def wait_for_recent_checkpoints(shard, max_entry_count):
    """Bounds the log that grows during a slow checkpoint, whose segments are kept for reuse."""
    min_index = shard.wait_for_primary().get_info()["commit_index"] - max_entry_count
    wait_until(
        lambda: all(node.get_info()["checkpoint_index"] >= min_index for node in shard.nodes),
        f"every node has a checkpoint at index {min_index} or later",
    )


def assert_serves_no_data(node):
    reply = node.connect(readonly=True).try_execute("GET", "seat")
    assert get_error_code(reply) in ("CLUSTERDOWN", "MOVED"), reply


@pytest.mark.parametrize("method", ["log", "snapshot"])
def test_restarted_replica_catches_up(start_cluster, method):
    [shard] = start_cluster(1, SMALL_LOG if method == "snapshot" else {}).shards
    client = shard.wait_for_primary().connect()
    replica = shard.get_replicas()[0]
    client.execute("SET", "deleted", "1")
    shard.wait_until_replicated()
    replica.kill()
    values = make_strings(5000, value_size=1000)
    client.execute("DEL", "deleted")
    write_strings(client, values)

    replica.start()

    assert_shard_contents(shard, values)
    assert ("snapshot" in replica.read_log()) == (method == "snapshot")
    replica.restart()
    assert_shard_contents(shard, values)


def test_new_keys_count_a_quarter_toward_a_checkpoint(start_cluster):
    [shard] = start_cluster(1, {"checkpoint-log-size": "4mb"}).shards
    primary = shard.wait_for_primary()
    client = primary.connect()
    for index in range(12):
        client.execute("SET", f"blob{index}", "x" * MIB)
    min_index = primary.get_info()["commit_index"]
    for index in range(12, 18):
        client.execute("SET", f"blob{index}", "x" * MIB)

    wait_until(lambda: "wrote a checkpoint" in primary.read_log(), "a checkpoint is written")

    assert int(primary.read_log().split("wrote a checkpoint: index=")[1].split()[0]) > min_index


def test_checkpoints_truncate_the_log_and_preserve_types_and_deadlines(start_cluster):
    [shard] = start_cluster(1, SMALL_LOG).shards
    client = shard.wait_for_primary().connect()
    client.execute("HSET", "cart", "seat", "A1")
    client.execute("SET", "hold", "cart", "EX", 600)
    deadline = client.execute("PEXPIRETIME", "hold")
    for index in range(400):
        client.execute_transaction(["SET", "blob", str(index).ljust(MIB // 2)], ["INCR", "count"])
        if index % 10 == 9:
            wait_for_recent_checkpoints(shard, max_entry_count=10)

    wait_until(
        lambda: all(get_directory_size(node.data_directory) < 100 * MIB for node in shard.nodes),
        "each data directory is below half of the 200 MiB written",
    )
    for node in shard.nodes:
        node.kill()
    for node in shard.nodes:
        node.start()

    shard.wait_until_replicated()
    for node in shard.nodes:
        assert node.execute("HGETALL", "cart") == ["seat", "A1"]
        assert node.execute("PEXPIRETIME", "hold") == deadline
        assert node.execute("GET", "count") == "400"
        assert node.execute("GET", "blob").rstrip() == "399"


def test_checkpoints_catch_up_with_an_unpaced_writer(start_cluster):
    [shard] = start_cluster(1, SMALL_LOG).shards
    client = shard.wait_for_primary().connect()
    for index in range(400):
        client.execute_transaction(["SET", "blob", str(index).ljust(MIB // 2)], ["INCR", "count"])

    wait_for_recent_checkpoints(shard, max_entry_count=10)
    for node in shard.nodes:
        node.kill()
    for node in shard.nodes:
        node.start()

    assert_shard_contents(shard, {"blob": "399".ljust(MIB // 2), "count": "400"})


def test_process_restart_beside_a_dead_peer_does_not_stop_the_shard(shard):
    primary = shard.wait_for_primary()
    shard.get_replicas()[0].kill()
    primary.execute("SET", "seat", "sold")

    primary.restart()

    assert_shard_contents(shard, {"seat": "sold"})


@pytest.mark.parametrize("role", ["primary", "replica"])
def test_node_with_an_empty_disk_rejoins_with_its_identity(shard, role):
    values = make_strings(2000)
    write_strings(shard.wait_for_primary().connect(), values)
    node = shard.wait_for_primary() if role == "primary" else shard.get_replicas()[0]
    node_id = node.get_id()

    node.kill()
    node.wipe_disk()
    node.start()

    assert_shard_contents(shard, values)
    assert node.get_id() == node_id


@pytest.mark.parametrize("is_rebooted", [False, True], ids=["marker", "no_marker"])
@pytest.mark.parametrize("disk", ["old", "empty", "corrupt"])
def test_damaged_node_forms_no_quorum_with_a_lagging_replica(shard, disk, is_rebooted):
    primary = shard.wait_for_primary()
    damaged_replica, lagging_replica = shard.get_replicas()
    damaged_replica.pause()
    damaged_replica.save_disk()
    damaged_replica.resume()
    lagging_replica.kill()
    primary.execute("SET", "seat", "sold-to-cart-7")
    primary.kill()
    damaged_replica.kill()
    if disk == "old":
        damaged_replica.restore_disk()
    elif disk == "empty":
        damaged_replica.wipe_disk()
    else:
        damaged_replica.corrupt_disk(b"sold-to-cart-7")
    if is_rebooted:
        damaged_replica.discard_marker()

    # Only the dead primary still has the write. Each refusal outlasts an election timeout.
    damaged_replica.start()
    lagging_replica.start()
    assert_serves_no_data(damaged_replica)
    assert_serves_no_data(lagging_replica)

    primary.start()
    if disk == "empty":  # Two discarded nodes beside an emptied survivor look the same.
        run_program("slotkv", "shard", "recover", "--node", primary.address)
    assert_shard_contents(shard, {"seat": "sold-to-cart-7"})


def test_restored_directory_and_marker_file_do_not_pass_for_a_process_restart(
    start_cluster, tmp_path
):
    cluster = start_cluster(1)
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    current_replica, lagging_replica = shard.get_replicas()
    primary.pause()
    primary.save_disk()
    marker_copy = shutil.copytree(cluster.marker_directory, tmp_path / "marker_copy")
    primary.resume()
    lagging_replica.kill()
    primary.execute("SET", "seat", "sold")
    primary.kill()
    current_replica.pause()
    primary.restore_disk()
    shutil.copytree(marker_copy, cluster.marker_directory, dirs_exist_ok=True)

    primary.start()
    lagging_replica.start()

    assert "data directory is an old copy" in primary.read_log()
    assert_serves_no_data(primary)
    current_replica.resume()
    assert_shard_contents(shard, {"seat": "sold"})


@pytest.mark.parametrize("settings", [{}, SMALL_LOG], ids=["log", "checkpoint"])
def test_corrupt_directory_is_logged_quarantined_and_recovered(start_cluster, settings):
    [shard] = start_cluster(1, settings).shards
    node = shard.wait_for_primary()
    values = {"seat": "sold-to-cart-7"} | make_strings(5000, value_size=1000)
    write_strings(node.connect(), values)
    node.terminate()
    node.corrupt_disk(b"sold-to-cart-7")

    node.start()

    assert_shard_contents(shard, values)
    [quarantine_directory] = node.data_directory.glob("quarantine*")
    assert any(quarantine_directory.iterdir())
    assert quarantine_directory.name in node.read_log()


def test_shard_with_two_empty_disks_waits_for_the_operator(shard):
    survivor = shard.wait_for_primary()
    replicas = shard.get_replicas()
    survivor.execute("SET", "seat", "sold")
    for node in shard.nodes:
        node.kill()
    for replica in replicas:
        replica.wipe_disk()
    for node in shard.nodes:
        node.start()
    assert_serves_no_data(survivor)
    assert_serves_no_data(replicas[0])

    run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address)

    assert_shard_contents(shard, {"seat": "sold"})


def test_check_reports_a_deleted_data_directory(shard):
    replica = shard.get_replicas()[0]
    shard.wait_for_primary().execute("SET", "seat", "sold")
    shutil.rmtree(replica.data_directory)

    result = run_program("slotkv", "cluster", "check", "--seed", replica.address, check=False)

    assert result.returncode == 1
    assert "data directory has been deleted" in result.stdout + result.stderr
    replica.restart()
    assert_shard_contents(shard, {"seat": "sold"})
    run_program("slotkv", "cluster", "check", "--seed", replica.address, "--timeout", 30)
