"""Bitmaps and HyperLogLogs that are larger, or more corrupt, than those of the random grammar."""

from random import Random

import pytest

from clients.differential.comparison import ServerPair
from clients.differential.typed_client import TypedClient

pytestmark = pytest.mark.sanitize

DENSE_BYTES = 12_304
STALE_CARDINALITY = bytes(7) + b"\x80"


@pytest.fixture
def pair(start_cluster, start_oracle, cleanup):
    primary = start_cluster(1, {"durability": "replicated"}).shards[0].wait_for_primary()
    addresses = (primary.address, start_oracle("valkey"))
    return ServerPair(*(cleanup.enter_context(TypedClient(address)) for address in addresses))


def compare_command(pair, *arguments):
    return pair.compare_command(
        [
            item.decode(errors="surrogateescape") if isinstance(item, bytes) else str(item)
            for item in arguments
        ]
    )


def test_hyperloglogs_have_equal_bytes_and_counts_as_they_grow(pair):
    random = Random(1)
    for element_count in [1] * 300 + [7] * 600 + [5000] * 12:
        key = random.choice("ab")
        elements = [random.randbytes(random.randrange(20)) for _ in range(element_count)]
        compare_command(pair, "PFADD", key, *elements)
        compare_command(pair, "DEL", random.choice(["union", "absent"]))
        compare_command(pair, "PFMERGE", "union", "a", "b")
        compare_command(pair, "MGET", key, "union")
        for keys in ([key], [key], ["a", "b"]):
            compare_command(pair, "PFCOUNT", *keys)

    assert compare_command(pair, "STRLEN", "a").text == str(DENSE_BYTES)


def test_hyperloglogs_move_in_both_directions(pair):
    for element_count in (0, 10, 1000, 20_000):
        for source in (pair.slotkv, pair.reference):
            source.execute("PFADD", "original", *range(element_count))
            expected_count = source.execute("PFCOUNT", "original")
            payload = source.execute("DUMP", "original").text
            compare_command(pair, "RESTORE", "copy", 0, payload, "REPLACE")

            assert pair.slotkv.execute("PFCOUNT", "copy") == expected_count
            compare_command(pair, "PFADD", "copy", *range(-50, 0))
            compare_command(pair, "GET", "copy")
            assert int(compare_command(pair, "PFCOUNT", "copy").text) > int(expected_count.text)


def test_corrupt_hyperloglogs_get_equal_replies(pair):
    random = Random(2)
    compare_command(pair, "PFADD", "valid", *range(200))
    sparse = compare_command(pair, "GET", "valid").text.encode(errors="surrogateescape")
    dense_header = b"HYLL" + bytes(4) + STALE_CARDINALITY
    # The first two have 63 and 51, the highest valid rank, in every register.
    registers = [b"\xff" * 12_288, b"\xf3\x3c\xcf" * 4096, random.randbytes(12_288), b"", b"\0"]
    values = [dense_header + item for item in registers]
    for _ in range(500):
        offset = random.randrange(random.choice([20, len(sparse) - 6]))
        suffix = sparse[offset + random.randrange(3) :]
        values.append(sparse[:offset] + random.randbytes(random.randrange(3)) + suffix)

    error_codes = set()
    for value in values:
        for command in (["PFADD", "a", random.random()], ["PFMERGE", "a"], ["PFCOUNT", "a", "b"]):
            compare_command(pair, "SET", "a", value)
            if (reply := compare_command(pair, *command)).is_error():
                error_codes.add(reply.text.split()[0])
            compare_command(pair, "GET", "a")
        assert pair.slotkv.execute("PFCOUNT", "a") == pair.reference.execute("PFCOUNT", "a")

    assert error_codes == {"WRONGTYPE", "INVALIDOBJ"}


def test_ranges_of_large_bitmaps_match(pair):
    random = Random(3)
    for _ in range(200):
        bit_count = 2 ** random.randrange(4, 20)
        compare_command(pair, "DEL", "a", "b")
        for key in "aab":
            compare_command(pair, "SETBIT", key, random.randrange(bit_count), 1)
        compare_command(pair, "BITOP", "NOT", "b", "b")
        for operator in random.choices(["AND", "OR", "XOR"], k=2):
            compare_command(pair, "BITOP", operator, "c", "a", "b")
            compare_command(pair, "GET", "c")
        for key in "abc":
            unit, limit = random.choice([("BIT", bit_count), ("BYTE", bit_count // 8)])
            bounds = [random.randint(-limit, limit) for _ in range(2)]
            for options in ([], bounds[:1], [*bounds, unit]):
                compare_command(pair, "BITCOUNT", key, *options)
                compare_command(pair, "BITPOS", key, random.randrange(2), *options)


def test_fields_overflow_alike_at_their_limits(pair):
    random = Random(4)
    for _ in range(3000):
        width = random.choice([1, 2, 31, 62, 63, 64, random.randint(1, 64)])
        field = [f"{random.choice('iu')}{width}", random.randrange(16)]
        operations = ["OVERFLOW", random.choice(["WRAP", "SAT", "FAIL"])]
        for action in ("SET", "INCRBY", "INCRBY"):
            limit = random.choice([-1, 1]) * random.choice([0, 2 ** (width - 1), 2**width, 2**63])
            operand = max(-(2**63), min(limit + random.randint(-1, 1), 2**63 - 1))
            operations += [action, *field, operand]
        compare_command(pair, "BITFIELD", "a", *operations, "GET", "i64", 0, "GET", "i64", 64)
