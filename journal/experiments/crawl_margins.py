"""Says how far each kept run of the lab was from being judged to crawl.

    python3 -m journal.experiments.crawl_margins RECORDS...

A move's margin is its rate in the 10 s after a fault, over what the lab demands. A move that ends
sooner is measured up to its end. Its climb is the time to its first second at five times that
demand, which is half of its equal share.
"""

import math
import statistics
import sys
from collections.abc import Iterator
from pathlib import Path

from tests.lab.check import crawl
from tests.lab.check.history import History
from tests.lab.check.recovery import RESUME_LIMIT_S, Recovery, overlap_s
from tests.lab.records import Records


def margins(history: History, recovery: Recovery) -> Iterator[tuple[float, float, str, str, float]]:
    """For each fault: the margin, the climb, the guest, its source, and when the fault ended."""
    move = recovery.migration
    landed = history.flight(move)[1]
    counts = sorted(
        (line["time"], line["pages_installed"])
        for line in move.of("progress", "flowing")
        if "pages_installed" in line
    )

    def pages(time: float) -> float:
        for (t0, p0), (t1, p1) in zip(counts, counts[1:]):
            if t0 <= time < t1:
                return p0 + (p1 - p0) * (time - t0) / (t1 - t0)
        return counts[-1][1] if time >= counts[-1][0] else 0

    def mbit(began: float, ended: float) -> float:
        return (pages(ended) - pages(began)) * crawl._PAGE_BITS / 1e6 / (ended - began)

    for _, healed in sorted(recovery.disturbed) if counts else []:
        began = max(healed, move.in_flight_from, history.bulk_held_until)
        ended = min(began + RESUME_LIMIT_S, landed, counts[-1][0])
        if ended < began + 1 or overlap_s(began, ended, recovery.disturbed):
            continue
        due = crawl._SHARE * crawl._fair_mbit(history, move, began, ended)
        starts = (began + step / 4 for step in range(int(4 * (min(landed, history.end) - began))))
        climb = next((at + 1 - began for at in starts if mbit(at, at + 1) > 5 * due), math.inf)
        yield mbit(began, ended) / due, min(climb, landed - began), move.vm, move.pair[0], began


for folder in sys.argv[1:]:
    run = History(Records(Path(folder)))
    found = sorted(one for move in run.migrations for one in margins(run, Recovery(run, move)))
    if not found:
        print(f"{folder}: no move had a second left after a fault")
        continue
    ratios, climbs = [one[0] for one in found], [one[1] for one in found]
    print(
        f"{folder}: {len(found)} moves; margin {ratios[0]:.1f}, median {statistics.median(ratios):.1f};"
        f" climb {max(climbs):.1f} s, median {statistics.median(climbs):.1f};"
        f" the worst is {found[0][2]} from {found[0][3]}, at {found[0][4]:.2f}"
    )
