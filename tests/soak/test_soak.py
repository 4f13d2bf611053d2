"""The soak. `make soak` runs it for an hour, and `make test` for a few short rounds."""

import random

import pytest

from soak.growth import GROWTH_LIMITS, MIB, compare_windows, find_excessive_peaks
from soak.resource_sampler import ResourceSampler
from soak.soak_run import SoakOptions, SoakRun

FULL_OPTIONS = SoakOptions(
    round_seconds=50,
    operation_rate=50_000,
    catalog_key_count=200_000,
    import_bytes_per_round=4 * MIB,
    flapping_connection_count=100,
)
SHORT_OPTIONS = SoakOptions(
    round_seconds=3,
    operation_rate=3000,
    catalog_key_count=10_000,
    import_bytes_per_round=MIB // 4,
    flapping_connection_count=10,
)
# The other metrics need minutes to reach their steady state.
SHORT_METRICS = ("dataset_bytes", "socket_count", "file_descriptor_count", "thread_count")
REQUIRED_TOTALS = (
    "orders_confirmed",
    "expired_hold_checks",
    "migrations",
    "imports_committed",
    "import_reconnects",
    "recorded_script_writes",
    "recorded_slot_moves",
    "watched_transactions",
    "leadership_transfers",
    "kills",
)


@pytest.mark.timeout(0)  # Each step of a round has its own timeout.
def test_resource_use_stays_flat(start_cluster, cleanup, pytestconfig, tmp_path):
    duration_seconds = 60 * pytestconfig.getoption("soak_minutes")
    is_short = duration_seconds == 0
    random_seed = random.getrandbits(32)
    samples_path = tmp_path / "samples.jsonl"
    print(f"random_seed={random_seed} samples_path={samples_path}")
    cluster = start_cluster(
        2, {"import-grace-ms": 1000} if is_short else {}, default_timeouts=not is_short
    )
    sampler = ResourceSampler(cluster.nodes, cleanup.enter_context(samples_path.open("w")))
    options = SHORT_OPTIONS if is_short else FULL_OPTIONS
    run = SoakRun(cluster, sampler, options, tmp_path, random_seed)

    run.run_rounds(min_round_count=6, min_duration_seconds=duration_seconds)

    limits = [limit for limit in GROWTH_LIMITS if not is_short or limit.metric in SHORT_METRICS]
    comparisons = compare_windows(sampler.samples, limits)
    print(f"totals: {dict(+run.totals)}", *comparisons, sep="\n")
    assert [str(comparison) for comparison in comparisons if comparison.exceeds_limit()] == []
    assert find_excessive_peaks(sampler.samples) == {}
    assert [name for name in REQUIRED_TOTALS if run.totals[name] == 0] == []
    assert run.totals["failed_operations"] == 0
    assert [node.exit_count for shard in cluster.shards for node in shard.nodes[:-1]] == [0] * 4
