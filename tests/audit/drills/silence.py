"""The drill for a silent host, with no power probe: wait, or declare it dead, rightly or not."""

import itertools
import time

from tests.audit.drills.operator import Operator

# What is done, to which end of the guest's move (None: it does not move), and whether we declare.
_CASES = [
    ("cut", None, True),
    ("cut", "destination", True),
    ("power_off", "source", True),
    ("pause", "source", False),
    ("cut", "source", True),
    ("power_off", "destination", True),
    ("pause", "destination", True),
    ("cut", "destination", False),
]


class Coroner(Operator):
    def prepare(self):
        self._cases = itertools.cycle(self.draw.sample(_CASES, len(_CASES)))

    def turn(self):
        do, end, declare = next(self._cases)
        source, destination = self.draw.sample(self.hosts, 2)
        host = destination if end == "destination" else source
        vm = self.create(source, 32)
        job = end and self.set_off(vm, destination, "postcopy", "started", 40)
        fault = self.fleet.fault(do, host)
        # A restored store may never have heard of the guest. Another check sees that nothing else
        # forgets one.
        self.expect_state(f"vms/{vm}", "presumed_lost", "absent")
        if declare:
            self.expect(f"{vm} to be lost with {host}", lambda: self._declare(host, vm))
        fault.end()
        if declare and do != "power_off":
            self._offer_guests(host)
        if not declare or (do != "power_off" and end != "source"):
            self.expect_state(f"vms/{vm}", "running")
            self._verify(vm)
        self.reopen(host)
        if job:
            self.finish(job)
        self.delete(vm)

    def _declare(self, host, vm):
        if self.state(f"hosts/{host}") in ("unreachable", "dead"):
            self.client.call("POST", f"/v1/hosts/{host}/declare-dead")
        return self.state(f"vms/{vm}") in ("lost", "absent")

    def _offer_guests(self, host):
        """Tries to put guests on a host that has come back after it was declared dead."""
        self.expect(f"{host} to be heard again", lambda: self._is_heard(host))
        request = {"id": f"bait-{self.draw.getrandbits(24)}", "host": host, "memory_mib": 8}
        self.client.insist("POST", "/v1/vms", request)
        time.sleep(3)

    def _is_heard(self, host):
        return self.client.call("GET", f"/v1/hosts/{host}")[1].get("reachable")

    def _verify(self, vm):
        def verified():
            result = self.client.call("GET", f"/v1/vms/{vm}")[1].get("verification", {})
            if result.get("result") in (None, "unverified"):
                self.client.call("POST", f"/v1/vms/{vm}/verify")
            return result.get("result") == "verified"

        self.expect(f"{vm} to be verified", verified)
