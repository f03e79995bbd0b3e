"""A VM was reverted to a snapshot of another size. After `virsh destroy`, `virsh start` is no longer refused.

    (default)  it is started again at once, and runs outside Ferry with no enrolment
    twice      its keeper is paused, while the VM is destroyed here and started on another host. Then two copies run

Breaks P97. With `control` the size stays the same.
Cause: own_ram::serve looks at the domain every 200 ms, and takes any new id for a revert if it has missed the time between.
"""

import os
import signal
import sys
import time
from pathlib import Path

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, in_background, run, until, within
from small_vms import CONTROL, Rack


def signal_keepers(number):
    for process in Path("/proc").glob("[0-9]*"):  # the sandbox's own
        try:
            if (process / "cmdline").read_bytes().startswith(b"ferry-qemu\0keep-reverts\0web\0"):
                os.kill(int(process.name), number)
        except OSError:
            pass


def check():
    a, b = (rack := Rack()).all
    virsh = a.libvirt.virsh

    def await_state(state):
        until(lambda: rack.shown("web")[0] == state, f"it to be {state}", 30)

    def start_on(host):
        done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
        assert done.returncode == 0 and host.libvirt.virsh("start", "web") == "", done.text
        await_state("running")

    rack.launch(domain_xml("web", 32, 1, devices=new_disk("first", "qcow2")), a)
    assert virsh("snapshot-create-as", "web", "before") + virsh("destroy", "web") == ""
    await_state("shut_down")
    assert virsh("setmaxmem", "web", "32M" if CONTROL else "64M", "--config") == ""
    start_on(a)
    virsh("snapshot-revert", "web", "before")
    await_state("running" if CONTROL else "shut_down")
    if "twice" not in sys.argv:
        for _ in range(5):  # the keeper may happen to look in between
            virsh("destroy web; start web")
            if virsh("domstate", "web") == "running":
                if within(5, lambda: rack.shown("web")[0] == "running"):
                    return None
                return f"`virsh start` ran it outside Ferry, which shows it {rack.shown('web')[0]}"
            await_state("shut_down")
            assert virsh("setmaxmem", "web", "32M" if CONTROL else "64M", "--config") == ""
            start_on(a)
            virsh("snapshot-revert", "web", "before")
            await_state("running" if CONTROL else "shut_down")
        return None
    signal_keepers(signal.SIGSTOP)
    virsh("destroy", "web")
    await_state("shut_down")
    new_disk("second", "qcow2")  # stands for storage that has no locks
    xml = virsh("dumpxml", "web").replace("/first'", "/second'")
    assert b.libvirt.virsh("define", rack.file(xml)) == ""
    start_on(b)
    in_background(lambda: time.sleep(3) or signal_keepers(signal.SIGCONT))
    virsh("start", "web")
    if virsh("domstate", "web") == b.libvirt.virsh("domstate", "web") == "running":
        return f"`virsh start` ran a second copy on {a.name}; Ferry shows {rack.shown('web')[:2]}"


run(check)
