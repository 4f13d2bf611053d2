"""Unmodified redis-py, in version 7.4 and in Debian's version 4.3."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import find_optional_program, run_program, wait_until
from harness.transfers import migrate_slots

APPLICATION_PATH = Path(__file__).with_name("redis_py_application.py")


@pytest.mark.parametrize("variant", ["debian", "resp2", "resp3"])
def test_redis_cluster_sells_every_seat_once_during_migrations(cluster, variant):
    python = (
        Path("/usr/bin/python3")
        if variant == "debian"
        else find_optional_program("valkey", "python")
    )
    source, target = cluster.shards
    command = [python, APPLICATION_PATH, cluster.get_seed().port, variant]

    with ThreadPoolExecutor() as executor:
        application = executor.submit(run_program, *command, "sell")
        while not application.done():
            migrate_slots(source, target, range(3000))
            source, target = target, source
            time.sleep(0.2)
    application.result()

    assert sum(shard.wait_for_primary().execute("DBSIZE") for shard in cluster.shards) == 200
    # redis-py's replica balancer can raise IndexError after a MOVED to another shard, so the reads
    # start from a current map.
    seed, owner = cluster.get_seed(), source.wait_for_primary()
    wait_until(
        lambda: min(seed.execute("CLUSTER", "SLOTS"))[2][1] == owner.port,
        "the seed knows the owner",
    )
    run_program(*command, "read")
