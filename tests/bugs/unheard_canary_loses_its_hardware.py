"""After an election, a cancelled roll's silent canary keeps its place only if the hosts have no `hardware` label.

Breaks P70 and P86.

Scene: a canary falls silent after its patch. Its roll is cancelled, the leader restarts, and the roll is submitted again.
With `control` the hosts have no label.
"""

from fleet import main, until, within
from promise_scenes import CONTROL, leader_of, say
from roll_scenes import RolledFleet

from tests.lab.plan import scenario


def check():
    fleet = RolledFleet(racks=1, hosts_per_rack=3)
    for host in [] if CONTROL else fleet.hosts.values():
        host.flags["labels"] = "hardware=r640"
    fleet.start()
    first = fleet.roll(soak_s=600)
    until(lambda: fleet.get(first)["hosts"]["done"], "the canary", 30)
    canary = fleet.flashes[0]["host"]
    fleet.injector.inject(scenario.Fault(do="cut"), [canary])
    until(lambda: fleet.get(first).get("held"), "the hold", 30)
    fleet.post(first + "/cancel")
    until(lambda: fleet.get(first)["state"] == "cancelled", "the roll's end", 30)
    leader_of(fleet).restart()
    second = fleet.roll(soak_s=600)
    within(12, lambda: fleet.flashes[1:])
    say(fleet.story(second))
    if fleet.flashes[1:]:
        return f"{fleet.flashes[1]['host']} was patched while the canary {canary} was silent"


if __name__ == "__main__":
    main(check)
