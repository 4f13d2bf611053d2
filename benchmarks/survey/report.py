"""Formats the survey's samples as Markdown tables."""

import math
import statistics
from collections.abc import Sequence

from benchmarks.systems import System

# The value of each run, by case and unit, and then by system name.
Results = dict[tuple[str, str], dict[str, list[float]]]

# Like the peers, it does not wait for a disk.
COMPARED_SYSTEM = "slotkv-replicated"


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


def format_table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    return "".join(f"| {' | '.join(row)} |\n" for row in (header, ["---"] * len(header), *rows))


def format_results(results: Results, systems: Sequence[System]) -> str:
    """Lists every sample of every system."""
    names = [system.name for system in systems]
    rows = [
        [*label, *(format_runs(runs.get(name, [])) for name in names)]
        for label, runs in results.items()
    ]
    return format_table(["Case", "Unit", *names], rows)


def compare_with_peers(runs: dict[str, list[float]], systems: Sequence[System]) -> tuple[str, str]:
    """Formats the runs of the better peer, and its median over that of COMPARED_SYSTEM."""
    medians = {name: statistics.median(values) for name, values in runs.items()}
    peer_names = [system.name for system in systems if system.peer and system.name in runs]
    if not peer_names:
        return "", ""
    peer_name = min(peer_names, key=medians.__getitem__)
    own_median = medians.get(COMPARED_SYSTEM, 0)
    ratio = format_value(medians[peer_name] / own_median) if own_median > 0 else ""
    return f"{format_runs(runs[peer_name])} {peer_name[0].upper()}", ratio


def format_summary(results: Results, systems: Sequence[System]) -> str:
    """Shows only the better peer. A case with a CPU time has its elapsed time only as a ratio."""
    names = [system.name for system in systems if not system.peer]
    rows = []
    for (case, unit), runs in results.items():
        if unit == "µs" and (case, "CPU µs") in results:
            continue
        elapsed_runs = results[case, "µs"] if unit == "CPU µs" else {}
        _, rate_ratio = compare_with_peers(elapsed_runs, systems)
        own_cells = [format_runs(runs.get(name, [])) for name in names]
        rows.append([case, unit, *own_cells, *compare_with_peers(runs, systems), rate_ratio])
    return format_table(["Case", "Unit", *names, "Better peer", "Ratio", "Rate ratio"], rows)
