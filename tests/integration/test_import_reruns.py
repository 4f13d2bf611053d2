"""No key of an earlier import hides a write that `slotkv import --follow` reports as copied."""

import pytest

from harness import make_key
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import, unfence_source
from harness.operations import run_operation


@pytest.mark.parametrize(
    "change", ["replace", "to_shard", "follow", "evicted_jobs", "removed_shard"]
)
def test_keys_of_an_earlier_run_fail_the_import(cluster, start_reference, change):
    source = start_reference("debian-redis")
    updated_key, deleted_key = make_key(16382), make_key(16383)
    source.execute("MSET", updated_key, "stale", deleted_key, "stale")
    slot_flags = ["--slots", "16382-16383"]
    run_import(cluster, source.url, *slot_flags, *([] if change == "follow" else ["--follow"]))
    unfence_source(source)
    source.execute_all([["SET", updated_key, "new"], ["DEL", deleted_key]])
    if change == "evicted_jobs":
        with cluster.shards[1].wait_for_primary().connect() as client:
            for index in range(1000):
                begin_command = ["IMPORT", "BEGIN", index, "SLOTSRANGE", 9000, 9000]
                replies = client.execute_pipeline([begin_command, ["IMPORT", "COMMIT", index, 0]])
                assert replies == ["OK", "OK"]
    elif change == "removed_shard":
        run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)
    changed_flags = {
        "replace": ["--replace"],
        "to_shard": ["--to-shard", cluster.nodes[0].address],
    }
    flags = ["--follow", *slot_flags, *changed_flags.get(change, [])]
    assert "nothing was copied" in run_failing_import(cluster, source.url, *flags)
    error = run_failing_import(cluster, source.url, *flags, "--resume")
    assert ("had another" if change in ("follow", "to_shard") else "may be stale") in error
    flags.append("--restart")

    assert "(16382-16383) may hold stale keys" in run_failing_import(cluster, source.url, *flags)

    assert source.execute("DEL", "absent") == 0
    cluster.execute("DEL", updated_key, deleted_key)
    run_import(cluster, source.url, *flags)
    assert read_cluster_contents(cluster) == {updated_key: ("string", "new", -1)}


def test_only_keys_of_another_import_need_the_merge_flag(cluster, start_reference):
    first, second = (start_reference("debian-redis") for _ in range(2))
    for server, key in ((cluster, "live"), (first, "first"), (second, "second")):
        server.execute("SET", key, 1)

    run_import(cluster, first.url, "--follow")
    run_import(cluster, second.url, "--follow", "--restart", "--merge")

    assert sorted(read_cluster_contents(cluster)) == ["first", "live", "second"]


def test_restart_does_not_hide_the_keys_of_an_earlier_run(cluster, start_reference):
    source = start_reference("debian-redis")
    source.execute("SET", "hold", "stale")
    run_import(cluster, source.url, "--replace")
    source.execute("DEL", "hold")
    run_import(cluster, source.url, "--replace", "--restart")

    error = run_failing_import(cluster, source.url, "--replace", "--follow", "--restart")
    assert "may hold stale keys" in error
