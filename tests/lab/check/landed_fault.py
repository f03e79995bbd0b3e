"""One recorded fault, and whom it hit. Each cut of a flap is a fault of its own."""

import math

from tests.lab.plan.scenario import NETWORK_FAULTS
from tests.lab.plan.topology import FALLBACK, MAIN


class LandedFault:
    """The fault took effect between `began` and `landed`, and stopped between `ending` and
    `ended`."""

    def __init__(self, line, end_line, topology):
        self.do = line["do"]
        self.targets = [t if isinstance(t, str) else tuple(t) for t in line["targets"]]
        self.began = line["time"]
        self.landed = line["done"]
        self.ending = end_line["time"] if end_line else math.inf
        self.ended = end_line["done"] if end_line else math.inf
        named = line.get("network") if self.do in NETWORK_FAULTS else "both"
        self.networks = set(topology.networks_named(named))
        self.leaves_a_network = len(self.networks) < len(topology.networks)
        self._fallback_mbit = topology.rated_mbit[FALLBACK]
        self.mbit = line.get("mbit")
        self.loss_percent = line.get("loss_percent") or 0
        self.hides_counters = self.do == "pause" or (
            self.do == "power_off" and "unforeseen" in line
        )
        self._killed = {tuple(copy) for copy in line.get("killed", [])}
        self._inside = {target: set(topology.machines_of(target)) for target in self.targets}
        self.machines = set().union(*self._inside.values())
        if self.do == "switch_reboot":
            self.racks = {topology.hosts[name].rack for name in self.machines}
            self.machines = {name for rack in self.racks for name in topology.racks[rack]}

    def destroys(self, host, vm):
        """Whether it would destroy that guest's memory on that host."""
        return (host, vm) in self._killed or (self.do == "power_off" and host in self.machines)

    def on_path_of(self, migration):
        if self.do == "kill_guest":
            return any(self.destroys(host, migration.vm) for host in migration.pair)
        if self.do in ("switch_reboot", "pause", "crash", "power_off"):
            return not self.machines.isdisjoint(migration.pair)
        return any(self._lies_between(target, migration.pair) for target in self.targets)

    def rate_mbit(self, link):
        """The rate that this fault leaves on that link, or infinity if it hit another link."""
        if MAIN not in self.networks:
            return math.inf
        other_mbit = (self._fallback_mbit[link] or math.inf) if self.leaves_a_network else 0
        return max(self._own_rate_mbit(link), other_mbit)

    def _own_rate_mbit(self, link):
        if self.do == "switch_reboot":
            return 0 if link in self.racks or link in self.machines else math.inf
        if self.do == "slow" and self.mbit and link in map(_slowed_link, self.targets):
            return self.mbit
        return 0 if self.do == "cut" and link in self.targets else math.inf

    def _lies_between(self, target, pair):
        if self.do == "slow":
            target = _slowed_link(target)
        if not isinstance(target, str):
            return set(target) == set(pair)
        ends_inside = len(self._inside.get(target, {target}).intersection(pair))
        return ends_inside == 1 if self.do in ("cut", "black_hole", "slow") else ends_inside > 0


def _slowed_link(target):
    return target if isinstance(target, str) else target[0]
