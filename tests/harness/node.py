"""Controls one node, its files and its dedicated server."""

import shutil
import ssl
from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from checker.resp import Argument, Client, Reply
from harness.ports import HOST, PEER_PORT_OFFSET
from harness.process import ServerProcess
from harness.programs import get_program
from harness.waiting import wait_until

if TYPE_CHECKING:
    from harness.agent import Agent
    from harness.shared_server import SharedServer

# The names of the control files that fault_injection.cpp looks for.
DiskFault = Literal[
    "disk_full",
    "disk_low",
    "disk_slow",
    "disk_stalled",
    "sync_stalled",
    "stderr_stalled",
    "accept_stalled",
]


class Node(ServerProcess):
    """A server whose `directory` has the layout that `slotkv local start` creates."""

    def __init__(
        self,
        directory: Path,
        marker_directory: Path,
        environment: Mapping[str, str],
        password: str | None,
    ) -> None:
        super().__init__(directory, "slotkv", environment)
        self.port = int(directory.name)
        self.peer_port = self.port + PEER_PORT_OFFSET
        self.address = f"{HOST}:{self.port}"
        self.data_directory = directory / "data"
        self.config_path = directory / "slotkv.conf"
        self.program = get_program("slotkv-server")
        self.password = password
        self.tls_context: ssl.SSLContext | None = None
        self.agent: Agent | None = None
        self.server: SharedServer | None = None  # None in a dedicated server.
        self._marker_directory = marker_directory

    def __repr__(self) -> str:
        return f"Node({self.port})"

    def connect(self, *, readonly: bool = False, timeout: float = 30) -> Client:
        client = Client(
            self.address, password=self.password, timeout=timeout, tls_context=self.tls_context
        )
        if readonly:
            client.execute("READONLY")
        return client

    def execute(self, *command: Argument) -> Reply:
        """Runs `command` on a new READONLY connection, and raises an error reply."""
        with self.connect(readonly=True) as client:
            return client.execute(*command)

    def get_id(self) -> str:
        return str(self.execute("CLUSTER", "MYID"))

    def get_info(self, section: str = "all") -> dict[str, Any]:
        with self.connect() as client:
            return client.get_info(section)

    def start(self, descriptor_limit: int | None = None) -> None:
        """Starts the server and waits until it answers PING. It may still be recovering."""
        launcher = ["prlimit", f"--nofile={descriptor_limit}"] if descriptor_limit else []
        self.spawn_process([*launcher, self.program, "--config", self.config_path])
        self.pid_path.write_text(f"{self.pid}\n")
        wait_until(lambda: not self.is_running() or self.execute("PING"), f"{self} answers PING")
        assert self.is_running(), f"{self} exited during startup"

    def restart(self) -> None:
        self.kill()
        self.start()

    def update_config(self, settings: Mapping[str, object]) -> None:
        """Sets flags, named without dashes in front, for the next start."""
        lines = self.config_path.read_text().splitlines() if self.config_path.exists() else []
        lines = [line for line in lines if line.partition("=")[0].strip() not in settings]
        lines += [f"{name} = {value}" for name, value in settings.items()]
        self.config_path.write_text("\n".join(lines) + "\n")

    def wipe_disk(self) -> None:
        assert not self.is_running(), f"{self} must be stopped"
        shutil.rmtree(self.data_directory)

    def save_disk(self) -> None:
        """Copies the data directory for restore_disk."""
        assert self.is_paused or not self.is_running(), f"{self} must be stopped or paused"
        shutil.copytree(self.data_directory, self.directory / "saved_data")

    def restore_disk(self) -> None:
        self.wipe_disk()
        (self.directory / "saved_data").rename(self.data_directory)

    def wait_until_stored(self, pattern: bytes) -> None:
        """Waits until a data file has `pattern`."""
        wait_until(
            lambda: any(pattern in path.read_bytes() for path in self._list_data_files()),
            f"a file of {self} contains {pattern!r}",
        )

    def corrupt_disk(self, pattern: bytes) -> None:
        """Flips one bit in the first occurrence of `pattern` in each data file that has one."""
        assert not self.is_running(), f"{self} must be stopped"
        corrupted_count = 0
        for path in self._list_data_files():
            content = bytearray(path.read_bytes())
            if (offset := content.find(pattern)) >= 0:
                content[offset] ^= 1
                path.write_bytes(content)
                corrupted_count += 1
        assert corrupted_count > 0, f"no file of {self} contains {pattern!r}"

    def discard_marker(self) -> None:
        """Makes the next start find no marker file, as after a reboot of the machine."""
        self._marker_directory /= f"reboot-{self.port}"
        self._marker_directory.mkdir(mode=0o700)
        self.update_config({"marker-dir": self._marker_directory})

    def set_disk_fault(self, fault: DiskFault) -> None:
        assert "LD_PRELOAD" in self.environment, "disk faults need fault_injection=True"
        (self.directory / fault).touch()

    def clear_disk_fault(self, fault: DiskFault) -> None:
        (self.directory / fault).unlink()

    def _list_data_files(self) -> list[Path]:
        return list(filter(Path.is_file, self.data_directory.rglob("*")))
