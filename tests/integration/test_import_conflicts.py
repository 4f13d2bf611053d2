"""A key on both sides of an import fails it, unless --replace or --merge states the policy."""

import re

import pytest

from harness import ReplyError, convert_to_dict, make_key
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import


@pytest.mark.parametrize("flags", [[], ["--follow"], ["--dry-run"], ["--scan"]])
def test_conflict_without_a_policy_changes_neither_side(cluster, start_reference, flags):
    source = start_reference("valkey")
    source.execute("DEBUG", "POPULATE", 5000)
    source.execute("HSET", make_key(16383), "seat", "A1")
    cluster.execute("SET", make_key(16383), "live")

    error = run_failing_import(cluster, source.url, *flags)

    assert f"'{make_key(16383)}'" in error and "--replace" in error and "--merge" in error
    assert read_cluster_contents(cluster) == {make_key(16383): ("string", "live", -1)}
    assert source.execute("SET", "key", 1) == "OK"
    assert "Imported 5002 keys" in run_import(cluster, source.url, "--replace").stdout


def test_conflict_that_arises_while_following_precedes_the_pause(
    cluster, start_reference, start_following, cutover_path
):
    source = start_reference("valkey")
    source.execute("SET", "key", "imported")
    run = start_following(cluster, source)
    cluster.execute("SET", "key", "live")

    cutover_path.touch()

    assert "such as 'key'" in run.wait_for_exit(1)
    assert source.execute("SET", "other", 1) == "OK"


@pytest.mark.parametrize("shard_index", [0, 1], ids=["owner", "pull"])
def test_commit_refuses_a_conflict(cluster, shard_index):
    key = make_key(0)
    with cluster.shards[shard_index].wait_for_primary().connect() as client:
        client.execute("IMPORT", "BEGIN", "job", "SLOTSRANGE", 0, 1, "NOCONFLICT")
        client.execute("IMPORT", "APPLY", "job", "loader", 1, "MSET", key, 1, key + "other", 1)
        cluster.execute("SET", key, "live")

        with pytest.raises(ReplyError, match="1 of its keys already exist"):
            client.execute("IMPORT", "COMMIT", "job", 1)

        assert (
            convert_to_dict(client.execute("IMPORT", "STATUS", "job"))["reason_code"] == "conflict"
        )
    assert cluster.shards[0].wait_for_primary().execute("MGET", key, key + "other") == [
        "live",
        None,
    ]


def test_merge_counts_and_samples_the_dropped_values(cluster, start_reference):
    source = start_reference("valkey")
    source.execute("DEBUG", "POPULATE", 100)
    live_keys = {f"key:{index}" for index in range(25)}
    for key in live_keys:
        cluster.execute("SET", key, "live")

    result = run_import(cluster, source.url, "--merge")

    assert "Imported 75 keys" in result.stdout and "Conflicts: 25 keys" in result.stdout
    samples = set(re.findall(r"'(key:\d+)'", result.stdout))
    assert len(samples) == 10 and samples <= live_keys
    result = run_import(cluster, source.url, "--restart", "--replace")
    assert "Imported 100 keys" in result.stdout and "Conflicts" not in result.stdout
