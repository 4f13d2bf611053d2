"""Unmodified redis-py, in version 7.4 and in Debian's version 4.3."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import find_optional_program, run_program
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

    with ThreadPoolExecutor() as executor:
        application = executor.submit(
            run_program, python, APPLICATION_PATH, cluster.get_seed().port, variant
        )
        while not application.done():
            migrate_slots(source, target, range(3000))
            source, target = target, source
            time.sleep(0.2)

    assert application.result().stdout == "sold 200 seats\n"
