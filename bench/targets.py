"""The speed targets, and whether the kept results meet them."""

import statistics
from dataclasses import dataclass

from bench.cases import SYSTEMS
from bench.results import HIGHER_IS_BETTER

_OVER_RUNS = {"median": statistics.median, "mean": statistics.mean, "worst": max, "best": min}
_TEN_G, _UNCAPPED = "one-guest-10g", "one-guest-uncapped"
_LINUX = "linux-one-guest"
_PLAIN_QEMU = "qemu qemu-single"


@dataclass(frozen=True)
class Times:
    """A limit that is a multiple of the same figure elsewhere. Of several systems, the lowest."""

    factor: float
    systems: str
    over_runs: str | None = None  # by default, as for the target
    case: str | None = None


@dataclass(frozen=True)
class Target:
    case: str
    figure: str
    over_runs: str
    bound: float | Times  # the most that it may be, or the least if higher is better
    system: str = "ferry"

    def values(self, results):
        return results.values(self.case, self.system, self.figure)

    def reached(self, results):
        values = self.values(results)
        return _OVER_RUNS[self.over_runs](values) if values else None

    def limit(self, results):
        """(the number, or None if its yardstick was not measured; where it comes from)."""
        times = self.bound
        if not isinstance(times, Times):
            return times, ""
        over_runs, case = times.over_runs or self.over_runs, times.case or self.case
        yardsticks = [
            (_OVER_RUNS[over_runs](values), name)
            for name in times.systems.split()
            if (values := results.values(case, name, self.figure))
        ]
        if not yardsticks:
            return None, ""
        lowest, name = min(yardsticks)
        words = f"{times.factor:.3g} × " * (times.factor != 1) + (times.case or SYSTEMS[name][0])
        return times.factor * lowest, words + (f", {over_runs} run" if times.over_runs else "")

    def verdict(self, results):
        reached, (limit, _) = self.reached(results), self.limit(results)
        if any(run["violations"] for run in results.newest(self.case, self.system)):
            return "**a run failed**"
        if reached is None or limit is None:
            return "not measured"
        met = reached >= limit if self.figure in HIGHER_IS_BETTER else reached <= limit
        return "met" if met else "**missed**"


