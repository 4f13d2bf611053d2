"""An interrupted `slotkv import` resumes despite expiry, a changing source and a rehearsal."""

import time
from collections.abc import Callable

import pytest

from harness import make_key, wait_until
from harness.cluster import Cluster
from harness.datasets import read_cluster_contents, read_contents
from harness.imports import (
    KnownIssueError,
    mark_known_issue,
    run_failing_import,
    run_import,
    unfence_source,
)
from harness.operations import run_operation
from harness.reference_servers import ReferenceServer
from harness.transfers import migrate_slots

SMALL_KEY, LARGE_KEY = make_key(0), make_key(16383)


@pytest.fixture
def source(start_reference):
    return start_reference("valkey")


def set_import_budget(cluster, budget: str) -> None:
    for node in cluster.shards[0].nodes:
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


@pytest.mark.parametrize("flags", [[], ["--follow"]], ids=["snapshot", "follow"])
@pytest.mark.parametrize("command", [["DEL", SMALL_KEY, LARGE_KEY], ["FLUSHALL"]])
def test_restart_after_an_emptied_rehearsal_resumes(cluster, source, command, flags):
    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)
    source.execute("MSET", SMALL_KEY, "old", LARGE_KEY, "old")
    run_import(cluster, source.url, *flags)
    unfence_source(source)
    cluster.shards[0].wait_for_primary().execute(*command)
    run_partial_restart(cluster, source, *flags)

    run_import(cluster, source.url, *flags)

    assert read_cluster_contents(cluster) == read_contents(source)


def test_resumed_restart_does_not_skip_the_values_of_a_rehearsal(start_cluster, source):
    cluster = start_cluster(1)
    source.execute("MSET", SMALL_KEY, "old", LARGE_KEY, "old")
    run_import(cluster, source.url, "--replace", "--slots", "0,16383")
    run_partial_restart(cluster, source, "--replace", "--slots", "0,16383")

    error = run_failing_import(cluster, source.url, "--replace")

    assert "Add --restart --slots 1-16383 " in error
    assert cluster.execute("GET", LARGE_KEY) == "old"


@pytest.mark.parametrize("mode", ["file", "snapshot", "scan"])
def test_import_resumes_after_all_fields_of_a_hash_have_expired(cluster, source, mode):
    source.execute("DEBUG", "SET-ACTIVE-EXPIRE", 0)
    source.execute("HSETEX", SMALL_KEY, "PX", 2000, "FIELDS", 1, "seat", "cart")
    location = source.save_snapshot() if mode == "file" else source.url
    flags = ["--scan"] if mode == "scan" else []
    run_import(cluster, location, *flags, "--slots", 0)
    wait_until(lambda: not cluster.execute("EXISTS", SMALL_KEY), "the hash expires")

    assert "skipping 1 slots" in run_import(cluster, location, *flags).stderr


def test_import_resumes_while_holds_expire(cluster, source):
    start_ms = int(time.time() * 1000)
    source.execute_all(
        [["SET", f"hold:{index}", 1, "PXAT", start_ms + index] for index in range(10_000)]
    )
    path = source.save_snapshot()
    run_import(cluster, path, "--slots", "0-16000")

    assert "skipping 16001 slots" in run_import(cluster, path).stderr


def add_holds(source, slots: range, name: str) -> None:
    source.execute_all([["SET", make_key(slot, name), 1, "EX", 600] for slot in slots])


@pytest.mark.parametrize("flags", [[], ["--scan"]], ids=["snapshot", "scan"])
@pytest.mark.parametrize(("replaced_count", "cart_options"), [(100, []), (15, ["EX", 86400])])
def test_import_resumes_after_the_source_has_replaced_holds(
    cluster, source, flags, replaced_count, cart_options
):
    source.execute("SET", make_key(100), "cart", *cart_options)
    add_holds(source, range(100), "old")
    run_import(cluster, source.url, *flags, "--slots", "0-100")
    source.execute("DEL", *[make_key(slot, "old") for slot in range(replaced_count)])
    add_holds(source, range(replaced_count), "new")

    assert "skipping 101 slots" in run_import(cluster, source.url, *flags).stderr


