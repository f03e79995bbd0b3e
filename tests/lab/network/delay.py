"""Starts the program that delays packets between hosts. Each of its threads serves some of them."""

import os
import subprocess

from tests.lab import system
from tests.lab.errors import LabError

# A line holds this many packets for a thread that is kept waiting, and more for each ms of delay.
_LEAST_SLOTS, _SLOTS_FOR_EACH_MS, _MOST_SLOTS = 1024, 256, 8192


class DelayLines:
    def __init__(self, topology, fleet, seed):
        self._one_way_us = fleet.round_trip_us / 2
        self._jitter_us = fleet.jitter_us
        self._seed = seed
        self._process = None
        hosts = topology.hosts if fleet.delays else ()
        lines = min(max(2, len(os.sched_getaffinity(0)) // 2), 16)
        self._devices = {host: f"delay{number % lines}" for number, host in enumerate(hosts)}

    def device_for(self, machine):
        """What is sent to this device arrives on it again after the delay. None: no delay."""
        return self._devices.get(machine)

    def start(self, log_path):
        if not (devices := sorted(set(self._devices.values()))):
            return
        system.batch("ip", [f"link add {name} up type veth peer name {name}-b" for name in devices])
        system.batch("ip", [f"link set {name}-b up" for name in devices])
        longest_ms = (self._one_way_us + self._jitter_us) / 1000
        slots = min(_LEAST_SLOTS + round(_SLOTS_FOR_EACH_MS * longest_ms), _MOST_SLOTS)
        settings = map(str, (self._one_way_us, self._jitter_us, self._seed % 2**30, slots))
        command = [system.lab_program("ferry-delay-line"), *settings, *(f"{d}-b" for d in devices)]
        with open(log_path, "ab") as log:
            self._process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=log, text=True, start_new_session=True
            )
        if (said := self._process.stdout.readline().strip()) != "ready":
            raise LabError(f"the delay line did not start: {said}")

    def check(self):
        if self._process and self._process.poll() is not None:
            raise LabError(f"the delay line exited with status {self._process.returncode}")
