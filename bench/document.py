"""Tables of the kept results. Those of docs/performance.md stand between `<!-- NAME -->` and
`<!-- -->`, and the rest are only printed."""

import re
import statistics

from bench import targets
from bench.cases import CASES, PREVIOUS, SYSTEMS
from bench.results import HIGHER_IS_BETTER, worst
from tests.lab import system

PATH = system.REPOSITORY / "docs/performance.md"
_SECTION = re.compile(r"^<!-- (\S+) -->\n.*?^<!-- -->$", re.M | re.S)
_HEADS = {
    "stall_s.mean": "stall, s",
    "stall_s.p99": "its p99",
    "lost_work_s.mean": "lost work, s",
    "split_s.mean": "split, s",
    "job_s": "job, s",
    "wire_gib": "sent, GiB",
    "agent_cpu_s_per_gib": "CPU, s/GiB",
    "fault_wait_us.p99": "fault p99, µs",
    "blackout_ms.p50": "blackout, ms",
    "client_wait_ms.p50": "client's wait, ms",
    "resume_s.max": "slowest resume, s",
}
# The page's tables: for each, its figures and the (case, system) of each row.
_PAGE = {
    "main-job": (
        "stall_s.mean stall_s.p99 lost_work_s.mean split_s.mean job_s wire_gib agent_cpu_s_per_gib",
        [("main-job", name) for name in ("hybrid", "ferry", *PREVIOUS)],
    ),
    "harder": (
        "stall_s.mean lost_work_s.mean job_s",
        [
            ("main-job-at-splits", "hybrid"),
            ("main-job-fallback", "ferry"),
            ("crowded-uplink", "hybrid"),
            ("busy-destination", "ferry"),
            ("big-guest", "hybrid"),
        ],
    ),
    "one-guest": (
        "split_s.mean fault_wait_us.p99 blackout_ms.p50 agent_cpu_s_per_gib",
        [("one-guest-10g", name) for name in ("hybrid", "ferry", "qemu-tls", "qemu")],
    ),
    "real-vm": (
        "client_wait_ms.p50 blackout_ms.p50",
        [("linux-one-guest", name) for name in CASES["linux-one-guest"].systems.split()],
    ),
    "recovery": (
        "resume_s.max",
        [
            ("long-cut", "qemu"),
            *((case, "ferry") for case in ("long-cut", "one-hang", "storm-300")),
        ],
    ),
}


def write(results):
    sections = {name: _rows(results, *content) for name, content in _PAGE.items()}
    shown = [run for _, rows in _PAGE.values() for row in rows for run in results.newest(*row)]
    commits = ", ".join(sorted({f"`{run['commit']}`" for run in shown}))
    fill(PATH, sections | {"commits": f"The runs below were made at {commits}."})


def in_full(results, cases):
    """Every figure of these cases, and their targets."""
    chosen = [target for target in targets.TARGETS if target.case in cases]
    tables = [f"{name}\n{_case(results, CASES[name])}" for name in cases]
    return "\n\n".join([*tables, _targets(results, chosen)])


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
            f"{target.case}, {SYSTEMS[target.system][0]}",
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


def _rows(results, figures, rows):
    """Means, since a few guests that an outage catches make most of a run's stall."""
    is_one_case = len({case for case, _ in rows}) == 1

    def row(case, name):
        runs = results.newest(case, name)
        values = [results.values(case, name, figure) for figure in figures.split()]
        return [
            ("" if is_one_case else f"{case}: ") + SYSTEMS[name][0],
            *(number(statistics.mean(each)) if each else "" for each in values),
            f"{sum(not run['violations'] for run in runs)}/{len(runs)}",
        ]

    heads = ["", *(_HEADS[figure] for figure in figures.split()), "runs held"]
    return table(heads, [row(*each) for each in rows if results.newest(*each)])
