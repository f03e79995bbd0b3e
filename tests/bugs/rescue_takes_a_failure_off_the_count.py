"""A failed host that is rescued no longer counts toward --max-failed-hosts, so the roll does not halt.

Breaks P85; rolls.md, "it counts as skipped unless it had already failed".

Scene: a roll tolerates one failed host. Its firmware kills a guest on each host, and the operator evacuates each failed host urgently.
With `control` nobody evacuates them.
"""

from fleet import main, until
from promise_scenes import CONTROL, say
from roll_scenes import RolledFleet


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=6)
    fleet.start()
    for number in range(6):
        fleet.boot(f"vm{number}", f"r0h{4 + number % 2}", 4, accesses_per_s=20)
    roll = fleet.roll(soak_s=600, max_failed_hosts=1)
    failed = lambda: [one["host"] for one in fleet.get(roll).get("failures", [])]
    for number in range(3):
        until(lambda: fleet.flashes[number:] or fleet.get(roll)["halted"], "a patch or a halt", 30)
        if fleet.get(roll)["halted"]:
            return say(fleet.story(roll))
        host = fleet.flashes[number]["host"]
        until(lambda: fleet.get(f"vms?host={host}&state=running")["items"], "its guest", 30)
        fleet.hosts[host].kill_guest()
        until(lambda: host in failed(), "its failure", 30)
        if not CONTROL:
            fleet.job("evacuate", hosts=[host], urgent=True)
    return f"{failed()} have failed under a limit of 1, and the roll is {fleet.get(roll)['state']}"


if __name__ == "__main__":
    main(check)
