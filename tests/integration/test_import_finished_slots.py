"""A repeated `slotkv import` skips exactly the slots that still have the data of an earlier run."""

import os
import shutil
import signal
import subprocess
from collections.abc import Callable

import pytest

from harness import encode_command, make_key, run_program, wait_until
from harness.cluster import Cluster
from harness.datasets import read_cluster_contents, read_contents
from harness.imports import mark_known_issue, run_failing_import, run_import
from harness.operations import run_operation
from harness.programs import get_program
from harness.reference_servers import ReferenceServer, form_reference_cluster
from harness.transfers import migrate_slots

HOLD_KEY, COUNTER_KEY = make_key(16383, "hold"), make_key(16383, "sold")


@pytest.fixture
def source(start_reference):
    server = start_reference("valkey")
    server.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10, make_key(0), 1, make_key(1), 1)
    return server


def sell_seat(cluster):
    assert cluster.execute("DEL", HOLD_KEY) == 1
    assert cluster.execute("INCR", COUNTER_KEY) == 11


def assert_repeat_copies_nothing(cluster, location):
    assert "nothing was copied" in run_failing_import(cluster, location, "--replace")
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def test_slot_of_a_recreated_shard_is_imported_again(cluster, source):
    kept, lost = cluster.shards
    run_import(cluster, source.url)
    migrate_slots(kept, lost, range(1))
    addresses = [node.address for node in cluster.start_spare_nodes(3)]
    for node in lost.nodes:
        node.kill()
    run_program(
        *("slotkv", "shard", "recreate", "--seed", kept.nodes[0].address, "--accept-data-loss"),
        *("--fenced", "--shard", lost.nodes[0].address, *addresses),
    )

    assert "skipping 8191 slots" in run_import(cluster, source.url).stderr

    assert cluster.execute("GET", make_key(0)) == "1"


def test_flushed_slots_are_imported_again_despite_new_keys(cluster, source):
    run_import(cluster, source.url, "--slots", "0-1")
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    for slot in (0, 1):
        cluster.execute("SET", make_key(slot, "health"), 1)

    run_import(cluster, source.url)

    assert read_contents(source).items() <= read_cluster_contents(cluster).items()


def test_slots_whose_keys_were_deleted_are_neither_skipped_nor_revived(cluster, source):
    run_import(cluster, source.url, "--slots", "0-1")
    cluster.execute("DEL", make_key(0), make_key(1))

    error = run_failing_import(cluster, source.url)

    assert "uncertain whether slots 0-1 " in error and "--slots 2-16383" in error
    assert read_cluster_contents(cluster) == {}
    run_import(cluster, source.url, "--restart")
    assert read_cluster_contents(cluster) == read_contents(source)


def test_flush_during_a_run_fails_it(cluster, source, start_following, cutover_path):
    run_import(cluster, source.url, "--follow", "--slots", "0-1")
    run = start_following(cluster, source)

    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    cutover_path.touch()

    assert "slots 0-1 no longer have the origin" in run.wait_for_exit(1)


def test_restart_of_one_slot_leaves_the_others_finished(cluster, source):
    run_import(cluster, source.url, "--replace")
    run_import(cluster, source.url, "--replace", "--restart", "--slots", 1)
    sell_seat(cluster)

    assert_repeat_copies_nothing(cluster, source.url)


def test_slots_of_a_removed_shard_stay_finished(cluster, source):
    run_import(cluster, source.url, "--replace")
    sell_seat(cluster)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)

    assert_repeat_copies_nothing(cluster, source.url)


def test_source_cluster_is_recognized_without_one_of_its_nodes(cluster, start_reference):
    servers = [start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2)]
    primary, replica = sorted(servers, key=lambda server: server.execute("CLUSTER", "MYID"))
    replica_id = replica.execute("CLUSTER", "MYID")
    form_reference_cluster([primary])
    replica.replicate_from(primary)
    primary.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    wait_until(lambda: replica_id in str(primary.execute("CLUSTER", "SLOTS")), "it is listed")
    run_import(cluster, primary.url, "--replace")
    sell_seat(cluster)

    replica.kill()
    primary.execute("CLUSTER", "FORGET", replica_id)

    assert_repeat_copies_nothing(cluster, primary.url)


