"""The names and addresses of a fleet."""

import ipaddress
from dataclasses import dataclass, replace

from tests.lab.errors import LabError

MAX_HOSTS_PER_RACK = 250
LANE_PORT = 7500
METRICS_PORT = 7501
CONTROL_PORT = 7400
API_PORT = 7443
STORE_PORT = 2379
OPERATOR_ADDRESS = "10.0.0.1"
MAIN, FALLBACK = "main", "fallback"  # the networks; the second is the management network
_FIRST_ADDRESSES = {MAIN: "10.0.0.0", FALLBACK: "10.128.0.0"}


def _address(subnet, number, network=MAIN):
    return str(ipaddress.IPv4Address(_FIRST_ADDRESSES[network]) + 256 * subnet + number)


@dataclass(frozen=True)
class Place:
    """Where one machine is plugged in. A controller has no rack and no cell."""

    name: str
    address: str
    rack: str | None = None
    cell: str | None = None
    fallback_address: str | None = None
    hardware: str | None = None

    def address_on(self, network):
        return self.address if network == MAIN else self.fallback_address

    def mac_on(self, network):
        return "02:00:" + ipaddress.IPv4Address(self.address_on(network)).packed.hex(":")


class Topology:
    def __init__(self, fleet):
        has_fallback = fleet.fallback_mbit or fleet.fallback_uplink_mbit
        self.networks = (MAIN, FALLBACK) if has_fallback else (MAIN,)
        self.racks = {}  # name -> its hosts' names
        self._subnets = {}  # rack -> its number in addresses
        self.hosts = {}
        for number in range(fleet.racks):
            rack = f"r{number}"
            cell = f"cell{number // (fleet.racks_per_cell or fleet.racks)}"
            self.racks[rack] = [f"{rack}h{i}" for i in range(fleet.hosts_per_rack)]
            self._subnets[rack] = number + 1
            for i, name in enumerate(self.racks[rack]):
                self.hosts[name] = self._place(name, number + 1, i + 1, rack, cell)
        for hardware, names in fleet.hardware.items():
            for name in self.expand(names):
                self.hosts[name] = replace(self.hosts[name], hardware=hardware)
        self.controllers = {
            f"c{i}": self._place(f"c{i}", 0, 10 + i) for i in range(fleet.controllers)
        }
        self.places = self.hosts | self.controllers
        self.names = {  # address -> (its machine, its network)
            place.address_on(network): (name, network)
            for name, place in self.places.items()
            for network in self.networks
        }
        self.rated_mbit = {  # network -> machine or rack -> the cap on its link, or 0
            MAIN: self._caps(fleet.host_link_mbit, fleet.rack_uplink_mbit),
            FALLBACK: self._caps(fleet.fallback_mbit, fleet.fallback_uplink_mbit),
        }
        self.first_cell = "cell0"

    def addresses(self, name, network):
        """A machine's address, or a rack's subnet."""
        if name in self.racks:
            return _address(self._subnets[name], 0, network) + "/24"
        return self.places[name].address_on(network)

    @staticmethod
    def outside_racks(network):
        """The subnet of the controllers and the operator."""
        return _address(0, 0, network) + "/24"

    def networks_named(self, name):
        """What a fault's `network` stands for."""
        return self.networks if name == "both" else (name or MAIN,)

    def links_between(self, source, destination):
        """(the host or rack whose link it is, the direction) for each link from host to host."""
        near, far = self.hosts[source].rack, self.hosts[destination].rack
        uplinks = [(near, "out"), (far, "in")] if near != far else []
        return [(source, "out"), *uplinks, (destination, "in")]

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

    def _place(self, name, subnet, number, rack=None, cell=None):
        addresses = {network: _address(subnet, number, network) for network in self.networks}
        return Place(name, addresses[MAIN], rack, cell, addresses.get(FALLBACK))

    def _caps(self, host_mbit, uplink_mbit):
        return (
            dict.fromkeys(self.controllers, 0)
            | dict.fromkeys(self.hosts, host_mbit)
            | dict.fromkeys(self.racks, uplink_mbit)
        )
