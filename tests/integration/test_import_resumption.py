"""A run that meets the import record of an earlier one changes nothing without a flag."""

import shutil

import pytest

from harness import encode_command, make_key, run_program, wait_until
from harness.datasets import read_cluster_contents, read_contents
from harness.imports import run_failing_import, run_import, unfence_source
from harness.operations import run_operation
from harness.transfers import migrate_slots

HOLD_KEY, COUNTER_KEY = make_key(16383, "hold"), make_key(16383, "sold")
SMALL_KEY, LARGE_KEY = make_key(0), make_key(8000)


@pytest.fixture
def source(start_reference):
    server = start_reference("valkey")
    server.execute("MSET", HOLD_KEY, "cart", COUNTER_KEY, 10, make_key(0), 1, make_key(1), 1)
    return server


def sell_seat(cluster):
    assert cluster.execute("DEL", HOLD_KEY) == 1
    assert cluster.execute("INCR", COUNTER_KEY) == 11


def assert_repeat_copies_nothing(cluster, location, *flags):
    assert "nothing was copied" in run_failing_import(cluster, location, *flags)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


def set_import_budget(cluster, budget: str) -> None:
    for node in cluster.nodes:
        node.execute("CONFIG", "SET", "import-budget", budget)


def run_partial_restart(cluster, source, *flags: str) -> None:
    """The run publishes SMALL_KEY, and fails because LARGE_KEY exceeds the import budget."""
    source.execute("SET", SMALL_KEY, "new")
    source.execute("DEL", LARGE_KEY)
    source.execute("RPUSH", LARGE_KEY, *["x" * 1000] * 4000)
    set_import_budget(cluster, "2mb")
    assert "does not fit" in run_failing_import(cluster, source.url, "--restart", *flags)
    assert cluster.execute("GET", SMALL_KEY) == "new"
    set_import_budget(cluster, "64mb")


def test_refusal_names_the_earlier_run_and_the_choices(cluster, source):
    run_import(cluster, source.url, "--slots", "0-1")

    error = run_failing_import(cluster, source.url)

    assert f":{source.port} that began at " in error and "has finished slots 0-1." in error
    assert "--resume imports only" in error and "--restart imports all" in error
    assert cluster.execute("GET", HOLD_KEY) is None
    warnings = run_import(cluster, source.url, "--resume").stderr
    assert "skipping 2 slots (0-1)" in warnings
    assert read_cluster_contents(cluster) == read_contents(source)


def test_repeated_command_does_not_skip_the_deleted_keys_of_an_interrupted_run(
    start_cluster, source
):
    cluster = start_cluster(1)
    run_partial_restart(cluster, source)
    cluster.execute("DEL", SMALL_KEY)

    result = run_import(cluster, source.url, check=False)

    assert (result.returncode, cluster.execute("GET", SMALL_KEY)) == (1, None)
    assert "--resume" in result.stderr and "--restart" in result.stderr


def test_no_form_of_the_source_is_imported_twice(cluster, source, start_reference, tmp_path):
    replica = start_reference("valkey")
    replica.replicate_from(source)
    path = shutil.copy(wait_until(source.save_snapshot, "the source saves"), tmp_path / "copy.rdb")
    log_path = tmp_path / "source.aof"
    log_path.write_bytes(encode_command(["MSET", HOLD_KEY, "cart", COUNTER_KEY, 10]))
    run_import(cluster, source.url, "--scan")
    sell_seat(cluster)
    replica.execute("REPLICAOF", "NO", "ONE")
    source.restart()

    for location in (source.url, replica.url, path, log_path):
        for flags in ([], ["--replace"], ["--merge"], ["--replace", "--resume"], ["--dry-run"]):
            assert_repeat_copies_nothing(cluster, location, *flags)
    assert_repeat_copies_nothing(cluster, source.url, "--follow", "--merge")
    assert_repeat_copies_nothing(cluster, source.url, "--to-shard", cluster.nodes[0].address)


def test_record_follows_its_slot_and_outlives_the_job_history(cluster, source):
    run_import(cluster, source.url)
    sell_seat(cluster)
    run_import(cluster, source.url, "--replace", "--restart", "--slots", 1)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)
    with cluster.shards[0].wait_for_primary().connect() as client:
        for index in range(1000):
            begin_command = ["IMPORT", "BEGIN", index, "SLOTSRANGE", 16383, 16383]
            replies = client.execute_pipeline([begin_command, ["IMPORT", "COMMIT", index, 0]])
            assert replies == ["OK", "OK"]

    assert_repeat_copies_nothing(cluster, source.url, "--replace", "--slots", 16383)


