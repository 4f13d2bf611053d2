"""A cluster of real server processes on loopback."""

import re
import shutil
import signal
import ssl
import tempfile
import uuid
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path

from checker.resp import Argument, Reply, ReplyError, convert_to_dict, get_error_code
from harness.agent import Agent
from harness.network import PeerNetwork
from harness.node import Node
from harness.ports import reserve_fixed_ports, reserve_port_range
from harness.process import ServerProcess
from harness.programs import BUILD_DIRECTORY, run_program
from harness.shared_server import SharedServer
from harness.waiting import wait_until

NODES_PER_SHARD = 3
LOG_TAIL_LINE_COUNT = 60
DEDICATED_SERVER_COUNT = 4096  # At least as many servers as a host has nodes.
# Keeps a loaded test machine from causing a failover that the test did not ask for.
EXTENDED_TIMEOUTS = {
    "election-timeout-ms": 2000,
    "disk-stall-timeout-ms": 10000,
    "slow-host-threshold-ms": 200,
    "slow-host-hold-off-ms": 500,
    "unavailable-timeout-ms": 3000,
    "script-timeout-ms": 600,
}


@dataclass
class Shard:
    nodes: list[Node]

    def wait_for_primary(self, excluded: Node | None = None) -> Node:
        """Returns the only running, unpaused node besides `excluded` that reports being primary."""

        def find_primary() -> Node | None:
            primaries = [
                node
                for node in self.nodes
                if node is not excluded and node.is_running() and not node.is_paused
                if node.get_info("replication")["role"] == "master"
            ]
            return primaries[0] if len(primaries) == 1 else None

        return wait_until(find_primary, f"{self.nodes} have one primary")

    def get_replicas(self) -> list[Node]:
        primary = self.wait_for_primary()
        return [node for node in self.nodes if node is not primary]

    def get_slots(self) -> list[int]:
        primary = self.wait_for_primary()
        return [
            slot
            for first, last, owner, *_ in primary.execute("CLUSTER", "SLOTS")
            if owner[1] == primary.port
            for slot in range(first, last + 1)
        ]

    def wait_until_replicated(self) -> None:
        """Like wait_until_readable, and also waits until the map lists those nodes."""
        nodes = self.wait_until_readable()
        wait_until(lambda: all(map(is_advertised, nodes)), f"{nodes} are not withdrawn", 60)

    def wait_until_readable(self) -> list[Node]:
        """Returns the running nodes, once they serve all writes acknowledged before this call."""
        self.wait_for_primary()
        # On a replica, a keyspace-wide command first waits for a new entry from the primary.
        nodes = [node for node in self.nodes if node.is_running() and not node.is_paused]
        wait_until(lambda: [node.execute("DBSIZE") for node in nodes], f"{nodes} serve reads", 60)
        return nodes


def is_advertised(node: Node) -> bool:
    shards = map(convert_to_dict, node.execute("CLUSTER", "SHARDS"))
    members = [convert_to_dict(member) for shard in shards for member in shard["nodes"]]
    return all(member["health"] == "online" for member in members if member["port"] == node.port)


