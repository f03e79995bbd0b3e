"""One controller's machine is dead. The operator takes the after-move command from the two that live, and restarts them.

No guest can then be moved for 24 hours, not even by an urgent evacuation: the dead controller's last heartbeat still names the
command (election/election.cc, publish). Nothing names that controller, and no command retires it. Breaks P73, P104 and P17.
With `control` the third controller lives, and loses the command too.
"""

from fleet import Fleet, main, until, within
from promise_scenes import CONTROL, all_hosts_heard


def check():
    fleet = Fleet(racks=1, controllers=3, flags={"after-move-command": "true"})
    fleet.start()
    fleet.boot("db", "r0h0")
    living = list(fleet.controllers.values())
    is_seen = lambda: len(fleet.get("status")["controllers"]) == len(living)
    until(is_seen, "the controllers", 30)
    if not CONTROL:
        living.pop().crash()
    for controller in living:
        del controller.flags["after-move-command"]
        controller.restart()
    until(lambda: is_seen() and all_hosts_heard(fleet), "calm", 60)
    job = "jobs/" + fleet.post("jobs", kind="evacuate", hosts=["r0h0"], urgent=True)["id"]
    if not within(20, lambda: fleet.get(job)["state"] == "completed"):
        return f"an urgent evacuation has moved nothing in 20 s: {fleet.get(job).get('held')}"


main(check)
