"""Moves one Linux VM to and fro, by Ferry or by QEMU's own migration, and times what its client sees.

Both get the same hardware, guest, client and link. For both, the blackout lasts from the source
QEMU's STOP event to the destination's RESUME event, by their own timestamps.
"""

import os
import statistics
import time

from tests.lab import sandbox, system
from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux import image
from tests.lab.linux.network import BRIDGE
from tests.integration.rigs.agents import until
from tests.integration.rigs.meddling import Monitor
from tests.integration.rigs.real_vms import STORAGE, LinuxAgents, LinuxVm

MOVES = 10
_REST_S = 1.5  # after each move; a wait that begins in this time still counts as the move's
_NO_LIMIT = 1 << 40


def by_ferry(mode):
    return lambda trial: _measure(trial, lambda bed, group: _Ferry(bed, group, mode))


def by_qemu(postcopy):
    """Needs root: QEMU 7.2 asks for kernel faults in a way that a user namespace may not."""
    return lambda trial: _measure(trial, lambda bed, group: _Qemu(bed, group, postcopy))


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


class _Qemu:
    """In its best configuration that we know: no TLS, no bandwidth limit, the board that Ferry
    gives a VM, and a channel of its own for faults, or else a downtime limit of a millisecond."""

    def __init__(self, bed, group, postcopy):
        self._group, self._postcopy, self._copies = group, postcopy, 0
        address, self._machine = bed.describe()
        self.vm = LinuxVm({"vm": "stock", "machine": self._machine}, {}, bed.a, address=address)
        self._process, self._monitor = self._start(bed.a)
        self.vm.await_boot()

    def _start(self, host, *more):
        number = self._copies = self._copies + 1
        with host.on_its_network():
            system.set_sysctl("net.ipv4.tcp_congestion_control", "reno")  # as in peer.py
            tap = f"stock{number}"
            system.batch("ip", [f"tuntap add {tap} mode tap", f"link set {tap} master {BRIDGE} up"])
        # Under TCG, QEMU 7.2's pre-copy corrupts a guest whose RAM is a multiple of 256 KiB. Any other
        # size takes another path through its dirty log (journal/real-vms.md).
        memory_kib = self._group.memory_mib * 1024 + (0 if self._postcopy else 8)
        socket = STORAGE / f"qmp{number}"
        command = f"""qemu-system-x86_64 -nodefaults -display none -accel tcg
            -machine q35,sata=off,smbus=off,suppress-vmdesc=on -global apic-common.vapic=off
            -m {memory_kib}k -smp {self._group.vcpus}
            -kernel {self._machine["kernel"]} -initrd {self._machine["initrd"]}
            -serial file:{GUEST_RECORD_DIR}/stock.{number}.{number}.console
            -netdev tap,id=net,ifname={tap},script=no -device virtio-net-pci,netdev=net,romfile=
            -chardev null,id=agent -device virtio-serial-pci,max_ports=2
            -device virtserialport,chardev=agent,name=org.qemu.guest_agent.0
            -qmp unix:{socket},server=on,wait=off""".split()
        process = host.spawn(
            [*command, "-append", self._machine["command_line"], *more], STORAGE / "log"
        )
        until(socket.exists, "QEMU's monitor")
        monitor = Monitor(str(socket))
        wanted = ["postcopy-ram", "postcopy-preempt"] if self._postcopy else []
        capabilities = [{"capability": name, "state": True} for name in wanted]
        monitor("migrate-set-capabilities", capabilities=capabilities)
        monitor("migrate-set-parameters", **{"max-bandwidth": _NO_LIMIT, "downtime-limit": 1})
        return process, monitor

    def move(self, destination):
        process, monitor = self._start(destination, "-incoming", "defer")
        uri = f"tcp:{destination.place.address}:{4000 + self._copies}"
        monitor("migrate-incoming", uri=uri)
        self._monitor("migrate", uri=uri)
        if self._postcopy:
            self._monitor("migrate-start-postcopy")
        status = lambda: self._monitor("query-migrate")["status"]
        until(lambda: status() in ("completed", "failed"), "QEMU's migration")
        assert status() == "completed"
        until(lambda: monitor("query-status")["running"], "the destination to run")
        blackout_s = monitor.events["RESUME"] - self._monitor.events["STOP"]
        self._process.kill()
        self._process.wait()
        self._process, self._monitor = process, monitor
        return blackout_s
