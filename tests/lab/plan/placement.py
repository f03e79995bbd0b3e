"""The guests of a scenario: their names, seeds and first hosts, and whether they fit."""

import random
from dataclasses import dataclass, replace
from pathlib import Path

from tests.lab.errors import LabError
from tests.lab.plan.scenario import Group

MIB = 1 << 20
PINNED_LABEL = "moves=never"
# What a process takes beside guest memory, with some slack.
_GUEST_MIB, _AGENT_MIB, _CONTROLLER_AND_STORE_MIB = 4, 24, 500
_QEMU_MIB = 160  # with its translated code, and its client
_DELAY_LINE_MIB = 80
# Older versions refuse these keys, so each is left out while it has this default value.
NEWER_KEYS = {
    "accessed_bits": "page",
    "zeroing_percent": 0,
    "repeated_percent": 0,
    "small_write_percent": 0,
    "write_bytes": 4096,
    "disk_writes_per_s": 100,
    "disk_flush_every": 16,
    "disk_data_percent": 75,
    "disk_discard_percent": 5,
}


@dataclass(frozen=True)
class Guest:
    name: str
    host: str
    group: Group
    seed: int
    measured_bytes: int | None = None  # of a real VM, once it has been filled

    @property
    def is_linux(self):
        return self.group.kind == "linux"

    @property
    def workload(self):
        keys = vars(self.group.workload) | {"accessed_bits": self.group.accessed_bits}
        given = {key: value for key, value in keys.items() if value != NEWER_KEYS.get(key)}
        return given | {"seed": self.seed}

    @property
    def request(self):
        """The API request that creates this guest, without a real VM's machine description."""
        group = self.group
        return (
            {
                "id": self.name,
                "host": self.host,
                "memory_mib": group.memory_mib,
                "vcpus": group.vcpus,
                "huge_pages": group.huge_pages,
                "priority": group.priority,
            }
            | ({} if self.is_linux else {"workload": self.workload})
            | ({"anti_affinity": group.anti_affinity} if group.anti_affinity else {})
            | ({"disk_mib": group.disk_mib} if group.disk_mib else {})
            | ({"labels": [PINNED_LABEL]} if group.never_move else {})
        )

    def successor(self, name, seed):
        """A replacement for this guest, which may be put on any host."""
        return Guest(name, self.host, replace(self.group, anti_affinity=None), seed)

    @property
    def data_bytes(self):
        """Its non-zero bytes at boot. Writes add to them, unless the workload clears pages."""
        if self.is_linux:
            return self.measured_bytes or self.group.memory_mib * MIB
        return round(self.group.memory_mib * MIB * (1 - self.group.workload.zero_percent / 100))

    @property
    def resident_mib(self):
        """The memory that it takes. Writing any part of a huge page allocates all of it."""
        if self.is_linux:
            return self.group.memory_mib + _QEMU_MIB
        return self.group.memory_mib if self.group.huge_pages else 1.25 * self.data_bytes / MIB


def place(scenario, topology):
    """{name: Guest}. Raises LabError if the guests fit neither before the job nor after it."""
    room_mib = dict.fromkeys(topology.hosts, scenario.fleet.host_memory_mib)
    labels = {host: set() for host in topology.hosts}
    guests = {}
    for index, group in enumerate(scenario.guests):
        hosts = topology.expand(group.on)
        turn = 0
        for _ in range(group.count):
            order = hosts[turn:] + hosts[:turn]
            fitting = (h for h in order if room_mib[h] >= group.memory_mib)
            host = next((h for h in fitting if group.anti_affinity not in labels[h]), None)
            if host is None:
                raise LabError(f"scenario.guests[{index}] don't fit on {', '.join(group.on)}")
            if group.spread == "even":
                turn = hosts.index(host) + 1
            room_mib[host] -= group.memory_mib
            if group.anti_affinity:
                labels[host].add(group.anti_affinity)
            name = f"vm{len(guests)}"
            seed = random.Random(f"{scenario.seed}/{name}").getrandbits(48)
            guests[name] = Guest(name, host, group, seed)
    _require_room_after(scenario, topology, guests)
    return guests


def _require_room_after(scenario, topology, guests):
    emptied = len(topology.expand(scenario.job.hosts)) if scenario.job.kind == "evacuate" else 1
    room_mib = (len(topology.hosts) - emptied) * scenario.fleet.host_memory_mib
    if sum(guest.group.memory_mib for guest in guests.values()) > room_mib:
        raise LabError("the guests don't fit on the hosts that the job leaves them")


def hosts_to_empty(scenario, topology, guests):
    """The job's hosts, less those that it is to skip."""
    skipped = {guest.host for guest in guests.values() if guest.group.never_move}
    return [host for host in topology.expand(scenario.job.hosts) if host not in skipped]


def to_move(scenario, topology, guests):
    """The guests that are on those hosts at the job's start."""
    hosts = set(hosts_to_empty(scenario, topology, guests))
    return {name: guest for name, guest in guests.items() if guest.host in hosts}


def memory_needed_mib(scenario, topology, guests):
    """The memory that the run needs. A guest that is moving has two images."""
    moving = [guest.resident_mib for guest in to_move(scenario, topology, guests).values()]
    return round(
        sum(guest.resident_mib + _GUEST_MIB for guest in guests.values())
        + sum(mib + _GUEST_MIB for mib in sorted(moving)[::-1][: scenario.job.max_in_flight])
        + _AGENT_MIB * len(topology.hosts)
        + _DELAY_LINE_MIB * min(len(topology.hosts), 16) * scenario.fleet.delays
        + _CONTROLLER_AND_STORE_MIB * len(topology.controllers)
    )


def memory_available_mib():
    lines = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    available = int(lines["MemAvailable:"]) * 1024
    limit = Path("/sys/fs/cgroup/memory.max")
    if limit.exists() and (text := limit.read_text().strip()).isdigit():
        available = min(available, int(text))
    return available // MIB
