"""Builds keys in chosen slots, and reads and writes them in bulk."""

import itertools
from collections.abc import Iterable, Mapping, Sequence

from checker.resp import Argument, Client, Command, Reply, ReplyError
from checker.slots import SLOT_COUNT, make_key

PIPELINE_DEPTH = 500


def execute_in_batches(client: Client, commands: Sequence[Command]) -> list[Reply]:
    """Pipelines any number of `commands`, and raises the first error reply."""
    replies = []
    for start in range(0, len(commands), PIPELINE_DEPTH):
        for reply in client.execute_pipeline(commands[start : start + PIPELINE_DEPTH]):
            if isinstance(reply, ReplyError):
                raise reply
            replies.append(reply)
    return replies


def write_strings(client: Client, values: Mapping[str, str], *set_options: Argument) -> None:
    execute_in_batches(client, [["SET", *item, *set_options] for item in values.items()])


def read_strings(client: Client, keys: Iterable[str]) -> dict[str, str | None]:
    key_list = list(keys)
    replies = execute_in_batches(client, [["GET", key] for key in key_list])
    return dict(zip(key_list, replies, strict=True))


def scan_keys(client: Client, *scan_options: Argument) -> set[str]:
    """Returns the keys of one complete SCAN iteration."""
    keys: set[str] = set()
    cursor = "0"
    while True:
        cursor, page = client.execute("SCAN", cursor, "COUNT", 1000, *scan_options)
        keys.update(page)
        if cursor == "0":
            return keys


def make_strings(
    count: int, slots: Sequence[int] = range(SLOT_COUNT), prefix: str = "key", value_size: int = 0
) -> dict[str, str]:
    """Returns `count` keys spread over `slots`, with distinct values padded to `value_size`."""
    names = (f"{prefix}:{index}" for index in range(count))
    return {
        make_key(slot, name): name.ljust(value_size, ".")
        for slot, name in zip(itertools.cycle(slots), names)
    }
