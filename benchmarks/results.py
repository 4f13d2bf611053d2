"""Collects the measurements of each configuration and formats them as a Markdown table."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field

from benchmarks.search import Measurement, select_best


@dataclass
class Series:
    """One system under one client profile. Both lists have an element for each run."""

    system: str
    profile: str
    closed_loops: list[Measurement] = field(default_factory=list)
    searches: list[list[Measurement]] = field(default_factory=list)


def format_thousands(values: Sequence[float]) -> str:
    """Formats "median (minimum-maximum)" in thousands."""
    median, low, high = (
        f"{function(values) / 1000:,.0f}" for function in (statistics.median, min, max)
    )
    return median if len(values) == 1 else f"{median} ({low}-{high})"


def format_table(all_series: Sequence[Series], p99_limit_ms: float) -> str:
    """A run in which no rate met the limit counts as zero."""
    rows = [
        "| Profile | System | Thousand operations per server CPU-second "
        "| At thousand operations/s | Closed loop: per CPU-second | Closed loop: per second |",
        "|---|---|---|---|---|---|",
    ]
    for series in all_series:
        best = [select_best(search, p99_limit_ms) for search in series.searches]
        columns = [
            [item.operations_per_cpu_second if item else 0 for item in best],
            [item.operations_per_second if item else 0 for item in best],
            [item.operations_per_cpu_second for item in series.closed_loops],
            [item.operations_per_second for item in series.closed_loops],
        ]
        cells = [series.profile, series.system, *map(format_thousands, columns)]
        rows.append(f"| {' | '.join(cells)} |")
    return "\n".join(rows) + "\n"
