"""An import copies no deadline from a server whose clock is wrong."""

import pytest

from harness import wait_until
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import
from harness.programs import LIBFAKETIME_PATH


@pytest.fixture
def start_skewed_source(start_reference, monkeypatch):
    def start(offset_seconds):
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", LIBFAKETIME_PATH)
            patch.setenv("FAKETIME", f"{offset_seconds:+}")
            patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
            return start_reference("valkey")

    return start


def test_negative_uptime_does_not_stop_the_import(
    start_cluster, start_reference, monkeypatch, tmp_path
):
    offset_path = tmp_path / "offset"
    offset_path.write_text("+3600\n")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", LIBFAKETIME_PATH)
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
        patch.setenv("FAKETIME_NO_CACHE", "1")
        patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        source = start_reference("redis")
        source.execute_script("SET seat sold; SAVE")
        source.restart()
    offset_path.write_text("+0\n")
    wait_until(lambda: "uptime_in_seconds:-" in source.execute("INFO"), "the clock has stepped")

    assert "Imported 1 keys" in run_import(start_cluster(1), source.url).stdout


@pytest.mark.parametrize(("offset_seconds", "direction"), [(-900, "behind"), (900, "ahead of")])
def test_wrong_clock_is_refused_once_the_source_has_a_deadline(
    start_cluster, start_skewed_source, offset_seconds, direction
):
    cluster = start_cluster(1)
    source = start_skewed_source(offset_seconds)
    source.execute("SET", "seat", "free")
    run_import(cluster, source.url, "--dry-run")
    source.execute("SET", "hold", "fan", "EX", 600)

    for flags in ([], ["--dry-run"], ["--follow"]):
        assert f"ms {direction} the target's" in run_failing_import(cluster, source.url, *flags)

    assert read_cluster_contents(cluster) == {}


def test_cutover_refuses_a_deadline_that_was_set_while_following(
    start_cluster, start_skewed_source, start_following, cutover_path
):
    cluster = start_cluster(1)
    source = start_skewed_source(-900)
    run = start_following(cluster, source)
    source.execute("SET", "hold", "fan", "EX", 600)

    cutover_path.touch()

    assert "ms behind the target's" in run.wait_for_exit(1)
    assert source.execute("SET", "seat", "sold") == "OK"
