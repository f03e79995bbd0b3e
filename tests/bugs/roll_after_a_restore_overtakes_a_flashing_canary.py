"""A backup from before a roll is restored while its canary is being flashed, and the roll is submitted again before that ends.

If two hosts may be down, the new roll gives the untried patch to a second host at once. Breaks P70 and P86.
- `flashing`: the canary is heard, and says that it is getting that patch. has_untried_patch (jobs/guard.cc) is false until it shows
  the new level, so it neither goes first nor counts as unproven, and the planner ranks a closed canary last.
- `rebooting`: the canary is down for its reboot. Its patch lock counts toward the hosts that are down, but not in tally_hosts.
With `control` the roll is submitted again once the canary has rebooted.
"""

import threading

from admitted_rig import CONTROL, back_up, restore
from fleet import main, until, within
from roll_scenes import FORM, RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=5)
    has_begun, may_end, flash = threading.Event(), threading.Event(), fleet.flash

    def long_flash(host, level):
        if FORM != "rebooting":
            has_begun.set()
            return may_end.wait() and flash(host, level)
        power_on = fleet.hosts[host].power_off()
        has_begun.set()
        may_end.wait()
        fleet.hosts[host].patch_level_file.write_text(level + "\n")
        power_on()

    fleet.flash = long_flash
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"web-{host}", host)
    back_up(fleet)
    request = {"soak_s": 600, "max_hosts_down": 2}
    roll = fleet.roll(**request)
    until(has_begun.is_set, "the patch", 60)
    canary = fleet.flashes[0]["host"]
    restore(fleet)
    until(lambda: fleet.call("GET", "/v1/" + roll)[0] == 404, "the restored store", 60)
    for host in set(fleet.hosts) - ({canary} if FORM == "rebooting" else set()):
        until(lambda: fleet.get(f"hosts/{host}")["reachable"], f"{host} to be heard", 60)
    if CONTROL:
        may_end.set()
        until(lambda: fleet.get(f"hosts/{canary}").get("patch_level") == "new", "its level", 60)
    roll = fleet.roll(**request)
    flashed = lambda: sorted({flash["host"] for flash in fleet.flashes})
    if within(15, lambda: flashed()[1:]):
        return f"{flashed()} are being patched at once, and no canary has soaked"


main(check)
