"""Runs `ferry plan` for the tables of docs/guides/planning.md (`lab`) and docs/scale.md (`weekend`)."""

import argparse
import json
import math
import statistics
import subprocess
import time

from bench import document, results
from bench.document import number
from tests.lab import system
from tests.lab.plan import Plan

DOCS = system.REPOSITORY / "docs"
SILENCE_LIMIT_S = 1.5

JOB_KEYS = ("mode", "patch_s", "max_in_flight", "canary_hosts", "soak_s")
LAB_CASES = [
    ("main-job", "ferry"),
    ("main-job", "hybrid"),
    ("drain-rack", "ferry"),
    ("one-guest-8gib", "ferry"),
    ("long-cut", "ferry"),
]
LAB_FIGURES = "job_s moves_per_guest split_s.mean stall_s.mean calm_stall_s.mean".split()

BUSY = {"accesses_per_s": 32000, "rewritten_mib_per_s": 320}
FULL = {"sketch": {"host_memory_mib": 1664 * 1024, "empty_percent": 0}}
WEEKENDS = {
    "as it is": {},
    "pure post-copy": {"mode": "postcopy"},
    "guests ten times as busy": BUSY,
    "the same, in pure post-copy": BUSY | {"mode": "postcopy"},
    "no window, so 5% down": {"window_hours": 0},
    "no ceiling on hosts down": {"max_hosts_down": 6000},
    "hosts of 1.625 TiB (96% full), none empty": FULL,
}


def predict(inventory):
    command = [system.program("ferry"), "plan", "/dev/stdin", "-o", "json"]
    done = subprocess.run(command, input=json.dumps(inventory), stdout=subprocess.PIPE, text=True)
    return json.loads(done.stdout)


def _aimed(fault):
    """A forecast knows only cuts, so an agent's crash is one, and a hang is one until noticed."""
    if fault.target == "leader":
        return []
    aimed = {"progress_percent": fault.when.progress_percent, "for_s": fault.for_s}
    if fault.when.until_s:
        count = round(fault.when.until_s / fault.when.mean_gap_s)
        shares = [100 * (i + 0.5) / count for i in range(count)]
        return [{"progress_percent": share, "for_s": SILENCE_LIMIT_S} for share in shares]
    if fault.do == "flap":
        cuts = math.ceil(fault.for_s / (fault.down_s + fault.up_s))
        start = fault.when.progress_percent
        return [{"progress_percent": start + 3 * i, "for_s": fault.down_s} for i in range(cuts)]
    if fault.do == "hang":
        return [aimed | {"for_s": SILENCE_LIMIT_S}]
    return [aimed | {"whole_rack": fault.do == "switch_reboot"}]


def inventory_of(plan):
    """A scenario's fleet, job and faults. Of the figures, only the guests' pace and writes are set."""
    fleet, job = plan.scenario.fleet, plan.scenario.job
    paces = [guest.group.workload.accesses_per_s or 1e6 for guest in plan.to_move.values()]
    listed = ("id", "host", "memory_mib", "priority", "anti_affinity")
    return {
        "hosts": [
            {"id": name, "rack": place.rack, "memory_mib": fleet.host_memory_mib}
            for name, place in plan.topology.hosts.items()
        ],
        "vms": [{key: guest.request.get(key) for key in listed} for guest in plan.guests.values()],
        "evacuate": plan.job_hosts if job.kind == "evacuate" else [],
        "host_link_mbit": fleet.host_link_mbit,
        "rack_uplink_mbit": fleet.rack_uplink_mbit,
        "aimed_faults": [aimed for fault in plan.scenario.faults for aimed in _aimed(fault)],
        "accesses_per_s": statistics.mean(paces),
        "rewritten_mib_per_s": 9,  # fitted to the main job, whose guests write little
        "runs": 20,
        "max_hosts_down": job.max_hosts_down or len(plan.topology.hosts),
    } | {key: getattr(job, key) for key in JOB_KEYS}


def compare_with_lab():
    kept = results.Results(results.PATH)
    rows = []
    for case, name in LAB_CASES:
        mode = "hybrid" if name == "hybrid" else "postcopy"
        plan = Plan.load(system.REPOSITORY / f"scenarios/{case}.json", mode=mode)
        forecast = predict(inventory_of(plan))
        forecast["job_s"] = {"mean": forecast["hours"]["mean"] * 3600}
        cells = [
            f"{number(forecast[figure.removesuffix('.mean')]['mean'])} / "
            + number(statistics.mean(kept.values(case, name, figure)))
            for figure in LAB_FIGURES
        ]
        rows.append([f"{case}, {mode}", *cells, kept.newest(case, name)[0]["commit"]])
    heads = ["forecast / measured", *(f"`{figure}`" for figure in LAB_FIGURES), "measured at"]
    document.fill(DOCS / "guides/planning.md", {"against-the-lab": document.table(heads, rows)})


def _weekend_row(name, run):
    forecast = run["forecast"]
    return [
        name,
        f"{forecast['hours']['mean']:.1f}",
        f"{forecast['moves_per_guest']['mean']:.2f}",
        ", ".join(number(forecast["stall_s"][part]) for part in ("mean", "p99", "max")),
        number(forecast["split_guest_hours"]),
        *(f"{forecast[key]:,}" for key in ("peak_in_flight", "peak_hosts_down")),
        str(forecast["most_frozen_by_one"]),
        run["commit"],
    ]


def roll_weekends():
    usual = json.loads((system.REPOSITORY / "deploy/inventories/weekend.json").read_text())
    commit = system.run("git", "-C", system.REPOSITORY, "describe", "--always", "--exclude=*")
    path = DOCS / "reports/scale/weekend.json"
    runs = {}
    for name, change in WEEKENDS.items():
        began = time.monotonic()
        forecast = predict(usual | change | {"sketch": usual["sketch"] | change.get("sketch", {})})
        took_s = round(time.monotonic() - began, 1)
        runs[name] = {
            "commit": commit.strip(),
            "change": change,
            "took_s": took_s,
            "forecast": forecast,
        }
        print(f"{name}: {took_s} s", flush=True)
    path.write_text(json.dumps(runs, indent=1) + "\n")
    heads = ["", "hours", "moves a guest", "stall s: mean, p99, worst", "guest-hours split"]
    heads += ["peak in flight", "peak hosts down", "most frozen by one switch", "at"]
    rows = [_weekend_row(name, run) for name, run in runs.items()]
    document.fill(DOCS / "scale.md", {"weekend": document.table(heads, rows)})


if __name__ == "__main__":
    tables = {"lab": compare_with_lab, "weekend": roll_weekends}
    parser = argparse.ArgumentParser(prog="bench.forecasts", description=__doc__)
    parser.add_argument("table", choices=tables)
    tables[parser.parse_args().table]()
