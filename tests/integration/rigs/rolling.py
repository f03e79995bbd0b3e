"""A fleet whose hosts are patched as a roll calls for it, and an operator's view of that roll."""

import json

from tests.lab import sandbox
from tests.lab.background import BackgroundWork
from tests.lab.fleet.bmc import PATCH_LEVEL, Bmc
from tests.lab.plan.scenario import Firmware
from tests.lab.run.runbook import Patcher
from tests.integration.rigs import fleet

ROLL = {"kind": "rolling", "hosts": ["all"], "patch_level": PATCH_LEVEL}
WORD = "ferry: no reboot is pending"
# How long a test watches for something that must not happen. A wrong leader does it within 0.5 s.
WATCH_S = 2
LATE = 3600  # a flaw's `after_s`, if it is to wait until the test hurries the BMC


class Fleet(fleet.Fleet):
    """Hosts with two guests each. They are flashed with firmware that has this flaw when they are
    called safe, or when a controller's patch command asks."""

    GUEST_MIB = 8
    WORKLOAD = {"accesses_per_s": 20}

    def __init__(self, flaw=None, flags=(), guests=2, hold=(), by_command=False, **shape):
        super().__init__(hold, flags, start=False, **{"memory_mib": 128, "link_mbit": 0} | shape)
        for host in self.hosts.values():
            disk = f"disk={'ssd' if host is self.c else 'hdd'}"
            host.flags["labels"] = ",".join(filter(None, [disk, host.flags["labels"]]))
        self.background = BackgroundWork()
        self.bmc = Bmc(self, self.background, patch_s=0.2)
        self.use_firmware(flaw)
        if by_command:
            self.bmc.serve_patch_command()
        self.start()
        for host in self.hosts.values():
            for number in range(guests):
                self.create(f"{host.name}-{number}", host)
        if "patch-command" not in self.controllers["c0"].flags:
            self.background.every(0.1, Patcher(self, self.bmc, self.background).step_if_rolling)

    def use_firmware(self, flaw, **keys):
        """For the flashes from now on. None is good firmware."""
        self.bmc.firmware = flaw and Firmware(flaw=flaw, **keys)

    def halts(self, reason):
        """The API, the CLI and the dashboard all say so."""
        job = self.await_stop()
        assert job["state"] == "halted" and reason in job["reason"] and "time_left_s" not in job
        assert "A job has halted itself" in self.ferry("status").stdout
        watch = self.ferry(f"job watch {self.job_id}")
        assert watch.returncode == 1 and reason in watch.stderr
        page = self.dashboard()
        assert "A job has halted itself" in page and "Nothing needs attention" not in page
        return job

    def patched(self):
        return [patch["host"] for patch in self.records.read("patches")]

    def await_stop(self):
        """The job, once it has halted or ended."""
        return self.await_job(lambda job: job["halted"] or "ended_at" in job)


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