def test_raw_jobs_leave_no_record(cluster, source):
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 1)
        client.execute("IMPORT", "APPLY", "job", "loader", 1, "SET", make_key(0, "raw"), 1)
        client.execute("IMPORT", "COMMIT", "job", 1)
    migrate_slots(*cluster.shards, range(1))

    assert "Imported 4 keys" in run_import(cluster, source.url).stdout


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

    assert "skipping 8191 slots" in run_import(cluster, source.url, "--resume").stderr

    assert cluster.execute("GET", make_key(0)) == "1"


def test_flushed_slots_are_imported_again_despite_new_keys(cluster, source):
    run_import(cluster, source.url, "--slots", "0-1")
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    for slot in (0, 1):
        cluster.execute("SET", make_key(slot, "health"), 1)

    run_import(cluster, source.url)

    assert read_contents(source).items() <= read_cluster_contents(cluster).items()


@pytest.mark.parametrize("is_finished", [False, True])
def test_flush_during_a_run_fails_it(cluster, source, start_stopped_import, is_finished):
    if is_finished:
        run_import(cluster, source.url, "--slots", "0-8191")
    run = start_stopped_import(cluster, source, "--resume")

    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    run.resume()

    assert "slots 0-8191 have lost their import records" in run.wait_for_exit(1)
    run_import(cluster, source.url, "--resume")
    assert read_cluster_contents(cluster) == read_contents(source)


def test_later_run_does_not_hide_a_flush(cluster, source, start_reference, start_stopped_import):
    run_import(cluster, source.url, "--slots", "0-8191")
    run = start_stopped_import(cluster, source, "--resume")

    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    run_import(cluster, start_reference("valkey").url, "--slots", "0-8191")
    run.resume()

    assert "another run has taken over slots 0-8191" in run.wait_for_exit(1)


def test_resumed_run_reports_emptied_slots_and_revives_no_key(cluster, source):
    run_import(cluster, source.url, "--slots", "0-5")
    cluster.execute("DEL", make_key(1))

    warnings = run_import(cluster, source.url, "--resume").stderr

    assert "skipped slots 1 have all expired or been deleted" in warnings
    assert cluster.execute("GET", make_key(1)) is None
    run_import(cluster, source.url, "--restart", "--merge")
    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("mode", ["file", "snapshot", "scan"])
@pytest.mark.parametrize("has_changed", [False, True])
def test_resumed_run_reports_a_changed_source(start_cluster, source, mode, has_changed):
    cluster = start_cluster(1)
    source.execute("RPUSH", LARGE_KEY, *["x" * 1000] * 4000)
    location = source.save_snapshot() if mode == "file" else source.url
    flags = ["--scan"] if mode == "scan" else []
    set_import_budget(cluster, "2mb")
    result = run_import(cluster, location, *flags, check=False)
    assert result.returncode == 1 and "with --resume" in result.stdout
    set_import_budget(cluster, "64mb")
    if has_changed:
        source.execute("SET", SMALL_KEY, 2)
        wait_until(source.save_snapshot, "the source saves")
        error = run_failing_import(cluster, location, *flags, "--resume")
        assert "has changed since slots 0-7999" in error and "--allow-incomplete" in error
        assert cluster.execute("LLEN", LARGE_KEY) == 0
        flags.append("--allow-incomplete")

    warnings = run_import(cluster, location, *flags, "--resume").stderr

    assert ("has changed since slots 0-7999 were imported" in warnings) == has_changed
    assert cluster.execute("GET", SMALL_KEY) == "1" and cluster.execute("LLEN", LARGE_KEY) == 4000


def test_resumed_import_refuses_to_miss_a_renamed_key(start_cluster, source):
    cluster = start_cluster(1)
    run_partial_restart(cluster, source)
    source.execute("RENAME", HOLD_KEY, make_key(0, "renamed"))

    for flags in (["--dry-run"], [], []):
        assert "--allow-incomplete" in run_failing_import(cluster, source.url, "--resume", *flags)

    assert cluster.execute("GET", COUNTER_KEY) is None
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    run_import(cluster, source.url, "--restart")
    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("mode", ["file", "snapshot", "follow", "killed_resumption"])
