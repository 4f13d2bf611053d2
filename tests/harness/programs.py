"""Locates and runs the programs under test. SLOTKV_PRESET selects the build."""

import os
import subprocess
import sysconfig
from collections.abc import Mapping
from pathlib import Path
from typing import NoReturn

import pytest

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_ROOT / "build" / os.environ.get("SLOTKV_PRESET", "release")
LIBFAKETIME_PATH = f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}/faketime/libfaketimeMT.so.1"


def get_program(name: str) -> Path:
    """Returns the path of slotkv, slotkv-server, slotkv-agent or slotkv-bench."""
    return BUILD_DIRECTORY / "bin" / name


def skip_outside_ci(reason: str) -> NoReturn:
    """Skips the test, or fails it in CI."""
    if os.environ.get("CI") == "true":
        pytest.fail(reason)
    pytest.skip(reason)


def find_optional_program(environment: str, name: str) -> Path:
    """Returns a program of scripts/environments.txt. If it is missing, skips, or fails in CI."""
    path = REPOSITORY_ROOT / "build/environments" / environment / "bin" / name
    if not path.exists():
        skip_outside_ci(f"{path} is missing: put micromamba on PATH and run `make test`")
    return path


def run_program(
    program: str | Path,
    *arguments: object,
    check: bool = True,
    timeout: float = 120,
    input_text: str = "",
    environment: Mapping[str, str] | None = None,
) -> subprocess.CompletedProcess[str]:
    """Runs a built program given by name, or any given by Path, and captures its output.

    With `check`, a nonzero exit status fails the test. `environment` adds variables.
    """
    path = program if isinstance(program, Path) else get_program(program)
    result = subprocess.run(
        [str(path), *map(str, arguments)],
        input=input_text,
        capture_output=True,
        text=True,
        errors="replace",
        timeout=timeout,
        env={**os.environ, **(environment or {})},
    )
    if check and result.returncode != 0:
        raise AssertionError(
            f"{' '.join(result.args)} exited with status {result.returncode}:\n"
            f"{result.stdout}{result.stderr}"
        )
    return result
