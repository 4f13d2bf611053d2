"""Formats the survey's samples as a Markdown table."""

import math
import statistics
from collections.abc import Sequence

from benchmarks.systems import System

# The value of each run, by "case | unit" and then by system name.
Results = dict[str, dict[str, list[float]]]


def format_value(value: float) -> str:
    if math.isinf(value):
        return "failed"
    return f"{value:,.0f}" if abs(value) >= 10 else f"{value:.2g}"


def format_runs(values: Sequence[float]) -> str:
    """Formats "median (minimum-maximum)"."""
    if not values:
        return ""
    median, low, high = (format_value(select(values)) for select in (statistics.median, min, max))
    return median if len(values) == 1 else f"{median} ({low}-{high})"


def format_results(results: Results, systems: Sequence[System]) -> str:
    """The last column divides the median of the better peer by that of the first system."""
    names = [system.name for system in systems]
    rows = [["Case", "Unit", *names, f"Better peer / {names[0]}"], ["---"] * (len(names) + 3)]
    for label, runs in results.items():
        medians = {name: statistics.median(values) for name, values in runs.items()}
        peer_medians = [medians[item.name] for item in systems if item.peer and item.name in runs]
        has_ratio = peer_medians and medians.get(names[0], 0) > 0
        ratio = format_value(min(peer_medians) / medians[names[0]]) if has_ratio else ""
        rows.append([label, *(format_runs(runs.get(name, [])) for name in names), ratio])
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)
