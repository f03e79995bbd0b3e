"""After a restore, a guest that runs is shown as `lost`, and not as `presumed_lost`, since a host has its frozen image.

Scene: a host that is only cut off is declared dead, and a backup is taken. The loss is retracted, and the guest is moved.
The backup is restored in the middle of that move, while the destination is silent.

Breaks fleet.md: "A guest that the backup has as lost may have been found since, so it is `presumed_lost` until the resync."
Cause: any image of the guest made the leader take the backup's record for its own.
"""

from admitted_rig import *


def check():
    fleet = HeldFleet(["postcopy"])
    fleet.start()
    fleet.boot("db", "r0h0")
    plug_in = fleet.filters.unplug(["r0h0"])
    until(lambda: not fleet.get("hosts/r0h0")["reachable"], "silence", 30)
    fleet.post("hosts/r0h0/declare-dead")
    until(lambda: state_of(fleet, "db") == "lost", "the loss", 30)
    back_up(fleet)
    plug_in()
    until(lambda: state_of(fleet, "db") == "running", "the retraction", 30)
    fleet.post("hosts/r0h0/uncordon")
    fleet.move("db", "r1h0")

    cut = fleet.fault("cut", ("r1h0", "c0"))
    restore(fleet)
    is_heard = lambda host: fleet.call("GET", f"/v1/hosts/{host}")[1].get("reachable")
    until(lambda: is_heard("r0h0") and not is_heard("r1h0"), "the source", 60)
    if within(3, lambda: state_of(fleet, "db") == "lost"):
        until(lambda: runs_on(fleet, "r1h0", "db"), "the guest to run", 30)
        return "the guest runs on r1h0, and is shown as lost"
    cut.end()
    fleet.release()
    if not within(60, lambda: state_of(fleet, "db") == "running"):
        return f"every host is back, and the guest is {state_of(fleet, 'db')}"


main(check)
