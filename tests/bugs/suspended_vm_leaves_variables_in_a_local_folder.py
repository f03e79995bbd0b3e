"""A suspended UEFI VM keeps its variables in one of vm-folders that each host has for itself. It is moved without them.

With `control` the VM runs as it moves.

Cause: Vm::find_blocker() knows a host's own file only by libvirt's default folder, and nothing checks that another is shared.
"""

from libvirt_rig import *

CODE, BLANK = Path("/usr/share/OVMF/OVMF_CODE.fd"), Path("/usr/share/OVMF/OVMF_VARS.fd")


class EveryHost(dict):
    def get(self, name, default):
        return self


def check():
    from tests.lab.fleet.host import GUEST_RECORD_DIR

    bed = LinuxAgents(flags=EveryHost({"vm-folders": f"/var/lib,{GUEST_RECORD_DIR}"}))
    variables = lambda: (vm.host.libvirt.folder / "var/lib/db_VARS.fd").read_bytes()
    boot = f"<loader readonly='yes' type='pflash'>{CODE}</loader><nvram template='{BLANK}'>/var/lib/db_VARS.fd</nvram>"
    vm = bed.create_tiny(mib=128, boot=boot)
    assert not isinstance(vm, str), vm
    boot_order = "BootOrder".encode("utf-16-le")
    until(lambda: boot_order in variables(), "its firmware to save a boot order", 120)
    if "control" not in sys.argv:
        assert vm.virsh("suspend") == ""
        if within(15, lambda: "UEFI variables" in vm.condition().get("unmovable", "")):
            return None
    result = result_of(bed.move(vm, mode=MODE.upper()))
    time.sleep(3)
    assert vm.virsh("destroy") == ""
    if boot_order not in variables():
        return f"after a move that is {result}, the VM's UEFI variables have no boot order (blank: {variables() == BLANK.read_bytes()})"


run(check)
