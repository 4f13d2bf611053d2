"""Runs a command on slotkv and on a reference server, and compares the replies.

Replies must be identical, except for what Valkey leaves unspecified and for the differences that
docs/reference/commands.md lists.
"""

import re
from collections.abc import Sequence, Set
from dataclasses import dataclass
from itertools import pairwise
from typing import TypeVar

from clients.differential.typed_client import TypedClient, TypedReply

T = TypeVar("T")

# The number of consecutive elements that stay together in an unordered reply.
UNORDERED_GROUP_SIZES = {
    "HGETALL": 2,
    **dict.fromkeys(["HKEYS", "HVALS", "KEYS", "SDIFF", "SINTER", "SMEMBERS", "SUNION"], 1),
}
# The two servers run a command at different instants.
TIME_TOLERANCES = {"TTL": 60, "EXPIRETIME": 60, "PTTL": 60_000, "PEXPIRETIME": 60_000}
TIME_TOLERANCES |= {f"H{name}": tolerance for name, tolerance in TIME_TOLERANCES.items()}
FIELD_LIST_COMMANDS = {"HGETDEL", "HPERSIST", "HTTL", "HPTTL", "HEXPIRETIME", "HPEXPIRETIME"}
READ_ALL_COMMANDS = {
    "string": ["GET"],
    "hash": ["HGETALL"],
    "list": ["LRANGE", "0", "-1"],
    "set": ["SMEMBERS"],
    "zset": ["ZRANGE", "0", "-1", "WITHSCORES"],
    "stream": ["XRANGE", "-", "+"],
}
# The fields of XINFO whose values depend on the time or on Valkey's data structure.
VOLATILE_STREAM_FIELDS = {"idle", "inactive", "seen-time", "active-time"}
RADIX_TREE_FIELDS = {"radix-tree-keys", "radix-tree-nodes"}
SAMPLED_TYPES = {"HRANDFIELD": "hash", "SPOP": "set", "SRANDMEMBER": "set", "ZRANDMEMBER": "zset"}
MAX_REPEATED_SAMPLE_COUNT = 100_000


def split_into_groups(items: Sequence[T], size: int) -> list[tuple[T, ...]]:
    return [tuple(items[index : index + size]) for index in range(0, len(items), size)]


def make_read_all_command(type_name: str, key: str) -> list[str]:
    name, *arguments = READ_ALL_COMMANDS[type_name]
    return [name, key, *arguments]


def normalize_scores(reply: TypedReply) -> TypedReply:
    """Valkey keeps the sign of zero in one encoding only, and its digits are not always minimal."""
    text = "0" if reply.text == "-0" else reply.text
    if reply.marker in "$," and re.fullmatch(r"-?[0-9.]{16,}(e[-+][0-9]+)?", text):
        text = repr(float(text))
    return TypedReply(reply.marker, text, tuple(map(normalize_scores, reply.elements)))


def normalize_stream_state(reply: TypedReply) -> TypedReply:
    """Replaces the times in a reply of XINFO or XPENDING, unless they are -1 for "never"."""
    elements = [normalize_stream_state(element) for element in reply.elements]
    is_pending_entry = [element.marker for element in elements[-2:]] == [":", ":"]
    for index, (previous, element) in enumerate(pairwise(elements), 1):
        is_time = previous.text in VOLATILE_STREAM_FIELDS or (
            is_pending_entry and index == len(elements) - 2
        )
        if element.marker == ":" and (
            previous.text in RADIX_TREE_FIELDS or (is_time and element.text != "-1")
        ):
            elements[index] = TypedReply(":")
    return reply._replace(elements=tuple(elements))


def differs_only_in_lag(actual: TypedReply, expected: TypedReply, length: TypedReply) -> bool:
    """A group that precedes all entries lags by the `length`, which Valkey 9.1.0 may miscount."""
    if not actual.elements or len(actual.elements) != len(expected.elements):
        return actual == expected
    names = [None, *(element.text for element in actual.elements)]
    return actual.marker == expected.marker and all(
        (name == "lag" and left == length) or differs_only_in_lag(left, right, length)
        for name, left, right in zip(names, actual.elements, expected.elements, strict=False)
    )


