"""After a restore, a roll trusts a canary that has not passed its soak, although that host remembered it as untried.

It patches more hosts at once, and sends never_canary guests to them. Breaks P70, P86 and P160.
- `booked`: the backup has the roll, which waited for its window. It comes back paused, and is cancelled and submitted again.
  recall_untried_patch (jobs/forgotten.cc) skips a host whose roll the store has, and the next orders erase the host's note.
- `resumed`: likewise, but the restored roll is resumed.
- `flashing`: the backup lacks the roll, and is restored during the canary's patch, before its reboot.
  recall_untried_patch then marks the host's old level as the untried one.
With `control` the backup lacks the roll, and is restored during the soak.
"""

import threading

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore, say
from fleet import main, until, within
from roll_scenes import FORM, RolledFleet

RULES = {"policies": [{"name": "prod", "selector": "tier=prod", "never_canary": True}]}


def check():
    form = "" if CONTROL else FORM or "booked"
    fleet = RolledFleet(racks=1, hosts_per_rack=4, rules=RULES)
    may_reboot, flash = threading.Event(), fleet.flash
    fleet.flash = lambda *arguments: may_reboot.wait() and flash(*arguments)
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"prod-{host}", host, more={"labels": ["tier=prod"]})
        fleet.boot(f"test-{host}", host)
    back_up(fleet)
    roll = fleet.roll(soak_s=600, not_before=4e9)
    if form in ("booked", "resumed"):
        back_up(fleet)
    fleet.post(roll + "/change", not_before=1)
    if form == "flashing":
        until(lambda: fleet.flashes, "the patch", 60)
    else:
        may_reboot.set()
        until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    restore(fleet)
    is_back = lambda status, job: status == 404 or job.get("state") == "paused"
    until(lambda: is_back(*fleet.call("GET", "/v1/" + roll)), "the restored store", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    may_reboot.set()
    canary = "hosts/" + fleet.flashes[0]["host"]
    until(lambda: fleet.get(canary).get("patch_level") == "new", "the canary's level", 60)
    if form == "booked":
        fleet.post(roll + "/cancel")
        fleet.outcome(roll, 30)
    if form == "resumed":
        fleet.post(roll + "/change", not_before=1)
        fleet.post(roll + "/resume")
    else:
        roll = fleet.roll(soak_s=600)
    flashed = lambda: sorted({flash["host"] for flash in fleet.flashes})
    if within(15, lambda: flashed()[1:]):
        return f"{flashed()} are patched with no soak, and the guests are on {fleet.where()}"
    say(fleet.story(roll), fleet.get(roll)["canary"], fleet.where())


main(check)
