"""A whole deployment on the lab's network, driven through the API and the CLI as an operator would."""

import functools
import subprocess

import pytest

from tests.lab import sandbox, system
from tests.lab.check import guest_record
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.plan.scenario import Fleet
from tests.integration.rigs.agents import until


def managed(test):
    """Runs a test in its own namespaces."""
    run = lambda arguments: test(**arguments)
    return pytest.mark.parallel(functools.wraps(test)(lambda **given: sandbox.run(run, given)))


class Managed(Deployment):
    """Hosts `a`, `b` and so on, all started, with one controller."""

    def __init__(self, racks=1, hosts_per_rack=3, **fleet):
        shape = {"host_memory_mib": 1024, "host_link_mbit": 1000} | fleet
        super().__init__(Fleet(racks=racks, hosts_per_rack=hosts_per_rack, **shape), [])
        self.start()
        self.a, self.b, *_ = self.hosts.values()

    def create(self, name, host, mib=32, **workload):
        workload = {"seed": 1, "pattern": "uniform", "accesses_per_s": 200} | workload
        request = {"id": name, "host": host.name, "memory_mib": mib, "workload": workload}
        self.api.insist("POST", "/v1/vms", request)
        until(lambda: self.vm(name)["state"] == "running", f"{name} to run")

    def submit(self, **request):
        return self.api.insist("POST", "/v1/jobs", request)["id"]

    def split(self, name, destination, mbit):
        """Returns a function that gives the API's view of the move, once the guest is split."""
        self.submit(kind="migrate", vm=name, destination=destination.name, bandwidth_mbit=mbit)
        move = until(lambda: self.vm(name).get("migration"), "the move")
        look = lambda: self.api.get(f"/v1/migrations/{move}")
        until(lambda: look()["state"] == "postcopy" and look()["bytes_done"], "post-copy")
        return look

    def vm(self, name):
        return self.api.get(f"/v1/vms/{name}")

    def concerns(self):
        return {concern["kind"] for concern in self.api.get("/v1/status").get("concerns", [])}

    def ends(self, job):
        state = lambda: self.api.get(f"/v1/jobs/{job}")["state"]
        until(lambda: state() not in ("running", "cancelling"), "the job to end")
        return state()

    def record(self, name):
        """The record file that the guest's newest process wrote."""
        ours = [r for r in guest_record.read_all(GUEST_RECORD_DIR) if r.vm == name and r.runs]
        return max(ours, key=lambda record: record.created)

    def verify(self, name):
        until(lambda: self.vm(name)["state"] == "running", f"{name} to be at rest")
        assert f"{name}: verified" in self.cli("vm", "verify", name)

    def cli(self, *arguments):
        """Its output, on one line."""
        command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, *arguments]
        return " ".join(subprocess.run(command, capture_output=True, text=True).stdout.split())
