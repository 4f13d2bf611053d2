"""Draws checkout p99 against throughput as SVG, with logarithmic axes."""

import math
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from html import escape

from benchmarks.results import Series

WIDTH, HEIGHT = 860, 420
LEFT, RIGHT, TOP, BOTTOM = 64, 680, 40, 364
# The Okabe-Ito palette, which readers with color blindness can tell apart.
COLORS = ("#0072b2", "#56b4e9", "#009e73", "#000000", "#d55e00", "#e69f00", "#cc79a7", "#f0e442")


@dataclass(frozen=True)
class LogAxis:
    ticks: list[float]
    start_pixel: int
    end_pixel: int

    def to_pixel(self, value: float) -> float:
        share = math.log(value / self.ticks[0], self.ticks[-1] / self.ticks[0])
        return round(self.start_pixel + share * (self.end_pixel - self.start_pixel), 1)


def list_ticks(values: Sequence[float]) -> list[float]:
    """Returns the shortest run of 1, 2, 5, 10, ... that strictly encloses `values`."""
    ticks = [digit * 10.0**exponent for exponent in range(-4, 11) for digit in (1, 2, 5)]
    first = max(tick for tick in ticks if tick < min(values))
    last = min(tick for tick in ticks if tick > max(values))
    return [tick for tick in ticks if first <= tick <= last]


def draw_text(x: float, y: float, text: str, anchor: str = "middle", angle: int = 0) -> str:
    return (
        f'<text transform="translate({x} {y}) rotate({angle})" text-anchor="{anchor}">'
        f"{escape(text)}</text>"
    )


def draw_document(height: int, elements: Iterable[str]) -> str:
    header = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {height}" '
        'font-family="sans-serif" font-size="13">',
        f'<rect width="{WIDTH}" height="{height}" fill="white"/>',
    ]
    return "\n".join([*header, *elements, "</svg>\n"])


def draw_axes(rates: LogAxis, latencies: LogAxis, p99_limit_ms: float) -> Iterator[str]:
    for tick in rates.ticks:
        yield f'<path d="M{rates.to_pixel(tick)} {TOP}V{BOTTOM}" stroke="#ddd"/>'
        yield draw_text(rates.to_pixel(tick), BOTTOM + 18, f"{tick / 1000:,g}")
    for tick in latencies.ticks:
        yield f'<path d="M{LEFT} {latencies.to_pixel(tick)}H{RIGHT}" stroke="#ddd"/>'
        yield draw_text(LEFT - 8, latencies.to_pixel(tick) + 4, f"{tick:,g}", "end")
    limit_y = latencies.to_pixel(p99_limit_ms)
    yield f'<path d="M{LEFT} {limit_y}H{RIGHT}" stroke="#444" stroke-dasharray="6 4"/>'
    yield draw_text(LEFT + 6, limit_y - 6, f"limit: {p99_limit_ms:g} ms", "start")
    yield draw_text((LEFT + RIGHT) / 2, BOTTOM + 42, "Thousand operations per second")
    yield draw_text(18, (TOP + BOTTOM) / 2, "Checkout p99 (ms)", angle=-90)


def draw_series(index: int, series: Series, rates: LogAxis, latencies: LogAxis) -> Iterator[str]:
    """Draws one line for each run, and the legend entry."""
    color = COLORS[index % len(COLORS)]
    for search in series.searches:
        points = [
            (rates.to_pixel(item.operations_per_second), latencies.to_pixel(item.checkout_p99_ms))
            for item in sorted(search, key=lambda item: item.offered_rate)
        ]
        path = " ".join(f"{x},{y}" for x, y in points)
        yield f'<polyline points="{path}" fill="none" stroke="{color}" stroke-opacity="0.6"/>'
        yield from (f'<circle cx="{x}" cy="{y}" r="3" fill="{color}"/>' for x, y in points)
    legend_y = TOP + 10 + 22 * index
    yield f'<circle cx="{RIGHT + 20}" cy="{legend_y}" r="5" fill="{color}"/>'
    yield draw_text(RIGHT + 32, legend_y + 4, series.system, "start")


def draw_plot(title: str, all_series: Sequence[Series], p99_limit_ms: float) -> str:
    items = [item for series in all_series for search in series.searches for item in search]
    rates = LogAxis(list_ticks([item.operations_per_second for item in items]), LEFT, RIGHT)
    latency_values = [p99_limit_ms, *(item.checkout_p99_ms for item in items)]
    latencies = LogAxis(list_ticks(latency_values), BOTTOM, TOP)
    elements = [
        draw_text((LEFT + RIGHT) / 2, TOP - 16, title),
        *draw_axes(rates, latencies, p99_limit_ms),
    ]
    for index, series in enumerate(all_series):
        elements.extend(draw_series(index, series, rates, latencies))
    return draw_document(HEIGHT, elements)
