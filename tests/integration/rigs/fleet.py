"""A whole deployment on the lab's network, driven through the API and the CLI as an operator would."""

import shlex
import signal
import subprocess
import tempfile

from tests.lab import system
from tests.lab.check import guest_record
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.plan.topology import API_PORT
from tests.integration.rigs.agents import Agents, until


class Fleet(Agents, Deployment):
    """Hosts `a`, `b` and `c` under a controller, unless `shape` has other keys of a scenario's
    fleet. Make one in a `sandboxed` test."""

    GUEST_MIB = 32
    WORKLOAD = {"seed": 1, "pattern": "uniform", "accesses_per_s": 200}

    def __init__(self, hold=(), flags=(), start=True, **shape):
        super().__init__(hold, start=False, **{"memory_mib": 1024, "link_mbit": 1000} | shape)
        for controller in self.controllers.values():
            controller.flags |= dict(flags)
        if start:
            self.start()

    def create(self, name, host, mib=None, workload=(), **more):
        request = {"id": name, "host": host.name, "memory_mib": mib or self.GUEST_MIB} | more
        self.api.insist("POST", "/v1/vms", request | {"workload": self.WORKLOAD | dict(workload)})
        until(lambda: self.vm(name)["state"] == "running", f"{name} to run")

    def submit(self, request):
        """Until the next, this is the job that the other methods mean."""
        self.job_id = self.api.insist("POST", "/v1/jobs", request)["id"]
        self.job_path = f"/v1/jobs/{self.job_id}"
        return self.job_id

    def await_job(self, condition):
        job = lambda: self.api.get(self.job_path)
        return until(lambda: (seen := job()) and condition(seen) and seen, "the job to get there")

    def ends(self, state="completed"):
        assert self.await_job(lambda job: "ended_at" in job)["state"] == state

    def ferry(self, line):
        command = [system.program("ferry"), "--config", credentials.CLI_CONFIG, *shlex.split(line)]
        return subprocess.run(command, capture_output=True, text=True)

    def must(self, line):
        assert (done := self.ferry(line)).returncode == 0, done.stderr
        return done.stdout

    def dashboard(self):
        token = credentials.READ_ONLY_TOKEN.read_text().strip()
        url = f"https://{self.controllers['c0'].place.address}:{API_PORT}/#token={token}"
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
            flags = ["--headless", "--no-sandbox", "--ignore-certificate-errors", "--dump-dom"]
            flags += ["--no-proxy-server", "--virtual-time-budget=2000"]
            command = ["chromium", *flags, f"--user-data-dir={profile}", url]
            return subprocess.run(command, capture_output=True, text=True, timeout=120).stdout

    def needs_attention(self, title):
        until(lambda: title in self.ferry("status").stdout, f"the CLI to say '{title}'")
        assert title in self.dashboard()

    def host(self, name):
        return until(lambda: self.api.get(f"/v1/hosts/{name}"), "an answer")

    def vm(self, name):
        return until(lambda: self.api.get(f"/v1/vms/{name}"), "an answer")

    def moves(self, query=""):
        return self.api.items("/v1/migrations", query) or []

    def reload(self):
        self.controllers["c0"].process.send_signal(signal.SIGHUP)

    def reload_and_wait(self):
        reloads = lambda: self.controllers["c0"].log_path.read_text().count('"reloaded"')
        before = reloads()
        self.reload()
        until(lambda: reloads() > before, "the controller to reload its files")

    def split(self, name, destination, mbit):
        """Returns a function that gives the API's view of the move, once the guest is split."""
        self.submit(
            {"kind": "migrate", "vm": name, "destination": destination.name, "bandwidth_mbit": mbit}
        )
        move = until(lambda: self.vm(name).get("migration"), "the move")
        look = lambda: self.api.get(f"/v1/migrations/{move}")
        until(lambda: look()["state"] == "postcopy" and look()["bytes_done"], "post-copy")
        return look

    def concerns(self):
        return {concern["kind"] for concern in self.api.get("/v1/status").get("concerns", [])}

    def record(self, name):
        """The record file that the guest's newest process wrote."""
        ours = [r for r in guest_record.read_all(GUEST_RECORD_DIR) if r.vm == name and r.runs]
        return max(ours, key=lambda record: record.created)

    def verify(self, name):
        until(lambda: self.vm(name)["state"] == "running", f"{name} to be at rest")
        assert f"{name}: verified" in self.says(f"vm verify {name}")

    def says(self, line):
        """What the CLI prints, on one line."""
        return " ".join(self.ferry(line).stdout.split())
