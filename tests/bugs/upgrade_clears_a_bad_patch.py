"""Under 0.4 a guest dies on a canary, its roll halts, and the operator rescues that host as the runbook says.

A roll of that level in another cell is held for it. Once the controller is upgraded, that roll is released, and patches its first host,
though nobody has resumed the halted one. Breaks P99, P81 and rolls.md ("The same patch in another roll").
With `control` the controller restarts as 0.4, and with `new` it is new throughout.
Cause: 0.4 keeps a halted roll's harm only in `held`. examine_hosts (jobs/health.cc) replaces that with `harm`, which 0.4 never wrote.
"""

import os
import signal

from fleet import main, until, within
from promise_scenes import CONTROL, events, must_ferry
from roll_scenes import FORM, RolledFleet

from tests.integration.rigs.previous_release import PROGRAMS as OLD


def check():
    fleet = RolledFleet(racks_per_cell=1)
    fleet.controllers["c0"].programs = None if FORM == "new" else OLD
    fleet.start()
    fleet.boot("web", "r0h1")
    pilot = fleet.roll(["r0"], soak_s=600)
    until(lambda: fleet.get(pilot)["canary"]["state"] == "soaking", "the soak", 60)
    until(lambda: fleet.get(pilot)["vms"]["moved"], "the guest's move", 60)
    ((_, _, pid),) = fleet.hosts["r0h0"].guests()
    os.kill(pid, signal.SIGKILL)
    assert fleet.outcome(pilot, 60).get("halted")
    must_ferry(fleet, "vm delete web --yes")
    must_ferry(fleet, "evacuate r0h0 --urgent")
    other = fleet.roll(["r1"], soak_s=600, not_before=4e9)
    is_hold = lambda event: event.get("state") == "held" and other == "jobs/" + event["job"]
    until(lambda: any(map(is_hold, events(fleet))), "the hold", 30)
    fleet.post(other + "/change", not_before=1)
    fleet.controllers["c0"].programs = OLD if CONTROL else None
    assert not within(2, lambda: fleet.flashes[1:])
    fleet.elect()
    if within(10, lambda: fleet.flashes[1:]):
        return f"{fleet.flashes[1]['host']} got the patch while its pilot is {fleet.story(pilot)}"


main(check)
