"""Tables of the kept results. Those of docs/performance.md stand between `<!-- NAME -->` and
`<!-- -->`, and the rest are only printed."""

import re
import statistics

from bench import targets
from bench.cases import CASES, SYSTEMS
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
    "lost_time_s.mean": "lost time, s",
    "moving_cpu_s_per_gib": "CPU less reserving, s/GiB",
    "data_gbit": "rate, Gbit/s",
    "time_over_bound": "time over the link's bound",
    "wire_over_data": "sent, over the data",
    "page_faults": "waits for a page",
}
# The page's tables: for each, its figures and the (case, system) of each row.
_PAGE = {
    "main-job": (
        "stall_s.mean stall_s.p99 lost_work_s.mean blackout_ms.p50 job_s wire_gib"
        " agent_cpu_s_per_gib",
        [("main-job", name) for name in ("hybrid", "0.3-hybrid", "ferry", "0.3", "first")],
    ),
    "large": (
        "lost_time_s.mean blackout_ms.p50 page_faults job_s wire_over_data moving_cpu_s_per_gib",
        [
            (case, name)
            for case in ("big-guest", "big-guest-100g", "outrunner", "sparse-512gib")
            for name in ("hybrid", "0.3-hybrid", "ferry", "0.3")
        ],
    ),
    "fast-link": (
        "data_gbit moving_cpu_s_per_gib",
        [("idle-16gib-100g", name) for name in CASES["idle-16gib-100g"].systems.split()],
    ),
    "one-guest": (
        "split_s.mean fault_wait_us.p99 blackout_ms.p50 agent_cpu_s_per_gib",
        [("one-guest-10g", name) for name in ("hybrid", "ferry", "qemu-tls", "qemu")],
    ),
    "real-vm": (
        "client_wait_ms.p50 blackout_ms.p50",
        [("linux-one-guest", name) for name in CASES["linux-one-guest"].systems.split()],
    ),
    "recovery": ("resume_s.max", [("long-cut", "ferry"), ("long-cut", "qemu")]),
}


def write(results):
    fill(PATH, {name: _rows(results, *content) for name, content in _PAGE.items()})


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
            f"{_HEADS.get(target.figure, f'`{target.figure}`')}: {target.over_runs}",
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


def _cell(results, case, name, figure):
    """The median run, and in brackets the worst."""
    values = [round(value, 5) for value in results.values(case, name, figure)]
    if len(values) < 2:
        return "".join(map(number, values))
    return f"{number(statistics.median(values))} ({number(worst(figure, values))})"


def _case(results, case):
    runs = {name: results.newest(case.name, name) for name in case.systems.split()}
    names = [name for name in runs if runs[name]]
    if not names:
        return "Not measured yet."
    rows = [
        [f"`{figure}`", *(_cell(results, case.name, name, figure) for name in names)]
        for figure in case.figures.split()
    ]
    held = (f"{sum(not r['violations'] for r in runs[n])} of {len(runs[n])}" for n in names)
    rows.append(["runs that held", *held])
    alone = ("yes" if all(r["alone"] == "1" for r in runs[n]) else "no" for n in names)
    rows.append(["alone on the machine", *alone])
    rows.append(["measured at", *(runs[name][0]["commit"] for name in names)])
    return table(["median (worst)", *(SYSTEMS[name][0] for name in names)], rows)


def _rows(results, figures, rows):
    is_one_case = len({case for case, _ in rows}) == 1

    def row(case, name):
        runs = results.newest(case, name)
        return [
            ("" if is_one_case else f"{case}: ") + SYSTEMS[name][0],
            *(_cell(results, case, name, figure) for figure in figures.split()),
            f"{sum(not run['violations'] for run in runs)}/{len(runs)}",
            f"`{runs[0]['commit']}`",
        ]

    heads = ["", *(_HEADS[figure] for figure in figures.split()), "runs held", "measured at"]
    return table(heads, [row(*each) for each in rows if results.newest(*each)])
