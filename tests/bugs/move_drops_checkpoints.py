"""A real VM that has a checkpoint of libvirt's, on which its next incremental backup rests, is moved without it.

Breaks P96 of tests/promises/README.md. Cause: only the source's libvirt keeps the list of checkpoints, and nothing looked at it.
One that is made after the offer aborts the move. Those that were offered must follow the VM there and back, and serve a backup.
"""

from libvirt_rig import *

DAYS = "monday", "tuesday"


def check():
    bed = LinuxAgents()
    system.run("qemu-img", "create", "-f", "qcow2", disk := STORAGE / "disk", "16M")
    vm = bed.create_tiny(nic=True, devices=disk_xml(disk, format="qcow2"))
    move = bed.prepare(vm, mode=MODE.upper())
    vm.virsh("checkpoint-create-as", "monday")
    assert vm.virsh("checkpoint-list", "--name") == "monday"
    move.repeat_order()
    result, reason = result_of(move)
    until(lambda: vm.virsh("domstate") == "running", "the VM to run", 60)
    if "monday" not in vm.virsh("checkpoint-list", "--name"):
        return f"the move is {result}, and the VM's checkpoint has gone without a word"
    assert result == "ABORTED" and "changed" in reason, (result, reason)
    vm.virsh("checkpoint-create-as", "tuesday", "a <b> & c")
    records = lambda: [vm.virsh("checkpoint-dumpxml", day, "--no-domain") for day in DAYS]
    before = records()
    for host in bed.c, bed.a:
        assert result_of(bed.move(vm, to=host, mode=MODE.upper())) == ("COMPLETED", "")
        if not within(60, lambda: records() == before):
            return f"on {host.name} its checkpoints are {records()}, and not {before}"
        bed.virsh_shows(vm)
        until(lambda: vm.state(host) == "RUNNING", "the VM to be at rest", 60)
    target = f"<disks><disk name='vda' type='file'><target file='{STORAGE}/backup'/></disk></disks>"
    (backup := STORAGE / "backup.xml").write_text(
        f"<domainbackup><incremental>monday</incremental>{target}</domainbackup>"
    )
    if "error" in (said := vm.virsh("backup-begin", backup)):
        return f"after its moves an incremental backup fails: {said}"


run(check)
