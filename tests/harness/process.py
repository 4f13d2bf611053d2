"""Controls the process of a node, a shared server or an agent."""

import contextlib
import os
import select
import signal
import subprocess
from collections.abc import Mapping, Sequence
from pathlib import Path

from harness.waiting import wait_until

EXIT_TIMEOUT_SECONDS = 30
CRASH_REPORT_PATTERNS = ("Sanitizer", "runtime error:", "invariant violated")


def find_process_ids(directory: Path) -> list[int]:
    """Returns the processes that have `directory`, or a path in it, as an argument."""
    process_ids = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError):
            arguments = Path("/proc", name, "cmdline").read_text(errors="replace").split("\0")
            if any(f"{argument}/".startswith(f"{directory}/") for argument in arguments):
                process_ids.append(int(name))
    return process_ids


def is_log_thread_running(process_id: int) -> bool:
    """Returns whether the process has queued log lines that it is about to write."""
    with contextlib.suppress(OSError):
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            status = Path(f"/proc/{process_id}/task/{thread_id}/stat").read_text()
            if "(slotkv-logger)" in status:
                return status.split()[2] in "RD"
    return False


class ServerProcess:
    """A process with the files `file_stem`.log and `file_stem`.pid in `directory`."""

    def __init__(self, directory: Path, file_stem: str, environment: Mapping[str, str]) -> None:
        self.directory = directory
        self.log_path = directory / f"{file_stem}.log"
        self.pid_path = directory / f"{file_stem}.pid"
        self.environment = dict(environment)
        self.pid = 0
        self.exit_count = 0
        self.is_paused = False
        # A pidfd cannot signal an unrelated process that has reused the ID. It is None while the
        # process is meant to be stopped.
        self._pidfd: int | None = None
        self._child: subprocess.Popen[bytes] | None = None

    def read_log(self) -> str:
        with contextlib.suppress(OSError, ValueError):
            process_id = self.pid or int(self.pid_path.read_text())
            wait_until(lambda: not is_log_thread_running(process_id), "the log is written")
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def is_running(self) -> bool:
        return self._pidfd is not None and not self._poll_exit(timeout=0)

    def attach_process(self) -> None:
        """Takes control of the process in the PID file, if there is one."""
        if self._pidfd is None:
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                self.pid = int(self.pid_path.read_text())
                self._pidfd = os.pidfd_open(self.pid)

    def attach_successor(self) -> None:
        """Takes control of the process with which an agent has replaced this one, if it has."""
        if self._pidfd is not None and not self.is_running():
            self.detach_process()
            self.attach_process()

    def detach_process(self) -> None:
        """Gives up control of a process that this object has not spawned."""
        if self._pidfd is not None:
            os.close(self._pidfd)
        self._pidfd = None
        self.is_paused = False

    def spawn_process(self, command: Sequence[object]) -> None:
        assert self._pidfd is None, f"{self} is already started"
        self.directory.mkdir(parents=True, exist_ok=True)
        with self.log_path.open("ab") as log_file:
            self._child = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=os.environ | self.environment,
                # Linux's autogroups divide the CPU time by session, and `slotkv local start` gives
                # each process its own. In pytest's session, a restarted node would be a slow host.
                start_new_session=True,
            )
        self.pid = self._child.pid
        self._pidfd = os.pidfd_open(self.pid)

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

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)
        self.is_paused = True
        status_path = Path(f"/proc/{self.pid}/status")
        wait_until(lambda: "State:\tT" in status_path.read_text(), f"{self} is stopped")

    def resume(self) -> None:
        self.send_signal(signal.SIGCONT)
        self.is_paused = False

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
