"""Rewrites the tables of docs/performance.md, which stand between `<!-- NAME -->` and `<!-- -->`."""

import re
import statistics

from bench import targets
from bench.cases import CASES, SYSTEMS
from bench.results import HIGHER_IS_BETTER, worst
from tests.lab import system

PATH = system.REPOSITORY / "docs/performance.md"
_SECTION = re.compile(r"^<!-- (\S+) -->\n.*?^<!-- -->$", re.M | re.S)


def write(results):
    sections = {name: _case(results, case) for name, case in CASES.items()} | {
        "postcopy-targets": _targets(results, targets.POSTCOPY),
        "hybrid-targets": _targets(results, targets.HYBRID),
        "outages": _outages(results),
        "failures": _failures(results),
    }
    fill(PATH, sections)


def fill(path, sections):
    filled = lambda match: f"<!-- {match[1]} -->\n{sections[match[1]]}\n<!-- -->"
    path.write_text(_SECTION.sub(filled, path.read_text()))


def number(value):
    if value is None:
        return ""
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def table(heads, rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in [heads, ["---"] * len(heads), *rows])


def _targets(results, chosen):
    def row(target):
        limit, origin = target.limit(results)
        runs = results.newest(target.case, target.system)
        return [
            target.case,
            f"`{target.figure}`, {target.over_runs}",
            number(target.reached(results)),
            number(worst(target.figure, target.values(results))),
            "at least " * (target.figure in HIGHER_IS_BETTER)
            + number(limit)
            + (f" ({origin})" if origin else ""),
            target.verdict(results),
            f"{len(runs)} at {runs[0]['commit']}" if runs else "",
        ]

    heads = [
        "scenario",
        "figure, over the runs",
        "reached",
        "worst run",
        "limit",
        "verdict",
        "runs",
    ]
    return table(heads, map(row, chosen))


def _case(results, case):
    def cell(name, figure):
        values = results.values(case.name, name, figure)
        if not values:
            return ""
        return f"{number(statistics.median(values))} ({number(worst(figure, values))})"

    runs = {name: results.newest(case.name, name) for name in case.systems.split()}
    names = [name for name in runs if runs[name]]
    if not names:
        return "Not measured yet."
    rows = [[f"`{f}`", *(cell(name, f) for name in names)] for f in case.figures.split()]
    held = (f"{sum(not r['violations'] for r in runs[n])} of {len(runs[n])}" for n in names)
    rows.append(["runs that held", *held])
    alone = ("yes" if all(r["alone"] == "1" for r in runs[n]) else "no" for n in names)
    rows.append(["alone on the machine", *alone])
    rows.append(["measured at", *(runs[name][0]["commit"] for name in names)])
    return table(["median (worst)", *(SYSTEMS[name][0] for name in names)], rows)


def _outages(results):
    def row(name):
        stall_s, outage_s = (
            statistics.mean(results.values("main-job", name, figure))
            for figure in ("stall_s.mean", "outage_s.mean")
        )
        return [SYSTEMS[name][0], *map(number, (stall_s, outage_s, stall_s - outage_s))]

    names = [n for n in CASES["main-job"].systems.split() if results.newest("main-job", n)]
    heads = ["mean over the seeds", "`stall_s.mean`", "split across an outage", "the rest"]
    return table(heads, map(row, names))


def _failures(results):
    keys = ("commit", "case", "system", "seed", "violations")
    failed = [[run[key] for key in keys] for run in results.runs if run["violations"]]
    count = f"{len(results.runs)} runs are kept, and {len(failed) or 'none'} failed."
    return count + (f"\n\n{table(keys, failed)}" if failed else "")
