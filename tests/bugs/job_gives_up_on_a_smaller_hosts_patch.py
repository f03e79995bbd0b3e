"""A job runs the unmovable command for a guest whose room only awaits the patch of a smaller host.

Breaks P54 and P167. A host that is too small for the guest still helps, since another guest can step aside to it (placement.md).

Scene: `big` (48 MiB) must leave r0h0. r0h1 (64 MiB) has room once `small` (24 MiB) has stepped aside to r0h2 (32 MiB), which a running roll is patching.
With `fail` the guest has that policy. With `control` r0h2 has 48 MiB.

Cause: `could_help` in awaits_another_roll leaves out every host that is smaller than the waiting guests.
"""

import threading

from fleet import ENDED, main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import FORM, RolledFleet

from tests.lab import sandbox

MAY_END = threading.Event()


class SlowFleet(RolledFleet):
    def flash(self, host, level):
        MAY_END.wait()
        return super().flash(host, level)


def check():
    given_up = sandbox.ROOT / "given-up"
    policy = {"name": "all", "if_unmovable": FORM or "command"}
    flags = {"unmovable-command": shell_script("unmovable", f"echo $1 $FERRY_REASON >{given_up}")}
    fleet = SlowFleet(racks=1, hosts_per_rack=3, rules={"policies": [policy]}, flags=flags)
    for host, mib in zip(fleet.hosts.values(), (64, 64, 48 if CONTROL else 32)):
        host.flags["memory-mib"] = mib
    fleet.start()
    fleet.boot("big", "r0h0", 48)
    fleet.boot("small", "r0h1", 24)
    roll = fleet.roll(["r0h2"], soak_s=1)
    until(lambda: fleet.flashes, "the patch", 30)
    evacuate = lambda: fleet.job("evacuate", hosts=["r0h0"], must_fit=False)
    job = evacuate()
    within(15, lambda: given_up.exists() or fleet.get(job)["state"] in ENDED)
    story = fleet.story(job)
    MAY_END.set()
    assert fleet.outcome(roll, 60)["state"] == "completed", fleet.story(roll)
    if has_failed := story.startswith("failed"):
        job = evacuate()
    assert fleet.outcome(job, 90)["state"] == "completed", fleet.story(job)
    if has_failed:
        return f"the room came back by itself, but the job had {story}"
    if given_up.exists():
        return f"the room came back by itself, but the unmovable command had run: {given_up.read_text().strip()}"


if __name__ == "__main__":
    main(check)
