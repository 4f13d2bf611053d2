"""Migrations and backups copy bitmaps and HyperLogLogs while they change."""

from harness import make_key, run_program
from harness.background import repeat_in_background
from harness.imports import run_import
from harness.transfers import migrate_slots

# Sets a new bit, and adds the previous number of bits as an element.
SALE_SCRIPT = """local count = redis.call('BITCOUNT', KEYS[1])
    redis.call('SETBIT', KEYS[1], count * 1000003 % 64000000, 1)
    redis.call('PFADD', KEYS[2], count)"""


def test_bitmap_and_hyperloglog_stay_consistent(start_cluster, tmp_path):
    cluster, restored = start_cluster(2), start_cluster(1)
    seats, visitors = make_key(0, "seats"), make_key(0, "visitors")
    cluster.execute("SETBIT", seats, 64_000_000, 0)

    with repeat_in_background(lambda: cluster.execute("EVAL", SALE_SCRIPT, 2, seats, visitors)):
        for source, target in (cluster.shards, cluster.shards[::-1]):
            migrate_slots(source, target, range(1))
        run_program("slotkv", "backup", "--seed", cluster.get_seed().address, "--dir", tmp_path)
    run_import(restored, tmp_path)

    for copy in (cluster, restored):
        bit_count = copy.execute("BITCOUNT", seats)
        copy.execute("PFADD", "expected", *range(bit_count))
        assert bit_count > 0
        assert copy.execute("GET", visitors) == copy.execute("GET", "expected")