def execute_normalized(client: TypedClient, command: list[str]) -> TypedReply:
    reply: TypedReply = client.execute(*command)
    if command[0] in ("XINFO", "XPENDING"):
        return normalize_stream_state(reply)
    if group_size := UNORDERED_GROUP_SIZES.get(command[0]):
        groups = sorted(split_into_groups(reply.elements, group_size))
        return reply._replace(elements=tuple(element for group in groups for element in group))
    return normalize_scores(reply) if command[0].startswith(("Z", "BZ")) else reply


def get_structure(reply: TypedReply) -> TypedReply:
    """Returns `reply` without its strings and numbers."""
    if reply.is_error():
        return reply
    return TypedReply(reply.marker, elements=tuple(map(get_structure, reply.elements)))


def is_close_time(actual: TypedReply, expected: TypedReply, tolerance: int) -> bool:
    difference = abs(int(actual.text) - int(expected.text))
    return difference <= (tolerance if int(expected.text) >= 0 else 0)


def scan_to_end(client: TypedClient, command: list[str]) -> Set[object]:
    cursor_index = 1 if command[0] == "SCAN" else 2
    options = re.sub(r"(MATCH|COUNT)\0[^\0]*", "", "\0".join(command[3:]).upper())
    has_values = command[0] in ("HSCAN", "ZSCAN") and not options.strip("\0")
    groups = set()
    cursor = "0"
    while True:
        request = [*command[:cursor_index], cursor, *command[cursor_index + 1 :]]
        next_cursor, page = client.execute(*request).elements
        groups.update(split_into_groups(page.elements, 2 if has_values else 1))
        if (cursor := next_cursor.text) == "0":
            break
    if command[0] == "ZSCAN" and has_values:  # Valkey's notation depends on the encoding.
        return {(name, float(score.text)) for name, score in groups}
    return groups


def is_deliberate_refusal(command: list[str], reply: TypedReply) -> bool:
    """Returns whether `reply` is an error that docs/reference/commands.md lists as a difference."""
    name = command[0]
    match reply.text if reply.is_error() else None:
        case "ERR min or max is not a float":
            return bool({"", "1e999"} & set(command))
        case str(text) if "option of SORT denied in Cluster mode" in text:
            return any(word.upper() == "GET" and value != "#" for word, value in pairwise(command))
        case "ERR invalid cursor":
            return bool({" 1", "+1", "-0"} & set(command))
        case "ERR index out of range":
            return abs(int(command[2])) > 2**31
        case "ERR syntax error" if name == "SET":
            return bool(
                re.search(r" IFD?(EQ|NE) .* (NX|XX|IF)", " ".join(command).upper(), re.DOTALL)
            )
        case "ERR syntax error":
            return name == "RANDOMKEY" or (
                name in FIELD_LIST_COMMANDS and command[2].upper() != "FIELDS"
            )
        case "ERR value is out of range, count must be at least -100000":
            return int(command[2]) < -MAX_REPEATED_SAMPLE_COUNT
    return False