@pytest.mark.parametrize(("deleted_count", "added_count"), [(1, 0), (25, 100)])
def test_deleted_holds_of_a_rehearsal_are_not_skipped(cluster, source, deleted_count, added_count):
    add_holds(source, range(100), "old")
    run_import(cluster, source.url, "--slots", "0-99")
    cluster.execute("DEL", *[make_key(slot, "old") for slot in range(deleted_count)])
    add_holds(source, range(added_count), "new")

    assert "uncertain whether slots 0-99 " in run_failing_import(cluster, source.url)


def test_new_holds_do_not_hide_the_deleted_carts_of_one_slot(cluster, source):
    cart_keys = [make_key(0, f"cart{index}") for index in range(40)]
    source.execute_all([["SET", key, 1] for key in cart_keys])
    add_holds(source, range(1, 100), "old")
    run_import(cluster, source.url, "--slots", "0-99")
    cluster.execute("DEL", *cart_keys)
    add_holds(source, range(100), "new")

    assert "lacks the source's keys in slots 0." in run_failing_import(cluster, source.url)


@pytest.mark.parametrize("has_client_keys", [False, True])
@pytest.mark.parametrize("slot_count", [20, 2])
@pytest.mark.parametrize("options", [[], ["EX", 3600]], ids=["persistent", "expiring"])
def test_renewed_deadlines_hide_no_emptied_slots(
    cluster, source, slot_count, options, has_client_keys
):
    keys = [make_key(slot) for slot in range(20)]
    source.execute_all([["SET", key, 1, *options] for key in keys])
    run_import(cluster, source.url, "--slots", "0-19")
    for slot in range(20 if has_client_keys else 0):
        cluster.execute("SET", make_key(slot, "client"), 1)
    assert cluster.execute("DEL", *keys[:slot_count]) == slot_count
    source.execute_all([["EXPIRE", key, 7200] for key in keys])

    assert "lacks the source's keys in slots 0-" in run_failing_import(cluster, source.url)


@pytest.mark.parametrize("name", ["old", "new"], ids=["renewed", "replaced"])
def test_import_resumes_after_its_holds_have_expired(cluster, source, name):
    keys = [make_key(slot, "old") for slot in range(20)]
    source.execute("SET", make_key(20), "cart", "EX", 86400)
    source.execute_all([["SET", key, 1, "EX", 3] for key in keys])
    run_import(cluster, source.url, "--slots", "0-20")
    wait_until(lambda: cluster.execute("EXISTS", *keys) == 0, "the holds expire")
    add_holds(source, range(20), name)

    assert "skipping 21 slots" in run_import(cluster, source.url).stderr


def test_one_emptied_slot_is_found_after_the_source_has_replaced_all_keys(cluster, source):
    add_holds(source, range(16383), "old")
    run_import(cluster, source.url, "--slots", "0-16382")
    source.execute("FLUSHALL")
    add_holds(source, range(16383), "new")
    migrate_slots(*cluster.shards, range(100))
    assert "skipping 16383 slots" in run_import(cluster, source.url, "--dry-run").stderr

    assert cluster.execute("DEL", make_key(70, "old")) == 1

    assert "lacks the source's keys in slots 70." in run_failing_import(cluster, source.url)


def test_slots_that_were_imported_after_a_restart_stay_finished(cluster, source):
    source.execute("MSET", SMALL_KEY, 1, LARGE_KEY, 1)
    run_import(cluster, source.url)
    run_import(cluster, source.url, "--restart")
    cluster.shards[1].wait_for_primary().execute("FLUSHALL")
    run_import(cluster, source.url, "--slots", "8192-16383")
    assert cluster.execute("DEL", LARGE_KEY) == 1

    assert "nothing was copied" in run_failing_import(cluster, source.url)
    assert cluster.execute("GET", LARGE_KEY) is None


def test_import_resumes_after_many_interruptions(start_cluster, source):
    cluster = start_cluster(1)
    add_holds(source, range(16384), "old")
    set_import_budget(cluster, "2mb")
    for slot in [*range(200, 1800, 200), 16000]:
        source.execute("RPUSH", make_key(slot, "large"), *["x" * 1000] * 4000)
        assert "does not fit" in run_failing_import(cluster, source.url)
        source.execute("DEL", make_key(slot, "large"))
    # Only the witnesses can now show that the finished slots have their keys.
    source.execute("FLUSHALL")
    add_holds(source, range(16384), "new")

    assert "skipping 16000 slots" in run_import(cluster, source.url, "--slots", "0-16382").stderr

    assert cluster.execute("DEL", make_key(9000, "old")) == 1
    error = run_failing_import(cluster, source.url)
    assert "whether slots 1600-15999 " in error and "keys in slots 9000." in error


