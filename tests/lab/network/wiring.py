"""The fleet's wiring. The lab's own network namespace is the inside of all the switches.

    machine: eth0 == PORT  ~~  WIRE == EDGE -- rack's bridge -- UP == DOWN -- spine -- controllers
                                 |       |                       |     |
                             tbf out   tbf in                 tbf out  tbf in

`==` is a veth pair, and `~~` a pair of nftables chains, where faults act. Going out, that chain
forwards a copy of each packet and drops the original. The copy belongs to no socket, so the
sender's TCP learns nothing from a queue or a drop, as with a real switch. Coming in, a packet
from another host may make a detour through a delay line.

A management network is a second copy of all this, behind each machine's eth1.
"""

import collections
import itertools
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from tests.lab import system
from tests.lab.network import queues
from tests.lab.network.delay import DelayLines
from tests.lab.plan.topology import FALLBACK, MAIN, OPERATOR_ADDRESS

# For each network: the machines' interface, and the length of its prefix.
_INTERFACES = {MAIN: ("eth0", 8), FALLBACK: ("eth1", 9)}


def device(part, name, network=MAIN):
    """The name of one part, such as the `port` or the `edge`, of a machine's or a rack's link."""
    return f"{part}-{name}" if network == MAIN else f"m{part}-{name}"


def _spine(network):
    return "spine" if network == MAIN else "mspine"


