#!/usr/bin/env python3
"""Draws table.py's lines as an SVG: time against nodes, tasks or shards.

    table.py wide --runs 3 | plot.py tasks "One parent" > docs/wide.svg
    table.py nodes | plot.py nodes "The release build" > docs/nodes.svg

Each run is a dot, and a line joins the medians. A build also shows its free farm.
"""

import collections
import json
import math
import statistics
import sys
from html import escape

WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 640, 360, 60, 150, 40, 50
COLOURS = ("#c2410c", "#64748b", "#0369a1", "#15803d", "#7e22ce")
AXES = {
    "nodes": lambda run: int(run["cluster"].split("x")[0]),
    "tasks": lambda run: run["tasks"],
    "shards": lambda run: run["shards"],
}


def read_series(lines, axis):
    """For each name and each place on the axis, the seconds that its runs took."""
    series = collections.defaultdict(lambda: collections.defaultdict(list))
    for run in (json.loads(line) for line in lines if line.startswith("{")):
        name = run["run"].rstrip("-0123456789")
        name = f"{name} on Ray" if run.get("system") == "ray" else name
        series[name][AXES[axis](run)].append(run["latency_ms"] / 1e3)
        if run.get("ratio"):
            series["free farm"][AXES[axis](run)].append(run["latency_ms"] / 1e3 / run["ratio"])
    return series


def ticks(most):
    """Round numbers from zero until `most` is covered."""
    power = 10 ** math.floor(math.log10(most / 5))
    step = next(power * it for it in (1, 2, 5, 10) if most / (power * it) <= 6)
    return [step * count for count in range(math.ceil(most / step - 0.01) + 1)]


def text(x, y, words, anchor="middle", colour="#111"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def draw(series, axis, title):
    across = ticks(max(max(points) for points in series.values()))
    up = ticks(max(max(runs) for points in series.values() for runs in points.values()))
    x = lambda value: round(LEFT + value / across[-1] * (WIDTH - LEFT - RIGHT), 1)
    y = lambda value: round(HEIGHT - BOTTOM - value / up[-1] * (HEIGHT - TOP - BOTTOM), 1)
    yield f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}"'
    yield ' font-family="sans-serif" font-size="13"><rect width="100%" height="100%" fill="#fff"/>'
    yield text(LEFT, TOP / 2, escape(title), "start")
    yield text(x(across[-1] / 2), HEIGHT - 10, axis)
    for value in across:
        yield text(x(value), y(0) + 18, f"{value:,g}")
    for value in up:
        yield f'<path d="M{LEFT} {y(value)}H{x(across[-1])}" stroke="#ddd"/>'
        yield text(LEFT - 8, y(value) + 4, f"{value:,g}", "end")
    for index, (name, points) in enumerate(series.items()):
        colour = COLOURS[index % len(COLOURS)]
        line = " ".join(f"{x(at)},{y(statistics.median(points[at]))}" for at in sorted(points))
        yield f'<polyline points="{line}" fill="none" stroke="{colour}" stroke-width="2"/>'
        for at, runs in points.items():
            yield from (f'<circle cx="{x(at)}" cy="{y(it)}" r="3" fill="{colour}"/>' for it in runs)
        yield text(WIDTH - RIGHT + 16, TOP + 18 * (index + 1), escape(name), "start", colour)
    yield "</svg>"


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in AXES:
        sys.exit(__doc__)
    axis, title = sys.argv[1:]
    print(*draw(read_series(sys.stdin, axis), axis, f"{title}: seconds against {axis}"), sep="\n")
