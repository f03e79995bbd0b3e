"""A restored roll soaks no host that was patched after the backup.

Breaks P70: no other host is patched until the canary has carried guests for the soak time.
With `last` it breaks P86: a roll ends only when its last hosts have soaked, and says so if none carried guests.

Scene: the backup has the roll as it waits for its window. Its canary is patched, and begins a soak of ten minutes. The backup is restored, and the roll resumed.
With `away` the canary is still down for its patch, so that P71 is broken too.
With `last` the roll has only that host. With `control` the backup is from just before the restore.
"""

import time

from admitted_rig import back_up, restore
from fleet import main, until, within
from tool_scenes import CONTROL, FORM, HandFleet


def check():
    fleet = HandFleet(racks=1, hosts_per_rack=3)
    fleet.start()
    fleet.fill(["r0h1", "r0h2"])
    roll = fleet.roll(
        ["r0h0" if FORM == "last" else "all"], soak_s=600, not_before=time.time() + 3600
    )
    back_up(fleet)
    fleet.post(roll + "/change", not_before=1)
    if FORM == "away":
        fleet.hosts[until(fleet.due, "the canary", 30)[0]].power_off()
    else:
        assert fleet.patch_until(lambda: fleet.get(roll)["canary"]["state"] == "soaking")
    since = time.monotonic()
    if CONTROL:
        back_up(fleet)
    restore(fleet)
    until(lambda: fleet.get(roll)["state"] == "paused", "the restored roll", 60)
    on = [name for name, host in fleet.hosts.items() if host.powered]
    until(lambda: all(fleet.host(name)["reachable"] for name in on), "the hosts", 60)
    fleet.post(roll + "/change", not_before=1)
    fleet.post(roll + "/resume")
    if within(10, lambda: fleet.due() or fleet.has_stopped(roll)):
        return f"{time.monotonic() - since:.0f} s after the canary's patch, with a soak of 600 s, the roll is {fleet.story(roll)}, and is patching {fleet.due()}"


if __name__ == "__main__":
    main(check)
