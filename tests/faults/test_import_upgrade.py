"""An import that began before or during an upgrade resumes, and is never applied twice."""

import signal

import pytest

from faults.test_upgrade import upgrade_node, wait_for_shard_version
from harness import make_key, run_program
from harness.datasets import read_cluster_contents
from harness.imports import run_failing_import, run_import
from harness.operations import run_operation
from harness.programs import find_release_directory, get_program


@pytest.mark.parametrize("follow_flags", [[], ["--follow"]], ids=["snapshot", "follow"])
@pytest.mark.parametrize("uses_old_cli", [True, False], ids=["old_cli", "new_cli"])
def test_import_of_format_version_2_resumes_after_the_upgrade(
    start_cluster, start_reference, uses_old_cli, follow_flags
):
    directory = find_release_directory(2)
    cluster = start_cluster(1, program_directory=directory, host_count=0)
    [shard] = cluster.shards
    source = start_reference("valkey")
    hold_key, counter_key, late_key = make_key(0, "hold"), make_key(0, "sold"), make_key(9000)
    source.execute("MSET", hold_key, "cart", counter_key, 10, late_key, 1)
    flags = ["--replace", *follow_flags]
    program = directory / "slotkv" if uses_old_cli else get_program("slotkv")
    arguments = ["import", "--to", cluster.get_seed().address, "--from", source.url]
    run_program(program, *arguments, *flags, "--slots", "0-8191")
    cluster.execute("DEL", hold_key)
    cluster.execute("INCR", counter_key)
    for node in shard.nodes:
        upgrade_node(shard, node)
    wait_for_shard_version(shard)

    assert "skipping 8192 slots" in run_import(cluster, source.url, *flags).stderr

    expected = {counter_key: ("string", "11", -1), late_key: ("string", "1", -1)}
    assert read_cluster_contents(cluster) == expected
    shard.wait_for_primary().execute("FLUSHALL")
    assert "uncertain whether slots 0-8191 " in run_failing_import(cluster, source.url, *flags)


def test_overlapping_runs_publish_once_in_format_version_2(
    start_cluster, start_reference, start_stopped_import
):
    cluster = start_cluster(1, program_directory=find_release_directory(2), host_count=0)
    source = start_reference("valkey")
    source.execute("SET", "sold", 10)
    run = start_stopped_import(cluster, source, "--replace")
    run_import(cluster, source.url, "--replace", "--scan")
    cluster.execute("INCR", "sold")

    run.process.send_signal(signal.SIGCONT)

    assert "another run of this import" in run.wait_for_exit(1)
    assert cluster.execute("GET", "sold") == "11"


@pytest.mark.parametrize("uses_file", [False, True], ids=["server", "file"])
def test_import_of_format_version_2_is_not_repeated_after_its_shard_is_removed(
    start_cluster, start_reference, uses_file
):
    directory = find_release_directory(2)
    cluster = start_cluster(2, program_directory=directory, host_count=0)
    source = start_reference("valkey")
    hold_key, counter_key = make_key(16383, "hold"), make_key(16383, "sold")
    source.execute("MSET", hold_key, "cart", counter_key, 10)
    location = source.save_snapshot() if uses_file else source.url
    arguments = ["import", "--to", cluster.get_seed().address, "--from", location]
    run_program(directory / "slotkv", *arguments, "--slots", 16383)
    cluster.execute("DEL", hold_key)
    for shard in cluster.shards:
        for node in shard.nodes:
            upgrade_node(shard, node)
        wait_for_shard_version(shard)

    run_operation(cluster, "remove-shard", cluster.shards.pop().nodes[0].address)

    error = run_failing_import(cluster, location, "--slots", 16383)
    assert "uncertain whether slots 16383 " in error
    assert cluster.execute("MGET", hold_key, counter_key) == [None, "10"]
