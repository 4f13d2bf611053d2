#!/usr/bin/env python3
"""Verifies the Promela models with Spin.

A model lists its checks in comment lines, each with preprocessor options:

    // check passes: -DMAX_TERM=3
    // check fails: -DBUG_VOTES_BEFORE_CATCH_UP

"passes" needs a complete search without an error. "fails" needs a counterexample, and shows that
the model's properties can detect a seeded bug.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

CHECK_PATTERN = re.compile(r"^// check (passes|fails):(.*)$", re.MULTILINE)
MAX_SEARCH_DEPTH = 1_000_000
MAX_MEMORY_MIB = 3072
INCOMPLETE_SEARCH_MESSAGES = ("Search not completed", "max search depth too small")


@dataclass(frozen=True)
class Check:
    model: Path
    options: tuple[str, ...]
    expects_counterexample: bool


def read_checks(model: Path) -> list[Check]:
    checks = [
        Check(model, tuple(options.split()), expectation == "fails")
        for expectation, options in CHECK_PATTERN.findall(model.read_text())
    ]
    if not checks:
        sys.exit(f"{model} has no '// check passes:' or '// check fails:' line")
    return checks


def run_verifier(check: Check) -> str:
    """Generates, compiles and runs Spin's verifier, and returns its output."""
    commands = [
        ["spin", *check.options, "-a", check.model.name],
        ["cc", "-O1", "-w", "-DSAFETY", f"-DMEMLIM={MAX_MEMORY_MIB}", "-o", "pan", "pan.c"],
        ["./pan", "-n", f"-m{MAX_SEARCH_DEPTH}"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        shutil.copy(check.model, directory)
        for command in commands:
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if result.returncode != 0:
                sys.exit(f"{' '.join(command)} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def run_check(check: Check) -> bool:
    """Prints the result of `check` and returns whether it is the expected one."""
    output = run_verifier(check)
    violation = re.search(r"^pan:\d+: ((assertion violated|invalid end state).*)", output, re.M)
    state_count = re.search(r"(\S+) states, stored", output)
    is_complete = not any(message in output for message in INCOMPLETE_SEARCH_MESSAGES)
    if violation:
        is_expected, summary = check.expects_counterexample, violation[1]
    elif state_count and is_complete and "errors: 0" in output:
        is_expected = not check.expects_counterexample
        summary = f"no error in {state_count[1]} states"
    else:
        is_expected, summary = False, f"incomplete search:\n{output}"
    name = " ".join([check.model.name, *check.options])
    print(f"{'ok' if is_expected else 'UNEXPECTED'}: {name}: {summary}", flush=True)
    return is_expected


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("models", nargs="*", type=Path, help="default: all models")
    models = parser.parse_args().models or sorted(Path(__file__).parent.glob("*.pml"))
    checks = [check for model in models for check in read_checks(model)]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = list(executor.map(run_check, checks))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
