"""`slotkv import` fits its jobs into the budget, and finishes through faults of the target."""

import signal

import pytest

from harness import compute_slot, convert_to_dict, make_key, make_strings, run_program, wait_until
from harness.datasets import assert_equal_contents, read_cluster_contents, read_contents
from harness.imports import run_failing_import, run_import
from harness.transfers import ImportSource, migrate_slots, wait_until_transfers_released

SMALL_BUDGET = {"import-budget": "1mb"}


@pytest.fixture
def source(start_reference):
    return start_reference("debian-redis")


@pytest.fixture
def large_source(source):
    """Holds 20 times SMALL_BUDGET in lists, where a repeated command would add an item."""
    source.execute_all([["RPUSH", f"list:{index}", index, "x" * 1050] for index in range(20_000)])
    return source


def list_jobs(shard, state):
    jobs = map(convert_to_dict, shard.wait_for_primary().execute("IMPORT", "LIST"))
    return [job for job in jobs if job["state"] == state]


def stop_during_a_job(run, shard):
    """Sends SIGSTOP to the import when it has committed a job and staged a part of another."""

    def try_stop():
        run.process.send_signal(signal.SIGSTOP)
        if list_jobs(shard, "committed") and any(j["key_count"] for j in list_jobs(shard, "open")):
            return True
        run.process.send_signal(signal.SIGCONT)
        return False

    wait_until(try_stop, "the import is inside a job")


@pytest.mark.sanitize
def test_source_of_twenty_budgets_is_imported(start_cluster, large_source):
    cluster = start_cluster(1, SMALL_BUDGET)

    run_import(cluster, large_source.url)

    assert_equal_contents(read_cluster_contents(cluster), read_contents(large_source))
    assert len(list_jobs(cluster.shards[0], "committed")) > 20
    wait_until_transfers_released(cluster)


def test_collection_beyond_the_request_limit_is_split(start_cluster, source):
    cluster = start_cluster(1)
    item_count = 1_100_000
    starts = range(0, item_count, 10_000)
    source.execute_all([["RPUSH", "list", *range(start, start + 10_000)] for start in starts])
    source.execute("EXPIRE", "list", 1000)

    run_import(cluster, source.url)

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_import_backs_off_while_another_job_holds_the_budget(start_cluster, source, start_import):
    cluster = start_cluster(1, SMALL_BUDGET)
    source.execute_all([["RPUSH", make_key(index % 2), "x" * 1000] for index in range(400)])
    with cluster.shards[0].wait_for_primary().connect() as client:
        other_job = ImportSource(client, range(9, 10))
        other_job.apply_strings(make_strings(780, [9], value_size=990))
        run = start_import(cluster, source.url)
        run.wait_for_output("Splitting the job")
        client.execute("IMPORT", "ABORT", other_job.job_id)

    assert "IMPORTFULL" in run.wait_for_exit()
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_slot_larger_than_the_budget_is_refused_until_it_is_raised(start_cluster, source):
    cluster = start_cluster(1, SMALL_BUDGET)
    source.execute_all([["SET", *item] for item in make_strings(2000, [7], value_size=999).items()])

    assert "slot 7 does not fit in the import budget" in run_failing_import(cluster, source.url)
    assert read_cluster_contents(cluster) == {}

    for node in cluster.nodes:
        node.execute("CONFIG", "SET", "import-budget", 2**23)
    primary = cluster.shards[0].wait_for_primary()
    wait_until(lambda: primary.get_info()["import_budget_bytes"] == 2**23, "the budget is raised")
    run_import(cluster, source.url, "--resume")
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


@pytest.mark.parametrize("fault", ["connection", "crash", "pause", "abort"])
def test_job_resumes_exactly_after_a_fault(start_cluster, large_source, start_import, fault):
    cluster = start_cluster(1, SMALL_BUDGET | {"import-grace-ms": 30_000})
    [shard] = cluster.shards
    primary = shard.wait_for_primary()
    run = start_import(cluster, large_source.url)
    stop_during_a_job(run, shard)

    if fault == "connection":
        primary.execute("CLIENT", "KILL", "TYPE", "normal")
    elif fault == "crash":
        primary.kill()
    elif fault == "pause":
        primary.pause()
    else:
        primary.execute("IMPORT", "ABORT", list_jobs(shard, "open")[0]["id"])
    run.process.send_signal(signal.SIGCONT)

    assert ("Repeating the job" if fault == "abort" else "Retrying") in run.wait_for_exit()
    assert len(list_jobs(shard, "aborted")) == (fault == "abort")
    assert_equal_contents(read_cluster_contents(cluster), read_contents(large_source))


