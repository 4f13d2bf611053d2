"""Hash slots."""

import binascii
import functools
import itertools

from checker.resp import encode_argument

SLOT_COUNT = 16384


def compute_slot(key: str | bytes) -> int:
    """Returns the hash slot of `key`, honoring its hash tag."""
    data = encode_argument(key)
    tag, closing_brace, _ = data.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if tag and closing_brace else data, 0) % SLOT_COUNT


@functools.cache
def _compute_tags_by_slot() -> dict[int, str]:
    tags: dict[int, str] = {}
    candidates = map(str, itertools.count())
    while len(tags) < SLOT_COUNT:
        tag = next(candidates)
        tags.setdefault(compute_slot(tag), tag)
    return tags


def make_key(slot: int, name: object = "key") -> str:
    """Returns "name:{tag}" with a hash tag that maps to `slot`."""
    return f"{name}:{{{_compute_tags_by_slot()[slot]}}}"
