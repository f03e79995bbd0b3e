"""The least time that a run's hardware could need for its job."""

import collections
from dataclasses import dataclass

from tests.lab.check import figures
from tests.lab.check.history import History
from tests.lab.plan.placement import MIB

_STOP_A_HOST = ("cut", "switch_reboot", "pause", "power_off")


@dataclass(frozen=True)
class Limit:
    seconds: float
    how: str
    outage_s: float = 0  # the longest for which a fault kept a host from all work; not in `seconds`


def of(history: History) -> Limit | None:
    """None if the links have no cap, and were not measured either."""
    if bound_s := figures.of_job(history)["link_bound_s"]:
        return Limit(bound_s, "the fullest link on the way out, given its faults")
    rates = _rates_mbit(history)
    if not rates:
        return None
    host_mbit, fleet_mbit = rates
    job, hosts = history.plan.scenario.job, history.plan.job_hosts
    loads_mbit: collections.Counter[str] = collections.Counter()
    for guest in history.plan.to_move.values():
        loads_mbit[guest.host] += guest.data_bytes * 8e-6
    senders = _most_senders(history)
    fleet_mbit = min(fleet_mbit, senders * host_mbit)
    data = f"{loads_mbit.total() / 8e-6 / 2**30:.1f} GiB"
    bounds = [
        (
            loads_mbit.total() / fleet_mbit,
            f"{data} at {fleet_mbit / 1000:.3g} Gbit/s, with up to {senders:.0f} hosts sending",
        ),
        (
            max(loads_mbit.values(), default=0) / host_mbit,
            f"the fullest host at {host_mbit / 1000:.3g} Gbit/s",
        ),
    ]
    if job.kind == "rolling":
        bounds = [(seconds + job.patch_s, f"{how}, and a patch") for seconds, how in bounds]
        waves = -(-len(hosts) // (job.max_hosts_down or len(hosts)))
        bounds.append((waves * job.patch_s, f"{waves} waves of patches"))
    return Limit(*max(bounds), _longest_outage_s(history))


def _rates_mbit(history: History) -> tuple[float, float] | None:
    """(what one host can send, what all can send together)."""
    if not history.on_many_machines:
        mbit = history.plan.scenario.fleet.host_link_mbit
        return (mbit, mbit * len(history.plan.topology.hosts)) if mbit else None
    sent: collections.Counter[str] = collections.Counter()
    for line in history.read("plain_tcp"):
        sent[line["addresses"][0]] += line["mbit"]
    return (sent.total() / len(sent), sent.total()) if sent.total() else None


def _most_senders(history: History) -> float:
    """A host that is being emptied takes no guests. So it ties up its free room, and on average
    that of half its load too. For example, 60 hosts of 16 GiB that hold 11 GiB each have 300 GiB
    free, and each sender ties up 10.5 GiB, so 28 can send at once. Each also needs a receiver."""
    plan = history.plan
    if plan.scenario.job.kind != "rolling":
        return len(plan.job_hosts)
    hosts, capacity = len(plan.topology.hosts), plan.scenario.fleet.host_memory_mib * MIB
    load = sum(guest.group.memory_mib for guest in plan.guests.values()) * MIB / hosts
    by_room = hosts * (capacity - load) / (capacity - load / 2)
    return max(1, min(len(plan.job_hosts), hosts / 2, by_room))


def _longest_outage_s(history: History) -> float:
    hosts = set(history.plan.job_hosts)
    return max(
        (
            min(fault.ending, history.job_end) - fault.landed
            for fault in history.faults
            if fault.do in _STOP_A_HOST and fault.landed < history.job_end
            if all(isinstance(target, str) for target in fault.targets)
            if fault.ending < history.end and not hosts.isdisjoint(fault.machines)
        ),
        default=0,
    )
