"""Measures import and migration rates, and the write stall of a handoff.

Needs an empty cluster of at least two shards, such as that of `slotkv local start --shards 2`, and
tools/ in PYTHONPATH. Imports keys into the first slots, moves those to another shard and back, and
deletes the keys.
"""

import argparse
import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from checker.resp import Client, convert_to_dict, encode_command, get_error_code
from checker.slots import make_key
from checker.transfer_worker import TERMINAL_MIGRATION_STATES

OK_REPLY = b"+OK\r\n"


def print_rate(name: str, options: argparse.Namespace, seconds: float, details: str) -> None:
    key_rate = options.keys / seconds
    megabyte_rate = key_rate * options.value_bytes / 1e6
    print(f"{name}: {key_rate:,.0f} keys/s, {megabyte_rate:.0f} MB/s of values, {details}")


def measure_import(primary: Client, prefixes: list[str], options: argparse.Namespace) -> None:
    job_id = f"{time.time_ns():x}"
    value = b"v" * options.value_bytes
    requests = b"".join(
        encode_command(["IMPORT", "APPLY", job_id, "s", number, "SET", f"{prefix}{number}", value])
        for number, prefix in zip(range(1, options.keys + 1), itertools.cycle(prefixes))
    )
    primary.execute("IMPORT", "BEGIN", job_id, "SLOTSRANGE", 0, len(prefixes) - 1)
    start_time = time.monotonic()
    with ThreadPoolExecutor(1) as executor, primary.socket.makefile("rb") as replies:
        executor.submit(primary.socket.sendall, requests)
        if replies.read(len(OK_REPLY) * options.keys) != OK_REPLY * options.keys:
            sys.exit("IMPORT APPLY failed: do --keys values fit in the import budget?")
    commit_time = time.monotonic()
    primary.execute("IMPORT", "COMMIT", job_id, options.keys)
    end_time = time.monotonic()
    print_rate(
        "import",
        options,
        end_time - start_time,
        f"COMMIT took {(end_time - commit_time) * 1e3:.1f} ms",
    )


def measure_migration(
    source: Client, target: Client, prefixes: list[str], options: argparse.Namespace
) -> None:
    """Increments a counter in a moving slot until the target serves it."""
    counter_key = f"{prefixes[0]}counter"
    count = source.execute("INCR", counter_key)
    target_id = target.execute("CLUSTER", "MYID")
    start_time = time.monotonic()
    source.execute("CLUSTER", "MIGRATESLOTS", "SLOTSRANGE", 0, len(prefixes) - 1, "NODE", target_id)
    client = source
    while client is source:
        write_time = time.monotonic()
        while get_error_code(reply := client.try_execute("INCR", counter_key)) in ("MOVED", "ASK"):
            client = target if client is source else source
        end_time = time.monotonic()
        count += 1
        if reply != count:
            sys.exit(f"INCR returned {reply}, expected {count}")
        if count % 1000 == 0:
            job = convert_to_dict(source.execute("CLUSTER", "GETSLOTMIGRATIONS")[0])
            if job["state"] in TERMINAL_MIGRATION_STATES - {"success"}:
                sys.exit(f"the migration failed: {job['message']}")
    if (key_count := target.execute("DBSIZE")) != options.keys + 1:
        sys.exit(f"the target has {key_count} keys, expected {options.keys + 1}")
    details = f"the write at the handoff took {(end_time - write_time) * 1e3:.1f} ms"
    print_rate("migration", options, end_time - start_time, details)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", required=True, metavar="HOST:PORT")
    parser.add_argument("--keys", type=int, default=2_000_000)
    parser.add_argument("--value-bytes", type=int, default=100)
    parser.add_argument("--slots", type=int, default=300)
    options = parser.parse_args()

    with Client(options.seed) as seed:
        ranges = sorted(seed.execute("CLUSTER", "SLOTS"))
    first, second = (Client("{}:{}".format(*slot_range[2])) for slot_range in ranges[:2])
    if first.execute("DBSIZE") or second.execute("DBSIZE"):
        sys.exit("the cluster must be empty")
    prefixes = [make_key(slot) for slot in range(options.slots)]
    measure_import(first, prefixes, options)
    measure_migration(first, second, prefixes, options)
    measure_migration(second, first, prefixes, options)
    first.execute("FLUSHALL")


if __name__ == "__main__":
    main()
