#!/usr/bin/env python3
"""Draw the plots of docs/performance.md from their CSV files in docs/data."""

import csv
from dataclasses import dataclass
from pathlib import Path

DOCS = Path(__file__).resolve().parent.parent / "docs"
WIDTH, HEIGHT = 720, 320
LEFT, RIGHT, TOP, BOTTOM = 70, 530, 20, 270
COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"]

Row = dict[str, str]
Series = dict[str, list[tuple[float, float]]]


@dataclass
class Axis:
    """An axis that spans its first tick to its last."""

    title: str
    ticks: list[float]

    def compute_coordinate(self, value: float, start: int, end: int) -> float:
        low, high, value = self.ticks[0], self.ticks[-1], min(value, self.ticks[-1])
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
            f'<text x="{x}" y="{BOTTOM + 17}" text-anchor="middle">{tick:,g}</text>',
        ]
    for tick in y_axis.ticks:
        y = y_axis.compute_coordinate(tick, BOTTOM, TOP)
        elements += [
            f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>',
            f'<text x="{LEFT - 5}" y="{y}" dy="4" text-anchor="end">{tick:,g}</text>',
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


def main() -> None:
    for layout in ("packed", "wide"):
        rows = [row for row in read_rows("fleet-timeline") if row["layout"] == layout]
        draw_plot(
            f"timeline-{layout}",
            Axis(f"Second of the load, {layout} layout", [0, 10, 20, 30, 40, 50, 60]),
            Axis("Commit p99, ms, clipped at 500", [0, 50, 100, 200, 300, 400, 500]),
            group_points(rows, "run {run}", "second", "p99_ms"),
        )
    rows = read_rows("latency-by-rate")
    draw_plot(
        "latency-by-rate",
        Axis("Thousand commits a second, packed layout", [0, 100, 200, 300, 400]),
        Axis("Commit latency, ms", [0, 25, 50, 75, 100, 125]),
        group_points(rows, "p50", "thousand_commits_per_second", "p50_ms")
        | group_points(rows, "p99", "thousand_commits_per_second", "p99_ms"),
    )
    draw_plot(
        "failover",
        Axis("Second of the load; the leader is killed at 18", [17, 18, 19, 20]),
        Axis("Slowest commit of each 100 ms, in ms", [0, 100, 200, 250, 350]),
        group_points(read_rows("failover-timeline"), "run {run}", "second", "max_ms"),
    )


if __name__ == "__main__":
    main()
