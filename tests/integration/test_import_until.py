"""`slotkv import --until` ends an append-only file at a timestamp."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from checker.resp import encode_command
from harness import wait_until
from harness.cluster import Cluster
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import
from harness.reference_servers import REFERENCE_NAMES, ReferenceServer


@pytest.fixture
def cluster(start_cluster: Callable[..., Cluster]) -> Cluster:
    return start_cluster(1)


def write_annotated_log(path: Path, script: str) -> Path:
    path.write_bytes(
        b"".join(
            f"{line}\r\n".encode() if line.startswith("#") else encode_command(line.split())
            for line in script.split("; ")
        )
    )
    return path


def import_until(cluster: Cluster, path: Path, seconds: int) -> dict[str, object]:
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    run_import(cluster, path, "--until", seconds)
    return {key: value for key, (_, value, _) in read_cluster_contents(cluster).items()}


def test_log_ends_before_the_first_later_timestamp(cluster: Cluster, tmp_path: Path) -> None:
    script = "#TS:100; SET a 1; #TS:101; SET a 2; MULTI; SET a 3; #TS:102; SET b 3; EXEC"
    path = write_annotated_log(tmp_path / "log.aof", script + "; #TS:105; FLUSHALL")

    assert import_until(cluster, path, 100) == {"a": "1"}
    assert import_until(cluster, path, 101) == {"a": "2"}
    assert import_until(cluster, path, 104) == {"a": "3", "b": "3"}
    assert import_until(cluster, path, 105) == {}


def test_time_that_a_log_cannot_give_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    for script, seconds, message in [
        ("SET a 1", 100, "has no timestamps"),
        ("SET a 1; #TS:101; SET a 2", 100, "first timestamp at 101"),
        ("#TS:101; SET a 2", 100, "first timestamp at 101"),
        ("#TS:x; SET a 2", 100, "is no timestamp"),
        ("#TS:100; SET a 2", 100.5, "whole seconds"),
    ]:
        path = write_annotated_log(tmp_path / "log.aof", script)
        assert message in run_failing_import(cluster, path, "--until", seconds)
    assert read_cluster_contents(cluster) == {}


@pytest.mark.parametrize("name", REFERENCE_NAMES)
def test_log_of_a_reference_server_is_imported_without_its_flush(
    cluster: Cluster, start_reference: Callable[..., ReferenceServer], name: str
) -> None:
    flags = ["--appendonly", "yes", "--appendfsync", "always", "--aof-timestamp-enabled", "yes"]
    source = start_reference(name, *flags)
    source.execute("SET", "seat", "sold")
    source.execute("SAVE")
    seconds = int(time.time())
    wait_until(lambda: time.time() >= seconds + 1, "the next second begins")
    source.execute("FLUSHALL")
    directory = source.directory / "appendonlydir"

    assert import_until(cluster, directory, seconds) == {"seat": "sold"}
    assert "was rewritten at" in run_failing_import(cluster, directory, "--until", 1, "--restart")
    snapshot_path = source.directory / "dump.rdb"
    assert "is neither" in run_failing_import(cluster, snapshot_path, "--until", seconds)
    assert "need files" in run_failing_import(cluster, source.url, "--until", seconds)


def test_resumed_run_refuses_another_point_in_time(cluster: Cluster, tmp_path: Path) -> None:
    path = write_annotated_log(tmp_path / "log.aof", "#TS:100; SET b 1; SET a 1; #TS:102; DEL a b")
    path.write_bytes(path.read_bytes() + b"#TS:104\r\n")
    run_import(cluster, path, "--until", 103, "--slots", "0-8191")

    assert "with other content" in run_failing_import(cluster, path, "--until", 101, "--resume")
