"""The fleet's wiring. The lab's own network namespace is the inside of all the switches.

    machine: eth0 == PORT  ~~  WIRE == EDGE -- rack's bridge -- UP == DOWN -- spine -- controllers
                                 |       |                       |     |
                             tbf out   tbf in                 tbf out  tbf in

`==` is a veth pair, and `~~` a pair of nftables chains, where faults act. Going out, that chain
forwards a copy of each packet and drops the original. The copy belongs to no socket, so the
sender's TCP learns nothing from a queue or a drop, as with a real switch.
"""

import collections
import itertools
import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from lab import system
from lab.plan.topology import OPERATOR_ADDRESS

FRAME_BYTES = 1514
_LARGEST_BATCH_BYTES = 65536


def port(machine):
    return f"port-{machine}"


def edge(machine):
    return f"edge-{machine}"


def _burst_bytes(mbit):
    """Enough for one batch of segments, up to 1 ms' worth, and for a timer that is 200 us late."""
    per_ms = mbit * 125
    return int(max(min(per_ms, _LARGEST_BATCH_BYTES * 1.1), per_ms * 0.2, 3 * FRAME_BYTES))


class Network:
    def __init__(self, topology, fleet):
        self._topology = topology
        self._queue_ms = fleet.queue_ms
        self._queues = itertools.count()
        self._lock = threading.Lock()
        self._splitting = collections.Counter()  # link -> the faults that need single segments
        self.rated_mbit = (  # 0 = no cap
            dict.fromkeys(topology.controllers, 0)
            | dict.fromkeys(topology.hosts, fleet.host_link_mbit)
            | dict.fromkeys(topology.racks, fleet.rack_uplink_mbit)
        )

    def build(self):
        self._quieten()
        system.set_sysctl("net.bridge.bridge-nf-call-iptables", 0)
        system.set_sysctl("net.bridge.bridge-nf-call-arptables", 0)
        system.set_sysctl("net.ipv4.conf.all.arp_ignore", 1)
        # Without a table for each machine, listing one's sockets walks through everybody's.
        system.set_sysctl("net.ipv4.tcp_child_ehash_entries", 8192)
        places = self._topology.places.values()
        system.batch("ip", [f"netns add {place.name}" for place in places])
        system.batch("ip", self._switches() + [line for p in places for line in self._cable(p)])
        capped = {link: mbit for link, mbit in self.rated_mbit.items() if mbit}
        system.batch("tc", [line for item in capped.items() for line in self._shape(*item)])
        system.run("nft", "-f", "-", script=self._chains())
        with ThreadPoolExecutor(os.cpu_count()) as pool:
            list(pool.map(self._plug_in, places))

    def set_rate(self, link, mbit):
        """Caps a machine's link or a rack's uplink, each way; 0 lifts the cap."""
        lifted = [f"qdisc delete dev {device} root" for device in self._ends(link)]
        system.batch("tc", self._shape(link, mbit) if mbit else lifted)

    def split_batches(self, links):
        """Makes these links pass TCP's segments one by one. Returns the undo.

        A filter sees only the length of a whole batch, which says nothing of its segments'.
        """

        def change(step):
            with self._lock:
                self._splitting.update(dict.fromkeys(links, step))
                limits = {link: 1 if self._splitting[link] else 65535 for link in links}
                lines = [
                    f"link set {end} gso_max_segs {limit}"
                    for link, limit in limits.items()
                    for end in self._ends(link)
                ]
                system.batch("ip", lines)

        change(1)
        return lambda: change(-1)

    def group(self, rack):
        """The device group of a rack's ports and wires."""
        return 1 + list(self._topology.racks).index(rack)

    def bytes_sent(self):
        """What each host has put on its link. Only a queue counts every segment's headers."""
        links = json.loads(system.run("ip", "-json", "-stats", "link"))
        sent = {link["ifname"]: link["stats64"]["tx"]["bytes"] for link in links}
        for queue in json.loads(system.run("tc", "-json", "-stats", "qdisc")):
            if queue["kind"] == "tbf" and self.rated_mbit[queue["dev"].split("-")[1]]:
                sent[queue["dev"]] = queue["bytes"]
        return {host: sent[f"wire-{host}"] for host in self._topology.hosts}

    def _ends(self, link):
        if link in self._topology.racks:
            return f"up-{link}", f"down-{link}"
        return f"wire-{link}", edge(link)

    def _shape(self, link, mbit):
        limit = int(max(mbit * 125 * self._queue_ms, 3 * FRAME_BYTES))
        burst = min(_burst_bytes(mbit), limit)
        bucket = f"tbf rate {mbit * 1e6:.0f}bit burst {burst} limit {limit}"
        # The queue is new, too: a waiting batch that is too big for the new bucket would block it.
        queue = f"handle {2 + next(self._queues) % 0xFFF0:x}: bfifo limit {limit}"
        return [
            f"qdisc replace dev {end} {part}"
            for end in self._ends(link)
            for part in (f"root handle 1: {bucket}", f"parent 1:1 {queue}")
        ]

    def _switches(self):
        lines = [
            "link set lo up",
            "link add spine up address 02:00:00:00:00:01 type bridge mcast_snooping 0",
            f"address add {OPERATOR_ADDRESS}/8 dev spine",
        ]
        for rack in self._topology.racks:
            lines += [
                f"link add switch-{rack} up type bridge mcast_snooping 0",
                f"link add up-{rack} up master switch-{rack} type veth peer name down-{rack}",
                f"link set down-{rack} up master spine",
            ]
        return lines

    def _cable(self, place):
        name = place.name
        group = self.group(place.rack) if place.rack else 0
        bridge = f"switch-{place.rack}" if place.rack else "spine"
        return [
            f"link add {port(name)} up group {group} type veth"
            f" peer name eth0 address {place.mac} netns {name}",
            f"link add wire-{name} up group {group} type veth peer name {edge(name)}",
            f"link set {edge(name)} up master {bridge}",
        ]

    def _chains(self):
        lines = ["table netdev lab {", "chain entering {}", "chain leaving {}"]
        for name in self._topology.places:
            lines += [
                f'chain from_{name} {{ type filter hook ingress device "{port(name)}" priority 0;'
                f' jump entering; dup to "wire-{name}" drop; }}',
                f'chain to_{name} {{ type filter hook ingress device "wire-{name}" priority 0;'
                f' jump leaving; fwd to "{port(name)}"; }}',
            ]
        return "\n".join(lines + ["}", ""])

    def _plug_in(self, place):
        # A batch of segments that doesn't fit a bucket would be split, at many times the cost.
        batch_bytes = _LARGEST_BATCH_BYTES
        if mbit := self.rated_mbit[place.name]:
            batch_bytes = min(batch_bytes, int(_burst_bytes(mbit) / 1.09))
        with system.inside(place.name):
            self._quieten()
            lines = [
                "link set lo up",
                f"link set eth0 up gso_max_size {batch_bytes}",
                f"address add {place.address}/8 dev eth0",
            ]
            system.batch("ip", lines)

    @staticmethod
    def _quieten():
        system.set_sysctl("net.ipv6.conf.all.disable_ipv6", 1)
        system.set_sysctl("net.ipv6.conf.default.disable_ipv6", 1)
