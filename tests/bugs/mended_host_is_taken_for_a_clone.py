"""A host is emptied, gets a new motherboard, and is given guests again. A record from before the repair then has it refused as a clone.

With `restore` the runbook's restore brings that record back. With `cells` the host was mended in another cell, and the two cells are merged.
The true host is shut out until an operator declares it dead, and its running guest is unknown. Breaks P17, P21, P49 and Q30.
With `control` the host only reboots.
Cause: Observer::may_be_a_clone (core/fleet/observe/observer.cc) trusts the address, MAC and board of a record of another store or an earlier stay.
"""

import signal
import uuid

import sys
import time

from admitted_rig import CONTROL, back_up, restore, runs_on, state_of
from fleet import Fleet, credentials, main, until, within
from promise_scenes import must_ferry


def give_to(fleet, cell, *hosts):
    """As controller.md says: the line, and then the agent's --cell."""
    for name in hosts:
        fleet.hosts[name].flags["cell"] = cell
    lines = (f"{one.name} {one.place.rack} {one.flags['cell']}\n" for one in fleet.hosts.values())
    credentials.HOSTS_FILE.write_text("".join(lines))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    for name in hosts:
        fleet.hosts[name].restart()


def check():
    by_cells = "cells" in sys.argv
    fleet = Fleet(racks_per_cell=1, flags={"presume-lost-after-s": 10})
    fleet.start()
    fleet.boot("web", "r0h0")
    shown = lambda: fleet.call("GET", "/v1/hosts/r0h0")[1]
    is_heard_in = lambda cell: (now := shown()).get("reachable") and now["cell"] == cell
    if by_cells:
        give_to(fleet, "cell1", "r0h0")
        until(lambda: is_heard_in("cell1"), "r0h0 in cell1", 60)
    else:
        back_up(fleet)

    must_ferry(fleet, "evacuate r0h0")
    must_ferry(fleet, "host safe-to-reboot r0h0 --wait")
    boot = shown()["incarnation"]
    if not CONTROL:
        fleet.hosts["r0h0"].board_id_file.write_text(f"{uuid.uuid4()}\n")
    assert not fleet.reboot("r0h0")
    until(lambda: shown().get("incarnation", boot) != boot, "r0h0 to be back", 60)
    must_ferry(fleet, "host uncordon r0h0")
    until(lambda: shown().get("state") == "in_service", "r0h0 to open", 60)
    must_ferry(fleet, "migrate web --to r0h0")

    if by_cells:
        give_to(fleet, "cell0", "r0h0", "r1h0", "r1h1")
    else:
        restore(fleet)
    until(
        lambda: '"event":"stepped_down"' in fleet.controllers["c0"].log_path.read_text(),
        "an election",
        60,
    )
    time.sleep(3)
    if not within(30, lambda: is_heard_in("cell0")):
        assert runs_on(fleet, "r0h0", "web")
        refusals = (
            fleet.controllers["c0"].log_path.read_text().count("has guests on another machine")
        )
        return (
            f"r0h0 is {shown().get('state')} ({shown().get('reason')}) after {refusals} refusals as a clone, "
            f"and web, which runs there, is {state_of(fleet, 'web')}"
        )


main(check)
