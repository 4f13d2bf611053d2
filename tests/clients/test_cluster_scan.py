"""valkey-glide scans a node again if its `cluster_my_epoch` has changed during the scan."""

import json
import subprocess
from pathlib import Path

from clients.interpreters import find_interpreter
from harness import compute_slot, wait_until, write_strings
from harness.transfers import migrate_slots

MOVED_SLOTS = range(1000, 1500)


def test_scan_returns_keys_that_migrate_behind_its_cursor(cluster):
    first, second = cluster.shards
    keys = {f"cart:{index}" for index in range(2000)}
    for shard in cluster.shards:
        slots = set(shard.get_slots())
        with shard.wait_for_primary().connect() as client:
            write_strings(client, {key: "1" for key in keys if compute_slot(key) in slots})

    def move_slots(source, target):
        migrate_slots(source, target, MOVED_SLOTS)
        port = target.wait_for_primary().port
        wait_until(
            lambda: all(
                low > MOVED_SLOTS[-1] or high < MOVED_SLOTS[0] or owner[1] == port
                for node in cluster.nodes
                for low, high, owner, *_ in node.execute("CLUSTER", "SLOTS")
            ),
            "all nodes know the new owner",
        )

    move_slots(first, second)
    program = Path(__file__).with_name("glide_scanner.mjs")
    command = [find_interpreter(program), program, str(cluster.get_seed().port)]
    scanned_keys, has_moved = set(), False
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as scanner:
        for line in scanner.stdout:
            scanned_keys.update(json.loads(line))
            if not has_moved and max(map(compute_slot, scanned_keys), default=0) > MOVED_SLOTS[-1]:
                move_slots(second, first)
                has_moved = True
            scanner.stdin.write(b"\n")
            scanner.stdin.flush()

    assert scanner.returncode == 0
    assert scanned_keys == keys
