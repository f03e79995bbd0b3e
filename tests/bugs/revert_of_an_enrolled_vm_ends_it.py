"""A guest that was enrolled as it ran is reverted to a snapshot from its time under Ferry. The revert ends the VM, and then fails.

It had been off, and a revert to a snapshot from before Ferry had started it. So no keeper lets ferry-emulator run.
Breaks hypervisor.md's row on `snapshot-revert`. With `control` it is not destroyed before the first revert.
"""

from enrolled_rig import new_disk
from libvirt_rig import domain_xml, run, until
from small_vms import CONTROL, Rack, one_line


def check():
    host = (rack := Rack()).all[0]
    virsh = host.libvirt.virsh

    def await_state(state):
        until(lambda: rack.shown("web")[0] == state, f"it to be {state}", 30)

    xml = rack.file(domain_xml("web", 32, 1, devices=new_disk("web", "qcow2")))
    assert virsh(f"define {xml}; start web; snapshot-create-as web plain; destroy web") == ""
    done = rack.ferry(f"vm enrol web --host {host.name} --libvirt {host.libvirt.uri}")
    assert done.returncode == 0 and virsh("start", "web") == "", done.text
    await_state("running")
    assert virsh("snapshot-create-as", "web", "ferry") == ""
    if not CONTROL:
        assert virsh("destroy", "web") == ""
        await_state("shut_down")
    assert virsh("snapshot-revert", "web", "plain") == ""
    await_state("shut_down")
    until(lambda: rack.get(f"hosts/{host.name}").get("unknown_domains"), "its host to list it", 30)
    assert (done := rack.ferry(f"enrol {host.name}")).returncode == 0, done.text
    await_state("running")
    said = virsh("snapshot-revert", "web", "ferry")
    if (state := virsh("domstate", "web")) != "running":
        return f"the revert of a running guest left it {state}: {one_line(said)[:220]}"


run(check)
