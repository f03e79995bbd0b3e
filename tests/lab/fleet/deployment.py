"""A whole Ferry on a testbed: store, controllers, agents and guests."""

import sys
from concurrent.futures import ThreadPoolExecutor

from tests.lab import system
from tests.lab.errors import LabError
from tests.lab.fleet import disks
from tests.lab.fleet.api import Api
from tests.lab.fleet.controller import Controller
from tests.lab.fleet.migrations import Migrations
from tests.lab.fleet.testbed import Testbed
from tests.lab.linux.tenants import Tenants
from tests.lab.plan.topology import CONTROL_PORT, FALLBACK, MAIN


class Deployment(Testbed):
    def __init__(self, fleet, hold_points=(), keep=None, seed=0, real_vms=False):
        super().__init__(fleet, hold_points, keep, seed)
        self.controllers = {
            name: Controller(place, self.filters, self.records, self.topology, fleet.power_probe)
            for name, place in self.topology.controllers.items()
        }
        self.machines |= self.controllers
        flags = {"controllers": self._control_addresses(MAIN)}
        if FALLBACK in self.topology.networks:
            others = {"fallback-controllers": self._control_addresses(FALLBACK)}
            flags |= system.known_flags("ferry-agent", others)
        for host in self.hosts.values():
            host.flags |= flags
        self.tenants = Tenants(self.hosts, self.records) if real_vms else None
        self.api = Api(self.controllers.values(), self.records)
        self.migrations = Migrations()
        self.feed.listeners.append(self.migrations.observe)

    def start(self):
        for controller in self.controllers.values():
            controller.boot()
            controller.start()
        self.start_agents()
        self._wait_for(self._all_hosts_known, "the controllers to list every host", 90)
        if self.tenants:
            self._wait_for(self._all_hosts_offer_real_vms, "the hosts to offer real VMs", 60)

    def create(self, guests):
        """Returns once they all run."""
        terms = self._terms()
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(self._create, guests.values()))
        patience_s = 60 + sum(guest.resident_mib for guest in guests.values()) / 100
        self._wait_for(lambda: self._all_running(guests, terms), "the guests to boot", patience_s)
        if real := [guest for guest in guests.values() if guest.is_linux]:
            with ThreadPoolExecutor(len(real)) as pool:
                list(pool.map(self.tenants.serve, real))

    def request_for(self, guest):
        if not guest.is_linux:
            return guest.request
        in_the_xml = ("memory_mib", "vcpus")
        request = {key: value for key, value in guest.request.items() if key not in in_the_xml}
        return request | {"domain": self.tenants.domain_of(guest)}

    def check_saved_writes(self, guest):
        """Whether the true copy of a lost guest's disk has every write that was saved."""
        uid = self.api.insist("GET", f"/v1/vms/{guest.name}", None)["uid"]
        return disks.check_saved_writes(guest.name, uid, guest.workload, self.hosts.values())

    def verify(self, host, guest, generation, timeout_s=600):
        """Whether its memory is right: `ok` is true, or false, or there is an `error`."""
        if guest.is_linux:
            return self.tenants.verify(guest.name, timeout_s)
        return host.verify(guest.name, generation, guest.workload, timeout_s)

    def leader(self):
        """The name of the controller that leads the first cell, if a working one does."""
        for cell in (self.api.get("/v1/status") or {}).get("cells", []):
            if cell["id"] == self.topology.first_cell and cell["available"]:
                return cell["leader"] if self.controllers[cell["leader"]].undisturbed else None
        return None

    def watch(self):
        """Records every machine's usage. Returns those on which a program died by itself."""
        for machine in self.machines.values():
            machine.watch()
        return [machine for machine in self.machines.values() if machine.died]

    def _control_addresses(self, network):
        places = self.topology.controllers.values()
        return ",".join(f"{place.address_on(network)}:{CONTROL_PORT}" for place in places)

    def _wait_for(self, condition, what, timeout_s, every_s=0.2):
        def alive_and_so():
            for machine in self.watch():
                logs = machine.log_path.parent.glob(f"{machine.name}[.-]*")
                last_words = [line for log in logs for line in log.read_text().splitlines()[-2:]]
                raise LabError(f"a program on {machine.name} exited: {' '.join(last_words)}")
            return condition()

        system.wait_until(alive_and_so, what, timeout_s, every_s)

    def _all_hosts_known(self):
        hosts = self.api.items("/v1/hosts") or []
        return sum(host["reachable"] for host in hosts) == len(self.hosts)

    def _all_hosts_offer_real_vms(self):
        offers = [host.get("hypervisor", "") for host in self.api.items("/v1/hosts") or [{}]]
        for offer in offers:
            if offer.startswith("unavailable") and "yet to hear" not in offer:
                raise LabError(f"a host's hypervisor is {offer}")
        return all(offer.startswith("QEMU") for offer in offers)

    def _create(self, guest):
        self.api.insist("POST", "/v1/vms", self.request_for(guest))

    def _terms(self):
        return [cell.get("term") for cell in self.api.insist("GET", "/v1/status", None)["cells"]]

    def _all_running(self, guests, terms):
        """A new leader creates no guest from a stored record, so its client has to ask again."""
        vms = self.api.items("/v1/vms") or []
        for vm in vms:
            was_never_made = vm["state"] == "failed" and "no longer has the image" in vm["reason"]
            if was_never_made and self._terms() != terms:
                print(f"lab: a leader changed while {vm['id']} was created", file=sys.stderr)
                self._create(guests[vm["id"]])
            elif vm["state"] in ("failed", "lost"):
                raise LabError(f"{vm['id']} did not boot: {vm.get('reason')}")
        return sum(vm["state"] == "running" for vm in vms) == len(guests)
