"""The ferry-qemu of a VM that Ferry has started is killed. The VM must run on in the same QEMU, get another, and still move.

    moved     Ferry has moved it there
    agent     its agent dies at the same time
    libvirtd  libvirtd is down meanwhile
    offered   a move of it is prepared. That move must be aborted, since writes may have been missed
    deleted   it is deleted at once, and its QEMU must end
    handover  its source has stopped it, and its destination then refuses it
"""

import os
import signal
import sys

from fleet import MODE, until
from libvirt_rig import LinuxAgents, disk_xml, is_stamped, result_of, run, stamper, system_disk

from tests.integration.test_running_domains import await_movable


def kill_its_process(bed, vm):
    host, old = vm.host, vm.pid(vm.host)
    if "libvirtd" in sys.argv:
        host.libvirt.kill()
    crash = "agent" in sys.argv and bed.fault("crash", host.name)
    os.kill(old, signal.SIGKILL)
    if crash:
        bed.heal(crash)
    if "libvirtd" in sys.argv:
        until(lambda: [pid for _, _, pid in host.guests() if pid != old], "another ferry-qemu", 60)
        host.libvirt.start()
    return old


def check_in_a_handover(bed, vm, disk):
    qemu, move = vm.qemu(), bed.move(vm, mode=MODE.upper())
    bed.reach("handover")
    kill_its_process(bed, vm)  # first, or it might take the VM back in time
    os.kill(vm.qemu(bed.b), signal.SIGKILL)
    bed.release()
    move.outcome(bed.a)
    until(lambda: has_ended(qemu) or is_stamped(disk, 1), "its QEMU to end or to run", 60)
    return "the VM runs on neither host" if has_ended(qemu) else None


def has_ended(pid):
    return not os.path.exists(f"/proc/{pid}")


def check():
    bed = LinuxAgents(hold=["handover"] if "handover" in sys.argv else [], hosts_per_rack=2)
    vm = bed.create_tiny(devices=disk_xml(disk := system_disk(stamper())))
    bed.virsh_shows(vm)
    if "moved" in sys.argv:
        assert (result := result_of(bed.move(vm, mode=MODE.upper())))[0] == "COMPLETED", result
        bed.virsh_shows(vm)
    assert is_stamped(disk)
    host, qemu = vm.host, vm.qemu()
    vm.await_untied()
    if "handover" in sys.argv:
        return check_in_a_handover(bed, vm, disk)

    move = "offered" in sys.argv and bed.prepare(vm, mode=MODE.upper())
    old = kill_its_process(bed, vm)
    if "deleted" in sys.argv:
        host.ask({"remove": [{"vm": vm.name, "generation": vm.generation}]})
        until(lambda: vm.state(host) is None and has_ended(qemu), "its QEMU to end", 60)
        return None
    if not (is_stamped(disk, 60) and is_stamped(disk, 60)):
        return "the VM has died with its ferry-qemu"
    vm.await_successor_of(old)
    until(lambda: vm.state(host) == "RUNNING" and vm.qemu() == qemu, "it to have that QEMU", 60)
    if deaths := [each for each in host.ask()["outcomes"] if each["result"] == "DIED"]:
        return f"its death was reported: {deaths}"
    if move:
        move.repeat_order()
        if (result := result_of(move))[0] != "ABORTED":
            return f"the move that had begun ended as {result}"
        move.outcome(bed.b)
    other = bed.a if host is bed.b else bed.b
    result = result_of(bed.move(await_movable(vm), to=other, mode=MODE.upper()))
    if result[0] != "COMPLETED" or not is_stamped(disk):
        return f"its next move ended as {result}, or left it unable to write"
    until(lambda: has_ended(qemu), "its old QEMU to end", 60)
    bed.audit()


run(check)
