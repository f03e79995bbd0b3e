"""Draws faults. The network, the hosts and the control plane each fail on their own, at once."""

import contextlib
import random
import signal
import time

from tests.lab import system


class FaultInjector:
    def __init__(self, fleet, seed, stopping, racks, deadly=True):
        """Injects faults only into `racks`. Unless `deadly`, none of them destroys a guest's
        memory.
        """
        self._fleet = fleet
        self._racks = racks
        self._hosts = fleet.topology.expand(racks)
        self._host_faults = ["crash", "crash", "crash", "pause", "pause"]
        self._host_faults += ["power_off", "kill_guest"] if deadly else []
        self._stopping = stopping
        self._draws = {part: random.Random(f"{seed}/{part}") for part in ("net", "host", "control")}

    def break_the_network(self):
        draw = self._draws["net"]
        rack = draw.choice(self._racks)
        target = draw.choice([rack, self._busy_host(draw), self._busy_host(draw)])
        do, keys = draw.choice(
            [
                ("cut", {"one_way": draw.choice([None, "in", "out"])}),
                ("switch_reboot", {}),
                ("flap", {"down_s": draw.uniform(0.2, 2), "up_s": draw.uniform(0.2, 1)}),
                ("hang", {}),
                ("corrupt", {}),
                ("reset", {}),
                ("slow", {"mbit": 50, "loss_percent": 2}),
            ]
        )
        self._inflict(draw, do, target, **keys)

    def break_a_host(self):
        draw = self._draws["host"]
        do = draw.choice(self._host_faults)
        host, keys = self._busy_host(draw), {}
        if do in ("crash", "power_off"):
            keys["disk"] = draw.choice(["kept", "old", "empty"])
        if do == "kill_guest":
            guests = [vm for vm, _, _ in self._fleet.hosts[host].guests()]
            keys["vm"] = draw.choice(guests or ["none"])
        with contextlib.suppress(ProcessLookupError):  # the guest had just ended
            self._inflict(draw, do, host, **keys)

    def break_the_control_plane(self):
        """Never loses more than one disk of the store at a time."""
        draw = self._draws["control"]
        names = list(self._fleet.controllers)
        target = draw.choice([self._fleet.leader(), None]) or draw.choice(names)
        do = draw.choice(["crash", "pause", "pause", "cut", "cut", "disk", "disk", "store", "all"])
        if do == "disk":
            self._inflict(draw, "power_off", target, disk=draw.choice(["old", "empty"]))
        elif do == "all":
            self._inflict(draw, "power_off", "+".join(names))
        elif do == "store":
            self._freeze_store(self._fleet.controllers[target], draw.uniform(2, 6))
        else:
            self._inflict(draw, do, target)
        self.wait_for_the_store()

    def lose_the_store(self):
        """Every disk at once: the one fault after which jobs may be forgotten."""
        draw, began = self._draws["control"], time.time()
        disk = draw.choice(["empty", "old"])
        self._inflict(draw, "power_off", "+".join(self._fleet.controllers), disk=disk)
        self.wait_for_the_store()
        self._fleet.records.add("amnesia", began=began, disk=disk)

    def wait_for_the_store(self):
        member = next(iter(self._fleet.controllers.values()))
        system.wait_until(lambda: member.store_status() == "whole", "a whole store", 120, 0.5)

    def _inflict(self, draw, do, target, **keys):
        landed = self._fleet.fault(do, target, **keys)
        self._stopping.wait(draw.choice([1, 2, 4, 7]))
        landed.end()
        self._stopping.wait(draw.uniform(0.5, 3))

    def _busy_host(self, draw):
        busy = {host for moving in self._fleet.migrations.in_flight() for host in moving.pair}
        return draw.choice(sorted(busy.intersection(self._hosts)) or self._hosts)

    def _freeze_store(self, machine, for_s):
        self._fleet.records.add("store_freezes", machine=machine.name, for_s=for_s)
        pids = machine.writers()
        for number in (signal.SIGSTOP, signal.SIGCONT):
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    system.send_signal(pid, number)
            self._stopping.wait(for_s if number == signal.SIGSTOP else 1)
