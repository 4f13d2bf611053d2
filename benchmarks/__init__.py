"""Runs `slotkv-bench` against local clusters of slotkv, Valkey and Redis."""

import sys
from pathlib import Path

# The benchmarks use the RESP client of tools/checker.
sys.path.append(str(Path(__file__).resolve().parents[1] / "tools"))
