"""DUMP payloads are interchangeable with those of Valkey and Redis."""

import pytest

from harness.datasets import assert_equal_contents, make_encoding_commands, read_contents
from harness.keys import execute_in_batches
from harness.reference_servers import REFERENCE_NAMES, form_reference_cluster


def copy_keys(source, target, contents):
    with source.connect() as reader, target.connect() as writer:
        commands = [
            ["RESTORE", key, max(deadline_ms, 0), reader.execute("DUMP", key), "ABSTTL"]
            for key, (_, _, deadline_ms) in contents.items()
        ]
        execute_in_batches(writer, commands)


@pytest.mark.sanitize
@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_every_encoding_is_restored_in_both_directions(shard, start_reference, name):
    primary, reference = shard.wait_for_primary(), start_reference(name)
    reference.execute_all(make_encoding_commands())
    expected = read_contents(reference)

    copy_keys(reference, primary, expected)
    assert_equal_contents(read_contents(primary), expected)

    reference.execute("FLUSHALL")
    copy_keys(primary, reference, expected)
    assert_equal_contents(read_contents(reference), expected)


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_cluster_node_migrates_a_key_to_slotkv(shard, start_reference, name):
    primary, reference = shard.wait_for_primary(), start_reference(name, "--cluster-enabled", "yes")
    form_reference_cluster([reference])
    reference.execute("RPUSH", "cart", "a", "b")

    assert reference.execute("MIGRATE", *primary.address.split(":"), "cart", 0, 30_000) == "OK"

    assert primary.execute("LRANGE", "cart", 0, -1) == ["a", "b"]


def test_payload_of_an_unsupported_type_changes_nothing(shard, start_reference):
    reference = start_reference("redis")
    reference.execute("ARSET", "array", 5, "value")
    with shard.wait_for_primary().connect() as client:
        client.execute("SET", "key", "kept")

        reply = client.try_execute(
            "RESTORE", "key", 0, reference.execute("DUMP", "array"), "REPLACE"
        )

        assert str(reply) == "ERR DUMP payload holds an array, which is not supported"
        assert client.execute("GET", "key") == "kept"
