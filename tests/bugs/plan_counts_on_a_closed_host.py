"""`ferry plan` of the running fleet says that a roll fits, and a dry run of that roll says that it does not.

The only spare host is cordoned. With `silent` it is open, and the guest's own host is silent. With `control` both are well.
With `returned` the spare host has just come back from a silence.

Cause: the inventory did not have the hosts' states, and the forecast took every host to be in service.
"""

from admitted_rig import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=2, host_memory_mib=64)
    fleet.start()
    fleet.boot("db", "r0h0", mib=32)
    if "silent" in sys.argv:
        fleet.hosts["r0h0"].pause()
        until(lambda: fleet.get("hosts/r0h0")["state"] == "unreachable", "its silence", 60)
    elif "returned" in sys.argv:
        outage = fleet.fault("crash", "r0h1")
        until(lambda: fleet.get("hosts/r0h1")["state"] == "unreachable", "its silence", 60)
        outage.end()
        until(lambda: fleet.get("hosts/r0h1")["state"] == "in_service", "its return", 60)
        if (roll := fleet.ferry("roll all --dry-run")).returncode != 0:
            return f"every host is in service and has room, and a dry run says: {roll.text!r}"
    elif not CONTROL:
        assert fleet.ferry("host cordon r0h1").returncode == 0
        until(lambda: fleet.get("hosts/r0h1")["state"] != "in_service", "its cordon", 60)
    inventory = fleet.ferry("inventory --host-link-mbit 10000 --patch-s 60")
    assert inventory.returncode == 0, inventory.text
    (file := sandbox.ROOT / "inventory.json").write_text(inventory.text)
    plan, roll = fleet.ferry(f"plan {file}"), fleet.ferry("roll all --dry-run")
    say(plan.text, roll.text)
    if (plan.returncode == 0) != (roll.returncode == 0):
        return f"`ferry plan` exited with {plan.returncode}, and a dry run with {roll.returncode}"


main(check)
