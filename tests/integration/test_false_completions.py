"""Ways in which a leader was once led to call a move complete, and have a split guest destroyed.

Each forces the order of reports that did the harm. The tests use only what every release's API has,
so that they can be run against an older one.
"""

import random
import time

from tests.lab import sandbox
from tests.lab.fleet.liar import Liar
from tests.integration.rigs.agents import Agents, sandboxed, until
from tests.integration.rigs.fleet import Fleet

OLD_MIB, NEW_MIB = 8, 32
WORKLOAD = {"seed": 7, "accesses_per_s": 20}
# A leader relayed a completion one second after it had inferred one.
RELAY_S = 4


class HeldFleet(Fleet):
    """Four hosts and a controller. Moves wait at a point only after `hold()`."""

    def __init__(self, power_probe=False):
        super().__init__(
            ["half", "finish"], link_mbit=0, start=False, hosts_per_rack=4, power_probe=power_probe
        )
        self.d = list(self.hosts.values())[3]
        self.controller = self.controllers["c0"]
        self.second_web_at = 0  # no process of the first guest of that name is made later
        self.release()
        self.start()

    def guest_of(self, record):
        return record.vm, record.created > self.second_web_at

    def hold(self, point):
        self._held[point].clear()
        self._closed.add(point)

    def vms(self, name):
        return [vm for vm in self.api.items("/v1/vms") or [] if vm["id"] == name]

    def await_running(self, name, host):
        shown = lambda: [(vm["state"], vm["host"]) for vm in self.vms(name)]
        until(lambda: ("running", host.name) in shown(), f"{name} to run on {host.name}")

    def await_host(self, host, state):
        shown = lambda: (self.api.get(f"/v1/hosts/{host.name}") or {}).get("state")
        until(lambda: shown() == state, f"{host.name} to be {state}")

    def create(self, name, host, mib):
        request = {"id": name, "host": host.name, "memory_mib": mib, "workload": WORKLOAD}
        vm = self.api.insist("POST", "/v1/vms", request)
        self.await_running(name, host)
        return vm.get("uid", name)

    def migrate(self, vm, to):
        self.api.insist("POST", "/v1/jobs", {"kind": "migrate", "vm": vm, "destination": to.name})

    def move_web(self, to):
        self.migrate("web", to)
        self.await_running("web", to)
        until(lambda: not self.api.items("/v1/jobs", "&state=running"), "the job to end")

    def replace_web(self, host):
        self.api.delete_vm("web")
        until(lambda: self.api.items("/v1/vms") == [], "the deletion")
        self.second_web_at = time.time()
        return self.create("web", host, NEW_MIB)

    def split(self, vm, to):
        self.hold("half")
        self.migrate(vm, to)
        self.reach("half")

    def keep_from_controller(self, host):
        return self.fault("cut", (host.name, self.controller.name))

    def survives(self, name, source, destination):
        """Both halves are there after any verdict has had time to land, and the move completes."""
        time.sleep(RELAY_S)
        for host in (source, destination):
            assert name in [vm for vm, _, _ in host.guests()], f"{name} is gone from {host.name}"
        self.release()
        until(lambda: name not in [vm for vm, _, _ in source.guests()], "the move to complete")
        assert destination.verify(name, 2, WORKLOAD)["ok"]


@sandboxed
def test_a_restored_store_knows_an_earlier_guest_of_that_name():
    fleet = HeldFleet()
    fleet.create("web", fleet.a, OLD_MIB)
    for host in (fleet.b, fleet.a, fleet.b):
        fleet.move_web(host)
    backup = str(sandbox.ROOT / "backup.db")
    assert fleet.controller.ask_store("backup", backup).returncode == 0
    fleet.split(fleet.replace_web(fleet.a), fleet.c)

    cut = fleet.keep_from_controller(fleet.c)  # the source is heard first
    fleet.controller.stop_store()
    assert fleet.controller.ask_store("recover", "--from", backup).returncode == 0
    fleet.controller.boot()
    until(lambda: any(vm["generation"] == 4 for vm in fleet.vms("web")), "the old record")
    fleet.await_host(fleet.a, "in_service")
    fleet.survives("web", fleet.a, fleet.c)
    cut.end()
    fleet.await_running("web", fleet.c)


