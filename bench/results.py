"""The kept results: one line for each run ever made, failed ones too. Lines are only added."""

import csv
import io

from tests.lab import system

PATH = system.REPOSITORY / "docs/reports/bench.csv"
FIGURES = (
    "stall_s.mean stall_s.max outage_s.mean calm_stall_s.mean split_s.mean job_s time_over_bound"
    " blackout_ms.p50 blackout_ms.p99 fault_wait_us.p50 fault_wait_us.p99 resume_s.max"
    " unblock_s.max reconcile_bytes.max moves_per_guest false_pauses wire_gib agent_cpu_s_per_gib"
    " agent_rss_mib stall_s.p99 pauses cross_traffic_share cross_flow_mbit"
    " lost_work_s.mean huge_mapped_percent.mean"
).split()
HIGHER_IS_BETTER = (
    "cross_traffic_share",
    "cross_flow_mbit",
    "huge_mapped_percent.mean",
    "data_gbit",
)
# These come last, as most lines have none of them.
_LATER_FIGURES = ("client_wait_ms.p50", "client_wait_ms.max", "longest_block_s")
_LATER_FIGURES += ("agent_mib_per_migration", "lost_time_s.mean", "any_vcpu_stall_s.mean")
_LATER_FIGURES += ("peak_split", "reserve_cpu_s_per_gib", "data_gbit", "moving_cpu_s_per_gib")
_LATER_FIGURES += ("page_faults", "wire_over_data")
COLUMNS = ("date", "cpu", "commit", "case", "system", "seed", "alone", *FIGURES, "violations")
COLUMNS += _LATER_FIGURES


def append(path, run):
    """Returns the line."""
    figures = [name for name in (*FIGURES, *_LATER_FIGURES) if _has(run, name)]
    rounded = {name: f"{float(f'{run[name]:.4g}'):g}" for name in figures}
    line = io.StringIO()
    csv.DictWriter(line, COLUMNS, extrasaction="ignore", lineterminator="\n").writerow(
        run | rounded
    )
    with open(path, "a") as file:
        file.write(("" if file.tell() else ",".join(COLUMNS) + "\n") + line.getvalue())
    return line.getvalue()


def worst(figure, values):
    return (min if figure in HIGHER_IS_BETTER else max)(values, default=None)


def _has(run, figure):
    return run.get(figure) not in (None, "")


class Results:
    def __init__(self, path):
        with open(path) as file:
            self.runs = list(csv.DictReader(file))

    def newest(self, case, system):
        """Its runs on the commit and machine that measured it last."""
        runs = [run for run in self.runs if (run["case"], run["system"]) == (case, system)]
        return [run for run in runs if all(run[k] == runs[-1][k] for k in ("commit", "cpu"))]

    def values(self, case, system, figure):
        return [float(run[figure]) for run in self.newest(case, system) if _has(run, figure)]