def test_promoted_replica_of_the_source_is_no_new_source(cluster, source, start_reference):
    replica = start_reference("valkey")
    replica.replicate_from(source)
    run_import(cluster, source.url, "--replace")
    sell_seat(cluster)

    replica.execute("REPLICAOF", "NO", "ONE")

    assert_repeat_copies_nothing(cluster, replica.url)


def test_restarted_source_is_no_new_source(cluster, source):
    run_import(cluster, source.url, "--replace")
    sell_seat(cluster)
    wait_until(source.save_snapshot, "the child process of the import has exited")

    source.restart()

    assert_repeat_copies_nothing(cluster, source.url)


def test_copy_of_a_file_is_no_new_source(cluster, source, tmp_path):
    path = source.save_snapshot()
    run_import(cluster, path, "--replace")
    sell_seat(cluster)

    assert_repeat_copies_nothing(cluster, shutil.copy(path, tmp_path))


def test_slower_run_does_not_publish_what_another_has_finished(cluster, source, start_import):
    # The snapshot of the slower run takes until the source ends it.
    source.execute("CONFIG", "SET", "rdb-key-save-delay", 30_000_000)
    run = start_import(cluster, source.url, "--replace")
    wait_until(lambda: "rdb_bgsave_in_progress:1" in source.execute("INFO"), "the source forks")
    run.process.send_signal(signal.SIGSTOP)
    source.execute("CONFIG", "SET", "rdb-key-save-delay", 0)
    source.execute("CLIENT", "KILL", "TYPE", "replica")
    run_import(cluster, source.url, "--replace", "--scan")
    sell_seat(cluster)

    run.process.send_signal(signal.SIGCONT)

    assert "another run has finished slots" in run.wait_for_exit(1)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def assert_run_is_superseded(cluster, run):
    run.process.send_signal(signal.SIGCONT)
    assert "another run has finished slots" in run.wait_for_exit(1)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def test_later_run_does_not_publish_what_an_overlapping_one_has_finished(
    cluster, source, start_stopped_import
):
    earlier_run = start_stopped_import(cluster, source, "--replace", "--slots", 16383)
    run_import(cluster, source.url, "--replace", "--scan", "--slots", 0)
    later_run = start_stopped_import(cluster, source, "--replace")
    earlier_run.process.send_signal(signal.SIGCONT)
    earlier_run.wait_for_exit()
    sell_seat(cluster)

    assert_run_is_superseded(cluster, later_run)


def test_overlapping_runs_agree_although_the_source_has_another_node(
    cluster, start_reference, start_stopped_import
):
    servers = [start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2)]
    source, replica = servers
    form_reference_cluster([source])
    source.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    run = start_stopped_import(cluster, source, "--replace")
    replica.replicate_from(source)
    run_import(cluster, source.url, "--replace", "--scan")
    sell_seat(cluster)

    assert_run_is_superseded(cluster, run)


def test_slower_run_does_not_pull_what_another_has_finished(cluster, source, start_stopped_import):
    destination, owner = cluster.shards
    flags = ["--replace", "--slots", 16383, "--to-shard", destination.nodes[0].address]
    run = start_stopped_import(cluster, source, *flags)
    run_import(cluster, source.url, *flags, "--scan")
    migrate_slots(destination, owner, range(16383, 16384))
    sell_seat(cluster)

    assert_run_is_superseded(cluster, run)


def test_other_destination_makes_no_new_import(cluster, source):
    run_import(cluster, source.url, "--replace")
    sell_seat(cluster)
    flags = ["--replace", "--to-shard", cluster.shards[0].nodes[0].address]

    assert "nothing was copied" in run_failing_import(cluster, source.url, *flags)

    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def import_from_pipe(cluster, content, *flags):
    command = [get_program("slotkv"), "import", "--to", cluster.get_seed().address]
    return subprocess.run(
        [*command, "--from", "/dev/stdin", *flags], input=content, capture_output=True, check=False
    )


