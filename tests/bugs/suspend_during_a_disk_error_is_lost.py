"""A VM stops for a full disk. The operator gives `virsh suspend`, to keep it still while the storage is mended. That succeeds, and Ferry runs the VM as soon as there is room.

Breaks P97 and hypervisor.md ("`suspend` lasts"). With `control` the suspend comes once the VM runs again.
Cause: libvirt has the VM as paused already, so it tells QEMU nothing, and the agent goes on trying to run it.
"""

from libvirt_rig import *

STAMPS_A_HOLE = stamper().replace(bytes.fromhex("b90200"), bytes.fromhex("b90900"))  # at 4 KiB


def check():
    (small := STORAGE / "small").mkdir(parents=True)
    system.mount("tmpfs", small, "size=64k")  # libvirtd sees no later mount
    bed = LinuxAgents()
    (data := small / "disk").write_bytes(STAMPS_A_HOLE)
    os.truncate(data, 1 << 20)
    (small / "filler").write_bytes(bytes(60 << 10))
    vm = bed.create_tiny(devices=disk_xml(data))
    until(lambda: "No space left" in vm.condition().get("reason", ""), "the stop", 90)
    if "control" in sys.argv:
        (small / "filler").unlink()
        until(lambda: any(data.read_bytes()[4096:8192]), "the VM to run again", 90)
        until(lambda: vm.virsh("domstate") == "running", "libvirt to see that", 60)
    if vm.virsh("suspend") != "":
        assert "control" not in sys.argv
        return None  # a refusal confirms nothing
    before = data.read_bytes()[:8192]
    (small / "filler").unlink(missing_ok=True)
    if within(10, lambda: data.read_bytes()[:8192] != before):
        return "`virsh suspend` succeeded, and the VM writes to its disk again"


run(check)
