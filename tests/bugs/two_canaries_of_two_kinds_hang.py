"""A good roll with `--canary-hosts 2`, two kinds of hardware and the default width stands still for ever after its first patch. No fault is needed.

Breaks P54. With `control` there is one kind.
Cause: the other kind's emptied host awaits the trial (take_place, jobs/canaries.cc), and keeps the roll's only place for emptying. So the second canary
is never begun, and the first gets no guest: is_on_trial (jobs/soak.cc) wants to_empty == 0 or awaits_canary.
"""

from fleet import main
from promise_scenes import CONTROL
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet()
    for name, host in [] if CONTROL else fleet.hosts.items():
        host.flags["labels"] = "hardware=" + name[:2]
    fleet.start()
    for host in "r0h1", "r1h1":
        fleet.boot(f"on-{host}", host, 4, accesses_per_s=20)
    roll = fleet.roll(soak_s=1, canary_hosts=2)
    if (job := fleet.outcome(roll, 60))["state"] != "completed":
        return f"after 60 s, {len(fleet.flashes)} of 4 hosts are patched, the canary is {job['canary']['state']}, and the roll is {fleet.story(roll)}"


main(check)
