#!/usr/bin/env python3
"""Draw the plots of docs/performance.md from the CSV files in docs/data."""

import csv
import math
from dataclasses import dataclass
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"
WIDTH, HEIGHT = 720, 320
LEFT, RIGHT, TOP, BOTTOM = 70, 530, 20, 270
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]
# The latency at which an infinite one is drawn.
INFINITE_MS = 30_000

Row = dict[str, str]
Series = dict[str, list[tuple[float, float]]]


@dataclass
class Axis:
    """An axis that spans its first tick to its last."""

    title: str
    ticks: list[float]
    is_logarithmic: bool = False

    def compute_coordinate(self, value: float, start: int, end: int) -> float:
        values = (self.ticks[0], self.ticks[-1], min(value, self.ticks[-1]))
        low, high, value = (math.log(item) if self.is_logarithmic else item for item in values)
        return round(start + (end - start) * (value - low) / (high - low), 1)


def read_rows(name: str) -> list[Row]:
    return list(csv.DictReader((DOCS / f"data/{name}.csv").read_text().splitlines()))


def group_points(rows: list[Row], label: str, x_column: str, y_column: str) -> Series:
    """Return a series for each value of `label`, which is a format string over the columns."""
    series: Series = {}
    for row in rows:
        point = (float(row[x_column]), float(row[y_column]))
        series.setdefault(label.format(**row), []).append(point)
    return series


def format_tick(tick: float) -> str:
    return "infinite" if tick == INFINITE_MS else f"{tick:,g}"


def draw_plot(name: str, x_axis: Axis, y_axis: Axis, series: Series) -> None:
    elements = [
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
        ' font-family="sans-serif" font-size="12">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{(LEFT + RIGHT) // 2}" y="{HEIGHT - 12}" text-anchor="middle">{x_axis.title}</text>',
        f'<text transform="translate(14 {(TOP + BOTTOM) // 2}) rotate(-90)" text-anchor="middle">'
        f"{y_axis.title}</text>",
    ]
    for tick in x_axis.ticks:
        x = x_axis.compute_coordinate(tick, LEFT, RIGHT)
        elements += [
            f'<path d="M{x} {TOP}V{BOTTOM}" stroke="#ddd"/>',
            f'<text x="{x}" y="{BOTTOM + 17}" text-anchor="middle">{format_tick(tick)}</text>',
        ]
    for tick in y_axis.ticks:
        y = y_axis.compute_coordinate(tick, BOTTOM, TOP)
        elements += [
            f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>',
            f'<text x="{LEFT - 5}" y="{y}" dy="4" text-anchor="end">{format_tick(tick)}</text>',
        ]
    for index, (label, points) in enumerate(series.items()):
        color = COLORS[index]
        coordinates = " ".join(
            f"{x_axis.compute_coordinate(x, LEFT, RIGHT)},{y_axis.compute_coordinate(y, BOTTOM, TOP)}"
            for x, y in points
        )
        elements += [
            f'<marker id="point-{index}" overflow="visible"><circle r="1.5" fill="{color}"/></marker>',
            f'<path d="M{coordinates}h0" fill="none" stroke="{color}" stroke-width="1.5"'
            f' marker-start="url(#point-{index})" marker-mid="url(#point-{index})"'
            f' marker-end="url(#point-{index})"/>',
            f'<text x="{RIGHT + 15}" y="{TOP + 15 + 20 * index}" fill="{color}">{label}</text>',
        ]
    (DOCS / f"images/{name}.svg").write_text("\n".join([*elements, "</svg>\n"]))


def find_peak_rate(rows: list[Row]) -> float:
    """Return the highest commits per second of the `rows` that have a finite p99."""
    return max(float(row["commits_per_second"]) for row in rows if row["p99_ms"] != "inf")


def main() -> None:
    latency_axis = Axis("Commit p99, ms", [20, 50, 200, 1000, 5000, INFINITE_MS], True)
    rate_axis = Axis("Commits per second", [0, 200_000, 400_000, 600_000])
    machines = read_rows("machines-rates")
    draw_plot(
        "latency",
        Axis("Offered commits per second", [0, 100_000, 200_000, 300_000, 400_000]),
        latency_axis,
        group_points(read_rows("fleet-rates"), "one machine, run {run}", "offered_rate", "p99_ms")
        | group_points(machines, "40 machines", "offered_rate", "p99_ms"),
    )
    draw_plot(
        "timeline",
        Axis("Second of the load", [0, 10, 20, 30, 40, 50, 60]),
        latency_axis,
        group_points(read_rows("fleet-timeline"), "run {run}", "second", "p99_ms"),
    )
    failovers = read_rows("fleet-failover")
    draw_plot(
        "failover",
        Axis("Seconds after the kill", [-0.5, 0, 0.5, 1, 1.5, 2, 2.5]),
        rate_axis,
        group_points(failovers, "{fault}", "seconds_after_fault", "commits_per_second"),
    )
    shards = read_rows("fleet-shards")
    shard_counts = sorted({float(row["shard_count"]) for row in shards})
    peaks = [
        (count, find_peak_rate([row for row in shards if float(row["shard_count"]) == count]))
        for count in shard_counts
    ]
    draw_plot(
        "shards",
        Axis("Shards", shard_counts, True),
        rate_axis,
        {"one machine": peaks, "40 machines": [(shard_counts[-1], find_peak_rate(machines))]},
    )


if __name__ == "__main__":
    main()
