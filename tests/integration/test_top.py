"""`slotkv top`."""

import json
import os
import pty
import subprocess
import termios
from pathlib import Path

import pytest

from harness import get_program, make_key, run_program, wait_until
from harness.transfers import set_slot_migrating

pytestmark = pytest.mark.sanitize


def make_top_arguments(cluster):
    return ["top", f"--seed={cluster.get_seed().address}", "--interval=0.2"]


def test_hot_slots_are_those_accessed_in_the_interval(cluster, cleanup):
    primary = cluster.shards[1].wait_for_primary()
    client = cleanup.enter_context(primary.connect())
    client.execute_pipeline([["INCR", make_key(9000)]] * 5000)
    command = [get_program("slotkv"), *make_top_arguments(cluster), "--json", "--count=2"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as top:
        while top.poll() is None:
            client.execute("INCR", make_key(9001))
        _, report = map(json.loads, top.stdout)

    [hot_slot], shard = report["hot_slots"], report["shards"][1]
    assert (hot_slot["slot"], hot_slot["shard"]) == (9001, shard["id"])
    assert (hot_slot["read_rate"], hot_slot["access_share"]) == (0, 1)
    assert (shard["primary"], shard["key_count"], shard["is_healthy"]) == (primary.address, 2, True)
    assert shard["commit_ms"] > 0
    assert report["transfers"] == []


def test_report_shows_transfers_and_a_stopped_node(cluster, cleanup):
    source, target = cluster.shards
    replica = target.get_replicas()[0]
    replica.kill()

    output = run_program("slotkv", *make_top_arguments(cluster)).stdout
    rows = [line.split() for line in output.splitlines() if line]
    assert "1 of 2 shards healthy" in output
    assert f"{replica.address} is unreachable: " in output
    assert [row[2] for row in rows if "8192" in row] == ["2/3", "3/3"]

    set_slot_migrating(source, target, 7)
    wait_until(
        lambda: (
            "0 of 2 shards healthy" in run_program("slotkv", *make_top_arguments(cluster)).stdout
        ),
        "the handoff is late",
    )
    client = cleanup.enter_context(target.wait_for_primary().connect())
    client.execute("IMPORT", "BEGIN", "catalog", "SLOTSRANGE", 9000, 9009)

    output = run_program("slotkv", *make_top_arguments(cluster)).stdout
    rows = [line.split() for line in output.splitlines() if line]
    assert "0 of 2 shards healthy" in output
    transfers = [(row[0], row[-1]) for row in rows[-2:]]
    assert transfers == [("migration", "7-7"), ("import", "9000-9009")]
    assert "\x1b" not in output


@pytest.mark.parametrize("quit_key", [b"q", b"\x03"])
@pytest.mark.skipif(not Path("/dev/pts/ptmx").exists(), reason="devpts is not mounted")
def test_live_view_handles_keys_and_restores_the_terminal(cluster, cleanup, quit_key):
    controller, terminal = pty.openpty()
    cleanup.callback(os.close, controller)
    cleanup.callback(os.close, terminal)
    os.set_blocking(controller, False)
    original_mode = termios.tcgetattr(terminal)
    command = [get_program("slotkv"), *make_top_arguments(cluster)]
    top = cleanup.enter_context(subprocess.Popen(command, stdin=terminal, stdout=terminal))
    cleanup.callback(top.kill)
    output = bytearray()

    def wait_for_output(expected):
        def has_expected_output():
            output.extend(os.read(controller, 65536))
            return expected in output

        wait_until(has_expected_output, f"the terminal receives {expected}")

    wait_for_output(b"2 of 2 shards healthy")
    os.write(controller, b"s")
    wait_for_output(b"sort: commands")
    os.write(controller, b"n")
    wait_for_output(b" replica")
    os.write(controller, quit_key)
    wait_for_output(b"\x1b[?1049l")
    assert top.wait(timeout=30) == 0
    assert termios.tcgetattr(terminal) == original_mode
