"""A suspended UEFI VM is moved, and the move completes. Its file of variables on the destination is still the blank template.

QEMU writes the variables that came with the state only when the VM next runs. If it is destroyed first, or its host
reboots, its next start there has lost its boot entries and keys. With `control` the VM runs as it moves.
"""

from libvirt_rig import *

CONTROL = "control" in sys.argv
CODE, BLANK = Path("/usr/share/OVMF/OVMF_CODE.fd"), Path("/usr/share/OVMF/OVMF_VARS.fd")


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here, there = fleet.hosts["r0h0"].libvirt, fleet.hosts["r0h1"].libvirt
    variables = lambda at: (at.folder / "var/lib/libvirt/qemu/nvram/db_VARS.fd").read_bytes()
    boot = f"<loader readonly='yes' type='pflash'>{CODE}</loader><nvram template='{BLANK}'/>"
    fleet.post("vms", id="db", host="r0h0", domain=domain_xml("db", 128, 1, boot))
    until(lambda: fleet.get("vms/db")["state"] == "running", "db to run", 60)
    boot_order = "BootOrder".encode("utf-16-le")
    until(lambda: boot_order in variables(here), "its firmware to save a boot order", 120)
    if not CONTROL:
        assert here.virsh("suspend", "db") == ""
    job = fleet.post("jobs", kind="evacuate", hosts=["r0h0"], must_fit=False)["id"]
    is_done = lambda: fleet.get(f"jobs/{job}")["state"] == "completed"
    waits = lambda: "UEFI variables" in str(fleet.get(f"jobs/{job}").get("waiting"))
    until(lambda: is_done() or waits(), "the move to end, or to wait", 90)
    if not is_done():
        assert here.virsh("resume", "db") == ""
        until(is_done, "the move", 90)
    time.sleep(3)
    assert there.virsh("destroy", "db") == ""
    if boot_order not in variables(there):
        blank = variables(there) == BLANK.read_bytes()
        return (
            f"after a completed move, the VM's UEFI variables have no boot order (blank: {blank})"
        )


run(check)
