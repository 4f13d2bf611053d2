"""Runs `slotkv-bench` against real clusters."""

import json
import signal
import time

import pytest

from benchmarks.systems import list_peer_systems
from harness import find_optional_program, run_program, wait_until

SMALL_LOAD = ["--keys=1", "--rate=3000", "--threads=1", "--warmup=0"]
UNTIL_INTERRUPTED = "--duration=600"


def stop_onsale(onsale):
    onsale.process.send_signal(signal.SIGINT)
    return onsale.wait_for_report()


def wait_for_writes(node):
    initial_index = node.get_info("replication")["commit_index"]
    wait_until(
        lambda: node.get_info("replication")["commit_index"] > initial_index + 200,
        f"{node} has committed 200 more entries",
    )


@pytest.mark.sanitize
@pytest.mark.parametrize("profile", ["multiplexed", "pooled"])
def test_follows_a_killed_and_then_a_paused_primary(start_cluster, start_onsale, profile):
    cluster = start_cluster(1)
    shard = cluster.shards[0]
    flags = [*SMALL_LOAD, UNTIL_INTERRUPTED, f"--profile={profile}", "--connections=8"]
    # With this reply timeout, only probes can reveal the successor of the paused primary.
    onsale = start_onsale(cluster, *flags, "--reply-timeout-ms=600000")
    onsale.wait_until_started()

    first_primary = shard.wait_for_primary()
    first_primary.kill()
    wait_for_writes(shard.wait_for_primary(excluded=first_primary))
    first_primary.start()
    wait_for_writes(first_primary)
    second_primary = shard.wait_for_primary()
    second_primary.pause()
    wait_for_writes(shard.wait_for_primary(excluded=second_primary))
    second_primary.resume()

    totals = stop_onsale(onsale)["totals"]
    assert totals["primary_changes"] >= 2
    assert totals["failed_operations"] == 0


@pytest.mark.sanitize
@pytest.mark.parametrize("pattern", ["repeat", "sweep"])
def test_migrates_slots_and_imports_into_them(cluster, start_onsale, pattern):
    flags = ["--duration=2", "--migrate-slots=20", "--import-bytes=1mb", "--import-abort-share=0"]
    flags += [f"--transfer-pattern={pattern}"]
    totals = start_onsale(cluster, *SMALL_LOAD, *flags).wait_for_report()["totals"]
    assert totals["imports_committed"] >= 2
    assert totals["migrations"] >= 2
    assert totals["migrated_slots"] == 10 * totals["migrations"]


def test_counts_the_keys_of_migrations_during_the_run(cluster, start_onsale):
    flags = [UNTIL_INTERRUPTED, "--migrate-slots=2000", "--transfer-pattern=sweep"]
    onsale = start_onsale(cluster, "--keys=20000", *SMALL_LOAD[1:], *flags)
    onsale.wait_until_started()
    primary = cluster.shards[0].wait_for_primary()
    wait_until(
        lambda: len(primary.execute("CLUSTER", "GETSLOTMIGRATIONS")) >= 6,
        "six migrations have started",
    )
    assert stop_onsale(onsale)["totals"]["migrated_keys"] > 0


def test_exits_with_1_when_acknowledged_writes_disappear(start_cluster, start_onsale):
    cluster = start_cluster(1)
    onsale = start_onsale(cluster, *SMALL_LOAD, UNTIL_INTERRUPTED)
    onsale.wait_until_started()
    cluster.shards[0].wait_for_primary().execute("FLUSHALL")
    with pytest.raises(
        AssertionError, match=r"(?s)exited with 1.*\nslotkv-bench: lost_write: a primary"
    ):
        stop_onsale(onsale)


