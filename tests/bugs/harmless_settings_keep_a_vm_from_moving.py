"""A VM can't be created with <defaultiothread>, and can't move once a cached disk is attached for its next boot. virsh moves both."""

from fleet import until
from libvirt_rig import run
from small_vms import Rack, new_disk, one_line

from tests.lab.linux.domain import domain_xml

THREADS = "<defaultiothread thread_pool_min='2' thread_pool_max='8'/>"


def check():
    a, b = (rack := Rack()).all
    file = rack.file(domain_xml("web", 32, 1, machine="pc", more=THREADS))
    if (done := rack.ferry(f"vm create web --host {a.name} --domain {file}")).returncode:
        return one_line(done.text)
    until(lambda: "web" in a.libvirt.domains("--persistent"), "its definition", 60)
    later = new_disk("later"), "vdb", "--config", "--cache", "writeback"
    assert a.libvirt.virsh("attach-disk", "web", *later) == ""
    if why := rack.shift("web", b, 60):
        return why
    definition = lambda: b.libvirt.virsh("dumpxml", "web", "--inactive")
    until(lambda: "cache='writeback'" in definition(), "that disk to follow it", 60)
    assert "thread_pool_max='8'" in b.libvirt.virsh("dumpxml", "web")


run(check)
