"""The encodings and logged commands that Redis 8.10 and 8.12 and Valkey 9.2 have added."""

import pytest

from harness import encode_command
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import

END_OF_SNAPSHOT = "ff 0000000000000000"
# HIMPORT SET logs such a payload, without a checksum: {a: 1, b: x}.
TEMPLATE_PAYLOAD = bytes.fromhex(
    "1d 00 0d0d0000000200816102816202ff 0e0e000000030000010101817802ff 0f00 0000000000000000"
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(1)


def read_values(cluster):
    return {key: value for key, (_, value, _) in read_cluster_contents(cluster).items()}


def test_snapshot_of_redis_8_12_is_imported(cluster, tmp_path):
    template = "f2 00 02 0161 0162"
    listpack_hash = "f1 1e 0168 0e0e000000030000010101817802ff"
    plain_hash = "20 0169 00 0179 017a"
    bitmap = "21 016d 02 20 0100000000000000 00000000 3a300000 01000000 00000100 10000000 0100 0600"
    path = tmp_path / "dump.rdb"
    records = template + listpack_hash + plain_hash + bitmap + END_OF_SNAPSHOT
    path.write_bytes(b"REDIS0017" + bytes.fromhex(records))

    run_import(cluster, path)

    assert read_values(cluster) == {
        "h": {"a": "1", "b": "x"},
        "i": {"a": "y", "b": "z"},
        "m": "B\0",
    }


@pytest.mark.parametrize(
    ("header", "records", "error"),
    [
        (b"REDIS0017", "23 0173 0100000000000000 01 01 0161", "a set whose members have TTLs"),
        (b"REDIS0017", "20 0168 05", "hash template 5 is not defined"),
        (b"VALKEY081", "17 0170 01 0161 01 0166 0176", "key 'p' has a path hash"),
        (b"VALKEY081", "f2", "the commands of a forkless synchronization"),
        (b"VCS\1\1\0\1", "", "rdbcompression lz4 or zstd"),
    ],
)
def test_unsupported_snapshot_names_its_cause(cluster, tmp_path, header, records, error):
    path = tmp_path / "dump.rdb"
    path.write_bytes(header + bytes.fromhex(records + END_OF_SNAPSHOT))

    assert error in run_failing_import(cluster, path)


def test_logged_commands_of_redis_8_12_are_replayed(cluster, tmp_path):
    script = """RPUSH queue a b c d e; LMOVEM queue bulk LEFT LEFT COUNT 2 BULK;
        LMOVEM queue single LEFT LEFT EXACTLY 2 OBO; ZADD scores 1 a 2 b 3 c 4 d 5 e;
        ZMOVE scores top MAX; ZMOVE scores range BYSCORE (1 3 COUNT 1; ZADD top 9 c;
        ZMOVEMEMBER scores top NX MEMBERS 2 c d; BITCONVERT bits; SETBIT bits 1 1;
        BITROAROP OR copy bits; BLESS SET copy NO-EVICT"""
    commands = [line.split() for line in script.split(";")]
    commands.append(["RESTORE", "hash", "0", TEMPLATE_PAYLOAD, "REPLACE"])
    path = tmp_path / "source.aof"
    path.write_bytes(b"".join(map(encode_command, commands)))

    run_import(cluster, path)

    assert read_values(cluster) == {
        "queue": ["e"],
        "bulk": ["a", "b"],
        "single": ["d", "c"],
        "scores": [("a", 1), ("c", 3)],
        "top": [("d", 4), ("e", 5), ("c", 9)],
        "range": [("b", 2)],
        "bits": "@",
        "copy": "@",
        "hash": {"a": "1", "b": "x"},
    }
