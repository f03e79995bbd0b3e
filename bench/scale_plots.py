"""Draws docs/reports/scale/machines.svg from the report on the whole load, which is beside it."""

import json
from pathlib import Path

import matplotlib
from matplotlib.figure import Figure

FOLDER = Path(__file__).resolve().parent.parent / "docs/reports/scale"


def main() -> None:
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "ferry", "font.size": 9})
    pairs = json.loads((FOLDER / "real-size-160.json").read_text())["pairs"]
    stolen_cores = [sum(pair["stolen_s"]) / pair["until_s"] for pair in pairs]
    plot = Figure(figsize=(9, 3.2), layout="constrained")
    rates, times = plot.subplots(1, 2)
    rates.plot(stolen_cores, [pair["ferry_mbit"] for pair in pairs], ".", label="Ferry")
    rates.plot(stolen_cores, [pair["plain_tcp_mbit"] for pair in pairs], "+", label="plain TCP")
    rates.legend(frameon=False, loc="lower left")
    times.plot(stolen_cores, [pair["until_s"] for pair in pairs], ".")
    for axes, title in ((rates, "Each pair's rate, Mbit/s"), (times, "Its last move ended, s")):
        axes.set(title=title, xlabel="cores stolen from the pair, of 16", ylim=(0, None))
        axes.spines[["top", "right"]].set_visible(False)
    plot.savefig(FOLDER / "machines.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
