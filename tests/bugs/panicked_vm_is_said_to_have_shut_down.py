"""A VM with a <panic> device and libvirt's default <on_crash> panics, so libvirt ends it.

Ferry says that the guest shut itself down, and nothing needs attention. Breaks P40 and P88.
With `reset` libvirt keeps the VM, and an operator resets it and later destroys it. That one has shut down.
Cause: Vm::on_event() ignored GUEST_PANICKED, and took the SHUTDOWN of libvirt's kill for a power-off.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

RESETS = "reset" in sys.argv
# Reads its disk's second sector again and again. Once that is not empty, it reports a panic, and halts.
PANICS = boot_sector(
    "31c0 8ed8 8ec0 fb f4 b80102 bb007e b90200 ba8000 cd13 803e007e00 74e9 ba0505 b001 ee fa f4"
)


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(PANICS.ljust(1 << 20, b"\0"))
    more = "<on_crash>preserve</on_crash>" * RESETS
    xml = domain_xml("db", 32, 1, devices=disk_xml(disk) + "<panic model='isa'/>", more=more)
    fleet.post("vms", id="db", host="r0h0", domain=xml)
    db, virsh = lambda: fleet.get("vms/db"), fleet.hosts["r0h0"].libvirt.virsh
    until(lambda: db()["state"] == "running", "db to run", 120)
    with open(disk, "r+b") as file:
        os.pwrite(file.fileno(), b"!", 512)
        if RESETS:
            until(lambda: virsh("domstate", "db") == "crashed", "the panic", 120)
            os.pwrite(file.fileno(), b"\0", 512)
            assert virsh("reset", "db") == virsh("destroy", "db") == ""
    until(lambda: db()["state"] in ("lost", "shut_down"), "a verdict", 120)
    if db()["state"] != ("shut_down" if RESETS else "lost"):
        return f"db {'was destroyed' if RESETS else 'panicked'}, and is {db()['state']}: {db()['reason']}"
    if not RESETS:
        assert "panicked" in db()["reason"], db()
        is_told = lambda: any("db" in one["subjects"] for one in fleet.get("status")["concerns"])
        until(is_told, "a concern", 60)


run(check)
