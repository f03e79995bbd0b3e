"""What is measured, and on what."""

import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from bench import bare, ferry, multifd, peer, real_vm
from tests.lab import system
from tests.lab.plan import Plan

# For each system: how the tables name it, and what runs one trial and returns its figures.
SYSTEMS = {
    "hybrid": ("Ferry, hybrid", ferry.in_mode("hybrid")),
    "ferry": ("Ferry, post-copy", ferry.in_mode("postcopy")),
    "0.4-hybrid": ("version 0.4, hybrid", ferry.in_mode("hybrid")),
    "0.4": ("version 0.4, post-copy", ferry.in_mode("postcopy")),
    "0.3-hybrid": ("version 0.3, hybrid", ferry.in_mode("hybrid")),
    "0.3": ("version 0.3, post-copy", ferry.in_mode("postcopy")),
    "first": ("the first version, post-copy", ferry.in_mode("postcopy")),
    "qemu-tls": ("QEMU, TLS", peer.qemu("--preempt", "--tls")),
    "qemu": ("QEMU, no TLS", peer.qemu("--preempt")),
    "qemu-hybrid": ("QEMU, pre-copy first, no TLS", peer.qemu("--preempt", "--hybrid")),
    "qemu-single": ("QEMU, no TLS, one channel", peer.qemu()),
    "qemu-tuned": ("QEMU, tuned sysctls", peer.qemu("--preempt", *peer.KEEP_RETRYING)),
    "qemu10-tls": ("QEMU 10, TLS, a paused guest", multifd.qemu(channels=16, tls=True)),
    "qemu10": ("QEMU 10, no TLS, a paused guest", multifd.qemu(channels=8, tls=False)),
    "vm-ferry": ("Ferry, post-copy", real_vm.by_ferry("POSTCOPY")),
    "vm-hybrid": ("Ferry, hybrid", real_vm.by_ferry("HYBRID")),
    "vm-qemu-postcopy": ("virsh migrate, post-copy", real_vm.by_virsh(postcopy=True)),
    "vm-qemu-precopy": ("virsh migrate, pre-copy", real_vm.by_virsh(postcopy=False)),
    "iperf3": ("iperf3", bare.iperf3(streams=1)),
    "iperf3-8": ("iperf3, 8 streams", bare.iperf3(streams=8)),
    "bare-sleep": ("bare fault, sleeping", bare.fault_round_trip("sleep")),
    "bare-poll": ("bare fault, polling", bare.fault_round_trip("poll")),
}
# For each older Ferry, the option that names its commit.
OLDER = {"0.4-hybrid": "previous", "0.4": "previous", "first": "first"}
OLDER |= {"0.3-hybrid": "third", "0.3": "third"}


@dataclass(frozen=True)
class Case:
    name: str  # of its scenario too, unless that is given
    systems: str
    figures: str  # those that its table shows
    rounds: int = 3
    scenario: str | None = None
    faults: list | None = None  # instead of the scenario's
    fleet: dict | None = None  # keys that differ from the scenario's
    guest: dict | None = None  # the same, of its first group of guests
    whole_handover: bool = True  # Ferry's default, though not the lab's
    tracks_holes: bool = False  # see as_dense.c

    @cached_property
    def plan(self):
        path = system.REPOSITORY / "scenarios" / f"{self.scenario or self.name}.json"
        document = json.loads(path.read_text())
        document["fleet"] |= self.fleet or {}
        document["guests"][0] |= self.guest or {}
        return Plan(document if self.faults is None else document | {"faults": self.faults})


@dataclass(frozen=True)
class Trial:
    """One run of one system. Each round has its own seed, the same for every system."""

    case: Case
    system: str
    round: int
    older_tree: Path | None  # if the system is an older Ferry

    @property
    def plan(self):
        return self.case.plan

    @property
    def seed(self):
        return self.plan.scenario.seed + self.round

    @property
    def has_known_faults(self):
        """An older Ferry does, and QEMU 7.2's pre-copy can lose writes under TCG."""
        return self.system in OLDER or self.system == "qemu-hybrid"

    def run(self):
        return SYSTEMS[self.system][1](self)