def test_import_of_the_unfinished_slots_refuses_to_miss_a_renamed_key(
    start_cluster, source, start_stopped_import, mode
):
    cluster = start_cluster(1)
    source.execute("RPUSH", LARGE_KEY, *["x" * 1000] * 4000)
    location = source.save_snapshot() if mode == "file" else source.url
    flags = ["--follow"] if mode == "follow" else []
    set_import_budget(cluster, "2mb")
    assert "does not fit" in run_failing_import(cluster, location, *flags)
    if mode == "killed_resumption":
        start_stopped_import(cluster, source, "--resume").kill()
    if mode == "follow":
        unfence_source(source)
    source.execute("RENAME", HOLD_KEY, make_key(0, "renamed"))
    wait_until(source.save_snapshot, "the source saves")
    flags += ["--resume", "--slots", "16383"]

    assert "0-7999" in run_failing_import(cluster, location, *flags)

    assert cluster.execute("GET", COUNTER_KEY) is None
    assert "not compared" in run_import(cluster, location, *flags, "--allow-incomplete").stderr
    assert cluster.execute("GET", COUNTER_KEY) == "10"


@pytest.mark.parametrize("mode", ["file", "snapshot", "follow"])
def test_unchanged_source_is_resumed_in_parts(start_cluster, source, mode):
    cluster = start_cluster(1)
    source.execute("RPUSH", LARGE_KEY, *["x" * 1000] * 4000)
    source.execute("SET", make_key(9000), 1)
    location = source.save_snapshot() if mode == "file" else source.url
    flags = ["--follow"] if mode == "follow" else []
    set_import_budget(cluster, "2mb")
    assert "does not fit" in run_failing_import(cluster, location, *flags)

    for slots in ("8001-9000", "9001-16383"):
        run_import(cluster, location, *flags, "--resume", "--slots", slots)

    assert cluster.execute("LLEN", LARGE_KEY) == 0
    set_import_budget(cluster, "64mb")
    run_import(cluster, location, *flags, "--resume")
    assert read_cluster_contents(cluster) == read_contents(source)


def test_resumption_ignores_a_separate_import_of_other_slots(start_cluster, source):
    cluster = start_cluster(1)
    source.execute("RPUSH", LARGE_KEY, *["x" * 1000] * 4000)
    run_import(cluster, source.url, "--slots", 0)
    set_import_budget(cluster, "2mb")
    assert "does not fit" in run_failing_import(cluster, source.url, "--slots", "1-16383")
    set_import_budget(cluster, "64mb")
    source.execute("SET", SMALL_KEY, 2)

    run_import(cluster, source.url, "--resume", "--slots", "1-16383")

    assert cluster.execute("MGET", SMALL_KEY, COUNTER_KEY) == ["1", "10"]


def test_resumption_accepts_a_source_that_has_reordered_its_elements(start_cluster, source):
    cluster = start_cluster(1)
    source.execute("SADD", make_key(2, "set"), "a", "b")
    source.execute("HSET", make_key(2, "hash"), *range(4000))
    run_partial_restart(cluster, source)
    source.execute("SREM", make_key(2, "set"), "a")
    source.execute("SADD", make_key(2, "set"), "a")
    wait_until(source.save_snapshot, "the source saves")
    source.restart()

    assert "has changed" not in run_import(cluster, source.url, "--resume").stderr

    assert read_cluster_contents(cluster) == read_contents(source)


def test_resumption_with_more_slots_verifies_the_finished_ones(cluster, source):
    list_key = make_key(1, "list")
    source.execute("RPUSH", list_key, "a", "b")
    for slots in ("0", "0-1", "0-9000"):
        result = run_import(cluster, source.url, "--resume", "--slots", slots)
        assert "has changed" not in result.stderr

    source.execute("RPOPLPUSH", list_key, list_key)

    assert "has changed since slots 1-9000" in run_failing_import(cluster, source.url, "--resume")


def test_resumption_does_not_report_another_source_as_finished(cluster, source, start_reference):
    run_import(cluster, start_reference("valkey").url, "--merge")

    assert "had another source" in run_failing_import(cluster, source.url, "--merge", "--resume")


