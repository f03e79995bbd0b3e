"""A roll by hand has halted in one cell, and another cell still calls a host safe to patch. Breaks P69 and P85.

By default it halts for a guest that is lost in its move, which says nothing against the patch.
With `election` the patch has killed a host, and the controller then restarts.
With `control` the operator pauses the roll too.
"""

import time

from fleet import main, until, within
from promise_scenes import leader_of
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=2, hosts_per_rack=3, racks_per_cell=1)
    fleet.start()
    if not FORM:
        fleet.boot("db", "r0h0", 128)
    limits = {"canary_hosts": 0, "max_hosts_down": 2, "bandwidth_mbit": 8}
    roll = fleet.roll(["r0h0", "r1h0"], **limits)
    until(lambda: "r1h0" in fleet.due(), "r1h0's turn", 30)
    if FORM:
        until(lambda: "r0h0" in fleet.due(), "r0h0's turn", 30)
        fleet.flash("r0h0")
        until(lambda: fleet.host("r0h0")["state"] == "in_service", "r0h0 to open", 30)
        fleet.boot("db", "r0h0")
    else:
        until(lambda: fleet.get("vms/db")["host"] != "r0h0", "the handover", 30)
    assert fleet.hosts[fleet.get("vms/db")["host"]].kill_guest()
    until(lambda: fleet.get(roll)["halted"], "the halt", 30)
    if CONTROL:
        fleet.post(roll + "/pause")
    is_offered = lambda: fleet.call("GET", "/v1/hosts/r1h0")[1].get("safe_to_reboot")
    if not within(10, lambda: not is_offered()):
        code = fleet.ferry("host safe-to-reboot r1h0").returncode
        return f"for 10 s the roll has been {fleet.story(roll)}, yet {fleet.due()} is due, and safe-to-reboot exits with {code}"
    if FORM:
        fleet.hosts["r0h0"].power_off()
        leader_of(fleet).restart()
        if within(15, is_offered):
            start = time.monotonic()
            within(20, lambda: not is_offered())
            return f"after an election r1h0 was called safe for {time.monotonic() - start:.1f} s, though its roll is {fleet.story(roll)}"


if __name__ == "__main__":
    main(check)
