"""One controller's hosts file gives a host to the wrong cell, and is mended. The host never left its cell, but from then on every list of the fleet gets 503.

So do `ferry evacuate` of that host or its rack, and every roll of `all`. All files agree, and it lasts until the host's own cell has an election.
With `control` the file has no slip.
Cause: untaken() in cells/arrivals.cc waits for another cell to write its record of the host after the release. The host's own cell has no reason to.
"""

import signal

from fleet import main, until, within
from promise_scenes import CONTROL, reload, say
from two_cells_rig import give_to, two_leaders


def check():
    fleet, leaders = two_leaders()
    fleet.boot("web", "r0h0")
    terms = lambda: {c["id"]: c["term"] for c in fleet.get("status")["cells"] if c["available"]}

    def tell_cell1(old, new):
        before = terms()["cell1"]
        give_to("r0h0", old, new)
        fleet.controllers[leaders["cell1"]].process.send_signal(signal.SIGHUP)
        until(lambda: terms().get("cell1", 0) > before, "cell1's election", 60)

    if not CONTROL:
        tell_cell1("cell0", "cell1")
        tell_cell1("cell1", "cell0")
    reload(fleet)
    if not within(20, lambda: fleet.call("GET", "/v1/vms")[0] == 200):
        done = [
            fleet.ferry("--retry-for 2 " + line)
            for line in ("vms", "hosts", "evacuate r0h0 --dry-run", "status")
        ]
        say(*(f"{one.returncode} {one.text}" for one in done))
        return f"20 s after the slip was mended, `ferry vms` says: {done[0].text.strip()}"


if __name__ == "__main__":
    main(check)
