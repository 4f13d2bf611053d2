"""Of concurrent runs of `slotkv import`, none overwrites or revives what has followed another."""

import os
import signal

import pytest

from harness import encode_command, make_key, wait_until
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import
from harness.operations import run_operation
from harness.transfers import migrate_slots

HOLD_KEY, COUNTER_KEY = make_key(16383, "hold"), make_key(16383, "sold")
SOURCE_COMMAND = ["MSET", HOLD_KEY, "cart", COUNTER_KEY, "10"]


@pytest.fixture
def source(start_reference):
    server = start_reference("valkey")
    server.execute(*SOURCE_COMMAND)
    return server


@pytest.fixture
def log_path(tmp_path):
    """A file with the keys of `source`."""
    path = tmp_path / "source.aof"
    path.write_bytes(encode_command(SOURCE_COMMAND))
    return path


def sell_seat(cluster):
    assert cluster.execute("DEL", HOLD_KEY) == 1
    assert cluster.execute("INCR", COUNTER_KEY) == 11


def assert_run_is_superseded(cluster, run):
    run.resume()
    assert "another run has taken over slots" in run.wait_for_exit(1)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


@pytest.mark.parametrize(
    ("stalled_flag", "later_flags"),
    [("--replace", "--resume"), ("--merge", "--restart"), ("--replace", "--restart --merge")],
)
def test_stalled_run_does_not_publish_after_another(
    cluster, source, log_path, start_stopped_import, stalled_flag, later_flags
):
    run = start_stopped_import(cluster, source, stalled_flag)
    assert "is running or was interrupted" in run_failing_import(cluster, log_path)
    run_import(cluster, log_path, *later_flags.split())
    sell_seat(cluster)

    assert_run_is_superseded(cluster, run)


def test_run_that_stalls_while_reading_a_pipe_revives_nothing(
    cluster, source, start_import, tmp_path
):
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    run = start_import(cluster, pipe_path, "--replace")

    with pipe_path.open("wb") as pipe:
        content = source.save_snapshot().read_bytes()
        primary = cluster.shards[-1].wait_for_primary()
        wait_until(lambda: "claimed" in str(primary.execute("IMPORT", "RECORDS")), "it claims")
        run_import(cluster, source.url, "--restart")
        sell_seat(cluster)
        pipe.write(content)

    assert_run_is_superseded(cluster, run)


def test_stalled_replace_does_not_publish_after_the_removal_of_a_shard(
    cluster, source, log_path, start_stopped_import
):
    run = start_stopped_import(cluster, source, "--replace", "--slots", 16383)
    run_import(cluster, log_path, "--restart", "--slots", 16383)
    sell_seat(cluster)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)

    assert_run_is_superseded(cluster, run)


def test_claim_moves_with_its_slot(cluster, source, start_stopped_import):
    run = start_stopped_import(cluster, source)

    migrate_slots(*reversed(cluster.shards), range(16383, 16384))
    run.resume()

    run.wait_for_exit()
    assert cluster.execute("GET", HOLD_KEY) == "cart"


def test_delayed_commit_does_not_pull_what_a_later_run_has_published(
    start_cluster, source, log_path, start_import
):
    cluster = start_cluster(2, fault_injection=True)
    destination, owner = cluster.shards
    cluster.network.cut_links(destination.nodes, owner.nodes)
    flags = ["--replace", "--slots", 16383, "--to-shard", destination.nodes[0].address]
    run = start_import(cluster, source.url, *flags)
    wait_until(
        lambda: "committing" in str(destination.wait_for_primary().execute("IMPORT", "LIST")),
        "the job waits for its slot",
    )
    run.process.send_signal(signal.SIGSTOP)
    run_import(cluster, log_path, "--restart", "--slots", 16383)
    sell_seat(cluster)

    cluster.network.heal_links()

    assert_run_is_superseded(cluster, run)


