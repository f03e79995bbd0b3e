"""A roll is emptying a host. A move of one of its guests `--to-hosts` its own rack, whose other host is full, never ends, and nor does the roll.

Breaks P54 and P167. With `control` there is no move.
Cause: awaits_another_roll (jobs/patience.cc) has the move wait for its guest's own host, to which the full host's guest could step aside.
The roll takes the move's verdict for none (wait_for), and can't plan the guest itself.
"""

from fleet import ENDED, main, shell_script, until, within
from promise_scenes import CONTROL
from roll_scenes import RolledFleet

from tests.lab import sandbox

MAY_MOVE = sandbox.ROOT / "may-move"


def check():
    gate = shell_script("before", f"while ! test -e {MAY_MOVE}; do sleep 0.1; done")
    fleet = RolledFleet(host_memory_mib=32, flags={"before-move-command": gate})
    fleet.start()
    for name in "ab":
        fleet.boot(name, "r0h0", 8, accesses_per_s=5)
    fleet.boot("large", "r0h1", 28, more={"host_selector": "rack=r0"}, accesses_per_s=5)
    jobs = [fleet.roll(["r0h0"], soak_s=0, max_in_flight=1)]
    until(lambda: fleet.get(jobs[0])["vms"].get("moving") == 1, "the first move", 30)
    if not CONTROL:
        last = fleet.get(jobs[0])["waiting"][0]["vm"]
        jobs.append(fleet.job("migrate", vm=last, destination_selector="rack=r0"))
    MAY_MOVE.touch()
    if not within(90, lambda: all(fleet.get(job)["state"] in ENDED for job in jobs)):
        return f"rack r1 has room, and after 90 s the jobs are {[fleet.story(job) for job in jobs]}"


if __name__ == "__main__":
    main(check)
