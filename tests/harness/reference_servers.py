"""Runs real Redis and Valkey servers, as import sources and as references for replies."""

import subprocess
from collections.abc import Sequence
from pathlib import Path

from checker.resp import Argument, Client, Command, Reply
from checker.slots import SLOT_COUNT
from harness.keys import execute_in_batches
from harness.ports import HOST
from harness.programs import find_optional_program
from harness.waiting import wait_until

# Debian's Redis 7.0, Redis 8.8 and Valkey 9.1. Some import tests add "redis6", which is 6.2.
REFERENCE_NAMES = ["debian-redis", "redis", "valkey"]


def _find_server_program(name: str, directory: Path) -> Path:
    if name != "debian-redis":
        return find_optional_program(name, f"{name.removesuffix('6')}-server")
    # Debian's redis-server package consists of this link and a service, which tests must not start.
    link = directory / "redis-server"
    link.symlink_to("/usr/bin/redis-check-rdb")
    return link


class ReferenceServer:
    def __init__(self, name: str, port: int, directory: Path, flags: Sequence[object]) -> None:
        self.port = port
        self.address = f"{HOST}:{port}"
        self.url = f"redis://{self.address}"
        self.password: str | None = None
        self.directory = directory
        program = _find_server_program(name, directory)
        defaults = ["--save", "", "--repl-diskless-sync-delay", 0]
        if name != "redis6":
            defaults += ["--enable-debug-command", "yes"]
        # The first of `flags` may be a configuration file.
        self._command = list(map(str, [program, *flags, "--bind", HOST, "--port", port, *defaults]))
        self._process = self._start_process()

    def _start_process(self) -> subprocess.Popen[bytes]:
        return subprocess.Popen(self._command, cwd=self.directory, stdout=subprocess.DEVNULL)

    def restart(self) -> None:
        self.kill()
        self._process = self._start_process()
        wait_until(lambda: self.execute("DBSIZE") >= 0, "the server has loaded its data")

    def connect(self) -> Client:
        return Client(self.address, password=self.password)

    def execute(self, *command: Argument) -> Reply:
        with self.connect() as client:
            return client.execute(*command)

    def execute_all(self, commands: Sequence[Command]) -> None:
        with self.connect() as client:
            execute_in_batches(client, commands)

    def execute_script(self, script: str) -> None:
        """Runs commands that are separated by semicolons, on one connection."""
        self.execute_all([command.split() for command in script.split(";")])

    def replicate_from(self, primary: "ReferenceServer") -> None:
        if "cluster_enabled:1" in self.execute("INFO"):
            self.execute("CLUSTER", "MEET", HOST, primary.port)
            primary_id = primary.execute("CLUSTER", "MYID")
            wait_until(lambda: self.execute("CLUSTER", "REPLICATE", primary_id), "the nodes meet")
        else:
            self.execute("REPLICAOF", HOST, primary.port)
        wait_until(lambda: "master_link_status:up" in self.execute("INFO"), "the replica is synced")

    def set_password(self, password: str) -> None:
        self.execute("CONFIG", "SET", "requirepass", password)
        self.password = password

    def save_snapshot(self) -> Path:
        self.execute("SAVE")
        return self.directory / "dump.rdb"

    def send_signal(self, signal_number: int) -> None:
        self._process.send_signal(signal_number)

    def kill(self) -> None:
        self._process.kill()
        self._process.wait()


def form_reference_cluster(servers: Sequence[ReferenceServer]) -> None:
    """Gives each of `servers`, which run in cluster mode, an equal range of slots."""
    for index, server in enumerate(servers):
        first, end = (SLOT_COUNT * count // len(servers) for count in (index, index + 1))
        server.execute("CLUSTER", "ADDSLOTSRANGE", first, end - 1)
        for other in servers[:index]:
            server.execute("CLUSTER", "MEET", HOST, other.port)
    wait_until(
        lambda: all("cluster_state:ok" in server.execute("CLUSTER", "INFO") for server in servers),
        "the reference cluster serves",
    )
