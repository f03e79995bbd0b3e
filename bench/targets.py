"""The speed targets, and whether the kept results meet them."""

import math
import statistics
from dataclasses import dataclass

from bench.cases import CASES, SYSTEMS, WRITERS
from bench.results import HIGHER_IS_BETTER

_OVER_RUNS = {"median": statistics.median, "mean": statistics.mean, "worst": max, "best": min}


@dataclass(frozen=True)
class Times:
    """A limit that is a multiple of the same figure elsewhere. Of several systems, the lowest."""

    factor: float
    systems: str


@dataclass(frozen=True)
class Target:
    case: str
    figure: str
    over_runs: str
    bound: float | Times  # the most that it may be, or the least if higher is better
    system: str = "ferry"
    ceiling: float = math.inf  # for a figure that can also be too high

    def values(self, results):
        return results.values(self.case, self.system, self.figure)

    def reached(self, results):
        values = self.values(results)
        return _OVER_RUNS[self.over_runs](values) if values else None

    def limit(self, results):
        """(the number, or None if its yardstick was not measured; where it comes from)."""
        times = self.bound
        if not isinstance(times, Times):
            return times, f"and at most {self.ceiling:g}" if self.ceiling < math.inf else ""
        yardsticks = [
            (_OVER_RUNS[self.over_runs](values), name)
            for name in times.systems.split()
            if (values := results.values(self.case, name, self.figure))
        ]
        if not yardsticks:
            return None, ""
        lowest, name = min(yardsticks)
        words = f"{times.factor:.3g} × " * (times.factor != 1) + SYSTEMS[name][0]
        return times.factor * lowest, words

    def verdict(self, results):
        reached, (limit, _) = self.reached(results), self.limit(results)
        if any(run["violations"] for run in results.newest(self.case, self.system)):
            return "**a run failed**"
        if reached is None or limit is None:
            return "not measured"
        met = reached >= limit if self.figure in HIGHER_IS_BETTER else reached <= limit
        return "met" if met and reached <= self.ceiling else "**missed**"


_LARGE_GUESTS = ("big-guest", "big-guest-100g")

TARGETS = [
    Target("main-job", "lost_time_s.mean", "median", Times(0.25, "0.3-hybrid"), "hybrid"),
    Target("main-job", "moving_cpu_s_per_gib", "median", Times(0.5, "0.3-hybrid"), "hybrid"),
    Target("main-job", "stall_s.mean", "mean", Times(1, "0.3")),
    *(
        Target(case, figure, "median", bound, "hybrid")
        for case in _LARGE_GUESTS
        for figure, bound in (
            ("lost_time_s.mean", Times(0.1, "0.3-hybrid")),
            ("blackout_ms.p50", 20),
            ("page_faults", 0),
        )
    ),
    Target("big-guest", "time_over_bound", "median", 1.3, "hybrid"),
    Target("big-guest-100g", "job_s", "median", Times(0.4, "0.3-hybrid"), "hybrid"),
    Target("big-guest-100g", "stall_s.mean", "median", Times(0.4, "0.3")),
    Target("big-guest-100g", "fault_wait_us.p99", "median", 1000),
    Target("outrunner", "lost_time_s.mean", "median", Times(0.5, "0.3-hybrid"), "hybrid"),
    Target("outrunner", "wire_over_data", "worst", 2, "hybrid"),
    Target("sparse-512gib", "blackout_ms.p50", "median", 50, "hybrid"),
    Target("idle-16gib-100g", "data_gbit", "median", Times(0.85, "iperf3-8"), "hybrid"),
    Target("idle-16gib-100g", "moving_cpu_s_per_gib", "median", Times(1, "qemu10"), "hybrid"),
    Target("main-job", "job_s", "mean", Times(1.05, "ferry"), "hybrid"),
    Target("main-job", "any_vcpu_stall_s.mean", "mean", Times(1, "0.3")),
    Target("main-job-fallback", "stall_s.mean", "mean", Times(1, "0.3")),
    Target("main-job-fallback", "any_vcpu_stall_s.mean", "mean", Times(1, "0.3")),
    Target("main-job-fallback", "resume_s.max", "worst", 0.5),
    *(
        Target(f"writer-{name}", "lost_time_s.mean", "median", most_s, "hybrid")
        for name, most_s in WRITERS.items()
    ),
    Target("crowded-uplink", "lost_time_s.mean", "mean", 0.1, "hybrid"),
    *(
        Target(case, "cross_traffic_share", "median", 0.6, ceiling=2)
        for case in CASES
        if case.startswith("busy-")
    ),
]
