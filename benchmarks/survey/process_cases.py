"""Cases about connections and restarts."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from benchmarks.clusters import HOST, wait_until
from benchmarks.survey.shard import KEY, Sample, Shard, execute_command
from checker.resp import Client, get_error_code

CONNECTION_COUNT = 15_000


def read_resident_bytes(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


def survey_connections(shard: Shard) -> Iterator[Sample]:
    port = shard.find_primary()
    process_id = shard.get_process_id(port)
    start_bytes = read_resident_bytes(process_id)
    with ExitStack() as clients:
        for _ in range(CONNECTION_COUNT):
            clients.enter_context(Client(f"{HOST}:{port}")).execute("PING")
        start_cpu_seconds = shard.read_cpu_seconds()
        time.sleep(1)
        cpu_seconds = shard.read_cpu_seconds() - start_cpu_seconds
        added_bytes = read_resident_bytes(process_id) - start_bytes
    yield Sample("15,000 idle connections", "CPU ms/s", 1000 * cpu_seconds)
    yield Sample("15,000 idle connections", "RSS bytes each", added_bytes / CONNECTION_COUNT)
    read = f"-r {shard.key_count} GET {KEY}"
    yield from shard.measure_requests(
        "GET on 15,000 connections", f"-c {CONNECTION_COUNT} {read}", 60_000
    )
    yield from shard.measure_requests("Connect, GET, close", f"-k 0 {read}", 5000)


def has_exited(process_id: int) -> bool:
    """A zombie counts once all its other threads have ended, since it then holds no socket."""
    paths = list(Path(f"/proc/{process_id}/task").glob("*/status"))
    try:
        return len(paths) <= 1 and all("zombie" in path.read_text() for path in paths)
    except OSError:
        return True


def measure_restart(shard: Shard, case: str, keeps_data: bool) -> Iterator[Sample]:
    """Kills a replica and starts it again. A peer that keeps its data has just saved it."""
    port = shard.find_replica()
    key_count = execute_command(shard.find_primary(), "DBSIZE")
    process_id = shard.get_process_id(port)
    command = Path(f"/proc/{process_id}/cmdline").read_text().rstrip("\0").split("\0")
    working_directory = Path(f"/proc/{process_id}/cwd").resolve()
    if keeps_data and shard.is_peer:
        execute_command(port, "SAVE")
    os.kill(process_id, signal.SIGKILL)
    wait_until(lambda: has_exited(process_id), f"process {process_id} has exited")
    if not keeps_data and shard.is_peer:
        (shard.directory / str(port) / "dump.rdb").unlink()
    elif not keeps_data:
        shutil.rmtree(shard.directory / str(port) / "data")

    start_time = time.monotonic()
    process = subprocess.Popen(command, cwd=working_directory, stderr=subprocess.DEVNULL)
    shard.cleanup.enter_context(process)
    shard.cleanup.callback(process.kill)
    shard.cluster.process_ids[shard.cluster.ports.index(port)] = process.pid
    wait_until(
        lambda: get_error_code(execute_command(port, "PING")) != "CONNECTION", f"{port} answers"
    )
    yield Sample(f"{case}: first reply", "ms", 1000 * (time.monotonic() - start_time))
    shard.cluster.pin_nodes(shard.server_cores)
    wait_until(
        lambda: execute_command(port, "DBSIZE") == key_count, f"{port} has all keys", timeout=300
    )
    yield Sample(f"{case}: serves all keys", "ms", 1000 * (time.monotonic() - start_time))


def survey_restarts(shard: Shard) -> Iterator[Sample]:
    yield from measure_restart(shard, "Restart", keeps_data=True)
    yield from measure_restart(shard, "Restart with an empty disk", keeps_data=False)
