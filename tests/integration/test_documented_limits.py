"""Expected failures for limits that the manual states: see README.md#known-issues."""

from harness import get_error_code, make_key
from harness.imports import KnownIssueError, mark_known_issue
from harness.keys import make_strings, write_strings
from harness.transfers import migrate_slots

LAST_KEY = make_key(16383)


@mark_known_issue("SCRIPT LOAD succeeds after 1 s without the answer of a shard")
def test_loaded_script_runs_on_a_shard_that_was_cut_off(start_cluster):
    cluster = start_cluster(3, fault_injection=True)
    first, second, isolated = cluster.shards
    for shard in cluster.shards:
        shard.wait_for_primary().execute("SCRIPT", "LOAD", "return 0")
    cluster.network.cut_links(first.nodes + second.nodes, isolated.nodes)
    cluster.network.cut_links(isolated.nodes, first.nodes + second.nodes)

    digest = first.wait_for_primary().execute("SCRIPT", "LOAD", "return 1")

    with isolated.wait_for_primary().connect() as client:
        reply = client.try_execute("EVALSHA", digest, 1, LAST_KEY)
    if get_error_code(reply) == "NOSCRIPT":
        raise KnownIssueError(reply)


@mark_known_issue("without a cluster secret each shard has its own hash seed")
def test_proxied_scan_returns_the_keys_of_a_migrated_slot_once(cluster, start_proxy):
    values = make_strings(1000, [0])
    with start_proxy(cluster).connect() as client:
        write_strings(client, values)
        cursor, keys = client.execute("SCAN", 0, "COUNT", 100)
        assert 0 < len(keys) < len(values)
        migrate_slots(*cluster.shards, range(1))
        while cursor != "0":
            cursor, page = client.execute("SCAN", cursor, "COUNT", 100)
            keys += page

    assert set(keys) == set(values)
    if len(keys) > len(values):
        raise KnownIssueError(f"SCAN returned {len(keys)} keys, expected {len(values)}")
