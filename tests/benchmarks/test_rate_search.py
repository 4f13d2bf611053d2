from xml.etree import ElementTree

import pytest

from benchmarks.plot import draw_plot
from benchmarks.results import Series, format_table
from benchmarks.search import RATE_RESOLUTION, Measurement, search_rates, select_best

LIMIT_MS = 5
CAPACITY = 100_000


def make_measurement(offered_rate, p99_ms, completed_share=1.0):
    rate = offered_rate * completed_share
    return Measurement(offered_rate, rate, rate / 2, 1, p99_ms, 16, 1)


def measure_latency_bound(rate):
    return make_measurement(rate, 2 if rate <= CAPACITY else 50)


def measure_throughput_bound(rate):
    return make_measurement(rate, 2, 1 if rate <= CAPACITY else 0.9)


@pytest.mark.parametrize("measure", [measure_latency_bound, measure_throughput_bound])
@pytest.mark.parametrize("initial_rate", [20_000, 99_000, 600_000])
def test_search_converges_on_the_highest_passing_rate(measure, initial_rate):
    best = select_best(search_rates(measure, initial_rate, LIMIT_MS, 10), LIMIT_MS)
    assert CAPACITY / RATE_RESOLUTION <= best.offered_rate <= CAPACITY


def test_table_and_plot_include_a_run_in_which_no_rate_passed():
    searches = [[measure_latency_bound(rate)] for rate in (80_000, 100_000, 120_000)]
    series = Series("a<b", "pooled", [make_measurement(2_000_000, 9)], searches)
    row = format_table([series], LIMIT_MS).splitlines()[-1]
    assert row == "| pooled | a<b | 40 (0-50) | 80 (0-100) | 1,000 | 2,000 |"
    plot = ElementTree.fromstring(draw_plot("title", [series], LIMIT_MS))
    assert len(plot.findall("{*}polyline")) == 3
