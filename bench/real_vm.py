"""Moves one Linux VM to and fro, by Ferry or by `virsh migrate`, and times what its client sees.

Both get the same domain, guest, client and link. For both, the blackout lasts from the source
QEMU's STOP event to the destination's RESUME event, by their own timestamps.
"""

import os
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from tests.lab import sandbox, system
from tests.lab.linux import image
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, LinuxVm

MOVES = 10
_REST_S = 1.5  # after each move; a wait that begins in this time still counts as the move's
_ADD_8_KIB = """#!/usr/bin/python3
import os, sys
words = sys.argv[1:]
if "-m" in words:
    size = int(words[words.index("-m") + 1]) << 20
    words[words.index("-m") + 1] = f"{size + 8192}B"
    words = [word.replace(f'"size":{size}', f'"size":{size + 8192}') for word in words]
os.execvp("qemu-system-x86_64", ["qemu", *words])
"""


def by_ferry(mode):
    return lambda trial: _measure(trial, lambda bed, group: _Ferry(bed, group, mode))


def by_virsh(postcopy):
    """Needs root: QEMU 7.2 asks for kernel faults in a way that a user namespace may not."""
    return lambda trial: _measure(trial, lambda bed, group: _Virsh(bed, group, postcopy))


def _measure(trial, make_mover):
    if reason := image.missing_rights() or (os.geteuid() != 0 and "this case needs root"):
        return {"violations": reason}
    image.build()
    return sandbox.run(_move_to_and_fro, trial.plan.scenario, make_mover, own_users=False)


def _move_to_and_fro(scenario, make_mover):
    group = scenario.guests[0]
    bed = LinuxAgents(link_mbit=scenario.fleet.host_link_mbit)
    mover = make_mover(bed, group)
    vm = mover.vm
    workload = group.workload
    vm.serve(
        group.memory_mib // 3, per_s=workload.accesses_per_s, write_percent=workload.write_percent
    )
    time.sleep(_REST_S)
    waits_ms, blackouts_ms, lengths_s = [], [], []
    for number in range(MOVES):
        began = time.time()
        blackouts_ms.append(1000 * mover.move(bed.a if number % 2 else bed.b))
        lengths_s.append(time.time() - began)
        time.sleep(_REST_S)
        if image.kernel_bugs(vm.console()):
            break
        vm.runs_on()
        waits_ms.append(1000 * vm.client.longest_wait(began, time.time()))
    else:
        vm.client.stop()
        vm.client.read_back()
    trouble = vm.client.errors + image.kernel_trouble(vm.console())
    figures = {
        "client_wait_ms.p50": statistics.median(waits_ms) if waits_ms else None,
        "client_wait_ms.max": max(waits_ms, default=None),
        "blackout_ms.p50": statistics.median(blackouts_ms),
        "blackout_ms.p99": max(blackouts_ms),
        "job_s": statistics.median(lengths_s),
    }
    return figures | {"violations": trouble[0] if trouble else ""}


class _Ferry:
    def __init__(self, bed, group, mode):
        self._bed, self._mode = bed, mode
        self.vm = bed.boot_linux(group.memory_mib, group.vcpus)

    def move(self, destination):
        """Returns the blackout."""
        vm, source = self.vm, self.vm.host
        move = self._bed.move(vm, to=destination, mode=self._mode)
        assert move.outcome(source)["result"] == "COMPLETED"
        vm.host, vm.generation = destination, vm.generation + 1
        return vm.record(destination).runs[0].start - vm.record(source).runs[-1].stop


class _Virsh:
    """In its best configuration that we know: no TLS, no bandwidth limit, and either post-copy at
    once or a downtime limit of a millisecond."""

    def __init__(self, bed, group, postcopy):
        self._postcopy = postcopy
        address = bed.tenants.new_address()
        xml = image.domain(bed.image, "stock", group.memory_mib, group.vcpus, address)
        if not postcopy:
            xml = xml.replace("<devices>", f"<devices><emulator>{odd_sized_qemu()}</emulator>")
        (STORAGE / "stock.xml").write_text(xml)
        for host in bed.hosts.values():
            with host.on_its_network():
                system.set_sysctl("net.ipv4.tcp_congestion_control", "reno")  # as in peer.py
            events = ["virsh", "--connect", host.libvirt.uri, "qemu-monitor-event", "--loop"]
            host.spawn(["stdbuf", "-oL", *events], STORAGE / "events")
        bed.a.libvirt.virsh("create", STORAGE / "stock.xml")
        self.vm = LinuxVm({"vm": "stock"}, {}, bed.a, address=address)
        self.vm.await_boot()

    def move(self, destination):
        vm, target = self.vm, (destination.libvirt.uri, f"tcp://{destination.place.address}")
        vm.virsh("migrate-setmaxdowntime", 1)
        with ThreadPoolExecutor() as pool:
            postcopy = ["--postcopy"] * self._postcopy
            moving = pool.submit(vm.virsh, "migrate", "--live", *postcopy, *target)
            while postcopy and not moving.done() and "error" in vm.virsh("migrate-postcopy"):
                pass
        assert not moving.result(), moving.result()
        vm.host = destination
        return self._last("RESUME") - self._last("STOP")

    @staticmethod
    def _last(event):
        return float(re.findall(rf"event {event} at (\S+)", (STORAGE / "events").read_text())[-1])


def odd_sized_qemu():
    """Under TCG, QEMU 7.2's pre-copy corrupts a guest whose RAM is a multiple of 256 KiB. Any other
    size takes another path through its dirty log (journal/real-vms.md), and libvirt allows none."""
    (script := STORAGE / "qemu").write_text(_ADD_8_KIB)
    script.chmod(0o755)
    return script
