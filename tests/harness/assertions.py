"""Assertions shared by the multi-process tests."""

from collections.abc import Mapping

from checker.resp import ReplyError
from checker.slots import compute_slot
from harness.cluster import Shard
from harness.keys import read_strings, scan_keys
from harness.node import Node


def make_redirect(key: str, node: Node, code: str = "MOVED") -> ReplyError:
    return ReplyError(f"{code} {compute_slot(key)} {node.address}")


def assert_shard_contents(shard: Shard, expected: Mapping[str, str]) -> None:
    """Asserts that every running node of `shard` holds exactly the strings in `expected`."""
    shard.wait_until_readable()
    for node in shard.nodes:
        if node.is_running():
            with node.connect(readonly=True) as client:
                actual = read_strings(client, scan_keys(client))
                key_count = client.execute("DBSIZE")
            differences = sorted({key for key, _ in actual.items() ^ expected.items()})
            assert not differences, f"{node} differs in {len(differences)} keys: {differences[:5]}"
            assert key_count == len(expected), f"{node}: DBSIZE={key_count}, not {len(expected)}"
