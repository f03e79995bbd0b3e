"""A paused VM is dumped and then reset. Ferry's move then ends its QEMU: the VM is lost, and its domain is defined on no host.

By default the VM has panicked, an evacuation waits for it, and its owner takes a dump and resets it, as Ferry's reason asks.
With `suspended` it was only suspended, and a snapshot of its memory was taken. With `control` there is neither dump nor snapshot.
With `hidden` the VM is dumped and not reset: Ferry then shows the crashed VM as running.
Cause: a dump is a migration, so a paused QEMU stays without its disks. Vm::save() had it give them up again, and QEMU aborted.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

CONTROL, SUSPENDED = "control" in sys.argv, "suspended" in sys.argv
# Reads its disk's second sector again and again. Once that is not empty, it reports a panic, and halts.
PANICS = boot_sector(
    "31c0 8ed8 8ec0 fb f4 b80102 bb007e b90200 ba8000 cd13 803e007e00 74e9 ba0505 b001 ee fa f4"
)


def check():
    fleet = Fleet(racks=1, real_vms=True)
    fleet.start()
    here = fleet.hosts["r0h0"].libvirt
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(PANICS.ljust(1 << 20, b"\0"))
    devices, more = disk_xml(disk) + "<panic model='isa'/>", "<on_crash>preserve</on_crash>"
    fleet.post(
        "vms", id="db", host="r0h0", domain=domain_xml("db", 32, 1, devices=devices, more=more)
    )
    db = lambda: fleet.get("vms/db")
    until(lambda: db()["state"] == "running" and here.domains("--persistent"), "db to run", 120)
    evacuate = lambda: fleet.post(
        "jobs", kind="evacuate", hosts=["r0h0"], must_fit=False, mode=MODE
    )
    if SUSPENDED:
        assert here.virsh("suspend", "db") == ""
        saving = ["snapshot-create-as", "db", "--no-metadata", "--diskspec", "vda,snapshot=no"]
        saving += ["--memspec", GUEST_RECORD_DIR / "memory"]
    else:
        with open(disk, "r+b") as file:
            os.pwrite(file.fileno(), b"!", 512)
            until(lambda: db()["state"] == "unresponsive", "the panic", 120)
            os.pwrite(file.fileno(), b"\0", 512)
        saving = ["dump", "db", sandbox.ROOT / "core"]
    if not SUSPENDED and "hidden" not in sys.argv:
        evacuate()
    if not CONTROL:
        assert here.virsh(*saving) == ""
    if "hidden" in sys.argv:
        is_hidden = within(4, lambda: db()["state"] == "running")
        assert "crashed" in here.virsh("domstate", "db", "--reason")
        return (
            is_hidden
            and f"db has crashed, and since its dump Ferry shows it as running. {fleet.concerns().splitlines()[-1]}"
        )
    assert here.virsh("reset", "db") == ""
    if SUSPENDED:
        evacuate()
    has_ended = lambda: db()["state"] == "lost" or db()["host"] == "r0h1"
    until(
        lambda: has_ended() or "has not run since" in str(fleet.hosts["r0h0"].ask()),
        "an answer",
        120,
    )
    if not has_ended():
        assert here.virsh("resume", "db") == ""
    until(has_ended, "the move", 120)
    if db()["state"] == "lost":
        domains = [host.libvirt.domains() for host in fleet.hosts.values()]
        return f"a move has killed db ({db()['reason']}), and the hosts' domains are {domains}"


run(check)
