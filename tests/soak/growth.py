"""Decides from the samples of a soak whether a node's resource use grows.

The first third of the rounds is the warm-up, in which the bounded structures fill: the log, the
script cache and the history of transfer jobs. The second third is the baseline for the last.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from statistics import median_low

from soak.resource_sampler import Sample

KIB = 2**10
MIB = 2**20


def compute_settled_median(samples: list[Sample], metric: str) -> int:
    return median_low(sample.values[metric] for sample in samples if sample.is_settled)


def compute_median(samples: list[Sample], metric: str) -> int:
    return median_low(sample.values[metric] for sample in samples)


def compute_peak(samples: list[Sample], metric: str) -> int:
    return max(sample.values[metric] for sample in samples)


def compute_rate_per_second(samples: list[Sample], metric: str) -> int:
    first, last = samples[0], samples[-1]
    increase = last.values[metric] - first.values[metric]
    return round(increase / (last.elapsed_seconds - first.elapsed_seconds))


@dataclass(frozen=True)
class GrowthLimit:
    metric: str
    compute_statistic: Callable[[list[Sample], str], int]
    max_increase: int
    # False for a metric that follows the age of the process.
    covers_restarted_nodes: bool = True

    def __str__(self) -> str:
        return f"{self.metric} {self.compute_statistic.__name__.removeprefix('compute_')}"


GROWTH_LIMITS = (
    GrowthLimit("rss_bytes", compute_settled_median, 8 * MIB, covers_restarted_nodes=False),
    GrowthLimit("rss_bytes", compute_median, 8 * MIB, covers_restarted_nodes=False),
    GrowthLimit("used_memory_bytes", compute_settled_median, MIB, covers_restarted_nodes=False),
    GrowthLimit("heap_bytes", compute_settled_median, 2 * MIB, covers_restarted_nodes=False),
    GrowthLimit("lua_bytes", compute_peak, 4 * MIB, covers_restarted_nodes=False),
    GrowthLimit("dataset_bytes", compute_settled_median, 256 * KIB),
    # A restarted node opens the links of a channel at their first use.
    GrowthLimit("socket_count", compute_settled_median, 3),
    # The log has one or two segments open.
    GrowthLimit("file_descriptor_count", compute_settled_median, 1),
    GrowthLimit("thread_count", compute_settled_median, 0),
    # A slow checkpoint adds log segments of 32 MiB, which are then kept for reuse.
    GrowthLimit("data_directory_bytes", compute_median, 100 * MIB),
    GrowthLimit("data_file_count", compute_median, 3),
    # Each transfer and election appends a line, so only the rate can be flat.
    GrowthLimit("log_file_bytes", compute_rate_per_second, 256),
)

# Limits on every single sample, for the spikes that a median ignores.
PEAK_LIMITS = {"rss_bytes": 384 * MIB, "data_directory_bytes": 768 * MIB}


@dataclass(frozen=True)
class Comparison:
    port: int
    limit: GrowthLimit
    baseline_value: int
    final_value: int

    def exceeds_limit(self) -> bool:
        return self.final_value - self.baseline_value > self.limit.max_increase

    def __str__(self) -> str:
        return (
            f"{'GROWS' if self.exceeds_limit() else 'flat '} port={self.port} {self.limit}: "
            f"{self.baseline_value:,} -> {self.final_value:,} "
            f"({self.final_value - self.baseline_value:+,}, limit {self.limit.max_increase:+,})"
        )


def compare_windows(
    samples: list[Sample], limits: Iterable[GrowthLimit] = GROWTH_LIMITS
) -> list[Comparison]:
    """Returns one comparison for each limit and each node that it covers."""
    round_count = len({sample.round_index for sample in samples if sample.is_settled})
    window_size = round_count // 3
    if window_size == 0:
        raise ValueError(f"round_count={round_count} is below the minimum of 3")
    final_rounds = range(round_count - window_size, round_count)
    baseline_rounds = range(final_rounds.start - window_size, final_rounds.start)
    comparisons = []
    for limit in limits:
        for port in sorted({sample.port for sample in samples}):
            node_samples = [sample for sample in samples if sample.port == port]
            was_restarted = len({sample.pid for sample in node_samples}) > 1
            if was_restarted and not limit.covers_restarted_nodes:
                continue
            baseline_value, final_value = (
                limit.compute_statistic(
                    [sample for sample in node_samples if sample.round_index in rounds],
                    limit.metric,
                )
                for rounds in (baseline_rounds, final_rounds)
            )
            comparisons.append(Comparison(port, limit, baseline_value, final_value))
    return comparisons


def find_excessive_peaks(samples: list[Sample]) -> dict[str, int]:
    """Returns the peak of each metric that exceeds its entry in PEAK_LIMITS."""
    peaks = {metric: compute_peak(samples, metric) for metric in PEAK_LIMITS}
    return {metric: peak for metric, peak in peaks.items() if peak > PEAK_LIMITS[metric]}
