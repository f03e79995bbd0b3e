"""A fleet whose hosts are patched as a roll calls for it, and an operator's view of that roll."""

import json
import shlex
import signal
import subprocess
import tempfile
from types import SimpleNamespace

from tests.lab import sandbox, system
from tests.lab.background import BackgroundWork
from tests.lab.fleet import credentials
from tests.lab.fleet.deployment import Deployment
from tests.lab.plan.topology import API_PORT
from tests.lab.run.runbook import PATCH_LEVEL, Patcher
from tests.integration.rigs.agents import Agents, until

ROLL = {"kind": "rolling", "hosts": ["all"], "patch_level": PATCH_LEVEL}


class Fleet(Agents, Deployment):
    """Hosts with two guests each. They are patched with `firmware` when they are called safe."""

    def __init__(self, firmware=None, flags=(), guests=2, hold=(), **shape):
        super().__init__(hold, memory_mib=128, link_mbit=0, start=False, **shape)
        self.controllers["c0"].flags |= dict(flags)
        for host in self.hosts.values():
            host.flags["labels"] = f"disk={'ssd' if host is self.c else 'hdd'}"
        self.start()
        for host in self.hosts.values():
            for number in range(guests):
                self.create(f"{host.name}-{number}", host)
        self.background = BackgroundWork()
        self.patcher = Patcher(self, SimpleNamespace(patch_s=0.2), self.background, lambda _: None)
        self.firmware = firmware
        self.patcher.firmware = lambda host: self.firmware
        self.background.every(0.1, self.patcher.step_if_rolling)

    def create(self, name, host, mib=8, **more):
        request = {"id": name, "host": host.name, "memory_mib": mib} | more
        self.api.insist("POST", "/v1/vms", request | {"workload": {"accesses_per_s": 20}})
        until(lambda: self.api.get(f"/v1/vms/{name}")["state"] == "running", f"{name} to run")

    def submit(self, request):
        self.job_id = self.api.insist("POST", "/v1/jobs", request)["id"]
        self.job_path = f"/v1/jobs/{self.job_id}"

    def await_job(self, condition):
        job = lambda: self.api.get(self.job_path)
        return until(lambda: (seen := job()) and condition(seen) and seen, "the job to get there")

    def halts(self, reason):
        """The API, the CLI and the dashboard all say so."""
        job = self.await_stop()
        assert job["state"] == "paused" and reason in job["reason"] and "time_left_s" not in job
        assert "A job has halted itself" in self.ferry("status").stdout
        watch = self.ferry(f"job watch {self.job_id}")
        assert watch.returncode == 1 and reason in watch.stderr
        page = self.dashboard()
        assert "No: it has halted itself" in page and "A job has halted itself" in page
        return job

    def needs_attention(self, title):
        until(lambda: title in self.ferry("status").stdout, f"the CLI to say '{title}'")
        assert title in self.dashboard()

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

    def patched(self):
        return [patch["host"] for patch in self.records.read("patches")]

    def moves(self, query=""):
        return self.api.items("/v1/migrations", query) or []

    def await_stop(self):
        """The job, once it has halted or ended."""
        return self.await_job(lambda job: job["halted"] or "ended_at" in job)

    def reload(self):
        self.controllers["c0"].process.send_signal(signal.SIGHUP)

    def reload_and_wait(self):
        reloads = lambda: self.controllers["c0"].log_path.read_text().count('"reloaded"')
        before = reloads()
        self.reload()
        until(lambda: reloads() > before, "the controller to reload its files")


def with_rules(**rules):
    path = sandbox.ROOT / "rules.json"
    path.write_text(json.dumps(rules))
    return {"rules-file": path}


def script(name, text):
    """Returns a command for one of the controller's flags."""
    (path := sandbox.ROOT / name).write_text(text + "\n")
    return f"sh {path}"


def wait_for(path):
    """A line of shell."""
    return f"until test -e {path}; do sleep 0.05; done"
