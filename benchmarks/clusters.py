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
DEDICATED_SERVER_COUNT = 4096  # Gives each node a process, which a benchmark can kill alone.
INFO_LOG_MARKER = " info: "
BUILD_DIRECTORY = Path(__file__).resolve().parents[1] / "build"
SLOTKV_PROGRAM_DIRECTORY = BUILD_DIRECTORY / "release" / "bin"


class BenchmarkError(Exception):
    """A failure that is reported without a traceback."""


@dataclass(frozen=True)
class LocalCluster:
    ports: range
    process_ids: list[int]  # Of the nodes, parallel to ports. Those of one server are equal.
    agent_directories: list[Path] = field(default_factory=list)

    @property
    def seed(self) -> str:
        return f"{HOST}:{self.ports[0]}"

    def get_process_id(self, port: int) -> int:
        return self.process_ids[self.ports.index(port)]

    def list_server_process_ids(self) -> list[int]:
        return list(dict.fromkeys(self.process_ids))

    def read_agent_process_ids(self) -> list[int]:
        return [int((path / "agent.pid").read_text()) for path in self.agent_directories]

    def list_all_process_ids(self) -> list[int]:
        """Returns those of the servers, each once, followed by those of the agents."""
        return self.list_server_process_ids() + self.read_agent_process_ids()

    def wait_for_primaries(self) -> list[int]:
        """Returns the ports of the primaries, once there are as many as shards."""
        ports: list[int] = []

        def poll_primaries() -> bool:
            ports[:] = filter(_is_primary, self.ports)
            return len(ports) == len(self.ports) // NODES_PER_SHARD

        wait_until(poll_primaries, "each shard has one primary")
        return ports

    def pin_nodes(self, cores: Sequence[int]) -> None:
        """Restricts each server to one of `cores`, in rotation, and the agents to their union."""
        for index, process_id in enumerate(self.list_server_process_ids()):
            _set_process_cores(process_id, [cores[index % len(cores)]])
        for process_id in self.read_agent_process_ids():
            _set_process_cores(process_id, cores[: len(self.list_server_process_ids())])

    def confine_processes(self, cores: Sequence[int]) -> None:
        """Lets every node and agent run on any of `cores`."""
        for process_id in self.list_all_process_ids():
            _set_process_cores(process_id, cores)

    def kill_processes(self) -> None:
        """Avoids a clean stop, which copies each node's entries out of its server's log."""
        for process_id in self.read_agent_process_ids() + self.list_server_process_ids():
            os.kill(process_id, signal.SIGKILL)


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
    """Calls `main`. SIGTERM and SIGHUP unwind the stack as SIGINT does, which stops any cluster.

    Only a further SIGINT interrupts that cleanup, because `timeout` sends SIGTERM twice.
    """
    is_interrupted = False

    def handle_signal(signal_number: int, _frame: object) -> None:
        nonlocal is_interrupted
        if not is_interrupted or signal_number == signal.SIGINT:
            is_interrupted = True
            raise KeyboardInterrupt

    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, handle_signal)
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
            f"'{' '.join(command)}' exited with {result.returncode}\n{result.stderr}{result.stdout}"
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
    for path in sorted([*directory.glob("*/slotkv.log"), *directory.glob("*/*/server.log")]):
        lines = path.read_text(errors="replace").splitlines()
        for line in [line for line in lines if INFO_LOG_MARKER not in line][-max_line_count:]:
            print(f"node {path.parent.name}: {line}", file=sys.stderr)


@contextmanager
def run_slotkv_cluster(
    program_directory: Path,
    directory: Path,
    ports: range,
    server_flags: Sequence[str] = (),
    server_count: int | None = None,
) -> Iterator[LocalCluster]:
    """`server_count` is the number of servers on each of the three simulated hosts."""
    cli = program_directory / "slotkv"
    flags = ["--dir", directory, "--shards", len(ports) // NODES_PER_SHARD, "--base-port", ports[0]]
    flags += ["--servers", server_count] if server_count else []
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
        addresses = [f"{HOST}:{port}" for port in ports]
        starts = range(0, len(ports), NODES_PER_SHARD)
        join_peer_nodes([addresses[start : start + NODES_PER_SHARD] for start in starts], addresses)
        yield LocalCluster(ports, process_ids)


def join_peer_nodes(
    shards: Sequence[Sequence[str]], local_addresses: Sequence[str], password: str | None = None
) -> None:
    """Configures the nodes at `local_addresses`. Each of `shards` lists its primary first."""

    def wait_for_reply(address: str, command: str, expected_text: str, count: int = 1) -> str:
        """Repeats `command` until its reply contains `expected_text` `count` times."""
        reply = ""

        def has_expected_reply() -> bool:
            nonlocal reply
            try:
                with Client(address, password=password) as client:
                    reply = str(client.execute(*command.split()))
            except (OSError, ReplyError) as error:
                reply = str(error)
                return False
            return reply.count(expected_text) >= count

        description = f"'{command}' on {address} returns '{expected_text}'"
        try:
            wait_until(has_expected_reply, description, timeout=180)
        except BenchmarkError as error:
            raise BenchmarkError(f"{error}; last reply: {reply}") from None
        return reply

    addresses = [address for members in shards for address in members]
    local_primaries = [members[0] for members in shards if members[0] in local_addresses]
    for index, (primary, *_) in enumerate(shards):
        if primary in local_addresses:
            first, end = (SLOT_COUNT * bound // len(shards) for bound in (index, index + 1))
            wait_for_reply(primary, f"CLUSTER ADDSLOTSRANGE {first} {end - 1}", "OK")
    for address in local_addresses:
        for other_address in addresses[: addresses.index(address)]:
            host, _, port = other_address.rpartition(":")
            wait_for_reply(address, f"CLUSTER MEET {socket.gethostbyname(host)} {port}", "OK")
    for primary, *replicas in shards:
        for replica in set(replicas).intersection(local_addresses):
            primary_id = wait_for_reply(primary, "CLUSTER MYID", "")
            wait_for_reply(replica, f"CLUSTER REPLICATE {primary_id}", "OK")
    for primary in local_primaries:
        wait_for_reply(primary, "INFO replication", "state=online", NODES_PER_SHARD - 1)
        # CLUSTER SLOTS omits a replica until it has replicated something.
        wait_for_reply(primary, "FLUSHALL", "OK")
    # Nodes exchange replication offsets every half node timeout, or at this interval.
    ping_interval_ms = max(100, 10 * len(addresses))
    for address in local_addresses:
        wait_for_reply(address, f"CONFIG SET cluster-ping-interval {ping_interval_ms}", "OK")
    for address in local_addresses:
        wait_for_reply(address, "CLUSTER INFO", "cluster_state:ok")
        # Each listed node has an IPv4 address with three dots.
        wait_for_reply(address, "CLUSTER SLOTS", ".", 3 * len(addresses))
        wait_for_reply(address, "CONFIG SET cluster-ping-interval 0", "OK")
