"""A canary with a fiftieth of its speed passes, if its only guest came while no leader watched and no host has room for a test.

Breaks P84. Scene: the controller is down from the guest's handover to the end of its move. The only other host is cordoned.
Cause: a soak ends if its host `cannot_be_timed` (jobs/speed.cc), since a roll of a full cell would otherwise never end.
"""

import threading

from fleet import main, until
from promise_scenes import all_hosts_heard
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, host_link_mbit=400, hold=["handover"], flags={"stuck-after-s": 20})
    has_no_leader = threading.Event()
    fleet.hold_until(has_no_leader.is_set)
    fleet.after_flash = lambda host: fleet.fault("slow", host, mbit=8)
    fleet.start()
    fleet.boot("only", "r0h1", 8, accesses_per_s=20)
    fleet.post("hosts/r0h1/cordon")
    roll = fleet.roll(soak_s=2, max_hosts_down=1)
    until(lambda: fleet.processes_on("r0h0"), "the guest's move", 60)
    until(lambda: fleet.get("migrations")["items"][0]["state"] == "handover", "the handover", 60)
    start = fleet.controllers["c0"].crash()
    has_no_leader.set()
    until(lambda: not fleet.hosts["r0h1"].ask().get("guests"), "the move's end", 120)
    start()
    until(lambda: all_hosts_heard(fleet), "a leader", 60)
    if fleet.outcome(roll, 60)["state"] == "completed":
        return "the canary has a fiftieth of its speed, and the roll completed"


main(check)
