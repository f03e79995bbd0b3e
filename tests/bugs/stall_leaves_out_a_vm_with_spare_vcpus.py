"""A real VM has room for a second vCPU, <vcpu current='1'>2</vcpu>. A cut blocks it for 8 s, and Ferry reports almost no stall.

Breaks P42: the stall includes the waits for pages, and `stall_at_most_s` is an upper bound. With `control` the VM has no spare vCPU.
Cause: RunRecord::start_sampling() (src/programs/qemu/state/run_record.cc) samples nothing unless QEMU has exactly the <vcpu> maximum.
"""

from libvirt_rig import *
from tests.lab.fleet.host import GUEST_RECORD_DIR

CUT_S = 8


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, real_vms=True, hold=["postcopy"])
    held = []
    fleet.holds.on_hold = held.append
    fleet.start()
    (disk := GUEST_RECORD_DIR / "disk").write_bytes(stamper().ljust(1 << 20, b"\0"))
    xml = domain_xml("web", 32, 1, devices=disk_xml(disk))
    if "control" not in sys.argv:
        xml = xml.replace("<vcpu>1</vcpu>", "<vcpu current='1'>2</vcpu>")
    fleet.post("vms", id="web", host="r0h0", domain=xml)
    assert is_stamped(disk)
    until(lambda: fleet.get("vms/web")["state"] == "running", "the VM to run", 60)
    job = fleet.post("jobs", kind="migrate", vm="web", mode="postcopy", bandwidth_mbit=1)["id"]
    until(lambda: held, "the handover", 60)
    cut = fleet.fault("cut", ("r0h0", "r0h1"))
    held[0].release()
    time.sleep(1)
    assert not is_stamped(disk, CUT_S), "the VM is not blocked"
    cut.end()
    assert is_stamped(disk)
    fleet.post(f"jobs/{job}/change", bandwidth_mbit=1000)
    until(lambda: fleet.get(f"jobs/{job}")["state"] == "completed", "the move", 90)
    time.sleep(2)
    (move,) = fleet.get("migrations")["items"]
    if move["stall_at_most_s"] < CUT_S * 0.75:
        return (
            f"the VM's only vCPU was blocked for over {CUT_S} s, and its move shows a stall of at most "
            f"{move['stall_at_most_s']:.2f} s"
        )


run(check)
