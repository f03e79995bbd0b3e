"""An uncordon that an old store still lists as pending reopens a host that has since been called safe to reboot.

The uncordon is given while the host is down, so its record names the boot before. The host returns, is opened, and is then
emptied and called safe. Every disk of the store goes back to the earlier moment, and the next leader obeys the record.
With `control` the store keeps its disk. With `rebooted`, the safe host reboots before the store goes back.
"""

from promise_scenes import *


def check():
    fleet = Fleet(racks=1, hosts_per_rack=3)
    fleet.start()
    host = lambda: fleet.call("GET", "/v1/hosts/r0h0")[1]
    fleet.post("hosts/r0h0/cordon")
    off = fleet.fault("power_off", "r0h0")
    fleet.post("hosts/r0h0/uncordon")
    fleet.controllers["c0"].remember_disk()
    boot = host().get("incarnation")
    off.end()
    until(
        lambda: host().get("incarnation") != boot and host().get("state") == "in_service",
        "its return",
        60,
    )
    fleet.post("jobs", kind="evacuate", hosts=["r0h0"])
    until(lambda: host().get("safe_to_reboot"), "the host to be safe", 60)
    store = fleet.fault("power_off", "c0", disk="kept" if CONTROL else "old")
    if "rebooted" in sys.argv:
        fleet.fault("power_off", "r0h0").end()
    store.end()
    until(lambda: fleet.leader() and all_hosts_heard(fleet), "the hosts", 60)
    if within(8, lambda: host().get("state") == "in_service"):
        return (
            "r0h0 was called safe to reboot, and an old store's uncordon has put it back in service"
        )


main(check)