_ONE_GUEST = (
    "split_s.mean job_s fault_wait_us.p50 fault_wait_us.p99 blackout_ms.p50 agent_cpu_s_per_gib"
)
_STORM = (
    "resume_s.max unblock_s.max reconcile_bytes.max job_s agent_cpu_s_per_gib agent_rss_mib"
    " agent_mib_per_migration"
)
_BUSY = (
    "cross_traffic_share cross_flow_mbit stall_s.mean stall_s.p99 fault_wait_us.p50"
    " fault_wait_us.p99 job_s"
)
_OUTAGE = (
    "longest_block_s resume_s.max lost_time_s.mean stall_s.mean stall_s.p99 calm_stall_s.mean job_s"
)
_HYBRID = (
    "lost_time_s.mean stall_s.mean lost_work_s.mean split_s.mean blackout_ms.p50 job_s wire_gib"
    " agent_cpu_s_per_gib reserve_cpu_s_per_gib huge_mapped_percent.mean"
)
_BITS = "stall_s.mean lost_work_s.mean job_s"
_PAGE_PATH = "data_gbit job_s time_over_bound moving_cpu_s_per_gib"
_LARGE = (
    "data_gbit time_over_bound moving_cpu_s_per_gib wire_over_data page_faults fault_wait_us.p99"
    f" {_HYBRID}"
)
_EACH_RELEASE = "0.3 0.3-hybrid 0.4 0.4-hybrid ferry hybrid"
_FAST_RIVALS = "qemu10-tls qemu10 iperf3-8"
_RIVALS = "qemu-tls qemu qemu-single iperf3"

# The main job's own faults come at fixed shares of its progress, where a hybrid move is nearly
# always in pre-copy. These are the same outages of the data path, at the worst moments and at any.
_OUTAGES = (
    {"do": "flap", "target": "source", "down_s": 2, "up_s": 2, "for_s": 12},
    {"do": "switch_reboot", "target": "source_rack", "for_s": 25},
    {"do": "cut", "target": "migration", "for_s": 6},
    {"do": "crash", "target": "destination", "for_s": 3},
)
_AT_SPLITS = [
    outage | {"when": {"phase": "postcopy", "nth": nth}}
    for outage, nth in zip(_OUTAGES, (9, 30, 42, 51))
]
# A series always has one fault, and with so long a gap it has no second.
_AT_RANDOM = [outage | {"when": {"mean_gap_s": 1e4, "until_s": 50}} for outage in _OUTAGES]

# It writes 29 Gbit/s of pages, on a link of 25.
_OUTRUNNER = {
    "memory_mib": 24_576,
    "vcpus": 10,
    "accessed_bits": "huge",
    "workload": {
        "pattern": "hotset",
        "hot_percent": 20,
        "hot_access_percent": 92,
        "write_percent": 75,
        "accesses_per_s": 120_000,
    },
}
# It has 1 GiB of data. Its eight vCPUs make 2,000 writes a second in all, to 1,300 scattered pages.
_GIANT = {
    "memory_mib": 524_288,
    "huge_pages": False,
    "workload": {
        "pattern": "hotset",
        "hot_percent": 0.001,
        "hot_access_percent": 100,
        "write_percent": 50,
        "accesses_per_s": 500,
        "zero_percent": 99.8,
    },
}

# For each case in scenarios/writers, the most that a guest should lose there, in seconds.
WRITERS = {
    "brownout": 0.1,
    "shared-uplink": 0.1,
    "flap": 2,
    "hung-receiver": 0.1,
    "three-quarters": 0.1,
    "twice": 3.4,
    "rtt10": 0.06,
    "rtt50": 0.3,
}

# The guests of scenarios/fitted, which write as real programs do.
FITTED = ("postgres", "postgres-spills", "redis", "memcached", "jvm")


def _beside(name, flows, on_s, off_s, **fleet):
    """busy-short-bursts, with other traffic or other links."""
    bursts = {"from": "r0h2", "to": "r1h2", "flows": flows, "on_s": on_s, "off_s": off_s}
    fleet["cross_traffic"] = [bursts]
    return Case(f"busy-{name}", "0.3 ferry", _BUSY, scenario="busy-short-bursts", fleet=fleet)


def _idle(gib: int, gbit: int, rivals: str) -> Case:
    """big-guest, with a guest that is full of data and hardly touches it."""
    workload = {"pattern": "uniform", "write_percent": 0, "accesses_per_s": 100}
    return Case(
        f"idle-{gib}gib-{gbit}g",
        f"0.3-hybrid hybrid {rivals}",
        _PAGE_PATH,
        scenario="big-guest",
        fleet={"host_link_mbit": 1000 * gbit, "host_memory_mib": 1024 * (gib + 1)},
        guest={"memory_mib": 1024 * gib, "workload": workload},
    )


