"""Runs `slotkv import`."""

import signal
import subprocess
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.programs import get_program, run_program
from harness.reference_servers import ReferenceServer
from harness.waiting import wait_until


class KnownIssueError(Exception):
    """A test has observed the exact effect of a known issue in README.md."""


def mark_known_issue(reason: str, *, strict: bool = True) -> pytest.MarkDecorator:
    """Expects KnownIssueError. Any other exception, including AssertionError, fails the test."""
    return pytest.mark.xfail(strict=strict, raises=KnownIssueError, reason=reason)


def _make_arguments(cluster: Cluster, source: object, *flags: object) -> list[str]:
    return list(map(str, ["import", "--to", cluster.get_seed().address, "--from", source, *flags]))


def run_import(
    cluster: Cluster, source: object, *flags: object, check: bool = True
) -> subprocess.CompletedProcess[str]:
    return run_program("slotkv", *_make_arguments(cluster, source, *flags), check=check)


def run_failing_import(cluster: Cluster, source: object, *flags: object) -> str:
    """Returns the standard error of an import, which must fail."""
    result = run_import(cluster, source, *flags, check=False)
    assert result.returncode == 1, result
    return result.stderr


def unfence_source(source: ReferenceServer) -> None:
    run_program("slotkv", "unfence", "--from", source.url)


class ImportRun:
    """An import in the background."""

    def __init__(self, output_path: Path, cluster: Cluster, source: object, *flags: object) -> None:
        self._output_path = output_path
        command = [str(get_program("slotkv")), *_make_arguments(cluster, source, *flags)]
        with output_path.open("wb") as output:
            self.process = subprocess.Popen(command, stdout=output, stderr=output)

    def read_output(self) -> str:
        return self._output_path.read_text(errors="replace")

    def wait_for_output(self, text: str) -> None:
        wait_until(
            lambda: self.process.poll() is not None or text in self.read_output(),
            f"the import prints {text!r}",
            timeout=120,
        )
        assert text in self.read_output(), self.read_output()

    def wait_for_exit(self, expected_status: int = 0) -> str:
        """Returns the output."""
        assert self.process.wait(120) == expected_status, self.read_output()
        return self.read_output()

    def resume(self) -> None:
        self.process.send_signal(signal.SIGCONT)

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()
