"""`benchmarks.survey` exits when it is interrupted or loses a worker process."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from harness import wait_until
from harness.programs import REPOSITORY_ROOT

# Replaces the measurement with a wait, and a cleanup that lasts until the file "resume" exists.
SURVEY_SCRIPT = """
import os, time
from benchmarks.survey import __main__ as survey

def survey_system(options, run, resources):
    directory = options.output_directory
    try:
        (directory / f"started-{os.getpid()}").touch()
        time.sleep(600)
    finally:
        (directory / "stopping").touch()
        while not (directory / "resume").exists():
            time.sleep(0.01)
        (directory / "stopped").touch()

survey.survey_system = survey_system
survey.run_script(survey.main)
"""


@pytest.fixture
def survey(tmp_path):
    """Yields the process of a survey with one run, and the process ID of its worker."""
    flags = ["--systems=slotkv-fsync", "--runs=1", "--million-keys=1"]
    command = [sys.executable, "-c", SURVEY_SCRIPT, *flags, f"--output-directory={tmp_path}"]
    with subprocess.Popen(
        command, cwd=REPOSITORY_ROOT, stderr=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        try:
            [path] = wait_until(lambda: list(tmp_path.glob("started-*")), "the worker runs")
            yield process, int(path.name.removeprefix("started-"))
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def test_second_sigterm_does_not_interrupt_the_cleanup(survey, tmp_path):
    process, _ = survey
    process.terminate()
    wait_until((tmp_path / "stopping").exists, "the worker starts its cleanup")
    os.killpg(process.pid, signal.SIGTERM)
    (tmp_path / "resume").touch()

    assert "interrupted" in process.communicate(timeout=30)[1]
    assert (tmp_path / "stopped").exists()


def test_killed_worker_fails_its_run(survey):
    process, worker_id = survey
    os.kill(worker_id, signal.SIGKILL)

    assert "exited without an outcome" in process.communicate(timeout=30)[1]
    assert process.returncode == 1
