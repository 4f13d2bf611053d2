"""`slotkv backup --follow` records all writes, and `slotkv import` restores any recorded time."""

import bisect
import itertools
import json
import signal
import struct
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path

import pytest

from checker.resp import Command
from harness import make_key, make_strings, run_program, wait_until, write_strings
from harness.archives import (
    CLOCK_TOLERANCE,
    Follower,
    flush_cluster,
    read_wall_time,
    record_restore_time,
    restore_contents,
    restore_values,
)
from harness.background import repeat_in_background
from harness.certificates import create_certificate
from harness.cluster import Cluster, Shard
from harness.datasets import (
    assert_equal_contents,
    make_encoding_commands,
    read_cluster_contents,
)
from harness.imports import run_failing_import, run_import
from harness.keys import execute_in_batches
from harness.operations import get_node_state, run_operation
from harness.programs import BUILD_DIRECTORY
from harness.proxy import Proxy
from harness.transfers import ImportSource, migrate_slots

StartCluster = Callable[..., Cluster]
StartFollower = Callable[..., Follower]


def test_restore_gives_the_state_at_a_time_in_another_shard_count(
    start_cluster: StartCluster, start_follower: StartFollower, tmp_path: Path
) -> None:
    cluster, target = start_cluster(1), start_cluster(2)
    primary = cluster.shards[0].wait_for_primary()
    primary.execute("SET", "seat:1", "free")
    follower = start_follower(cluster)
    follower.wait_until_current()
    with primary.connect() as client:
        execute_in_batches(client, make_encoding_commands())
    primary.execute("SET", "seat:2", "held", "EX", 3600)
    earlier_contents = read_cluster_contents(cluster)
    earlier_time = record_restore_time(follower)
    primary.execute("RENAME", "seat:1", "{seat:1}sold")
    assert not get_node_state(primary)["has_running_job"]
    run_program("slotkv", "backup", "--seed", primary.address, "--dir", tmp_path / "ordinary")
    follower.wait_until_current()
    follower.terminate()

    [(start, _)] = follower.list_ranges()
    assert restore_values(target, follower, "--until", start) == {"seat:1": "free"}
    earlier_flags = ["--until", earlier_time]
    assert_equal_contents(restore_contents(target, follower, *earlier_flags), earlier_contents)
    selected_values = restore_values(target, follower, *earlier_flags, "--match", "seat:*")
    assert selected_values == {"seat:1": "free", "seat:2": "held"}
    assert_equal_contents(restore_contents(target, follower), read_cluster_contents(cluster))


def test_restore_ends_just_before_a_listed_event(
    start_cluster: StartCluster, start_follower: StartFollower, tmp_path: Path
) -> None:
    cluster = start_cluster(2)
    follower = start_follower(cluster)
    follower.wait_until_current()
    keys = [make_key(0), make_key(16000)]
    for key in keys:
        cluster.execute("SET", key, "imported")
    run_program("slotkv", "backup", "--seed", cluster.get_seed().address, "--dir", tmp_path / "old")
    for key in keys:
        cluster.execute("SET", key, "sold")
    follower.wait_until_current()
    run_import(cluster, tmp_path / "old", "--replace")
    follower.wait_until_current()
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("SET", keys[0], "last")
        client.execute("FLUSHALL")
        client.execute("SET", keys[0], "later")
    follower.wait_until_current()
    follower.terminate()

    import_event, flush_event = follower.get_status()["events"]
    assert (import_event["kind"], import_event["shard_count"]) == ("import", 2)
    assert flush_event["time"] + " (" in follower.run_status().stdout.split("FLUSHALL")[0]
    values = restore_values(cluster, follower, "--before", import_event["time"])
    assert values == dict.fromkeys(keys, "sold")
    values = restore_values(cluster, follower, "--before", flush_event["time"])
    assert values == {keys[0]: "last", keys[1]: "imported"}
    assert "lists no event" in run_failing_import(cluster, follower.directory, "--before", 1)


