"""A VM that Ferry has moved is suspended as Nova does it, by `virsh managedsave`. ferry-emulator refuses to restore it.

    file      it is saved by `virsh save`. No other host may restore that file, and nor may this one once the VM has left
    reboot    its host loses power before the restore, and has no agent then
    awaited   it is enrolled for that restore, and so must come straight back under Ferry
    enrolled  it was enrolled as it ran, and has not moved
"""

import shutil
import sys

from fleet import until, within
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import Rack, new_disk, one_line

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import system
from tests.lab.linux.domain import disk_xml, domain_xml

FILE = STORAGE / "saved" if "file" in sys.argv else None
REFUSAL = "is Ferry's domain, and may be running on another host"


def check():
    a, b = (rack := Rack()).all
    for host in rack.all:
        (hooks := host.libvirt.folder / "etc/libvirt/hooks/qemu.d").mkdir(parents=True)
        shutil.copy(system.REPOSITORY / "deploy/libvirt/qemu-hook", hooks)
        host.libvirt.kill()
        host.libvirt.start()
    virsh = lambda command, *words: b.libvirt.virsh(command, "web", *words)
    restore = lambda: b.libvirt.virsh("restore", FILE) if FILE else virsh("start")

    def enrol():
        done = rack.enrol_when_ready("web", b)
        assert done.returncode == 0, (done.text, rack.shown("web"))

    disk = disk_xml(new_disk("web", IN_ITS_KERNEL)).replace("/><source", " cache='none'/><source")
    xml = domain_xml("web", 32, 1, machine="pc", devices=disk)
    if "enrolled" in sys.argv:
        assert b.libvirt.virsh("define", rack.file(xml)) == virsh("start") == ""
        enrol()
    else:
        rack.launch(xml, a)
        assert not (why := rack.shift("web", b, 60)), why
    until(lambda: virsh("domstate") == "running", "libvirt to show it", 60)
    uid = rack.get("vms/web")["uid"]

    until(lambda: (virsh("save", FILE) if FILE else virsh("managedsave")) == "", "the save", 60)
    if FILE and REFUSAL not in (said := a.libvirt.virsh("restore", FILE)):
        return f"another host does not refuse to restore it: {one_line(said)}"
    if {"reboot", "awaited"} & set(sys.argv):
        until(lambda: rack.shown("web")[0] == "shut_down", "Ferry to notice", 60)
    if "awaited" in sys.argv:
        done = rack.ferry(f"vm enrol web --host {b.name} --libvirt {b.libvirt.uri}")
        assert done.returncode == 0, (done.text, rack.shown("web"))
    power_on = b.power_off() if "reboot" in sys.argv else None
    if power_on:
        b.libvirt.start()
    if said := restore():
        return f"it can't be restored: {one_line(said)}"
    if (state := virsh("domstate", "--reason")) != "running (restored)":
        return f"it is {state}"
    if power_on:
        power_on()

    if "awaited" in sys.argv:
        if not within(60, lambda: rack.shown("web")[0] == "running"):
            return f"its enrolment did not take it: {rack.shown('web')}"
    else:
        until(lambda: rack.shown("web")[0] == "shut_down", "Ferry to notice", 60)
        enrol()
    assert rack.get("vms/web")["uid"] == uid
    if why := rack.shift("web", a, 90):
        return f"it does not move again: {why}"
    until(lambda: "web" not in b.libvirt.domains(), "its old copy to end", 60)
    if FILE and REFUSAL not in (said := restore()):
        return f"the host that it has left does not refuse to restore it: {one_line(said)}"


run(check)
