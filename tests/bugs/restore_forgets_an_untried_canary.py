"""After a restore, a roll that is submitted again trusts the canary that had just begun its soak.

It patches a second host at once, and sends a never_canary guest to the first. Breaks P70 and P160.
With `control` the first roll is cancelled instead.
"""

from admitted_rig import CONTROL, all_hosts_heard, back_up, restore
from fleet import main, until, within
from roll_scenes import RolledFleet

RULES = {"policies": [{"name": "prod", "selector": "tier=prod", "never_canary": True}]}


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=4, rules=RULES)
    fleet.start()
    for host in list(fleet.hosts)[1:]:
        fleet.boot(f"prod-{host}", host, more={"labels": ["tier=prod"]})
        fleet.boot(f"test-{host}", host)
    back_up(fleet)
    roll = fleet.roll(soak_s=600)
    until(lambda: fleet.get(roll)["canary"]["state"] == "soaking", "the soak", 60)
    if CONTROL:
        fleet.post(roll + "/cancel")
        fleet.outcome(roll, 30)
    else:
        restore(fleet)
        until(lambda: fleet.call("GET", "/v1/" + roll)[0] == 404, "the restored store", 60)
        until(lambda: all_hosts_heard(fleet), "the hosts", 60)
    fleet.roll(soak_s=600)
    if within(10, lambda: fleet.flashes[1:]):
        flashed = [flash["host"] for flash in fleet.flashes]
        return f"{flashed} are patched with no soak, and the guests are on {fleet.where()}"


main(check)
