"""The plots of docs/performance.md: a bar for each system's median, and a dot for each run."""

import statistics

import matplotlib
from matplotlib.figure import Figure

from bench import document, results
from bench.cases import CASES, SYSTEMS

_COLOURS = {"ferry": "#2a6fb0", "hybrid": "#e08a2e", "0.3": "#9dbbd8", "0.3-hybrid": "#f0c597"}
_OTHERS = "#c4c4c4"

# For each file, its panels: (case, figure, title).
_PLOTS = {
    "main-job": [
        ("main-job", "stall_s.mean", "Stall for each guest, s"),
        ("main-job", "lost_work_s.mean", "Lost work for each guest, s"),
        ("main-job", "split_s.mean", "Split across two hosts, s"),
        ("main-job", "job_s", "The whole job, s"),
    ],
    "one-guest": [
        ("one-guest-10g", "split_s.mean", "10 Gbit/s: split for 1 GiB, s"),
        ("one-guest-10g", "fault_wait_us.p99", "10 Gbit/s: fault wait p99, µs"),
    ],
}


def write(kept):
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ferry", "font.size": 9})
    for name, panels in _PLOTS.items():
        rows = len(panels) // 2
        plot = Figure(figsize=(10, 2.4 * rows), layout="constrained")
        for axes, panel in zip(plot.subplots(rows, 2).flat, panels):
            _draw(axes, kept, *panel)
        plot.savefig(results.PATH.with_name(f"{name}.svg"), metadata={"Date": None})


def _draw(axes, kept, case, figure, title):
    measured = {n: v for n in CASES[case].systems.split() if (v := kept.values(case, n, figure))}
    for row, (name, values) in enumerate(measured.items()):
        median = statistics.median(values)
        axes.barh(row, median, height=0.65, color=_COLOURS.get(name, _OTHERS))
        axes.plot(values, [row] * len(values), "k.", markersize=3)
        label, end = document.number(median), (max(values), row)
        axes.annotate(label, end, (6, 0), textcoords="offset points", va="center")
    axes.set_yticks(range(len(measured)), [SYSTEMS[name][0] for name in measured])
    axes.set_title(title, loc="left", fontweight="bold")
    axes.margins(x=0.15)
    axes.locator_params(axis="x", nbins=5)
    axes.invert_yaxis()
    axes.spines[["top", "right"]].set_visible(False)
