"""A run of `slotkv import` detects each conflicting commit since its start, and no other."""

import os
import re
import signal

import pytest

from harness import encode_command, make_key, wait_until
from harness.imports import run_import
from harness.reference_servers import form_reference_cluster
from harness.transfers import migrate_slots


def make_source_command(slot: int) -> list[str]:
    return ["MSET", make_key(slot, "hold"), "cart", make_key(slot, "sold"), "10"]


@pytest.mark.parametrize("flags", [[], ["--restart", "--replace"]], ids=["keep", "replace"])
def test_run_that_stalls_while_reading_a_file_revives_nothing(
    cluster, start_reference, start_import, tmp_path, flags
):
    source = start_reference("valkey")
    source.execute(*make_source_command(0))
    pipe_path = tmp_path / "pipe"
    os.mkfifo(pipe_path)
    run = start_import(cluster, pipe_path, *flags)

    with pipe_path.open("wb") as pipe:
        content = source.save_snapshot().read_bytes()
        run_import(cluster, source.url, "--replace")
        assert cluster.execute("DEL", make_key(0, "hold")) == 1
        pipe.write(content)

    assert "another run has finished slots" in run.wait_for_exit(1)
    assert cluster.execute("GET", make_key(0, "hold")) is None


def test_job_whose_slots_were_divided_revives_nothing(
    start_cluster, start_reference, start_following, cutover_path, tmp_path
):
    cluster = start_cluster(2, fault_injection=True)

    def check_divided_job(destination, owner, slot: int) -> None:
        source, log_path = start_reference("valkey"), tmp_path / f"{slot}.aof"
        source.execute(*make_source_command(slot))
        log_path.write_bytes(encode_command(make_source_command(slot)))
        flags = ["--replace", "--slots", f"{slot}-{slot + 1}"]
        run = start_following(cluster, source, *flags, "--to-shard", destination.nodes[0].address)
        migrate_slots(owner, destination, range(slot, slot + 1))
        wait_until(
            lambda: len({str(node.execute("CLUSTER", "SLOTS")) for node in cluster.nodes}) == 1,
            "all nodes know the new owner",
        )
        cluster.network.cut_links(destination.nodes, owner.nodes)

        def count_requested_commits() -> int:
            jobs = str(destination.wait_for_primary().execute("IMPORT", "LIST"))
            return jobs.count("'committing'") + jobs.count("'committed'")

        initial_count = count_requested_commits()
        cutover_path.touch()
        wait_until(lambda: count_requested_commits() > initial_count, "the run sends a commit")
        # Either run can be the first to publish the local slot.
        run_import(cluster, log_path, "--slots", slot, check=False)
        wait_until(lambda: cluster.execute("DEL", make_key(slot, "hold")), "the hold is deleted")

        cluster.network.heal_links()

        run.process.wait(120)
        assert cluster.execute("GET", make_key(slot, "hold")) is None
        cutover_path.unlink()

    # The order of the shard IDs determines which owner's digest the CLI sends.
    first, second = cluster.shards
    check_divided_job(first, second, 16000)
    check_divided_job(second, first, 100)


def test_merging_cutover_detects_an_earlier_started_run_of_its_source(
    cluster, start_reference, start_stopped_import, start_following, cutover_path, tmp_path
):
    source, log_path = start_reference("valkey"), tmp_path / "other.aof"
    source.execute(*make_source_command(0))
    plain_run = start_stopped_import(cluster, source)
    log_path.write_bytes(encode_command(make_source_command(1)))
    run_import(cluster, log_path)  # Gives the cut-over a greater sequence number.
    cutover = start_following(cluster, source, "--merge")
    plain_run.process.send_signal(signal.SIGCONT)
    plain_run.wait_for_exit()
    assert cluster.execute("DEL", make_key(0, "hold")) == 1

    cutover_path.touch()

    assert "another run has finished slots" in cutover.wait_for_exit(1)
    assert cluster.execute("GET", make_key(0, "hold")) is None


@pytest.mark.parametrize(("first_flags", "expected_status"), [([], 0), (["--replace"], 1)])
def test_uncertain_origin_conflicts_only_if_its_run_was_exclusive(
    start_cluster, start_reference, start_stopped_import, tmp_path, first_flags, expected_status
):
    def make_log(index: int) -> bytes:
        """Its 4,000 ranges of populated slots give an origin of 16 KiB."""
        return b"".join(encode_command(["SET", f"{index}:{number}", 1]) for number in range(10_000))

    cluster, source = start_cluster(1), start_reference("valkey")
    source.execute("SET", "{0:0}other", 1)
    run = start_stopped_import(cluster, source)
    for index in range(20):
        path = tmp_path / f"{index}.aof"
        path.write_bytes(make_log(index))
        run_import(cluster, path, *(first_flags if index == 0 else []))
    origins = cluster.shards[0].wait_for_primary().execute("IMPORT", "ORIGINS", "0")
    assert "uncertain" in str(origins)

    run.process.send_signal(signal.SIGCONT)

    output = run.wait_for_exit(expected_status)
    assert ("another run has finished slots" in output) == bool(expected_status)


def test_run_that_waits_for_a_source_shard_revives_nothing(cluster, start_reference, start_import):
    seed, slow_node = (start_reference("valkey", "--cluster-enabled", "yes") for _ in range(2))
    form_reference_cluster([seed, slow_node])
    for node in (seed, slow_node):
        node.execute("CONFIG", "SET", "cluster-node-timeout", 600_000)
    seed.execute(*make_source_command(0))
    seed.execute("CONFIG", "RESETSTAT")
    process_id = int(re.search(r"process_id:(\d+)", slow_node.execute("INFO", "server"))[1])
    os.kill(process_id, signal.SIGSTOP)
    run = start_import(cluster, seed.url, "--restart")
    wait_until(
        lambda: "cmdstat_cluster" in seed.execute("INFO", "commandstats"), "the run has started"
    )
    run_import(cluster, seed.url, "--restart", "--slots", 0)
    assert cluster.execute("DEL", make_key(0, "hold")) == 1

    os.kill(process_id, signal.SIGCONT)

    assert "another run has finished slots" in run.wait_for_exit(1)
    assert cluster.execute("GET", make_key(0, "hold")) is None
