"""Starts and stops clusters of slotkv, Valkey and Redis on loopback."""

import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from checker.resp import Client, ReplyError

HOST = "127.0.0.1"
NODES_PER_SHARD = 3
PEER_PORT_OFFSET = 10000
SLOT_COUNT = 16384
INFO_LOG_MARKER = " info: "
BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
SLOTKV_PROGRAM_DIRECTORY = BUILD_DIRECTORY / "release" / "bin"


class BenchmarkError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class LocalCluster:
    ports: range
    process_ids: list[int]  # Of the nodes, parallel to ports.
    agent_directories: list[Path] = field(default_factory=list)

    @property
    def seed(self) -> str:
        return f"{HOST}:{self.ports[0]}"

    def get_process_id(self, port: int) -> int:
        return self.process_ids[self.ports.index(port)]

    def read_agent_process_ids(self) -> list[int]:
        return [int((path / "agent.pid").read_text()) for path in self.agent_directories]

    def list_all_process_ids(self) -> list[int]:
        """Returns those of the nodes, followed by those of the agents."""
        return self.process_ids + self.read_agent_process_ids()

    def wait_for_primaries(self) -> list[int]:
        """Returns the ports of the primaries, once there are as many as shards."""
        ports: list[int] = []

        def poll_primaries() -> bool:
            ports[:] = filter(_is_primary, self.ports)
            return len(ports) == len(self.ports) // NODES_PER_SHARD

        wait_until(poll_primaries, "each shard has one primary")
        return ports

    def pin_nodes(self, cores: Sequence[int]) -> None:
        """Restricts each node to one of `cores`, in rotation, and the agents to their union."""
        for index, process_id in enumerate(self.process_ids):
            _set_process_cores(process_id, [cores[index % len(cores)]])
        for process_id in self.read_agent_process_ids():
            _set_process_cores(process_id, cores[: len(self.process_ids)])

    def confine_processes(self, cores: Sequence[int]) -> None:
        """Lets every node and agent run on any of `cores`."""
        for process_id in self.list_all_process_ids():
            _set_process_cores(process_id, cores)


def _set_process_cores(process_id: int, cores: Sequence[int]) -> None:
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cores)


def _is_primary(port: int) -> bool:
    try:
        with Client(f"{HOST}:{port}", timeout=120) as client:
            return bool(client.get_info("replication")["role"] == "master")
    except (ConnectionError, ReplyError):  # The node is stopped or loading.
        return False


def run_script(main: Callable[[], None]) -> None:
    """Calls `main`. SIGTERM and SIGHUP unwind the stack as SIGINT does, which stops any cluster."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        main()
    except (BenchmarkError, OSError) as error:
        sys.exit(f"error: {error}")
    except KeyboardInterrupt:
        sys.exit("interrupted")


def run_program(*arguments: object) -> str:
    """Returns the standard output of a program that must succeed."""
    command = [str(argument) for argument in arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise BenchmarkError(
            f"'{' '.join(command)}' exited with {result.returncode}\n{result.stdout}{result.stderr}"
        )
    for line in result.stderr.splitlines():
        if line.startswith("slotkv-bench: "):  # An error that broke no guarantee.
            print(line, file=sys.stderr)
    return result.stdout


def wait_until(
    condition: Callable[[], bool], description: str, timeout: float = 60, interval: float = 0.05
) -> None:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            raise BenchmarkError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(interval)


def find_free_ports(first_port: int, shard_count: int) -> range:
    """Returns the lowest free client ports from `first_port` whose peer ports are free too."""
    node_count = shard_count * NODES_PER_SHARD
    for start in range(first_port, 65536 - PEER_PORT_OFFSET - node_count, node_count):
        ports = range(start, start + node_count)
        try:
            for port in ports:
                socket.create_server((HOST, port)).close()
                socket.create_server((HOST, port + PEER_PORT_OFFSET)).close()
        except OSError:
            continue
        return ports
    raise BenchmarkError(f"found no {node_count} consecutive free ports from {first_port}")


def _print_log_problems(directory: Path, max_line_count: int = 10) -> None:
    """Prints the last lines of each node's log that are not informational."""
    for path in sorted(directory.glob("*/slotkv.log")):
        lines = path.read_text(errors="replace").splitlines()
        for line in [line for line in lines if INFO_LOG_MARKER not in line][-max_line_count:]:
            print(f"node {path.parent.name}: {line}", file=sys.stderr)


