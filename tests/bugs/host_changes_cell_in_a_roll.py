"""A roll's host has no move under way, and is given to another cell as controller.md says.

`canary`: it is the canary, seconds into a soak of 600 s. The roll forgets it, and flashes a second host at once. Breaks P70 and rolls.md ("Canaries").
`typo`: the same, but only its line is wrong, and is put right after 8 s.
`patch`: its patch command is running, and then fails. No host fails, no concern names it, and it is called safe to reboot. Breaks P85, P119 and Q76.
`cells`: as `canary`, in a roll that has a second cell.
With `control` its agent only restarts.
Cause: `tell_job` (controller/cells/stored_records.cc) passes over a host whose phase is DONE, though it still soaks. And the new cell takes over only a failure
that is already recorded, and heeds a run's failure only for a job of its own.
"""

import signal

import sys
import time

from admitted_rig import CONTROL
from fleet import credentials, main, sandbox, shell_script, until, within
from roll_scenes import RolledFleet

ROOT = sandbox.ROOT


def check():
    fails = "patch" in sys.argv
    fleet = RolledFleet(hosts_per_rack=3, racks_per_cell=1)
    if fails:
        text = f": >{ROOT}/began; until test -e {ROOT}/go; do sleep 0.1; done; echo the flash broke; exit 1"
        fleet.controllers["c0"].flags["patch-command"] = shell_script("flash", text)
    fleet.start()
    fleet.boot("web", "r0h1")
    fleet.boot("db", "r0h2")
    roll = fleet.roll(["r0", "r1"] if "cells" in sys.argv else ["r0"], soak_s=600, max_hosts_down=2)
    if fails:
        until((ROOT / "began").exists, "the patch", 60)
    else:
        until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
        until(
            lambda: all(m["state"] == "completed" for m in fleet.get("migrations")["items"]),
            "no move",
            60,
        )
        assert [one["host"] for one in fleet.flashes] == ["r0h0"]

    cell, hosts = "cell0" if CONTROL else "cell1", credentials.HOSTS_FILE
    hosts.write_text(hosts.read_text().replace("r0h0 r0 cell0", f"r0h0 r0 {cell}"))
    fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    if "typo" in sys.argv:
        time.sleep(8)
        hosts.write_text(
            hosts.read_text().replace(f"r0h0 r0 {cell}", f"r0h0 r0 {(cell := 'cell0')}")
        )
        fleet.controllers["c0"].process.send_signal(signal.SIGHUP)
    else:
        fleet.hosts["r0h0"].flags["cell"] = cell
        fleet.hosts["r0h0"].restart()
    shown = lambda: fleet.call("GET", "/v1/hosts/r0h0")[1]
    until(lambda: (now := shown()).get("reachable") and now["cell"] == cell, "the host", 60)

    if fails:
        (ROOT / "go").touch()
        if not within(
            15,
            lambda: "its patch" in (now := shown()).get("reason", "")
            and now["state"] == "cordoned",
        ):
            return f"its patch failed, and: {fleet.ferry('host safe-to-reboot r0h0').text.strip()} Its reason is {shown().get('reason')}"
    elif within(15, lambda: fleet.flashes[1:]):
        first, second = fleet.flashes[:2]
        return f"{second['host']} was flashed {second['start'] - first['end']:.0f} s into its canary's soak of 600 s; the roll is {fleet.story(roll)}"


main(check)
