"""An arriving VM is pinned to a CPU that a domain outside Ferry has to itself, and the planner is told that this CPU is free.

Cause: a host counted only its guests' pins.
"""

from libvirt_rig import STORAGE, LinuxAgents, domain_xml, run, until

from tests.integration.test_large_vms import Kernel, create, refusal

PINNED = "<cputune><vcpupin vcpu='0' cpuset='0'/></cputune>"


def check():
    kernel = Kernel("two-cpus", 0)
    (cpus := kernel.pool.parent.parent / "cpulist").unlink()
    cpus.write_text("0-1\n")
    flags = {f"r0h{n}": {"kernel-root": str(kernel.root)} for n in range(2)}
    bed = LinuxAgents(flags=flags, hosts_per_rack=2)
    (path := STORAGE / "legacy.xml").write_text(domain_xml("legacy", 32, 1, more=PINNED))
    assert "error" not in bed.b.libvirt.virsh("create", path)
    until(lambda: bed.b.ask()["census"].get("domains"), "its host to list the domain")
    free = bed.b.ask()["nodes"][0]["cpus"]
    bed.virsh_shows(vm := create(bed, 32, more=PINNED))
    bed.move(vm).completes()
    if "cpuset='1'" not in vm.virsh("dumpxml") or free != 1:
        return f"the VM shares the other domain's CPU, or its host offered {free} CPUs of 2"
    bed.virsh_shows(third := create(bed, 32, more=PINNED))
    assert "no room" in refusal(bed, third, bed.b)
    assert bed.b.libvirt.virsh("destroy", "legacy") == ""
    until(lambda: bed.b.ask()["nodes"][0]["cpus"] == 2, "that CPU to be free")


run(check)
