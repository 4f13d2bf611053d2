"""Measures the longest client stall during each large operation, and the transfer rates.

Run it as `PYTHONPATH=tools python3 -m benchmarks.stalls`. Separate processes increment a counter
on the primary and read it on a replica, each every 2 ms, which is too rare to slow a transfer.
"""

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path

from benchmarks.clusters import (
    SLOTKV_PROGRAM_DIRECTORY,
    BenchmarkError,
    find_free_ports,
    run_script,
    run_slotkv_cluster,
    wait_until,
)
from checker.resp import Argument, Client, convert_to_dict, encode_command, get_error_code
from checker.slots import make_key
from checker.transfer_worker import TERMINAL_MIGRATION_STATES

OK_REPLY = b"+OK\r\n"
PREFIXES = [make_key(slot) for slot in range(300)]
SLOT_RANGE = ("SLOTSRANGE", 0, len(PREFIXES) - 1)


def probe_latency(address: str, command: str, pipe: Connection) -> None:
    """Sends the longest latency in ms to `pipe`, once that becomes readable."""
    client = Client(address)
    client.execute("READONLY")
    pipe.send(None)
    max_seconds = 0.0
    while not pipe.poll(0.002):
        start_time = time.monotonic()
        while code := get_error_code(reply := client.try_execute(command, f"{PREFIXES[0]}probe")):
            if code not in ("MOVED", "ASK"):
                raise BenchmarkError(f"{command} failed: {reply}")
            client = Client(str(reply).split()[-1])
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    pipe.send(max_seconds * 1e3)


@contextmanager
def measure_stalls(name: str, seed: Client, key_count: int = 0) -> Iterator[None]:
    nodes = min(seed.execute("CLUSTER", "SLOTS"))[2:4]
    pipes = []
    for node, command in zip(nodes, ("INCR", "GET"), strict=True):
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = ("{}:{}".format(*node), command, child_pipe)
        multiprocessing.get_context("spawn").Process(
            target=probe_latency, args=arguments, daemon=True
        ).start()
        child_pipe.close()
        pipe.recv()
        pipes.append(pipe)
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    time.sleep(0.4)  # Includes the deferred freeing.
    for pipe in pipes:
        pipe.send(None)
    write_ms, read_ms = (pipe.recv() for pipe in pipes)
    rate = f", {key_count / seconds:,.0f} keys/s" if key_count else ""
    print(f"{name}: write {write_ms:.1f} ms, replica {read_ms:.1f} ms, {seconds:.2f} s{rate}")


def generate_set_commands(
    name: str, key_count: int, value_bytes: int, *options: Argument
) -> Iterator[list[Argument]]:
    value = b"v" * value_bytes
    for index in range(key_count):
        yield ["SET", f"{PREFIXES[index % len(PREFIXES)]}{name}{index}", value, *options]


def encode_import(job_id: str, commands: Iterable[Sequence[Argument]]) -> bytes:
    return encode_command(["IMPORT", "BEGIN", job_id, *SLOT_RANGE]) + b"".join(
        encode_command(["IMPORT", "APPLY", job_id, "s", sequence, *command])
        for sequence, command in enumerate(commands, start=1)
    )


def run_pipeline(client: Client, requests: bytes, request_count: int) -> None:
    with ThreadPoolExecutor(1) as executor, client.socket.makefile("rb") as replies:
        executor.submit(client.socket.sendall, requests)
        if replies.read(len(OK_REPLY) * request_count) != OK_REPLY * request_count:
            raise BenchmarkError("a pipelined request failed: do --keys values fit in memory?")


def migrate_slots(source: Client, target: Client) -> None:
    target_id = target.execute("CLUSTER", "MYID")
    source.execute("CLUSTER", "MIGRATESLOTS", *SLOT_RANGE, "NODE", target_id)
    while True:
        job = convert_to_dict(source.execute("CLUSTER", "GETSLOTMIGRATIONS")[0])
        if job["state"] == "success":
            return
        if job["state"] in TERMINAL_MIGRATION_STATES:
            raise BenchmarkError(f"the migration failed: {job['message']}")
        time.sleep(0.01)


def write_checkpoint(client: Client) -> None:
    def get_checkpoint_index() -> int:
        return int(client.execute("INFO").split("checkpoint_index:")[1].split()[0])

    old_index = get_checkpoint_index()
    client.execute("BGSAVE")
    wait_until(lambda: get_checkpoint_index() > old_index, "the checkpoint is written")


def check_key_count(client: Client, expected_count: int) -> None:
    """`expected_count` excludes the counter of the probe."""
    if (key_count := client.execute("DBSIZE") - 1) != expected_count:
        raise BenchmarkError(f"the shard has {key_count} keys, expected {expected_count}")


def measure_expiry(primary: Client, key_count: int) -> None:
    placeholder = b"#" * 13
    commands = generate_set_commands("hold", key_count, 24, "PXAT", placeholder)
    requests = b"".join(map(encode_command, commands))
    deadline = time.time() + 4 + key_count / 500_000
    requests = requests.replace(placeholder, b"%d" % (deadline * 1e3))
    with measure_stalls("table growth", primary, key_count):
        run_pipeline(primary, requests, key_count)
    with measure_stalls("expiry and DBSIZE", primary):
        check_key_count(primary, key_count)
        time.sleep(deadline + 0.002 - time.time())
        wait_until(lambda: bool(primary.execute("DBSIZE") == 1), "the holds have expired")


def measure_transfers(first: Client, second: Client, key_count: int) -> None:
    for job_id in ("empty", "populated"):
        requests = encode_import(job_id, generate_set_commands(job_id, key_count, 100))
        with measure_stalls("import, 100 B", first, key_count):
            run_pipeline(first, requests, key_count + 1)
        with measure_stalls(f"commit, {job_id} slots", first):
            first.execute("IMPORT", "COMMIT", job_id, key_count)
    with measure_stalls("checkpoint", first):
        write_checkpoint(first)
    for source, target in ((first, second), (second, first)):
        with measure_stalls("migration", first, 2 * key_count):
            migrate_slots(source, target)
        check_key_count(target, 2 * key_count)
    requests = encode_import("large", generate_set_commands("large", key_count // 3, 1000))
    with measure_stalls("import, 1000 B", first, key_count // 3):
        run_pipeline(first, requests, key_count // 3 + 1)
    with measure_stalls("rollback", first):
        first.execute("IMPORT", "ABORT", "large")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("server_flags", nargs="*", help="passed to each server, after --")
    options = parser.parse_args()
    ports = find_free_ports(options.base_port, shard_count=2)
    flags = ["--maxmemory", "8gb", "--import-budget", "2gb", *options.server_flags]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(SLOTKV_PROGRAM_DIRECTORY, Path(directory), ports, flags) as cluster,
        Client(cluster.seed) as seed,
    ):
        ranges = sorted(seed.execute("CLUSTER", "SLOTS"))
        first, second = (Client("{}:{}".format(*slot_range[2])) for slot_range in ranges)
        measure_expiry(first, options.keys)
        measure_transfers(first, second, options.keys)


if __name__ == "__main__":
    run_script(main)