@contextmanager
def run_slotkv_cluster(
    program_directory: Path, directory: Path, ports: range, server_flags: Sequence[str] = ()
) -> Iterator[LocalCluster]:
    cli = program_directory / "slotkv"
    flags = ["--dir", directory, "--shards", len(ports) // NODES_PER_SHARD, "--base-port", ports[0]]
    try:
        run_program(cli, "local", "start", *flags, "--", "--marker-dir", directory, *server_flags)
        yield LocalCluster(
            ports,
            [int((directory / str(port) / "slotkv.pid").read_text()) for port in ports],
            sorted(directory.glob("agent-*")),
        )
    except Exception:
        _print_log_problems(directory)  # The caller is about to delete the logs.
        raise
    finally:
        subprocess.run([cli, "local", "stop", "--dir", directory], stdout=subprocess.DEVNULL)


# Turns off everything that costs Valkey and Redis time without adding to the compared guarantee.
PEER_SETTINGS = {
    "cluster-enabled": "yes",
    "bind": HOST,
    "logfile": "server.log",
    "save": '""',
    "auto-aof-rewrite-percentage": "0",
    "client-output-buffer-limit": "replica 0 0 0",
    "repl-diskless-sync-delay": "0",
    "latency-tracking": "no",
    "maxclients": "16000",
    "set-proc-title": "no",
    "slowlog-log-slower-than": "-1",
}


@contextmanager
def run_peer_cluster(
    name: str, program_directory: Path, directory: Path, ports: range, server_flags: Sequence[str]
) -> Iterator[LocalCluster]:
    """`name` is "valkey" or "redis"."""
    with ExitStack() as servers:
        process_ids = []
        for port in ports:
            node_directory = directory / str(port)
            node_directory.mkdir()
            (node_directory / "server.conf").write_text(
                "".join(f"{key} {value}\n" for key, value in PEER_SETTINGS.items())
            )
            program = (program_directory / f"{name}-server").absolute()
            command = [str(program), "server.conf", "--port", str(port), *server_flags]
            process = servers.enter_context(subprocess.Popen(command, cwd=node_directory))
            servers.callback(process.kill)
            process_ids.append(process.pid)
        _join_peer_nodes(program_directory / f"{name}-cli", ports)
        yield LocalCluster(ports, process_ids)


def _join_peer_nodes(cli: Path, ports: range) -> None:
    def wait_for_reply(port: int, command: str, expected_text: str, count: int = 1) -> None:
        """Repeats `command` until its reply contains `expected_text` `count` times."""
        arguments = [str(cli), "-p", str(port), *command.split()]
        reply = ""

        def has_expected_reply() -> bool:
            nonlocal reply
            result = subprocess.run(arguments, capture_output=True, text=True)
            reply = result.stdout + result.stderr
            return result.stdout.count(expected_text) >= count

        try:
            wait_until(has_expected_reply, f"'{command}' on port {port} returns '{expected_text}'")
        except BenchmarkError as error:
            raise BenchmarkError(f"{error}; last reply: {reply}") from None

    primaries = ports[::NODES_PER_SHARD]
    for index, primary in enumerate(primaries):
        first, end = (SLOT_COUNT * bound // len(primaries) for bound in (index, index + 1))
        wait_for_reply(primary, f"CLUSTER ADDSLOTSRANGE {first} {end - 1}", "OK")
    for port in ports:
        for other_port in range(ports[0], port):
            wait_for_reply(port, f"CLUSTER MEET {HOST} {other_port}", "OK")
    for primary in primaries:
        primary_id = run_program(cli, "-p", primary, "CLUSTER", "MYID").strip()
        for replica in range(primary + 1, primary + NODES_PER_SHARD):
            wait_for_reply(replica, f"CLUSTER REPLICATE {primary_id}", "OK")
    for primary in primaries:
        wait_for_reply(primary, "INFO replication", "state=online", NODES_PER_SHARD - 1)
        # CLUSTER SLOTS omits a replica until it has replicated something.
        wait_for_reply(primary, "FLUSHALL", "OK")
    for port in ports:
        # Nodes exchange replication offsets every half node timeout, or at this interval.
        wait_for_reply(port, "CONFIG SET cluster-ping-interval 100", "OK")
    for port in ports:
        wait_for_reply(port, "CLUSTER INFO", "cluster_state:ok")
        wait_for_reply(port, "CLUSTER SLOTS", HOST, len(ports))
        wait_for_reply(port, "CONFIG SET cluster-ping-interval 0", "OK")
