"""Hosts on a network, with their agents, and faults to do to them. Make one in a sandbox."""

import math
import shutil
from concurrent.futures import ThreadPoolExecutor

from tests.lab import sandbox, system
from tests.lab.errors import LabError
from tests.lab.fleet import credentials, holds
from tests.lab.fleet.events import EventFeed
from tests.lab.fleet.faults import Injector
from tests.lab.fleet.host import GUEST_RECORD_DIR, HUGE_DIR, Host
from tests.lab.network.filters import Filters
from tests.lab.network.wiring import Network
from tests.lab.plan.scenario import Fault
from tests.lab.plan.topology import LANE_PORT, Topology
from tests.lab.records import Records


def agent_flags(fleet):
    return {
        "memory-mib": fleet.host_memory_mib,
        "overcommit": "true" if fleet.overcommit else None,
        "unconfined-guests": None if system.has_landlock() else "true",
        "link-mbit": round(fleet.host_link_mbit) or None,
        "rack-uplink-mbit": round(fleet.rack_uplink_mbit) or None,
        "forwarding": None if fleet.forwarding else "false",
    }


def _fallback_flags(fleet, place):
    """As an operator might, the lab lets bulk transfer have half of the management network."""
    flags = {
        "fallback-listen": f"{place.fallback_address}:{LANE_PORT}",
        "fallback-bulk-mbit": math.ceil(fleet.fallback_mbit / 2) or None,
        "fallback-rack-bulk-mbit": math.ceil(fleet.fallback_uplink_mbit / 2) or None,
    }
    return system.known_flags("ferry-agent", flags)


class Testbed:
    __test__ = False  # pytest would collect this class because of its name

    def __init__(self, fleet, hold_points=(), keep=None, seed=0):
        """Builds the network, and starts nothing. Logs and records go to `keep`, if given."""
        self.fleet = fleet
        self.topology = Topology(fleet)
        self.records = Records(keep or sandbox.ROOT / "records")
        self.network = Network(self.topology, fleet, seed)
        self.network.build(self.records.log_path("delay-line"))
        self.filters = Filters(self.topology, self.network)
        self.injector = Injector(self, seed)
        self.holds = holds.HoldServer()
        system.mount("tmpfs", HUGE_DIR, "huge=always,size=0")
        GUEST_RECORD_DIR.mkdir()
        credentials.make(self.topology)
        flags = agent_flags(fleet)
        if hold_points:
            flags |= {"hold-socket": holds.SOCKET_PATH, "hold-points": ",".join(hold_points)}
        self.hosts = {}
        for name, place in self.topology.hosts.items():
            own_flags = flags | {"tls-dir": credentials.tls_dir("hosts", name)}
            if place.fallback_address:
                own_flags |= _fallback_flags(fleet, place)
            self.hosts[name] = Host(place, self.filters, self.records, own_flags)
            if fleet.pools:
                system.mount("tmpfs", self.hosts[name].pool_dir, "size=64g")
                self.hosts[name].flags["pools"] = f"local={self.hosts[name].pool_dir}"
        self.machines = dict(self.hosts)
        self.feed = EventFeed({name: host.log_path for name, host in self.hosts.items()})

    def start_agents(self):
        for host in self.hosts.values():
            host.start()
        for host in self.hosts.values():
            system.wait_until(lambda: self._answers(host), f"the agent of {host.name}", 60)

    def fault(self, do, target, vm=None, **keys):
        """Injects one fault now. Without `for_s`, it lasts until `end()` is called on the
        result."""
        return self.injector.inject(Fault(do=do, **keys), [target], vm and [vm])

    def on_hosts(self, function):
        """{host's name: function(host)}, for many hosts at a time."""
        with ThreadPoolExecutor(16) as pool:
            return dict(zip(self.hosts, pool.map(function, self.hosts.values())))

    def collect_guest_records(self):
        """Copies the guests' own records, as they are now, to the others."""
        shutil.copytree(GUEST_RECORD_DIR, self.records.guests_dir, dirs_exist_ok=True)

    @staticmethod
    def _answers(host):
        if host.process.poll() is not None:
            raise LabError(f"the agent of {host.name} exited: {host.log_path.read_text().strip()}")
        return host.ask()
