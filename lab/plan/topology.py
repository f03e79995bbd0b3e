"""The names and addresses of a fleet."""

import ipaddress
from dataclasses import dataclass

from lab.errors import LabError

MAX_HOSTS_PER_RACK = 250
LANE_PORT = 7500
METRICS_PORT = 7501
CONTROL_PORT = 7400
API_PORT = 7443
STORE_PORT = 2379
OPERATOR_ADDRESS = "10.0.0.1"


def _address(subnet, number):
    return str(ipaddress.IPv4Address("10.0.0.0") + 256 * subnet + number)


@dataclass(frozen=True)
class Place:
    """Where one machine is plugged in. A controller has no rack and no cell."""

    name: str
    address: str
    rack: str | None = None
    cell: str | None = None

    @property
    def mac(self):
        return "02:00:" + ipaddress.IPv4Address(self.address).packed.hex(":")


class Topology:
    def __init__(self, fleet):
        self.racks = {}  # name -> its hosts' names
        self.subnets = {}
        self.hosts = {}
        for number in range(fleet.racks):
            rack = f"r{number}"
            cell = f"cell{number // (fleet.racks_per_cell or fleet.racks)}"
            self.racks[rack] = [f"{rack}h{i}" for i in range(fleet.hosts_per_rack)]
            self.subnets[rack] = _address(number + 1, 0) + "/24"
            for i, name in enumerate(self.racks[rack]):
                self.hosts[name] = Place(name, _address(number + 1, i + 1), rack, cell)
        self.controllers = {
            f"c{i}": Place(f"c{i}", _address(0, 10 + i)) for i in range(fleet.controllers)
        }
        self.places = self.hosts | self.controllers
        self.names = {place.address: name for name, place in self.places.items()}
        self.first_cell = "cell0"

    def expand(self, names):
        """The hosts that a list of hosts, racks and `all` stands for, each once, in order."""
        hosts = []
        for name in names:
            if name == "all":
                hosts += self.hosts
            elif name in self.racks:
                hosts += self.racks[name]
            elif name in self.hosts:
                hosts.append(name)
            else:
                raise LabError(f"the fleet has no host or rack '{name}'")
        return list(dict.fromkeys(hosts))

    def machines_of(self, target):
        """The machines that a name, names joined by `+`, or a pair of hosts stands for."""
        if isinstance(target, str):
            return self.racks.get(target) or target.split("+")
        return list(target)