@pytest.mark.parametrize("uses_file", [False, True])
def test_second_run_skips_the_slots_of_a_killed_one(
    start_cluster, large_source, start_import, uses_file
):
    cluster = start_cluster(1, SMALL_BUDGET)
    location = large_source.save_snapshot() if uses_file else large_source.url
    expected = read_contents(large_source)
    run = start_import(cluster, location)
    stop_during_a_job(run, cluster.shards[0])
    run.kill()
    deleted_key = next(iter(read_cluster_contents(cluster)))
    cluster.execute("DEL", deleted_key)

    assert "is running or was interrupted" in run_failing_import(cluster, location)
    assert "that an earlier run has finished" in run_import(cluster, location, "--resume").stderr

    remaining = {key: value for key, value in expected.items() if key != deleted_key}
    assert_equal_contents(read_cluster_contents(cluster), remaining)
    assert "nothing was copied" in run_failing_import(cluster, location, "--resume")
    run_import(cluster, location, "--restart", "--merge")
    assert_equal_contents(read_cluster_contents(cluster), expected)


@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["snapshot", "follow"])
def test_emptied_target_is_imported_again(cluster, source, flags):
    source.execute("MSET", make_key(0), "first", make_key(16383), "last")
    run_import(cluster, source.url, *flags)
    for shard in cluster.shards:
        shard.wait_for_primary().execute("FLUSHALL")

    run_import(cluster, source.url, *flags)

    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_repeated_import_fails_instead_of_omitting_later_writes(cluster, source):
    source.execute("SET", "updated", "old")
    run_import(cluster, source.url)
    source.execute("MSET", "updated", "new", "added", "new")

    assert "nothing was copied" in run_failing_import(cluster, source.url)

    assert read_cluster_contents(cluster) == {"updated": ("string", "old", -1)}
    run_import(cluster, source.url, "--restart", "--replace")
    assert_equal_contents(read_cluster_contents(cluster), read_contents(source))


def test_repeated_replace_fails_instead_of_replacing_nothing(cluster, source):
    source.execute("SET", "key", "saved")
    path = source.save_snapshot()
    run_import(cluster, path, "--replace")
    cluster.execute("SET", "key", "overwritten")

    assert "nothing was copied" in run_failing_import(cluster, path, "--replace")

    run_import(cluster, path, "--replace", "--restart")
    assert cluster.execute("GET", "key") == "saved"


def test_finished_slot_that_is_reserved_again_is_imported_again(cluster, source):
    kept, lost = cluster.shards
    source.execute("MSET", make_key(0), "moved", make_key(1), "kept")
    run_import(cluster, source.url)
    migrate_slots(kept, lost, range(1))
    addresses = [node.address for node in cluster.start_spare_nodes(3)]
    for node in lost.nodes:
        node.kill()
    run_program(
        *("slotkv", "shard", "recreate", "--seed", kept.nodes[0].address, "--accept-data-loss"),
        *("--fenced", "--shard", lost.nodes[0].address, "--reserve", 0, *addresses),
    )

    run_import(cluster, source.url, "--resume")

    assert cluster.execute("GET", make_key(0)) == "moved"


def test_live_keys_win_with_merge_and_lose_with_replace(cluster, source):
    source.execute("MSET", "shared", "imported", "new", "imported")
    cluster.execute("SET", "shared", "live")

    run_import(cluster, source.url, "--merge")
    assert [cluster.execute("GET", key) for key in ("shared", "new")] == ["live", "imported"]
    assert "--restart" in run_failing_import(cluster, source.url, "--replace")
    assert cluster.execute("GET", "shared") == "live"
    run_import(cluster, source.url, "--replace", "--restart")
    assert cluster.execute("GET", "shared") == "imported"


@pytest.mark.sanitize
def test_slots_of_two_owners_move_while_they_are_imported(start_cluster, large_source):
    cluster = start_cluster(3, SMALL_BUDGET)
    slots = range(4500, 6500)
    for key, value in make_strings(200, slots[::10], value_size=10_000).items():
        cluster.execute("SET", key, value)
    expected = read_cluster_contents(cluster)
    expected |= {k: v for k, v in read_contents(large_source).items() if compute_slot(k) in slots}
    target = cluster.shards[2]

    run_import(
        cluster, large_source.url, "--slots", "4500-6499", "--to-shard", target.nodes[0].address
    )

    assert set(slots) <= set(target.get_slots())
    assert_equal_contents(read_cluster_contents(cluster), expected)
    wait_until_transfers_released(cluster)


