"""libvirtd restarts in an enrolled VM's handover, the VM is given back, and its ferry-qemu dies while it defines the domain again.

The VM runs on, and has lost its autostart for good. Breaks P148 and P177. With `control` ferry-qemu dies just afterwards.
Cause: libvirt has no autostart after that define. Only Domain::owes_autostart_ knows then, and the next process finds the domain persistent,
so Domain::settle_definition drops `aside_` without owing its autostart.
"""

import signal
import threading

import os

from enrolled_rig import CONTROL, boot_plain, enrol, give_back, reach_handover, real_fleet
from fleet import until, within
from libvirt_rig import relay, run

SET_AUTOSTART = 29  # as libvirt's protocol numbers its calls


def check():
    fleet = real_fleet(hold=["handover"])
    vm = enrol(fleet, boot_plain(fleet))
    assert vm.virsh("autostart") == ""
    libvirt, [(_, _, ferry_qemu)] = fleet.a.libvirt, fleet.a.guests()
    reach_handover(fleet, vm)
    libvirt.kill()
    libvirt.start()
    came = threading.Event()

    def on_call(_, call):
        if call == SET_AUTOSTART and not came.is_set():
            came.set()
            if not CONTROL:
                os.kill(ferry_qemu, signal.SIGKILL)
                raise OSError  # it died just before it sent this

    relay(fleet.a, on_call)
    give_back(fleet, vm)
    assert came.wait(30)
    if CONTROL:
        until(lambda: libvirt.domains("--autostart"), "its autostart", 30)
        os.kill(ferry_qemu, signal.SIGKILL)
    until(lambda: fleet.feed.find("guest_process_replaced"), "its next process", 30)
    until(lambda: libvirt.domains("--persistent") == {"web": "running"}, "its definition", 30)
    if not within(15, lambda: libvirt.domains("--autostart")):
        return "the move was aborted, and web has lost its autostart"


run(check)
