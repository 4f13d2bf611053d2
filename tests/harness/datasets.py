"""Builds data sets of all value types, and reads them back from any server for comparison."""

import random
from collections.abc import Iterable

from checker.resp import Argument, Client, Command, Reply, convert_to_dict
from harness.cluster import Cluster
from harness.keys import execute_in_batches, scan_keys
from harness.node import Node
from harness.reference_servers import ReferenceServer

FUTURE_DEADLINE_MS = 4_000_000_000_123

# The type, value and deadline of each key.
Contents = dict[str, tuple[str, object, int]]

_READ_COMMANDS: dict[str, Command] = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", 0, -1, "WITHSCORES"],
    "list": ["LRANGE", 0, -1],
    "stream": ["XRANGE", "-", "+"],
}


def make_encoding_commands() -> list[Command]:
    """Returns writes that produce every encoding of every type. Argument 1 is always the key."""
    generator = random.Random(1)
    integers = [sign * 2**bits + step for bits in range(64) for sign in (1, -1) for step in (-1, 0)]
    short_texts: list[Argument] = ["", "a", "007", "-0", "1.5", b"\x00\xff\r\n", "x" * 63, "x" * 64]
    # Around 16,378 bytes, the forks disagree on the size of a listpack item's trailer.
    long_sizes = (126, 4095, 4096, 16_377, 16_378, 70_000)
    long_texts: list[Argument] = ["ab" * 5000, *map(generator.randbytes, long_sizes)]
    scores = [0, 1, -7, 0.1, 1e300, -2.5e-9, 2**53, 1 / 3, "inf", "-inf", 2.2250738585072014e-308]
    element_groups: dict[str, Iterable[Argument]] = {
        "int16": [-(2**15), 0, 2**15 - 1],
        "int32": [-(2**31), 2**31 - 1],
        "int64": [-(2**63), 2**63 - 1],
        "narrow": integers[:128],
        "wide": integers[128:],
        "short": short_texts,
        "long": long_texts,
        "many": [f"element:{index}" for index in range(3000)],
    }
    commands: list[Command] = []
    for index, value in enumerate([*integers, *short_texts, *long_texts]):
        commands.append(["SET", f"string:{index}", value])
    commands += [["SET", key, "unusual key"] for key in (*short_texts, 12345, "k" * 1000)]
    for name, elements in element_groups.items():
        for index, element in enumerate(elements):
            commands += [
                ["HSET", f"hash:{name}", element, index, f"field:{index % 8}", element],
                ["SADD", f"set:{name}", element],
                ["ZADD", f"zset:{name}", str(scores[index % len(scores)]), element],
                ["RPUSH", f"list:{name}", element, element],
            ]
    keys = list(dict.fromkeys(command[1] for command in commands))
    for index, key in enumerate(keys[::3]):
        commands.append(["PEXPIREAT", key, FUTURE_DEADLINE_MS + index])
    return commands


def read_contents(*servers: Node | ReferenceServer) -> Contents:
    contents: Contents = {}
    for server in servers:
        with server.connect() as client:
            keys = list(scan_keys(client))
            types = execute_in_batches(client, [["TYPE", key] for key in keys])
            commands: list[Command] = []
            for key, type_name in zip(keys, types, strict=True):
                name, *options = _READ_COMMANDS[type_name]
                commands += [[name, key, *options], ["PEXPIRETIME", key]]
            replies = iter(execute_in_batches(client, commands))
            for key, type_name in zip(keys, types, strict=True):
                value = _normalize_value(type_name, next(replies))
                if isinstance(value, dict):
                    _add_field_deadlines(client, key, value)
                elif type_name == "stream":
                    value = (value, _read_replicated_stream_state(client, key))
                contents[key] = (type_name, value, next(replies))
    return contents


def read_cluster_contents(cluster: Cluster) -> Contents:
    return read_contents(*(shard.wait_for_primary() for shard in cluster.shards))


def assert_equal_contents(actual: Contents, expected: Contents) -> None:
    """Reports only the first difference, since a full diff of large contents takes minutes."""
    for key in sorted(actual.keys() | expected.keys()):
        if actual.get(key) != expected.get(key):
            raise AssertionError(f"{key!r}: {actual.get(key)!r:.300} != {expected.get(key)!r:.300}")


def _add_field_deadlines(client: Client, key: str, fields: dict[str, object]) -> None:
    """Replaces the value of each field that has a deadline with a pair of both."""
    deadlines = client.try_execute("HPEXPIRETIME", key, "FIELDS", len(fields), *fields)
    if not str(deadlines).startswith("ERR unknown command"):
        for name, deadline_ms in zip(fields, deadlines, strict=True):
            if deadline_ms != -1:
                fields[name] = (fields[name], deadline_ms)


def _read_replicated_stream_state(client: Client, key: str) -> object:
    """Returns the counters and groups, without the parts that Valkey and Redis do not replicate."""
    stream = convert_to_dict(client.execute("XINFO", "STREAM", key, "FULL", "COUNT", 0))
    groups = [
        (group["name"], group["last-delivered-id"], [entry[:2] for entry in group["pending"]])
        for group in map(convert_to_dict, stream["groups"])
    ]
    return stream["last-generated-id"], stream["entries-added"], groups


def _normalize_value(type_name: str, reply: Reply) -> object:
    if type_name == "zset":
        return list(zip(reply[::2], map(float, reply[1::2]), strict=True))
    if type_name == "hash":
        return convert_to_dict(reply)
    return set(reply) if type_name == "set" else reply