def test_exits_with_1_when_the_audit_cannot_reach_the_cluster(start_cluster, start_onsale):
    cluster = start_cluster(1)
    onsale = start_onsale(cluster, *SMALL_LOAD, UNTIL_INTERRUPTED, "--operation-timeout-ms=5000")
    onsale.wait_until_started()
    for node in cluster.nodes:
        node.kill()
    with pytest.raises(AssertionError, match=r'(?s)exited with 1.*"audit_complete":false'):
        stop_onsale(onsale)


@pytest.mark.parametrize("partition_count", [1, 2])
def test_merges_the_reports_of_two_processes(
    start_cluster, start_onsale, tmp_path, partition_count
):
    cluster = start_cluster(1)
    flags = [*SMALL_LOAD, "--slots=0-9", "--duration=1", "--process-count=2"]
    flags += [f"--partitions={partition_count}", f"--start-at={time.time() + 5}"]
    runs = [start_onsale(cluster, *flags, f"--process-index={index}") for index in range(2)]
    reports = [run.wait_for_report() for run in runs]
    paths = [tmp_path / "0.json", tmp_path / "1.json"]
    for path, report in zip(paths, reports, strict=True):
        path.write_text(json.dumps(report))

    merged = json.loads(run_program("slotkv-bench", "merge", "--json", *paths).stdout)
    assert merged["operations"] == reports[0]["operations"] + reports[1]["operations"]
    assert merged["longest_stall_ms"] == max(report["longest_stall_ms"] for report in reports)
    assert merged["server_cpu_seconds"] == reports[0]["server_cpu_seconds"] > 0

    incomplete = run_program("slotkv-bench", "merge", paths[0], check=False)
    assert incomplete.returncode == 1
    assert "1 of 2 generator processes" in incomplete.stdout


def test_needs_the_password_of_a_protected_cluster(start_cluster, start_onsale, tmp_path):
    cluster = start_cluster(1, password="on-sale password")
    with pytest.raises(AssertionError, match=r"(?s)exited with 2.*NOAUTH"):
        start_onsale(cluster).wait_for_report()

    password_path = tmp_path / "password"
    password_path.write_text("on-sale password\n")
    onsale = start_onsale(cluster, *SMALL_LOAD, "--duration=1", "--password-file", password_path)
    assert onsale.wait_for_report()["error_examples"] == []


def test_keeps_the_text_of_an_error(start_cluster, start_onsale):
    cluster = start_cluster(1)
    primary = cluster.shards[0].wait_for_primary()
    primary.execute("SETRANGE", "padding", 32 * 2**20, "x")
    onsale = start_onsale(cluster, *SMALL_LOAD, UNTIL_INTERRUPTED)
    onsale.wait_until_started()
    primary.execute("CONFIG", "SET", "maxmemory", "16mb")
    wait_until(lambda: "errorstat_OOM" in primary.get_info(), "a write of the on-sale gets OOM")
    with primary.connect() as client:
        expected_error = str(client.try_execute("SET", "key", "value"))

    report = stop_onsale(onsale)
    assert report["totals"]["failed_operations"] > 0
    assert expected_error in report["error_examples"]

    result = run_program(
        "slotkv-bench", "onsale", "--seed", primary.address, *SMALL_LOAD, check=False
    )
    assert result.returncode == 2
    assert f"the preload failed: {expected_error}" in result.stderr


@pytest.mark.parametrize("peer", ["valkey", "redis"])
@pytest.mark.parametrize("mode_index", [0, 1], ids=["fsync", "replicated"])
def test_runs_against_a_peer(peer, mode_index, reserve_ports, tmp_path):
    program_directory = find_optional_program(peer, f"{peer}-server").parent
    system = list_peer_systems(peer, program_directory)[mode_index]
    with system.run_cluster(tmp_path, reserve_ports(3)) as cluster:
        flags = ["--seed", cluster.seed, *SMALL_LOAD, "--duration=2", *system.generator_flags]
        report = json.loads(run_program("slotkv-bench", "onsale", "--json", *flags).stdout)
    assert report["error_examples"] == []
    assert report["totals"]["orders_confirmed"] > 0
