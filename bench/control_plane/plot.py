"""Draws results/cost.svg from the reports beside it."""

import json
import statistics
from pathlib import Path

import matplotlib.pyplot as plt

RESULTS = Path(__file__).resolve().parent / "results"
# Title, place in a report, and target.
PANELS = [
    ("Migrations finished a second", ("busy", "finished_per_s"), None),
    ("Controllers' cores, busy", ("busy", "controller_cores"), None),
    ("Controllers' cores, idle", ("idle", "controller_cores"), None),
    ("Largest controller, MiB", ("controller_peak_mib",), 1024),
    ("API reads at p99, ms", ("busy", "reads", "p99_ms"), 100),
    ("Killed leader replaced, s", ("failover", "seconds"), 5),
]
SERIES = [
    ("cells of 500 hosts", "o-", lambda fleet: fleet["hosts"] == 500 * fleet["cells"]),
    ("all in one cell", "s--", lambda fleet: fleet["cells"] == 1),
]


def figure_in(report, place):
    """None if the run did not get that far."""
    for key in place:
        report = report and report.get(key)
    return report


def is_plotted(path):
    return path.stem.startswith(("hosts-", "cell-", "target-"))


def draw(axes, reports, place, style, label):
    """Every run is a dot, and the line joins the medians."""
    figures = {}
    for report in reports:
        if (figure := figure_in(report, place)) is not None:
            figures.setdefault(report["fleet"]["hosts"], []).append(figure)
    medians = [statistics.median(runs) for runs in figures.values()]
    [line] = axes.plot(list(figures), medians, style, label=label)
    for hosts, runs in figures.items():
        axes.plot([hosts] * len(runs), runs, ".", color=line.get_color())


def main():
    reports = [json.loads(path.read_text()) for path in RESULTS.glob("*.json") if is_plotted(path)]
    reports.sort(key=lambda report: report["fleet"]["hosts"])

    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ferry", "font.size": 9})
    figure, panels = plt.subplots(2, 3, figsize=(11, 6), layout="constrained")
    for axes, (title, place, target) in zip(panels.flat, PANELS):
        for label, style, belongs in SERIES:
            draw(axes, [each for each in reports if belongs(each["fleet"])], place, style, label)
        if target:
            axes.axhline(target, color="grey", linestyle=":", label="target at 6,000 hosts")
        axes.set(title=title, xlabel="hosts", xscale="log", ylim=(0, None))
        ticks = [500, 1500, 3000, 6000, 12000, 24000]
        axes.set_xticks(ticks, [f"{tick:,}" for tick in ticks])
        axes.minorticks_off()
        axes.spines[["top", "right"]].set_visible(False)
    figure.legend(*axes.get_legend_handles_labels(), loc="lower center", ncols=3, frameon=False)
    figure.get_layout_engine().set(rect=(0, 0.05, 1, 0.95))
    figure.savefig(RESULTS / "cost.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
