"""A VM stops for a full disk. The operator makes room and resumes it through libvirt. Ferry then undoes the next `virsh suspend`, however much later.

Breaks P97 and hypervisor.md ("`suspend` lasts"). With `control` the operator leaves the resuming to the agent.
Cause: Vm::disk_error_ is cleared only by Ferry's own resume (src/programs/qemu/started/vm.cc), so the next STOP is taken for a disk error.
"""

import signal

from libvirt_rig import *

STAMPS_A_HOLE = stamper().replace(bytes.fromhex("b90200"), bytes.fromhex("b90900"))  # at 4 KiB


def is_stamped(path, seconds=90):
    before = path.read_bytes()[:8192]
    return within(seconds, lambda: path.read_bytes()[:8192] != before)


def check():
    (small := STORAGE / "small").mkdir(parents=True)
    system.mount("tmpfs", small, "size=64k")  # libvirtd sees no later mount
    bed = LinuxAgents()
    # It stamps a hole of its disk, and libvirt's default is to stop on ENOSPC.
    (data := small / "disk").write_bytes(STAMPS_A_HOLE)
    os.truncate(data, 1 << 20)
    (small / "filler").write_bytes(bytes(60 << 10))
    vm = bed.create_tiny(devices=disk_xml(data))
    until(lambda: "No space left" in vm.condition().get("reason", ""), "the stop", 90)
    system.freeze(agent := vm.host.process.pid)  # or it might be quicker than the operator
    time.sleep(0.5)
    (small / "filler").unlink()
    if "control" not in sys.argv:
        assert "domain is pmsuspended" in vm.virsh("resume")
        vm.virsh("qemu-monitor-command", '{"execute": "cont"}')
        assert is_stamped(data)
    time.sleep(1)
    os.kill(agent, signal.SIGCONT)
    assert is_stamped(data)
    until(lambda: not vm.condition().get("reason"), "the agent to see it run", 60)
    time.sleep(2)
    assert vm.virsh("domstate") == "running" and vm.virsh("suspend") == ""
    if is_stamped(data, 4):
        return f"`virsh suspend` succeeded, and the VM is {vm.virsh('domstate')} and writes to its disk again"
    assert vm.virsh("domstate") == "paused"


run(check)
