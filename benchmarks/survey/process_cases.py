"""Cases about connections and restarts."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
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
    process_id = shard.cluster.get_process_id(port)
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


def measure_until(case: str, start_time: float, condition: Callable[[], bool]) -> Sample:
    wait_until(condition, f"the end of '{case}'", timeout=300, interval=0.005)
    return Sample(case, "ms", 1000 * (time.monotonic() - start_time))


def measure_restart(shard: Shard, case: str, keeps_data: bool) -> Iterator[Sample]:
    """Kills a replica and starts it again. A peer that keeps its data has just saved it."""
    port = shard.find_replica()
    key_count = execute_command(shard.find_primary(), "DBSIZE")
    process_id = shard.cluster.get_process_id(port)
    command = Path(f"/proc/{process_id}/cmdline").read_text().rstrip("\0").split("\0")
    cores = ",".join(map(str, os.sched_getaffinity(process_id)))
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
    with (shard.directory / str(port) / "slotkv.log").open("ab") as log:
        process = subprocess.Popen(
            ["taskset", "--cpu-list", cores, *command], cwd=working_directory, stderr=log
        )
    shard.cleanup.enter_context(process)
    shard.cleanup.callback(process.kill)
    shard.cluster.process_ids[shard.cluster.ports.index(port)] = process.pid
    yield measure_until(
        f"{case}: first reply",
        start_time,
        lambda: get_error_code(execute_command(port, "PING")) != "CONNECTION",
    )
    yield measure_until(
        f"{case}: serves all keys", start_time, lambda: execute_command(port, "DBSIZE") == key_count
    )


def measure_catch_up(shard: Shard) -> Sample:
    """Pauses a replica while the primary overwrites keys, and waits until it has the last write."""
    primary, port = shard.find_primary(), shard.find_replica()
    with Client(f"{HOST}:{port}", timeout=120) as client:
        client.execute("READONLY")
        os.kill(shard.cluster.get_process_id(port), signal.SIGSTOP)
        try:
            flags = f"-r {shard.key_count} -n 1000000 -c 4 -P 250 -d 16 SET {KEY} __data__"
            shard.run_generator(primary, flags)
            execute_command(primary, "SET marker last")
        finally:
            os.kill(shard.cluster.get_process_id(port), signal.SIGCONT)
        return measure_until(
            "Catch-up after a million missed writes",
            time.monotonic(),
            lambda: client.try_execute("STRLEN", "marker") == len("last"),
        )


def survey_restarts(shard: Shard) -> Iterator[Sample]:
    yield from measure_restart(shard, "Restart", keeps_data=True)
    yield from measure_restart(shard, "Restart with an empty disk", keeps_data=False)
    yield measure_catch_up(shard)
