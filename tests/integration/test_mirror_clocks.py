"""A promotion lacks no key that the wrong clock of a Redis target has expired."""

import fcntl
import signal
import time

import pytest

from harness import wait_until
from harness.keys import execute_in_batches
from harness.programs import LIBFAKETIME_PATH
from harness.reference_servers import form_reference_cluster


def preload_fake_clock(patch, offset_path):
    patch.setenv("LD_PRELOAD", LIBFAKETIME_PATH)
    patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
    patch.setenv("FAKETIME_NO_CACHE", "1")
    patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.fixture
def mirrored_hold(start_cluster, start_reference, start_mirror, monkeypatch, tmp_path):
    """A source with a key that expires in 600 s, the target, the mirror, and the clock's setter."""
    offset_path = tmp_path / "clock_offset"

    def set_clock_offset(offset_seconds):
        temporary_path = offset_path.with_suffix(".tmp")
        temporary_path.write_text(f"{offset_seconds:+}")
        temporary_path.replace(offset_path)

    set_clock_offset(0)
    source = start_cluster(1)
    with monkeypatch.context() as patch:
        preload_fake_clock(patch, offset_path)
        server = start_reference("valkey")
    source.execute("SET", "hold", "fan", "EX", 600)
    mirror = start_mirror(source, server)
    mirror.wait_until_current()
    return source, server, mirror, set_clock_offset


def expire_hold(server, set_clock_offset):
    set_clock_offset(900)
    wait_until(lambda: server.execute("GET", "hold") is None, "the target expires the key")


