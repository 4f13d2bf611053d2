"""Finds the highest open-loop rate that meets the checkout latency limit."""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass

# A system that completes less than this share of the offered operations is falling behind.
MIN_COMPLETED_SHARE = 0.97
# The search ends once a passing and a failing rate are within this factor.
RATE_RESOLUTION = 1.11


@dataclass(frozen=True)
class Measurement:
    offered_rate: float
    operations_per_second: float
    operations_per_cpu_second: float
    checkout_p50_ms: float
    checkout_p99_ms: float
    requests_per_batch: float
    generator_cores: float

    def meets_limit(self, p99_limit_ms: float) -> bool:
        return (
            self.checkout_p99_ms <= p99_limit_ms
            and self.operations_per_second >= MIN_COMPLETED_SHARE * self.offered_rate
        )


def select_best(measurements: Iterable[Measurement], p99_limit_ms: float) -> Measurement | None:
    passing = (item for item in measurements if item.meets_limit(p99_limit_ms))
    return max(passing, key=lambda item: item.offered_rate, default=None)


def search_rates(
    measure: Callable[[float], Measurement],
    initial_rate: float,
    p99_limit_ms: float,
    max_step_count: int,
) -> list[Measurement]:
    """Brackets the limit with growing steps from `initial_rate`, and then bisects."""
    measurements = []
    passing_rate, failing_rate = 0.0, math.inf
    rate, step_factor = initial_rate, 1.2
    for _ in range(max_step_count):
        measurements.append(measure(rate))
        if measurements[-1].meets_limit(p99_limit_ms):
            passing_rate, rate = rate, rate * step_factor
        else:
            failing_rate, rate = rate, rate / step_factor
        step_factor = min(step_factor**2, 2)
        if failing_rate <= passing_rate * RATE_RESOLUTION:
            break
        if passing_rate > 0 and failing_rate < math.inf:
            rate = math.sqrt(passing_rate * failing_rate)
    return measurements
