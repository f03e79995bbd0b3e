"""A scenario with all that follows from it, worked out before anything starts."""

import json
from dataclasses import replace
from pathlib import Path

from tests.lab.errors import LabError
from tests.lab.plan import placement, scenario
from tests.lab.plan.topology import Topology


class Plan:
    def __init__(self, document):
        self.document = document
        self.scenario = scenario.parse(document)
        self.topology = Topology(self.scenario.fleet)
        self.guests = placement.place(self.scenario, self.topology)
        self.to_move = placement.to_move(self.scenario, self.topology, self.guests)
        self.job_hosts = placement.hosts_to_empty(self.scenario, self.topology, self.guests)
        self.memory_mib = placement.memory_needed_mib(self.scenario, self.topology, self.guests)

    @classmethod
    def load(cls, path, seed=None, mode=None, flaw=None, whole_handover=False):
        try:
            document = json.loads(Path(path).read_text())
        except (OSError, ValueError) as error:
            raise LabError(f"can't read {path}: {error}") from None
        scenario.parse(document)
        if seed is not None:
            document["seed"] = seed
        if mode is not None:
            document["job"]["mode"] = mode
        if whole_handover:
            document["job"]["whole_handover"] = True
        if flaw is not None:
            document["firmware"] = document.get("firmware", {}) | {"flaw": flaw}
        return cls(document)

    @property
    def has_linux(self):
        return any(guest.is_linux for guest in self.guests.values())

    @property
    def is_crowded(self):
        """Whether its hosts and guests may keep every core of a large machine busy."""
        return len(self.guests) >= 300

    def measure(self, vm, data_bytes):
        self.guests[vm] = replace(self.guests[vm], measured_bytes=data_bytes)
        if vm in self.to_move:
            self.to_move[vm] = self.guests[vm]

    def require_memory(self):
        available_mib = placement.memory_available_mib()
        if self.memory_mib > available_mib:
            raise LabError(
                f"{self.scenario.name} needs {self.memory_mib / 1024:.1f} GiB of memory,"
                f" and {available_mib / 1024:.1f} GiB are available"
            )
