"""No run of `slotkv import` overwrites or revives what has followed another one."""

import signal

import pytest

from harness import ReplyError, convert_to_dict, encode_command, make_key, wait_until
from harness.datasets import read_cluster_contents
from harness.imports import KnownIssueError, mark_known_issue, run_failing_import, run_import
from harness.operations import run_operation

HOLD_KEY, COUNTER_KEY = make_key(16383, "hold"), make_key(16383, "sold")
SOURCE_COMMAND = ["MSET", HOLD_KEY, "cart", COUNTER_KEY, "10"]


@pytest.fixture
def source(start_reference):
    server = start_reference("valkey")
    server.execute(*SOURCE_COMMAND)
    return server


@pytest.fixture
def log_path(tmp_path):
    """A file with the keys of `source`, and an unrelated identity."""
    path = tmp_path / "source.aof"
    path.write_bytes(encode_command(SOURCE_COMMAND))
    return path


def sell_seat(cluster):
    assert cluster.execute("DEL", HOLD_KEY) == 1
    assert cluster.execute("INCR", COUNTER_KEY) == 11


def assert_run_is_superseded(cluster, run):
    run.process.send_signal(signal.SIGCONT)
    assert "another run has finished slots" in run.wait_for_exit(1)
    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


@pytest.mark.parametrize(
    ("stalled_flags", "later_flags"),
    [("", "--replace"), ("--restart", "--replace"), ("--restart --replace", "")],
)
def test_stalled_run_does_not_publish_after_another(
    cluster, source, log_path, start_stopped_import, stalled_flags, later_flags
):
    run = start_stopped_import(cluster, source, *stalled_flags.split())
    run_import(cluster, log_path, *later_flags.split())
    sell_seat(cluster)

    assert_run_is_superseded(cluster, run)


@pytest.mark.parametrize("flag", ["--replace", "--follow"])
def test_run_with_other_options_revives_nothing(cluster, source, start_stopped_import, flag):
    run = start_stopped_import(cluster, source)
    run_import(cluster, source.url, flag)
    sell_seat(cluster)

    assert "nothing was copied" in run_failing_import(cluster, source.url)

    assert_run_is_superseded(cluster, run)


def test_stalled_replace_does_not_publish_after_the_removal_of_a_shard(
    cluster, source, log_path, start_stopped_import
):
    run = start_stopped_import(cluster, source, "--replace", "--slots", 16383)
    run_import(cluster, log_path, "--slots", 16383)
    sell_seat(cluster)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)

    assert_run_is_superseded(cluster, run)


def test_open_replace_job_does_not_commit_after_a_later_run(cluster, log_path):
    with cluster.shards[-1].wait_for_primary().connect() as client:
        client.execute("CONFIG", "SET", "import-idle-timeout-ms", 600_000)
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 16383, 16383, "REPLACE")
        client.execute("IMPORT", "APPLY", "job", "source", 1, *SOURCE_COMMAND)
        digest = convert_to_dict(client.execute("IMPORT", "ORIGINS", 16383))["digest"]
        run_import(cluster, log_path, "--slots", 16383)
        sell_seat(cluster)

        with pytest.raises(ReplyError, match="have changed"):
            client.execute("IMPORT", "COMMIT", "job", 1, "ORIGIN", "late", 1, "", digest)

    assert cluster.execute("MGET", HOLD_KEY, COUNTER_KEY) == [None, "11"]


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
    run_import(cluster, log_path, "--slots", 16383)
    sell_seat(cluster)

    cluster.network.heal_links()

    assert_run_is_superseded(cluster, run)


@pytest.mark.parametrize(
    ("flags", "slots"), [(["--replace"], [0, 1, 2, 3]), ([], [0] * 4)], ids=["replace", "keep"]
)
def test_independent_sources_are_imported_concurrently(
    cluster, start_reference, start_stopped_import, flags, slots
):
    sources = [start_reference("valkey") for _ in slots]
    keys = [make_key(slot, str(index)) for index, slot in enumerate(slots)]
    for server, key in zip(sources, keys, strict=True):
        server.execute("SET", key, 1)
    runs = [start_stopped_import(cluster, server, *flags) for server in sources[:-1]]

    for run in runs:
        run.process.send_signal(signal.SIGCONT)
    for run in runs:
        run.wait_for_exit()
    run_import(cluster, sources[-1].url, *flags)

    assert set(read_cluster_contents(cluster)) == set(keys)


@mark_known_issue("each run can be the first on another shard", strict=False)
def test_one_of_concurrent_replacing_runs_succeeds(
    start_cluster, start_reference, start_stopped_import
):
    cluster = start_cluster(4)
    sources = [start_reference("valkey") for _ in range(3)]
    for server in sources:
        for slot in range(0, 16384, 4096):
            server.execute("SET", make_key(slot, str(server.port)), 1)
    runs = [start_stopped_import(cluster, server, "--replace") for server in sources]

    for run in runs:
        run.process.send_signal(signal.SIGCONT)

    failed_runs = [run for run in runs if run.process.wait(120) != 0]
    for run in failed_runs:
        assert "another run has finished slots" in run.wait_for_exit(1)
    if failed_runs == runs:
        raise KnownIssueError("each run has been superseded by another")