def test_keys_are_sent_again_once_the_clock_is_correct(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    expire_hold(server, set_clock_offset)
    wait_until(lambda: "clock is ahead" in mirror.read_output(), "the mirror refuses the key")

    set_clock_offset(0)

    wait_until(lambda: server.execute("GET", "hold") == "fan", "the key is sent again")


def test_planned_switch_restores_the_keys_of_an_unobserved_step(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    mirror.process.send_signal(signal.SIGSTOP)
    expire_hold(server, set_clock_offset)
    set_clock_offset(0)
    mirror.process.send_signal(signal.SIGCONT)

    mirror.promote_planned()

    assert server.execute("GET", "hold") == "fan"


def test_unplanned_promotion_is_refused_while_the_clock_is_ahead(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    expire_hold(server, set_clock_offset)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr
    mirror.run_promote("--source-fenced", "--skip-refused")


def test_refusal_outlasts_the_error_until_a_mirror_has_sent_the_keys(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    expire_hold(server, set_clock_offset)
    assert mirror.run_promote("--source-fenced", check=False).returncode == 1
    set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr
    mirror.start()
    mirror.wait_until_current()
    mirror.promote_unplanned()
    assert server.execute("GET", "hold") == "fan"


def test_mirror_without_its_source_stores_the_error(mirrored_hold):
    source, server, mirror, set_clock_offset = mirrored_hold
    for node in source.nodes:
        node.kill()
    expire_hold(server, set_clock_offset)
    wait_until(lambda: "clock is ahead" in mirror.read_output(), "the mirror reports the error")
    set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr


def test_promotion_is_refused_on_a_host_with_the_same_clock_error(
    mirrored_hold, monkeypatch, tmp_path
):
    source, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    preload_fake_clock(monkeypatch, tmp_path / "clock_offset")
    mirror.start()
    source.execute("SET", "seat", "sold")
    wait_until(lambda: server.execute("GET", "seat") == "sold", "the mirror has read the source")
    expire_hold(server, set_clock_offset)
    wait_until(lambda: "clock is ahead" in mirror.read_output(), "the mirror reports the error")
    mirror.terminate()

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr


def test_error_is_stored_while_another_primary_is_unreachable(
    start_cluster, start_reference, start_mirror, monkeypatch, tmp_path
):
    offset_path = tmp_path / "clock_offset"
    offset_path.write_text("+0")
    source = start_cluster(1)
    with monkeypatch.context() as patch:
        preload_fake_clock(patch, offset_path)
        first = start_reference("valkey", "--cluster-enabled", "yes")
    second = start_reference("valkey", "--cluster-enabled", "yes")
    form_reference_cluster([first, second])
    source.execute("SET", "hold", "fan", "EX", 600)
    mirror = start_mirror(source, first)
    mirror.wait_until_current()
    second.kill()
    wait_until(lambda: "cannot update" in mirror.read_output(), "the mirror reports the outage")

    temporary_path = offset_path.with_suffix(".tmp")
    temporary_path.write_text("+900")
    temporary_path.replace(offset_path)

    wait_until((mirror.directory / "early-expiry").exists, "the mirror stores the error")


def test_repeated_planned_switch_is_refused_while_the_clock_is_ahead(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    with (mirror.directory / "drain-request").open("w") as request:
        fcntl.flock(request, fcntl.LOCK_EX)
        print("1", end="", file=request, flush=True)
        assert mirror.process.wait(120) == 0
    expire_hold(server, set_clock_offset)

    result = mirror.run_promote(check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr


def test_promotion_keeps_the_keys_with_later_deadlines(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    set_clock_offset(100)
    wait_until(lambda: "clock is ahead" in mirror.read_output(), "the mirror reports the error")
    mirror.terminate()
    set_clock_offset(0)

    mirror.run_promote("--source-fenced", "--skip-refused")

    assert server.execute("GET", "hold") == "fan"


def test_unplanned_promotion_detects_an_unobserved_step(mirrored_hold):
    _, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    expire_hold(server, set_clock_offset)
    set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr
    mirror.start()
    mirror.wait_until_current()
    mirror.promote_unplanned()
    assert server.execute("GET", "hold") == "fan"


def test_unplanned_promotion_detects_an_unobserved_step_of_its_own_host(
    mirrored_hold, monkeypatch, tmp_path
):
    _, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    expire_hold(server, set_clock_offset)
    preload_fake_clock(monkeypatch, tmp_path / "clock_offset")

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr


def test_mirror_remembers_the_clock_of_a_silent_source(mirrored_hold, monkeypatch, tmp_path):
    source, server, mirror, set_clock_offset = mirrored_hold
    mirror.terminate()
    preload_fake_clock(monkeypatch, tmp_path / "clock_offset")
    mirror.start()
    mirror.wait_until_current()
    for node in source.nodes:
        node.pause()
    wait_until(lambda: "timed out" in mirror.read_output(), "the stream times out")
    time.sleep(1)  # The next stream has started, and has no progress.

    expire_hold(server, set_clock_offset)

    wait_until(lambda: "clock is ahead" in mirror.read_output(), "the mirror reports the error")


def test_unplanned_promotion_detects_a_field_that_has_expired_early(mirrored_hold):
    source, server, mirror, set_clock_offset = mirrored_hold
    source.execute("HSET", "seats", "a", "held", "b", "sold")
    source.execute("HEXPIRE", "seats", 300, "FIELDS", 1, "a")
    mirror.wait_until_current()
    mirror.terminate()
    set_clock_offset(400)
    wait_until(lambda: server.execute("HLEN", "seats") == 1, "the target expires the field")
    set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == 1 and "clock is ahead" in result.stderr
    assert "may lack" in mirror.run_promote("--source-fenced", "--skip-refused").stderr


@pytest.mark.parametrize("has_step", [False, True])
def test_unplanned_promotion_scans_all_fields_of_all_hashes(mirrored_hold, has_step):
    source, server, mirror, set_clock_offset = mirrored_hold
    commands = []
    for key, field_count in enumerate([3000, 600, *range(1, 150)]):
        commands += [["HSET", key, field, "held"] for field in range(field_count)]
        commands += [
            ["HEXPIRE", key, 1000 + field, "FIELDS", 1, field] for field in range(0, field_count, 2)
        ]
    commands += [["EXPIRE", 0, 2000], ["HEXPIRE", 1, 300, "FIELDS", 1, 77]]
    with source.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(client, commands)
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.terminate()
    if has_step:
        set_clock_offset(400)
        wait_until(lambda: server.execute("HLEN", 1) == 599, "the target expires the field")
        set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == int(has_step), result.stderr
    assert ("clock is ahead" in result.stderr) == has_step


def test_idle_mirror_stores_no_census_bucket(mirrored_hold):
    source, _, mirror, _ = mirrored_hold
    with source.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(
            client, [["SET", f"hold:{index}", 1, "EX", 1000 + index] for index in range(1000)]
        )

    mirror.wait_until_current()

    state_path = mirror.directory / "mirror-state"
    wait_until(lambda: state_path.stat().st_size < 2000, "the base has the buckets")


@pytest.mark.parametrize("has_step", [False, True])
def test_unplanned_promotion_counts_the_deadlines_of_the_census_base(mirrored_hold, has_step):
    source, server, mirror, set_clock_offset = mirrored_hold
    with source.shards[0].wait_for_primary().connect() as client:
        execute_in_batches(
            client, [["SET", f"hold:{index}", 1, "EX", 1000 + index] for index in range(3000)]
        )
    wait_until((mirror.directory / "census-base").exists, "the mirror stores a base")
    source.execute("DEL", "hold:1")
    source.execute("PERSIST", "hold:2")
    source.execute("EXPIRE", "hold:3", 9000)
    mirror.wait_until_current()
    mirror.wait_until_current()
    mirror.terminate()
    if has_step:
        expire_hold(server, set_clock_offset)
        set_clock_offset(0)

    result = mirror.run_promote("--source-fenced", check=False)

    assert result.returncode == int(has_step), result.stderr


def test_unplanned_promotion_accepts_the_absence_of_due_keys(mirrored_hold):
    source, server, mirror, _ = mirrored_hold
    source.execute("HSET", "seats", "a", "held", "b", "sold")
    source.execute("EXPIRE", "seats", 300)
    source.execute("HEXPIRE", "seats", 2, "FIELDS", 1, "a")
    source.execute("SET", "short", 1, "EX", 2)
    mirror.wait_until_current()
    mirror.terminate()
    wait_until(lambda: not server.execute("EXISTS", "short"), "the key is due")

    mirror.promote_unplanned()
