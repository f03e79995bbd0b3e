"""One machine's part of a fleet. It sees the other machines only through Ferry's API, as a user does."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from tests.lab import system
from tests.lab.fleet import credentials
from tests.lab.fleet.api import Api
from tests.lab.fleet.deployment import Deployment
from tests.lab.fleet.host import GUEST_RECORD_DIR, HUGE_DIR
from tests.lab.fleet.testbed import agent_flags
from tests.lab.plan.topology import CONTROL_PORT, Place
from tests.lab.share.machines import DISKS, SharedMachineController, SharedMachineHost

# Machines are started by hand, and not at one moment.
START_PATIENCE_S = 600
# All machines together ask about the whole fleet this often. More would load the API that they time.
_POLLS_PER_S = 10


@dataclass(frozen=True)
class _Endpoint:
    """A controller on another machine. The client can't see whether it runs, so it always tries."""

    name: str
    place: Place
    process: str
    undisturbed: bool = True


class FleetShare(Deployment):
    def __init__(self, plan, layout, index, records, credentials_dir, disks_dir):
        self.fleet = plan.scenario.fleet
        self.topology = topology = plan.topology
        self.records = records
        self.poll_s = max(1, len(layout.addresses) / _POLLS_PER_S)
        system.mount("tmpfs", HUGE_DIR, "huge=always,size=0")
        for link, folder in ((DISKS, disks_dir), (GUEST_RECORD_DIR, records.guests_dir)):
            folder.mkdir(parents=True, exist_ok=True)
            link.symlink_to(folder)
        credentials.FOLDER.symlink_to(credentials_dir)

        places = list(topology.controllers.values())
        flags = agent_flags(self.fleet)
        flags["controllers"] = ",".join(f"{place.address}:{CONTROL_PORT}" for place in places)
        self.hosts, self.controllers = {}, {}
        for name in layout.on([index]):
            place = topology.places[name]
            if name in topology.controllers:
                self.controllers[name] = SharedMachineController(place, records, topology)
                self.controllers[name].whole_handover = plan.scenario.job.whole_handover
            else:
                own_flags = flags | {"tls-dir": credentials.tls_dir("hosts", name)}
                self.hosts[name] = SharedMachineHost(
                    place, records, own_flags, layout.lane_ports[name]
                )
        self.machines = self.hosts | self.controllers
        first = index % len(places)
        self.api = Api([_Endpoint(p.name, p, p.name) for p in places[first:] + places], records)

    def start(self):
        for controller in self.controllers.values():
            controller.boot()
            controller.start()
        self.start_agents()

    def create(self, guests):
        """Asks for this machine's guests, once the whole fleet is up."""
        self.wait_for_count("hosts", len(self.topology.hosts), "in_service")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(self._create, (g for g in guests.values() if g.host in self.hosts)))

    def wait_for_count(self, kind, count, state):
        def reached():
            return (self.api.get("/v1/status") or {}).get(kind, {}).get(state) == count

        self._wait_for(reached, f"{count} {kind} to be {state}", START_PATIENCE_S, self.poll_s)

    def hosts_that_may_be_safe(self):
        """What the API says of each of our hosts whose own agent calls it safe to reboot."""
        for host in self.hosts.values():
            if host.powered and (host.ask(timeout_s=0.5) or {}).get("safe_to_reboot"):
                if answer := self.api.get(f"/v1/hosts/{host.name}"):
                    yield answer

    def leader(self):
        cells = (self.api.get("/v1/status") or {}).get("cells", [])
        return next((c.get("leader") for c in cells if c["id"] == self.topology.first_cell), None)

    def collect_guest_records(self):
        """They are written in place, so that they outlive the lab."""