CASES = {
    case.name: case
    for case in (
        Case(
            "main-job",
            f"{_EACH_RELEASE} first",
            f"{_HYBRID} stall_s.p99 any_vcpu_stall_s.mean calm_stall_s.mean moves_per_guest"
            " fault_wait_us.p50 resume_s.max agent_mib_per_migration moving_cpu_s_per_gib",
            rounds=10,
        ),
        Case("main-job-at-random", "ferry hybrid", _OUTAGE, 10, "main-job", _AT_RANDOM),
        Case(
            "main-job-at-splits",
            "ferry hybrid",
            _OUTAGE,
            3,
            "main-job",
            _AT_SPLITS,
            whole_handover=False,
        ),
        Case(
            "main-job-fallback",
            "0.3 ferry",
            f"{_OUTAGE} any_vcpu_stall_s.mean unblock_s.max",
            rounds=10,
        ),
        Case("crowded-uplink", "0.3-hybrid hybrid", f"{_HYBRID} peak_split"),
        Case("one-hang", "0.3 ferry", _OUTAGE),
        Case("lossy-link", "0.3 ferry", "stall_s.mean longest_block_s split_s.mean pauses"),
        Case("switch-reboot-fallback", "0.3 ferry", _OUTAGE),
        Case("storm-300-fallback", "0.3 ferry", _OUTAGE),
        Case("busy-destination", "0.3 ferry", _BUSY),
        Case("busy-network", "0.3 ferry", _BUSY),
        Case("busy-short-bursts", "0.3 ferry", _BUSY),
        Case("busy-long-bursts", "0.3 ferry", _BUSY),
        _beside("100ms-bursts", 1, 0.1, 0.1),
        _beside("four-flows", 4, 0.7, 0.1),
        _beside("four-short-flows", 4, 0.01, 0.01),
        _beside("shallow-buffer", 1, 5, 1, queue_ms=0.6, round_trip_us=0, jitter_us=0),
        _beside("slow-link", 1, 0.7, 0.1, rack_uplink_mbit=200),
        Case("busy-network-priority", "0.3 ferry", _BUSY),
        Case(
            "one-guest-10g",
            f"0.3 ferry hybrid {_RIVALS} bare-sleep bare-poll",
            _ONE_GUEST,
            5,
        ),
        Case("one-guest-uncapped", f"0.3 ferry {_RIVALS} iperf3-8", _ONE_GUEST, 5),
        Case("one-guest-500m", "0.3 ferry", _ONE_GUEST),
        Case("one-writer", "0.3-hybrid ferry hybrid qemu-hybrid", _HYBRID),
        *(
            Case(f"writer-{name}", "0.4-hybrid hybrid", _HYBRID, scenario=f"writers/{name}")
            for name in WRITERS
        ),
        *(
            Case(f"fitted-{name}", "ferry hybrid", _HYBRID, scenario=f"fitted/{name}")
            for name in FITTED
        ),
        Case("big-guest", f"{_EACH_RELEASE} {_FAST_RIVALS}", _LARGE),
        Case(
            "big-guest-100g",
            f"{_EACH_RELEASE} {_FAST_RIVALS}",
            _LARGE,
            scenario="big-guest",
            fleet={"host_link_mbit": 100_000},
        ),
        Case(
            "outrunner",
            "0.3-hybrid hybrid",
            _LARGE,
            scenario="big-guest",
            fleet={"host_memory_mib": 30_000, "round_trip_us": 200},
            guest=_OUTRUNNER,
        ),
        Case(
            "sparse-512gib",
            "0.3-hybrid hybrid",
            "blackout_ms.p50 lost_time_s.mean page_faults job_s",
            scenario="big-guest",
            fleet={"host_memory_mib": 524_288, "overcommit": True},
            guest=_GIANT,
            tracks_holes=True,
        ),
        _idle(16, 100, _FAST_RIVALS),
        _idle(2, 4, "qemu10-tls qemu10 iperf3"),  # the main job's link
        Case("accessed-bits-page", "ferry", _BITS),
        Case("accessed-bits-huge", "ferry", _BITS),
        Case("accessed-bits-none", "ferry", _BITS),
        Case("uneven-drain", "0.3 ferry", "time_over_bound job_s stall_s.mean"),
        Case("one-guest-8gib", "0.3 ferry hybrid", _ONE_GUEST),
        Case(
            "linux-one-guest",
            "vm-ferry vm-hybrid vm-qemu-postcopy vm-qemu-precopy",
            "client_wait_ms.p50 client_wait_ms.max blackout_ms.p50 blackout_ms.p99 job_s",
        ),
        Case("long-cut", "ferry qemu qemu-tuned", "resume_s.max unblock_s.max"),
        Case("storm-300", "0.3 ferry", f"{_STORM} fault_wait_us.p50"),
        Case("storm-giants", "0.3 ferry", _STORM),
        Case("storm-thin-uplink", "0.3 ferry", f"{_STORM} pauses"),
        Case(
            "drain-rack",
            "0.3 ferry",
            "time_over_bound job_s fault_wait_us.p99 stall_s.mean stall_s.p99 calm_stall_s.mean"
            " split_s.mean",
        ),
    )
}
