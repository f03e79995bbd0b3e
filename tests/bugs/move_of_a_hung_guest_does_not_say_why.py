"""A guest hangs on its destination after it has loaded its state, and before it has run. Every page arrives.

Its source rightly keeps the image, so the move and its job stay at 99%. But neither says why, the move can't be aborted,
and the runbook's advice, to delete the guest, is refused. Both must say why, and end once the guest recovers or, with `killed`, once it is killed.

Breaks "where a job truly can't go on, it says why". Cause: the views knew nothing of that wait (Destination::advance).
"""

from admitted_rig import *
from tests.integration.rigs import disobedient_guest


def check():
    fleet = Fleet(racks=1)
    (habits := sandbox.ROOT / "habits").mkdir()
    os.environ |= {"HONEST_GUEST": system.program("ferry-guest"), "GUEST_HABITS": str(habits)}
    fleet.hosts["r0h1"].flags["guest-program"] = disobedient_guest.__file__
    fleet.start()
    fleet.boot("vm", "r0h0", 8)
    hang = disobedient_guest.Habit(fleet.hosts["r0h1"], "ignores_run")
    path = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"])["id"]
    move = lambda: fleet.get("migrations?vm=vm")["items"][-1]
    until(hang.was_shown, "the command to run", 60)
    until(lambda: not move().get("pages_missing"), "every page", 60)
    until(lambda: "does not answer" in fleet.get("vms/vm").get("reason", ""), "the hang", 60)
    reasons = lambda: [one.get("reason", "") for one in (move(), fleet.get(path))]
    if not within(10, lambda: all("until the guest has run" in why for why in reasons())):
        return f"the move and its job stand still, with the reasons {reasons()}"

    is_killed = "killed" in sys.argv
    fleet.hosts["r0h1"].kill_guest("vm") if is_killed else hang.end()
    until(lambda: fleet.get(path)["state"] in ENDED, "the job's end", 60)
    ends = (move()["state"], fleet.get(path)["state"], image_on(fleet, "r0h0"))
    if ends != (("lost", "failed", "KEPT") if is_killed else ("completed", "completed", None)):
        return f"the move, its job and the source's image ended as {ends}"


main(check)
