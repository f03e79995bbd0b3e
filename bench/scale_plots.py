"""Draws docs/reports/scale/machines.svg from the figures beside it."""

import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

FOLDER = Path(__file__).resolve().parent.parent / "docs/reports/scale"


def _throughput(axes):
    counts = [4, 8, 16, 32]
    for label, name in (
        ("no cap, bca51cd", "throughput-{}-earlier"),
        ("no cap, 7466232", "throughput-{}"),
        ("600 Mbit/s each, 7466232", "capped-{}"),
    ):
        reports = [json.loads((FOLDER / f"{name.format(n)}.json").read_text()) for n in counts]
        rates = [report["page_bytes"] * 8e-9 / report["job_s"] for report in reports]
        axes.plot(counts, rates, "o-", label=label)
    axes.plot(counts, [0.3 * count for count in counts], "k:", label="what that cap allows")
    axes.set(title="Evacuation, Gbit/s", xlabel="machines", xticks=counts, ylim=(0, None))


def _pairs(axes, pairs):
    for label, seconds in pairs["seconds_for_12_gib"].items():
        rates = sorted(12 * 2**33 / 1e9 / each for each in seconds)
        axes.plot(range(1, len(rates) + 1), rates, ".-", label=label)
    for label, rates in pairs["plain_tcp_gbit_s"].items():
        axes.plot(range(1, len(rates) + 1), sorted(rates), ":", label=f"plain TCP, {label}")
    axes.set(title="Each pair of 32 machines, Gbit/s", xlabel="slowest first", ylim=(0, None))


def _population(axes, counts):
    for label in ("in flight", "hosts unreachable"):
        axes.plot(counts["seconds"], counts[label], label=label)
    axes.set(title="The full population, as the API told it", xlabel="seconds")


def main():
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ferry", "font.size": 9})
    series = json.loads((FOLDER / "series.json").read_text())
    plot = Figure(figsize=(11, 3.2), layout="constrained")
    panels = plot.subplots(1, 3)
    _throughput(panels[0])
    _pairs(panels[1], series["pairs"])
    _population(panels[2], series["population"])
    for axes in panels:
        axes.legend(frameon=False)
        axes.spines[["top", "right"]].set_visible(False)
    plot.savefig(FOLDER / "machines.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
