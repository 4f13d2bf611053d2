"""Finds the interpreters that have the client libraries."""

import shutil
from pathlib import Path

from harness import find_optional_program
from harness.programs import skip_outside_ci

NODE_MODULES_DIRECTORY = Path(__file__).with_name("node_modules")


def find_interpreter(program: Path) -> Path:
    if program.suffix == ".py":
        return find_optional_program("valkey", "python")
    node = shutil.which("node")
    if node is None or not NODE_MODULES_DIRECTORY.exists():
        skip_outside_ci(
            "the Node.js clients are missing: put Node.js 20 on PATH and run `make test`"
        )
    return Path(node)
