"""Fixtures of the fault scenarios."""

import pytest

from faults.checked_load import MAX_DURATION_SECONDS, CheckedLoad

# Small enough that checkpoints and snapshots occur during every scenario.
LOG_SETTINGS = {"checkpoint-log-size": "2mb", "repl-backlog-size": "4mb"}


@pytest.fixture
def choose_size(pytestconfig):
    """A function that returns `full` under --full-size, and otherwise `short`."""
    return lambda short, full: full if pytestconfig.getoption("full_size") else short


@pytest.fixture
def start_fault_cluster(start_cluster):
    """Starts two shards with the production timeouts."""

    def start(settings=LOG_SETTINGS, shard_count=2, **options):
        return start_cluster(shard_count, settings, default_timeouts=True, **options)

    return start


@pytest.fixture
def start_load(start_onsale, choose_size, cleanup, tmp_path):
    """Starts a CheckedLoad. The on-sale runs at `rate` operations per second."""

    def start(cluster, *onsale_flags, rate=None, recorder_rate=None, transfers=True, proxies=()):
        rate = rate or choose_size(short=3000, full=50_000)
        onsale = start_onsale(
            cluster,
            "--duration",
            MAX_DURATION_SECONDS,
            "--rate",
            rate,
            "--keys",
            10_000,
            "--warmup",
            0,
            *onsale_flags,
        )
        onsale.wait_until_started()
        recorder_flags = ["--rate", recorder_rate or choose_size(short=1000, full=3000)]
        recorder_flags += ["--transfers"] if transfers else []
        recorder_flags += [f"--proxy={proxy.address}" for proxy in proxies]
        load = CheckedLoad(cluster, onsale, tmp_path, *recorder_flags)
        cleanup.callback(load.close)
        load.wait_until_started()
        return load

    return start
