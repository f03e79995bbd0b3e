"""What all drills share. Each has a cell to itself, so that it knows what should happen there."""

import contextlib
import itertools
import time

from tests.audit.users import FINAL
from tests.lab import system
from tests.lab.errors import LabError

_PATIENCE_S = 90
_TRIES = 5
_ACCESSES_PER_S = 200


class Operator:
    def __init__(self, fleet, client, cell, mode, workloads):
        self.fleet = fleet
        self.client = client
        self.draw = client.random
        self.mode = mode
        self.cell = cell
        self.hosts = [place.name for place in fleet.topology.hosts.values() if place.cell == cell]
        self._workloads = workloads
        self._serial = itertools.count(1)

    def expect(self, what, condition):
        """Waits for something that the documents say will come, and writes down whether it did."""
        began, value = time.time(), None
        with contextlib.suppress(LabError):
            value = system.wait_until(condition, what, _PATIENCE_S, 0.2)
        self.fleet.records.add("waits", began=began, what=what, came=bool(value))
        return value

    def state(self, path):
        status, answer = self.client.call("GET", f"/v1/{path}")
        return "absent" if status == 404 else answer.get("state")

    def expect_state(self, path, *states):
        return self.expect(f"{path} to be {states[0]}", lambda: self.state(path) in states)

    def create(self, host, memory_mib, **more):
        name = f"{self.client.name}-{next(self._serial):03}"
        workload = {"seed": self.draw.getrandbits(31), "accesses_per_s": _ACCESSES_PER_S}
        self._workloads[name] = workload
        request = {"id": name, "host": host, "memory_mib": memory_mib, "workload": workload} | more

        def runs():
            state = self.state(f"vms/{name}")
            if state in ("absent", "failed"):  # a new leader creates nothing from a stored record
                self.client.call("POST", "/v1/vms", request)
            return state == "running"

        self.expect(f"{name} to boot", runs)
        return name

    def delete(self, vm):
        def gone():
            status, listed = self.client.call("GET", f"/v1/vms/{vm}")
            if status == 200:
                self.client.delete(listed)
            return self.state(f"vms/{vm}") == "absent"

        self.expect(f"{vm} to be deleted", gone)

    def submit(self, request, on_no_room=lambda: None):
        """The job's path. It is refused for a while if the hosts have yet to report."""
        key = f"{self.client.name}-{next(self._serial)}"

        def accepted():
            status, job = self.client.call("POST", "/v1/jobs", request, key=key)
            if status == 422:
                on_no_room()
            return status == 201 and f"jobs/{job['id']}"

        return self.expect(f"{request} to be accepted", accepted)

    def finish(self, job):
        self.expect_state(job, *FINAL, "absent")

    def set_off(self, vm, destination, mode, event, mbit):
        """Starts a slow move, again if need be, and returns its job once that event is logged."""
        request = {"kind": "migrate", "vm": vm, "destination": destination}
        request |= {"mode": mode, "bandwidth_mbit": mbit}

        def under_way():
            return any(m.vm == vm and m.has(event) for m in self.fleet.migrations.all())

        for _ in range(_TRIES):
            job = self.submit(request)
            self.expect(
                f"{vm} to set off", lambda: under_way() or self.state(job) in (*FINAL, "absent")
            )
            if under_way():
                return job
        raise LabError(f"{request} did not set off in {_TRIES} jobs")

    def reopen(self, host):
        def in_service():
            self.client.call("POST", f"/v1/hosts/{host}/uncordon")
            return self.state(f"hosts/{host}") == "in_service"

        self.expect(f"{host} to be back in service", in_service)
