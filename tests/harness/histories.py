"""Observes a history while its recorder is running."""

from collections.abc import Mapping
from pathlib import Path

from checker.history import read_history
from checker.report import measure_coverage
from harness.waiting import wait_until


def wait_for_history_coverage(history_path: Path, min_counts: Mapping[str, int]) -> None:
    """Waits until each coverage category in `min_counts` has at least that many operations."""
    missing_counts = dict(min_counts)

    def has_coverage() -> bool:
        prefix_path = history_path.with_suffix(".prefix")
        prefix_path.write_text(history_path.read_text().rpartition("\n")[0])
        coverage = measure_coverage(read_history([prefix_path]))
        prefix_path.unlink()
        for name, min_count in min_counts.items():
            missing_counts[name] = max(0, min_count - coverage[name])
        return not any(missing_counts.values())

    try:
        wait_until(has_coverage, f"the history covers {min_counts}", timeout=120)
    except AssertionError as error:
        error.add_note(f"{missing_counts=}")
        raise
