"""`ferry inventory` prints a fleet that is not the running one, so `ferry plan` answers wrongly.

By default a VM has shut down, and another has taken its memory: the plan says that the roll does not fit, and it does.
With `dead` the only spare host is dead: the plan says that the roll fits, and the controllers refuse it.
With `control` the VM is deleted too, or the host lives.
Cause: print_inventory() in src/programs/cli/commands/plan.cc left out only what is `lost` or `failed`.
"""

from libvirt_rig import *

CONTROL = "control" in sys.argv


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=64, real_vms="dead" not in sys.argv)
    fleet.start()
    if "dead" in sys.argv:
        if not CONTROL:
            fleet.hosts["r0h1"].power_off()
            until(lambda: not fleet.get("hosts/r0h1")["reachable"], "its silence", 30)
            fleet.post("hosts/r0h1/declare-dead")
    else:
        fleet.post("vms", id="old", host="r0h1", domain=domain_xml("old", 48, 1))
        until(lambda: fleet.get("vms/old")["state"] == "running", "the VM to run", 60)
        assert fleet.hosts["r0h1"].libvirt.virsh("destroy", "old") == ""
        until(lambda: fleet.get("hosts/r0h1")["used_mib"] == 0, "its memory to be freed", 30)
        if CONTROL:
            assert fleet.ferry("vm delete old").returncode == 0
    fleet.boot("db", "r0h0", mib=32)
    inventory = fleet.ferry("inventory --host-link-mbit 10000 --patch-s 60")
    assert inventory.returncode == 0, inventory.text
    (file := sandbox.ROOT / "inventory.json").write_text(inventory.text)
    plan, roll = fleet.ferry(f"plan {file}"), fleet.ferry("roll all --dry-run")
    if (plan.returncode == 0) != (roll.returncode == 0):
        return (
            f"`ferry plan` of the running fleet exited with {plan.returncode} ({plan.text.splitlines()[-1]}), "
            f"and a dry run of that roll with {roll.returncode}"
        )


run(check)
