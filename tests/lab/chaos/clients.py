"""The API's clients, which run concurrently. Each retries a request that got no answer."""

import itertools
import threading
import time

from tests.lab.chaos.fault_injector import SPARED
from tests.lab.fleet.api import ANSWER_TIMEOUT_S
from tests.lab.plan.scenario import FLAWS, Firmware
from tests.lab.run.runbook import FINAL_STATES

_POLL_S = 0.1
# A lost guest is deleted only after this long, so that a false report of loss has time to show.
_KEEP_LOST_S = 5
_ROLL_PATIENCE_S = 10  # then a roll that is held is cancelled
_PAGES = ("status", "hosts", "vms", "jobs", "migrations?active=true", "events?limit=50")


class Clients:
    def __init__(self, deployment, bmc, observer, guests, stopping):
        self.closing = threading.Event()  # no more jobs are begun
        self._deployment = deployment
        self._bmc = bmc
        self._api = deployment.api
        self._records = deployment.records
        self._observer = observer
        self._guests = guests
        self._stopping = stopping
        self._keys = itertools.count()
        self._lock = threading.Lock()
        self._claimed = set()
        self._replacing = set()

    def evacuate_a_host(self, draws):
        host = self._claim_host(draws)
        if host is None:
            self._stopping.wait(_POLL_S)
            return
        request = {"kind": "evacuate", "hosts": [host], "fill": draws.random() < 0.5}
        if self._run_job(request | {"max_per_host": draws.randint(1, 4)}, draws):
            self._inspect_host(host)
            self._reopen(host)
        self._claimed.remove(host)

    def roll_two_hosts(self, draws):
        """Flashes firmware that is mostly bad, and puts the hosts back once the roll has stopped."""
        hosts = list(filter(None, (self._claim_host(draws, but=SPARED) for _ in range(2))))
        if not hosts:
            self._stopping.wait(_POLL_S)
            return
        flaw, level = draws.choice((None, None, *FLAWS)), f"level-{next(self._keys)}"
        self._bmc.firmware = flaw and Firmware(flaw=flaw, after_s=draws.uniform(0, 2))
        self._bmc.level = lambda: level
        request = {"kind": "rolling", "hosts": hosts, "patch_level": level, "soak_s": 1}
        status, job = self._ask("POST", "/v1/jobs", request, {"Idempotency-Key": level})
        if status == 201:
            job = self._follow_roll(job)
            self._records.add("rolls", flaw=flaw, level=level, job=job)
        for host in hosts:
            while self._bmc.is_flashing(host) or self._reopen(host) == 409:
                self._stopping.wait(_POLL_S)
            self._bmc.mend()
            self._claimed.remove(host)
        self._stopping.wait(_POLL_S)

    def _follow_roll(self, job):
        """Returns the job as it was when it ended, halted or had taken too long."""
        path, deadline = f"/v1/jobs/{job['id']}", time.monotonic() + _ROLL_PATIENCE_S
        while job["state"] == "running" and time.monotonic() < deadline:
            if self.closing.wait(_POLL_S):
                break
            job = self._api.get(path) or job
        self._bmc.mend()
        self._ask("POST", f"{path}/cancel")
        while self._ask("GET", path)[1].get("state", "cancelled") not in FINAL_STATES:
            self._stopping.wait(_POLL_S)
        return job

    def reopen_closed_hosts(self):
        """An old disk or a change of leader undoes an uncordon. The checker asks which it was."""
        for name, host in self._deployment.hosts.items():
            if (host.ask(timeout_s=1) or {}).get("stays_closed"):
                self._records.add("found_closed", host=name)
                self._reopen(name)

    def _reopen(self, host):
        return self._ask("POST", f"/v1/hosts/{host}/uncordon")[0]

    def move_a_guest(self, draws):
        vm = draws.choice([vm for vm in list(self._guests) if vm not in self._observer.lost])
        if not self._run_job({"kind": "migrate", "vm": vm}, draws):
            self._stopping.wait(_POLL_S)

    def browse(self, draws):
        page = self._api.get(f"/v1/{(path := draws.choice(_PAGES))}") or {}
        if page.get("items") and not path.startswith("events"):
            self._api.get(f"/v1/{path.partition('?')[0]}/{draws.choice(page['items'])['id']}")
        rack = draws.choice(list(self._deployment.topology.racks))
        self._api.call("POST", "/v1/jobs", {"kind": "evacuate", "hosts": [rack], "dry_run": True})
        self._stopping.wait(0.5)

    def unreplaced(self):
        return sorted(self._observer.lost | self._replacing)

    def replace_lost_guests(self, draws):
        """Creates a new guest under each lost one's name, or the faults would soon leave nothing to
        move."""
        lost = self.unreplaced()
        if lost:
            self._stopping.wait(_KEEP_LOST_S)
        for vm in lost:
            # Delete by id, because a request that a cut delays may arrive after the name has been
            # reused.
            uid = self._ask("GET", f"/v1/vms/{vm}")[1].get("uid")
            while uid and self._ask("DELETE", f"/v1/vms/{uid}")[0] not in (404, None):
                self._stopping.wait(_POLL_S)
            self._replacing.add(vm)
            self._observer.forget(vm)
            if self._deployment.tenants:
                self._deployment.tenants.forget(vm)
            self._create_like(self._guests[vm], draws)
            self._replacing.remove(vm)

    def settle_conflicts(self):
        """The intruder is the only host that lies, so the other claim is the true one."""
        for vm in self._api.items("/v1/vms", "&state=conflict") or []:
            hosts = [claim["host"] for claim in vm["claims"]]
            honest = [host for host in hosts if host in self._deployment.hosts]
            self._records.add("conflicts", vm=vm["id"], hosts=hosts, has_liar=honest != hosts)
            host = vm["host"] if vm["host"] in honest else honest[0]
            self._api.call("POST", f"/v1/vms/{vm['uid']}/settle", {"host": host})

    def _create_like(self, lost, draws):
        name, seed = lost.name, draws.getrandbits(48)
        guest = self._guests[name] = lost.successor(name, seed)
        self._records.add("births", vm=name, seed=seed)
        # If its host is killed while a guest boots, the guest is neither running nor lost.
        hosts = sorted(SPARED & self._cell_of(lost.host))
        while not self._stopping.wait(_POLL_S):
            status, said = self._ask("GET", f"/v1/vms/{name}")
            if status == 404 or said.get("state") == "failed":
                self._ask(
                    "POST",
                    "/v1/vms",
                    self._deployment.request_for(guest) | {"host": draws.choice(hosts)},
                )
            elif said.get("state") not in ("creating", "unknown"):
                break
        if guest.is_linux:
            given_up = lambda: name in self._observer.lost or self._stopping.is_set()
            self._deployment.tenants.serve(guest, given_up)

    def _cell_of(self, host):
        places = self._deployment.topology.hosts
        return {name for name, place in places.items() if place.cell == places[host].cell}

    def _is_free(self, host):
        """Whether a job may take this host. Half of each cell stays in service, to receive
        guests."""
        cell = self._cell_of(host)
        return host not in self._claimed and len(cell & self._claimed) < len(cell) / 2

    def _claim_host(self, draws, but=()):
        listed = [
            h for h in self._api.items("/v1/hosts") or [] if h["id"] in self._deployment.hosts
        ]
        with self._lock:
            free = [host for host in listed if host["reachable"] and self._is_free(host["id"])]
            free = [host for host in free if host["id"] not in but]
            for host in draws.choices(free, [h["vms"] + 0.1 for h in free]) if free else []:
                self._claimed.add(host["id"])
                return host["id"]
        return None

    def _run_job(self, request, draws):
        """Follows a job to its end, and sometimes interferes with it. False if it was refused."""
        request["mode"] = draws.choice(("postcopy", "hybrid"))
        key = f"chaos-{next(self._keys)}"
        status, job = self._ask("POST", "/v1/jobs", request, {"Idempotency-Key": key})
        if status != 201:
            return False
        path, submitted = f"/v1/jobs/{job['id']}", time.time()
        meddling = draws.choices(((), ("cancel",), ("pause", "resume")), (8, 1, 1))[0]
        may_pause_late = False  # a request that timed out may still arrive, even after the resume
        for verb in meddling:
            self._stopping.wait(draws.uniform(0, 0.5))
            asked = time.monotonic()
            self._ask("POST", f"{path}/{verb}")
            may_pause_late |= verb == "pause" and time.monotonic() - asked > ANSWER_TIMEOUT_S
        while status in (200, 201) and job["state"] not in FINAL_STATES:
            self._stopping.wait(_POLL_S)
            status, answer = self._ask("GET", path)
            job = answer if status == 200 else job
            if may_pause_late and job["state"] == "paused":
                self._ask("POST", f"{path}/resume")
        self._records.add("jobs", submitted=submitted, meddling=meddling, status=status, job=job)
        return True

    def _inspect_host(self, name):
        """Records what a host that is called safe to reboot really holds."""
        _, said = self._ask("GET", f"/v1/hosts/{name}")
        host = self._deployment.hosts[name]
        if said.get("safe_to_reboot"):
            guests = [vm for vm, _, _ in host.guests()]
            if (host.ask(timeout_s=1) or {}).get("incarnation") == said["incarnation"]:
                self._records.add("emptied", host=name, guests=guests)

    def _ask(self, method, path, body=None, headers=None):
        """Retries until it is answered. Returns (None, {}) if the run ends first."""
        while not self._stopping.is_set():
            status, answer = self._api.call(method, path, body, headers)
            if status is not None:
                return status, answer
            time.sleep(_POLL_S)
        return None, {}