class Cluster:
    """Owns the processes, ports and files of its nodes until close is called.

    `settings` maps server flags, named without dashes in front, to values. `fault_injection`
    enables `network` and Node.set_disk_fault. `default_timeouts` leaves out EXTENDED_TIMEOUTS.
    `host_count` is the --hosts of `slotkv local start`, and `server_count` its --servers. By
    default each node has a dedicated server, so that a test can kill or pause it alone.
    """

    def __init__(
        self,
        settings: Mapping[str, object] | None = None,
        *,
        password: str | None = None,
        fault_injection: bool = False,
        default_timeouts: bool = False,
        host_count: int | None = None,
        server_count: int | None = None,
        program_directory: Path = BUILD_DIRECTORY / "bin",
    ) -> None:
        self.nodes: list[Node] = []
        self.shards: list[Shard] = []  # Ordered by first slot at creation.
        self.agents: list[Agent] = []
        self.servers: list[SharedServer] = []
        self.password = password
        self._host_flags = [] if host_count is None else ["--hosts", host_count]
        # Release 0.3.0 has only dedicated servers.
        if program_directory == BUILD_DIRECTORY / "bin":
            self._host_flags += ["--servers", server_count or DEDICATED_SERVER_COUNT]
        self._program_directory = program_directory
        self._resources = ExitStack()
        self._root_directory = self._create_temporary_directory(None)
        self.directory = self._root_directory / "cluster"
        self.marker_directory = self._create_temporary_directory("/dev/shm")
        self._resources.callback(_kill_processes, self.agents)
        self._resources.callback(_kill_processes, self.servers)
        self.password_path = self._root_directory / "password"
        timeouts = {} if default_timeouts else EXTENDED_TIMEOUTS
        self._settings = {"marker-dir": self.marker_directory, **timeouts, **(settings or {})}
        self._environment: dict[str, str] = {}
        self._network: PeerNetwork | None = None
        if password is not None:
            self._write_credentials(password)
        if fault_injection:
            self._enable_fault_injection()

    @property
    def network(self) -> PeerNetwork:
        assert self._network is not None, "network faults need fault_injection=True"
        return self._network

    def reserve_nodes(self, shard_count: int, first_port: int | None = None) -> None:
        """Adds the stopped nodes of `directory`, by default at any free ports."""
        self._create_nodes(self.directory, shard_count * NODES_PER_SHARD, first_port)

    def start(self, shard_count: int, first_port: int | None = None) -> None:
        """Creates `shard_count` shards with `slotkv local start`."""
        self.reserve_nodes(shard_count, first_port)
        flags = [text for name, value in self._settings.items() for text in (f"--{name}", value)]
        base_port = self.nodes[0].port
        self.run_local_start(
            "--shards", shard_count, "--base-port", base_port, *self._host_flags, "--", *flags
        )
        self.discover_shards()

    def run_local_start(self, *arguments: object) -> None:
        """Runs `slotkv local start`, which without `arguments` reopens the directory."""
        try:
            command = ["local", "start", "--dir", self.directory, *arguments]
            run_program(self._program_directory / "slotkv", *command, environment=self._environment)
        finally:
            self.attach_processes()

    def attach_processes(self) -> None:
        """Takes control of the nodes and agents that `slotkv local start` has started."""
        if not self.agents:
            self._discover_agents()
        if not self.servers:
            self._discover_servers()
        for process in self._list_processes():
            process.attach_process()

    def start_spare_nodes(self, count: int) -> list[Node]:
        """Starts `count` servers that belong to no shard."""
        nodes = self._create_nodes(self._root_directory / "spare", count)
        for node in nodes:
            node.directory.mkdir(parents=True)
            node.update_config({"port": node.port, "data-dir": node.data_directory})
            node.update_config(self._settings)
            node.start()
        return nodes

    def discover_shards(self) -> None:
        """Rebuilds `shards` from CLUSTER SLOTS, once each has all its nodes listed."""

        def find_shards() -> list[Shard] | None:
            ranges = sorted(self.get_seed().execute("CLUSTER", "SLOTS"))
            groups = dict.fromkeys(tuple(sorted(node[1] for node in row[2:])) for row in ranges)
            if any(len(ports) != NODES_PER_SHARD for ports in groups):
                return None
            return [Shard([self.get_node(port) for port in ports]) for ports in groups]

        self.shards = wait_until(find_shards, "CLUSTER SLOTS lists every node")

    def get_node(self, port: int) -> Node:
        return next(node for node in self.nodes if node.port == port)

    def get_seed(self) -> Node:
        """Returns the first running, unpaused node."""
        return next(node for node in self.nodes if node.is_running() and not node.is_paused)

    def execute(self, *command: Argument) -> Reply:
        """Runs a keyed command on its primary, retrying only where nothing was applied."""

        def try_execute() -> list[Reply] | None:
            node = self.get_seed()
            for _ in self.nodes:
                if node.is_paused:
                    break
                with node.connect() as client:
                    try:
                        reply = client.try_execute(*command)
                    except OSError as error:
                        raise AssertionError(f"{node} did not answer {command}") from error
                if get_error_code(reply) != "MOVED":
                    return None if get_error_code(reply) in ("ASK", "CLUSTERDOWN") else [reply]
                node = self.get_node(int(str(reply).rpartition(":")[2]))
            return None

        [reply] = wait_until(try_execute, f"a primary accepts {command[:2]}")
        if isinstance(reply, ReplyError):
            raise reply
        return reply

    def wait_until_replicated(self) -> None:
        for shard in self.shards:
            shard.wait_until_replicated()

    def format_logs(self) -> str:
        """Returns the end of each process's log."""
        return "\n".join(
            line
            for node in self._list_processes()
            for line in [f"--- {node} ---", *node.read_log().splitlines()[-LOG_TAIL_LINE_COUNT:]]
        )

    def close(self) -> None:
        """Stops the processes and deletes their files. Fails if one crashed or ignores SIGTERM."""
        with self._resources:
            failures = _terminate_processes(self.servers)
            failures += _terminate_processes(self.nodes) + _terminate_processes(self.agents)
            failures += filter(None, (process.find_failure() for process in self._list_processes()))
            if failures:
                raise AssertionError("\n".join([*failures, self.format_logs()]))

    def _list_processes(self) -> list[ServerProcess]:
        return [*self.nodes, *self.servers, *self.agents]

    def _discover_agents(self) -> None:
        nodes_by_directory: dict[str, list[Node]] = {}
        for node in self.nodes:
            config = node.config_path.read_text() if node.config_path.exists() else ""
            if match := re.search(r"^agent-dir = (.+)$", config, re.MULTILINE):
                nodes_by_directory.setdefault(match[1], []).append(node)
        for directory, nodes in nodes_by_directory.items():
            self.agents.append(Agent(Path(directory), nodes))
            for node in nodes:
                node.agent = self.agents[-1]

    def _discover_servers(self) -> None:
        for agent in self.agents:
            assignment = agent.read_assignment()
            for index in sorted(set(assignment.values()) - {0}):
                nodes = [node for node in agent.nodes if assignment[node.port] == index]
                self.servers.append(SharedServer(agent.directory / f"server-{index}", nodes))
                for node in nodes:
                    node.server = self.servers[-1]

    def _create_temporary_directory(self, parent: str | None) -> Path:
        directory = tempfile.mkdtemp(prefix="slotkv-test-", dir=parent)
        self._resources.callback(shutil.rmtree, directory)
        return Path(directory)

    def _write_credentials(self, password: str) -> None:
        secret_path = self._root_directory / "cluster-secret"
        for path, content in ((self.password_path, password), (secret_path, uuid.uuid4().hex)):
            path.touch(mode=0o600)
            path.write_text(content)
        self._settings |= {"password-file": self.password_path, "cluster-secret-file": secret_path}

    def _enable_fault_injection(self) -> None:
        self._network = PeerNetwork()
        self._resources.callback(self._network.close)
        self._environment = {
            "LD_PRELOAD": str(BUILD_DIRECTORY / "tests/harness/libfault_injection.so"),
            "ASAN_OPTIONS": "verify_asan_link_order=0",
        }

    def _create_nodes(self, parent: Path, count: int, first_port: int | None = None) -> list[Node]:
        reservation = (
            reserve_port_range(count)
            if first_port is None
            else reserve_fixed_ports(range(first_port, first_port + count))
        )
        nodes = [
            Node(parent / str(port), self.marker_directory, self._environment, self.password)
            for port in self._resources.enter_context(reservation)
        ]
        for node in nodes:
            node.program = self._program_directory / "slotkv-server"
            node.tls_context = _create_tls_context(self._settings)
        self._resources.callback(_kill_processes, nodes)
        self.nodes += nodes
        if self._network is not None:
            self._network.add_links(self.nodes)
        return nodes


def _create_tls_context(settings: Mapping[str, object]) -> ssl.SSLContext | None:
    if "tls-cert-file" not in settings:
        return None
    context = ssl.create_default_context(cafile=str(settings["tls-ca-cert-file"]))
    context.load_cert_chain(str(settings["tls-cert-file"]), str(settings["tls-key-file"]))
    return context


def _terminate_processes(processes: Sequence[ServerProcess]) -> list[str]:
    """Returns a failure for each process that ignores SIGTERM."""
    running = [process for process in processes if process.is_running()]
    for process in running:
        process.resume()
        process.send_signal(signal.SIGTERM)
    for process in running:
        with suppress(AssertionError):
            process.wait_for_exit()
    return [f"{process} did not exit after SIGTERM" for process in running if process.is_running()]


def _kill_processes(processes: Sequence[ServerProcess]) -> None:
    for process in processes:
        if process.is_running():
            process.kill()