@sandboxed
def test_a_host_boots_with_the_outcome_of_an_earlier_guest_of_that_name():
    fleet = HeldFleet(power_probe=True)
    fleet.create("web", fleet.a, OLD_MIB)
    fleet.hold("finish")
    fleet.migrate("web", fleet.b)
    fleet.reach("finish")
    cut = fleet.keep_from_controller(fleet.a)
    fleet.release()
    is_saved = lambda: any(path.is_file() for path in fleet.a.data_dir.glob("outcomes/*"))
    until(is_saved, "the outcome to be on the disk")
    off = fleet.fault("power_off", fleet.a.name)
    cut.end()
    fleet.await_host(fleet.a, "dead")
    fleet.await_running("web", fleet.b)
    fleet.api.delete_vm("web")
    until(lambda: fleet.api.items("/v1/vms") == [], "the deletion")

    fleet.fault("power_off", fleet.controller.name, disk="empty").end()
    for host in (fleet.c, fleet.d):
        fleet.await_host(host, "in_service")
    fleet.second_web_at = time.time()
    fleet.split(fleet.create("web", fleet.c, NEW_MIB), fleet.d)
    fleet.heal(off)
    fleet.await_host(fleet.a, "safe_to_reboot")  # cordoned, as it was down when the store was lost
    fleet.api.insist("POST", f"/v1/hosts/{fleet.a.name}/uncordon", {})
    fleet.await_host(fleet.a, "in_service")
    fleet.survives("web", fleet.c, fleet.d)
    fleet.await_running("web", fleet.d)


@sandboxed
def test_a_host_that_was_declared_dead_returns_with_a_guest_of_that_name():
    fleet = HeldFleet()
    fleet.create("web", fleet.b, OLD_MIB)
    fleet.move_web(fleet.a)
    cut = fleet.fault("cut", fleet.a.name)
    fleet.await_host(fleet.a, "unreachable")
    fleet.api.insist("POST", f"/v1/hosts/{fleet.a.name}/declare-dead", {})
    new = fleet.replace_web(fleet.c)
    fleet.heal(cut)
    fleet.await_host(fleet.a, "quarantined")
    fleet.split(new, fleet.d)

    # The new leader hears of the old guest first.
    cuts = [fleet.keep_from_controller(host) for host in (fleet.c, fleet.d)]
    fleet.heal(fleet.fault("crash", fleet.controller.name))
    fleet.await_host(fleet.a, "quarantined")
    fleet.await_host(fleet.c, "unreachable")
    for cut, host in zip(cuts, (fleet.c, fleet.d)):
        cut.end()
        fleet.await_host(host, "in_service")
    fleet.survives("web", fleet.c, fleet.d)
    fleet.await_running("web", fleet.d)
    assert fleet.a.verify("web", 2, WORKLOAD)["ok"]


@sandboxed
def test_a_third_host_reports_that_every_move_of_an_evacuation_has_completed():
    fleet = HeldFleet()
    ids = {f"g{n}": fleet.create(f"g{n}", fleet.a, OLD_MIB) for n in range(8)}
    for host in (fleet.c, fleet.d):
        fleet.api.insist("POST", f"/v1/hosts/{host.name}/cordon", {})
    liar = Liar(fleet.d.name, "r0", "cell0", int(fleet.d.ask()["incarnation"]))
    fleet.fault("crash", fleet.d.name)
    fleet.hold("half")
    job = {"kind": "evacuate", "hosts": [fleet.a.name], "fill": True}
    fleet.api.insist("POST", "/v1/jobs", job)
    fleet.reach("half", count=len(ids))

    draws = random.Random(1)
    claims = lambda: [liar.claim(draws, {"vm": uid}, 1, fleet.c.name) for uid in ids.values()]
    liar.report(fleet.controller, claims, for_s=RELAY_S)
    assert liar.reports_heeded >= 5
    for host in (fleet.a, fleet.b):
        assert sorted(vm for vm, _, _ in host.guests()) == sorted(ids)
    fleet.release()
    for name in ids:
        fleet.await_running(name, fleet.b)
        assert fleet.b.verify(name, 2, WORKLOAD)["ok"]
    refusals = fleet.api.get("/v1/events?kind=audit&state=refused")["items"]
    assert {event["vm_uid"] for event in refusals} == set(ids.values())


@sandboxed
def test_the_proof_of_an_earlier_move_frees_no_later_image():
    bed = Agents(hold=["finish"])
    vm = bed.boot(64)
    first = bed.move(vm)
    bed.reach("finish")
    bed.fault("cut", first.path)
    bed.release()
    first.arrive()
    second = bed.move(vm, bed.c, bandwidth_mbit=20)
    second.wait("started")
    (proof,) = bed.b.ask()["guests"][0]["proofs"]
    second.tell(bed.b, "COMPLETED", proof=proof)
    until(lambda: second.lines("false_proof") or second.lines("ended"), "the source's answer")
    assert not second.lines("ended") and vm.state(bed.b) == "FROZEN"