class Network:
    """A link is named after its machine, or for an uplink its rack."""

    def __init__(self, topology, fleet, seed=0):
        self._topology = topology
        self._fleet = fleet
        self._delay = DelayLines(topology, fleet, seed)
        self._queues = itertools.count()
        self._lock = threading.Lock()
        self._splitting = collections.Counter()  # device -> the faults that need single segments

    def build(self, log_path=os.devnull):
        self._quieten()
        system.set_sysctl("net.bridge.bridge-nf-call-iptables", 0)
        system.set_sysctl("net.bridge.bridge-nf-call-arptables", 0)
        system.set_sysctl("net.ipv4.conf.all.arp_ignore", 1)
        # Without a table for each machine, listing one's sockets walks through everybody's.
        system.set_sysctl("net.ipv4.tcp_child_ehash_entries", 8192)
        places = self._topology.places.values()
        system.batch("ip", [f"netns add {place.name}" for place in places])
        for network in self._topology.networks:
            cables = [line for place in places for line in self._cable(place, network)]
            system.batch("ip", self._switches(network) + cables)
            rates = self._topology.rated_mbit[network].items()
            shapes = (self._shape(link, mbit, network) for link, mbit in rates if mbit)
            system.batch("tc", sum(shapes, []))
        system.batch("ip", ["link set lo up", f"address add {OPERATOR_ADDRESS}/8 dev spine"])
        self._delay.start(log_path)
        system.run("nft", "-f", "-", script=self._chains())
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(self._plug_in, places))

    def set_rate(self, link, mbit, network=MAIN):
        """Caps a link, each way; 0 lifts the cap."""
        lifted = [f"qdisc delete dev {end} root" for end in self._ends(link, network)]
        system.batch("tc", self._shape(link, mbit, network) if mbit else lifted)

    def split_batches(self, links, network=MAIN):
        """Makes these links pass TCP's segments one by one. Returns the undo.

        A filter sees only the length of a whole batch, which says nothing of its segments'.
        """
        ends = [end for link in links for end in self._ends(link, network)]

        def change(step):
            with self._lock:
                self._splitting.update(dict.fromkeys(ends, step))
                limits = {end: 1 if self._splitting[end] else 65535 for end in ends}
                system.batch("ip", [f"link set {e} gso_max_segs {n}" for e, n in limits.items()])

        change(1)
        return lambda: change(-1)

    def group(self, rack, network=MAIN):
        """The device group of a rack's ports and wires."""
        racks = list(self._topology.racks)
        return 1 + racks.index(rack) + len(racks) * self._topology.networks.index(network)

    def bytes_sent(self, networks=None):
        """What each host has put on its links. Only a queue counts every segment's headers."""
        links = json.loads(system.run("ip", "-json", "-stats", "link"))
        on_devices = {link["ifname"]: link["stats64"]["tx"]["bytes"] for link in links}
        listed = json.loads(system.run("tc", "-json", "-stats", "qdisc"))
        in_queues = {queue["dev"]: queue["bytes"] for queue in listed if queue["kind"] == "tbf"}

        def sent(host, network):
            counts = in_queues if self._topology.rated_mbit[network][host] else on_devices
            return counts[device("wire", host, network)]

        return {
            host: sum(sent(host, network) for network in networks or self._topology.networks)
            for host in self._topology.hosts
        }

    def check(self):
        """Raises LabError if a part of the network has stopped working."""
        self._delay.check()

    def _ends(self, link, network):
        parts = ("up", "down") if link in self._topology.racks else ("wire", "edge")
        return [device(part, link, network) for part in parts]

    def _shape(self, link, mbit, network):
        handle = 2 + next(self._queues) % 0x7FF0  # the kernel picks its own from 0x8000 up
        ends = self._ends(link, network)
        return [line for end in ends for line in queues.shape(end, mbit, self._fleet, handle)]

    def _switches(self, network):
        spine, bridge = _spine(network), "type bridge mcast_snooping 0"
        lines = [f"link add {spine} up address 02:00:00:00:00:01 {bridge}"]
        for rack in self._topology.racks:
            switch, up, down = (device(part, rack, network) for part in ("switch", "up", "down"))
            lines += [
                f"link add {switch} up {bridge}",
                f"link add {up} up master {switch} type veth peer name {down}",
                f"link set {down} up master {spine}",
            ]
        return lines

    def _cable(self, place, network):
        port, wire, edge = (device(part, place.name, network) for part in ("port", "wire", "edge"))
        group = self.group(place.rack, network) if place.rack else 0
        bridge = device("switch", place.rack, network) if place.rack else _spine(network)
        return [
            f"link add {port} up group {group} type veth peer name {_INTERFACES[network][0]}"
            f" address {place.mac_on(network)} netns {place.name}",
            f"link add {wire} up group {group} type veth peer name {edge}",
            f"link set {edge} up master {bridge}",
        ]

    def _chains(self):
        lines = ["table netdev lab {", "chain entering {}", "chain leaving {}"]
        chains = collections.defaultdict(list)  # device -> the rules for what arrives on it
        for network, place in itertools.product(
            self._topology.networks, self._topology.places.values()
        ):
            port, wire = (device(part, place.name, network) for part in ("port", "wire"))
            chains[port] += ["jump entering", f'dup to "{wire}" drop']
            chains[wire] += ["jump leaving"]
            if line := self._delay.device_for(place.name):
                others = self._topology.outside_racks(network)
                chains[wire] += [f'ip saddr != {others} fwd to "{line}"']
                chains[line] += [f'ether daddr {place.mac_on(network)} fwd to "{port}"']
            chains[wire] += [f'fwd to "{port}"']
        for name, rules in chains.items():
            hook = f'type filter hook ingress device "{name}" priority 0'
            lines.append(f"chain on_{name} {{ {'; '.join([hook, *rules])}; }}")
        return "\n".join(lines + ["}", ""])

    def _plug_in(self, place):
        lines = ["link set lo up"]
        for network in self._topology.networks:
            interface, prefix_bits = _INTERFACES[network]
            batch_bytes = queues.batch_bytes(self._topology.rated_mbit[network][place.name])
            lines += [
                f"link set {interface} up gso_max_size {batch_bytes}",
                f"address add {place.address_on(network)}/{prefix_bits} dev {interface}",
            ]
        with system.inside(place.name):
            self._quieten()
            system.batch("ip", lines)

    @staticmethod
    def _quieten():
        system.set_sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        system.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)
