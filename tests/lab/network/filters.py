"""The nftables rules of all the faults in force, replaced as a whole at every change."""

import itertools
import threading
from dataclasses import dataclass

from tests.lab import system
from tests.lab.network.wiring import device
from tests.lab.plan.topology import LANE_PORT

REINJECTED_MARK = 1


@dataclass(frozen=True)
class Rules:
    entering: tuple = ()  # for a packet that has just left its sender
    leaving: tuple = ()  # for one that is about to reach its receiver
    sets: tuple = ()
    rank: int = 0  # lower ranks see a packet first


class Filters:
    """A target is a machine, a rack or a (source, destination) pair. Methods return the undo."""

    def __init__(self, topology, wiring):
        self._topology = topology
        self._wiring = wiring
        self._lock = threading.Lock()
        self._numbers = itertools.count()
        self._in_force = {}

    def cut(self, targets, network, one_way=None):
        drops = [f"{match} drop" for match in self._crossing(targets, network, one_way)]
        return self._add(Rules(drops, drops))

    def drop_large(self, targets, network, mtu, one_way=None):
        """Batches of segments must have been split by then: see `Network.split_batches`."""
        drops = [
            f"{match} ip length > {mtu} drop" for match in self._crossing(targets, network, one_way)
        ]
        return self._add(Rules(leaving=drops))

    def lose(self, targets, network, percent):
        chance = f"numgen random mod 1000000 < {round(percent * 10000)}"
        matches = self._crossing(targets, network)
        return self._add(Rules([f"{match} {chance} drop" for match in matches]))

    def unplug(self, names, networks=None):
        """Nothing at all, ARP included, passes to or from these machines or racks."""
        drops = []
        for name, network in itertools.product(names, networks or self._topology.networks):
            if name in self._topology.racks:
                drops.append(f"iifgroup {self._wiring.group(name, network)} drop")
            else:
                port, wire = (device(part, name, network) for part in ("port", "wire"))
                drops.append(f'iifname {{ "{port}", "{wire}" }} drop')
        return self._add(Rules(drops, drops))

    def divert_open_streams(self, targets, network, trap):
        """Sends lanes to the device `trap`, unless their SYN is seen from now on."""
        fresh = f"fresh_{next(self._numbers)}"
        dialler, answer = "ip saddr . tcp sport", "ip daddr . tcp dport"
        rules = []
        for match in self._touching(targets, network):
            rules += [
                f'{match} tcp dport {LANE_PORT} {dialler} != @{fresh} fwd to "{trap}"',
                f'{match} tcp sport {LANE_PORT} {answer} != @{fresh} fwd to "{trap}"',
            ]
        note = f"tcp dport {LANE_PORT} tcp flags & (syn | ack) == syn add @{fresh} {{ {dialler} }}"
        return self._add(Rules([note], rules, [fresh], rank=1))

    def divert_all_streams(self, targets, network, trap, port=LANE_PORT):
        rules = [
            f'{match} tcp {end} {port} meta mark != {REINJECTED_MARK} fwd to "{trap}"'
            for match in self._touching(targets, network)
            for end in ("sport", "dport")
        ]
        return self._add(Rules(leaving=rules, rank=2))

    def _crossing(self, targets, network, one_way=None):
        """Matches for what crosses the targets' edge. Into a pair means toward its destination."""
        matches = []
        for target in targets:
            if not isinstance(target, str):
                source, destination = (self._topology.addresses(name, network) for name in target)
                inward = f"ip saddr {source} ip daddr {destination}"
                outward = f"ip saddr {destination} ip daddr {source}"
            else:
                here = self._topology.addresses(target, network)
                inward = f"ip daddr {here} ip saddr != {here}"
                outward = f"ip saddr {here} ip daddr != {here}"
            matches += {"in": [inward], "out": [outward], None: [inward, outward]}[one_way]
        return matches

    def _touching(self, targets, network):
        racks = [self._topology.addresses(t, network) for t in targets if t in self._topology.racks]
        within = [f"ip saddr {rack} ip daddr {rack}" for rack in racks]
        return self._crossing(targets, network) + within

    def _add(self, rules):
        number = next(self._numbers)
        kind = "{ type ipv4_addr . inet_service; flags dynamic; size 1000000; }"
        with self._lock:
            self._in_force[number] = rules
            self._load([f"add set netdev lab {name} {kind}" for name in rules.sets], [])

        def remove():
            with self._lock:
                del self._in_force[number]
                self._load([], [f"delete set netdev lab {name}" for name in rules.sets])

        return remove

    def _load(self, before, after):
        lines = ["flush chain netdev lab entering", "flush chain netdev lab leaving", *before]
        for rules in sorted(self._in_force.values(), key=lambda rules: rules.rank):
            lines += [f"add rule netdev lab entering {rule}" for rule in rules.entering]
            lines += [f"add rule netdev lab leaving {rule}" for rule in rules.leaving]
        system.run("nft", "-f", "-", script="\n".join(lines + after + [""]))
