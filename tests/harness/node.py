"""Controls one slotkv-server process and its files."""

import contextlib
import os
import select
import shutil
import signal
import ssl
import subprocess
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

from checker.resp import Argument, Client, Reply
from harness.ports import HOST, PEER_PORT_OFFSET
from harness.programs import get_program
from harness.waiting import wait_until

EXIT_TIMEOUT_SECONDS = 30
CRASH_REPORT_PATTERNS = ("Sanitizer", "runtime error:", "invariant violated")

# The names of the control files that fault_injection.cpp looks for.
DiskFault = Literal["disk_full", "disk_slow", "disk_stalled", "sync_stalled", "stderr_stalled"]


class Node:
    """A server whose `directory` has the layout that `slotkv local start` creates."""

    def __init__(
        self,
        directory: Path,
        marker_directory: Path,
        environment: Mapping[str, str],
        password: str | None,
    ) -> None:
        self.port = int(directory.name)
        self.peer_port = self.port + PEER_PORT_OFFSET
        self.address = f"{HOST}:{self.port}"
        self.directory = directory
        self.data_directory = directory / "data"
        self.config_path = directory / "slotkv.conf"
        self.log_path = directory / "slotkv.log"
        self.pid_path = directory / "slotkv.pid"
        self.program = get_program("slotkv-server")
        self.environment = dict(environment)
        self.password = password
        self.tls_context: ssl.SSLContext | None = None
        self.pid = 0
        self.exit_count = 0
        self.is_paused = False
        self._marker_directory = marker_directory
        # A pidfd cannot signal an unrelated process that has reused the ID. It is None while the
        # process is meant to be stopped.
        self._pidfd: int | None = None
        self._child: subprocess.Popen[bytes] | None = None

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

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def is_running(self) -> bool:
        return self._pidfd is not None and not self._poll_exit(timeout=0)

    def attach_process(self) -> None:
        """Takes control of the process that `slotkv local start` has started, if there is one."""
        if self._pidfd is None:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.pid = int(self.pid_path.read_text())
                self._pidfd = os.pidfd_open(self.pid)

    def start(self, descriptor_limit: int | None = None) -> None:
        """Starts the server and waits until it answers PING. It may still be recovering."""
        assert self._pidfd is None, f"{self} is already started"
        launcher = ["prlimit", f"--nofile={descriptor_limit}"] if descriptor_limit else []
        with self.log_path.open("ab") as log_file:
            self._child = subprocess.Popen(
                [*launcher, self.program, "--config", self.config_path],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | self.environment,
            )
        self.pid_path.write_text(f"{self._child.pid}\n")
        self.attach_process()
        wait_until(lambda: not self.is_running() or self.execute("PING"), f"{self} answers PING")
        assert self.is_running(), f"{self} exited during startup"

    def send_signal(self, signal_number: signal.Signals) -> None:
        assert self._pidfd is not None and self.is_running(), f"{self} is not running"
        signal.pidfd_send_signal(self._pidfd, signal_number)

    def wait_for_exit(self) -> None:
        """Waits for the process to exit, and records the exit as expected."""
        assert self._pidfd is not None, f"{self} is not started"
        assert self._poll_exit(EXIT_TIMEOUT_SECONDS), f"{self} did not exit"
        if self._child is not None:
            self._child.wait()
        os.close(self._pidfd)
        self.pid_path.unlink(missing_ok=True)
        self._pidfd = self._child = None
        self.exit_count += 1
        self.is_paused = False

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def terminate(self) -> None:
        self.send_signal(signal.SIGTERM)
        self.wait_for_exit()

    def restart(self) -> None:
        self.kill()
        self.start()

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)
        self.is_paused = True
        status_path = Path(f"/proc/{self.pid}/status")
        wait_until(lambda: "State:\tT" in status_path.read_text(), f"{self} is stopped")

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)
        self.is_paused = False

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

    def corrupt_disk(self, pattern: bytes) -> None:
        """Flips one bit in the first occurrence of `pattern` in each data file that has one."""
        assert not self.is_running(), f"{self} must be stopped"
        corrupted_count = 0
        for path in filter(Path.is_file, self.data_directory.rglob("*")):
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

    def find_failure(self) -> str | None:
        """Describes an unexpected exit or a sanitizer report."""
        if self._pidfd is not None and not self.is_running():
            return f"{self} exited unexpectedly"
        log = self.read_log()
        if any(pattern in log for pattern in CRASH_REPORT_PATTERNS):
            return f"{self} logged a crash report"
        return None

    def _poll_exit(self, timeout: float) -> bool:
        assert self._pidfd is not None
        poller = select.poll()
        poller.register(self._pidfd, select.POLLIN)
        return bool(poller.poll(timeout * 1000))
