"""Draws the slowest reader against the size of the crowd."""

from dataclasses import dataclass
from pathlib import Path
from statistics import median

import matplotlib
from matplotlib.figure import Figure
from matplotlib.ticker import NullLocator

LINES = {
    "rclone": ("rclone mount", "#999999"),
    "varnish": ("One Varnish cache box", "#0072b2"),
    "libtorrent": ("libtorrent (out of order, no mount)", "#009e73"),
    "rushes": ("Rushes", "#d55e00"),
}


@dataclass(frozen=True)
class Run:
    system: str
    readers: int
    slowest_seconds: float
    slowest_over_floor: float
    uplink_over_size: float


def draw(runs: list[Run], title: str, path: Path) -> None:
    """A line through each system's medians, and a dot for every run."""
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for system, (label, colour) in LINES.items():
        points = [(run.readers, run.slowest_over_floor) for run in runs if run.system == system]
        if not points:
            continue
        crowds = sorted({readers for readers, _ in points})
        medians = [median(y for x, y in points if x == readers) for readers in crowds]
        axes.plot(crowds, medians, color=colour, label=label, linewidth=2)
        axes.scatter([x for x, _ in points], [y for _, y in points], color=colour, s=14)
        end = (crowds[-1], medians[-1])
        axes.annotate(f"{end[1]:.3g}", end, (6, -3), textcoords="offset points", color=colour)
    axes.axhline(1, color="black", linewidth=0.8, linestyle=":", label="One plain TCP stream")
    axes.set(title=title, xlabel="Readers", ylabel="Slowest reader's time, over one stream's")
    axes.set_yscale("log")
    ticks = [1, 2, 5, 10, 20, 50, 100]
    axes.set_yticks(ticks, [f"{tick}×" for tick in ticks])
    axes.yaxis.set_minor_locator(NullLocator())
    axes.set_xticks(sorted({run.readers for run in runs}))
    axes.spines[["top", "right"]].set_visible(False)
    figure.legend(loc="outside lower center", ncols=3, frameon=False)
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "rushes"}):
        figure.savefig(path, metadata={"Date": None})
