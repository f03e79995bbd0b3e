"""A running VM leaves Ferry, or is taken from it by `virsh migrate`.

    enrolled  it is released, and must run on in the same QEMU and then migrate under plain libvirt
    moved     the same, for one whose QEMU Ferry has started
    crash     (with either) its ferry-qemu dies before the agent has heard of the release
    migrated  it is migrated with no release, and `ferry enrol` must make it the same guest again
    job       the same, but an evacuation of its new host must do that by itself
"""

import os
import signal
import socket
import sys

from fleet import until
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import Rack, new_disk, one_line

from tests.lab.linux.domain import disk_xml, domain_xml

RELEASE = bytes.fromhex("823200")  # as a GuestCommand


def release_unheard(host):
    os.kill(host.process.pid, signal.SIGSTOP)
    folder = os.open(next(host.run_dir.glob("guests/web@*")), os.O_PATH)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as link:
        link.connect(f"/proc/self/fd/{folder}/socket")
        is_done = lambda: link.send(RELEASE) and b"it was released" in link.recv(1 << 16)
        until(is_done, "its release", 60)
    assert host.kill_guest("web")
    until(lambda: not host.guests(), "its process to end", 60)
    os.kill(host.process.pid, signal.SIGCONT)


def check_release(rack, here, there):
    boot = here.libvirt.virsh("domid", "web")
    if "crash" in sys.argv:
        release_unheard(here)
        until(
            lambda: (vm := rack.get("vms/web")).get("released") or vm["state"] == "lost", "it", 60
        )
        if not rack.get("vms/web").get("released"):
            return f"it runs on, but is shown as {rack.shown('web')}"
    elif (done := rack.ferry("release all")).returncode:
        return f"it can't be released: {one_line(done.text)}"
    until(lambda: rack.get(f"hosts/{here.name}").get("unknown_domains"), "its guest to go", 60)
    now = here.libvirt.virsh("domid", "web"), here.libvirt.virsh("domstate", "web")
    if now != (boot, "running"):
        return f"its release has ended its QEMU: {now}"
    if said := rack.virsh_migrate("web", here, there):
        return f"libvirt can't migrate it: {one_line(said)}"
    for flags in (), ("--inactive",):
        if "ferry-emulator" in there.libvirt.virsh("dumpxml", "web", *flags):
            return f"it still needs Ferry: {flags}"
    if (done := rack.ferry(f"evacuate {there.name} --timeout 20")).returncode == 0:
        return "a job has taken it back"
    assert "does not know" in done.text, done.text


def check():
    a, b = (rack := Rack()).all
    rack.install_hooks()
    disk = disk_xml(new_disk("web", IN_ITS_KERNEL)).replace("/><source", " cache='none'/><source")
    xml = domain_xml("web", 32, 1, machine="pc", devices=disk)
    assert a.libvirt.virsh("define", rack.file(xml)) == a.libvirt.virsh("start", "web") == ""
    assert (done := rack.enrol_when_ready("web", a)).returncode == 0, done.text
    is_ferrys = lambda: "ferry-emulator" in a.libvirt.virsh("dumpxml", "web", "--inactive")
    until(is_ferrys, "its definition", 60)  # or a release would have nothing to undo
    uid = rack.get("vms/web")["uid"]
    if "moved" in sys.argv:
        until(lambda: not rack.get("vms/web").get("unmovable"), "it to boot", 60)
        assert not (why := rack.shift("web", b, 60)), why
        until(lambda: "web" not in a.libvirt.domains(), "its old copy to end", 60)
        until(lambda: b.libvirt.virsh("domstate", "web") == "running", "libvirt to show it", 60)
        until(lambda: rack.shown("web")[0] == "running", "its move to end", 60)
        return check_release(rack, b, a)
    if "enrolled" in sys.argv:
        return check_release(rack, a, b)

    assert (said := rack.virsh_migrate("web", a, b)) == "", said
    until(lambda: rack.get(f"hosts/{a.name}")["vms"] == 0, "its guest to go", 60)
    until(lambda: rack.get(f"hosts/{b.name}").get("unknown_domains"), "the census", 60)
    command, home = (f"evacuate {b.name}", a) if "job" in sys.argv else ("enrol all", b)
    if (done := rack.ferry(command + " --timeout 120")).returncode:
        return f"it can't be enrolled again: {one_line(done.text)}"
    vm = rack.get("vms/web")
    if (vm["uid"], vm["host"]) != (uid, home.name):
        return f"it is not the same guest on {home.name}: {vm}"


run(check)
