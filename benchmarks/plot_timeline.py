"""Draws the throughput and checkout latency of a slotkv-bench JSON report over time, as SVG."""

import argparse
import json
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from benchmarks.clusters import run_script
from benchmarks.plot import COLORS, LEFT, WIDTH, LogAxis, draw_document, draw_text, list_ticks

HEIGHT, RIGHT = 470, WIDTH - 70
RATE_TOP, RATE_BOTTOM, LATENCY_TOP, LATENCY_BOTTOM = 44, 170, 194, 420


@dataclass(frozen=True)
class LinearAxis:
    ticks: list[float]
    start_pixel: int
    end_pixel: int

    def to_pixel(self, value: float) -> float:
        share = value / self.ticks[-1]
        return round(self.start_pixel + share * (self.end_pixel - self.start_pixel), 1)


def list_linear_ticks(maximum: float, max_step_count: int) -> list[float]:
    step = list_ticks([maximum / max_step_count])[-1]
    return [index * step for index in range(max_step_count + 1) if (index - 1) * step < maximum]


def draw_value_axis(axis: LinearAxis | LogAxis, label: str) -> Iterator[str]:
    for tick in axis.ticks:
        yield f'<path d="M{LEFT} {axis.to_pixel(tick)}H{RIGHT}" stroke="#ddd"/>'
        yield draw_text(LEFT - 6, axis.to_pixel(tick) + 4, f"{tick:,g}", "end")
    yield draw_text(14, (axis.start_pixel + axis.end_pixel) / 2, label, angle=-90)


def draw_line(
    x_pixels: Sequence[float], y_pixels: Sequence[float], color: str, label: str
) -> Iterator[str]:
    path = " ".join(f"{x},{y}" for x, y in zip(x_pixels, y_pixels, strict=True))
    yield f'<polyline points="{path}" fill="none" stroke="{color}" stroke-width="1.5"/>'
    yield draw_text(x_pixels[-1] + 6, y_pixels[-1] + 4, label, "start")


def draw_timeline(report_path: Path, events: Sequence[tuple[float, str]]) -> Iterator[str]:
    intervals = json.loads(report_path.read_text())["timeline"]
    times = LinearAxis(list_linear_ticks(intervals[-1]["end_seconds"], 20), LEFT, RIGHT)
    for tick in times.ticks:
        yield draw_text(times.to_pixel(tick), LATENCY_BOTTOM + 18, f"{tick:g}")
    yield draw_text((LEFT + RIGHT) / 2, LATENCY_BOTTOM + 40, "Seconds")

    millions = [item["operations_per_second"] / 1e6 for item in intervals]
    rates = LinearAxis(list_linear_ticks(max(millions), 5), RATE_BOTTOM, RATE_TOP)
    x_pixels = [times.to_pixel(item["end_seconds"]) for item in intervals]
    yield from draw_value_axis(rates, "Million operations/s")
    yield from draw_line(x_pixels, list(map(rates.to_pixel, millions)), COLORS[2], "total")

    intervals = [item for item in intervals if item["checkouts"] > 0]
    series = {
        name: [item["checkout_latency_ms"][name] for item in intervals]
        for name in ("p50", "p99", "max")
    }
    latencies = LogAxis(list_ticks(series["p50"] + series["max"]), LATENCY_BOTTOM, LATENCY_TOP)
    x_pixels = [times.to_pixel(item["end_seconds"]) for item in intervals]
    yield from draw_value_axis(latencies, "Checkout latency (ms)")
    for name, color in (("p50", COLORS[1]), ("p99", COLORS[0]), ("max", COLORS[4])):
        yield from draw_line(x_pixels, list(map(latencies.to_pixel, series[name])), color, name)

    for index, (seconds, label) in enumerate(sorted(events)):
        x, label_y = times.to_pixel(seconds), 16 + 16 * (index % 2)
        yield f'<path d="M{x} {label_y + 4}V{LATENCY_BOTTOM}" stroke="#444" stroke-dasharray="3"/>'
        yield draw_text(x, label_y, label)


def parse_event(text: str) -> tuple[float, str]:
    seconds, label = text.split("=", 1)
    return float(seconds), label


def main() -> None:
    parser = argparse.ArgumentParser(
        prog="python3 -m benchmarks.plot_timeline", description=__doc__
    )
    parser.add_argument("report", type=Path)
    parser.add_argument("events", nargs="*", type=parse_event, metavar="SECONDS=LABEL")
    options = parser.parse_args()
    print(draw_document(HEIGHT, draw_timeline(options.report, options.events)), end="")


if __name__ == "__main__":
    run_script(main)
