"""Runs `slotkv-bench onsale` in the background."""

import json
import subprocess
from pathlib import Path
from typing import Any

from harness.node import Node
from harness.programs import get_program
from harness.waiting import wait_until


class OnsaleRun:
    def __init__(self, seed: Node, output_directory: Path, *flags: object) -> None:
        self._report_path = output_directory / "report.json"
        self._log_path = output_directory / "onsale.log"
        command = [get_program("slotkv-bench"), "onsale", "--seed", seed.address, "--json", *flags]
        with self._report_path.open("wb") as report_file, self._log_path.open("wb") as log_file:
            self.process = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=report_file,
                stderr=log_file,
            )

    def is_running(self) -> bool:
        return self.process.poll() is None

    def wait_until_started(self) -> None:
        """Waits for the first progress line, which follows the preload."""
        wait_until(
            lambda: "operations/s" in self._log_path.read_text() or not self.is_running(),
            "the on-sale has started",
            timeout=120,
        )
        assert self.is_running(), f"slotkv-bench exited:\n{self._log_path.read_text()}"

    def wait_for_report(self, timeout: float = 180) -> dict[str, Any]:
        """Returns the JSON report. Fails the test if the run failed or found a violation."""
        try:
            exit_status = self.process.wait(timeout)
        except subprocess.TimeoutExpired as error:
            raise AssertionError(f"{error}:\n{self._log_path.read_text()}") from None
        report_text = self._report_path.read_text()
        if exit_status != 0:
            log = self._log_path.read_text()
            raise AssertionError(f"slotkv-bench exited with {exit_status}:\n{log}{report_text}")
        report: dict[str, Any] = json.loads(report_text)
        for example in report["error_examples"]:
            print(f"on-sale error: {example}")
        return report

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