def test_import_resumes_after_new_keys_have_displaced_the_sample(cluster, source):
    old_keys = [make_key(0, f"old{index}".ljust(600, "x")) for index in range(2)]
    source.execute_all([["SET", key, 1] for key in old_keys])
    run_import(cluster, source.url, "--slots", 0)
    source.execute_all(
        [["SET", make_key(0, f"new{index}".ljust(600, "x")), 1] for index in range(2000)]
    )

    assert "skipping 1 slots" in run_import(cluster, source.url, "--slots", "0-1").stderr

    cluster.execute("DEL", *old_keys)
    cluster.execute("SET", make_key(0, "client"), 1)
    assert "lacks the source's keys in slots 0." in run_failing_import(cluster, source.url)


@pytest.mark.parametrize("flags", [[], ["--scan"]], ids=["snapshot", "scan"])
def test_recreated_key_outside_the_sample_hides_no_emptied_slot(
    cluster: Cluster, source: ReferenceServer, flags: list[str]
) -> None:
    # A sample has capacity for one of these names. The source's iteration order selects it.
    keys = [make_key(0, str(index).ljust(600, "x")) for index in range(3)]
    source.execute_all([["SET", key, 10] for key in keys])
    run_import(cluster, source.url, *flags, "--slots", 0)
    errors = []

    for key in keys:
        cluster.execute("DEL", *keys)
        cluster.execute("INCR", key)
        errors.append(run_import(cluster, source.url, *flags, "--dry-run", check=False).stderr)

    # At least one key is neither the witness nor the sample.
    assert any("lacks the source's keys in slots 0." in error for error in errors), errors


@mark_known_issue("a client's key with a sampled name counts as imported")
def test_recreated_key_of_the_sample_hides_no_emptied_slot(
    cluster: Cluster, source: ReferenceServer
) -> None:
    counter_key = make_key(0, "sold")
    source.execute("MSET", SMALL_KEY, "cart", counter_key, 10)
    run_import(cluster, source.url, "--slots", 0)
    assert cluster.execute("DEL", SMALL_KEY, counter_key) == 2
    cluster.execute("INCR", counter_key)

    error = run_failing_import(
        cluster, source.url, has_known_effect=lambda: cluster.execute("GET", SMALL_KEY) is None
    )

    assert "lacks the source's keys in slots 0." in error


@mark_known_issue("the origins of later runs make the first one uncertain")
def test_import_resumes_after_other_imports_and_dozens_of_interruptions(
    start_cluster: Callable[..., Cluster], start_reference: Callable[..., ReferenceServer]
) -> None:
    cluster = start_cluster(1)
    source, *other_sources = (start_reference("valkey") for _ in range(4))
    for index, server in enumerate([source, *other_sources]):
        server.execute_all([["SET", make_key(slot, str(index)), 1] for slot in range(16384)])
    set_import_budget(cluster, "2mb")
    source.execute("RPUSH", make_key(1, "large"), *["x" * 1000] * 4000)
    assert "does not fit" in run_failing_import(cluster, source.url)
    # Each of these origins is as large as those of 16 resumed runs.
    for server in other_sources:
        run_import(cluster, server.url)
    assert "skipping 1 slots" in run_failing_import(cluster, source.url)

    for slot in range(2, 30):
        source.execute("RENAME", make_key(slot - 1, "large"), make_key(slot, "large"))
        error = run_failing_import(cluster, source.url)
        if "whether slots 0 " in error and "the target no longer has its details" in error:
            raise KnownIssueError(error)
        assert "does not fit" in error


@mark_known_issue("a witness that the source has deleted does not count")
def test_import_resumes_after_the_source_has_replaced_the_sample_and_the_witness(
    cluster: Cluster, source: ReferenceServer
) -> None:
    source.execute("MSET", SMALL_KEY, 1, LARGE_KEY, 1)
    run_import(cluster, source.url, "--slots", 0)
    source.execute("DEL", SMALL_KEY)
    source.execute_all([["SET", make_key(0, f"order{index}"), 1] for index in range(250)])

    result = run_import(cluster, source.url, check=False)

    if result.returncode == 1 and "lacks the source's keys in slots 0." in result.stderr:
        raise KnownIssueError(result)
    assert result.returncode == 0, result
