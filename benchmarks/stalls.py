"""Measures the longest client stall during each large operation, and the transfer rates.

Run it as `python3 -m benchmarks.stalls`. Each probe is a process that sends one
request every 2 ms, which is too rare to slow a transfer. Together they attribute a stall: `write`
waits for the primary's event loop and for a commit, `ping` only for that loop, and `replica` only
for a replica's loop. `timer` is the longest overrun of a probe's sleep, which no server causes.
"""

import argparse
import multiprocessing
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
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


@dataclass(frozen=True)
class Probe:
    name: str
    member_index: int  # 0 for the primary.
    command: tuple[Argument, ...]
    interval_seconds: float = 0.002


PROBE_KEY = f"{PREFIXES[0]}probe"
# The primary gets under 1,000 requests/s from these, so it does not pace its transfers.
DEFAULT_PROBES = (
    Probe("write", 0, ("INCR", PROBE_KEY)),
    Probe("ping", 0, ("PING",), interval_seconds=0.003),
    Probe("replica", 1, ("GET", PROBE_KEY)),
)
KEYSPACE_PROBES = (
    Probe("DBSIZE", 0, ("DBSIZE",)),
    Probe("RANDOMKEY", 0, ("RANDOMKEY",)),
    Probe("SCAN", 0, ("SCAN", 0)),
    Probe("replica DBSIZE", 1, ("DBSIZE",)),
)


def run_probe(address: str, probe: Probe, pipe: Connection) -> None:
    """Sends the longest latency and sleep overrun in seconds to `pipe`, once that is readable."""
    client = Client(address)
    client.execute("READONLY")
    pipe.send(None)
    max_latency = max_overrun = 0.0
    end_time = time.monotonic()
    while not pipe.poll(probe.interval_seconds):
        start_time = time.monotonic()
        max_overrun = max(max_overrun, start_time - end_time - probe.interval_seconds)
        while code := get_error_code(reply := client.try_execute(*probe.command)):
            if code not in ("MOVED", "ASK"):
                raise BenchmarkError(f"the {probe.name} probe failed: {reply}")
            client = Client(str(reply).split()[-1])
        end_time = time.monotonic()
        max_latency = max(max_latency, end_time - start_time)
    pipe.send((max_latency, max_overrun))


@contextmanager
def measure_stalls(
    name: str, seed: Client, key_count: int = 0, probes: Sequence[Probe] = DEFAULT_PROBES
) -> Iterator[None]:
    members = min(seed.execute("CLUSTER", "SLOTS"))[2:]
    pipes = []
    for probe in probes:
        pipe, child_pipe = multiprocessing.Pipe()
        arguments = ("{}:{}".format(*members[probe.member_index]), probe, child_pipe)
        multiprocessing.get_context("spawn").Process(
            target=run_probe, args=arguments, daemon=True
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
    latencies, overruns = zip(*(pipe.recv() for pipe in pipes), strict=True)
    stalls = dict(
        zip((probe.name for probe in probes), latencies, strict=True), timer=max(overruns)
    )
    columns = ", ".join(f"{label} {stall * 1e3:.1f}" for label, stall in stalls.items())
    rate = f", {key_count / seconds:,.0f} keys/s" if key_count else ""
    print(f"{name}: {columns} ms; {seconds:.2f} s{rate}", flush=True)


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
        received = replies.read(len(OK_REPLY) * request_count)
        if received != OK_REPLY * request_count:
            unexpected = received.replace(OK_REPLY, b"")[:200]
            raise BenchmarkError(f"a pipelined request failed: {unexpected!r}")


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
        return int(client.get_info()["checkpoint_index"])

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
    check_key_count(primary, key_count)
    with measure_stalls("expiry", primary, probes=DEFAULT_PROBES + KEYSPACE_PROBES):
        time.sleep(deadline + 0.05 - time.time())
        check_key_count(primary, 0)
        wait_until(
            lambda: int(primary.get_info()["expired_keys"]) == key_count, "the holds are reclaimed"
        )


def stage_import(client: Client, job_id: str, key_count: int, value_bytes: int) -> None:
    requests = encode_import(job_id, generate_set_commands(job_id, key_count, value_bytes))
    with measure_stalls(f"import, {value_bytes} B", client, key_count):
        run_pipeline(client, requests, key_count + 1)


def measure_transfers(first: Client, second: Client, key_count: int) -> None:
    for job_id in ("empty", "populated"):
        stage_import(first, job_id, key_count, 100)
        with measure_stalls(f"commit, {job_id} slots", first):
            first.execute("IMPORT", "COMMIT", job_id, key_count)
    with measure_stalls("checkpoint", first):
        write_checkpoint(first)
    for source, target in ((first, second), (second, first)):
        with measure_stalls("migration", first, 2 * key_count):
            migrate_slots(source, target)
        check_key_count(target, 2 * key_count)
    stage_import(first, "large", key_count // 3, 1000)
    with measure_stalls("rollback", first):
        first.execute("IMPORT", "ABORT", "large")
    stage_import(second, "pulled", key_count, 100)
    with measure_stalls("commit, pulled slots", first):
        second.execute("IMPORT", "COMMIT", "pulled", key_count)
    check_key_count(second, 3 * key_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=1_000_000)
    parser.add_argument("--expiry-only", action="store_true", help="skips the transfers")
    parser.add_argument("--programs", type=Path, default=SLOTKV_PROGRAM_DIRECTORY)
    parser.add_argument("--base-port", type=int, default=7000, help="lowest client port")
    parser.add_argument("server_flags", nargs="*", help="passed to each server, after --")
    options = parser.parse_args()
    ports = find_free_ports(options.base_port, shard_count=2)
    flags = ["--maxmemory", "8gb", "--import-budget", "2gb", *options.server_flags]
    with (
        tempfile.TemporaryDirectory() as directory,
        run_slotkv_cluster(options.programs, Path(directory), ports, flags) as cluster,
        Client(cluster.seed) as seed,
    ):
        ranges = sorted(seed.execute("CLUSTER", "SLOTS"))
        first, second = (Client("{}:{}".format(*slot_range[2])) for slot_range in ranges)
        with measure_stalls("idle", first):
            time.sleep(1)
        measure_expiry(first, options.keys)
        if not options.expiry_only:
            measure_transfers(first, second, options.keys)


if __name__ == "__main__":
    run_script(main)