def test_restore_before_a_flush_has_the_earlier_writes_of_its_batch(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(1)
    follower = start_follower(cluster)
    follower.wait_until_current()
    expected_values = {make_key(0, f"order{index}"): "paid" for index in range(20)}
    commands: list[Command] = [["SET", key, value] for key, value in expected_values.items()]
    commands += [["MULTI"], ["SET", make_key(0, "first"), 1], ["FLUSHALL"]]
    commands += [["SET", make_key(0, "last"), 1], ["EXEC"]]
    with cluster.shards[0].wait_for_primary().connect() as client:
        client.execute("CONFIG", "SET", "notify-keyspace-events", "KEA")
        assert client.execute_pipeline(commands)[-1] == ["OK"] * 3
    follower.wait_until_current()
    follower.terminate()

    [event] = follower.get_status()["events"]
    assert restore_values(cluster, follower, "--before", event["time"]) == expected_values


def test_each_flush_of_a_proxy_is_one_event_beside_migrations(
    start_cluster: StartCluster, start_follower: StartFollower, start_proxy: Callable[..., Proxy]
) -> None:
    cluster = start_cluster(2)
    follower = start_follower(cluster)
    follower.wait_until_current()
    directions = itertools.cycle([cluster.shards, cluster.shards[::-1]])

    def move_slot() -> None:
        source, target = next(directions)
        migrate_slots(source, target, [0])

    with repeat_in_background(move_slot), start_proxy(cluster).connect() as client:
        for _ in range(100):
            client.execute("FLUSHALL")
    follower.wait_until_current()

    assert len(follower.get_status()["events"]) == 100


def test_flush_of_some_slots_is_an_event_unless_the_shard_owns_none(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(2)
    first_primary, second_primary = (shard.wait_for_primary() for shard in cluster.shards)
    follower = start_follower(cluster)
    follower.wait_until_current()
    expected_values = {make_key(0): "sold", make_key(1): "held"}
    for key, value in expected_values.items():
        first_primary.execute("SET", key, value)
    # A proxy's FLUSHALL sends these if its routes are stale.
    first_primary.execute("CLUSTER", "EMPTYSLOTS", 0)
    follower.wait_until_current()
    second_primary.execute("CLUSTER", "EMPTYSLOTS", 0)
    follower.wait_until_current()
    follower.terminate()

    [event] = follower.get_status()["events"]
    assert (event["kind"], event["shard_count"]) == ("flushall", 1)
    assert restore_values(cluster, follower, "--before", event["time"]) == expected_values
    assert restore_values(cluster, follower) == {make_key(1): "held"}


def test_import_that_began_before_the_backup_is_not_listed(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(2)

    def commit_job(shard_index: int, job_id: str) -> None:
        slot = cluster.shards[shard_index].get_slots()[0]
        with cluster.shards[shard_index].wait_for_primary().connect() as client:
            source = ImportSource(client, range(slot, slot + 1), job_id=job_id)
            source.apply_strings({make_key(slot, job_id): "imported"})
            assert source.try_commit() == "OK"

    commit_job(0, "import-7-1")
    follower = start_follower(cluster)
    follower.wait_until_current()
    commit_job(1, "import-7-2")
    commit_job(0, "tour")
    follower.wait_until_current()

    assert [event["name"] for event in follower.get_status()["events"]] == ["tour"]


def test_gaps_and_damaged_files_are_named(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(1, {"repl-backlog-size": "1mb"})
    cluster.execute("SET", "seat", "sold")
    follower = start_follower(cluster)
    follower.wait_until_current()
    follower.kill()
    cluster.execute("SET", "filler", "x" * 2**21)  # The stream cannot continue.
    cluster.execute("DEL", "filler")
    [path] = follower.directory.glob("stream-*")
    follower.start()
    follower.wait_until_current()
    follower.terminate()
    (start, gap_start), (_, end) = follower.list_ranges()
    flush_cluster(cluster)

    def get_restore_error(restore_time: object) -> str:
        return run_failing_import(cluster, follower.directory, "--until", restore_time)

    assert "gap from" in follower.read_output()
    assert "gap from" in follower.run_status().stdout
    assert "in the gap from" in get_restore_error(gap_start + Decimal("0.001"))
    assert "the oldest restorable time" in get_restore_error(start - 1)
    assert "the newest restorable time" in get_restore_error(end + 1)
    original_bytes = path.read_bytes()
    for damage_file, message in [
        (lambda: path.write_bytes(original_bytes.replace(b"sold", b"free")), "is corrupt"),
        (lambda: path.write_bytes(original_bytes[:100]), "is truncated"),
        (path.unlink, "No such file"),
    ]:
        damage_file()
        status = follower.run_status("--verify")
        assert status.returncode == 1
        for error in (status.stderr, get_restore_error(start)):
            assert path.name in error
            assert message in error
    assert read_cluster_contents(cluster) == {}
    assert restore_values(cluster, follower) == {"seat": "sold"}
    index_path = follower.directory / "archive-index"
    index_path.write_bytes(index_path.read_bytes()[:-1])
    assert "archive-index is corrupt" in get_restore_error(end)


def test_retention_deletes_old_files_without_a_gap(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(1)
    cluster.execute("SET", "seat", "sold")
    follower = start_follower(cluster, "--retention", 2)
    wait_until(follower.list_ranges, "the first copy is whole")
    first_paths = list(follower.directory.glob("stream-*"))

    wait_until(lambda: not any(map(Path.exists, first_paths)), "the first files are deleted")
    follower.terminate()

    [(start, end)] = follower.list_ranges()
    assert end - start >= 2
    assert restore_values(cluster, follower, "--until", start) == {"seat": "sold"}
    follower.flags = ()  # The directory keeps its retention.
    follower.start()
    wait_until(lambda: follower.list_ranges()[0][0] > end, "the files of the first run are deleted")


def test_stalled_follower_loses_its_stream_and_copies_again(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster = start_cluster(1, {"repl-backlog-size": "4mb"})
    primary = cluster.shards[0].wait_for_primary()
    primary.execute("SET", "seat", "free")
    follower = start_follower(cluster)
    earlier_time = record_restore_time(follower)

    follower.process.send_signal(signal.SIGSTOP)
    with primary.connect() as client:
        for key, value in make_strings(200, [0], value_size=100_000).items():
            write_strings(client, {key: value})
    wait_until(lambda: "was read too slowly" in primary.read_log(), "the node frees the stream")
    follower.process.send_signal(signal.SIGCONT)
    follower.wait_until_current()
    follower.terminate()

    expected_contents = read_cluster_contents(cluster)
    assert_equal_contents(restore_contents(cluster, follower), expected_contents)
    assert restore_values(cluster, follower, "--until", earlier_time) == {"seat": "free"}


def test_follower_follows_added_and_removed_shards(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster, target = start_cluster(1), start_cluster(1)
    [old_shard], new_shard = cluster.shards, Shard(cluster.start_spare_nodes(3))
    moved_key, other_key = make_key(0), make_key(16000)
    cluster.execute("SET", other_key, "sold")
    follower = start_follower(cluster)
    follower.wait_until_current()

    run_operation(cluster, "add-shard", *(node.address for node in new_shard.nodes))
    migrate_slots(old_shard, new_shard, range(100))
    cluster.execute("SET", moved_key, "added")
    earlier_time = record_restore_time(follower)
    run_operation(cluster, "remove-shard", old_shard.nodes[0].address)
    new_shard.wait_for_primary().execute("SET", moved_key, "removed")
    follower.wait_until_current()

    values = restore_values(target, follower, "--until", earlier_time)
    assert values == {moved_key: "added", other_key: "sold"}
    assert restore_values(target, follower) == {moved_key: "removed", other_key: "sold"}


def test_slot_that_a_recovery_has_lost_does_not_prevent_a_restore_of_the_others(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster, target = start_cluster(2), start_cluster(1)
    first, second = cluster.shards
    cluster.execute("SET", make_key(0), "paid")
    cluster.execute("SET", make_key(1), "sold")
    earlier_follower = start_follower(cluster)
    earlier_follower.wait_until_current()
    second.wait_until_replicated()
    survivor = second.get_replicas()[0]
    survivor.kill()
    migrate_slots(first, second, [0])
    for node in second.nodes:
        if node is not survivor:
            node.kill()
    survivor.start()
    run_program("slotkv", "shard", "recover", "--fenced", "--node", survivor.address, check=False)
    follower = start_follower(cluster)
    follower.wait_until_current()

    assert "no shard has slots 0" in run_failing_import(target, follower.directory)
    assert restore_values(target, follower, "--slots", "1-16383") == {make_key(1): "sold"}
    assert "only without slots 0" in follower.run_status().stdout

    cluster.execute("SET", make_key(1), "free")
    earlier_follower.wait_until_current()
    earlier_follower.terminate()
    first_range, *_, last_range = earlier_follower.get_status()["ranges"]
    assert (first_range.get("lost_slots"), last_range["lost_slots"]) == (None, "0")
    assert restore_values(target, earlier_follower) == {make_key(0): "paid", make_key(1): "sold"}
    assert restore_values(target, earlier_follower, "--slots", "1-16383") == {make_key(1): "free"}


def test_reserved_slots_are_never_restored_as_empty(
    start_cluster: StartCluster, start_follower: StartFollower, tmp_path: Path
) -> None:
    cluster, target = start_cluster(2), start_cluster(1)
    (lost_shard, other_shard), new_nodes = cluster.shards, cluster.start_spare_nodes(3)
    lost_values, other_values = {make_key(0): "sold"}, {make_key(16383): "held"}
    for key, value in (lost_values | other_values).items():
        cluster.execute("SET", key, value)
    follower = start_follower(cluster, "--retention", 1)
    follower.wait_until_current()
    for node in lost_shard.nodes:
        node.kill()
    seed_flags = ["--seed", other_shard.wait_for_primary().address]
    recreate_flags = ["--shard", lost_shard.nodes[0].address, "--accept-data-loss", "--fenced"]
    recreate_flags += ["--reserve", "0-8191", *(node.address for node in new_nodes)]
    run_program("slotkv", "shard", "recreate", *seed_flags, *recreate_flags)
    run_program("slotkv", "backup", *seed_flags, "--dir", tmp_path)
    reserved_time = follower.wait_until_current()
    wait_until(lambda: follower.list_ranges()[-1][0] > reserved_time, "the retention has passed")
    follower.terminate()

    last_range = follower.get_status()["ranges"][-1]
    assert last_range["lost_slots"] == "0-8191"
    for arguments in ([tmp_path], [follower.directory, "--until", last_range["end"]]):
        assert "no data of slots 0-8191" in run_failing_import(target, *arguments)
    run_import(target, tmp_path, "--slots", "8192-16383")
    assert {key: target.execute("GET", key) for key in other_values} == other_values
    assert restore_values(target, follower, "--slots", "0-8191") == lost_values


def test_backup_and_restore_use_tls_and_a_password(
    start_cluster: StartCluster, start_follower: StartFollower, tmp_path: Path
) -> None:
    tls_settings = create_certificate(tmp_path, "node")
    cluster = start_cluster(1, tls_settings, password="secret")
    flags = [f"--{name}={value}" for name, value in tls_settings.items()]
    flags += ["--password-file", cluster.password_path]
    follower = start_follower(cluster, *flags)
    follower.wait_until_current()
    cluster.execute("SET", "seat", "sold")
    follower.wait_until_current()
    follower.terminate()

    assert restore_values(cluster, follower, *flags) == {"seat": "sold"}


def test_directory_belongs_to_one_follower_and_one_cluster(
    start_cluster: StartCluster, start_follower: StartFollower
) -> None:
    cluster, other_cluster = start_cluster(1), start_cluster(1)
    follower = start_follower(cluster)
    follower.wait_until_current()

    def get_backup_error(source: Cluster, *flags: object) -> str:
        arguments = ["--seed", source.get_seed().address, "--dir", follower.directory, *flags]
        result = run_program("slotkv", "backup", *arguments, check=False)
        assert result.returncode == 1
        return result.stderr

    assert "is locked" in get_backup_error(cluster, "--follow")
    follower.terminate()
    assert "not of cluster" in get_backup_error(other_cluster, "--follow")
    assert "holds a continuous backup" in get_backup_error(cluster)
    assert json.loads(follower.run_status("--json", "--verify").stdout)["errors"] == []


@pytest.mark.parametrize("text", ["now", "-1", "1.2345", "1e9", "1800000000000"])
def test_malformed_restore_time_is_refused(text: str) -> None:
    arguments = ["--to", "127.0.0.1:1", "--from", "backup", f"--until={text}"]
    result = run_program("slotkv", "import", *arguments, check=False)
    assert result.returncode != 0
    assert "--until" in result.stderr


@pytest.fixture
def start_follower_ahead(
    start_follower: StartFollower, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> StartFollower:
    """Starts a follower whose wall clock is ahead until it is started again."""

    def start(cluster: Cluster, offset_seconds: float) -> Follower:
        clock_path, now_ns = tmp_path / "clocks", time.monotonic_ns()
        # Of the wall and the monotonic clock.
        start_values = (time.time_ns() + int(offset_seconds * 1e9), now_ns)
        clock_path.write_bytes(b"".join(struct.pack("qqd", now_ns, ns, 1) for ns in start_values))
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(BUILD_DIRECTORY / "tests/harness/libclock_faults.so"))
            patch.setenv("SLOTKV_CLOCK_FILE", str(clock_path))
            follower = start_follower(cluster)
        follower.wait_until_current()
        return follower

    return start


@contextmanager
def write_numbers_in_turn(cluster: Cluster, keys: list[str]) -> Iterator[list[Decimal]]:
    """Yields the growing list of the times at which the numbers were acknowledged."""
    acknowledgement_times: list[Decimal] = []

    def write_next_number() -> None:
        number = len(acknowledgement_times)
        cluster.execute("SET", keys[number % 2], number)
        acknowledgement_times.append(read_wall_time())

    with repeat_in_background(write_next_number):
        wait_until(lambda: cluster.execute("EXISTS", keys[1]), "both keys exist")
        yield acknowledgement_times


def test_shards_end_together_in_the_downtime_of_a_follower_whose_clock_was_ahead(
    start_cluster: StartCluster, start_follower_ahead: StartFollower
) -> None:
    cluster = start_cluster(2)
    keys = [make_key(shard.get_slots()[0]) for shard in cluster.shards]
    follower = start_follower_ahead(cluster, 2)

    with write_numbers_in_turn(cluster, keys) as acknowledgement_times:
        follower.wait_until_current()
        follower.kill()
        # By the first run's clock, the backup ends at about this time.
        end_time = read_wall_time() + 2
        wait_until(lambda: read_wall_time() > end_time + 1, "that time has passed")
    follower.start()
    follower.wait_until_current()

    for offset_ms in (50, 150, 250, 350, 450):
        restore_time = end_time - Decimal(offset_ms) / 1000
        values = restore_values(start_cluster(1), follower, "--until", restore_time)
        min_count = bisect.bisect(acknowledgement_times, restore_time - CLOCK_TOLERANCE)
        assert min(int(values[key]) for key in keys) >= min_count - 2


def test_shards_end_together_after_a_small_step_of_the_clock_of_a_follower(
    start_cluster: StartCluster, start_follower_ahead: StartFollower
) -> None:
    cluster, target = start_cluster(2), start_cluster(1)
    keys = [make_key(shard.get_slots()[0]) for shard in cluster.shards]
    follower = start_follower_ahead(cluster, 0.25)

    with write_numbers_in_turn(cluster, keys) as acknowledgement_times:
        follower.wait_until_current()
        follower.kill()
        end_time = follower.list_ranges()[-1][1]
        wait_until(lambda: acknowledgement_times[-1] > end_time + 2, "later writes are confirmed")
    follower.start()
    follower.wait_until_current()

    for offset_ms in (150, 200, 250, 300):
        values = restore_values(target, follower, "--until", end_time + Decimal(offset_ms) / 1000)
        first, last = sorted(int(str(values[key])) for key in keys)
        assert acknowledgement_times[last - 1] - acknowledgement_times[first + 2] < Decimal("0.13")


def test_restore_covers_the_downtime_of_a_follower_whose_clock_was_ahead(
    start_cluster: StartCluster, start_follower_ahead: StartFollower
) -> None:
    cluster, target = start_cluster(2), start_cluster(1)
    follower = start_follower_ahead(cluster, 600)
    follower.terminate()
    cluster.execute("SET", "seat", "sold")
    restore_time = read_wall_time() + 2 * CLOCK_TOLERANCE
    wait_until(lambda: read_wall_time() > restore_time + 2 * CLOCK_TOLERANCE, "the time has passed")
    cluster.execute("SET", "seat", "refunded")
    wait_until(lambda: read_wall_time() > restore_time + 1, "the downtime has lasted a second")

    follower.start()
    follower.wait_until_current()

    assert restore_values(target, follower, "--until", restore_time) == {"seat": "sold"}