@pytest.mark.parametrize("flags", [[], ["--replace"]], ids=["keep", "replace"])
def test_import_from_a_pipe_resumes_and_is_not_repeated(cluster, source, flags):
    path = source.save_snapshot()
    content = path.read_bytes()
    assert import_from_pipe(cluster, content, *flags, "--slots", "16383").returncode == 0
    sell_seat(cluster)

    assert import_from_pipe(cluster, content, *flags).returncode == 0

    assert b"has finished all" in import_from_pipe(cluster, content, *flags).stderr
    assert "has finished all" in run_failing_import(cluster, path, *flags)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]
    assert cluster.execute("GET", make_key(0)) == "1"


def test_only_replace_needs_restart_for_other_content_in_a_pipe(cluster, source):
    contents = []
    for index in range(2):
        source.execute("SET", f"added:{index}", 1)
        contents.append(source.save_snapshot().read_bytes())
    for content in contents:
        assert import_from_pipe(cluster, content).returncode == 0
    assert import_from_pipe(cluster, contents[0], "--replace", "--restart").returncode == 0
    sell_seat(cluster)

    assert b"nothing was copied" in import_from_pipe(cluster, contents[1], "--replace").stderr

    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


@pytest.mark.parametrize("change", ["touched", "copied", "appended"])
def test_changed_log_is_no_new_source(cluster, tmp_path, change):
    path = tmp_path / "source.aof"
    path.write_bytes(encode_command(["MSET", HOLD_KEY, "cart", COUNTER_KEY, 10]))
    run_import(cluster, path, "--replace")
    sell_seat(cluster)

    if change == "touched":
        os.utime(path, (1, 1))
    elif change == "copied":
        path = shutil.copy(path, tmp_path / "copy.aof")
    else:
        path.write_bytes(path.read_bytes() + encode_command(["SET", "added", 1]))

    assert_repeat_copies_nothing(cluster, path)


@pytest.mark.parametrize("is_renamed", [False, True], ids=["same_path", "same_replication_id"])
def test_later_snapshot_is_no_new_source(cluster, source, start_reference, tmp_path, is_renamed):
    if is_renamed:  # Only a server with a replication backlog saves its replication ID.
        start_reference("valkey").replicate_from(source)
    run_import(cluster, wait_until(source.save_snapshot, "no child remains"), "--replace")
    sell_seat(cluster)

    source.execute("SET", "added", 1)
    path = source.save_snapshot()

    assert_repeat_copies_nothing(cluster, shutil.copy(path, tmp_path) if is_renamed else path)


def test_slots_that_another_import_has_replaced_are_not_skipped(cluster, tmp_path):
    first_path, second_path = tmp_path / "first.aof", tmp_path / "second.aof"
    for path in (first_path, second_path):
        path.write_bytes(encode_command(["MSET", make_key(0), path.stem, HOLD_KEY, path.stem]))
    run_import(cluster, first_path, "--replace", "--slots", 0)
    run_import(cluster, second_path, "--replace", "--restart", "--slots", 0)

    assert "uncertain whether slots 0 " in run_failing_import(cluster, first_path, "--replace")

    run_import(cluster, first_path, "--replace", "--restart")
    assert [cluster.execute("GET", key) for key in (make_key(0), HOLD_KEY)] == ["first"] * 2
    assert "has finished all" in run_failing_import(cluster, first_path, "--replace")


def test_many_sources_are_imported_and_none_twice(start_cluster, tmp_path):
    cluster = start_cluster(1)
    paths = [tmp_path / f"{index}.aof" for index in range(40)]
    for index, path in enumerate(paths):
        # About 4,000 ranges of populated slots give an origin of 16 KiB.
        commands = [["SET", f"{index}:{number}", 1] for number in range(10_000)]
        path.write_bytes(b"".join(map(encode_command, commands)))
        run_import(cluster, path)
    assert cluster.execute("DEL", "0:0") == 1

    for path in (paths[0], paths[-1]):
        assert "nothing was copied" in run_failing_import(cluster, path)

    assert cluster.shards[0].wait_for_primary().execute("DBSIZE") == 10_000 * len(paths) - 1


