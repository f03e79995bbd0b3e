"""Which machine runs which racks and controllers, and at what addresses."""

import collections
import dataclasses
import ipaddress

from tests.lab.errors import LabError

_FIRST_LANE_PORT = 8000


class Layout:
    """Each controller has a machine, from `controllers_from` on. Racks are dealt round the
    machines, from `racks_from` on."""

    def __init__(self, topology, addresses, controllers_from, racks_from):
        """Gives the topology's places the addresses of their machines."""
        self.addresses = [_checked(address) for address in addresses]
        self.controllers_from = controllers_from
        self.racks_from = racks_from
        if len(addresses) < max(controllers_from + len(topology.controllers), racks_from + 1):
            raise LabError(f"{len(addresses)} machines are too few for the controllers and racks")
        self.machine_of = {name: i for i, name in enumerate(topology.controllers, controllers_from)}
        self.lane_ports = {}
        hosts_on = collections.Counter()
        for number, hosts in enumerate(topology.racks.values()):
            index = racks_from + number % (len(addresses) - racks_from)
            for host in hosts:
                self.machine_of[host] = index
                self.lane_ports[host] = _FIRST_LANE_PORT + hosts_on[index]
                hosts_on[index] += 1
        for places in (topology.hosts, topology.controllers, topology.places):
            for name, place in places.items():
                address = addresses[self.machine_of[name]]
                places[name] = dataclasses.replace(place, address=address, fallback_address=None)

    def on(self, indexes):
        """The names of the hosts and controllers on these machines."""
        return [name for name, index in self.machine_of.items() if index in indexes]


def _checked(address):
    try:
        return str(ipaddress.IPv4Address(address))
    except ValueError:
        raise LabError(f"'{address}' is not an IPv4 address") from None