def test_superseded_cutover_leaves_its_source_writable(
    cluster, source, log_path, start_following, cutover_path
):
    run = start_following(cluster, source, "--merge")
    run_import(cluster, log_path, "--restart")
    sell_seat(cluster)

    cutover_path.touch()

    assert_run_is_superseded(cluster, run)
    assert "Cut-over" not in run.read_output() and source.execute("SET", "key", 1) == "OK"


def test_merging_run_supersedes_only_that_of_its_source(
    cluster, source, start_reference, start_stopped_import
):
    other_source = start_reference("valkey")
    other_source.execute("SET", "other", 1)
    run = start_stopped_import(cluster, source, "--merge")
    other_run = start_stopped_import(cluster, other_source, "--merge")
    run_import(cluster, source.url, "--merge", "--resume", "--scan")
    sell_seat(cluster)

    other_run.resume()

    other_run.wait_for_exit()
    assert cluster.execute("GET", "other") == "1"
    assert_run_is_superseded(cluster, run)


def test_resumption_under_another_path_supersedes_a_merging_run(
    cluster, source, start_import, tmp_path
):
    path, pipe_path = source.save_snapshot(), tmp_path / "pipe"
    os.mkfifo(pipe_path)
    run = start_import(cluster, pipe_path, "--merge", "--slots", "0-8191")
    pipe_path.write_bytes(path.read_bytes())
    run.wait_for_exit()
    run = start_import(cluster, pipe_path, "--merge", "--resume")

    with pipe_path.open("wb") as pipe:
        primary = cluster.shards[-1].wait_for_primary()
        wait_until(lambda: "claimed" in str(primary.execute("IMPORT", "RECORDS")), "it claims")
        run_import(cluster, path, "--merge", "--resume")
        sell_seat(cluster)
        pipe.write(path.read_bytes())

    assert_run_is_superseded(cluster, run)


def test_merging_run_resumes_after_another_has_finished_its_slots(
    cluster, source, start_reference, start_stopped_import
):
    other_source = start_reference("valkey")
    other_source.execute("SET", "other", 1)
    start_stopped_import(cluster, source, "--merge").kill()
    run_import(cluster, other_source.url, "--merge")

    run_import(cluster, source.url, "--merge", "--resume")

    assert set(read_cluster_contents(cluster)) == {"other", HOLD_KEY, COUNTER_KEY}


@pytest.mark.parametrize("flags", [[], ["--restart"]])
def test_concurrent_merging_cutovers_all_succeed(
    cluster, start_reference, start_import, cutover_path, flags
):
    sources = [start_reference("valkey") for _ in range(3)]
    for server in sources:
        server.execute_all([["SET", f"{server.port}:{index}", "held"] for index in range(100)])
    flags = [*flags, "--follow", "--merge", "--cutover-file", cutover_path]
    runs = [start_import(cluster, server.url, *flags) for server in sources]
    for run in runs:
        run.wait_for_output("Following the source")

    cutover_path.touch()

    for run in runs:
        assert "Imported 100 keys" in run.wait_for_exit()
    assert len(read_cluster_contents(cluster)) == 300


@pytest.mark.parametrize("flags", [[], ["--restart"]])
def test_one_of_concurrent_replacing_runs_succeeds(
    start_cluster, start_reference, start_import, cutover_path, flags
):
    cluster = start_cluster(4)
    keys = [make_key(slot) for slot in range(0, 16384, 4096)]
    sources = [start_reference("valkey") for _ in range(3)]
    for server in sources:
        server.execute_all([["SET", key, server.port] for key in keys])
    flags = [*flags, "--replace", "--follow", "--cutover-file", cutover_path]
    runs = [start_import(cluster, server.url, *flags) for server in sources]
    wait_until(
        lambda: all(run.process.poll() or "Following" in run.read_output() for run in runs),
        "each run has claimed the slots or failed",
    )

    cutover_path.touch()

    statuses = [run.process.wait(120) for run in runs]
    assert sorted(statuses) == [0, 1, 1], [run.read_output() for run in runs]
    winner = sources.pop(statuses.index(0))
    assert [cluster.execute("GET", key) for key in keys] == [str(winner.port)] * 4
    assert [server.execute("SET", "key", 1) for server in sources] == ["OK", "OK"]