def write_log(path, *command):
    path.write_bytes(encode_command(command))
    return path


def test_replace_needs_restart_for_the_keys_of_any_earlier_import(cluster, source, tmp_path):
    cluster.execute("SET", make_key(0), "live")
    run_import(cluster, source.url, "--slots", 16383)
    sell_seat(cluster)
    path = write_log(tmp_path / "other.aof", "MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    run_import(cluster, path, "--replace", "--slots", "0-99")

    error = run_failing_import(cluster, path, "--replace")

    assert "Add --restart --slots 100-16383 " in error
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]
    run_import(cluster, path, "--replace", "--restart", "--slots", "100-16383")
    assert cluster.execute("GET", COUNTER_KEY) == "10"


def test_slots_that_restart_has_refilled_do_not_hide_the_emptied_ones(cluster, tmp_path):
    keys = [make_key(slot) for slot in range(3)]
    path = write_log(tmp_path / "first.aof", "MSET", keys[0], 1, keys[1], 1, keys[2], 1)
    run_import(cluster, path, "--slots", "0-2")
    cluster.execute("DEL", *keys)
    run_import(cluster, shutil.copy(path, tmp_path / "copy.aof"), "--restart", "--slots", "0-1")

    assert "uncertain whether slots 2 " in run_failing_import(cluster, path)


def assert_repeat_revives_nothing(cluster, location):
    error = run_failing_import(
        cluster, location, has_known_effect=lambda: cluster.execute("GET", HOLD_KEY) == "cart"
    )
    assert "nothing was copied" in error
    assert cluster.execute("GET", HOLD_KEY) is None


def test_source_is_recognized_by_the_replication_id_of_its_first_snapshot(
    cluster, source, start_reference
):
    run_import(cluster, source.url)
    sell_seat(cluster)
    wait_until(source.save_snapshot, "the child process of the import has exited")

    assert_repeat_revives_nothing(cluster, start_reference("valkey", "--dir", source.directory).url)


def test_link_to_another_file_is_no_new_source(cluster, tmp_path):
    link = tmp_path / "latest.aof"
    link.symlink_to(write_log(tmp_path / "first.aof", "MSET", HOLD_KEY, "cart", COUNTER_KEY, 10))
    run_import(cluster, link)
    sell_seat(cluster)

    link.unlink()
    link.symlink_to(write_log(tmp_path / "second.aof", "SET", HOLD_KEY, "cart"))

    assert_repeat_revives_nothing(cluster, link)


@pytest.mark.parametrize("moves_first", [False, True])
def test_other_destination_makes_no_new_import_of_a_pipe(cluster, source, moves_first):
    content = source.save_snapshot().read_bytes()
    flags = ["--to-shard", cluster.shards[0].nodes[0].address]
    assert import_from_pipe(cluster, content, *(flags if moves_first else [])).returncode == 0
    sell_seat(cluster)

    result = import_from_pipe(cluster, content, *([] if moves_first else flags))

    assert b"nothing was copied" in result.stderr
    assert cluster.execute("GET", HOLD_KEY) is None


def test_slots_of_a_later_run_do_not_hide_an_emptied_rehearsal(cluster, tmp_path):
    keys = [make_key(slot) for slot in range(3)]
    path = write_log(tmp_path / "source.aof", "MSET", keys[0], 1, keys[1], 1, keys[2], 1)
    run_import(cluster, path, "--slots", 0)
    cluster.execute("DEL", keys[0])
    run_import(cluster, path, "--slots", "1-2")

    assert "uncertain whether slots 0 " in run_failing_import(cluster, path)


