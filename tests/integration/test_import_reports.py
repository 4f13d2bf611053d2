"""`slotkv import` reports with --dry-run what it would need."""

import re

import pytest

from harness import make_key
from harness.datasets import read_cluster_contents
from harness.imports import run_import


@pytest.mark.parametrize("flags", [[], ["--follow"], ["--scan"]])
def test_dry_run_lists_all_unsupported_data_and_changes_nothing(cluster, start_reference, flags):
    source = start_reference("redis")
    source.execute_script("DEBUG POPULATE 100; ARSET first 1 v; ARSET second 1 v")

    result = run_import(cluster, source.url, "--dry-run", *flags, check=False)

    assert result.returncode == 1 and "2 unsupported items" in result.stderr
    for key in ("first", "second"):
        assert f"Unsupported: key '{key}' has an array" in result.stdout
    result = run_import(cluster, source.url, "--dry-run", "--skip-unsupported", *flags)
    assert "Dry run: 100 keys" in result.stdout
    for shard in cluster.shards:
        assert shard.wait_for_primary().execute("IMPORT", "LIST") == []
    assert read_cluster_contents(cluster) == {}
    assert source.execute("SET", "key", 1) == "OK"


@pytest.mark.parametrize(
    ("slot_count", "key_count", "value_size", "exceeded_limit"),
    [
        (100, 3000, 1000, None),
        (1, 3000, 1000, None),
        (100, 7000, 1000, "7000 keys"),
        (1, 4000, 1000, "largest slot (0)"),
        (1, 1, 1_500_000, None),
        (1, 1, 3_000_000, "largest request"),
    ],
)
def test_dry_run_predicts_whether_the_import_fits(
    start_cluster, start_reference, slot_count, key_count, value_size, exceeded_limit
):
    cluster = start_cluster(1, {"maxmemory": "10mb", "import-budget": "4mb"})
    source = start_reference("valkey")
    keys = [make_key(index % slot_count, str(index)) for index in range(key_count)]
    source.execute_all([["SET", key, "x" * value_size] for key in keys])

    prediction = run_import(cluster, source.url, "--dry-run", check=False)

    exceeded_limits = re.findall(r"  (.*?):.*does not fit", prediction.stdout)
    assert exceeded_limits == ([exceeded_limit] if exceeded_limit else [])
    assert prediction.returncode == len(exceeded_limits)
    # A server checks the input limit between reads, so an oversized request can pass.
    if exceeded_limit != "largest request":
        timeout = 2 if exceeded_limit else 60
        result = run_import(cluster, source.url, "--timeout", timeout, check=False)
        assert result.returncode == prediction.returncode
