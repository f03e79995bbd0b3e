"""What an operator does for a job, and no more: submit it, patch hosts, replace a dead store."""

import functools
import threading
import time

from tests.lab import system
from tests.lab.plan import schema

PATCH_LEVEL = "patched"
FINAL_STATES = ("completed", "failed", "cancelled")
_STORE_PATIENCE_S = 5
_MAYBE_SAFE = "&state=safe_to_reboot,patching"

# A scenario's faults are meant to lose guests and break moves, and its job to go on regardless.
UNGUARDED_ROLL = {
    "canary_hosts": 0,
    "patch_deadline_s": 0,
    "max_lost_guests": 10**9,
    "max_failed_moves": 10**9,
    "max_host_failures": 0,
    "must_fit": False,
}


@functools.cache
def _rolls_are_guarded():
    """The benchmarks also run the last release, whose API would refuse these keys."""
    return "--canary-hosts" in system.run(system.program("ferry"), "roll", "--help")


class JobKeeper:
    """Submits the job, follows it, and submits it again if the store has forgotten it."""

    def __init__(self, deployment, job):
        self._api = deployment.api
        self._records = deployment.records
        self._request = schema.given(job)
        del self._request["patch_s"], self._request["warmup_s"]
        trial = {key: self._request.pop(key, 0) for key in ("canary_hosts", "soak_s")}
        if _rolls_are_guarded():
            self._request |= (
                UNGUARDED_ROLL | trial if job.kind == "rolling" else {"must_fit": False}
            )
        if job.mode == "hybrid":
            self._request["mode"] = "warm"  # every version of the API knows this name
        if job.kind == "rolling":
            self._request["patch_level"] = PATCH_LEVEL
        self._id = None
        self._submissions = 0
        self._state = None
        self.ended = threading.Event()

    def step(self):
        if self.ended.is_set():
            return
        if self._id is None:
            key = {"Idempotency-Key": f"lab-{self._submissions}"}
            status, job = self._api.call("POST", "/v1/jobs", self._request, key)
        else:
            status, job = self._api.call("GET", f"/v1/jobs/{self._id}?limit=100")
        if status in (200, 201):
            self._id = job["id"]
            self._note(job["state"], job=job)
        elif status == 404:
            self._id = None
            self._submissions += 1
            self._note("forgotten")
        elif status is not None and not (status == 422 and self._submissions):
            # A new store knows no host until the host has reported, so only that refusal is
            # retried.
            self._note("failed", job={"reason": f"the API answered {status}: {job.get('error')}"})

    def _note(self, state, **facts):
        if state != self._state:
            self._state = state
            self._records.add("job", state=state, **facts)
        if state in FINAL_STATES:
            self.ended.set()


class Patcher:
    """Powers a host off as soon as the API calls it safe to reboot, with no check of its own."""

    def __init__(self, deployment, job, background, say):
        # What the patch does to a host: "fails", "never_returns" or "kills_guests". None if it
        # works.
        self.firmware = lambda host: None
        self._killers = set()
        self._deployment = deployment
        self._patch_s = job.patch_s
        self._background = background
        self._say = say
        self._boots_patched = set()

    def step(self, which=_MAYBE_SAFE):
        for host in list(self._killers):
            if host.guests() and not (host.ask() or {}).get("migrations"):
                host.kill_guest()
        for listed in self._deployment.api.items("/v1/hosts", which) or []:
            boot = listed["id"], listed.get("incarnation")
            host = self._deployment.hosts.get(listed["id"])  # it may be on another machine
            if (
                host
                and listed["safe_to_reboot"]
                and host.powered
                and boot not in self._boots_patched
            ):
                self._boots_patched.add(boot)
                self._background.once(self._patch, host)

    def step_if_rolling(self):
        """For a fleet whose jobs a person submits: patches hosts only while a rolling job runs."""
        jobs = self._deployment.api.get("/v1/jobs?state=running") or {"items": []}
        if any(job["kind"] == "rolling" for job in jobs["items"]):
            self.step("&state=patching")

    def _patch(self, host):
        self._say(f"patching {host.name}")
        began = time.time()
        guests = [vm for vm, _, _ in host.guests()]
        power_on = host.power_off()
        self._background.stopping.wait(self._patch_s)
        effect = self.firmware(host)
        if effect != "fails":
            host.patch_level_file.write_text(f"{PATCH_LEVEL}\n")
        self._deployment.records.add("patches", host=host.name, began=began, guests=guests)
        if effect == "kills_guests":
            self._killers.add(host)
        if effect != "never_returns":
            power_on()


class Inspector:
    """Records what a host really holds, when an evacuation first has it called safe to reboot."""

    def __init__(self, deployment):
        self._deployment = deployment
        self._seen = set()

    def step(self):
        for listed in self._deployment.api.items("/v1/hosts", _MAYBE_SAFE) or []:
            host = self._deployment.hosts.get(listed["id"])
            if host and listed["safe_to_reboot"] and host.name not in self._seen:
                self._seen.add(host.name)
                guests = [vm for vm, _, _ in host.guests()]
                self._deployment.records.add("emptied", host=host.name, guests=guests)


class StoreKeeper:
    """Starts a new store once the machines are back, if a majority of the disks are gone."""

    def __init__(self, deployment, say):
        self._controllers = list(deployment.controllers.values())
        self._records = deployment.records
        self._say = say
        self._down_since = None

    def step(self):
        lost = [controller for controller in self._controllers if controller.disk_lost]
        alive = [controller for controller in self._controllers if controller.powered]
        half = len(self._controllers) / 2
        if len(lost) > half:
            self._records.add("store", event="majority_lost")
        status = alive[0].store_status() if lost and len(alive) > half else None
        if status != "down" or len(lost) < half:
            self._down_since = None
        elif self._down_since is None:
            self._down_since = time.monotonic()
        elif time.monotonic() > self._down_since + _STORE_PATIENCE_S:
            first = min(alive, key=lambda controller: controller.disk_lost)
            self._say(f"starting a new store from {first.name}")
            self._records.add("store", event="begun_anew", first=first.name)
            first.begin_new_store()
            self._down_since = None
        if status == "whole":
            for controller in lost:
                controller.disk_lost = not controller.powered