def test_refused_cutover_is_not_advised_to_omit_its_finished_slots(cluster, source):
    run_import(cluster, source.url, "--follow", "--slots", "0-1")
    cluster.execute("DEL", make_key(0), make_key(1))
    run_import(cluster, source.url, "--follow", "--slots", 16383)

    error = run_failing_import(cluster, source.url, "--follow")

    assert "it is uncertain" in error and "--slots" not in error


def test_slower_replace_does_not_overwrite_an_import_with_other_options(
    cluster, source, start_stopped_import
):
    run = start_stopped_import(cluster, source, "--replace")
    run_import(cluster, source.url, "--scan")
    sell_seat(cluster)

    assert_run_is_superseded(cluster, run)


def test_run_does_not_publish_while_a_job_without_an_origin_may_commit(cluster, source):
    job_id = f"import-{'0' * 16}-{'0' * 32}-0"
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("CONFIG", "SET", "import-idle-timeout-ms", 600_000)
        client.execute("IMPORT", "BEGIN", job_id, "SLOTSRANGE", 0, 0, "REPLACE")

        assert job_id in run_failing_import(cluster, source.url, "--slots", 0)

    assert cluster.execute("GET", make_key(0)) is None


@pytest.mark.parametrize("writer", ["import", "client"])
@pytest.mark.parametrize("mode", ["file", "snapshot", "scan", "follow"])
def test_other_keys_do_not_hide_an_emptied_rehearsal(cluster, source, tmp_path, mode, writer):
    location = source.save_snapshot() if mode == "file" else source.url
    flags = {"scan": ["--scan"], "follow": ["--follow", "--merge"]}.get(mode, [])
    run_import(cluster, location, *flags, "--slots", "0-4095")
    cluster.execute("DEL", make_key(0), make_key(1))
    command = ["MSET", make_key(0, "other"), 1, make_key(1, "other"), 1]
    if writer == "import":
        run_import(cluster, write_log(tmp_path / "other.aof", *command))
    else:
        cluster.execute(*command)

    error = run_failing_import(cluster, location, *flags)

    assert "uncertain whether slots 0-4095 " in error and "--restart" in error
    run_import(cluster, location, *flags, "--restart")
    assert read_contents(source).items() <= read_cluster_contents(cluster).items()


def test_remaining_slots_of_a_run_do_not_hide_an_emptied_one(cluster, source):
    run_import(cluster, source.url, "--slots", "0-1,16383")
    cluster.execute("DEL", make_key(0))

    assert "uncertain whether slots 0-1,16383 " in run_failing_import(cluster, source.url)


def test_import_resumes_although_its_keys_have_expired(cluster, tmp_path):
    path = tmp_path / "source.aof"
    commands = [["SET", make_key(0), 1, "PXAT", 1], ["SET", HOLD_KEY, "cart"]]
    path.write_bytes(b"".join(map(encode_command, commands)))
    run_import(cluster, path, "--slots", 0)

    assert "skipping 1 slots" in run_import(cluster, path).stderr


def test_replace_does_not_skip_keys_that_another_import_has_recreated(cluster, source, tmp_path):
    run_import(cluster, source.url, "--replace", "--slots", 0)
    cluster.execute("DEL", make_key(0))
    run_import(cluster, write_log(tmp_path / "other.aof", "SET", make_key(0), "other"))

    assert "uncertain whether slots 0 " in run_failing_import(cluster, source.url, "--replace")


def test_advised_slots_replace_the_selected_ones(cluster, source):
    run_import(cluster, source.url, "--slots", 0)
    cluster.execute("DEL", make_key(0))

    error = run_failing_import(cluster, source.url, "--slots", "0-9")

    assert "use --slots 1-9. Omit any other --slots" in error
    run_import(cluster, source.url, "--slots", "1-9")


def test_snapshot_of_a_followed_source_is_no_new_source(cluster, source):
    run_import(cluster, source.url, "--follow")
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, wait_until(source.save_snapshot, "no child remains"))