POSTCOPY = [
    Target("main-job", "stall_s.mean", "mean", 0.8),
    Target("main-job", "stall_s.mean", "mean", Times(1, "first", "best")),
    Target("main-job", "calm_stall_s.mean", "mean", 0.15),
    Target("main-job", "calm_stall_s.mean", "mean", Times(1, "first", "best")),
    Target("main-job", "job_s", "worst", 120),
    Target("main-job", "job_s", "mean", Times(1, "first")),
    Target("main-job", "job_s", "mean", Times(1, "previous")),
    Target("main-job", "moves_per_guest", "worst", 1.35),
    Target("main-job", "false_pauses", "worst", 0),
    Target("main-job", "blackout_ms.p99", "median", 10),
    Target("main-job-fallback", "stall_s.mean", "mean", 0.4),
    Target("main-job-fallback", "stall_s.p99", "mean", 4),
    Target("one-hang", "longest_block_s", "worst", 0.1),
    Target("one-hang", "resume_s.max", "worst", 0.1),
    Target("switch-reboot-fallback", "longest_block_s", "worst", 0.25),
    Target("storm-300-fallback", "longest_block_s", "worst", 2),
    *(
        Target(busy, figure, "median", limit)
        for busy in ("busy-network", "busy-short-bursts", "busy-long-bursts")
        for figure, limit in (("cross_traffic_share", 0.7), ("cross_flow_mbit", 2000 / 3))
    ),
    Target("lossy-link", "stall_s.mean", "median", 1),
    Target("busy-network-priority", "fault_wait_us.p99", "median", 1500),
    Target(_TEN_G, "split_s.mean", "median", Times(1.15, "iperf3")),
    Target(_TEN_G, "fault_wait_us.p99", "median", Times(0.25, f"qemu-tls {_PLAIN_QEMU}")),
    Target(_TEN_G, "fault_wait_us.p50", "median", Times(1.5, "bare-sleep")),
    Target(_TEN_G, "fault_wait_us.p50", "median", Times(1.5, "bare-poll")),
    Target(_TEN_G, "blackout_ms.p50", "median", 2),
    Target(_UNCAPPED, "split_s.mean", "median", Times(0.25, _PLAIN_QEMU, "best")),
    Target(_UNCAPPED, "agent_cpu_s_per_gib", "median", Times(1, _PLAIN_QEMU)),
    Target(_UNCAPPED, "blackout_ms.p50", "median", 2),
    Target("one-guest-8gib", "blackout_ms.p50", "median", Times(1, "ferry", case=_TEN_G)),
    Target(_LINUX, "client_wait_ms.p50", "median", Times(1 / 3, "vm-qemu-postcopy"), "vm-ferry"),
    Target(_LINUX, "blackout_ms.p50", "median", 8, "vm-ferry"),
    Target("long-cut", "resume_s.max", "worst", 0.5),
    *(
        Target(storm, figure, "worst", limit)
        for storm in ("storm-300", "storm-giants")
        for figure, limit in (
            ("resume_s.max", 2),
            ("unblock_s.max", 2),
            ("reconcile_bytes.max", 4096),
        )
    ),
    Target("storm-300", "resume_s.max", "worst", 0.5),
    Target("storm-300", "fault_wait_us.p50", "median", 2000),
    Target("storm-thin-uplink", "resume_s.max", "worst", 3),
    Target("storm-thin-uplink", "unblock_s.max", "worst", 3),
    Target("main-job", "agent_cpu_s_per_gib", "mean", 3),
    Target("main-job", "calm_stall_s.mean", "mean", Times(1, "previous")),
    Target("main-job", "huge_mapped_percent.mean", "worst", 95),
    Target("one-guest-500m", "agent_cpu_s_per_gib", "median", 5),
    Target("storm-300", "agent_cpu_s_per_gib", "median", 10),
    Target("storm-300", "agent_mib_per_migration", "median", 2),
    Target("main-job", "agent_mib_per_migration", "median", 2),
    Target("big-guest", "time_over_bound", "median", 1.4),
    Target("big-guest", "huge_mapped_percent.mean", "worst", 95),
    Target("uneven-drain", "time_over_bound", "median", 1.15),
    Target("drain-rack", "time_over_bound", "median", 1.10),
    Target("drain-rack", "fault_wait_us.p99", "median", 2000),
]

HYBRID = [
    Target("big-guest", "time_over_bound", "median", 1.4, "hybrid"),
    Target("big-guest", "stall_s.mean", "median", 0.1, "hybrid"),
    Target("big-guest", "wire_gib", "median", 1.3 * 32, "hybrid"),
    Target("main-job", "stall_s.mean", "mean", Times(1 / 3, "previous-hybrid"), "hybrid"),
    Target("main-job", "stall_s.mean", "mean", Times(0.5, "ferry"), "hybrid"),
    Target("main-job", "calm_stall_s.mean", "mean", Times(0.2, "ferry"), "hybrid"),
    Target("main-job", "split_s.mean", "mean", Times(0.2, "ferry"), "hybrid"),
    Target("main-job", "wire_gib", "mean", Times(1.25, "ferry"), "hybrid"),
    Target("main-job", "job_s", "mean", Times(1.25, "ferry"), "hybrid"),
    Target(_TEN_G, "job_s", "median", Times(1.3, "ferry"), "hybrid"),
    Target(
        "one-guest-8gib", "blackout_ms.p50", "median", Times(1, "hybrid", case=_TEN_G), "hybrid"
    ),
    Target(_LINUX, "client_wait_ms.p50", "median", 30, "vm-hybrid"),
    Target(_LINUX, "client_wait_ms.p50", "median", Times(1, "vm-qemu-precopy"), "vm-hybrid"),
    Target(_LINUX, "blackout_ms.p50", "median", 8, "vm-hybrid"),
]
