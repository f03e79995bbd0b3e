"""Draws faults from the seed, and injects them without waiting for earlier ones to end."""

import collections
import itertools
import random
import threading

from tests.lab.fleet import targets
from tests.lab.plan.scenario import NETWORK_FAULTS, PHASES, Fault, Share

# These machines get every fault but a kill, so that a leak in their programs has time to show.
SPARED = {"c0", "r0h0", "r0h1", "r0h2", "r3h0", "r3h1", "r3h2"}

_AIMED_AT_A_PHASE = 0.4  # of the faults whose target is one migration's
# While the lab holds a migration, the time counts against Ferry's limit for a resume.
_LONGEST_WAIT_WHILE_HELD_S = 1
_ON_A_MIGRATION = ("source", "destination", "migration")
_DISKS = ("kept", "empty", "old")

# (weight, what is done, the kinds of target that it is done to)
_MENU = (
    (20, "cut", ("migration", "migration", "source", "destination", "host", "rack")),
    (14, "reset", ("migration", "source", "some migrations", "rack")),
    (5, "flap", ("migration", "source", "rack")),
    (10, "hang", ("migration", "destination", "some migrations")),
    (2, "switch_reboot", ("rack",)),
    (6, "slow", ("migration", "host", "rack")),
    (5, "corrupt", ("migration", "source")),
    (8, "pause", ("source", "destination")),
    (16, "crash", ("source", "destination", "source", "destination", "host")),
    (1, "crash", ("rack",)),
    (2, "kill_guest", ("source", "destination")),
    (3, "power_off", ("source", "destination", "host")),
    (1, "cut", ("leader", "controller")),
    (1, "reset", ("leader", "all_controllers")),
    (1, "pause", ("leader", "controller")),
    (1, "crash", ("controller",)),
    (1, "power_off", ("controller",)),
)
# Faults that Ferry can work around, with smaller segments or over the other network.
_PARTIAL_MENU = (
    (8, "black_hole", ("migration", "destination", "host", "rack")),
    (8, "cut", ("migration", "source", "destination", "rack")),
    (3, "flap", ("migration", "source", "rack")),
    (3, "switch_reboot", ("rack",)),
    (3, "hang", ("migration", "destination")),
    (1, "cut", ("leader",)),
)

# Independent series of faults. Name -> (the mean gap in seconds, the menu, the networks to hit)
SERIES = {
    "fault": (0.7, _MENU, ("both",)),
    "partial fault": (2, _PARTIAL_MENU, ("main", "main", "main", "fallback", "both")),
}


class FaultInjector:
    def __init__(self, deployment, background, seed):
        self._deployment = deployment
        self._background = background
        self._seed = seed
        self._awaiting_phase = collections.defaultdict(collections.deque)  # phase -> (fault, draws)
        self._lock = threading.Lock()  # faults are injected one at a time
        # On a busy machine they fall behind. All wait here but those that hold a migration.
        self._backlog = threading.Lock()
        self._over = threading.Event()
        self._landed = []
        deployment.holds.on_hold = self._on_hold

    @property
    def count(self):
        return len(self._landed)

    def run(self, series):
        mean_gap_s, menu, networks = SERIES[series]
        for number in itertools.count():
            draws = random.Random(f"{self._seed}/{series} {number}")
            if self._over.wait(draws.expovariate(1 / mean_gap_s)):
                return
            fault = self._draw(draws, menu, networks[number % len(networks)])
            if fault.target in _ON_A_MIGRATION and draws.random() < _AIMED_AT_A_PHASE:
                self._awaiting_phase[draws.choice(PHASES)].append((fault, draws))
            else:
                self._background.once(self._land, fault, draws)

    def stop(self):
        """Returns once every fault has ended."""
        with self._backlog, self._lock:
            self._over.set()
        for landed in self._landed:
            landed.ended.wait()

    def age_a_disk(self):
        """Copies one machine's disk, so that a later fault can restart it with that stale copy."""
        with self._backlog, self._lock:
            machine = random.choice(list(self._deployment.machines.values()))
            if machine.undisturbed and not getattr(machine, "disk_lost", False):
                machine.remember_disk()

    def _draw(self, draws, menu, network):
        _, do, kinds = draws.choices(menu, [weight for weight, _, _ in menu])[0]
        topology = self._deployment.topology
        kind = draws.choice(kinds)
        target = {
            "host": draws.choice(list(topology.hosts)),
            "rack": draws.choice(list(topology.racks)),
            "controller": draws.choice(list(topology.controllers)),
            "some migrations": Share(percent_of_migrations=draws.randint(20, 100)),
        }.get(kind, kind)
        # Most faults last about as long as the silence limit, so that only one side notices them.
        keys = {"for_s": min(20, draws.lognormvariate(0.5, 0.9))}
        if do in ("cut", "black_hole", "flap"):
            keys["one_way"] = draws.choice((None, None, "in", "out"))
        if do == "black_hole":
            keys["mtu"] = draws.choice((576, 1280, 1400))
        if do == "flap":
            keys |= {"down_s": draws.uniform(0.1, 2), "up_s": draws.uniform(0.02, 0.5)}
        if do == "slow":
            keys |= {"mbit": draws.choice((20, 50)), "loss_percent": draws.choice((None, 1, 5))}
        if do in ("crash", "power_off"):
            keys["disk"] = draws.choice(_DISKS)
        if do in NETWORK_FAULTS:
            keys["network"] = network
        return Fault(do=do, target=target, **keys)

    def _on_hold(self, hold):
        try:
            fault, draws = self._awaiting_phase[hold.point].popleft()
        except IndexError:
            hold.release()
        else:
            self._background.once(self._land_on_held, fault, draws, hold)

    def _land(self, fault, draws):
        found = targets.resolve(self._deployment, fault.target, draws)
        with self._backlog, self._lock:
            self._inject(fault, found)

    def _land_on_held(self, fault, draws, held):
        """If its turn is slow to come, the fault waits for the next migration in that phase."""
        if self._lock.acquire(timeout=_LONGEST_WAIT_WHILE_HELD_S):
            try:
                found = targets.resolve(self._deployment, fault.target, draws, held)
                self._inject(fault, found, held.point)
            finally:
                self._lock.release()
        else:
            self._awaiting_phase[held.point].appendleft((fault, draws))
        held.release()

    def _inject(self, fault, found, phase=None):
        if found and not self._over.is_set() and self._allowed(fault, found[0]):
            self._landed.append(self._deployment.injector.inject(fault, *found))
            self._deployment.records.add("firings", do=fault.do, phase=phase)

    def _allowed(self, fault, places):
        if fault.do not in ("crash", "power_off"):
            return True
        hit = {name for place in places for name in self._deployment.topology.machines_of(place)}
        controllers = self._deployment.controllers
        # Keep a majority of the store's disks, because the checker demands that no job is
        # forgotten.
        second_disk = any(controller.disk_lost for controller in controllers.values())
        return hit.isdisjoint(SPARED) and not (second_disk and hit & controllers.keys())
