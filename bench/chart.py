#!/usr/bin/env python3
"""Draws docs/speed.svg from the first table of docs/performance.md.

chart.py           Writes the chart.
chart.py --check   Fails if the chart is not that of the table.
"""

import re
import sys
from dataclasses import dataclass
from html import escape
from pathlib import Path

DOCS = Path(__file__).resolve().parents[1] / "docs"
PANELS_ACROSS = 3
PANEL_WIDTH, LABEL_WIDTH, BAR_WIDTH = 290, 92, 130
MARGIN, TITLE_HEIGHT, ROW_HEIGHT = 12, 44, 19
# The first column is this release. Any other that is not named here is an earlier version.
PRESENT, EARLIER = "#0969da", "#9ec5f5"
COLOURS = {"etcd": "#d4762c", "Valkey": "#d4762c", "Floor": "#afb8c1"}


@dataclass(frozen=True)
class Bar:
    name: str
    value: int
    colour: str


@dataclass(frozen=True)
class Load:
    name: str
    bars: list[Bar]


def read_loads(page: str) -> list[Load]:
    """A cell is empty, or begins with the number to draw."""
    table = re.search(r"(?m)(^\|.*\n)+", page)
    if table is None:
        sys.exit("the page has no table")
    header, _, *rows = (
        [cell.strip(" `") for cell in line.split("|")[1:-1]]
        for line in table[0].splitlines()
    )
    stores = header[1:]
    colours = {stores[0]: PRESENT} | COLOURS
    loads = []
    for name, *cells in rows:
        bars = [
            Bar(
                store,
                int(cell.split()[0].replace(",", "")),
                colours.get(store, EARLIER),
            )
            for store, cell in zip(stores, cells, strict=True)
            if cell
        ]
        loads.append(Load(name, bars))
    return loads


def text(x: float, y: float, words: str, style: str = "") -> str:
    style = f' class="{style}"' if style else ""
    return f'<text x="{x:.0f}" y="{y:.0f}"{style}>{escape(words)}</text>'


def draw_panel(load: Load, left: int, top: int) -> str:
    largest = max(bar.value for bar in load.bars)
    start = left + LABEL_WIDTH
    parts = [text(left, top + 14, load.name, "title")]
    for row, bar in enumerate(load.bars, start=1):
        y, width = top + 3 + row * ROW_HEIGHT, BAR_WIDTH * bar.value / largest
        parts += [
            text(start - 6, y + 11, bar.name, "name"),
            f'<path d="M{start},{y + 7}h{width:.1f}" stroke="{bar.colour}"/>',
            text(start + width + 5, y + 11, f"{bar.value:,}"),
        ]
    return "".join(parts)


def draw(loads: list[Load]) -> str:
    panels, top = [], TITLE_HEIGHT
    for first in range(0, len(loads), PANELS_ACROSS):
        across = loads[first : first + PANELS_ACROSS]
        panels += [
            draw_panel(it, MARGIN + n * PANEL_WIDTH, top) for n, it in enumerate(across)
        ]
        top += (max(len(load.bars) for load in across) + 2) * ROW_HEIGHT
    width = 2 * MARGIN + PANELS_ACROSS * PANEL_WIDTH
    title = "Operations a CPU-second over all processes. Longer is better, and each load has its own scale."
    lines = [
        f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {top}">',
        "<style>text{font-family:sans-serif;font-size:13px;fill:#1f2328}path{stroke-width:14}",
        ".title{font-weight:bold}.name{text-anchor:end}</style>",
        # Its own background keeps it legible on a dark page.
        f'<rect width="{width}" height="{top}" rx="8" fill="#fff"/>',
        text(MARGIN, 24, title),
        *panels,
        "</svg>\n",
    ]
    return "\n".join(lines)


def main() -> None:
    path = DOCS / "speed.svg"
    chart = draw(read_loads((DOCS / "performance.md").read_text()))
    match sys.argv[1:]:
        case []:
            path.write_text(chart)
        case ["--check"]:
            if path.read_text() != chart:
                sys.exit("docs/speed.svg is out of date: run bench/chart.py")
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
