"""A canary passes, and the roll patches the next host, although its only guest restarted on it.

With `split` the guest resets itself just after its handover, while its last pages are on their way.
With `election` it does so in the soak, while the only controller is restarting.
With `shutdown` it powers itself off then, and a second guest runs on.
With `control` it resets itself in the soak, under a leader.
"""

import os
import time

from fleet import until
from libvirt_rig import boot_sector, run
from promise_scenes import CONTROL, moves, must_ferry
from roll_scenes import FORM, RolledFleet

from tests.lab.fleet.host import GUEST_RECORD_DIR
from tests.lab.linux.domain import disk_xml, domain_xml

# Reads its disk's second sector again and again. Once that is not empty, it empties it, and goes on.
WAITS = (
    "31c0 8ed8 8ec0 ff06007d b80103 bb007c b90300 ba8000 cd13"  # says that it has booted
    "fb f4 b80102 bb007e b90200 ba8000 cd13 803e007e00 74e9"
    "c606007e00 b80103 bb007e b90200 ba8000 cd13"
)
RESETS, POWERS_OFF = "baf90c b006 ee fa f4", "ba0406 b80020 ef fa f4"


def boot_vm(fleet, name, host, then=RESETS):
    (disk := GUEST_RECORD_DIR / name).write_bytes(boot_sector(WAITS + then).ljust(1 << 20, b"\0"))
    xml = domain_xml(name, 32, 1, devices=disk_xml(disk))
    fleet.post("vms", id=name, host=host, domain=xml)
    until(lambda: any(disk.read_bytes()[1024:1536]), "the VM to boot", 90)
    until(lambda: fleet.get("vms/" + name)["state"] == "running", "the VM to run", 30)


def strike(name):
    with open(GUEST_RECORD_DIR / name, "r+b") as disk:
        os.pwrite(disk.fileno(), b"!", 512)
        until(lambda: os.pread(disk.fileno(), 1, 512) == b"\0", "the guest to act", 30)


def check():
    form = "" if CONTROL else FORM or "split"
    fleet = RolledFleet(racks=1, hosts_per_rack=2, real_vms=True)
    fleet.start()
    for name in "abc" if FORM == "shutdown" else "a":
        boot_vm(fleet, name, "r0h1", POWERS_OFF if FORM == "shutdown" else RESETS)
    roll = fleet.roll(soak_s=10, bandwidth_mbit=1 if form == "split" else 1000)
    if form == "split":
        until(lambda: any(m["state"] == "postcopy" for m in moves(fleet)), "the handover", 90)
        strike("a")
        until(lambda: fleet.get("vms/a").get("reboots"), "the reboot to be shown", 30)
        assert moves(fleet)[-1]["state"] == "postcopy"
        must_ferry(fleet, f"job change {roll[5:]} --bandwidth-mbit 1000")
    else:
        until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 90)
        until(lambda: all(m["state"] == "completed" for m in moves(fleet)), "the moves", 30)
        time.sleep(1)
        restart = fleet.controllers["c0"].crash() if form else lambda: None
        strike(fleet.processes_on("r0h0")[0])
        time.sleep(2)
        restart()
    until(lambda: len(fleet.flashes) > 1 or fleet.get(roll).get("halted"), "a verdict", 90)
    if len(fleet.flashes) > 1:
        shown = [(vm["id"], vm["state"], vm.get("reboots", 0)) for vm in fleet.get("vms")["items"]]
        assert any(state == "shut_down" or reboots for _, state, reboots in shown), shown
        return f"a guest restarted or shut down on the canary, which passed, and r0h1 was patched: {shown}"


if __name__ == "__main__":
    run(check)
