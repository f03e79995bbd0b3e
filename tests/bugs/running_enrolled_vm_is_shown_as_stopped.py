"""A source's libvirtd dies inside the handover of a VM that was enrolled as it ran. The VM runs on, and is shown as stopped.

The argument names the first command for QEMU that libvirtd does not get: `add-fd` comes well before the stop, and `stop` is that stop.
Cause: the driver called the VM stopped until libvirt had undone the whole handover.
"""

import sys

from libvirt_rig import LinuxAgents, result_of, run, until, within

from tests.integration.rigs.libvirt_relay import relay_messages
from tests.integration.test_running_domains import await_movable, boot_plain, enrol

COMMAND = sys.argv[1]


def check():
    bed = LinuxAgents(hosts_per_rack=2)
    vm, killed = boot_plain(bed, ()), []

    def on_message(message):
        if f'"execute":"{COMMAND}"'.encode() in message and not killed:
            bed.a.libvirt.kill()
            killed.append(True)

    relay_messages(bed.a, on_message)
    move = bed.move(vm := await_movable(enrol(bed, vm)))
    until(lambda: killed, "that command", 60)
    assert result_of(move)[0] == "ABORTED"
    vm.runs_on()
    if within(5, lambda: vm.condition()["trouble"] != "NONE"):
        return f"the VM serves its client, and its agent says: {vm.condition()['reason']}"
    bed.a.libvirt.start()
    bed.virsh_shows(vm)
    bed.move(await_movable(vm)).completes()


run(check)
