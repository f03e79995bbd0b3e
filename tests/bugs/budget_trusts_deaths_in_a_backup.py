"""Two guests with a budget of one are split at once, in two cells, after a restore while a switch is down.

The backup was made while the first cell's rack had no power, and was declared dead. The rack has long been back, and a guest is split between its two hosts.
Breaks P63, and rolls.md ("Budgets"). With `control` the backup is made once the rack is back.
Cause: may_have_unknown_moves (core/fleet) leaves out each host that is dead(), though only a backup says so (see `is_unaccounted`).
"""

from admitted_rig import back_up, restore
from fleet import main, until, within
from promise_scenes import CONTROL, KeyedFleet, all_hosts_heard, most_at_once, write_rules


def check():
    rules = write_rules(budgets=[{"name": "quorum", "selector": "tier=db", "max_moving": 1}])
    fleet = KeyedFleet(["half"], racks_per_cell=1, power_probe=False, flags={"rules-file": rules})
    fleet.start()
    rack = ["r0h0", "r0h1"]
    are = lambda state: all(fleet.get(f"hosts/{host}")["state"] == state for host in rack)
    switches = [fleet.hosts[host].power_off() for host in rack]
    until(lambda: are("unreachable"), "the silence", 60)
    for host in rack:
        fleet.post(f"hosts/{host}/declare-dead")
    if not CONTROL:
        back_up(fleet)
    for power_on in switches:
        power_on()
    until(lambda: all_hosts_heard(fleet), "the rack's return", 60)
    for host in rack:
        fleet.post(f"hosts/{host}/uncordon")
    until(lambda: are("in_service"), "the rack's return", 60)
    if CONTROL:
        back_up(fleet)
    for name in ("r0", "r1"):
        fleet.boot(f"db-{name}", f"{name}h0", more={"labels": ["tier=db"]})
    fleet.move("db-r0", "r0h1")
    fleet.fault("switch_reboot", "r0")
    restore(fleet)
    request = {"kind": "migrate", "vm": "db-r1", "destination": "r1h1"}
    until(lambda: fleet.call("POST", "/v1/jobs", request, "second")[0] == 201, "the second job", 90)
    if within(15, lambda: len(fleet.feed.find("started")) > 1):
        return f"with a budget of 1, {most_at_once(fleet)} of its guests are split at once"


main(check)
