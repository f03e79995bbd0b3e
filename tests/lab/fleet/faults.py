"""Does the faults of docs/reference/scenario-format.md to packets and processes, and records when.

A target is the name of a machine or a rack, or a (source, destination) pair of hosts.
"""

import collections
import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.lab.network import packet_trap
from tests.lab.network.packet_trap import PacketTrap
from tests.lab.plan.scenario import NETWORK_FAULTS

_RECORDED_KEYS = ("network", "one_way", "mbit", "mtu", "loss_percent", "disk")


def _links(targets):
    """A pair's link is that of its source."""
    return {target if isinstance(target, str) else target[0] for target in targets}


def _at_once(actions):
    with ThreadPoolExecutor(64) as pool:
        return list(pool.map(lambda action: action(), actions))


class Landed:
    """A fault in force. It ends after its `for_s`, or at `end()`."""

    def __init__(self, undo, for_s):
        self._undo = undo
        self._lock = threading.Lock()
        self.ended = threading.Event()
        if for_s is not None:
            timer = threading.Timer(for_s, self.end)
            timer.daemon = True
            timer.start()

    def end(self):
        with self._lock:
            if not self.ended.is_set():
                self._undo()
                self.ended.set()


class Injector:
    def __init__(self, testbed, seed=0):
        self._testbed = testbed
        self._topology = testbed.topology
        self._filters = testbed.filters
        self._random = random.Random(f"{seed}/bits")
        self._numbers = itertools.count()
        self._rates_lock = threading.Lock()
        self._slowed = {}  # (link, network) -> the rates that faults have asked for

    def inject(self, fault, targets, vms=None):
        """Returns once the fault is in effect. `vms` are the guests to kill or hang."""
        if fault.do == "flap":
            return self._flap(fault, targets)
        at_once = fault.do in ("reset", "kill_guest")
        landed = Landed(
            self._begin(fault.do, fault, targets, vms), None if at_once else fault.for_s
        )
        if at_once:
            landed.end()
        return landed

    def _begin(self, kind, fault, targets, vms=None):
        """Makes a change, and records that it took effect between `time` and `done`."""
        number = next(self._numbers)
        began = time.time()
        facts = {key: getattr(fault, key) for key in _RECORDED_KEYS}
        if kind == "kill_guest":
            facts["killed"], undo = self._kill_guests(targets, vms), lambda: None
        elif kind == "hang_guest":
            undo = self._hang_guests(targets, vms)
        elif kind in NETWORK_FAULTS:
            undo = self._on_networks(getattr(self, f"_{kind}"), fault, targets)
        else:
            undo = getattr(self, f"_{kind}")(fault, targets)
        add = self._testbed.records.add
        add("faults", id=number, time=began, done=time.time(), do=kind, targets=targets, **facts)

        def end():
            ending = time.time()
            facts = undo() or {}
            add("fault_ends", id=number, time=ending, done=time.time(), **facts)

        return end

    def _on_networks(self, act, fault, targets):
        networks = self._topology.networks_named(fault.network)
        undos = [act(fault, targets, network) for network in networks]

        def undo():
            counts = collections.Counter()
            for each in undos:
                counts.update(each())
            return counts

        return undo

    def _flap(self, fault, targets):
        stop = threading.Event()

        def repeat(heal):
            while True:
                stop.wait(fault.down_s)
                heal()
                if stop.wait(fault.up_s):
                    return
                heal = self._begin("cut", fault, targets)

        first = self._begin("cut", fault, targets)
        thread = threading.Thread(target=repeat, args=[first], daemon=True)
        thread.start()
        return Landed(lambda: (stop.set(), thread.join()), fault.for_s)

    def _cut(self, fault, targets, network):
        return self._filters.cut(targets, network, fault.one_way)

    def _black_hole(self, fault, targets, network):
        stop_splitting = self._testbed.network.split_batches(_links(targets), network)
        stop_dropping = self._filters.drop_large(targets, network, fault.mtu, fault.one_way)

        def heal():
            stop_dropping()
            stop_splitting()

        return heal

    def _switch_reboot(self, _, targets, network):
        racks = {machine.place.rack for machine in self._machines(targets)}
        return self._filters.unplug(sorted(racks), [network])

    def _reset(self, _, targets, network):
        ends = []  # (a machine, the one peer whose connections it loses, if not all)
        for target in targets:
            machines = self._machines([target])
            peers = [None] * len(machines) if isinstance(target, str) else machines[::-1]
            ends += zip(machines, peers)
        _at_once([lambda m=near, p=far: m.reset_connections(p, network) for near, far in ends])
        return lambda: None

    def _hang(self, _, targets, network):
        held = []
        track = PacketTrap(self._topology, lambda _, packet: held.append(packet))
        stop_diverting = self._filters.divert_open_streams(targets, network, track.device)

        def deliver():
            stop_diverting()
            track.drain()
            for packet in held:
                track.send_on(packet)
            track.close()
            return {"held_bytes": sum(len(p) - packet_trap.payload_offset(p) for p in held)}

        return deliver

    def _corrupt(self, _, targets, network):
        flips = 0

        def damage(track, packet):
            # Small packets mostly pass, so that a new channel can live long enough to carry pages.
            nonlocal flips
            size = len(packet) - packet_trap.payload_offset(packet)
            if self._random.random() < (0.25 if size > 1200 else 0.02):
                damaged = packet_trap.flip_past_checksum(packet, self._random)
                flips += damaged != packet
                packet = damaged
            track.send_on(packet)

        track = PacketTrap(self._topology, damage)
        stop_diverting = self._filters.divert_all_streams(targets, network, track.device)

        def stop():
            stop_diverting()
            track.drain()
            track.close()
            return {"packets_damaged": flips}

        return stop

    def _slow(self, fault, targets, network):
        links = _links(targets) if fault.mbit else ()
        stop_losing = fault.loss_percent and self._filters.lose(
            targets, network, fault.loss_percent
        )

        def change(edit):
            with self._rates_lock:
                for link in links:
                    rates = self._slowed.setdefault((link, network), [])
                    edit(rates, fault.mbit)
                    caps = filter(None, [self._topology.rated_mbit[network][link], *rates])
                    self._testbed.network.set_rate(link, min(caps, default=0), network)

        def heal():
            change(list.remove)
            if stop_losing:
                stop_losing()

        change(list.append)
        return heal

    def _pause(self, _, targets):
        return self._on_each(targets, lambda machine: machine.pause())

    def _crash(self, fault, targets):
        return self._on_each(targets, lambda machine: machine.crash(fault.disk or "kept"))

    def _power_off(self, fault, targets):
        return self._on_each(targets, lambda machine: machine.power_off(fault.disk or "kept"))

    def _kill_guests(self, targets, vms):
        hosts = self._machines(targets)
        return [[h.name, name] for h in hosts for vm in vms or [None] for name in h.kill_guest(vm)]

    def _hang_guests(self, targets, vms):
        def send(number):
            for host, vm in itertools.product(self._machines(targets), vms or [None]):
                host.kill_guest(vm, number)

        send(signal.SIGSTOP)
        return lambda: send(signal.SIGCONT)

    def _on_each(self, targets, act):
        undos = _at_once([lambda m=machine: act(m) for machine in self._machines(targets)])

        def undo():
            _at_once(undos)

        return undo

    def _machines(self, targets):
        names = [name for target in targets for name in self._topology.machines_of(target)]
        return [self._testbed.machines[name] for name in dict.fromkeys(names)]