@dataclass
class ServerPair:
    slotkv: TypedClient
    reference: TypedClient

    def compare_command(self, command: list[str]) -> TypedReply | None:
        """Returns slotkv's reply, or None if the result is unspecified and nothing ran."""
        if self._has_unspecified_result(command):
            return None
        name = command[0]
        actual = execute_normalized(self.slotkv, command)
        if is_deliberate_refusal(command, actual):
            return actual
        if not actual.is_error() and (name in SAMPLED_TYPES or name == "RANDOMKEY"):
            self._check_sample(command, actual)
            return actual
        # Given its key twice, Valkey's PFCOUNT also leaves the value unchanged.
        repeated_keys = command[1:] if name == "PFCOUNT" and len(command) == 2 else []
        expected = execute_normalized(self.reference, command + repeated_keys)
        assert self._is_equivalent(command, actual, expected), f"{command}: {actual} != {expected}"
        return actual

    def compare_contents(self) -> None:
        self.compare_command(["KEYS", "*"])
        for key in self.reference.execute("KEYS", "*").list_texts():
            type_name = self.reference.execute("TYPE", key).text
            self.compare_command(make_read_all_command(type_name, key))
            self.compare_command(["PEXPIRETIME", key])
            if type_name == "stream":
                self.compare_command(["XINFO", "STREAM", key, "FULL", "COUNT", "0"])
            if type_name == "hash":
                names = self.reference.execute("HKEYS", key).list_texts()
                self.compare_command(["HPEXPIRETIME", key, "FIELDS", str(len(names)), *names])

    def _is_equivalent(self, command: list[str], actual: TypedReply, expected: TypedReply) -> bool:
        name = command[0]
        if actual.is_error() or actual.marker != expected.marker:
            return actual == expected
        if name in TIME_TOLERANCES:
            pairs = zip(actual.elements or [actual], expected.elements or [expected], strict=True)
            return all(is_close_time(*pair, TIME_TOLERANCES[name]) for pair in pairs)
        if name == "XINFO" and actual != expected:
            return differs_only_in_lag(actual, expected, self.reference.execute("XLEN", command[2]))
        if name.endswith("SCAN"):
            return scan_to_end(self.slotkv, command) == scan_to_end(self.reference, command)
        if name == "DBSIZE":  # Valkey also counts the expired keys that it has not reclaimed.
            return int(actual.text) == len(self.reference.execute("KEYS", "*").elements)
        return name in ("MEMORY", "DUMP") or actual == expected

    def _has_unspecified_result(self, command: list[str]) -> bool:
        """In Valkey, the results of these ranges depend on the encoding of the sorted set."""
        words = [argument.upper() for argument in command]
        has_name_range = "LEX" in words[0] or "BYLEX" in words
        has_negative_offset = "RANGE" in words[0] and re.search(r"LIMIT -[1-9]", " ".join(words))
        if len(command) < 4 or not (has_name_range or has_negative_offset):
            return False
        key = command[2 if words[0] == "ZRANGESTORE" else 1]
        if (
            has_negative_offset
            and self.reference.execute("OBJECT", "ENCODING", key).text == "skiplist"
        ):
            return True
        members = self.reference.execute(*make_read_all_command("zset", key))
        return has_name_range and len(set(members.list_texts()[1::2])) > 1

    def _check_sample(self, command: list[str], actual: TypedReply) -> None:
        """Checks that a random reply has the reference's structure and existing elements."""
        type_name = SAMPLED_TYPES.get(command[0])
        read_all = make_read_all_command(type_name, command[1]) if type_name else ["KEYS", "*"]
        texts = execute_normalized(self.reference, read_all).list_texts()
        stored_groups = split_into_groups(texts, 2 if type_name in ("hash", "zset") else 1)
        group_size = 2 if len(command) == 4 else 1
        samples = split_into_groups(actual.list_texts(), group_size)
        expected = self.reference.execute(*command)

        assert get_structure(actual) == get_structure(expected), f"{command}: {actual}, {expected}"
        assert set(samples) <= {group[:group_size] for group in stored_groups}, (
            f"{command}: {actual} has an unknown element"
        )
        allows_repeats = len(command) > 2 and int(command[2]) < 0
        assert allows_repeats or len(set(samples)) == len(samples), f"{command}: {actual} repeats"

        if command[0] == "SPOP" and sorted(actual.list_texts()) != sorted(expected.list_texts()):
            self.reference.execute("SADD", command[1], *expected.list_texts())
            self.reference.execute("SREM", command[1], *actual.list_texts())
