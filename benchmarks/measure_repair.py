"""Watches a running cluster until spares have replaced lost nodes, and prints how long each took.

Start it before the loss. The times count from when the map first shows the node as failed, so they
include repair-delay-ms. journal/automatic-repair.md has the procedure.
"""

import argparse
import time
from pathlib import Path

from benchmarks.clusters import run_script, wait_until
from checker.resp import Client

POLL_INTERVAL_SECONDS = 0.1


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.measure_repair", description=__doc__, allow_abbrev=False
    )
    parser.add_argument("--seed", required=True, help="HOST:PORT of a node that survives")
    parser.add_argument("--password-file", type=Path)
    parser.add_argument("--nodes", type=int, default=12, help="lost nodes; default: %(default)s")
    parser.add_argument("--timeout", type=int, default=600, help="seconds; default: %(default)s")
    return parser.parse_args()


def watch_repairs(options: argparse.Namespace) -> None:
    password = options.password_file.read_text().rstrip("\r\n") if options.password_file else None
    failure_times: dict[str, float] = {}
    repair_seconds: list[float] = []

    def poll_map() -> bool:
        rows = map(str.split, str(client.execute("CLUSTER", "NODES")).splitlines())
        is_failed = {row[0]: "fail" in row[2] for row in rows}
        now = time.monotonic()
        for node_id in failure_times.keys() - is_failed.keys():
            repair_seconds.append(now - failure_times.pop(node_id))
        for node_id in is_failed:
            if is_failed[node_id]:
                failure_times.setdefault(node_id, now)
            else:
                failure_times.pop(node_id, None)
        return len(repair_seconds) >= int(options.nodes)

    with Client(options.seed, password=password) as client:
        wait_until(poll_map, "all are replaced", options.timeout, interval=POLL_INTERVAL_SECONDS)
    print("Replaced after", *(f"{seconds:.1f}" for seconds in repair_seconds), "s")


if __name__ == "__main__":
    run_script(lambda: watch_repairs(parse_options()))
