"""Hosts and controllers that use their real machine's network, and its disk."""

import contextlib
import os
import signal

from tests.lab import sandbox
from tests.lab.fleet.controller import Controller
from tests.lab.fleet.host import Host
from tests.lab.fleet.machine import Machine

DISKS = sandbox.ROOT / "disks"


class _OnSharedMachine(Machine):
    def __init__(self, place, filters, records):
        super().__init__(place, filters, records)
        self.data_dir = DISKS / self.name
        self.data_dir.mkdir(exist_ok=True)

    def on_its_network(self):
        return contextlib.nullcontext()


class SharedMachineHost(Host, _OnSharedMachine):
    def __init__(self, place, records, flags, lane_port):
        super().__init__(place, None, records, flags)
        self.lane_address = f"{place.address}:{lane_port}"
        self.patch_level_file = DISKS / f"{self.name}.patch-level"
        if not self.patch_level_file.exists():
            with open(self.patch_level_file, "w") as file:
                print("unpatched", file=file, flush=True)
                os.fsync(file.fileno())
        self.flags |= {
            "listen": self.lane_address,
            "metrics-listen": None,
            "patch-level-file": self.patch_level_file,
        }

    def power_off(self):
        """Powers off for a patch. The host has no switch port of its own, so its peers see
        connections close."""
        with self._lock:
            self.before_kill()
            self._faults["off"] += 1
            self._kill_main()
            for _, _, pid in self.guests():
                os.kill(pid, signal.SIGKILL)
            self.lose_memory()

        def power_on():
            with self._lock:
                self._faults["off"] -= 1
                self.start()

        return power_on


class SharedMachineController(Controller, _OnSharedMachine):
    def __init__(self, place, records, topology):
        super().__init__(place, None, records, topology, power_probe=False)
