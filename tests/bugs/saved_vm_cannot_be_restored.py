"""A VM that Ferry has moved is suspended as Nova does it, by `virsh managedsave`. It must be restored with no operator.

    deleted   its host is safe to reboot, so the restore is refused. The saved state is then removed, as Nova does. It must still come back from the hook's link
    awaited   it is enrolled for that restore, and so must come straight back under Ferry
    damaged   (with `file`) its first restore fails, and must leave no guest that waits for it
    twin      it is started afresh on another host, so the old one must refuse, and keep its memory (P97)
    file      (with `twin`) it is saved by `virsh save`
    enrolled  it was enrolled as it ran, and has not moved
    transient (with `enrolled` and `file`) its host has no definition of it once it is saved
    plugged   it has been given a disk with which it can't move
"""

import sys
from pathlib import Path

from fleet import until, within
from in_its_kernel import IN_ITS_KERNEL
from libvirt_rig import run
from small_vms import Rack, new_disk, one_line

from tests.integration.rigs.real_vms import STORAGE
from tests.lab import sandbox
from tests.lab.linux.domain import disk_xml, domain_xml

FILE = STORAGE / "saved" if "file" in sys.argv else None
KEPT = Path("/var/lib/libvirt/qemu/save/web.save.kept")
REFUSAL = "is Ferry's domain, and may be running on another host"


def check():
    a, b = (rack := Rack()).all
    rack.install_hooks()
    virsh = lambda command, *words: b.libvirt.virsh(command, "web", *words)
    restore = lambda: b.libvirt.virsh("restore", FILE) if FILE else virsh("start")
    is_kept = (b.libvirt.folder / KEPT.relative_to("/")).exists

    def enrol(host):
        until(lambda: rack.shown("web")[0] == "shut_down", "Ferry to notice", 60)
        done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
        assert done.returncode == 0, (done.text, rack.shown("web"))

    disk = disk_xml(new_disk("web", IN_ITS_KERNEL)).replace("/><source", " cache='none'/><source")
    if "twin" in sys.argv:  # or its lock would refuse in Ferry's place
        disk = disk.replace("</disk>", "<shareable/></disk>")
    xml = domain_xml("web", 32, 1, machine="pc", devices=disk)
    if "enrolled" in sys.argv:
        assert b.libvirt.virsh("define", rack.file(xml)) == virsh("start") == ""
        assert (done := rack.enrol_when_ready("web", b)).returncode == 0, done.text
    else:
        rack.launch(xml, a)
        assert not (why := rack.shift("web", b, 60)), why
        until(lambda: "web" not in a.libvirt.domains(), "its old copy to end", 60)
    until(lambda: virsh("domstate") == "running", "libvirt to show it", 60)
    until(lambda: "ferry-emulator" in virsh("dumpxml", "--inactive"), "its definition", 60)
    if "plugged" in sys.argv:
        (extra := sandbox.ROOT / "extra").write_bytes(bytes(1 << 20))
        assert "error" not in (said := virsh("attach-disk", extra, "vdb")), said
        until(lambda: rack.get("vms/web").get("unmovable"), "Ferry to notice", 60)
    uid, definition = rack.get("vms/web")["uid"], rack.file(virsh("dumpxml", "--inactive"))
    if "transient" in sys.argv:
        assert (said := virsh("undefine")) == "", said
    until(lambda: (virsh("save", FILE) if FILE else virsh("managedsave")) == "", "the save", 60)

    if "twin" in sys.argv:
        assert a.libvirt.virsh("define", definition) == ""
        enrol(a)
        assert (said := a.libvirt.virsh("start", "web")) == "", said
        until(lambda: rack.shown("web")[:2] == ("running", a.name), "its fresh start", 60)
        if REFUSAL not in (said := restore()):
            assert virsh("domstate") == a.libvirt.virsh("domstate", "web") == "running", said
            return "its old host restores it, and it runs on two hosts"
        is_there = FILE.exists() if FILE else "web" in b.libvirt.domains("--with-managed-save")
        return None if is_there else "the refusal has removed its saved state"

    if "damaged" in sys.argv:
        until(lambda: rack.shown("web")[0] == "shut_down", "Ferry to notice", 60)
        whole, generation = FILE.read_bytes(), rack.get("vms/web")["generation"]
        FILE.write_bytes(whole[: whole.index(b"QEVM") + 1000])
        assert "error" in (said := restore()) and REFUSAL not in said, said
        is_off = lambda vm: vm["state"] == "shut_down" and vm["generation"] > generation
        if not within(60, lambda: is_off(rack.get("vms/web"))):
            return f"its failed restore has left it {rack.shown('web')}"
        FILE.write_bytes(whole)
    if "awaited" in sys.argv:
        enrol(b)
    if "deleted" in sys.argv:
        until(lambda: rack.shown("web")[0] == "shut_down", "Ferry to notice", 60)
        assert (done := rack.ferry(f"evacuate {b.name} --timeout 60")).returncode == 0, done.text
    said = restore()
    if "deleted" in sys.argv:
        assert REFUSAL in said, said
        assert (done := rack.ferry(f"host uncordon {b.name}")).returncode == 0, done.text
        until(lambda: rack.get(f"hosts/{b.name}")["state"] == "in_service", "it to open", 60)
        assert virsh("undefine", "--managed-save") == ""
        if not is_kept():
            return "its saved memory is gone"
        assert b.libvirt.virsh("define", definition) == ""
        enrol(b)
        said = b.libvirt.virsh("restore", KEPT)
    if said:
        return f"it can't be restored: {one_line(said)}"
    if (state := virsh("domstate", "--reason")) != "running (restored)":
        return f"it is {state}"
    if is_kept():
        return "its saved memory is still kept"
    if not within(60, lambda: rack.shown("web")[0] == "running"):
        return f"its enrolment did not take it: {rack.shown('web')}"
    assert rack.get("vms/web")["uid"] == uid
    if "plugged" in sys.argv:
        until(lambda: "extra" in rack.get("vms/web").get("unmovable", ""), "the reason", 60)
    elif why := rack.shift("web", a, 90):
        return f"it does not move again: {why}"


run(check)
