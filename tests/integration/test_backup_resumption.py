"""A continuous backup has no gap at a failover, a restart or an upgrade of its nodes."""

from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness import make_key, make_strings, run_program, wait_until, write_strings
from harness.archives import (
    Follower,
    flush_cluster,
    record_restore_time,
    restore_contents,
    restore_values,
)
from harness.cluster import Cluster, Shard
from harness.datasets import assert_equal_contents, read_cluster_contents
from harness.frozen_clusters import compute_digests, extract_archive, install_directories
from harness.frozen_followers import extract_continuous_backup, read_expected_restores
from harness.imports import run_import
from harness.proxy import Proxy
from harness.upgrades import find_previous_release, upgrade_node, wait_for_latest_version

StartCluster = Callable[..., Cluster]
StartFollower = Callable[..., Follower]


def request_failover(shard: Shard) -> None:
    primary = shard.wait_for_primary()
    shard.wait_until_replicated()
    shard.get_replicas()[0].execute("CLUSTER", "FAILOVER")
    shard.wait_for_primary(excluded=primary)


def kill_primary(shard: Shard) -> None:
    primary = shard.wait_for_primary()
    primary.kill()
    shard.wait_for_primary(excluded=primary)


def restart_all_members(shard: Shard) -> None:
    for node in shard.nodes:
        node.kill()
    for node in shard.nodes:
        node.start()


@pytest.mark.parametrize("change_primary", [request_failover, kill_primary, restart_all_members])
def test_stream_continues_on_a_new_primary(
    start_cluster: StartCluster,
    start_follower: StartFollower,
    change_primary: Callable[[Shard], None],
) -> None:
    cluster, target = start_cluster(1), start_cluster(1)
    follower = start_follower(cluster)
    follower.wait_until_current()

    with follower.pause_process():
        cluster.execute("RPUSH", "orders", "before")
        change_primary(cluster.shards[0])
        cluster.execute("RPUSH", "orders", "after")
        cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    follower.wait_until_current()

    assert len(follower.list_ranges()) == 1
    assert len(list(follower.directory.glob("stream-*"))) == 1
    [event] = follower.get_status()["events"]
    values = restore_values(target, follower, "--before", event["time"])
    assert values == {"orders": ["before", "after"]}


def test_restarted_follower_records_the_writes_that_it_has_missed(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster, target = start_cluster(1), start_cluster(1)
    follower = start_follower(cluster)
    follower.wait_until_current()
    follower.kill()
    cluster.execute("SET", "seat", "sold")
    request_failover(cluster.shards[0])
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")

    follower.start()
    follower.wait_until_current()

    assert len(follower.list_ranges()) == 1
    [event] = follower.get_status()["events"]
    assert restore_values(target, follower, "--before", event["time"]) == {"seat": "sold"}
    assert follower.run_status("--verify").returncode == 0


def test_flush_in_a_gap_is_listed(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(1, {"repl-backlog-size": "1mb"})
    follower = start_follower(cluster)
    follower.wait_until_current()
    follower.kill()
    with cluster.shards[0].wait_for_primary().connect() as client:
        write_strings(client, make_strings(30, [0], value_size=100_000))
        client.execute("FLUSHALL")

    follower.start()
    follower.wait_until_current()

    assert len(follower.list_ranges()) == 2
    [event] = follower.get_status()["events"]
    assert (event["kind"], event["is_restorable"]) == ("flushall", False)


def test_copy_is_renewed_beside_many_other_streams(
    start_cluster: StartCluster, start_follower: StartFollower, cleanup: ExitStack
) -> None:
    cluster = start_cluster(1)
    follower = start_follower(cluster, "--retention", 1)
    wait_until(follower.list_ranges, "the first copy is whole")
    first_paths = list(follower.directory.glob("stream-*"))
    primary = cluster.shards[0].wait_for_primary()
    clients = [cleanup.enter_context(primary.connect()) for _ in range(8)]
    for client in clients:
        client.execute("BACKUP", "BEGIN", "CONTINUOUS")
        client.execute("BACKUP", "READ")

    def has_deleted_first_files() -> bool:
        for client in clients:
            client.execute("BACKUP", "READ")
        return not any(map(Path.exists, first_paths))

    wait_until(has_deleted_first_files, "the first files are deleted")


def test_stored_backup_of_format_4_restores_whole_and_is_continued(
    start_cluster: StartCluster, cleanup: ExitStack, tmp_path: Path
) -> None:
    directory = extract_continuous_backup(4, tmp_path)
    cluster, target = start_cluster(0), start_cluster(1)
    for flags, expected_digests in read_expected_restores(directory).items():
        flush_cluster(target)
        run_import(target, directory, *flags.split())
        assert compute_digests(target) == expected_digests, flags
    extract_archive(4, tmp_path)
    install_directories(cluster, tmp_path)
    cluster.run_local_start()
    cluster.discover_shards()
    for shard in cluster.shards:
        wait_for_latest_version(shard)

    follower = Follower(cluster, directory)
    cleanup.callback(follower.close)
    follower.wait_until_current()
    cluster.execute("SET", "seat", "sold")
    follower.wait_until_current()
    follower.terminate()

    assert_equal_contents(restore_contents(target, follower), read_cluster_contents(cluster))


def test_follower_of_format_4_records_an_upgrade_and_is_succeeded(
    start_cluster: StartCluster, cleanup: ExitStack, tmp_path: Path
) -> None:
    programs = find_previous_release(4)
    cluster, target = start_cluster(1, program_directory=programs, host_count=0), start_cluster(1)
    [shard] = cluster.shards
    arguments = ["--follow", "--seed", cluster.get_seed().address, "--dir", tmp_path / "refused"]
    refusal = run_program("slotkv", "backup", *arguments, check=False)
    assert "finish the upgrade first" in refusal.stderr
    follower = Follower(cluster, tmp_path / "archive", program=programs / "slotkv")
    cleanup.callback(follower.close)

    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_latest_version(shard)
    follower.wait_until_current()
    cluster.execute("SET", make_key(0), "sold")
    restore_time = record_restore_time(follower)
    shard.wait_for_primary().execute("FLUSHALL")
    follower.wait_until_current()
    follower.terminate()
    follower = Follower(cluster, follower.directory)
    cleanup.callback(follower.close)
    cluster.execute("SET", make_key(1), "held")
    follower.wait_until_current()

    assert restore_values(target, follower) == {make_key(1): "held"}
    [event] = follower.get_status()["events"]
    for flags in (["--until", restore_time], ["--before", event["time"]]):
        assert restore_values(target, follower, *flags) == {make_key(0): "sold"}


def test_proxy_flushes_nodes_that_take_no_command_id(
    start_cluster: StartCluster, start_proxy: Callable[..., Proxy]
) -> None:
    cluster = start_cluster(2, program_directory=find_previous_release(4), host_count=0)
    with start_proxy(cluster).connect() as client:
        client.execute("MSET", make_key(0), "sold", make_key(16383), "held")

        assert client.execute("FLUSHALL") == "OK"

    assert read_cluster_contents(cluster) == {}
