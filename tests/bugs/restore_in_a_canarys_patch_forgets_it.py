"""A backup from before a roll is restored while its canary is being flashed. The roll is submitted again, as the runbook says.

The host remembers that its patch is untried, and yet a second host is patched before any soak. Breaks P70 and P86.
- `closed`: the canary has rebooted and stays closed. tally_hosts (jobs/guard.cc) does not count it, so a second canary is taken.
- `uncordoned`: the operator uncordons it first, as its reason advises. recall_untried_patch (jobs/forgotten.cc) has marked the level
  that the host had before its reboot. So it passes as good.
With `control` the backup is restored during the soak.
"""

import threading

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import main, until, within
from roll_scenes import FORM, RolledFleet

RULES = {"policies": [{"name": "prod", "selector": "tier=prod", "never_canary": True}]}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=4, rules=RULES)
    may_reboot, flash = threading.Event(), fleet.flash
    fleet.flash = lambda *arguments: may_reboot.wait() and flash(*arguments)
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"prod-{host}", host, more={"labels": ["tier=prod"]})
        fleet.boot(f"test-{host}", host)
    back_up(fleet)
    roll = fleet.roll(soak_s=600)
    canary = until(lambda: fleet.flashes, "the patch", 60)[0]["host"]
    if CONTROL:
        may_reboot.set()
        until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    restore(fleet)
    until(lambda: fleet.call("GET", "/v1/" + roll)[0] == 404, "the restored store", 60)
    until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    may_reboot.set()
    until(lambda: fleet.get(f"hosts/{canary}").get("patch_level") == "new", "its level", 60)
    if FORM == "uncordoned":
        until(lambda: fleet.ferry(f"host uncordon {canary}").returncode == 0, "the uncordon", 30)
    fleet.roll(soak_s=600)
    flashed = lambda: sorted({flash["host"] for flash in fleet.flashes})
    if within(10, lambda: flashed()[1:]):
        return f"{flashed()} are patched with no soak, and the guests are on {fleet.where()}"


main(check)
