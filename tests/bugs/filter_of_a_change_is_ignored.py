"""`ferry host uncordon --state safe_to_reboot --rack r0` takes --rack, as `ferry hosts` does, and ignores it: it opens the other racks too.

A host of r1 that was called safe to reboot then takes a guest, and its reboot kills that guest.
With `delete`, `ferry vm delete web --state lost --yes` destroys a guest that runs.
With `control` the rack is given as --selector rack=r0. A command that refuses the flag, or obeys it, passes.
Cause: fallthrough() in src/programs/cli/main.cc hands a flag that a command lacks to its parent, which has the list's filters.
"""

from fleet import *


def deletes(fleet):
    fleet.boot("web", "r0h0")
    done = fleet.ferry("vm delete web --state lost --host r1h1 --yes")
    if not fleet.processes_on("r0h0"):
        return f"web ran on r0h0, and `vm delete web --state lost --host r1h1 --yes` destroyed it and exited with {done.returncode}"


def check():
    fleet = Fleet()
    fleet.start()
    if "delete" in sys.argv:
        return deletes(fleet)
    for line in "evacuate r0h0 r1h0", "host safe-to-reboot r0h0", "host safe-to-reboot r1h0":
        assert (done := fleet.ferry(line)).returncode == 0, done.text
    rack = "--selector rack=r0" if "control" in sys.argv else "--rack r0"
    assert "r1h0" not in fleet.ferry(f"hosts --state safe_to_reboot {rack}").text
    done = fleet.ferry(f"host uncordon --state safe_to_reboot {rack}")
    if within(3, lambda: fleet.get("hosts/r1h0")["state"] == "in_service"):
        fleet.boot("web", "r1h0")
        return (
            f"`host uncordon --state safe_to_reboot {rack}` exited with {done.returncode} and opened r1h0, "
            f"which had been called safe. Its reboot killed {fleet.reboot('r1h0')}"
        )
    assert done.returncode in (0, 2), done.text


main(check)
