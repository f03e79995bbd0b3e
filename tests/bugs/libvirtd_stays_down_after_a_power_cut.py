"""The lab's `power_off` returned while a thread of libvirtd had yet to die. At `power_on` the lab took
that daemon for a running one and started no other, so the host came back without libvirt.

This starves one of the daemon's threads as the power goes.
"""

import os

from starved_thread import starve
from fleet import main
from tests.integration.rigs.real_vms import LinuxAgents
from tests.lab.linux import image


def check():
    bed = LinuxAgents()
    bed.await_libvirt(bed.a)
    old = bed.a.libvirt.process
    starve(sorted(map(int, os.listdir(f"/proc/{old.pid}/task")))[1])
    bed.heal(bed.fault("power_off", bed.a.name))
    if bed.a.libvirt.process is old:
        return "the host came back without libvirtd"


image.build()
main(check)