def test_import_follows_a_concurrent_migration(start_cluster, large_source, start_import):
    cluster = start_cluster(2, SMALL_BUDGET)
    first, second = cluster.shards
    run = start_import(cluster, large_source.url, "--slots", "0-8191")
    stop_during_a_job(run, first)
    migrate_slots(first, second, range(8100, 8192))
    run.process.send_signal(signal.SIGCONT)

    run.wait_for_exit()

    assert second.get_slots()[0] == 8100
    expected = {k: v for k, v in read_contents(large_source).items() if compute_slot(k) < 8192}
    assert_equal_contents(read_cluster_contents(cluster), expected)


def test_reserved_slots_are_served_after_the_import_even_if_empty(start_cluster, source):
    cluster = start_cluster(0)
    addresses = [node.address for node in cluster.start_spare_nodes(6)]
    run_program("slotkv", "cluster", "create", *addresses, "--reserve", "0-299")
    source.execute("MSET", make_key(5), "imported", make_key(300), "outside")
    arguments = [source.url, "--slots", "0-299"]

    assert "reserved" in run_failing_import(cluster, *arguments, "--to-shard", addresses[-1])
    run_import(cluster, *arguments)

    values = [cluster.execute("GET", make_key(slot)) for slot in (5, 6, 300)]
    assert values == ["imported", None, None]


def test_to_shard_moves_a_slot_group_in_one_job(start_cluster, source):
    cluster = start_cluster(2, {"import-budget": "2mb"})
    run_program(
        "slotkv",
        "cluster",
        "group",
        "add",
        "tour",
        "--slots",
        "0,99",
        "--seed",
        cluster.get_seed().address,
    )
    source.execute_all([["SET", make_key(slot), "x" * 50_000] for slot in range(100)])
    destination = cluster.shards[1].wait_for_primary()
    flags = ["--to-shard", destination.address, "--slots"]

    assert "tour" in run_failing_import(cluster, source.url, *flags, "0-98")
    assert destination.execute("IMPORT", "LIST") == []
    assert (
        "largest slot group (0,99)"
        in run_import(cluster, source.url, *flags, "0-99", "--dry-run").stdout
    )
    run_import(cluster, source.url, *flags, "0-99")

    assert len(destination.execute("IMPORT", "LIST")) > 1
    assert_equal_contents(read_contents(destination), read_contents(source))


def test_job_does_not_pull_back_slots_that_left_before_it_began(cluster, source, start_import):
    former_owner, owner = cluster.shards
    source.execute("SET", make_key(0), 1)
    with former_owner.wait_for_primary().connect() as client:
        for name in ("import-idle-timeout-ms", "import-grace-ms"):
            client.execute("CONFIG", "SET", name, 600_000)
        # The limit of running jobs delays IMPORT BEGIN.
        client.execute_pipeline(
            [["IMPORT", "BEGIN", index, "SLOTSRANGE", 1, 1] for index in range(1024)]
        )
        run = start_import(cluster, source.url, "--slots", 0)
        run.wait_for_output("Retrying on shard")
        migrate_slots(former_owner, owner, range(1))

        client.execute("IMPORT", "ABORT", 0)

        run.wait_for_exit()
    assert owner.wait_for_primary().execute("GET", make_key(0)) == "1"


def test_commit_respects_the_size_limit_of_the_import_records(shard):
    def make_value(slot):
        return str(slot).ljust(256)

    with shard.wait_for_primary().connect() as client:
        digest = convert_to_dict(client.execute("IMPORT", "RECORDS", "0-999"))["digest"]
        claims = [field for run_id in range(32) for field in (run_id, "claimed", "0-999", "")]
        client.execute("IMPORT", "SETRECORDS", "0-999", digest, *claims)
        parts = [field for slot in range(1000) for field in (slot, make_value(slot))]

        def commit_run(run_id):
            client.execute("IMPORT", "BEGIN", run_id, "SLOTSRANGE", 0, 999)
            return client.try_execute("IMPORT", "COMMIT", run_id, 0, "RUN", run_id, *parts)

        replies = [commit_run(run_id) for run_id in range(32)]

    assert replies[:31] == ["OK"] * 31 and "but the limit is 8388608" in str(replies[31])
