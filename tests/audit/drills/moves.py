"""Drills on how guests move: in which order, how many at once, and how fast."""

import itertools
import signal
import time

from tests.audit.drills.operator import Operator
from tests.lab.fleet import credentials


class Evacuator(Operator):
    """Sends guests of different priorities from one rack to the other, and back."""

    def prepare(self):
        half = len(self.hosts) // 2
        self._racks = itertools.cycle([self.hosts[:half], self.hosts[half:]])
        self._restores_handled = 0
        for number, priority in enumerate(self.draw.sample(range(20), 3 * half)):
            self.create(self.hosts[number % half], 16, priority=priority)

    def turn(self):
        hosts = next(self._racks)
        request = {"kind": "evacuate", "hosts": hosts, "mode": self.mode, "fill": True}
        request |= self.draw.choice([{}, {"max_per_rack": 1}])
        job = self.submit(request, on_no_room=lambda: self._lift_restored_cordons(hosts))
        self.finish(job)
        self.expect(f"{self.cell} to be still", self._is_still)
        self.client.insist("GET", f"/v1/migrations?job={str(job).removeprefix('jobs/')}")
        for host in hosts:
            self.reopen(host)

    def _lift_restored_cordons(self, sources):
        """As the runbook says. It is done only once for each restore, to hide no other cordon."""
        restores = len(self.fleet.records.read("amnesia"))
        if restores > self._restores_handled:
            self._restores_handled = restores
            for host in self.hosts:
                if host not in sources:
                    self.reopen(host)

    def _is_still(self):
        path = f"/v1/migrations?active=true&cell={self.cell}"
        return self.client.call("GET", path)[1].get("items") == []


class Timekeeper(Operator):
    """Moves one new guest at a time under a bandwidth cap, and disturbs each move in one way."""

    def prepare(self):
        upsets = itertools.product(["cut", "renew", "crash", "upgrade"], ["hybrid", "postcopy"])
        self._upsets = itertools.cycle(upsets)

    def turn(self):
        upset, mode = next(self._upsets)
        pair = self.draw.sample(self.hosts, 2)
        vm = self.create(pair[0], 32)
        job = self.set_off(vm, pair[1], mode, "progress", self.draw.randint(40, 80))
        if upset == "renew":
            self._renew_certificates(vm, pair)
        elif upset == "upgrade":
            for host in pair:
                self.fleet.hosts[host].restart()
        else:
            self.fleet.fault(upset, self.draw.choice(pair), for_s=4).ended.wait()
        self.finish(job)
        self.expect_state(f"vms/{vm}", "running")
        self.delete(vm)

    def _renew_certificates(self, vm, names):
        began = time.time()
        credentials.certify_hosts(names, new_keys=True)
        for host in (self.fleet.hosts[name] for name in names):

            def reloads():
                return host.log_path.read_text().count('"certificates_reloaded"')

            before = reloads()
            host.process.send_signal(signal.SIGHUP)
            self.expect(f"{host.name} to reload its certificate", lambda: reloads() > before)
        self.fleet.records.add("renewals", began=began, vm=vm)