def test_resumption_needs_the_same_source_or_content(cluster, source, start_reference, tmp_path):
    path = source.save_snapshot()
    other_source = start_reference("valkey")
    other_source.execute("SET", make_key(0, "other"), 1)
    run_import(cluster, path, "--slots", "0-1")

    error = run_failing_import(cluster, other_source.url, "--resume")

    assert "had another source" in error and "--resume --slots 2-16383" in error
    run_import(cluster, shutil.copy(path, tmp_path / "copy.rdb"), "--resume")
    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("finished_slots", ["0-9000", "0-16383"])
def test_refused_resumption_of_a_backup_adds_no_group(cluster, source, tmp_path, finished_slots):
    primary = cluster.shards[0].wait_for_primary()
    primary.execute("CLUSTER", "ADDGROUP", "event", "SLOTSRANGE", 5, 6)
    run_program("slotkv", "backup", "--seed", primary.address, "--dir", tmp_path / "backup")
    primary.execute("CLUSTER", "REMOVEGROUP", "event")
    run_import(cluster, source.url, "--slots", finished_slots)

    error = run_failing_import(cluster, tmp_path / "backup", "--resume")

    assert "event" not in run_operation(cluster, "group list").stdout
    assert "had another source" in error


def test_import_resumes_after_other_imports_and_many_interruptions(cluster, source):
    flags = ["--resume", "--allow-incomplete"]
    for slot in range(40):
        source.execute("FLUSHALL")
        source.execute_all([["SET", make_key(index, str(slot)), 1] for index in range(41)])
        run_import(cluster, source.url, "--scan", *flags, "--slots", f"0-{slot}")

    assert "skipping 40 slots" in run_import(cluster, source.url, *flags).stderr

    expected_keys = {make_key(slot, str(min(slot, 39))) for slot in range(41)}
    assert set(read_cluster_contents(cluster)) == expected_keys


@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["snapshot", "follow"])
@pytest.mark.parametrize("deletes_keys", [False, True])
def test_restart_after_an_emptied_rehearsal_resumes(start_cluster, source, deletes_keys, flags):
    cluster = start_cluster(1)
    run_import(cluster, source.url, *flags)
    unfence_source(source)
    command = ["DEL", *read_contents(source)] if deletes_keys else ["FLUSHALL"]
    cluster.shards[0].wait_for_primary().execute(*command)
    run_partial_restart(cluster, source, *flags)

    run_import(cluster, source.url, *flags, "--resume")

    assert read_cluster_contents(cluster) == read_contents(source)


def test_resumed_restart_does_not_skip_the_values_of_a_rehearsal(start_cluster, source):
    cluster = start_cluster(1)
    source.execute("SET", LARGE_KEY, "old")
    run_import(cluster, source.url)
    run_partial_restart(cluster, source, "--replace")

    run_import(cluster, source.url, "--replace", "--resume")

    assert read_cluster_contents(cluster) == read_contents(source)


@pytest.mark.parametrize("policy", ["--replace", "--merge"])
def test_interrupted_restart_of_another_source_does_not_reopen_finished_slots(
    cluster, source, start_reference, start_stopped_import, policy
):
    path = source.save_snapshot()
    run_import(cluster, source.url, policy, "--slots", "8192-16383")
    sell_seat(cluster)
    other_source = start_reference("valkey")
    other_source.execute("SET", "other", 1)
    start_stopped_import(cluster, other_source, "--restart", policy).kill()

    # With --merge, the finished run stays in the record, where only its address identifies it.
    location = path if policy == "--merge" else source.url
    assert_repeat_copies_nothing(cluster, location, policy, "--resume")

    run_import(cluster, other_source.url, policy, "--resume")
    assert cluster.execute("GET", "other") == "1"


def test_run_that_publishes_nothing_restores_the_records(cluster, source, tmp_path):
    damaged_path = tmp_path / "damaged.rdb"
    damaged_path.write_bytes(source.save_snapshot().read_bytes()[:-20])
    run_failing_import(cluster, damaged_path)
    run_import(cluster, source.url)
    sell_seat(cluster)

    run_failing_import(cluster, damaged_path, "--restart")

    assert_repeat_copies_nothing(cluster, source.url, "--resume", "--replace")
