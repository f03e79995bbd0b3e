"""A third kind of run: guarded rolls of bad firmware across two cells, under disruption budgets."""

import dataclasses
import json
import time

from tests.audit import run
from tests.audit.drills.patching import Roller, install_patch_command
from tests.audit.fault_injector import FaultInjector
from tests.audit.users import FINAL
from tests.lab import sandbox

_SOAK_S = 5
_HOLD_S = 4  # how long a halt is left alone, to see whether it holds
_BUDGETS = [
    {"name": "apps", "for_each": "app", "max_moving": 1},
    {"name": "all", "max_moving": 2},
]


class GuardedRoller(Roller):
    """Rolls firmware that kills guests, and then firmware whose patch fails on one later host."""

    def prepare(self):
        self._rolls = 0
        self._level = self._broken = self._deadly_level = None
        self._back = {}
        self.hosts = list(self.fleet.hosts)
        for number, host in enumerate(self.hosts * 2):
            self.create(host, 16, labels=[f"app=app{number % 3}"])

    def turn(self):
        job = self._roll(kills_guests=True)
        if self._await_halt(job):
            self.client.insist("POST", f"/v1/{job}/cancel")
        self.finish(job)
        self._deadly_level = None
        self._tidy_up()

        self._broken = self.draw.choice(self.hosts[len(self.hosts) // 2 :])  # not in the first cell
        job = self._roll(kills_guests=False)
        while halted := self._await_halt(job):
            self._broken = None
            for failure in halted.get("failures", []):
                self.client.insist("POST", f"/v1/hosts/{failure['host']}/retry")
            self.client.insist("POST", f"/v1/{job}/resume")
        self._tidy_up()

    def attend(self):
        super().attend()
        moving = {move.vm for move in self.fleet.migrations.in_flight()}
        for host in self.fleet.hosts.values():
            level = host.patch_level_file
            if level.exists() and level.read_text().strip() == self._deadly_level:
                for vm in {vm for vm, _, _ in host.guests()} - moving:
                    self.fleet.fault("kill_guest", host.name, vm=vm)

    def _deal_with_halts(self):
        """Does nothing: each turn resumes its own job, after checking that the halt holds."""

    def _roll(self, kills_guests):
        self._rolls += 1
        self._level = f"level-{self._rolls}"
        self._deadly_level = self._level if kills_guests else None
        request = {"kind": "rolling", "hosts": self.hosts, "mode": self.mode, "fill": True}
        job = self.submit(request | {"patch_level": self._level, "soak_s": _SOAK_S})
        facts = {"level": self._level, "soak_s": _SOAK_S, "kills_guests": kills_guests}
        self.fleet.records.add("rolls", job=job.removeprefix("jobs/"), **facts)
        return job

    def _await_halt(self, job):
        """The job, some seconds after it has halted; or None if it ends instead."""
        done = None

        def changed():
            status, seen = self.client.call("GET", f"/v1/{job}")
            stopped = status == 200 and (seen["halted"] or seen["state"] in FINAL)
            return (stopped or status == 200 and seen["hosts"]["done"] != done) and seen

        while seen := self.expect(f"{job} to patch a host, halt or end", changed):
            done = seen["hosts"]["done"]
            if seen["state"] in FINAL:
                break
            if seen["halted"]:
                time.sleep(_HOLD_S)
                return self.client.insist("GET", f"/v1/{job}")[1]
        return None

    def _tidy_up(self):
        vms = self.client.insist("GET", "/v1/vms")[1].get("items", [])
        lost = [vm for vm in vms if vm["state"] == "lost"]
        for vm in lost:
            self.delete(vm["id"])
        for host in self.hosts:
            self.reopen(host)
        for vm in lost:
            self.create(vm["host"], 16, labels=vm["labels"])


class Rolls(run.Run):
    FLEET = dataclasses.replace(run.Run.FLEET, hosts_per_rack=2, power_probe=False)

    def __init__(self, folder, seed, mode):
        super().__init__(folder, seed, mode)
        fleet, rules = self._fleet, sandbox.ROOT / "rules.json"
        rules.write_text(json.dumps({"budgets": _BUDGETS}))
        flags = {"patch-command": install_patch_command(), "rules-file": rules}
        for controller in fleet.controllers.values():
            controller.flags |= flags | {"max-in-flight": 8, "presume-lost-after-s": 300}
        cells = {place.name: place.cell for place in fleet.topology.hosts.values()}
        fleet.records.add("drills", ceiling=8, presume_s=300, cells=cells)
        for budget in _BUDGETS:
            fleet.records.add("budgets", **{"for_each": None} | budget)
        client, workloads = self._client("roller"), self._users.workloads
        self._roller = GuardedRoller(fleet, client, None, mode, workloads)
        racks = list(fleet.topology.racks)
        self._fault_injector = FaultInjector(fleet, seed, self._busy.stopping, racks, deadly=False)

    def _create_guests(self):
        self._roller.prepare()

    def _start_patcher(self):
        self._watching.every(0.1, self._roller.attend)

    def _start_load(self):
        """The store is never lost whole, as a halt would be forgotten with its job."""
        self._busy.every(0.5, self._roller.turn)
        self._repeat(self._busy, 0.5, self._users.turn_pages, "pager")
        self._busy.every(4, self._fault_injector.break_the_network)
        self._busy.every(4, self._fault_injector.break_a_host)
        self._busy.every(4, self._fault_injector.break_the_control_plane)