@pytest.mark.parametrize("imports_file_first", [False, True])
def test_cluster_and_the_snapshot_of_a_node_are_one_source(
    cluster, start_reference, imports_file_first
):
    seed, owner = (start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([seed, owner])
    owner.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    # Only a server with a replication backlog saves its replication ID.
    run_import(cluster, seed.url, *(["--dry-run"] if imports_file_first else []))
    path = wait_until(owner.save_snapshot, "no child remains")
    if imports_file_first:
        run_import(cluster, path)
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, seed.url if imports_file_first else path)


def test_snapshot_of_a_scanned_source_is_no_new_source(cluster, source):
    run_import(cluster, source.url, "--scan")
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, source.save_snapshot())


def test_restarted_snapshot_of_a_scanned_source_resumes(cluster, source):
    run_import(cluster, source.url, "--scan", "--slots", "1-16383")
    path = source.save_snapshot()
    run_import(cluster, path, "--restart", "--slots", "1-16383")

    assert "skipping 16383 slots" in run_import(cluster, path).stderr


@mark_known_issue("the file has no replication ID")
def test_moved_snapshot_of_a_scanned_source_is_no_new_source(cluster, source, tmp_path):
    run_import(cluster, source.url, "--scan")
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, source.save_snapshot().rename(tmp_path / "moved.rdb"))


def test_scanned_sources_with_equal_snapshot_paths_are_unrelated(cluster, source, start_reference):
    other_source = start_reference("valkey", "--dir", source.directory)
    other_source.execute("SET", "other", 1)
    run_import(cluster, source.url, "--scan")

    run_import(cluster, other_source.url, "--scan")

    assert cluster.execute("GET", "other") == "1"


def test_source_that_forbids_config_is_scanned(cluster, source):
    source.execute("ACL", "SETUSER", "default", "-config")

    run_import(cluster, source.url, "--scan")

    assert cluster.execute("EXISTS", HOLD_KEY) == 1


def test_server_of_an_imported_snapshot_is_no_new_source(cluster, source):
    run_import(cluster, source.save_snapshot())
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, source.url)


def test_snapshot_from_before_the_import_of_its_server_is_no_new_source(
    cluster: Cluster, source: ReferenceServer
) -> None:
    path = source.save_snapshot()
    run_import(cluster, source.url)
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, path)


@pytest.mark.parametrize("name", ["valkey", "redis", "redis6"])
@pytest.mark.parametrize("first_mode", ["file", "snapshot", "follow"])
def test_server_and_its_append_only_file_are_one_source(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], name: str, first_mode: str
) -> None:
    source = start_reference(
        name, "--appendonly", "yes", "--appendfsync", "always", "--repl-diskless-sync", "yes"
    )
    source.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    flags = ["--follow", "--allow-volatile-fence"] if first_mode == "follow" else []
    run_import(cluster, source.directory if first_mode == "file" else source.url, *flags)
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, source.url if first_mode == "file" else source.directory)


def test_cluster_is_recognized_by_the_snapshot_path_of_a_primary(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer]
) -> None:
    seed, owner = (start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([seed, owner])
    owner.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    run_import(cluster, owner.save_snapshot())
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, seed.url)


def test_restarted_import_of_a_server_resumes_after_its_snapshot(
    cluster: Cluster, source: ReferenceServer
) -> None:
    run_import(cluster, source.save_snapshot(), "--slots", "1-16383")
    run_import(cluster, source.url, "--restart", "--slots", "1-16383")

    assert "skipping 16383 slots" in run_import(cluster, source.url).stderr

    assert read_cluster_contents(cluster) == read_contents(source)


def test_cluster_is_recognized_by_the_snapshot_path_of_a_replica(
    cluster: Cluster, source: ReferenceServer, start_reference: Callable[..., ReferenceServer]
) -> None:
    primary, replica = (start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([primary])
    primary.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10)
    replica.replicate_from(primary)
    wait_until(lambda: "slave" in str(primary.execute("CLUSTER", "NODES")), "the replica is listed")
    # This file has no replication ID, so only its path relates it to the cluster.
    run_import(cluster, shutil.copy(source.save_snapshot(), replica.directory))
    sell_seat(cluster)

    assert_repeat_revives_nothing(cluster, primary.url)
